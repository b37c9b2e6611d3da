"""Damages the data directory of a node."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path

import psutil

from tests.support.cluster import Cluster
from tests.support.command import wait_until
from tests.support.resources import list_files


def save_disk(cluster: Cluster, node: str) -> Path:
    """Copies the data directory of a running node, which is paused so that the copy is one instant's."""
    snapshot_directory = cluster.get_output_path("")
    process = psutil.Process(cluster.get_pid(node))
    cluster.signal_node(node, signal.SIGSTOP)
    wait_until(lambda: process.status() == psutil.STATUS_STOPPED, f"pause of {node}")
    subprocess.run(["cp", "--archive", cluster.get_data_directory(node), snapshot_directory], check=True)
    cluster.signal_node(node, signal.SIGCONT)
    return snapshot_directory


def restore_disk(cluster: Cluster, node: str, snapshot_directory: Path) -> None:
    """Kills `node` and replaces its data directory by the result of `save_disk`."""
    cluster.kill_nodes(node)
    shutil.rmtree(cluster.get_data_directory(node))
    subprocess.run(["cp", "--archive", snapshot_directory, cluster.get_data_directory(node)], check=True)
    # The dirty pages of `cp` would count toward the node's memory.
    subprocess.run(
        ["sync", cluster.get_data_directory(node), *list_files(cluster.get_data_directory(node))], check=True
    )


@dataclass(frozen=True)
class FlippedBit:
    path: Path
    inode: int
    offset: int
    damaged_byte: bytes

    def is_present(self) -> bool:
        """Says whether the file still exists and has not been repaired. It may have moved."""
        directory = self.path.parents[1]
        for path in (self.path, *directory.glob("sums/*"), *directory.glob("cold/*/*/*")):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                if path == self.path or os.fstat(file.fileno()).st_ino == self.inode:
                    return os.pread(file.fileno(), 1, self.offset) == self.damaged_byte
        return False


def flip_bit(path: Path, offset: int, bit_index: int = 0) -> FlippedBit:
    with path.open("r+b") as file:
        damaged_byte = bytes(byte ^ (1 << bit_index) for byte in os.pread(file.fileno(), 1, offset))
        os.pwrite(file.fileno(), damaged_byte, offset)
        return FlippedBit(path, os.fstat(file.fileno()).st_ino, offset, damaged_byte)


def flip_bits(directory: Path, generator: random.Random, file_share: float = 1.0) -> list[FlippedBit]:
    """Flips one random bit in `file_share` of the non-empty files under `directory`, at least in one."""
    files = sorted((path, size) for path, size in list_files(directory).items() if size)
    flipped_bits = []
    for path, size in generator.sample(files, min(len(files), max(1, round(file_share * len(files))))):
        with contextlib.suppress(FileNotFoundError):
            flipped_bits.append(flip_bit(path, generator.randrange(size), generator.randrange(8)))
    return flipped_bits
