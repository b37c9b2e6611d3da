"""Sites behind a link with a real round trip, in the private network of an isolated cluster."""

import subprocess
from collections.abc import Sequence

from tests.support.cluster import Cluster
from tests.support.command import Process
from tests.support.workload import Workload


def run_in_network(cluster: Cluster, *command: str) -> str:
    prefix = cluster.network.get_command_prefix("operator")
    return subprocess.check_output([*prefix, *command], text=True)


def count_accepted_connections(cluster: Cluster) -> int:
    lines = run_in_network(cluster, "cat", "/proc/net/snmp").splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def start_distant_submit(
    cluster: Cluster,
    workload: Workload,
    site: int,
    round_number: int,
    prefix: Sequence[object] = (),
    **options: object,
) -> Process:
    """Submits over a round trip of 50 ms, at which an upload has stripes. `prefix` wraps the command."""
    link = ["bench-link", "--round-trip", "50ms", "--", "setpriv", "--pdeathsig", "KILL", *prefix]
    options = {
        "round": round_number,
        "weight": workload.weights[site],
        "progress_interval": "50ms",
        **options,
    }
    return cluster.start_command(*link, cluster.binary, "submit", workload.paths[site], site=site, **options)
