"""Reserves ports for servers that cannot bind port 0."""

import contextlib
import socket
from collections.abc import Iterator


@contextlib.contextmanager
def reserve_port() -> Iterator[int]:
    """Yields a port on 127.0.0.1 that the kernel assigns to no other socket.

    A server that sets SO_REUSEADDR can still bind it, because the reserving socket does not listen.
    """
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]
