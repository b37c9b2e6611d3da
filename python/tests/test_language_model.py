"""Runs examples/language_model."""

import re
import subprocess
import sys

from support import EXAMPLES_DIRECTORY
from transformers import AutoModelForCausalLM


def test_loss_falls_and_result_loads_with_from_pretrained(tmp_path):
    script = EXAMPLES_DIRECTORY / "language_model/run_federation.py"
    output = subprocess.check_output([sys.executable, script, tmp_path, "--steps=2"], text=True)
    *losses, reloaded_loss = map(float, re.findall(r"validation loss ([\d.]+)", output))
    assert output.count("3 sites") == 3
    assert losses[0] > losses[1] > losses[2] > losses[3] == reloaded_loss
    assert losses[3] < 0.8 * losses[0]

    model, loading_info = AutoModelForCausalLM.from_pretrained(tmp_path, output_loading_info=True)
    assert not any(loading_info.values()), loading_info
    assert model.lm_head.weight is model.transformer.wte.weight


def test_loss_keeps_falling_when_a_diloco_site_joins_late(tmp_path):
    script = EXAMPLES_DIRECTORY / "language_model/run_federation.py"
    output = subprocess.check_output([sys.executable, script, tmp_path, "--steps=2", "--diloco"], text=True)
    losses = [float(loss) for loss in re.findall(r"validation loss ([\d.]+)", output)]
    assert re.findall(r"(\d) sites", output) == ["2", "2", "3"]
    assert losses[0] > losses[1] > losses[2] > losses[3]
