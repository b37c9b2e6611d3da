"""Clients of earlier releases beside the features of later ones."""

import pytest

from tests.support.known_bugs import check_promise, known_bug
from tests.support.releases import get_release_binary


@known_bug("N893", "release 0.6.0 reports a correct round of narrow updates as wrong")
@pytest.mark.parametrize("command", ["verify", "receipt"])
def test_release_without_narrow_updates_does_not_refute_them(start_cluster, workload, tmp_path, command):
    earlier_binary = get_release_binary("0.6.0")
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    round_number, site = (
        cluster.run_round(workload.paths, updates="deltas", update_dtype="bf16"),
        workload.sites[0],
    )
    arguments = [
        "verify",
        round_number,
        *(f"--update={site}={path}" for site, path in workload.paths.items()),
    ]
    if command == "receipt":
        receipt_path = tmp_path / "receipt.json"
        cluster.run_command("receipt", "get", round_number, receipt_path, site=site).expect_success()
        arguments = ["receipt", "verify", receipt_path, "--update", workload.paths[site]]
    cluster.run_command(*arguments).expect_success()
    cluster.binary = earlier_binary
    with check_promise():
        assert cluster.run_command(*arguments).last_line.get("error") != "verification_failed"
