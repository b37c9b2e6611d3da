"""Times rounds of one site on two aggregators with and without a server optimizer, alternately."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np


def measure_rounds(binary: Path, directory: Path, share_bytes: int) -> None:
    def run_command(*arguments: object, profile: str = "operator") -> Any:
        command = [str(argument) for argument in (binary, *arguments, "--json")]
        output = subprocess.check_output([*command, f"--profile={cluster}/{profile}.toml"])
        return json.loads(output.splitlines()[-1])

    cluster, update = directory / "cluster", directory / "update.f32"
    np.random.default_rng(1).random(2 * share_bytes // 4, np.float32).tofile(update)
    run_command(
        "local", "start", cluster, "--like", update, "--sites=1", "--aggregators=2", "--keep-rounds=1"
    )
    try:
        base = run_command("model", "publish", update)["round"]
        # The second round of each pair reads the state of the first.
        for index, optimizer in enumerate(["", "", "nesterov", "nesterov", "adam", "adam"] * 3):
            options = [f"--optimizer={optimizer}"] if optimizer else []
            round_number = run_command("round", "open", "--min-sites=1", f"--base={base}", *options)["round"]
            started_at = time.monotonic()
            run_command("submit", update, f"--round={round_number}", f"--base={base}", profile="sites/1")
            if index % 2:
                print(f"{optimizer or 'mean'}: {time.monotonic() - started_at:.1f} s", flush=True)
            base = round_number
    finally:
        run_command("local", "stop", cluster)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument(
        "--share-bytes", type=int, default=937_500_000, help="each aggregator's part; 32x is needed on disk"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_rounds(arguments.binary, Path(temporary_directory), arguments.share_bytes)
