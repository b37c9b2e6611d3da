"""Times one site's `submit` and `fetch` over packets with delay and loss, beside plain TCP on 16 connections.

docs/network.md has the figures. Run it inside a private network:

    shardfold bench-link -- python bench/network_speed.py --round-trip 200ms --packet-loss 0.001

The update is random bits, which no codec shrinks by more than 1%. Times include the start of the process.
"""

import argparse
import filecmp
import json
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

RELEASE_BINARY = Path(__file__).resolve().parents[1] / "target/release/shardfold"
CONNECTION_COUNT = 16
SERVER_ADDRESS = ("127.0.0.9", 9000)
BUFFER_BYTES = 1 << 18


def send_bytes(connection: socket.socket, byte_count: int) -> None:
    with connection:
        buffer = memoryview(bytes(BUFFER_BYTES))
        for offset in range(0, byte_count, BUFFER_BYTES):
            connection.sendall(buffer[: byte_count - offset])


def serve_plain_tcp(listener: socket.socket, byte_count: int) -> None:
    while True:
        threading.Thread(target=send_bytes, args=(listener.accept()[0], byte_count)).start()


def receive_bytes(_index: int) -> None:
    with socket.create_connection(SERVER_ADDRESS) as connection:
        buffer = bytearray(BUFFER_BYTES)
        while connection.recv_into(buffer):
            pass


def time_command(*command: object) -> float:
    started_at = time.monotonic()
    subprocess.run(list(map(str, command)), stdout=subprocess.DEVNULL, check=True)
    return round(time.monotonic() - started_at, 2)


def write_update(path: Path, byte_count: int) -> None:
    """Writes every bit pattern of a valid value with equal probability."""
    generator = np.random.default_rng(1)
    bits = generator.integers(2, 2 * (227 << 23), byte_count // 4, np.uint32)
    ((bits >> 1) | (bits << 31)).tofile(path)


def measure_transfers(arguments: argparse.Namespace, directory: Path) -> dict[str, float]:
    binary, byte_count = arguments.binary, arguments.megabytes * 1_000_000
    cluster, update, output = (directory / name for name in ("cluster", "update.f32", "output.f32"))
    write_update(update, byte_count)
    server_arguments = (socket.create_server(SERVER_ADDRESS), byte_count // CONNECTION_COUNT)
    threading.Thread(target=serve_plain_tcp, args=server_arguments, daemon=True).start()
    link = ["--round-trip", arguments.round_trip, "--packet-loss", arguments.packet_loss]
    site = [binary, "--profile", cluster / "sites/1.toml"]
    commands: dict[str, list[object]] = {
        "tcp": [sys.executable, __file__, "--receive"],
        "submit": [*site, "submit", update, "--round", 1],
        "fetch": [*site, "fetch", output],
    }
    shape = ["--sites", 1, "--aggregators", arguments.aggregators]
    time_command(binary, "local", "start", cluster, "--like", update, *shape)
    try:
        time_command(binary, "--profile", cluster / "operator.toml", "round", "open", "--min-sites", 1)
        seconds = {}
        for name, command in commands.items():
            if name in arguments.cases:
                seconds[name] = time_command(RELEASE_BINARY, "bench-link", *link, "--", *command)
            else:
                time_command(*command)
    finally:
        time_command(binary, "local", "stop", cluster)
    if not filecmp.cmp(update, output, shallow=False):
        raise RuntimeError("the output differs from the update")
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    cases = ["tcp", "submit", "fetch"]
    parser.add_argument("--binary", type=Path, default=RELEASE_BINARY)
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--megabytes", type=int, default=1000)
    parser.add_argument("--aggregators", type=int, default=4)
    parser.add_argument("--round-trip", default="200ms")
    parser.add_argument("--packet-loss", type=float, default=0.0)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--receive", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.receive:
        list(ThreadPoolExecutor(CONNECTION_COUNT).map(receive_bytes, range(CONNECTION_COUNT)))
        return
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        seconds = measure_transfers(arguments, Path(directory))
    print(json.dumps({"megabytes": arguments.megabytes, "packet_loss": arguments.packet_loss, **seconds}))


if __name__ == "__main__":
    main()
