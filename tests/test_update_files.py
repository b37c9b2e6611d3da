"""How `submit` reads `.npz` archives and rank files."""

import contextlib
import json
import shutil
import signal
import struct

import numpy as np
import psutil
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_USAGE, wait_until
from tests.support.reference import assert_same_tensors
from tests.support.resources import MAX_CLIENT_MEMORY_BYTES, measure_peak_bytes


@pytest.fixture
def create_cluster(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "user-cache"))
    return lambda *arguments, **options: start_cluster(*arguments, aggregators=2, coordinators=1, **options)


def write_sparse_matrix(path, shape, metadata):
    byte_count = 4 * shape[0] * shape[1]
    tensor = {"dtype": "F32", "shape": shape, "data_offsets": [0, byte_count]}
    header = json.dumps({"__metadata__": metadata, "weight": tensor}).encode()
    with path.open("wb") as file:
        file.write(struct.pack("<Q", len(header)) + header)
        file.truncate(file.tell() + byte_count)


def test_restarted_submit_of_rank_files_uses_cached_digests(create_cluster, tmp_path):
    """Digests are cached for updates of 1 GiB or more."""
    row_count, column_count = 16_400, 16_384
    model_path, rank_directory = tmp_path / "model.safetensors", tmp_path / "ranks"
    write_sparse_matrix(model_path, [row_count, column_count], {})
    rank_directory.mkdir()
    for rank in range(2):
        sharding = json.dumps({"weight": {"saved_offsets": [rank * row_count // 2, 0]}})
        path = rank_directory / f"shard-{rank + 1:05}-model-00001-of-00001.safetensors"
        write_sparse_matrix(path, [row_count // 2, column_count], {"DCP_SHARDING_INFO": sharding})
    cluster = create_cluster(model_path, [1])
    round_number = cluster.open_round(min_sites=1)
    for _ in range(2):
        submit = cluster.start_submit(1, rank_directory, round_number, max_rate="2MB/s", no_compression=True)
        submit.wait_for_bytes_sent(1)
        read_bytes = psutil.Process(submit.child.pid).io_counters().read_chars
        submit.kill()
    assert read_bytes < model_path.stat().st_size / 2


@pytest.mark.parametrize("has_short_axes", [False, True])
def test_submit_of_a_column_major_npz_stays_within_the_memory_bound(create_cluster, tmp_path, has_short_axes):
    shapes = {"weight": (5001, 9999), "kernel": (3, 3, 701, 1103), "small": (2, 3)}
    model = {
        name: np.arange(np.prod(shape), dtype=np.uint32).view(np.float32).reshape(shape).T
        for name, shape in shapes.items()
    }
    if has_short_axes:
        model = {"mask": np.random.default_rng(1).integers(0, 2, (2,) * 25, bool).T}
    update_path = tmp_path / "update.npz"
    np.savez(update_path, **model)
    cluster = create_cluster(update_path, [1])
    submit = cluster.start_submit(1, update_path, cluster.open_round(min_sites=1))
    assert measure_peak_bytes(submit) < MAX_CLIENT_MEMORY_BYTES
    submit.wait_for_exit().expect_success()
    expected = {name: np.ascontiguousarray(tensor) for name, tensor in model.items()}
    assert_same_tensors(load_file(cluster.fetch_round(1, ".safetensors")), expected)


def test_uncompressed_npz_member_with_a_wrong_checksum_is_refused(create_cluster, tmp_path):
    update_path = tmp_path / "update.npz"
    np.savez(update_path, weight=np.ones(100_000, np.float32))
    cluster = create_cluster(update_path, [1])
    one, two = np.float32(1).tobytes(), np.float32(2).tobytes()
    update_path.write_bytes(update_path.read_bytes().replace(one, two, 1))
    cluster.run_command("model", "publish", update_path).expect_error(EXIT_USAGE, "update.npz", "weight")
    round_number = cluster.open_round(min_sites=1)
    cluster.submit_update(1, update_path, round_number).expect_error(EXIT_USAGE, "update.npz", "weight")
    assert cluster.show_round(round_number)["offered"] == []


def test_submit_that_cannot_read_its_update_is_dropped_before_it_exits(create_cluster, workload):
    cluster = create_cluster(workload.model_path, workload.sites, site_timeout="10s")
    round_number = cluster.open_round(min_sites=1)
    submit = workload.start_submit(cluster, 1, round_number, max_rate=workload.get_rate(30))
    submit.wait_for_bytes_sent(1)
    workload.paths[1].write_bytes(b"")
    submit.wait_for_exit().expect_error(EXIT_USAGE, workload.paths[1].name)
    assert "dropped_silent" in str(cluster.show_round(round_number)["refused"])
    workload.check_commit(
        cluster, round_number, workload.start_submits(cluster, round_number, workload.sites[1:])
    )


def test_read_error_of_a_second_process_leaves_the_upload_of_the_first(create_cluster, workload, tmp_path):
    cluster = create_cluster(workload.model_path, workload.sites)
    round_number, copy_path = cluster.open_round([1], min_sites=1), tmp_path / "copy.npy"
    first = workload.start_submit(cluster, 1, round_number, max_rate=workload.get_rate(10))
    first.wait_for_bytes_sent(1)
    first.send_signal(signal.SIGSTOP)
    shutil.copy(workload.paths[1], copy_path)
    options = {"weight": workload.weights[1], "max_rate": workload.get_rate(30)}
    second = cluster.start_submit(1, copy_path, round_number, **options)
    second.wait_for_bytes_sent(1)
    copy_path.write_bytes(b"")
    ports = {port for node in cluster.list_nodes("aggregator") for port in cluster.get_listen_ports(node)}

    def has_stopped_uploading():
        with contextlib.suppress(psutil.NoSuchProcess):
            connections = psutil.Process(second.child.pid).net_connections()
            return not any(connection.raddr and connection.raddr.port in ports for connection in connections)
        return True

    wait_until(has_stopped_uploading, "the read error")
    first.send_signal(signal.SIGCONT)
    workload.check_commit(cluster, round_number, {1: first})
    assert second.wait_for_exit().expect_success()["round"] == round_number


def test_update_may_have_many_copies_of_tied_matrices(create_cluster, tmp_path):
    """All matrices start with the same 8 kB."""
    model = {f"layer.{index}": np.zeros((64, 64), np.float32) for index in range(40)}
    for index, matrix in enumerate(model.values()):
        matrix[-1] = index
    model_path, update_path = tmp_path / "model.safetensors", tmp_path / "update.safetensors"
    save_file(model, model_path)
    cluster = create_cluster(model_path, [1])
    round_number = cluster.open_round(min_sites=1)
    copies = {f"copy.{name}": matrix.copy() for name, matrix in model.items()}
    copies["copy.layer.7"][-1, -1] = -1
    save_file(model | copies, update_path)
    cluster.submit_update(1, update_path, round_number).expect_error(EXIT_USAGE, 'have "copy.layer.7". ')
    save_file(model | copies | {"copy.layer.7": model["layer.7"].copy()}, update_path)
    cluster.submit_update(1, update_path, round_number).expect_success()
    assert_same_tensors(load_file(cluster.fetch_round(round_number, ".safetensors")), model)
