"""A TCP proxy that delays the first connection of an operator's command. It changes no byte."""

import contextlib
import re
import socket
import threading
import tomllib
from collections.abc import Callable

from tests.support.cluster import Cluster
from tests.support.command import DEFAULT_TIMEOUT_SECONDS, Process

TLS_HEADER_BYTES = 5


class DelayProxy:
    """Carries one connection to the leader. The command's retries use the coordinators' own addresses.

    With `record_index`, it holds the client's TLS records from that one on. With `is_applied`, it withholds
    the responses once that returns true, and closes the connection at `release`.
    """

    def __init__(
        self,
        cluster: Cluster,
        record_index: int | None = None,
        is_applied: Callable[[], bool] = lambda: False,
    ):
        self.is_holding, self._is_released = threading.Event(), threading.Event()
        self.record_count = 0
        self._cluster, self._record_index, self._is_applied = cluster, record_index, is_applied
        text = cluster.get_profile().read_text()
        ports = cluster.get_listen_ports(cluster.get_leader())
        addresses = [address.rsplit(":", 1) for address in tomllib.loads(text)["coordinators"]]
        self._target = next((host, int(port)) for host, port in addresses if int(port) in ports)
        self._listener = socket.create_server(("127.0.0.1", 0))
        port = self._listener.getsockname()[1]
        self.profile = cluster.directory / f"operator-{port}.toml"
        self.profile.touch(0o600)
        self.profile.write_text(re.sub(r"coordinators = \[", rf'\g<0>"127.0.0.1:{port}", ', text))
        self._thread = threading.Thread(target=self._forward_requests, daemon=True)
        self._thread.start()

    def start_command(self, *arguments: object) -> Process:
        return self._cluster.start_command(*arguments, profile=self.profile)

    def release(self) -> None:
        """Returns once the leader has handled every request and closed the connection."""
        self._is_released.set()
        self._thread.join(DEFAULT_TIMEOUT_SECONDS)
        assert not self._thread.is_alive()

    def _forward_requests(self) -> None:
        with self._listener:
            client, _ = self._listener.accept()
        with client, socket.create_connection(self._target) as server, client.makefile("rb") as reader:
            responses = threading.Thread(target=self._forward_responses, args=(server, client), daemon=True)
            responses.start()
            held = b""
            with contextlib.suppress(OSError):
                while header := reader.read(TLS_HEADER_BYTES):
                    record = header + reader.read(int.from_bytes(header[3:], "big"))
                    if held or self.record_count == self._record_index:
                        held += record
                        self.is_holding.set()
                    else:
                        server.sendall(record)
                    self.record_count += 1
            self._is_released.wait()
            with contextlib.suppress(OSError):
                server.sendall(held)
                server.shutdown(socket.SHUT_WR)
            responses.join()

    def _forward_responses(self, server: socket.socket, client: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := server.recv(65536):
                with contextlib.suppress(OSError):
                    if self._is_applied():
                        self.is_holding.set()
                        self._is_released.wait()
                        client.shutdown(socket.SHUT_RDWR)
                    client.sendall(data)
