"""The commands of docs/diloco.md, docs/lora.md and docs/partners.md, on a tiny model."""

import os
import re
import shlex
import subprocess
import sys

import pytest
import torch
import transformers
from safetensors.torch import load_file
from support import EXAMPLES_DIRECTORY, TIMEOUT_SECONDS, assert_same_tensors

import shardfold

pytestmark = pytest.mark.timeout(2 * TIMEOUT_SECONDS)

DOCS_DIRECTORY = EXAMPLES_DIRECTORY.parent / "docs"


def read_blocks(page, language):
    text = (DOCS_DIRECTORY / page).read_text()
    return "".join(re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL))


def run_script(script, directory, **variables):
    """Returns both streams of output."""
    python = shlex.quote(sys.executable)
    functions = f'python() {{ {python} "$@"; }}; shardfold() {{ python -m shardfold "$@"; }}; pip() {{ :; }}'
    result = subprocess.run(
        ["bash", "-ec", f"{functions}\n{script}"],
        cwd=directory,
        env={**os.environ, "OMP_NUM_THREADS": "1", "HF_HUB_OFFLINE": "1", **variables},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    assert result.returncode == 0, result.stdout
    return result.stdout


@pytest.fixture
def model_directory(tmp_path):
    torch.manual_seed(0)
    configuration = transformers.GPT2Config(
        vocab_size=384, n_positions=64, n_embd=32, n_layer=1, n_head=2, bos_token_id=1, eos_token_id=1
    )
    transformers.GPT2LMHeadModel(configuration).save_pretrained(tmp_path / "tiny")
    transformers.ByT5Tokenizer().save_pretrained(tmp_path / "tiny")
    return tmp_path / "tiny"


@pytest.mark.parametrize("page", ["diloco.md", "lora.md"])
def test_tutorial_lowers_the_loss_and_ends_with_one_model(tmp_path, model_directory, page):
    for directory in (DOCS_DIRECTORY, EXAMPLES_DIRECTORY):
        (tmp_path / directory.name).symlink_to(directory)
    prefix = "lora-" if page == "lora.md" else ""
    cleanup = f"trap 'kill $(jobs -p) || true; shardfold local stop {prefix}cluster' ERR; set -E"
    output = run_script(f"{cleanup}\n{read_blocks(page, 'sh')}", tmp_path, MODEL=str(model_directory))

    losses = [float(loss) for loss in re.findall(r"'eval_loss': '?([\d.]+)", output)]
    assert len(losses) == 4 and losses == sorted(set(losses), reverse=True), output
    [result], *outputs = (
        list(tmp_path.glob(f"{prefix}{name}/*.safetensors")) for name in ("result", "output-1", "output-2")
    )
    for [path] in outputs:
        assert_same_tensors(load_file(path), load_file(result))

    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(tmp_path)
        exec(f"import peft\n{read_blocks(page, 'python')}", {})
    directory = tmp_path / ("merged" if page == "lora.md" else "result")
    model, loading_info = transformers.AutoModelForCausalLM.from_pretrained(
        directory, output_loading_info=True
    )
    assert not any(loading_info.values()), loading_info
    initial = transformers.AutoModelForCausalLM.from_pretrained(model_directory)
    assert not torch.equal(model.transformer.h[0].mlp.c_fc.weight, initial.transformer.h[0].mlp.c_fc.weight)


PARTNER_SCRIPT = """
import torch, transformers
model = transformers.AutoModelForCausalLM.from_pretrained("model/")
examples = [{"input_ids": row, "labels": row} for row in torch.randint(384, (16, 8))]
arguments = transformers.TrainingArguments("output", max_steps=100, per_device_train_batch_size=2)
trainer = transformers.Trainer(model, arguments, train_dataset=examples)
"""


def test_partner_gets_from_an_invitation_to_an_accepted_round(tmp_path, model_directory):
    (tmp_path / "train.py").write_text(PARTNER_SCRIPT + read_blocks("partners.md", "python"))
    with shardfold.LocalCluster(model_directory, [1], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        base = operator.publish(model_directory, files=[model_directory])["round"]
        token = shardfold.run_command("site", "invite", 17, profile=cluster.operator_profile)["invitations"][
            0
        ]["token"]
        round = operator.open_round([17], base=base, min_sites=1)["round"]
        output = run_script(f"{read_blocks('partners.md', 'sh')}\npython train.py", tmp_path, TOKEN=token)
        view = operator.get_round(round)
    assert f"round {round} includes the update" in output
    assert (view["accepted"], view["offers"][0]["weight"], list(view["metrics"])) == ([17], 200, ["loss"])
