"""Runs a second process with the identity of a node."""

import contextlib
import re
import shutil
import socket
import threading
import tomllib
from pathlib import Path

from tests.support.cluster import Cluster
from tests.support.command import Process


def choose_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def _replace_listen_port(config_text: str, port: int) -> str:
    return re.sub(r'^(listen = ".*:)\d+', rf"\g<1>{port}", config_text, flags=re.MULTILINE)


def start_duplicate(
    cluster: Cluster, node: str, snapshot_directory: Path | None, port: int | None = None
) -> Process:
    """Starts `node` again at another port, on the result of `save_disk` or on an empty disk.

    Partition rules know the process as `NODE-duplicate`.
    """
    config_path = cluster.get_output_path(".toml")
    if snapshot_directory:
        shutil.move(snapshot_directory, config_path.with_name("data"))
    text = (cluster.directory / "nodes" / node / "config.toml").read_text()
    text = re.sub(r"^monitor_listen = .*\n", "", text, flags=re.MULTILINE)
    config_path.write_text(_replace_listen_port(text, port or choose_free_port()))
    return cluster.spawn(node.split("-")[0], "--config", config_path, name=f"{node}-duplicate")


class FloatingAddress:
    """Restarts `node` at `node_port`, and forwards new connections from its address to `target_port`."""

    def __init__(self, cluster: Cluster, node: str):
        config_path = cluster.directory / "nodes" / node / "config.toml"
        text = config_path.read_text()
        self.node_port = self.target_port = choose_free_port()
        cluster.kill_nodes(node)
        config_path.write_text(_replace_listen_port(text, self.node_port))
        self._host, port = tomllib.loads(text)["listen"].rsplit(":", 1)
        self._listener = socket.create_server((self._host, int(port)))
        threading.Thread(target=self._accept_connections, daemon=True).start()
        cluster.start_nodes(node)

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                threading.Thread(target=self._forward_connection, args=(client,), daemon=True).start()

    def _forward_connection(self, client: socket.socket) -> None:
        address = (self._host, self.target_port)
        with client, contextlib.suppress(OSError), socket.create_connection(address) as server:
            responses = threading.Thread(target=_copy_bytes, args=(server, client), daemon=True)
            responses.start()
            _copy_bytes(client, server)
            responses.join()


def _copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)
