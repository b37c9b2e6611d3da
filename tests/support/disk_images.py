"""Puts each node's data directory on an ext4 image that can lose its unsynced writes."""

import fcntl
import os
import shutil
import signal
import struct
import subprocess
from pathlib import Path

from tests.support.cluster import Cluster
from tests.support.command import Process, wait_until
from tests.support.disks import flip_bit

_FIBMAP = 1
_BLOCK_BYTES = 4096
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2
# With these options, ext4 persists as little as possible without an fsync.
_MOUNT_OPTIONS = "loop,commit=600,data=writeback,noauto_da_alloc"


def can_mount_images() -> bool:
    if not shutil.which("mkfs.ext4") or not os.access("/dev/loop-control", os.W_OK):
        return False
    return subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode == 0


class DiskImages:
    """Owns the private mount namespace in which the images are mounted and the nodes run."""

    def __init__(self, cluster: Cluster):
        self._cluster = cluster
        self._holder = subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", "echo ready && exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self._holder.stdout.readline() == b"ready\n"
        self._enter_command = ["nsenter", f"--mount=/proc/{self._holder.pid}/ns/mnt"]

    def move_to_images(self, *nodes: str) -> None:
        """Kills `nodes`, and mounts a copy of each data directory in its place."""
        self._cluster.kill_nodes(*nodes)
        for node in nodes:
            directory = self._cluster.get_data_directory(node)
            command = [
                "mkfs.ext4",
                "-b",
                str(_BLOCK_BYTES),
                "-d",
                directory,
                directory.with_suffix(".img"),
                "256M",
            ]
            subprocess.run(command, check=True, capture_output=True)
            self._mount_image(node)

    def bind_directory(self, image_node: str, node: str) -> None:
        """Gives the stopped `node` an empty data directory on the image of `image_node`."""
        (self.get_mount_point(image_node) / node).mkdir()
        paths = [self._cluster.get_data_directory(image_node) / node, self._cluster.get_data_directory(node)]
        subprocess.run([*self._enter_command, "mount", "--bind", *paths], check=True)

    def get_mount_point(self, node: str) -> Path:
        """Returns the path by which a process outside the namespace reaches the image of `node`."""
        path = Path(f"/proc/{self._holder.pid}/root{self._cluster.get_data_directory(node)}")
        assert path.stat().st_dev != path.parent.stat().st_dev, f"{path} is not a mount point"
        return path

    def start_nodes(self, *nodes: str) -> None:
        command = [*self._enter_command, self._cluster.binary, "local", "start", self._cluster.directory]
        for process in [Process([*command, "--node", node, "--json"]) for node in nodes]:
            process.wait_for_exit().expect_success()

    def cut_power(self, *nodes: str) -> None:
        """Kills `nodes` together, and discards all that their file systems have not synced."""
        for node in nodes:
            self._cluster.signal_node(node, signal.SIGSTOP)
        for node in nodes:
            descriptor = os.open(self.get_mount_point(node), os.O_RDONLY)
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)
        self._cluster.kill_nodes(*nodes)
        for node in nodes:
            self._unmount_image(node)
            self._mount_image(node)

    def cache_wrong_block(self, node: str, path: Path, block_index: int) -> None:
        """Flips a bit of `path` only in the page cache. `node` must not read meanwhile."""
        image_path = self._cluster.get_data_directory(node).with_suffix(".img")
        with path.open("rb", buffering=0) as file:
            (disk_block,) = struct.unpack("I", fcntl.ioctl(file, _FIBMAP, struct.pack("I", block_index)))
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            flipped_bit = flip_bit(image_path, disk_block * _BLOCK_BYTES)
            assert os.pread(file.fileno(), 1, block_index * _BLOCK_BYTES) == flipped_bit.damaged_byte
            flip_bit(image_path, disk_block * _BLOCK_BYTES)

    def close(self) -> None:
        """The kernel unmounts the images once the last process has left the namespace."""
        self._cluster.kill_nodes(*self._cluster.list_nodes())
        self._holder.kill()
        self._holder.communicate()

    def _mount_image(self, node: str) -> None:
        directory = self._cluster.get_data_directory(node)
        command = ["mount", "-o", _MOUNT_OPTIONS, directory.with_suffix(".img"), directory]
        subprocess.run([*self._enter_command, *command], check=True)

    def _unmount_image(self, node: str) -> None:
        command = [*self._enter_command, "umount", self._cluster.get_data_directory(node)]
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, f"unmount of {node}")
