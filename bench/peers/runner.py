"""Times a driver's rounds, from the release of its sites until each of them has the mean in memory.

Systems that allocate during a round would mostly measure page faults, which are very slow in a virtual
machine. So the same processes run several rounds, and their allocator never returns memory to the kernel.
"""

import contextlib
import json
import os
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from pathlib import Path

import psutil

REPOSITORY = Path(__file__).resolve().parents[2]
EVENT_TIMEOUT_SECONDS = 300
MAX_ERROR = 1e-5
ENVIRONMENT = {
    "GLIBC_TUNABLES": f"glibc.malloc.mmap_max=0:glibc.malloc.arena_max=1:glibc.malloc.trim_threshold={2**40}",
    "NUMPY_MADVISE_HUGEPAGE": "0",
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "NVFLARE_STREAMING_CHUNK_SIZE": str(8 * 2**20),
    "FLWR_TELEMETRY_ENABLED": "0",
    "PYTHONPATH": str(REPOSITORY),
}
# The driver gets a network with only loopback, and all of its processes end with it.
NAMESPACE_COMMAND = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
NAMESPACE_SETUP = ["sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


@dataclass(frozen=True)
class Peer:
    name: str
    server_count: int
    settings: dict[str, int] = field(default_factory=dict)
    # Whether all sites and servers meet before each round, off the clock.
    has_barrier: bool = False
    # A process with this command-line argument is a server that cannot register itself.
    daemon_argument: str | None = None
    # Whether the system may leave a slow site's part out of the mean. Such rounds are reported, not refused.
    is_best_effort: bool = False


class Driver:
    """A running driver and the events that its processes wait in."""

    def __init__(self, process: subprocess.Popen[bytes], listener: socket.socket) -> None:
        self.process, self.listener = process, listener
        self.pending: dict[str, list[tuple[Connection, int, float]]] = {}

    def accept_event(self) -> None:
        peer_socket, _ = self.listener.accept()
        pid = struct.unpack("3i", peer_socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
        connection = Connection(peer_socket.detach())
        event, value = connection.recv()
        self.pending.setdefault(event, []).append((connection, pid, value))

    @contextlib.contextmanager
    def hold_event(self, event: str, process_count: int) -> Iterator[dict[int, float]]:
        """Yields each process's value once all have reported, and then releases them."""
        deadline = time.monotonic() + EVENT_TIMEOUT_SECONDS
        while len(self.pending.setdefault(event, [])) < process_count:
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"{len(self.pending[event])} of {process_count} processes are {event}")
            with contextlib.suppress(TimeoutError):
                self.accept_event()
        reports = self.pending.pop(event)
        yield {pid: value for _, pid, value in reports}
        for connection, _, _ in reports:
            with connection:
                connection.send(None)


def read_usage(processes: list[psutil.Process]) -> tuple[float, int]:
    """Returns the CPU seconds and the minor page faults of `processes`."""
    cpu_seconds, fault_count = 0.0, 0
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):
            cpu_seconds += sum(process.cpu_times()[:2])
            fault_count += int(Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[7])
    return cpu_seconds, fault_count


def time_rounds(driver: Driver, peer: Peer, site_count: int, round_count: int) -> Iterator[dict[str, float]]:
    with driver.hold_event("registered", peer.server_count) as pids:
        servers = [psutil.Process(pid) for pid in pids]
    for _ in range(round_count):
        with driver.hold_event("joined", site_count + peer.server_count if peer.has_barrier else 0):
            pass
        with driver.hold_event("ready", site_count):
            processes = psutil.Process(driver.process.pid).children(recursive=True)
            if servers:
                running = (process for process in processes if process.status() != psutil.STATUS_ZOMBIE)
                processes = servers + [
                    process for process in running if peer.daemon_argument in process.cmdline()
                ]
            cpu_before, faults_before = read_usage(processes)
            started_at = time.monotonic()
        with driver.hold_event("finished", site_count) as end_times:
            cpu_after, faults_after = read_usage(processes)
            memory_bytes = sum(process.memory_full_info().pss for process in processes)
        with driver.hold_event("verified", site_count) as errors:
            wrong_count = sum(not error < MAX_ERROR for error in errors.values())
            if wrong_count and not peer.is_best_effort:
                raise RuntimeError(f"the mean differs from the reference by {list(errors.values())}")
        yield {
            "round_seconds": max(end_times.values()) - started_at,
            "server_cpu_seconds": cpu_after - cpu_before,
            "server_page_fault_count": faults_after - faults_before,
            "server_memory_bytes": memory_bytes,
            "wrong_site_count": wrong_count,
        }


def measure_peer(
    peer: Peer, python: Path, cores: list[int], site_count: int, update_bytes: int, round_count: int
) -> list[dict[str, float]]:
    """Returns one record for each round. A peer without a server counts all of its processes as servers."""
    with tempfile.TemporaryDirectory() as directory, socket.socket(socket.AF_UNIX) as listener:
        address, log_path = f"{directory}/runner", Path(directory, "log")
        listener.bind(address)
        listener.listen(site_count * 2)
        listener.settimeout(1)
        settings = peer.settings | {
            "site_count": site_count,
            "server_count": peer.server_count,
            "update_bytes": update_bytes,
            "round_count": round_count,
            "runner_address": address,
        }
        variables = {"PEER_SETTINGS": json.dumps(settings), "HOME": directory, "TMPDIR": directory}
        pinning = ["taskset", "--cpu-list", ",".join(map(str, cores))]
        module = f"bench.peers.{peer.name}_driver"
        with log_path.open("w") as log:
            process = subprocess.Popen(
                [*pinning, *NAMESPACE_COMMAND, *NAMESPACE_SETUP, python, "-m", module],
                cwd=directory,
                env=os.environ | ENVIRONMENT | variables,
                stdout=log,
                stderr=log,
            )
        try:
            return list(time_rounds(Driver(process, listener), peer, site_count, round_count))
        except RuntimeError as error:
            raise RuntimeError(f"{log_path.read_text()[-4000:]}\n{peer.name}: {error}") from error
        finally:
            # The first process of a PID namespace exits last, and `unshare` after it.
            for child in psutil.Process(process.pid).children() if process.poll() is None else []:
                child.kill()
            process.wait()
