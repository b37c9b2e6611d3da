"""`node add` changes only the nodes that it adds."""

import shutil

from tests.support.command import EXIT_REFUSED, EXIT_USAGE
from tests.test_firewalls import HOST, NODE_PORTS, pytestmark, remote_cluster  # noqa: F401


def test_node_add_without_the_files_of_members_keeps_a_drain(remote_cluster, tmp_path):  # noqa: F811
    cluster, inventory_path = remote_cluster, tmp_path / "hosts.toml"

    def add_aggregator(name, port):
        entry = f'[[aggregator]]\nname = "{name}"\naddress = "{HOST}:{port}"\n'
        inventory_path.write_text(inventory_path.read_text() + entry)
        result = cluster.run_command("node", "add", cluster.directory, inventory=inventory_path)
        return result.expect_success()["nodes"]

    assert add_aggregator("a3", 7406) == ["a3"]
    cluster.spawn("aggregator", "--config", cluster.directory / "nodes/a3/config.toml", name="a3")
    cluster.wait_until_healthy()
    cluster.run_command("node", "drain", "a1", wait=True).expect_success()
    # The operator's directory has none of the files that the machines use.
    cluster.directory = shutil.copytree(
        cluster.directory, tmp_path / "operator", ignore=shutil.ignore_patterns(*cluster.list_nodes())
    )
    added_names = add_aggregator("a4", 7407)
    states = {node["name"]: node["state"] for node in cluster.get_status()["nodes"]}
    assert states["a1"] in ("draining", "drained")
    assert added_names == ["a4"]


def test_concurrent_additions_give_one_host_one_failure_domain(remote_cluster, tmp_path):  # noqa: F811  # noqa: F811
    cluster, additions = remote_cluster, []
    for index in range(4):
        inventory_path = tmp_path / f"new-{index}.toml"
        inventory_path.write_text(
            f'[[aggregator]]\nname = "b{index}"\naddress = "192.0.2.3:750{index}"\n'
            f'failure_domain = "rack-{index}"\n'
        )
        additions.append(cluster.start_command("node", "add", cluster.directory, inventory=inventory_path))
    assert sorted(addition.wait_for_exit().exit_code for addition in additions) == [0, *[EXIT_USAGE] * 3]


def test_node_add_refuses_an_address_of_a_running_member(remote_cluster, tmp_path):  # noqa: F811
    cluster, inventory_path = remote_cluster, tmp_path / "new.toml"
    used_address = f"{HOST}:{NODE_PORTS['a1']}"
    for addresses in [
        f'address = "{used_address}"',
        f'address = "{HOST}:7406"\npublic_address = "{used_address}"',
    ]:
        inventory_path.write_text(f'[[aggregator]]\nname = "a3"\n{addresses}\n')
        result = cluster.run_command("node", "add", cluster.directory, inventory=inventory_path)
        result.expect_error(EXIT_USAGE, f"{used_address} of a1")
    assert {node["name"] for node in cluster.get_status()["nodes"]} == set(NODE_PORTS)


def test_additions_from_copies_of_the_directory_give_one_host_one_failure_domain(remote_cluster, tmp_path):  # noqa: F811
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
    assert exit_codes.count(0) == 1
