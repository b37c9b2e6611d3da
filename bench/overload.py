"""Measures a local cluster under a connection storm. Run it as root with `python -m bench.overload`.

All sites download the first round's result at once, while --upload-count of them upload the second round.
Prints one JSON object.
"""

import argparse
import contextlib
import json
import tempfile
from pathlib import Path

from tests.support.cluster import Cluster
from tests.support.command import BINARY
from tests.support.storm import run_storm

REPORT_KEYS = ["error", "message", "problems", "accepted_count", "round_seconds", "download_seconds"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--directory", default="/var/tmp", help="a directory on the disk to use")
    parser.add_argument("--reader-count", type=int, default=1200)
    parser.add_argument("--upload-count", type=int, default=160)
    parser.add_argument("--update-bytes", type=int, default=1_000_000)
    parser.add_argument("--memory-limit", default="64MB")
    parser.add_argument("--egress-mbit", type=float, default=100, help="each aggregator's link")
    parser.add_argument("--timeout-seconds", type=float, default=240)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as name,
        contextlib.closing(Cluster(Path(name, "cluster"), arguments.binary, isolated=True)) as cluster,
    ):
        model = Path(name, "model.f32")
        model.write_bytes(bytes(arguments.update_bytes))
        sites = f"1-{arguments.reader_count}"
        cluster.create(model, sites, aggregators=2, memory_limit=arguments.memory_limit)
        counts = (arguments.reader_count, arguments.upload_count)
        result = run_storm(cluster, *counts, arguments.egress_mbit, arguments.timeout_seconds)
    report = result.report
    figures = {key: report[key] for key in REPORT_KEYS if report.get(key)}
    if "download_seconds" in report:
        link_bytes = 2 * arguments.egress_mbit * 125_000 * report["download_seconds"]
        figures["link_utilization"] = round(report["download_wire_bytes"] / link_bytes, 3)
    figures |= {"peak_memory_bytes": result.peak_memory_bytes, "election_count": result.election_count}
    print(json.dumps(figures | {"exclusions": result.exclusions}))


if __name__ == "__main__":
    main()
