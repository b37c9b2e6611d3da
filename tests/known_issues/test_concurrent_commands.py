"""Operators' commands that run at the same time."""
# ruff: noqa: F811

import shutil

from tests.support.command import EXIT_REFUSED, EXIT_USAGE
from tests.support.known_bugs import check_promise, known_bug
from tests.test_firewalls import pytestmark, remote_cluster  # noqa: F401


@known_bug("L22", "concurrent additions from two directories give one host two failure domains", is_race=True)
def test_additions_from_copies_of_the_directory_give_one_host_one_failure_domain(remote_cluster, tmp_path):
    cluster, commands = remote_cluster, []
    for index in range(4):
        directory = tmp_path / f"operator-{index}"
        shutil.copytree(cluster.directory, directory, ignore=shutil.ignore_patterns(*cluster.list_nodes()))
        (inventory_path := directory / "new.toml").write_text(
            f'[[aggregator]]\nname = "b{index}"\naddress = "192.0.2.3:750{index}"\n'
            f'failure_domain = "rack-{index}"\n'
        )
        commands.append(("node", "add", directory, "--inventory", inventory_path))
    # On a slow link, each command reads the members before any adds its node.
    cluster.network.limit_uplink("operator", 0.1)
    additions = [cluster.start_command(*command) for command in commands]
    exit_codes = [addition.wait_for_exit().exit_code for addition in additions]
    assert 0 in exit_codes
    assert set(exit_codes) <= {0, EXIT_USAGE, EXIT_REFUSED}
    with check_promise():
        assert exit_codes.count(0) == 1
