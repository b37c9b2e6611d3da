"""Measures the host memory, CPU time and pauses of one site's `SiteLoop`, with a local cluster.

The site is a process of its own. Training adds noise to the weights, and sleeps for the rest of its time.
Memory is the growth of the peak resident set, which does not count the page cache.
"""

import argparse
import json
import multiprocessing
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import torch

import shardfold

NOISE_ELEMENT_COUNT = 1 << 22


def build_model(options: argparse.Namespace) -> dict[str, torch.Tensor]:
    element_count = int(options.megabytes * 1e6 / 4 / options.tensors)
    return {
        f"layer{index}": torch.randn(element_count, device=options.device) for index in range(options.tensors)
    }


def read_memory_bytes(field: str) -> int:
    lines = Path("/proc/self/status").read_text().splitlines()
    return next(1024 * int(line.split()[1]) for line in lines if line.startswith(f"{field}:"))


def time_copy(model: dict[str, torch.Tensor], device: str) -> float:
    """Returns the seconds of copying the model into allocated host memory, as the best of three."""
    copies = [torch.zeros(tensor.shape, pin_memory=device != "cpu") for tensor in model.values()]
    times = []
    for _ in range(3):
        start_time = time.monotonic()
        for copy, tensor in zip(copies, model.values(), strict=True):
            copy.copy_(tensor)
        times.append(time.monotonic() - start_time)
    return min(times)


def run_site(client: shardfold.Client, options: argparse.Namespace) -> dict[str, float]:
    model = build_model(options)
    noise = 1e-3 * torch.randn(NOISE_ELEMENT_COUNT, device=options.device)
    byte_count, initial_bytes = sum(tensor.nbytes for tensor in model.values()), read_memory_bytes("VmRSS")
    loop_options: dict[str, Any] = {"low_memory": True} if options.storage == "low-memory" else {}
    warm_up_count = options.max_staleness + 2
    # For each iteration: the CPU time without training's, and the time, at its start.
    cpu_times, start_times, submit_times, load_times, training_cpu_time = [], [], [], [], 0.0
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        shardfold.SiteLoop(
            client, model, state_directory=None if options.storage == "memory" else directory, **loop_options
        ) as loop,
    ):
        end_time = time.monotonic()
        for _ in loop:
            start_times.append(time.monotonic())
            load_times.append(start_times[-1] - end_time)
            cpu_times.append(time.process_time() - training_cpu_time)
            if len(cpu_times) > warm_up_count + options.rounds:
                break
            start_cpu_time = time.thread_time()
            for tensor in model.values():
                for chunk in torch.split(tensor, NOISE_ELEMENT_COUNT):
                    chunk += noise[: len(chunk)]
            training_cpu_time += time.thread_time() - start_cpu_time
            time.sleep(max(0, start_times[-1] + options.training_seconds - time.monotonic()))
            submit_time = time.monotonic()
            loop.submit()
            end_time = time.monotonic()
            submit_times.append(end_time - submit_time)
    extra_bytes = read_memory_bytes("VmHWM") - initial_bytes
    torch.set_num_threads(options.copy_threads)
    return {
        "extra_gb": extra_bytes / 1e9,
        "extra_copies": extra_bytes / byte_count,
        "cpu_seconds_per_gb": (cpu_times[-1] - cpu_times[warm_up_count]) / options.rounds / byte_count * 1e9,
        "period_seconds": (start_times[-1] - start_times[warm_up_count]) / options.rounds,
        "submit_seconds": statistics.median(submit_times[warm_up_count:]),
        "wait_and_load_seconds": statistics.median(load_times[warm_up_count + 1 :]),
        "copy_seconds": time_copy(model, options.device),
    }


def measure_site(options: argparse.Namespace) -> dict[str, float]:
    model = build_model(argparse.Namespace(**{**vars(options), "device": "cpu"}))
    with shardfold.LocalCluster(
        model, [1], aggregators=2, coordinators=1, keep_rounds=2, memory_limit="2GB"
    ) as cluster:
        operator = cluster.connect_operator()
        operator.publish(model, progress=False)
        del model
        operator.set_schedule(
            0.01,
            cutoff="1h",
            deadline="2h",
            min_sites=1,
            base="latest",
            optimizer=shardfold.Optimizer("sgd", updates="deltas", learning_rate=0.5, momentum=0),
            max_staleness=options.max_staleness,
            update_dtype=options.update_dtype,
        )
        client = shardfold.Client(cluster.get_site_profile(1), compression=not options.no_compression)
        # With one thread, the training's CPU time is that of the calling thread.
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(1, context, torch.set_num_threads, (1,)) as executor:
            return executor.submit(run_site, client, options).result()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=float, default=4000)
    parser.add_argument("--tensors", type=int, default=100)
    parser.add_argument(
        "--storage", choices=["memory", "state-directory", "low-memory"], default="state-directory"
    )
    parser.add_argument("--max-staleness", type=int, default=0)
    parser.add_argument("--update-dtype", default="f32")
    parser.add_argument("--training-seconds", type=float, default=0, help="above the period, no load waits")
    parser.add_argument("--no-compression", action="store_true")
    parser.add_argument("--directory", help="for the state directory; the cluster uses TMPDIR")
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--copy-threads", type=int, default=4, help="for copy_seconds")
    parser.add_argument("--rounds", type=int, default=3)
    print(json.dumps({name: round(value, 3) for name, value in measure_site(parser.parse_args()).items()}))
