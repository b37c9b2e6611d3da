"""Records that an incremental export misses."""

from tests.support.known_bugs import check_promise, known_bug
from tests.support.recovery import LostPeriod, restore_coordinators, save_coordinators


@known_bug("N119", "the actions of a restored, diverged log stay below an export's cursor")
def test_export_gets_the_actions_of_a_restored_diverged_log(cluster, workload):
    period = LostPeriod(cluster)
    cluster.run_command("site", "revoke", 4).expect_success()
    later_snapshots = save_coordinators(cluster)
    period.restore_without_current_nodes()
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    *exported, summary = cluster.run_command("audit", "actions").lines
    restore_coordinators(cluster, later_snapshots)
    period.recover_with_current_nodes()
    exported += cluster.run_command("audit", "actions", after=summary["after"]).lines[:-1]
    assert "revoke_site" in [line.get("action") for line in cluster.run_command("audit", "actions").lines]
    with check_promise():
        assert "revoke_site" in [action["action"] for action in exported]
