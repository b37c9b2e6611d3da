"""Peers of the unauthenticated monitor port get bounded memory and descriptors."""

import contextlib
import socket
from urllib.parse import urlsplit

import pytest

from tests.support.monitor import fetch_url, get_monitor_url
from tests.support.resources import get_resident_bytes, list_sockets

REQUESTS = {
    "idle": b"",
    "answered": b"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n",
    "unfinished header": b"GET /healthz HTTP/1.1\r\nCookie: " + b"a" * 400_000,
}


@pytest.mark.parametrize(
    ("node", "kind", "connection_count"),
    [
        ("aggregator-0", "answered", 300),
        ("aggregator-0", "unfinished header", 300),
        ("coordinator-0", "idle", 80),
    ],
)
def test_open_connections_are_bounded(start_cluster, workload, node, kind, connection_count):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, memory_limit="64MB")
    url, pid = urlsplit(get_monitor_url(cluster, node)), cluster.get_pid(node)
    with contextlib.ExitStack() as stack:
        for _ in range(connection_count):
            connection = stack.enter_context(socket.create_connection((url.hostname, url.port), timeout=60))
            with contextlib.suppress(ConnectionError):
                connection.sendall(REQUESTS[kind])
        assert fetch_url(f"{url.geturl()}/healthz") == (200, "ok\n")
        assert sum(entry.local_port == url.port for entry in list_sockets(pid)) <= 20
        assert get_resident_bytes(pid, "VmHWM") <= 64_000_000
