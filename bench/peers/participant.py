"""What a driver's processes share: the workload, and the calls that synchronize them with the runner."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from multiprocessing.connection import Client
from typing import Any

import numpy as np
from numpy.typing import NDArray

Tensor = NDArray[np.float32]

SETTINGS: dict[str, Any] = json.loads(os.environ["PEER_SETTINGS"])
SITE_COUNT: int = SETTINGS["site_count"]
ROUND_COUNT: int = SETTINGS["round_count"]
TENSOR_COUNT = 32
TENSOR_LENGTH: int = SETTINGS["update_bytes"] // 4 // TENSOR_COUNT
WEIGHTS = [1 + site_index**2 for site_index in range(SITE_COUNT)]


def generate_tensor(site_index: int, tensor_index: int) -> Tensor:
    return np.random.default_rng((site_index, tensor_index)).random(TENSOR_LENGTH, np.float32)


def generate_update(site_index: int) -> list[Tensor]:
    return [generate_tensor(site_index, tensor_index) for tensor_index in range(TENSOR_COUNT)]


def call_runner(event: str, value: float = 0.0) -> None:
    """Reports `event` and blocks until every process that takes part in it has reported."""
    with Client(SETTINGS["runner_address"]) as connection:
        connection.send((event, value))
        connection.recv()


def wait_for_start() -> None:
    """A site calls this when its update is ready to send."""
    call_runner("ready")


def register_server() -> None:
    """Counts this process's CPU time and memory as the server's."""
    call_runner("registered")


def finish_round(site_index: int, get_tensor: Callable[[int], Tensor]) -> None:
    """A site calls this when it has the mean. It then compares one tensor with a float64 reference."""
    call_runner("finished", time.monotonic())
    tensor_index = site_index % TENSOR_COUNT
    inputs = (generate_tensor(other_index, tensor_index) for other_index in range(SITE_COUNT))
    total = sum(weight * tensor.astype(np.float64) for weight, tensor in zip(WEIGHTS, inputs, strict=True))
    call_runner("verified", float(np.abs(get_tensor(tensor_index) - total / sum(WEIGHTS)).max()))


def run_processes(module: str, process_count: int) -> None:
    """Runs `module` with each index as its argument, and exits as soon as one of the processes does."""
    for index in range(process_count):
        subprocess.Popen([sys.executable, "-m", module, str(index)])
    sys.exit(f"a process of {module} exited with status {os.wait()[1]}")
