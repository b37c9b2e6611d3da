"""Seeded faults on nearly full disks with cold rounds. `status` is compared with the files throughout."""

import random
import time

import pytest
from safetensors.numpy import load_file

from tests.faults.status_audit import check_status_against_files
from tests.support.command import wait_until
from tests.support.models import save_random_tensors
from tests.support.reference import assert_same_bits

KEEP_ROUNDS = 24
SLICE_COUNT = 8
ELEMENT_COUNT = 250_000
# Three of the four disks hold two copies of the kept rounds and of the next one, with 8% to spare.
DISK_LIMIT = int(1.08 * 2 * (KEEP_ROUNDS + 1) * (4 * ELEMENT_COUNT + SLICE_COUNT * 8192) / 3)
FAULT_COUNT = 4
RECOVERY_TIMEOUT_SECONDS = 300


class StorageFaults:
    def __init__(self, cluster, generator):
        self.cluster = cluster
        self.generator = generator
        self.nodes = cluster.list_nodes("aggregator")

    def wait_for_status(self, description, is_done):
        def audit_status():
            check_status_against_files(self.cluster)
            return self.cluster.get_status()

        wait_until(audit_status, description, is_done, RECOVERY_TIMEOUT_SECONDS)

    def stop_until_repaired(self, node):
        def is_repaired(status):
            is_down = any((shown["name"], shown["state"]) == (node, "down") for shown in status["nodes"])
            return is_down and status["under_replicated_slice_count"] == 0

        self.cluster.kill_nodes(node)
        self.wait_for_status(f"repairs without {node}", is_repaired)

    def flap_node(self, node):
        """Most returns end before the leader has checked all cold rounds."""
        self.stop_until_repaired(node)
        for _ in range(2):
            self.cluster.start_nodes(node)
            time.sleep(self.generator.uniform(0, 0.3))
            self.stop_until_repaired(node)
        self.cluster.start_nodes(node)

    def erase_node(self, node):
        self.stop_until_repaired(node)
        self.cluster.wipe_disk(node)
        self.cluster.start_nodes(node)

    def replace_node(self, node):
        self.cluster.run_command("node", "drain", node).expect_success()
        self.wait_for_status(
            "drain", lambda status: any(shown["state"] == "drained" for shown in status["nodes"])
        )
        self.cluster.run_command("node", "remove", node).expect_success()
        self.cluster.kill_nodes(node)
        known_nodes = set(self.cluster.list_nodes("aggregator"))
        self.cluster.run_command(
            "node", "add", self.cluster.directory, disk_limit=DISK_LIMIT
        ).expect_success()
        (self.nodes[self.nodes.index(node)],) = set(self.cluster.list_nodes("aggregator")) - known_nodes

    def restart_leader(self, node):
        self.stop_until_repaired(node)
        self.cluster.kill_nodes("coordinator-0")
        self.cluster.start_nodes("coordinator-0", node)


@pytest.mark.parametrize(("seed", "copy_count"), [(1, 3), (2, 3), (3, 2)])
def test_status_matches_the_files_and_rounds_continue(start_cluster, tmp_path, seed, copy_count):
    model_path = save_random_tensors(tmp_path / "model.safetensors", weight=ELEMENT_COUNT)
    # A cluster that has had 512 slices has 2 to 4 hot rounds, and checks 2 cold rounds at a time.
    options = {"aggregators": 4, "slices": 512, "disk_limit": DISK_LIMIT, "keep_rounds": KEEP_ROUNDS}
    cluster = start_cluster(model_path, [1], coordinators=1, copies=copy_count, **options)
    cluster.publish_models(model_path, 1, slices=SLICE_COUNT)
    cluster.publish_models(model_path, KEEP_ROUNDS)
    faults = StorageFaults(cluster, random.Random(seed))
    kinds = [faults.flap_node, faults.erase_node, faults.replace_node, faults.restart_leader]
    for inject_fault in faults.generator.sample(kinds, FAULT_COUNT):
        inject_fault(faults.generator.choice(faults.nodes))
        faults.wait_for_status("healthy cluster", lambda status: status.get("healthy"))
        last_round = cluster.publish_models(model_path, 3)
        check_status_against_files(cluster)
    cluster.kill_nodes(faults.generator.choice(faults.nodes))
    expected = load_file(model_path)["weight"]
    for round_number in range(last_round - KEEP_ROUNDS + 1, last_round + 1):
        assert_same_bits(load_file(cluster.fetch_round(round_number, ".safetensors"))["weight"], expected)
