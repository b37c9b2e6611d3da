"""The memory bound of the clients, for a large update, for many tensors, and beside a large file."""

import json
import os
import struct

import numpy as np
from safetensors.numpy import save_file

from tests.support.resources import measure_peak_bytes
from tests.test_checkpoint_directories import MODEL, publish_model
from tests.test_scale import MEMORY_LIMIT_BYTES, wait_and_measure_peak_bytes


def measure_expert_peaks(start_cluster, directory, tensor_count):
    """Returns the peaks of a fetch into a new directory, a submit, and a fetch into the same directory."""

    def generate_experts(value):
        names = (
            f"model.layers.{index // 384}.mlp.experts.{index % 384}.up_proj.weight"
            for index in range(tensor_count)
        )
        return dict.fromkeys(names, np.full((2, 4), value, np.float32))

    cluster = publish_model(start_cluster, directory, generate_experts(1))
    save_file(generate_experts(2), path := directory / "update.safetensors")
    peaks = [wait_and_measure_peak_bytes(cluster.start_command("fetch", directory / "site", site=1))]
    peaks.append(
        wait_and_measure_peak_bytes(cluster.start_submit(1, path, cluster.open_round([1], min_sites=1)))
    )
    cluster.wait_for_commit(2)
    return [*peaks, wait_and_measure_peak_bytes(cluster.start_command("fetch", directory / "site", site=1))]


def test_model_of_many_tensors_fits_the_bound(start_cluster, tmp_path):
    assert max(measure_expert_peaks(start_cluster, tmp_path, 120_000)) < MEMORY_LIMIT_BYTES


def test_scan_of_a_large_update_fits_the_bound(start_cluster, tmp_path):
    """A publish reads its file as `submit` does, before the leader refuses its size. The file is sparse."""
    save_file(MODEL, tmp_path / "model.safetensors")
    cluster = start_cluster(
        tmp_path / "model.safetensors", [1], coordinators=1, aggregators=2, disk_limit="1GB"
    )
    byte_count = 80_000_000_000
    entry = {"dtype": "F32", "shape": [byte_count // 4], "data_offsets": [0, byte_count]}
    header = json.dumps({"weight": entry}).encode()
    with os.fdopen(os.memfd_create("update"), "wb", buffering=0) as file:
        file.write(struct.pack("<Q", len(header)) + header)
        file.truncate(file.tell() + byte_count)
        publish = cluster.start_command(
            "model", "publish", f"/proc/{os.getpid()}/fd/{file.fileno()}", "--new-layout"
        )
        peak_bytes = measure_peak_bytes(publish)
    assert publish.wait_for_exit().last_line["error"] == "disk_full"
    assert peak_bytes < MEMORY_LIMIT_BYTES


def test_fetch_does_not_read_a_large_file_named_latest(start_cluster, tmp_path):
    cluster = publish_model(start_cluster, tmp_path, MODEL)
    (directory := tmp_path / "site").mkdir()
    with (directory / "latest").open("wb") as file:
        file.truncate(4 * MEMORY_LIMIT_BYTES)
    assert wait_and_measure_peak_bytes(cluster.start_command("fetch", directory, site=1)) < MEMORY_LIMIT_BYTES
