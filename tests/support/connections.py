"""Plain and TLS connections to the nodes of a test's own cluster, made without the product's client."""

import socket
import ssl
import tomllib
from pathlib import Path

import msgpack

from tests.support.cluster import Cluster


def get_node_address(cluster: Cluster, node: str) -> tuple[str, int]:
    config = tomllib.loads((cluster.directory / "nodes" / node / "config.toml").read_text())
    host, _, port = config["listen"].rpartition(":")
    return host, int(port)


def create_tls_context(profile_path: Path | None) -> ssl.SSLContext:
    """Returns a client context that presents the profile's certificate, or none."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.set_alpn_protocols(["shardfold/3"])
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if profile_path:
        credentials = tomllib.loads(profile_path.read_text())["credentials"]
        pem_path = profile_path.with_suffix(".pem")
        pem_path.write_text(credentials["certificate"] + credentials["private_key"])
        context.load_cert_chain(pem_path)
    return context


def open_connection(address: tuple[str, int], context: ssl.SSLContext | None = None) -> socket.socket:
    connection = socket.create_connection(address, timeout=60)
    return context.wrap_socket(connection) if context else connection


def exchange_messages(connection: socket.socket, requests: list) -> list:
    """Sends a hello and `requests` on a new connection. Returns the peer's hello and its replies."""
    bodies = map(msgpack.packb, [{"release": "9.0.0", "capabilities": ["unknown"]}, *requests])
    connection.sendall(b"".join(len(body).to_bytes(4, "little") + body for body in bodies))
    with connection.makefile("rb") as stream:
        lengths = (int.from_bytes(stream.read(4), "little") for _ in range(len(requests) + 1))
        return [msgpack.unpackb(stream.read(length)) for length in lengths]
