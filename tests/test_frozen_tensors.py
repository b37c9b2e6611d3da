"""Frozen tensors that are lost, tied or copied."""

import errno

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_USAGE, FAILPOINTS_BINARY, wait_until
from tests.support.disk_errors import DiskErrors
from tests.support.reference import assert_same_tensors


@pytest.fixture
def save_model(tmp_path):
    def save_tensors(value, names=("embed", "layer"), metadata=None, size=64):
        path = tmp_path / f"model-{value}.safetensors"
        save_file({name: np.full(size, value, np.float32) for name in names}, path, metadata)
        return path

    return save_tensors


def publish_model(cluster, path, **options):
    return cluster.run_command("model", "publish", path, **options).expect_success()["round"]


@pytest.mark.parametrize("holder_state", ["up", "down"])
def test_publish_stores_frozen_tensors_that_no_holder_can_serve(start_cluster, save_model, holder_state):
    path = save_model(1)
    cluster = start_cluster(path, [1], aggregators=2, coordinators=1, copies=2)
    publish_model(cluster, path, freeze="embed")
    holders = cluster.list_nodes("aggregator")
    for _ in holders:
        cluster.run_command("node", "add", cluster.directory).expect_success()
    cluster.kill_nodes(*holders)
    if holder_state == "up":
        for node in holders:
            cluster.wipe_disk(node)
            cluster.start_nodes(node)
    wait_until(
        lambda: all(
            node["state"] == holder_state for node in cluster.get_status()["nodes"] if node["name"] in holders
        ),
        "state of the holders",
    )
    output = cluster.fetch_round(publish_model(cluster, path), ".safetensors")
    assert_same_tensors(load_file(output), load_file(path))


def test_publish_stores_frozen_tensors_whose_last_copy_is_unreadable(start_cluster, save_model):
    path = save_model(1)
    cluster = start_cluster(path, [1], aggregators=2, coordinators=1)
    wiped_node, faulty_node = holders = cluster.list_nodes("aggregator")
    errors = DiskErrors(cluster, faulty_node)
    origin = publish_model(cluster, path, freeze="embed")
    cluster.kill_nodes(*holders)
    cluster.wipe_disk(wiped_node)
    errors.fail_path(cluster.get_data_directory(faulty_node) / f"sums/round-{origin}-", errno.EBADMSG)
    cluster.start_nodes(*holders)
    wait_until(
        lambda: all(node["state"] == "up" for node in cluster.get_status()["nodes"]), "start of the holders"
    )
    output = cluster.fetch_round(publish_model(cluster, path), ".safetensors")
    assert_same_tensors(load_file(output), load_file(path))


def test_publish_waits_for_the_listing_of_cold_frozen_tensors(start_cluster, save_model):
    path = save_model(1, size=4096)
    options = {"aggregators": 2, "coordinators": 1, "keep_rounds": 100, "binary": FAILPOINTS_BINARY}
    cluster = start_cluster(path, [1], **options)
    # With this many slices, only the last few rounds are hot.
    origin = publish_model(cluster, path, freeze="embed", slices=256)
    for _ in range(9):
        last_round = publish_model(cluster, path)
    holders = cluster.list_nodes("aggregator")
    wait_until(
        lambda: all(any(cluster.get_data_directory(node).glob(f"cold/0/{origin}/*")) for node in holders),
        "cold round",
    )
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.start_nodes(*cluster.list_nodes("coordinator"))
    cluster.start_nodes(*holders, failpoints="aggregator-after-cold-listing=sleep(4000)")
    publish_model(cluster, path)
    cluster.run_command("model", "rollback", last_round).expect_success()


def test_frozen_tensor_is_found_under_its_tied_name(start_cluster, save_model):
    path = save_model(1, metadata={"head": "embed"})
    cluster = start_cluster(path, [1], aggregators=2, coordinators=1)
    publish_model(cluster, path, freeze="embed")
    tied_path = save_model(2, ("head", "layer"), {"embed": "head"})
    result = load_file(cluster.fetch_round(cluster.run_round({1: tied_path}, min_sites=1), ".safetensors"))
    assert (result["embed"][0], result["layer"][0]) == (1, 2)
    assert load_file(cluster.fetch_round(publish_model(cluster, tied_path), ".safetensors"))["embed"][0] == 2
    save_file({"head": np.ones(3, np.float32), "layer": result["layer"]}, tied_path)
    cluster.submit_update(1, tied_path, cluster.open_round(min_sites=1)).expect_error(
        EXIT_USAGE, "head", "[64]"
    )


def test_copied_tensor_is_still_copied_after_it_was_frozen(start_cluster, save_model):
    paths = {site: save_model(site, ("codebook", "embed", "layer")) for site in (1, 2)}
    cluster = start_cluster(paths[1], paths, aggregators=2, coordinators=1, copy="codebook")
    publish_model(cluster, paths[1], freeze="codebook")
    publish_model(cluster, paths[1], freeze="[ce]*")
    publish_model(cluster, paths[1], new_layout=True)
    result = load_file(cluster.fetch_round(cluster.run_round(paths), ".safetensors"))
    assert {name: tensor[0] for name, tensor in result.items()} == {"codebook": 1, "embed": 1.5, "layer": 1.5}
