"""What a crash leaves in a node's data directory."""

import pytest

from tests.support.known_bugs import check_promise, known_bug


@known_bug("N690", "a node keeps the temporary file of an interrupted write")
@pytest.mark.parametrize("node", ["aggregator-0", "coordinator-0"])
def test_start_deletes_the_file_of_an_interrupted_write(start_cluster, workload, node):
    """`write_private_file` creates such a name, and renames it after its fsync."""
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, coordinators=1)
    cluster.kill_nodes(node)
    temporary_path = cluster.get_data_directory(node) / ".tmpAb12Cd"
    temporary_path.write_bytes(bytes(4096))
    cluster.start_nodes(node)
    workload.check_output(cluster.fetch_round(workload.run_round(cluster)))
    with check_promise():
        assert not temporary_path.exists()
