"""Checks that the measurements of a round outlast the faults once they are in the log."""

import json
import subprocess
import sys

from tests.support.cluster import Cluster
from tests.support.command import DEFAULT_TIMEOUT_SECONDS
from tests.support.monitor import get_monitor_url

NO_MEASUREMENTS = "No measurements of the round are kept."
_FETCH_SCRIPT = """
import sys
from urllib.request import ProxyHandler, build_opener
sys.stdout.buffer.write(build_opener(ProxyHandler({})).open(sys.argv[1]).read())
"""


def list_page_rounds(cluster: Cluster) -> list[dict]:
    """Fetches the leader's status page in a subprocess, which can enter the cluster's network namespace."""
    prefix = cluster.network.get_command_prefix("operator") if cluster.network else []
    url = f"{get_monitor_url(cluster, cluster.get_leader())}/status.json"
    command = [*prefix, sys.executable, "-c", _FETCH_SCRIPT, url]
    return json.loads(subprocess.check_output(command, timeout=DEFAULT_TIMEOUT_SECONDS))["rounds"]


class ObservationChecker:
    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        self.logged_findings: dict[int, list[str]] = {}
        # The rounds whose measurements a restored backup may predate.
        self.optional_rounds: set[int] = set()

    def check_measurements(self, has_restored: bool) -> None:
        """Call it while the cluster is healthy. `has_restored` covers the time since the last call."""
        if has_restored:
            self.optional_rounds.update(self.logged_findings)
        # The status page shows only what its coordinator has applied, unlike the leader's `round explain`.
        for listed in list_page_rounds(self.cluster):
            if any(finding.startswith("The period took") for finding in listed["findings"]):
                self.logged_findings.setdefault(listed["round"], listed["findings"])
                self.optional_rounds.discard(listed["round"])
        for round_number, expected in self.logged_findings.items():
            explanation = self.cluster.run_command("round", "explain", round_number).expect_success()
            if round_number in self.optional_rounds and NO_MEASUREMENTS in explanation["findings"]:
                continue
            assert explanation["findings"] == expected, f"{explanation=}, {expected=}"
            period, accepted = explanation["period"], self.cluster.show_round(round_number)["accepted"]
            assert period["last_site"] in accepted, f"{explanation=}, {accepted=}"
            assert period["site_count"] <= len(accepted), f"{explanation=}, {accepted=}"
