"""The Ansible playbook that `init` writes, on real systemd units whose machines are loopback addresses."""

import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event

import pytest

from tests.support.cluster import Cluster
from tests.support.command import BINARY
from tests.support.container import Container, can_start_container
from tests.support.releases import get_release_binary

pytestmark = pytest.mark.skipif(not can_start_container(), reason="needs root and systemd-nspawn")

COORDINATORS = ["c1", "c2", "c3"]
DOMAINS = {"a1": "rack {{ 1 / 0 }}", "a2": "rack-2", "a3": "rack {{ 1 / 0 }}", "a4": "rack-3"}


class Fleet:
    def __init__(self, directory, container):
        self.directory, self.container = directory, container
        self.cluster = Cluster(directory / "cluster")
        self.cluster.network = container
        self.inventory_path = directory / "hosts.toml"

    def write_inventory(self, domains):
        text = '[service]\nbinary = "/srv/shardfold"\ndirectory = "/srv/nodes"\n'
        for index, name in enumerate([*COORDINATORS, *domains], start=1):
            host = f"127.0.0.{index}"
            text += f'[[{"aggregator" if name in domains else "coordinator"}]]\nname = "{name}"\n'
            text += f'address = "{host}:7400"\nlisten = "{host}:7400"\nmonitor_listen = "{host}:7500"\n'
            text += f'failure_domain = "{domains.get(name, name)}"\n'
        self.inventory_path.write_text(text)

    def create_cluster(self, workload, binary=BINARY):
        self.write_inventory(DOMAINS)
        options = ["--like", workload.model_path, "--sites", "1-4", "--inventory", self.inventory_path]
        result = self.container.run_command(binary, "init", self.cluster.directory, *options)
        assert result.returncode == 0, result

    def add_nodes(self):
        arguments = ["node", "add", self.cluster.directory]
        return self.cluster.run_command(*arguments, inventory=self.inventory_path).expect_success()["nodes"]

    def run_playbook(self, binary=BINARY, expected_exit_code=0, **variables):
        ansible_directory = self.cluster.directory / "ansible"
        variables |= {"shardfold_binary": binary, "shardfold_command": BINARY}
        variables |= {"ansible_python_interpreter": sys.executable, "ansible_pipelining": True}
        result = self.container.run_command(
            *[
                "env",
                "LC_ALL=C.UTF-8",
                "HOME=/srv",
                "TMPDIR=/tmp",
                sys.executable,
                "-m",
                "ansible",
                "playbook",
            ],
            *["--connection=local", "--inventory", ansible_directory / "inventory.json"],
            *[f"--extra-vars={name}={value}" for name, value in variables.items()],
            ansible_directory / "rollout.yml",
        )
        assert result.returncode == expected_exit_code, result.stdout[-5000:] + result.stderr
        return result.stdout

    def control_unit(self, *arguments, node):
        result = self.container.run_command("systemctl", *arguments, f"shardfold-{node}")
        assert result.returncode == 0, result
        return result.stdout

    def get_start_times(self, nodes=(*COORDINATORS, *DOMAINS)):
        arguments = ["show", "--value", "--property=ExecMainStartTimestampMonotonic"]
        return {node: int(self.control_unit(*arguments, node=node)) for node in nodes}

    def build_other_binary(self):
        """Returns a binary that differs from the one under test only in a trailing byte."""
        path = Path(shutil.copy(BINARY, self.directory / "other-binary"))
        with path.open("ab") as file:
            file.write(b"\0")
        return path


@pytest.fixture
def fleet(tmp_path):
    tmp_path.chmod(0o755)
    binaries = [BINARY, Path(os.environ.get("SHARDFOLD_0_7_0_BINARY", BINARY))]
    container = Container(tmp_path, binaries)
    yield Fleet(tmp_path, container)
    container.close()


@contextmanager
def run_rounds(cluster, workload):
    """Every round must accept all sites, and equal the reference."""
    is_stopped = Event()

    def run_until_stopped():
        round_count = 0
        while not is_stopped.is_set():
            round_number = cluster.open_round()
            submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(2))
            workload.check_commit(cluster, round_number, submits)
            round_count += 1
        return round_count

    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_until_stopped)
        try:
            yield
        finally:
            is_stopped.set()
        assert load.result() > 1


def check_restart_order(earlier_times, times):
    assert all(times[node] > max(earlier_times.values()) for node in times)
    order = sorted(times, key=times.get)
    assert order[:3] == COORDINATORS and set(order[3:5]) == {"a1", "a3"} and order[5:] == ["a2", "a4"]


def test_playbook_installs_and_upgrades_one_failure_domain_at_a_time(fleet, workload):
    fleet.create_cluster(workload)
    fleet.run_playbook()
    assert fleet.cluster.get_status()["healthy"]
    earlier_times, other_binary = fleet.get_start_times(), fleet.build_other_binary()
    with run_rounds(fleet.cluster, workload):
        fleet.run_playbook(other_binary)
    times = fleet.get_start_times()
    check_restart_order(earlier_times, times)
    assert "changed:" not in fleet.run_playbook(other_binary)
    assert fleet.get_start_times() == times


def test_playbook_adds_and_reinstalls_nodes_and_skips_removed_ones(fleet, workload):
    fleet.create_cluster(workload)
    fleet.run_playbook()
    round_number = workload.run_round(fleet.cluster)
    fleet.write_inventory(DOMAINS | {"a5": "rack-3"})
    assert fleet.add_nodes() == ["a5"]
    fleet.cluster.run_command("node", "drain", "a2", "--wait").expect_success()
    fleet.cluster.run_command("node", "remove", "a2").expect_success()
    for node in ("a2", "c1"):
        fleet.control_unit("stop", node=node)
        shutil.rmtree(fleet.directory / "nodes" / node)
    other_nodes = ["c2", "c3", "a1", "a3", "a4"]
    earlier_times = fleet.get_start_times(other_nodes)

    fleet.run_playbook()
    states = {node["name"]: node["state"] for node in fleet.cluster.get_status()["nodes"]}
    assert states == dict.fromkeys(["c1", "a5", *other_nodes], "up")
    assert not (fleet.directory / "nodes/a2").exists()
    assert fleet.get_start_times(other_nodes) == earlier_times
    workload.check_output(fleet.cluster.fetch_round(round_number))
    workload.run_round(fleet.cluster)


def test_playbook_without_a_leader_installs_no_removed_node(fleet, workload):
    fleet.create_cluster(workload)
    fleet.run_playbook()
    fleet.cluster.run_command("node", "remove", "c1").expect_success()
    fleet.control_unit("disable", "--now", node="c1")
    shutil.rmtree(fleet.directory / "nodes/c1")
    for node in ("c2", "c3"):
        fleet.control_unit("stop", node=node)
    fleet.run_playbook()
    assert not (fleet.directory / "nodes/c1").exists()

    for node in ("c2", "c3"):
        fleet.control_unit("disable", "--now", node=node)
    assert "shardfold_members=" in fleet.run_playbook(expected_exit_code=2)
    assert not (fleet.directory / "nodes/c1").exists()
    fleet.run_playbook(shardfold_members=",".join(["c2", "c3", *DOMAINS]))
    assert not (fleet.directory / "nodes/c1").exists()


def test_playbook_takes_over_a_kept_disk_of_another_user_id(fleet, workload):
    fleet.create_cluster(workload)
    fleet.run_playbook()
    round_number = workload.run_round(fleet.cluster)
    fleet.control_unit("disable", "--now", node="a1")
    assert fleet.container.run_command("chown", "-R", "777:777", "/srv/nodes/a1").returncode == 0
    fleet.run_playbook(shardfold_health_timeout="60s")
    workload.check_output(fleet.cluster.fetch_round(round_number))


def test_playbook_restarts_nothing_in_a_degraded_cluster_or_with_a_script(fleet, workload):
    fleet.create_cluster(workload)
    fleet.run_playbook()
    earlier_times = fleet.get_start_times()
    script_path = fleet.directory / "script"
    script_path.write_text("#!/bin/sh\n")
    script_path.chmod(0o755)
    assert "is no ELF binary" in fleet.run_playbook(script_path, expected_exit_code=2)

    fleet.control_unit("kill", "--kill-whom=main", "--signal=STOP", node="a4")
    output = fleet.run_playbook(
        fleet.build_other_binary(), expected_exit_code=2, shardfold_health_timeout="1s"
    )
    assert "degraded" in output
    assert fleet.get_start_times() == earlier_times


def test_playbook_upgrades_the_previous_release(fleet, workload):
    previous_binary = get_release_binary()
    fleet.create_cluster(workload, previous_binary)
    # These are the manual steps of docs/deployment.md.
    script = f"""
        cp {previous_binary} /srv/shardfold && useradd --system shardfold &&
        cp -rp /srv/cluster/nodes /srv/nodes &&
        chown -R shardfold: /srv/nodes && install -m 644 /srv/nodes/*/*.service /etc/systemd/system/
    """
    assert fleet.container.run_command("sh", "-c", script).returncode == 0
    for node in (*COORDINATORS, *DOMAINS):
        fleet.control_unit("enable", "--now", node=node)
    fleet.cluster.run_command("status", wait="healthy").expect_success()
    earlier_times, earlier_status = fleet.get_start_times(), fleet.cluster.get_status()

    assert fleet.add_nodes() == []
    with run_rounds(fleet.cluster, workload):
        fleet.run_playbook()
    check_restart_order(earlier_times, fleet.get_start_times())
    versions = {node["version"] for node in fleet.cluster.get_status()["nodes"]}
    assert len(versions) == 1 and earlier_status["nodes"][0]["version"] not in versions
