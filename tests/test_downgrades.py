"""An earlier release refuses what a later one has stored. The failpoint `next-release` makes a later one."""

import pytest

from tests.support.cluster import Cluster
from tests.support.command import BINARY, EXIT_REFUSED, FAILPOINTS_BINARY, wait_until
from tests.support.recovery import read_head, recover_after_all_reports, wait_for_warning
from tests.support.releases import get_release_binary
from tests.test_backup import create_backup


@pytest.mark.parametrize("earlier_release", ["0.6.0", "0.7.0", "current"])
def test_backup_from_before_an_upgrade_does_not_undo_it(start_cluster, workload, earlier_release):
    if earlier_release == "current":
        binaries, failpoints = [FAILPOINTS_BINARY] * 2, "next-release=return"
    else:
        binaries, failpoints = [get_release_binary(earlier_release), BINARY], None
    earlier = start_cluster(
        workload.model_path, workload.sites, binary=binaries[0], coordinators=1, aggregators=2
    )
    later, aggregators = Cluster(earlier.directory, binaries[1]), earlier.list_nodes("aggregator")
    backup_path, earlier_version = (
        create_backup(earlier),
        read_head(earlier, aggregators[0]).get("feature_version", 0),
    )
    later.kill_nodes(*later.list_nodes())
    later.start_nodes(*later.list_nodes(), failpoints=failpoints)
    wait_until(
        lambda: min(read_head(later, node).get("feature_version", 0) for node in aggregators),
        "raised version",
        lambda version: version > max(earlier_version, 7),
    )
    round_number = workload.run_round(later)

    later.kill_nodes(*later.list_nodes())
    config_path = earlier.directory / "nodes/coordinator-0/config.toml"
    restore = earlier.spawn("backup", "restore", backup_path, "--config", config_path, "--replace")
    restore.wait_for_exit().expect_success()
    earlier.start_nodes("coordinator-0")
    for node in aggregators:
        assert earlier.spawn_nodes([node])[0].wait_for_exit().exit_code != 0
        assert "cannot use data_directory" in (earlier.directory / "nodes" / node / "log").read_text()
    later.spawn_nodes(aggregators, failpoints)
    wait_for_warning(earlier, "suspended")
    refusal = earlier.run_command("recover", "--skip-silent", "--discard-unrecoverable")
    refusal.expect_error(EXIT_REFUSED, "version")

    later.kill_nodes("coordinator-0")
    later.start_nodes("coordinator-0", failpoints=failpoints)
    recover_after_all_reports(later)
    workload.check_output(later.fetch_round(round_number))


def test_aggregator_marks_its_directory_with_a_format_that_0_7_0_refuses(start_cluster, workload):
    """Releases 0.3.0 to 0.7.0 accept the format versions 1 and 2."""
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    directory = cluster.get_data_directory("aggregator-0")
    assert (directory / "disk").read_bytes()[8] == (directory / "metadata/configuration").read_bytes()[0] == 3
