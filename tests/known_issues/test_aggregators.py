"""What an aggregator knows of its disk and its memory."""

from tests.support.disks import flip_bit
from tests.support.known_bugs import check_promise, known_bug
from tests.support.memory import read_code_budget
from tests.support.resources import get_resident_bytes


@known_bug("K1", "`status` counts a copy with a flipped bit until the copy is read", is_race=True)
def test_healthy_cluster_survives_the_loss_of_one_disk(start_cluster, workload):
    """The background scrub can find the flip first."""
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, coordinators=1, slices=1)
    workload.run_round(cluster)
    (path,) = cluster.get_data_directory("aggregator-0").glob("sums/round-1-*-final-*")
    flip_bit(path, 100_000)
    cluster.wait_until_healthy()
    cluster.wipe_disk("aggregator-1")
    cluster.start_nodes("aggregator-1")
    result = cluster.run_command("fetch", cluster.get_output_path(), leader_timeout="5s")
    with check_promise():
        assert result.exit_code == 0, result.last_line


@known_bug("K15", "the smallest memory limits cannot spare all the mapped code", is_race=True)
def test_mapped_code_fits_the_smallest_budget(start_cluster, workload):
    """Under memory pressure, the kernel can reclaim those pages first."""
    cluster = start_cluster(workload.model_path, workload.sites, memory_limit="64MB")
    workload.run_round(cluster)
    mapped_bytes = get_resident_bytes(cluster.get_pid("aggregator-0"), "RssFile")
    with check_promise():
        assert mapped_bytes <= read_code_budget(cluster, "aggregator-0")
