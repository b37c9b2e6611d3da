"""Peers of the unauthenticated monitor port get bounded memory and descriptors."""

import contextlib
import socket
import time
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


def test_idle_connections_do_not_delay_a_health_check(start_cluster, workload):
    """With 1 s for each idle connection, the pool of 16 would reach the health check after 2 s."""
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, coordinators=1)
    url = urlsplit(get_monitor_url(cluster, "coordinator-0"))
    with contextlib.ExitStack() as stack:
        started_at = time.monotonic()
        for _ in range(40):
            stack.enter_context(socket.create_connection((url.hostname, url.port), timeout=60))
        assert fetch_url(f"{url.geturl()}/healthz") == (200, "ok\n")
        assert time.monotonic() - started_at < 2
