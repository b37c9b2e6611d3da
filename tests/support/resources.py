"""Measures a process from outside, through /proc."""

import contextlib
import ctypes
import glob
import os
import time
from dataclasses import dataclass
from pathlib import Path

from tests.support.command import Process

MAX_CLIENT_MEMORY_BYTES = 256_000_000
_TCP_LISTEN = "0A"
_SYS_CACHESTAT = 451
_LIBC = ctypes.CDLL(None, use_errno=True)


@dataclass(frozen=True)
class Socket:
    local_port: int
    remote_port: int
    is_listening: bool
    queued_bytes: int


def list_descriptors(pid: int) -> list[str]:
    """Returns what each open file descriptor of `pid` refers to."""
    targets = []
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.append(os.readlink(descriptor))
    return targets


def list_sockets(pid: int) -> list[Socket]:
    """Returns the IPv4 TCP sockets of `pid`, in whichever network namespace it runs."""
    descriptors = set(list_descriptors(pid))
    sockets = {}
    for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]:
        _, local_address, remote_address, state, queues, _, _, _, _, inode, *_ = line.split()
        if f"socket:[{inode}]" in descriptors:
            queued_bytes = sum(int(queue, 16) for queue in queues.split(":"))
            ports = (int(address.split(":")[1], 16) for address in (local_address, remote_address))
            sockets[inode] = Socket(*ports, state == _TCP_LISTEN, queued_bytes)
    return list(sockets.values())


def get_resident_bytes(pid: int, field: str = "VmRSS") -> int:
    """Returns a memory field of /proc/PID/status. `VmHWM` is the peak. A zombie has neither."""
    for line in Path(f"/proc/{pid}/status").read_text().splitlines():
        if line.startswith(f"{field}:"):
            return int(line.split()[1]) * 1024
    return 0


def measure_peak_bytes(process: Process) -> int:
    """Waits for `process`, and returns its last sampled peak of resident memory."""
    peak_bytes = 0
    while process.is_running():
        peak_bytes = max(peak_bytes, get_resident_bytes(process.child.pid, "VmHWM"))
        time.sleep(0.005)
    return peak_bytes


def list_files(directory: Path) -> dict[Path, int]:
    """Returns the size of each file under `directory`, which its owner may be changing."""
    sizes = {}
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                sizes[Path(parent, name)] = os.stat(Path(parent, name)).st_size
    return sizes


def find_paths(directory: Path, pattern: str) -> list[Path]:
    """Like `Path.glob`, which raises `FileNotFoundError` if a subdirectory is deleted during the search."""
    return [directory / path for path in glob.iglob(pattern, root_dir=directory)]


def get_dirty_bytes(directory: Path) -> int:
    """Returns the dirty and in-writeback bytes under `directory`. Needs Linux 6.5; 0 on older kernels."""
    page_count = 0
    for path in list_files(directory):
        whole_file, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            _LIBC.syscall(_SYS_CACHESTAT, file.fileno(), whole_file, counts, 0)
            page_count += counts[1] + counts[2]
    return page_count * os.sysconf("SC_PAGE_SIZE")


def get_memory_bytes(pid: int, data_directory: Path) -> int:
    """Returns what the memory cap covers: resident memory, queued socket bytes and dirty pages.

    The result is at least the kernel's peak of resident memory, which also covers the time between samples.
    """
    try:
        socket_bytes = sum(socket.queued_bytes for socket in list_sockets(pid))
        current_bytes = get_resident_bytes(pid) + socket_bytes + get_dirty_bytes(data_directory)
        return max(current_bytes, get_resident_bytes(pid, "VmHWM"))
    except (FileNotFoundError, ProcessLookupError):
        return 0
