"""Times one site's `submit`, `fetch` and `verify` on files of several kinds.

The commands run on `--client-cores` and a local cluster on `--cluster-cores`. The cluster's data goes to
memory by default, so that the disk under `--directory` serves only the site. `verify` checks every result,
and that the output is the input again. Several `--binary` values run alternately.

A real cluster stores two copies of a lone site's update, which limits the upload. `--mock-aggregators N`
times the site against aggregators that only check the bytes. Build them with
`cargo build --release -p shardfold-client --example mock_cluster`.
"""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

ELEMENT_BYTES = {"F32": 4, "BF16": 2, "F16": 2}
RELEASE_DIRECTORY = Path(__file__).resolve().parents[1] / "target/release"
CHUNK_BYTES = 1 << 24
# Clearing each byte's bit 6 keeps every dtype finite and below 2, and setting bit 4 keeps it normal and
# nonzero. The mean of one such update with weight 1 is the update itself.
CLEARED_BITS, SET_BITS = 0xBF, 0x10


@dataclass(frozen=True)
class Case:
    dtypes: tuple[str, ...]
    tensor_count: int = 64
    shard_count: int = 1
    is_cold: bool = False


CASES = {
    "f32": Case(("F32",)),
    "f32-cold": Case(("F32",), is_cold=True),
    "bf16": Case(("BF16",)),
    "f16": Case(("F16",)),
    "100k-tensors": Case(("F32", "BF16"), tensor_count=100_000),
    "sharded": Case(("BF16",), tensor_count=512, shard_count=16),
}


@dataclass(frozen=True)
class Run:
    """One command's times, and its JSON lines with the time at which each arrived."""

    seconds: float
    cpu_seconds: float
    lines: list[tuple[float, dict[str, Any]]]


def write_safetensors(path: Path, dtypes: dict[str, str], tensor_bytes: int, seed: int) -> None:
    """Writes random tensors in the order of the safetensors library: by dtype, then by name."""
    names = sorted(dtypes, key=lambda name: (-ELEMENT_BYTES[dtypes[name]], name))
    header = {
        name: {
            "dtype": dtypes[name],
            "shape": [tensor_bytes // ELEMENT_BYTES[dtypes[name]]],
            "data_offsets": [index * tensor_bytes, (index + 1) * tensor_bytes],
        }
        for index, name in enumerate(names)
    }
    text = json.dumps(header).encode()
    generator = np.random.default_rng(seed)
    with path.open("wb") as file:
        file.write(struct.pack("<Q", len(text)) + text)
        for offset in range(0, len(names) * tensor_bytes, CHUNK_BYTES):
            chunk = generator.bit_generator.random_raw(CHUNK_BYTES // 8).view(np.uint8)
            file.write((chunk & CLEARED_BITS | SET_BITS)[: len(names) * tensor_bytes - offset].data)
        os.fsync(file.fileno())


def write_update(directory: Path, case: Case, byte_count: int) -> Path:
    dtypes = {f"layer.{i:06}.weight": case.dtypes[i % len(case.dtypes)] for i in range(case.tensor_count)}
    tensor_bytes = byte_count // case.tensor_count // 4 * 4
    if case.shard_count == 1:
        write_safetensors(directory / "update.safetensors", dtypes, tensor_bytes, 0)
        return directory / "update.safetensors"
    (directory / "update").mkdir()
    weight_map = {name: f"shard-{i % case.shard_count}.safetensors" for i, name in enumerate(dtypes)}
    for seed, shard in enumerate(sorted(set(weight_map.values()))):
        shard_dtypes = {name: dtype for name, dtype in dtypes.items() if weight_map[name] == shard}
        write_safetensors(directory / "update" / shard, shard_dtypes, tensor_bytes, seed)
    (directory / "update/model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    return directory / "update"


def run_command(cores: str, *arguments: object) -> Run:
    command = ["taskset", "-c", cores, *map(str, arguments), "--json"]
    started_at = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        lines = [(time.monotonic() - started_at, json.loads(line)) for line in process.stdout]
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise RuntimeError(f"{' '.join(command)} failed: {lines[-1:]}")
    return Run(time.monotonic() - started_at, usage.ru_utime + usage.ru_stime, lines)


def evict_page_cache(path: Path) -> None:
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_disk(directory: Path, byte_count: int, cores: str) -> dict[str, float]:
    """Returns the GB/s of one sequential direct write and read, in 16 MiB requests."""
    path, block_count = directory / "probe", max(1, byte_count >> 24)
    rates = {}
    for name, operands in {
        "disk write": ["if=/dev/zero", f"of={path}", "oflag=direct", "conv=fsync"],
        "disk read": [f"if={path}", "of=/dev/null", "iflag=direct"],
    }.items():
        started_at = time.monotonic()
        command = ["taskset", "-c", cores, "dd", *operands, "bs=16M", f"count={block_count}", "status=none"]
        subprocess.run(command, check=True)
        rates[name] = (block_count << 24) / 1e9 / (time.monotonic() - started_at)
    path.unlink()
    return rates


def measure_round(
    binary: Path, cluster: Path, number: int, update: Path, options: argparse.Namespace
) -> dict[str, float]:
    """Returns each step's GB/s, each command's GB per CPU-second, and the start-up time."""

    def run_client(profile: str, *arguments: object) -> Run:
        return run_command(options.client_cores, binary, *arguments, "--profile", cluster / profile)

    if not options.mock_aggregators:
        run_client("operator.toml", "round", "open", "--min-sites", 1)
    submit = run_client("sites/1.toml", "submit", update, "--round", number, "--progress-interval", "5ms")
    gigabytes = submit.lines[-1][1]["update_bytes"] / 1e9
    first_byte_at = next(at for at, line in submit.lines if line["bytes_sent"] > 0)
    last_byte_at = next(at for at, line in submit.lines if line["bytes_sent"] / 1e9 >= gigabytes)
    output = update.with_stem("output")
    runs = {"fetch": run_client("sites/1.toml", "fetch", output, "--round", number)}
    if not options.mock_aggregators:
        runs["verify"] = run_client("operator.toml", "verify", number, "--update", f"1={update}")
        # The output must be the offered update again.
        run_client("operator.toml", "verify", number, "--update", f"1={output}")
    if output.is_dir():
        shutil.rmtree(output)
    else:
        output.unlink()
    seconds = {"offer": first_byte_at, "upload": max(last_byte_at - first_byte_at, 1e-3)}
    seconds |= {name: run.seconds for name, run in runs.items()}
    seconds |= {f"{name} per CPU-second": run.cpu_seconds for name, run in {"submit": submit, **runs}.items()}
    figures = {name: gigabytes / value for name, value in seconds.items()}
    if not options.mock_aggregators:
        # A process start, a handshake and one call to the leader.
        figures["status, ms"] = 1000 * run_client("operator.toml", "status").seconds
    return figures


@contextlib.contextmanager
def start_cluster(cluster: Path, model: Path, options: argparse.Namespace) -> Iterator[float]:
    """Yields the seconds until the cluster was ready."""
    started_at = time.monotonic()
    if options.mock_aggregators:
        (cluster / "sites").mkdir(parents=True)
        mock = [RELEASE_DIRECTORY / "examples/mock_cluster", model, cluster / "sites/1.toml"]
        command = ["taskset", "-c", options.cluster_cores, *mock, str(options.mock_aggregators)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout
                process.stdout.readline()
                yield time.monotonic() - started_at
            finally:
                process.kill()
    else:
        local = [options.cluster_cores, options.binary[0], "local"]
        run_command(*local, "start", cluster, "--like", model, "--sites", 1, "--keep-rounds", 1)
        try:
            yield time.monotonic() - started_at
        finally:
            run_command(*local, "stop", cluster)


def measure_case(case: Case, options: argparse.Namespace) -> dict[tuple[str, str], list[float]]:
    samples: dict[tuple[str, str], list[float]] = defaultdict(list)
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        tempfile.TemporaryDirectory(dir=options.cluster_directory) as cluster_parent,
    ):
        byte_count, cluster = int(options.gigabytes * 1e9), Path(cluster_parent, "cluster")
        update = write_update(Path(directory), case, byte_count)
        round_numbers = itertools.count(1)
        with start_cluster(cluster, update, options) as start_seconds:
            samples["cluster", "start, ms"].append(1000 * start_seconds)
            for _ in range(options.repeats):
                for binary in options.binary:
                    if case.is_cold:
                        evict_page_cache(update)
                    for name, value in measure_round(
                        binary, cluster, next(round_numbers), update, options
                    ).items():
                        samples[binary.name, name].append(value)
                for name, value in measure_disk(Path(directory), byte_count, options.client_cores).items():
                    samples["dd", name].append(value)
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, nargs="+", default=[RELEASE_DIRECTORY / "shardfold"])
    parser.add_argument("--mock-aggregators", type=int, default=0, metavar="N")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--gigabytes", type=float, default=2.0, help="the size of the update")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--client-cores", default="0-3")
    parser.add_argument("--cluster-cores", default=f"4-{(os.cpu_count() or 1) - 1}")
    parser.add_argument("--directory", type=Path, default=Path(), help="holds the site's files")
    parser.add_argument("--cluster-directory", type=Path, default=Path("/dev/shm"))
    options = parser.parse_args()
    print("GB/s, unless a row names its unit, as median (lowest-highest)")
    for case_name in options.cases:
        for (program, name), values in measure_case(CASES[case_name], options).items():
            summary = f"{statistics.median(values):6.2f} ({min(values):.2f}-{max(values):.2f})"
            print(f"{case_name:13} {program:12} {name:22} {summary}")
        sys.stdout.flush()


if __name__ == "__main__":
    main()
