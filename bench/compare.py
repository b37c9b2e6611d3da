"""Compares shardfold with TLS sinks, other systems and an older build. docs/performance.md has the method.

The cases of a suite run alternately. Every sample is kept, and results.json has a list of samples for each
suite, case and metric. A run replaces the suites that it measures and keeps the others.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from bench.peers.runner import REPOSITORY, Peer, measure_peer

Sample = tuple[str, dict[str, float]]
Results = dict[str, dict[str, dict[str, list[float]]]]

RELEASE_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")) / "release"
PEER_CORE_COUNT = 14
PEER_SITE_COUNT = 32
PEER_UPDATE_BYTES = 128 * 2**20
# A process's first round grows its heap and is not reported.
WARM_UP_ROUND_COUNT = 1
PEER_ROUND_COUNT = 3
GLOO_PEERS = [
    Peer("gloo", server_count, {"chunk_bytes": chunk_bytes, "posted_receive_count": 64})
    for server_count, chunk_bytes in [(2, 4 * 2**20), (4, 4 * 2**20), (8, 2**20)]
]
SLOW_PEERS = {
    "NVIDIA FLARE": Peer("flare", 1),
    "Flower": Peer("flower", 1),
    "Hivemind": Peer("hivemind", 0, {"part_bytes": 2**19}, has_barrier=True, is_best_effort=True),
}
PCCL_PEER = Peer("pccl", 0, has_barrier=True)
AGGREGATOR_COUNTS = [2, 4, 7]


def format_cores(cores: list[int]) -> str:
    return ",".join(map(str, cores))


def run_program(cores: list[int], *command: str | Path) -> list[dict[str, Any]]:
    """Returns the JSON lines that `command` prints."""
    pinned = ["taskset", "--cpu-list", format_cores(cores), *command]
    process = subprocess.run(pinned, capture_output=True, text=True)
    if process.returncode != 0:
        raise RuntimeError(f"{command} failed:\n{process.stdout[-2000:]}{process.stderr[-2000:]}")
    return [json.loads(line) for line in process.stdout.splitlines()]


class Comparison:
    """Each `measure_*` method is one repetition of a suite."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.cores = sorted(os.sched_getaffinity(0))
        self.builds = {"shardfold": RELEASE_DIRECTORY / "shardfold"}
        if arguments.baseline:
            self.builds["baseline"] = arguments.baseline

    def run_bench(self, options: str, build: str = "shardfold", cores: list[int] | None = None) -> list[Any]:
        """Returns the report of each round. `bench` fails unless all are verified and within the cap."""
        fixed = ["--json", "--memory-limit", "256MB", "--directory", self.arguments.directory]
        lines = run_program(cores or self.cores, self.builds[build], "bench", *fixed, *options.split())
        return [line for line in lines if line.get("event") == "round"] or lines[-1:]

    def run_pinned_bench(self, options: str, core_count: int, build: str = "shardfold") -> Any:
        """Gives two aggregators `core_count` cores, and the sites the rest."""
        aggregator_cores, site_cores = map(format_cores, (self.cores[:core_count], self.cores[core_count:]))
        placement = f"--aggregators 2 --aggregator-cores {aggregator_cores} --site-cores {site_cores}"
        return self.run_bench(f"{options} {placement}", build)[0]

    def run_roofline(self, *arguments: str) -> Any:
        return run_program(self.cores, RELEASE_DIRECTORY / "shardfold-roofline", *arguments)[0]

    def measure_units(self, repetition: int) -> Iterator[Sample]:
        costs = self.run_roofline("unit-costs", self.arguments.directory)
        yield "GB/CPU-s", costs.pop("gb_per_cpu_second")
        yield "disk", costs

    def measure_cpu(self, repetition: int) -> Iterator[Sample]:
        for kind in ("kernel", "tuned", "untuned"):
            sink = self.run_roofline("sink", kind, "--total-gb", "6")
            yield f"{kind} sink", {"GB/CPU-s": sink["gb_per_cpu_second"]}
        workloads = {
            "64 sites": "--sites 64 --update-size 256MB --spool-limit 0",
            "1,800 sites": "--sites 1800 --update-size 16MB --slices 2 --spool-limit 0",
        }
        for name, options in workloads.items():
            for build in self.builds:
                report = self.run_pinned_bench(options, 2, build)
                yield f"{build}, {name}", {"GB/CPU-s": report["accepted_bytes_per_cpu_second"] / 1e9}

    def measure_variants(self, repetition: int) -> Iterator[Sample]:
        workloads = {
            "defaults": "--sites 64 --update-size 256MB",
            "BF16": "--sites 64 --update-size 128MB --spool-limit 0 --dtype bf16",
            "F16": "--sites 64 --update-size 128MB --spool-limit 0 --dtype f16",
            "8 sites": "--sites 8 --update-size 1GB --spool-limit 0",
        }
        for name, options in workloads.items():
            for build in self.builds:
                report = self.run_pinned_bench(options, 2, build)
                metrics = {
                    "GB/CPU-s": report["accepted_bytes_per_cpu_second"] / 1e9,
                    "GB/s": report["accepted_bytes_per_second"] / 1e9,
                    "last byte to commit, s": report["last_byte_to_commit_seconds"],
                }
                yield f"{build}, {name}", metrics

    def measure_scaling(self, repetition: int) -> Iterator[Sample]:
        """One aggregator owns the only slice. The other copies it after the last byte, which is not timed."""
        for count in (1, 2, 4, 8):
            options = f"--sites 64 --update-size {count * 64}MB --slices 1 --spool-limit 0"
            report = self.run_pinned_bench(f"{options} --thread-count {count}", count)
            seconds = report["round_seconds"] - report["last_byte_to_commit_seconds"]
            yield str(count), {"GB/s": report["accepted_bytes"] / 1e9 / seconds}

    def measure_latency(self, repetition: int) -> Iterator[Sample]:
        for build in self.builds:
            for report in self.run_bench("--sites 8 --update-size 1MB --rounds 5", build):
                yield build, {"ms": report["round_seconds"] * 1000}

    def run_peer(self, name: str, peer: Peer) -> Iterator[Sample]:
        if peer.name not in self.arguments.peers:
            return
        python = self.arguments.environments / peer.name / "bin/python"
        round_count = WARM_UP_ROUND_COUNT + PEER_ROUND_COUNT
        cores = self.cores[:PEER_CORE_COUNT]
        rounds = measure_peer(peer, python, cores, PEER_SITE_COUNT, PEER_UPDATE_BYTES, round_count)
        for record in rounds[WARM_UP_ROUND_COUNT:]:
            yield name, describe_peer_round(**record)

    def measure_peers(self, repetition: int) -> Iterator[Sample]:
        """A slow system takes minutes to start, so it runs in only one of the repetitions."""
        for count, gloo in zip(AGGREGATOR_COUNTS, GLOO_PEERS, strict=True):
            shardfold = Peer(
                "shardfold", 1, {"aggregator_count": count}, has_barrier=True, daemon_argument="--config"
            )
            yield from self.run_peer(f"shardfold, {count} aggregators", shardfold)
            yield from self.run_peer(f"gloo, {gloo.server_count} servers", gloo)
        yield from self.run_peer("PCCL", PCCL_PEER)
        for name, peer in list(SLOW_PEERS.items())[repetition :: self.arguments.repetitions]:
            yield from self.run_peer(name, peer)


def describe_peer_round(
    round_seconds: float,
    server_cpu_seconds: float,
    server_memory_bytes: float,
    server_page_fault_count: float,
    wrong_site_count: float,
) -> dict[str, float]:
    total_gb = PEER_SITE_COUNT * PEER_UPDATE_BYTES / 1e9
    return {
        "seconds": round_seconds,
        "GB/s": total_gb / round_seconds,
        "GB/CPU-s": total_gb / server_cpu_seconds,
        "memory, GB": server_memory_bytes / 1e9,
        "page faults, millions": server_page_fault_count / 1e6,
        "sites with a wrong mean": wrong_site_count,
    }


SUITES: dict[str, Callable[[Comparison, int], Iterator[Sample]]] = {
    "units": Comparison.measure_units,
    "cpu": Comparison.measure_cpu,
    "variants": Comparison.measure_variants,
    "scaling": Comparison.measure_scaling,
    "latency": Comparison.measure_latency,
    "peers": Comparison.measure_peers,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES))
    peer_names = ["shardfold", "gloo", PCCL_PEER.name, *(peer.name for peer in SLOW_PEERS.values())]
    parser.add_argument("--peers", nargs="+", choices=peer_names, default=peer_names)
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--baseline", type=Path, help="an older shardfold binary to alternate with")
    parser.add_argument("--directory", default="/var/tmp", help="a directory on the disk to use")
    parser.add_argument("--results", type=Path, default=REPOSITORY / "target/bench/results.json")
    parser.add_argument(
        "--environments",
        type=Path,
        default=REPOSITORY / "target/bench",
        help="the directory with a virtual environment for each other system",
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    comparison = Comparison(arguments)
    if len(comparison.cores) < PEER_CORE_COUNT:
        sys.exit(
            f"the comparison needs {PEER_CORE_COUNT} cores, and this process has {len(comparison.cores)}"
        )
    arguments.results.parent.mkdir(parents=True, exist_ok=True)
    results: Results = json.loads(arguments.results.read_text()) if arguments.results.exists() else {}
    for suite in arguments.suites:
        cases = results[suite] = {}
        for repetition in range(arguments.repetitions):
            for case, metrics in SUITES[suite](comparison, repetition):
                for metric, value in metrics.items():
                    cases.setdefault(case, {}).setdefault(metric, []).append(float(f"{value:.3g}"))
                arguments.results.write_text(json.dumps(results))
        for case, samples in cases.items():
            for metric, values in samples.items():
                summary = f"{statistics.median(values):.3g} ({min(values):.3g} to {max(values):.3g})"
                print(f"{suite:9} {case:26} {metric:26} {summary}", flush=True)


if __name__ == "__main__":
    main()
