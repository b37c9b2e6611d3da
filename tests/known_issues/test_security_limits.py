"""The limits of checksums and admission that docs/security.md states."""

import contextlib
import ssl

import numpy as np

from tests.support.connections import create_tls_context, get_node_address, open_connection
from tests.support.known_bugs import check_promise, known_bug
from tests.test_update_identity import SECRET_WORDS


@known_bug("K16", "other bytes than the offered ones enter the result if their XXH3 checksum is equal")
def test_file_that_changes_without_changing_its_checksum_stays_out_of_the_result(start_cluster, tmp_path):
    offered, update_path = np.ones(1024, np.float32), tmp_path / "update.npy"
    offered.view(np.uint32)[[0, 16]] = SECRET_WORDS
    np.save(update_path, offered)
    cluster = start_cluster(update_path, [1], slices=1, aggregators=2, coordinators=1)
    round_number = cluster.open_round(min_sites=1)
    cluster.kill_nodes(*cluster.list_nodes("aggregator"))
    submit = cluster.start_submit(1, update_path, round_number)
    cluster.wait_for_offers(round_number, [1])
    np.load(update_path, mmap_mode="r+")[[1, 17]] *= -1
    cluster.start_nodes(*cluster.list_nodes("aggregator"))
    result = submit.wait_for_exit()
    if result.last_line.get("error") not in ("dropped_bad_data", "invalid_file"):
        committed = np.load(cluster.fetch_round(round_number))
        with check_promise():
            assert np.flatnonzero(committed != offered).tolist() == []


@known_bug("K18", "connections without a certificate can use the capacity of the cluster class", is_race=True)
def test_unauthenticated_connections_leave_handshakes_for_an_operator(start_cluster, workload):
    """The aggregator admits 40 handshakes at once, and ends a stalled one after 2 s."""
    cluster = start_cluster(workload.model_path, [1], aggregators=2, coordinators=1, memory_limit="64MB")
    address = get_node_address(cluster, "aggregator-0")
    anonymous_context, operator_context = create_tls_context(None), create_tls_context(cluster.get_profile())
    for context in (anonymous_context, operator_context):
        context.set_alpn_protocols(["shardfold/3", "shardfold/cluster"])
    open_connection(address, operator_context).close()
    error = None
    with contextlib.ExitStack() as stack:
        for _ in range(60):
            client_hello = ssl.MemoryBIO()
            with contextlib.suppress(ssl.SSLWantReadError):
                anonymous_context.wrap_bio(ssl.MemoryBIO(), client_hello).do_handshake()
            stack.enter_context(open_connection(address)).sendall(client_hello.read())
        try:
            open_connection(address, operator_context).close()
        except OSError as refusal:
            error = refusal
    with check_promise():
        assert error is None
