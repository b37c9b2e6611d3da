"""Measures the aggregators' CPU time for each byte that real `submit` processes send. Nothing is pinned.

Prints one JSON object for each round after the first. Other options go to `shardfold local start`.
"""

import argparse
import json
import random
import subprocess
import tempfile
import time
from array import array
from pathlib import Path

RELEASE_DIRECTORY = Path(__file__).resolve().parents[1] / "target/release"
PATTERN_BYTES = 1_000_000


def write_update(path: Path, megabyte_count: int) -> None:
    """Repeats normal values. Blocks are encoded independently, so the repetition does not compress."""
    generator = random.Random(0)
    pattern = array("f", (generator.gauss(0, 0.02) for _ in range(PATTERN_BYTES // 4)))
    path.write_bytes(pattern.tobytes() * megabyte_count)


def read_cpu_seconds(cluster: Path) -> float:
    """Returns the user and system time of all aggregators, which Linux reports in units of 10 ms."""
    pids = (int(path.read_text()) for path in cluster.glob("**/aggregator-*/pid"))
    statistics = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(fields[11]) + int(fields[12]) for fields in statistics) / 100


def measure_round(arguments: argparse.Namespace, directory: Path, round_number: int) -> dict[str, float]:
    cluster = directory / "cluster"
    open_round = [arguments.binary, "round", "open", "--profile", cluster / "operator.toml"]
    subprocess.run(open_round, check=True, stdout=subprocess.DEVNULL)
    submit = [arguments.binary, "--json", "submit", directory / "update.f32", "--round", str(round_number)]
    submit += ["--no-compression"] if arguments.no_compression else []
    submit += ["--max-rate", arguments.max_rate] if arguments.max_rate else []
    cpu_seconds_before, started_at = read_cpu_seconds(cluster), time.monotonic()
    sites = [
        subprocess.Popen([*submit, "--profile", profile], stdout=subprocess.PIPE, text=True)
        for profile in cluster.glob("sites/*.toml")
    ]
    outputs = [site.communicate()[0] for site in sites]
    seconds, cpu_seconds = time.monotonic() - started_at, read_cpu_seconds(cluster) - cpu_seconds_before
    for site, output in zip(sites, outputs, strict=True):
        if site.returncode != 0:
            raise RuntimeError(f"submit exited with code {site.returncode}: {output[-1000:]}")
    wire_gb = sum(json.loads(output.splitlines()[-1])["wire_bytes"] for output in outputs) / 1e9
    total_gb = len(sites) * arguments.update_mb / 1000
    metrics = {
        "GB/s": total_gb / seconds,
        "GB/CPU-s": total_gb / cpu_seconds,
        "wire ratio": wire_gb / total_gb,
    }
    return {name: round(value, 2) for name, value in metrics.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", type=Path, default=RELEASE_DIRECTORY / "shardfold")
    parser.add_argument("--directory", default="/var/tmp", help="a directory on the disk to use")
    parser.add_argument("--site-count", type=int, default=64)
    parser.add_argument("--update-mb", type=int, default=256)
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--max-rate", help="the limit of each site, such as 45MB/s")
    parser.add_argument("--no-compression", action="store_true")
    arguments, cluster_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        directory = Path(name)
        write_update(directory / "update.f32", arguments.update_mb)
        start = [
            arguments.binary,
            "local",
            "start",
            directory / "cluster",
            "--like",
            directory / "update.f32",
        ]
        start += ["--sites", f"1-{arguments.site_count}", "--aggregators", "2", "--keep-rounds", "2"]
        try:
            subprocess.run([*start, *cluster_options], check=True, stdout=subprocess.DEVNULL)
            measure_round(arguments, directory, 1)
            for round_number in range(2, 2 + arguments.round_count):
                print(json.dumps(measure_round(arguments, directory, round_number)), flush=True)
        finally:
            subprocess.run(
                [arguments.binary, "local", "stop", directory / "cluster"], stdout=subprocess.DEVNULL
            )


if __name__ == "__main__":
    main()
