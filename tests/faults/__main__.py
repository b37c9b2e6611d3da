"""Command line of the fault harness: `python -m tests.faults run|record|check`."""

import argparse
import shutil
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from tests.faults.checker import Violation, check_history
from tests.faults.harness import KEEP_ROUNDS, MEMORY_LIMIT_BYTES, Options, record_history
from tests.faults.history import (
    Fetch,
    MachineFault,
    Observation,
    Record,
    Settings,
    SiteFault,
    StoredCopies,
    read_history,
)
from tests.faults.machine_faults import ALL_KIND_WEIGHTS
from tests.faults.remote import Share, record_share


def count_events(records: list[Record]) -> Counter[str]:
    counts: Counter[str] = Counter()
    states = {record.round: record.state for record in records if isinstance(record, Observation)}
    counts.update(f"rounds {state}" for state in states.values())
    for record in records:
        if isinstance(record, MachineFault):
            counts[f"machine fault {record.kind}"] += 1
        elif isinstance(record, SiteFault):
            counts[f"site fault {record.kind}"] += 1
        elif isinstance(record, StoredCopies):
            counts["inspections of stored copies"] += 1
        elif isinstance(record, Fetch):
            counts[f"downloads {record.message.split(':')[0] or 'successful'}"] += 1
    return counts


def print_summary(counts: Counter[str], violations: list[Violation]) -> int:
    """Returns the exit code."""
    for name, count in sorted(counts.items()):
        print(f"{count:8} {name}")
    print(f"{len(violations):8} violations")
    return 1 if violations else 0


def print_violations(source: object, violations: list[Violation]) -> None:
    for violation in violations:
        print(f"{source}: {violation.promise}: {violation.description}", flush=True)


def run_cluster(directory: Path, options: Options) -> tuple[Counter[str], list[Violation]]:
    """Records and checks one cluster. Its logs and data are kept only after a violation."""
    records = read_history([record_history(directory, options)])
    violations = check_history(records)
    if not violations:
        for cluster_directory in directory.glob("cluster*"):
            shutil.rmtree(cluster_directory)
    return count_events(records), violations


def run_clusters(arguments: argparse.Namespace) -> int:
    counts: Counter[str] = Counter()
    violations: list[Violation] = []
    with ProcessPoolExecutor(arguments.parallel) as executor:
        directories = {}
        for index, first_round in enumerate(range(0, arguments.rounds, arguments.rounds_per_cluster)):
            options = Options(
                seed=arguments.seed + index,
                has_cache=arguments.cache,
                round_count=min(arguments.rounds_per_cluster, arguments.rounds - first_round),
                element_count=arguments.element_count,
                upload_seconds=arguments.upload_seconds,
                kinds=tuple(arguments.kinds),
                slice_counts=tuple(arguments.slices),
                memory_limit_bytes=arguments.memory_limit_bytes,
                ingress_rates=tuple(arguments.ingress_rates),
                has_training=arguments.training,
                has_narrow_dtypes=arguments.narrow,
                checks_observations=True,
                failpoints=arguments.failpoints,
            )
            directory = arguments.output_directory.resolve() / f"seed-{options.seed}"
            directories[executor.submit(run_cluster, directory, options)] = directory
        for future in as_completed(directories):
            cluster_counts, cluster_violations = future.result()
            print(f"{directories[future]}: {len(cluster_violations)} violations", flush=True)
            print_violations(directories[future].name, cluster_violations)
            counts += cluster_counts
            violations += cluster_violations
    return print_summary(counts, violations)


def record_file(arguments: argparse.Namespace) -> int:
    settings = Settings(
        arguments.element_count, MEMORY_LIMIT_BYTES, Options.site_timeout_seconds, KEEP_ROUNDS
    )
    share = Share(
        arguments.sites, arguments.invite, arguments.rounds, arguments.pass_size, arguments.upload_seconds
    )
    record_share(arguments.profile_directory.resolve(), arguments.history_path, settings, share)
    return 0


def check_files(arguments: argparse.Namespace) -> int:
    records = read_history(arguments.history_paths)
    violations = check_history(records, arguments.clock_skew_seconds)
    print_violations("history", violations)
    return print_summary(count_events(records), violations)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.faults")
    commands = parser.add_subparsers(required=True)

    run = commands.add_parser("run", help="record and check faulted rounds on local clusters")
    run.add_argument("output_directory", type=Path)
    run.add_argument("--seed", type=int, default=1, help="of the first cluster; each next one adds 1")
    run.add_argument("--rounds-per-cluster", type=int, default=20)
    run.add_argument("--parallel", type=int, default=1, help="clusters that run at once")
    run.add_argument("--kinds", nargs="+", choices=list(ALL_KIND_WEIGHTS), default=list(ALL_KIND_WEIGHTS))
    run.add_argument(
        "--slices", type=int, nargs="+", default=Options.slice_counts, help="counts to choose from"
    )
    run.add_argument("--memory-limit-bytes", type=int, default=Options.memory_limit_bytes)
    run.add_argument("--ingress-rates", nargs="+", default=[], help="of the first aggregators, such as 4MB/s")
    run.add_argument("--failpoints", help="to enable in every process, such as bug-double-count=return")
    run.add_argument("--training", action="store_true", help="add optimizers, model changes and revocations")
    run.add_argument("--narrow", action="store_true", help="draw each round's update and result dtypes")
    run.add_argument("--cache", action="store_true", help="offer readers a faulty nginx cache")
    run.set_defaults(run_command=run_clusters)

    record = commands.add_parser("record", help="record this machine's clients against an existing cluster")
    record.add_argument("profile_directory", type=Path, help="has operator.toml and sites/ID.toml")
    record.add_argument("history_path", type=Path)
    record.add_argument("--sites", type=int, nargs="+", default=[], help="the sites that run here")
    record.add_argument("--invite", type=int, nargs="+", default=[], help="open the rounds, for these sites")
    record.add_argument("--pass-size", type=int)
    record.set_defaults(run_command=record_file)

    for command in (run, record):
        command.add_argument("--rounds", type=int, default=20, help="in total")
        command.add_argument("--element-count", type=int, default=Options.element_count, help="of one update")
        command.add_argument(
            "--upload-seconds", type=float, default=Options.upload_seconds, help="of the slowest site"
        )

    check = commands.add_parser("check", help="check the history files of one cluster")
    check.add_argument("history_paths", type=Path, nargs="+")
    check.add_argument("--clock-skew-seconds", type=float, default=0.0, help="between recording machines")
    check.set_defaults(run_command=check_files)
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.run_command(parsed_arguments))
