"""Runs bandwidth-limited rounds under each spool policy, and prints their times and the errors of `plan`.

The workloads keep the production target's ratios: 18% of the sites fill the ingress, the slowest site of a
20x spread needs 89% of the round, and the site timeout is a twentieth of the round.
"""

import argparse
import itertools
import json
import math
import statistics
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

SITES = "--sites 256 --update-size 24MB --site-timeout 3s --thread-count 1"
CLUSTER = "--aggregators 4 --max-ingress 25MB/s"
UNIFORM = f"{CLUSTER} --uplink 2.2MB/s"
WIDE = "--aggregators 16 --max-ingress 6.25MB/s --uplink 2.2MB/s"
WORKLOADS = {
    "uniform": UNIFORM,
    "spread": f"{CLUSTER} --uplink 440KB/s --uplink-spread 20",
    "late": f"{UNIFORM} --ready-spread 30s",
    "stalls": f"{UNIFORM} --stall-fraction 0.1 --restart-fraction 0.1 --stall-time 1s",
    "dropouts-1": f"{UNIFORM} --dropout-fraction 0.01 --absent-fraction 0.01",
    "dropouts-8": f"{UNIFORM} --dropout-fraction 0.08",
    "slow-aggregator": f"{UNIFORM} --slow-aggregator 0.4",
    "round-trips": f"{UNIFORM} --round-trip 10ms --round-trip-spread 30",
    "round-trip-300": f"{UNIFORM} --round-trip 300ms",
    "wide": WIDE,
    "aggregator-loss": f"{WIDE} --kill-aggregator-at 0.5",
    "leader-loss": f"{WIDE} --kill-leader-at 0.5",
}
POLICIES = ["none", "adaptive", "all"]


@dataclass(frozen=True)
class Result:
    ratio: float
    sent_ratio: float
    prediction_error: float


def run_shardfold(binary: Path, options: str) -> dict[str, Any]:
    process = subprocess.run(
        [binary, *options.split(), "--json"], capture_output=True, text=True, check=False
    )
    if process.returncode != 0:
        raise RuntimeError(f"{options} failed: {process.stdout[-2000:]} {process.stderr[-2000:]}")
    report: dict[str, Any] = json.loads(process.stdout.splitlines()[-1])
    return report


def run_round(arguments: argparse.Namespace, workload: str, policy: str, seed: int) -> Result:
    options = f"{SITES} --spool-policy {policy} --seed {seed}"
    plan_options = f"plan {options} {WORKLOADS[workload]} {arguments.plan_options}"
    report = prediction = run_shardfold(arguments.binary, plan_options)
    if not arguments.model:
        bench_options = f"bench {options} {WORKLOADS[workload]} {arguments.bench_options}"
        report = run_shardfold(arguments.binary, bench_options)
    round_seconds = report["round_seconds"] or math.inf
    result = Result(
        round_seconds / report["lower_bound_seconds"],
        report["sent_bytes_per_accepted_byte"],
        (prediction["round_seconds"] or math.inf) / round_seconds - 1,
    )
    record = {"workload": workload, "policy": policy, "seed": seed, "round_seconds": round_seconds}
    sys.stderr.write(json.dumps(record | asdict(result)) + "\n")
    return result


def format_ratios(results: list[Result]) -> str:
    ratios = [result.ratio for result in results]
    sent_ratio = statistics.median(result.sent_ratio for result in results)
    return f"{statistics.median(ratios):.2f} / {max(ratios):.2f} / {sent_ratio:.2f}"


def format_errors(results: list[Result]) -> str:
    errors = [result.prediction_error for result in results]
    return f"{statistics.median(errors):+.0%} / {max(errors, key=abs):+.0%}"


def print_table(
    title: str, rows: dict[str, dict[str, list[Result]]], format_cell: Callable[[list[Result]], str]
) -> None:
    policies = next(iter(rows.values()))
    print(f"\n{title}\n\n| Workload | {' | '.join(policies)} |\n{'|---' * (len(policies) + 1)}|")
    for workload, cells in rows.items():
        print(f"| {workload} | {' | '.join(map(format_cell, cells.values()))} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/shardfold"))
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--policies", nargs="+", choices=POLICIES, default=POLICIES)
    parser.add_argument("--seeds", type=int, default=5, help="how many seeds to run")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument(
        "--jobs", type=int, default=4, help="concurrent clusters; each needs 1.5 cores and spools up to 6 GB"
    )
    parser.add_argument("--model", action="store_true", help="predict with `plan` instead of running `bench`")
    parser.add_argument("--bench-options", default="", help="more options for `bench`")
    parser.add_argument("--plan-options", default="", help="more options for `plan`")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)

    # With the seed outermost, a period of outside load affects at most a few seeds of each cell.
    runs = list(itertools.product(seeds, arguments.workloads, arguments.policies))
    rows: dict[str, dict[str, list[Result]]] = {}
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = executor.map(lambda run: run_round(arguments, run[1], run[2], run[0]), runs)
        for (_, workload, policy), result in zip(runs, results, strict=True):
            rows.setdefault(workload, {}).setdefault(policy, []).append(result)
    print_table("Median ratio / worst ratio / median bytes sent per accepted byte", rows, format_ratios)
    if not arguments.model:
        print_table("Median / largest error of `plan` in the round time", rows, format_errors)


if __name__ == "__main__":
    main()
