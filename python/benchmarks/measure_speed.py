"""Times each form of submit and fetch against the `shardfold` binary, alternately, on a local cluster."""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import torch
from safetensors.torch import save_file

import shardfold

TENSOR_SHAPE = (1024, 2048)
TENSOR_BYTES = 4 * TENSOR_SHAPE[0] * TENSOR_SHAPE[1]


def compare_cases(
    cases: dict[str, Callable[[int], object]], prepare_round: Callable[[], int], run_count: int
) -> None:
    """Prints each case's wall and CPU times, and its median over the first case's. One run is a warm-up."""
    samples: dict[str, list[tuple[float, float]]] = {name: [] for name in cases}
    for _ in range(run_count + 1):
        for name, run_case in cases.items():
            round = prepare_round()
            start_time, start_cpu_seconds = time.perf_counter(), sum(os.times()[:4])
            result = run_case(round)
            samples[name].append((time.perf_counter() - start_time, sum(os.times()[:4]) - start_cpu_seconds))
            del result
    baseline = None
    for name, (_, *timed_samples) in samples.items():
        wall_seconds, cpu_seconds = zip(*timed_samples, strict=True)
        median = statistics.median(wall_seconds)
        baseline = baseline or median
        print(
            f"{name:32} {median:.3f} s ({min(wall_seconds):.3f} to {max(wall_seconds):.3f}), "
            f"{median / baseline:.2f}x, {statistics.median(cpu_seconds):.2f} CPU s"
        )


def measure_speed(binary: Path, update_megabytes: int, run_count: int, directory: Path) -> None:
    tensor_count = max(1, update_megabytes * 10**6 // TENSOR_BYTES)
    tensors = {f"layer{index}": torch.randn(TENSOR_SHAPE) for index in range(tensor_count)}
    arrays = {name: tensor.numpy() for name, tensor in tensors.items()}
    transposed = {name: tensor.T.contiguous().T for name, tensor in tensors.items()}
    update, output = directory / "update.safetensors", directory / "output.safetensors"
    save_file(tensors, update)

    with shardfold.LocalCluster(update, [1], keep_rounds=1) as cluster:
        operator = cluster.connect_operator()

        def run_binary(*arguments: str | Path) -> None:
            command = [binary, *arguments, "--profile", cluster.get_site_profile(1)]
            subprocess.run(command, check=True, capture_output=True)

        def connect() -> shardfold.Client:
            return cluster.connect_site(1)

        submit_cases: dict[str, Callable[[int], object]] = {
            "submit: binary": lambda round: run_binary(
                "submit", update, f"--round={round}", "--allow-unchanged"
            ),
            "submit: file": lambda round: connect().submit(update, round, allow_unchanged=True),
            "submit: arrays": lambda round: connect().submit(arrays, round, allow_unchanged=True),
            "submit: state dict": lambda round: connect().submit(tensors, round, allow_unchanged=True),
            "submit: transposed tensors": lambda round: connect().submit(
                transposed, round, allow_unchanged=True
            ),
        }
        compare_cases(submit_cases, lambda: operator.open_round(min_sites=1)["round"], run_count)

        def remove_output() -> int:
            output.unlink(missing_ok=True)
            return max(summary["round"] for summary in operator.list_rounds())

        fetch_cases: dict[str, Callable[[int], object]] = {
            "fetch: binary": lambda round: run_binary("fetch", output, f"--round={round}"),
            "fetch: file": lambda round: connect().fetch(output, round),
            "fetch_arrays": lambda round: connect().fetch_arrays(round),
            "fetch_state_dict": lambda round: connect().fetch_state_dict(round),
            "fetch_into: state dict": lambda round: connect().fetch_into(tensors, round),
            "fetch_into: transposed tensors": lambda round: connect().fetch_into(transposed, round),
        }
        compare_cases(fetch_cases, remove_output, run_count)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the binary that cargo built")
    parser.add_argument("--megabytes", type=int, default=2000)
    parser.add_argument("--runs", type=int, default=5)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        measure_speed(arguments.binary.absolute(), arguments.megabytes, arguments.runs, Path(directory))
