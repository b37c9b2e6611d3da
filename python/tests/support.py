"""A small model with every kind of tensor, and the specified arithmetic in PyTorch."""

import multiprocessing
import os
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
import torch._lazy.ts_backend
import torch.distributed as distributed

import shardfold

EXAMPLES_DIRECTORY = Path(__file__).resolve().parents[2] / "examples"
TIMEOUT_SECONDS = 180
WEIGHTS = {1: 3, 2: 1000, 2**63 + 5: 17}
SITES = list(WEIGHTS)
# Adds the mean delta to the base.
SUM_OF_DELTAS = shardfold.Optimizer("sgd", updates="deltas", learning_rate=1, momentum=0)

CONTEXT = multiprocessing.get_context("forkserver")
CONTEXT.set_forkserver_preload(["torch.distributed.checkpoint", "torch.distributed.fsdp", "torch._dynamo"])

torch._lazy.ts_backend.init()
DEVICES = ["lazy", *(["cuda"] if torch.cuda.device_count() else [])]

StateDict = Mapping[str, torch.Tensor]


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.02)


def build_model(seed: int) -> torch.nn.Module:
    """Returns a model with tied, BF16, F16, channels-last, I64, BOOL, scalar and empty tensors."""
    torch.manual_seed(seed)
    model = torch.nn.Module()
    model.embedding = torch.nn.Embedding(2000, 96, dtype=torch.bfloat16)
    model.convolution = torch.nn.Conv2d(5, 7, 3).to(memory_format=torch.channels_last)
    model.projection = torch.nn.Linear(301, 203)
    model.half_precision = torch.nn.Linear(11, 13, dtype=torch.float16)
    model.head = torch.nn.Linear(96, 2000, bias=False, dtype=torch.bfloat16)
    model.head.weight = model.embedding.weight
    model.register_buffer("step_count", torch.tensor(seed % 1000))
    model.register_buffer("mask", torch.rand(9) > 0.5)
    model.register_buffer("scale", torch.rand(()))
    model.register_buffer("empty", torch.zeros(0, 4))
    return model


def compute_mean(updates: Mapping[int, StateDict]) -> dict[str, torch.Tensor]:
    expected = dict(updates[min(updates)])
    for name, tensor in expected.items():
        if tensor.is_floating_point():
            total = torch.zeros(tensor.shape)
            for site in sorted(updates):
                total = total + torch.tensor(float(WEIGHTS[site])) * updates[site][name].float()
            # NumPy divides; PyTorch multiplies by the reciprocal of a scalar.
            mean = total.numpy() / total.numpy().dtype.type(sum(WEIGHTS[site] for site in updates))
            expected[name] = torch.tensor(mean).to(tensor.dtype)
    return expected


def remove_tied_name(state_dict: StateDict) -> dict[str, torch.Tensor]:
    return {name: tensor for name, tensor in state_dict.items() if name != "head.weight"}


def assert_same_tensors(actual: StateDict, expected: StateDict) -> None:
    torch.testing.assert_close(dict(actual), dict(expected), rtol=0, atol=0)


def run_round(cluster: shardfold.LocalCluster, updates: Mapping[int, object]) -> int:
    """Submits `updates` from one thread each, and returns the committed round."""
    round = cluster.connect_operator().open_round(updates, cutoff=TIMEOUT_SECONDS)["round"]
    with ThreadPoolExecutor(len(updates)) as executor:
        futures = [
            executor.submit(cluster.connect_site(site).submit, update, round, weight=WEIGHTS[site])
            for site, update in updates.items()
        ]
    assert [future.result()["is_committed"] for future in futures] == [True] * len(updates)
    return round


def run_rank(store_path, rank, rank_count, function, *arguments):
    os.environ.update(MASTER_ADDR="127.0.0.1", GLOO_SOCKET_IFNAME="lo")
    torch.set_num_threads(1)
    distributed.init_process_group("gloo", f"file://{store_path}", rank=rank, world_size=rank_count)
    return function(*arguments)


def wait_for_results(futures):
    return [future.result(TIMEOUT_SECONDS) for future in futures]
