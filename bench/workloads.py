"""Runs the one-machine workloads with each given binary in turn, and prints the median and the worst run.

It needs 32 cores, 32 GB of memory and 55 GB of disk. A binary that lacks an option of a row fails that row.
"""

import argparse
import json
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Any

# `--workload production-rate`, spelled out for the releases that lack that name.
PRODUCTION_RATE = (
    "--sites 1800 --update-size 384MB --training-time 0s --aggregators 2 --memory-limit 8GB "
    "--disk-limit 25GB --max-ingress 23.2Gbit/s --max-egress 23.2Gbit/s --uplink 156Mbit/s "
    "--uplink-spread 4 --dropout-fraction 0.01 --restart-fraction 0.04 --stall-time 3s "
    "--ready-spread 12s --site-timeout 6s --aggregator-cores 0-7"
)
CACHES = "--caches 3 --cache-cores 8-31 --site-cores 8-31"
PRODUCTION_UPDATE_BYTES = 1875e6
# Each row's cores and options of `bench`.
ROWS = {
    "many-small": ("0-7", "--sites 1800 --update-size 24MB --aggregators 2"),
    "few-large": ("0-3", "--sites 150 --update-size 700MB --aggregators 2"),
    "production-rate": ("0-31", f"{PRODUCTION_RATE} --site-cores 8-31 --values weights"),
    "production-rate-deltas": ("0-31", f"{PRODUCTION_RATE} --site-cores 8-31 --values deltas"),
    "production-rate-caches": ("0-31", f"{PRODUCTION_RATE} {CACHES} --values weights"),
    "regions": ("0-31", "--workload regions --no-compression --download"),
    "consortium": ("0-31", "--workload consortium --faults --no-compression"),
}

Figures = dict[str, float]


def extract_figures(row: str, report: dict[str, Any]) -> Figures:
    seconds = report.get("period_seconds", report["round_seconds"])
    accepted_gb = report["accepted_bytes"] / 1e9
    production_minutes = seconds / 60 * PRODUCTION_UPDATE_BYTES / report["update_bytes"]
    figures = {
        "Seconds": seconds,
        "Over its bound": report.get("period_lower_bound_ratio", report["lower_bound_ratio"]),
        "Production minutes": production_minutes if row.startswith("production-rate") else None,
        "Download over its bound": report.get("download_lower_bound_ratio"),
        "Aggregator CPU s/GB": report["aggregator_cpu_seconds"] / accepted_gb,
        "Busy site cores": report["site_cpu_seconds"] / seconds if "site_cpu_seconds" in report else None,
        "Sent": report["sent_bytes_per_accepted_byte"],
        "Written": report.get("written_bytes_per_accepted_byte"),
    }
    return {name: value for name, value in figures.items() if value is not None}


def run_row(binary: Path, row: str, options: list[str]) -> Figures:
    """Returns no figures if the run fails or its result is wrong."""
    cores, row_options = ROWS[row]
    command = ["taskset", "-c", cores, str(binary), "bench", "--json", *row_options.split(), *options]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    last_line = (process.stdout.splitlines() or [process.stderr])[-1]
    figures = extract_figures(row, json.loads(last_line)) if process.returncode == 0 else {}
    print(row, binary, *options, figures or last_line, file=sys.stderr)
    return figures


def format_cell(runs: list[Figures], column: str) -> str:
    values = [figures[column] for figures in runs if column in figures]
    return f"{statistics.median_high(values):.2f} ({max(values):.2f})" if values else ""


def print_table(results: dict[tuple[str, Path], list[Figures]]) -> None:
    columns = list({name: None for runs in results.values() for figures in runs for name in figures})
    print(f"| Workload | Binary | Verified runs | {' | '.join(columns)} |\n{'|---' * (len(columns) + 3)}|")
    for (row, binary), runs in results.items():
        cells = " | ".join(format_cell(runs, column) for column in columns)
        print(f"| {row} | {binary} | {sum(map(bool, runs))} of {len(runs)} | {cells} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", type=Path)
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[0, 1, 2])
    parser.add_argument("--bench-options", default="", help="more options for `bench`")
    arguments = parser.parse_args()
    results: dict[tuple[str, Path], list[Figures]] = {}
    for seed in arguments.seeds:
        options = ["--seed", str(seed), *arguments.bench_options.split()]
        for row in arguments.rows:
            for binary in arguments.binaries:
                results.setdefault((row, binary), []).append(run_row(binary.absolute(), row, options))
    print_table(results)
    sys.exit(0 if all(all(runs) for runs in results.values()) else 1)


if __name__ == "__main__":
    main()
