"""Creating clusters, and managing their nodes, sites and certificates."""

import shutil
import signal
import socket
import subprocess
import tomllib
from pathlib import Path

import psutil
import pytest

from tests.support.cluster import Cluster
from tests.support.command import EXIT_REFUSED, EXIT_UNAVAILABLE, EXIT_USAGE, run_shardfold
from tests.support.workload import Workload

INVENTORY = """
[aggregator_defaults]
memory_limit = "8GB"

[[coordinator]]
name = "c1"
address = "10.0.0.1"
public_address = "c1.example.org:443"

[[aggregator]]
name = "a1"
address = "10.0.0.1"
failure_domain = "rack-1"
memory_limit = "1GiB"

[[aggregator]]
name = "a2"
address = "[fd00::2]:9000"
"""


def read_toml(path: Path) -> dict:
    return tomllib.loads(path.read_text())


def run_init(directory: Path, inventory: str, workload: Workload, *options: object):
    inventory_path = directory.with_suffix(".toml")
    inventory_path.write_text(inventory)
    return run_shardfold(
        "init", directory, "--like", workload.model_path, "--inventory", inventory_path, *options
    )


def invite_site(cluster: Cluster, site: int, **options: object) -> str:
    return cluster.run_command("site", "invite", site, **options).expect_success()["invitations"][0]["token"]


def list_sites(cluster: Cluster) -> dict[int, dict]:
    return {site["site"]: site for site in cluster.run_command("site", "list").expect_success()["sites"]}


def test_stop_and_start_keep_rounds_and_repeat_safely(cluster, workload):
    round_number = workload.run_round(cluster)
    creation = ("local", "start", cluster.directory, "--like", workload.model_path, "--sites", "1-4")
    assert run_shardfold(*creation).expect_success()["started"] == []
    run_shardfold(*creation, "--aggregators", 5).expect_error(EXIT_USAGE, "already has a cluster")
    run_shardfold("local", "start", cluster.directory, "--aggregators", 5).expect_error(EXIT_USAGE, "created")

    cluster.signal_node("aggregator-1", signal.SIGSTOP)
    stopped = run_shardfold("local", "stop", cluster.directory).expect_success()["stopped"]
    assert sorted(stopped) == cluster.list_nodes()
    assert not any(map(cluster.get_pid, stopped))
    assert run_shardfold("local", "start", cluster.directory).expect_success()["started"] == stopped
    workload.check_output(cluster.fetch_round(round_number))


def test_stop_ignores_a_reused_process_id(cluster):
    cluster.kill_nodes("aggregator-0")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        (cluster.directory / "nodes/aggregator-0/pid").write_text(str(unrelated.pid))
        stopped = run_shardfold("local", "stop", cluster.directory).expect_success()["stopped"]
        assert "aggregator-0" not in stopped
        assert unrelated.poll() is None


def test_harness_ignores_a_process_id_that_a_thread_has_reused(cluster):
    """A signal to a thread's ID reaches its whole process."""
    cluster.kill_nodes("aggregator-0")
    pid = cluster.get_pid("aggregator-1")
    thread_id = min(thread.id for thread in psutil.Process(pid).threads() if thread.id != pid)
    (cluster.directory / "nodes/aggregator-0/pid").write_text(str(thread_id))
    cluster.kill_nodes("aggregator-0")
    assert (cluster.get_pid("aggregator-0"), cluster.get_pid("aggregator-1")) == (None, pid)


def test_concurrent_starts_launch_one_process(cluster):
    cluster.kill_nodes("aggregator-0")
    starts = cluster.spawn_nodes(["aggregator-0"] * 6)
    started = [name for start in starts for name in start.wait_for_exit().expect_success()["started"]]
    assert started == ["aggregator-0"]


def test_start_reports_why_a_node_exited(cluster):
    host, port = read_toml(cluster.directory / "nodes/aggregator-0/config.toml")["listen"].split(":")
    cluster.kill_nodes("aggregator-0")
    with socket.create_server((host, int(port))):
        result = run_shardfold("local", "start", cluster.directory, "--node", "aggregator-0")
    result.expect_error(EXIT_UNAVAILABLE, "aggregator-0 exited", port)


@pytest.mark.parametrize(
    ("option", "value", "cause"),
    [
        ("--aggregators", 1, "at least 2"),
        ("--coordinators", 0, "at least 1"),
        ("--memory-limit", 256, "minimum"),
    ],
)
def test_refused_creation_writes_nothing(tmp_path, workload, option, value, cause):
    result = run_shardfold("local", "start", tmp_path / "new", "--like", workload.model_path, option, value)
    result.expect_error(EXIT_USAGE, cause)
    assert not (tmp_path / "new").exists()


def test_added_nodes_replace_removed_nodes(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2)
    round_number = workload.run_round(cluster)
    for role, expected in [("aggregator", "aggregator-2"), ("coordinator", "coordinator-3")]:
        added = run_shardfold("node", "add", cluster.directory, "--role", role).expect_success()
        assert added["nodes"] == [expected]
    cluster.wait_until_healthy()
    assert (
        cluster.run_command("node", "drain", "aggregator-0", "--wait").expect_success()["state"] == "drained"
    )
    removed = {"aggregator-0", "coordinator-0"}
    for name in sorted(removed):
        cluster.run_command("node", "remove", name).expect_success()
    cluster.wait_until_healthy()

    run_shardfold("local", "stop", cluster.directory).expect_success()
    started = run_shardfold("local", "start", cluster.directory).expect_success()["started"]
    listed = [node["name"] for node in cluster.run_command("node", "list").expect_success()["nodes"]]
    assert set(started) == set(listed) == set(cluster.list_nodes()) - removed
    workload.check_output(cluster.fetch_round(round_number))
    workload.run_round(cluster)


def test_init_writes_addresses_limits_and_units(tmp_path, workload):
    directory = tmp_path / "cluster"
    result = run_init(directory, INVENTORY, workload).expect_success()
    assert [(node["private_address"], node["failure_domain"]) for node in result["nodes"]] == [
        ("10.0.0.1:7400", "10.0.0.1"),
        ("10.0.0.1:7401", "rack-1"),
        ("[fd00::2]:9000", "[fd00::2]"),
    ]
    assert "half of the coordinators" in result["warnings"][0]
    assert read_toml(directory / "operator.toml")["coordinators"] == ["c1.example.org:443"]
    config = read_toml(directory / "nodes/a2/config.toml")
    assert (config["coordinators"], config["listen"]) == (["10.0.0.1:7400"], "[::]:9000")
    assert (config["memory_limit"], config["monitor_listen"]) == ("8GB", "127.0.0.1:9100")
    assert "ca_private_key" not in config
    assert "\nMemoryMax=1073741824\n" in (directory / "nodes/a1/shardfold-a1.service").read_text()
    assert {path.stat().st_mode & 0o777 for path in directory.rglob("*.toml")} == {0o600}

    authority = (directory / "authority.toml").read_text()
    run_init(directory, INVENTORY, workload).expect_error(EXIT_USAGE, "already exists")
    assert (directory / "authority.toml").read_text() == authority


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ('name = "a2"', 'name = "A1"', "two nodes have the name"),
        ('name = "a2"', 'name = "../a2"', "ASCII letters"),
        ("[fd00::2]:9000", "10.0.0.1:7401", "two nodes have the address"),
        ("[fd00::2]:9000", "fd00::2", "[IPV6]:PORT"),
        ("[fd00::2]:9000", "https://example.org", "not an address"),
        ("[fd00::2]:9000", "192.0.2.010", "without leading zeros"),
        ("[fd00::2]:9000", "192.0.2:9000", "four decimal numbers"),
        ("[fd00::2]:9000", "{{7*7}}.example", "a host name has letters"),
        ("[fd00::2]:9000", "-oexample.example", "a host name has letters"),
        ("[fd00::2]:9000", "0.0.0.0", "cannot be dialed"),
        ('memory_limit = "1GiB"', 'memory_limt = "1GiB"', "memory_limt"),
        ('memory_limit = "8GB"', 'memory_limt = "8GB"', "memory_limt"),
        ('"8GB"', '"8 gigs"', "8 gigs"),
        ("[aggregator_defaults]", '[service]\nuser = "a b"\n[aggregator_defaults]', "service.user"),
    ],
)
def test_init_names_the_inventory_defect(tmp_path, workload, old, new, cause):
    run_init(tmp_path / "cluster", INVENTORY.replace(old, new), workload).expect_error(EXIT_USAGE, cause)
    assert not (tmp_path / "cluster").exists()


def test_copied_node_directories_form_a_cluster(tmp_path, workload):
    # Each node has its own loopback address, so one port that is free on all of them serves every node.
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        port = reservation.getsockname()[1]
        roles = {"c1": "coordinator", "a1": "aggregator", "a2": "aggregator", "a3": "aggregator"}
        entries = [
            f'[[{role}]]\nname = "{name}"\naddress = "127.0.7.{index}:{port}"\n'
            f'listen = "127.0.7.{index}:{port}"\nmonitor_listen = "127.0.8.{index}:{port}"\n'
            for index, (name, role) in enumerate(roles.items(), 1)
        ]
        cluster = Cluster(tmp_path / "cluster")
        run_init(cluster.directory, "".join(entries[:3]), workload, "--sites", "1-4").expect_success()

        def start_node(name: str) -> None:
            machine_directory = shutil.copytree(cluster.directory / "nodes" / name, tmp_path / name)
            cluster.spawn(roles[name], "--config", machine_directory / "config.toml")

        try:
            for name in ["c1", "a1", "a2"]:
                start_node(name)
            cluster.wait_until_healthy()
            (tmp_path / "cluster.toml").write_text("".join(entries))
            for expected in [["a3"], []]:
                added = run_shardfold(
                    "node", "add", cluster.directory, "--inventory", tmp_path / "cluster.toml"
                )
                assert added.expect_success()["nodes"] == expected
            start_node("a3")
            cluster.wait_until_healthy()
            workload.run_round(cluster)
        finally:
            cluster.close()


def test_enrolled_and_added_sites_submit(start_cluster, workload, tmp_path):
    cluster = start_cluster(workload.model_path, [1, 2])
    cluster.run_command("site", "add", 3).expect_success()
    token = invite_site(cluster, 4, name="Zürich <lab>")
    profile = cluster.get_profile(4)
    run_shardfold("enroll", token[:-9], "--output", profile).expect_error(EXIT_USAGE, "truncated")
    run_shardfold("enroll", token, "--output", cluster.get_profile(1)).expect_error(EXIT_USAGE, "exists")
    run_shardfold("enroll", token, "--output", tmp_path / "absent/site.toml").expect_error(
        EXIT_USAGE, "absent"
    )

    wrapped_token = f" {token[:70]}\r\n{token[70:]}\n"
    assert run_shardfold("enroll", wrapped_token, "--output", profile).expect_success()["site"] == 4
    run_shardfold("enroll", token, "--output", tmp_path / "second.toml").expect_error(EXIT_REFUSED)
    assert list_sites(cluster)[4]["name"] == "Zürich <lab>"
    workload.run_round(cluster)


def test_enroll_refuses_expired_replaced_and_revoked_tokens(cluster, tmp_path):
    tokens = [invite_site(cluster, 7, valid_for="1ms"), invite_site(cluster, 8), invite_site(cluster, 9)]
    invite_site(cluster, 8)
    cluster.run_command("site", "revoke", 9).expect_success()
    for token in tokens:
        run_shardfold("enroll", token, "--output", tmp_path / "site.toml").expect_error(EXIT_REFUSED)
    assert not (tmp_path / "site.toml").exists()


def test_revoked_certificate_stays_refused_after_a_new_invitation(cluster, workload, tmp_path):
    round_number = workload.run_round(cluster)
    old_profile = shutil.move(cluster.get_profile(2), tmp_path / "old.toml")
    cluster.run_command("site", "revoke", 2).expect_success()
    assert list_sites(cluster)[2]["is_revoked"]
    run_shardfold("enroll", invite_site(cluster, 2), "--output", cluster.get_profile(2)).expect_success()
    for command in [("renew",), ("doctor",), ("fetch", tmp_path / "output.npy", "--round", round_number)]:
        run_shardfold(*command, "--profile", old_profile).expect_error(EXIT_REFUSED, "revoked")
    workload.run_round(cluster)


def test_site_cannot_manage_sites_or_nodes(cluster):
    for command in [
        ("site", "list"),
        ("site", "add", 9),
        ("site", "invite", 2),
        ("site", "set", 1, "--max-weight", "none"),
        ("site", "revoke", 2),
        ("node", "drain", "aggregator-0"),
        ("node", "remove", "aggregator-0", "--force"),
    ]:
        assert cluster.run_command(*command, site=1).expect_error(EXIT_REFUSED)["error"] == "unauthorized"


def test_max_weight_limits_a_site_until_it_is_cleared(cluster, workload):
    cluster.run_command("site", "set", 1, max_weight=workload.weights[1] - 1).expect_success()
    invite_site(cluster, 1)
    round_number = cluster.open_round()
    refused = workload.start_submit(cluster, 1, round_number).wait_for_exit()
    assert refused.expect_error(EXIT_REFUSED)["error"] == "weight_limit"
    cluster.run_command("round", "abort", round_number)
    cluster.run_command("site", "set", 1, max_weight="none").expect_success()
    workload.run_round(cluster)


def test_invite_reads_tables_as_spreadsheets_save_them(cluster, tmp_path):
    table = tmp_path / "sites.csv"
    for text, cause in [
        ("site,name\n11,a\n11,b\n", "line 2 and line 3"),
        ("site,max_weight\n11,1,000\n", "line 2"),
        ("site;max_weight\n11;1.000\n", "1.000"),
        ("site,weight\n11,5\n", "max_weight"),
        ("11,a\n", "header"),
    ]:
        table.write_text(text)
        cluster.run_command("site", "invite", csv=table).expect_error(EXIT_USAGE, cause)
    assert 11 not in list_sites(cluster)

    table.write_text(
        '\ufeffPartners;;;\r\n\r\nName;Site ID;Email;Max weight\r\n"A; B"; 11 ;x;50\r\n;;;\r\n;12\r\n'
    )
    invitations = cluster.run_command("site", "invite", csv=table).expect_success()["invitations"]
    assert [invitation["site"] for invitation in invitations] == [11, 12]
    sites = list_sites(cluster)
    assert [(sites[site]["name"], sites[site]["max_weight"]) for site in (11, 12)] == [
        ("A; B", 50),
        (None, None),
    ]


def test_renewed_certificates_run_a_round(cluster, workload):
    config_paths = sorted(cluster.directory.glob("nodes/*/config.toml"))
    config_paths[0].write_text("# A comment.\n" + config_paths[0].read_text())
    commands = [("--config", path) for path in config_paths] + [
        ("--profile", cluster.get_profile(1)),
        ("--profile", cluster.get_profile()),
        ("--profile", cluster.get_profile(2), "--authority", cluster.directory / "authority.toml"),
    ]
    for command in commands:
        before = read_toml(command[1])
        run_shardfold("renew", *command).expect_success()
        after = read_toml(command[1])
        assert after.pop("credentials")["private_key"] != before.pop("credentials")["private_key"]
        assert after == before
    assert config_paths[0].read_text().startswith("# A comment.\n")
    run_shardfold("local", "stop", cluster.directory).expect_success()
    run_shardfold("local", "start", cluster.directory).expect_success()
    workload.run_round(cluster)


def test_profile_with_crlf_belongs_to_its_cluster(cluster):
    profile = cluster.get_profile(1)
    crlf_content = profile.read_bytes().replace(b"\n", b"\r\n")
    profile.write_bytes(crlf_content)
    cluster.run_command("renew", site=1, authority=cluster.directory / "authority.toml").expect_success()
    profile.write_bytes(crlf_content)
    cluster.run_command("site", "add", 1).expect_success()


def test_doctor_names_each_unreachable_address(cluster):
    assert len(cluster.run_command("doctor", site=1).expect_success()["probes"]) == 7
    run_shardfold("doctor", "--config", cluster.directory / "nodes/aggregator-0/config.toml").expect_success()

    addresses = [
        read_toml(cluster.directory / f"nodes/aggregator-{index}/config.toml")["listen"] for index in (1, 2)
    ]
    cluster.kill_nodes("aggregator-1")
    cluster.signal_node("aggregator-2", signal.SIGSTOP)
    error = cluster.run_command("doctor", site=1).expect_error(EXIT_UNAVAILABLE, *addresses)
    assert error["unreachable"] == addresses

    cluster.kill_nodes(*cluster.list_nodes("coordinator"))
    error = cluster.run_command("doctor", site=1).expect_error(EXIT_UNAVAILABLE)
    assert error["unreachable"] == read_toml(cluster.get_profile(1))["coordinators"]
