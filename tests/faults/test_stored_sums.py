"""The inspection of data directories finds a missing copy, a damaged copy and a leftover file."""

import shutil
import signal

from tests.faults.stored_sums import list_copies, list_leftover_files
from tests.support.command import wait_until
from tests.support.disks import flip_bit


def test_inspection_reports_changed_files(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, slices=1)
    round_number = workload.run_round(cluster)
    records = [
        cluster.get_data_directory(node) / "metadata/round-1" for node in cluster.list_nodes("aggregator")
    ]

    def is_stored(record):
        # The head follows the record, through a temporary file.
        return record.exists() and record.with_name("head").stat().st_mtime_ns >= record.stat().st_mtime_ns

    wait_until(lambda: all(map(is_stored, records)), "records of the round")
    wait_until(lambda: not list_leftover_files(cluster, [round_number]), "deletion of the work files")
    for node in cluster.list_nodes("aggregator"):
        cluster.signal_node(node, signal.SIGSTOP)
    first, second = list_copies(cluster, round_number)
    assert (first["digest"], first["byte_count"]) == (second["digest"], workload.update_bytes)
    results = cluster.directory.glob("nodes/*/data/sums/*")
    assert sorted(list_leftover_files(cluster, [])) == sorted(map(str, results))
    assert len(list_leftover_files(cluster, [])) == 2

    (path,) = cluster.get_data_directory("aggregator-0").glob("sums/*")
    flip_bit(path, path.stat().st_size // 2)
    assert list_copies(cluster, round_number)[0]["digest"] != second["digest"]
    work_path = shutil.move(path, path.parents[1] / "work")
    assert list_copies(cluster, round_number) == [second]
    assert list_leftover_files(cluster, [round_number]) == [str(work_path)]
