"""A container that runs systemd, with a private network and an empty /etc and /var."""

import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

import psutil

from tests.support.command import wait_until
from tests.support.network import can_isolate_network


def can_start_container() -> bool:
    return os.geteuid() == 0 and shutil.which("systemd-nspawn") is not None and can_isolate_network()


class Container:
    """Sees /usr, this Python and `readable_paths`. It can write to `directory`, which is also its /srv."""

    def __init__(self, directory: Path, readable_paths: Iterable[Path]):
        readable_paths = {
            *map(str, readable_paths),
            sys.prefix,
            os.path.realpath(sys.prefix),
            sys.base_prefix,
        }
        self._supervisor = subprocess.Popen(
            [
                *["systemd-nspawn", "--quiet", "--register=no", "--keep-unit", "--console=pipe"],
                *[
                    "--directory=/",
                    "--volatile=yes",
                    "--private-network",
                    f"--machine=shardfold-{os.getpid()}",
                ],
                *[f"--bind={directory}", f"--bind={directory}:/srv"],
                *[f"--bind-ro={path}" for path in sorted(readable_paths) if not path.startswith("/usr")],
                *["--boot", "systemd.unit=basic.target", "systemd.firstboot=off"],
            ],
            stdin=subprocess.DEVNULL,
        )
        self._init = wait_until(self._find_init, "systemd in the container")
        wait_until(lambda: self.run_command("systemctl", "is-active", "basic.target").returncode == 0, "boot")

    def _find_init(self) -> psutil.Process | None:
        assert self._supervisor.poll() is None
        children = psutil.Process(self._supervisor.pid).children()
        return next((child for child in children if child.name() == "systemd"), None)

    def get_command_prefix(self, name: str = "") -> list[str]:
        """Has the signature of `Network.get_command_prefix`, so that a `Cluster` can run in the container."""
        return ["nsenter", "--all", f"--target={self._init.pid}"]

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [*self.get_command_prefix(), *map(str, arguments)]
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def close(self) -> None:
        """The kernel ends every process of the container with its first one."""
        self._init.send_signal(signal.SIGKILL)
        self._supervisor.wait()
