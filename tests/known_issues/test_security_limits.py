"""The limits of admission that docs/security.md states."""

import contextlib
import ssl

from tests.support.connections import create_tls_context, get_node_address, open_connection
from tests.support.known_bugs import check_promise, known_bug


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
