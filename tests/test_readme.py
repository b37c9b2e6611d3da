"""The README's example, as a user pastes it."""

import os
import re
import subprocess

from tests.support.command import BINARY, REPOSITORY_DIRECTORY


def test_example_prints_the_weighted_mean(tmp_path):
    blocks = re.findall(r"```sh\n(.*?)```", (REPOSITORY_DIRECTORY / "README.md").read_text(), re.DOTALL)
    [example] = [block for block in blocks if "local start" in block]
    environment = os.environ | {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    script = f"trap 'shardfold local stop example >&2' ERR\n{example}"
    result = subprocess.run(
        ["bash", "-ec", script], cwd=tmp_path, env=environment, capture_output=True, text=True
    )
    assert result.returncode == 0, result
    assert result.stdout.split()[-1] == "1.5"


def test_example_and_tutorials_create_different_cluster_directories():
    pages = ["README.md", "docs/diloco.md", "docs/lora.md", "docs/flower.md"]
    texts = [(REPOSITORY_DIRECTORY / page).read_text() for page in pages]
    directories = [re.search(r"^shardfold local start (\S+)", text, re.MULTILINE)[1] for text in texts]
    assert len(set(directories)) == len(pages), directories
