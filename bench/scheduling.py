"""Runs bandwidth-limited rounds under each spool policy, and prints round time over the lower bound.

The workloads keep the production target's ratios: 18% of the sites fill the ingress, the slowest site of a
20x spread needs 89% of the round, and the site timeout is a twentieth of the round.
"""

import argparse
import json
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SITES = "--sites 256 --update-size 24MB --site-timeout 3s"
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
# `plan` has no coordinators, and spells the loss of an aggregator differently.
UNMODELLED_WORKLOADS = {"aggregator-loss", "leader-loss"}
POLICIES = ["none", "adaptive", "all"]


@dataclass(frozen=True)
class Result:
    ratio: float
    sent_ratio: float


def run_round(arguments: argparse.Namespace, workload: str, policy: str, seed: int) -> Result:
    options = f"{SITES} {WORKLOADS[workload]} --spool-policy {policy} --seed {seed} {arguments.extra}".split()
    command = [str(arguments.binary), "plan" if arguments.model else "bench", "--json", *options]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} failed: {process.stdout[-2000:]} {process.stderr[-2000:]}")
    report = json.loads(process.stdout.splitlines()[-1])
    round_seconds = report["round_seconds"] or float("inf")
    return Result(round_seconds / report["lower_bound_seconds"], report["sent_bytes_per_accepted_byte"])


def format_cell(results: list[Result]) -> str:
    ratios = [result.ratio for result in results]
    sent_ratio = statistics.median(result.sent_ratio for result in results)
    return f"{statistics.median(ratios):.2f} / {max(ratios):.2f} / {sent_ratio:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/shardfold"))
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--policies", nargs="+", choices=POLICIES, default=POLICIES)
    parser.add_argument("--seeds", type=int, default=5, help="how many seeds to run")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=4, help="concurrent clusters; each spools up to 6 GB")
    parser.add_argument("--model", action="store_true", help="predict with `plan` instead of running `bench`")
    parser.add_argument("--extra", default="", help="more options for each run")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    workloads = [
        name for name in arguments.workloads if not (arguments.model and name in UNMODELLED_WORKLOADS)
    ]

    print("Each cell: median ratio / worst ratio / median bytes sent per accepted byte\n")
    print(
        "| Workload | "
        + " | ".join(arguments.policies)
        + " |\n"
        + "|---" * (len(arguments.policies) + 1)
        + "|"
    )
    with ThreadPoolExecutor(arguments.jobs) as executor:
        rows = {
            workload: [
                [executor.submit(run_round, arguments, workload, policy, seed) for seed in seeds]
                for policy in arguments.policies
            ]
            for workload in workloads
        }
        for workload, cells in rows.items():
            texts = [format_cell([future.result() for future in cell]) for cell in cells]
            print(f"| {workload} | " + " | ".join(texts) + " |", flush=True)


if __name__ == "__main__":
    main()
