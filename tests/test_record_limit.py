"""A TLS connection ends at its key's record limit. A failpoint lowers that limit from 2^24 records."""

from tests.support.command import FAILPOINTS_BINARY
from tests.support.workload import Workload

# A record carries at most 16 KiB, so a connection ends within 4 MiB.
RECORD_LIMIT = 256


def test_uploads_copies_and_downloads_continue_on_a_new_connection(start_cluster, tmp_path, monkeypatch):
    """Each slice has 16 MB, and each of the two aggregators has to copy the other's."""
    monkeypatch.setenv("FAILPOINTS", f"tls-record-limit=return({RECORD_LIMIT})")
    workload = Workload(tmp_path, [1, 2], element_count=8_000_003)
    cluster = start_cluster(
        workload.model_path, workload.sites, binary=FAILPOINTS_BINARY, aggregators=2, slices=2
    )
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number)
    workload.check_commit(cluster, round_number, submits)
    for submit in submits.values():
        # Only the block that the end of a connection cuts short is sent again.
        assert workload.update_bytes < submit.get_bytes_sent() < 1.25 * workload.update_bytes
    cluster.kill_nodes("aggregator-0")
    workload.check_output(cluster.fetch_round(round_number))
