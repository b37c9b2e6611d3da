"""Readers cost the leader no bytes or memory in proportion to the model, beyond their first manifest."""

import contextlib
import re
import signal
import subprocess
import time

import msgpack
import numpy as np
from safetensors.numpy import save_file

from tests.support.command import BINARY, wait_until
from tests.support.connections import create_tls_context, get_node_address, open_connection
from tests.support.releases import get_release_binary
from tests.support.resources import get_resident_bytes
from tests.support.workload import Workload

SLICE_COUNT = 1024
MANIFEST_BYTES = 100 * SLICE_COUNT
RENEWAL_SECONDS = 5
PIN_SECONDS = 30
REFRESH_RATE = 4_000_000


def start_published_cluster(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=SLICE_COUNT * 4096)
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, slices=SLICE_COUNT)
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    cluster.wait_for_third_copies()
    return cluster, workload


def start_slow_fetch(cluster, workload, output_path, download_seconds):
    fetch = cluster.start_command("fetch", output_path, site=1, max_rate=workload.get_rate(download_seconds))
    wait_until(fetch.get_lines, "progress", lambda lines: any(line.get("bytes_received") for line in lines))
    return fetch


def count_received_bytes(pid, port):
    """Returns the bytes that have arrived on the open connections of `pid` to `port`."""
    command = ["ss", "--tcp", "--info", "--processes", "--oneline", f"dport = :{port}"]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    own_text = "".join(line for line in lines if f"pid={pid}," in line)
    return sum(map(int, re.findall(r"bytes_received:(\d+)", own_text)))


class SiteConnection:
    """Sends requests to the leader as a client of any release would."""

    def __init__(self, cluster, stack, node="coordinator-0"):
        address = get_node_address(cluster, node)
        context = create_tls_context(cluster.get_profile(1))
        self.socket = stack.enter_context(open_connection(address, context))
        self.stream = stack.enter_context(self.socket.makefile("rb"))
        self.send_message({"release": "0.7.0"})

    def send_message(self, message):
        body = msgpack.packb(message)
        self.socket.sendall(len(body).to_bytes(4, "little") + body)

    def read_response(self):
        """Returns the next response and its size, and skips the hello and `PollTime`."""
        while True:
            body = self.stream.read(int.from_bytes(self.stream.read(4), "little"))
            message = msgpack.unpackb(body)
            if "release" not in message and "PollTime" not in message:
                return message, len(body)

    def call_leader(self, request):
        self.send_message(request)
        return self.read_response()


def test_renewals_of_a_download_do_not_repeat_the_manifest(start_cluster, tmp_path):
    cluster, workload = start_published_cluster(start_cluster, tmp_path)
    fetch = start_slow_fetch(cluster, workload, tmp_path / "result.npy", download_seconds=3000)
    port = get_node_address(cluster, cluster.get_leader())[1]
    first_count = count_received_bytes(fetch.child.pid, port)
    time.sleep(3 * RENEWAL_SECONDS)
    assert fetch.is_running()
    assert first_count > MANIFEST_BYTES / 2
    assert count_received_bytes(fetch.child.pid, port) - first_count < MANIFEST_BYTES / 2


def test_renewal_has_locations_without_digests_after_a_change(start_cluster, tmp_path):
    cluster, _ = start_published_cluster(start_cluster, tmp_path)
    with contextlib.ExitStack() as stack:
        connection = SiteConnection(cluster, stack)
        download = connection.call_leader({"GetDownload": {"selector": "Latest", "reader": 1}})[0]["Download"]
        renewal = {"name": download["name"], "reader": 1, "known_hash": 0, "is_urgent": True}
        response, byte_count = connection.call_leader({"RenewDownload": renewal})
        assert len(response["Locations"]["holders"]) == SLICE_COUNT
        assert byte_count < MANIFEST_BYTES / 10
        other_name = {**download["name"], "prefix": [0] * 32}
        response, _ = connection.call_leader({"RenewDownload": {**renewal, "name": other_name}})
        assert "another result" in response["Error"]["message"]


def test_repeated_manifests_of_earlier_clients_are_paced(start_cluster, tmp_path):
    cluster, _ = start_published_cluster(start_cluster, tmp_path)
    request = {"GetDownload": {"selector": {"Exactly": 1}, "reader": 1, "version": "Served"}}
    with contextlib.ExitStack() as stack:
        connections = [SiteConnection(cluster, stack) for _ in range(40)]
        connections[0].call_leader(request)
        started_at, byte_count = time.monotonic(), 0
        for _ in range(4):
            for connection in connections:
                connection.send_message(request)
            byte_count += sum(connection.read_response()[1] for connection in connections)
        elapsed_seconds = time.monotonic() - started_at
    assert 3 * REFRESH_RATE < byte_count < 1.2 * REFRESH_RATE * (elapsed_seconds + 0.5)


def test_tensor_list_is_shared_by_sites_that_do_not_read_it(start_cluster, tmp_path):
    model_path, connection_count = tmp_path / "model.safetensors", 200
    names = (f"model.layers.{index}.{'experts.' * 30}weight" for index in range(20_000))
    save_file({name: np.ones(1, np.float32) for name in names}, model_path)
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=2)
    pid, request = cluster.get_pid(cluster.get_leader()), {"GetModel": {"with_layout": True, "round": None}}
    with contextlib.ExitStack() as stack:
        connections = [SiteConnection(cluster, stack) for _ in range(connection_count)]
        _, list_bytes = connections[0].call_leader(request)
        initial_bytes = get_resident_bytes(pid, "VmHWM")
        for connection in connections:
            connection.send_message(request)
        # Every earlier request is handled or waits when the last one has its answer.
        assert connections[-1].read_response()[1] == list_bytes
        assert get_resident_bytes(pid, "VmHWM") - initial_bytes < connection_count * list_bytes / 10


def test_download_finishes_after_a_pause_that_outlasts_its_invitation(start_cluster, tmp_path):
    cluster, workload = start_published_cluster(start_cluster, tmp_path)
    cluster.run_command("settings", "set", read_access="contributors").expect_success()
    round_number = cluster.open_round(cutoff="10m")
    fetch = start_slow_fetch(cluster, workload, tmp_path / "result.npy", download_seconds=15)
    fetch.send_signal(signal.SIGSTOP)
    cluster.run_command("round", "abort", round_number).expect_success()
    time.sleep(PIN_SECONDS + 2)
    fetch.send_signal(signal.SIGCONT)
    fetch.wait_for_exit().expect_success()
    assert np.load(tmp_path / "result.npy").tobytes() == workload.vectors[1].tobytes()


def test_follower_tells_a_reader_that_its_earlier_leader_knows_no_renewal(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, binary=get_release_binary("0.7.0"))
    leader = cluster.get_leader()
    follower = next(node for node in cluster.list_nodes("coordinator") if node != leader)
    cluster.kill_nodes(follower)
    cluster.binary = BINARY
    cluster.start_nodes(follower)
    name = {"round": 1, "kind": "Final", "prefix": [0] * 32}
    renewal = {"RenewDownload": {"name": name, "reader": 1, "known_hash": 0, "is_urgent": False}}
    with contextlib.ExitStack() as stack:
        connection = SiteConnection(cluster, stack, follower)
        response, _ = connection.call_leader({"Relay": {"leader": leader, "request": renewal}})
    assert "feature version 8" in response["Error"]["message"]


def test_renewal_without_read_access_reports_the_deletion_of_its_round(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1)
    for sites in ([2, 3], [3, 4]):
        cluster.run_round({site: workload.paths[site] for site in sites})
    cluster.run_command("settings", "set", read_access="contributors").expect_success()
    name = {"round": 1, "kind": "Final", "prefix": [0] * 32}
    renewal = {"RenewDownload": {"name": name, "reader": 1, "known_hash": 0, "is_urgent": False}}
    with contextlib.ExitStack() as stack:
        assert "read_access" in SiteConnection(cluster, stack).call_leader(renewal)[0]["Error"]["message"]
        cluster.run_command("round", "delete", 1).expect_success()
        assert "is deleted" in SiteConnection(cluster, stack).call_leader(renewal)[0]["Error"]["message"]
