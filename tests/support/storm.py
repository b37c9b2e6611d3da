"""Many synthetic sites that download and upload concurrently, and the cluster resources that they use."""

import re
import subprocess
import time
from dataclasses import dataclass
from typing import Any

from tests.support.cluster import Cluster
from tests.support.connections import get_node_address
from tests.support.memory import SAMPLE_INTERVAL_SECONDS
from tests.support.resources import get_resident_bytes

# A TCP socket with its inode, file and epoll entry.
KERNEL_SOCKET_BYTES = 3900


def measure_memory_bytes(cluster: Cluster, node: str) -> int:
    """Returns the resident memory of `node` and the kernel memory of its accepted and waiting sockets."""
    pid = cluster.get_pid(node)
    assert pid, f"{node} has exited"
    prefix = cluster.network.get_command_prefix("operator") if cluster.network else []
    states = ["state", "established", "state", "close-wait"]
    command = [*prefix, "ss", "-tnmH", *states, f"sport = :{get_node_address(cluster, node)[1]}"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    queues = re.findall(r"skmem:\(r(\d+),.*?,w(\d+),", output)
    socket_bytes = sum(KERNEL_SOCKET_BYTES + int(received) + int(unsent) for received, unsent in queues)
    return socket_bytes + get_resident_bytes(pid)


@dataclass(frozen=True)
class StormResult:
    report: dict[str, Any]
    peak_memory_bytes: int
    # What the leaders logged about aggregators that they gave up.
    exclusions: list[str]
    election_count: int


def read_coordinator_logs(cluster: Cluster) -> set[str]:
    return {
        line
        for path in cluster.directory.glob("nodes/coordinator-*/log")
        for line in path.read_text().splitlines()
    }


def run_storm(
    cluster: Cluster, reader_count: int, upload_count: int, egress_mbit: float, timeout_seconds: float
) -> StormResult:
    """Runs two rounds of `upload_count` sites on a new, isolated cluster.

    During the second, `reader_count` sites download the first. A timeout leaves an error as the report.
    """
    for node in cluster.list_nodes("aggregator"):
        cluster.network.limit_egress(get_node_address(cluster, node)[1], egress_mbit)
    earlier_lines, peak_bytes, open_rounds = read_coordinator_logs(cluster), 0, [1, 2]
    bench = cluster.start_command(
        "bench",
        site_profiles=cluster.directory / "sites",
        sites=reader_count,
        absent_fraction=1 - upload_count / reader_count,
        rounds=len(open_rounds),
        cutoff="1h",
        download="concurrent",
    )
    deadline = time.monotonic() + timeout_seconds
    while bench.is_running() and time.monotonic() < deadline:
        for node in cluster.list_nodes("aggregator"):
            peak_bytes = max(peak_bytes, measure_memory_bytes(cluster, node))
        if open_rounds:
            shown = cluster.run_command("round", "show", open_rounds[0]).last_line
            if len(shown.get("offered", [])) == upload_count:
                cluster.run_command("round", "cutoff", open_rounds.pop(0))
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    lines = sorted(read_coordinator_logs(cluster) - earlier_lines)
    return StormResult(
        report={"error": "timeout"} if bench.is_running() else bench.wait_for_exit().last_line,
        peak_memory_bytes=peak_bytes,
        exclusions=[
            line for line in lines if re.search(r"aggregator-\d+ is (down|excluded|unreachable)", line)
        ],
        election_count=sum(": leading term=" in line for line in lines),
    )
