"""Times the uploads of distant sites that share one link with a short queue. Run it inside a private network:

    shardfold bench-link -- python -m bench.shared_link --round-trip 100ms

docs/network.md has the figures.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from bench.network_speed import RELEASE_BINARY, time_command, write_update


def read_json(*command: str) -> Any:
    return json.loads(subprocess.check_output(command))


def submit_updates(arguments: argparse.Namespace, directory: Path) -> dict[str, float]:
    """Limits the rate of this network namespace's delay device, and runs every site's `submit` through it."""
    device = read_json("ip", "-json", "route", "show", "127.0.0.0/8")[0]["dev"]
    for command in [
        f"ip link set {device} gso_max_segs 1",
        f"tc qdisc add dev {device} root handle 1: htb default 1",
        f"tc class add dev {device} classid 1:1 htb rate {arguments.megabits_per_second}mbit quantum 9000",
        f"tc qdisc add dev {device} parent 1:1 pfifo limit {arguments.queue_packets}",
    ]:
        subprocess.run(command.split(), check=True)
    started_at = time.monotonic()
    submit_command = [arguments.binary, "submit", directory / "update.f32", "--round", "1", "--profile"]
    profiles = (directory / "cluster/sites").glob("*.toml")
    submits = [
        subprocess.Popen([*submit_command, profile], stdout=subprocess.DEVNULL) for profile in profiles
    ]
    failed_count = sum(submit.wait() != 0 for submit in submits)
    bound_seconds = arguments.sites * arguments.megabytes * 8 / arguments.megabits_per_second
    queue = read_json("tc", "-json", "-statistics", "qdisc", "show", "dev", device)[0]
    return {
        "lower_bound_ratio": round((time.monotonic() - started_at) / bound_seconds, 2),
        "failed_site_count": failed_count,
        "dropped_packet_fraction": round(queue["drops"] / (queue["drops"] + queue["packets"]), 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=RELEASE_BINARY)
    parser.add_argument("--sites", type=int, default=8)
    parser.add_argument("--megabytes", type=int, default=32)
    parser.add_argument("--megabits-per-second", type=int, default=40)
    parser.add_argument("--queue-packets", type=int, default=100)
    parser.add_argument("--round-trip", default="100ms")
    parser.add_argument("--packet-loss", default="0")
    parser.add_argument("--site-timeout", default="30s")
    parser.add_argument("--submit-from", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.submit_from:
        print(json.dumps(submit_updates(arguments, arguments.submit_from)))
        return
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        binary, cluster, update = arguments.binary, Path(directory, "cluster"), Path(directory, "update.f32")
        write_update(update, arguments.megabytes * 1_000_000)
        options = [
            "--like",
            update,
            "--sites",
            f"1-{arguments.sites}",
            "--site-timeout",
            arguments.site_timeout,
        ]
        time_command(binary, "local", "start", cluster, *options)
        try:
            time_command(binary, "--profile", cluster / "operator.toml", "round", "open", "--min-sites", 1)
            link = [
                "bench-link",
                "--round-trip",
                arguments.round_trip,
                "--packet-loss",
                arguments.packet_loss,
            ]
            subprocess.run(
                [
                    binary,
                    *link,
                    "--",
                    sys.executable,
                    "-m",
                    "bench.shared_link",
                    *sys.argv[1:],
                    "--submit-from",
                    directory,
                ],
                check=True,
            )
        finally:
            time_command(binary, "local", "stop", cluster)


if __name__ == "__main__":
    main()
