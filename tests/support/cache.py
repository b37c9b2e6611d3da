"""nginx as a download cache, with the configuration that `cache config` prints."""

import contextlib
import os
import shutil
import socket
import tempfile
from pathlib import Path

import psutil
import pytest

from tests.support.cluster import Cluster
from tests.support.command import Process, wait_until
from tests.support.resources import list_files, list_sockets


class Cache:
    """One nginx process. `site` generates the configuration, and keyword `options` go to `cache config`."""

    def __init__(self, cluster: Cluster, site: int | None = None, **options: object):
        if shutil.which("nginx") is None:
            pytest.skip("needs nginx on PATH")
        self.directory = Path(tempfile.mkdtemp(prefix="cache-", dir=cluster.directory.parent))
        # The bound socket reserves the port while nginx is stopped, and accepts no connection.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        self._reservation.bind(("127.0.0.1", 0))
        address = "{}:{}".format(*self._reservation.getsockname())
        self.url = f"http://{address}"
        self.configuration: str = cluster.run_command(
            "cache", "config", "nginx", site=site, listen=address, directory=self.directory, **options
        ).expect_success()["configuration"]
        self._prefix = cluster.network.get_command_prefix("cache") if cluster.network else []
        self.process: Process | None = None

    def start_process(self, directives: str = "") -> "Cache":
        """Replaces a running process. `directives` are added to the server block."""
        self.kill_process()
        path = self.directory / "nginx.conf"
        directives = f"access_log {self.directory}/access.log; {directives}"
        path.write_text(self.configuration.replace("server {", f"server {{ {directives}"))
        # Workers of another user could not enter the test's directory.
        settings = "daemon off;" + (" user root;" if os.geteuid() == 0 else "")
        path.write_text(path.read_text().replace("worker_processes auto", "worker_processes 1"))
        process = self.process = Process([*self._prefix, "nginx", "-e", "stderr", "-g", settings, "-c", path])

        def is_listening() -> bool:
            assert process.is_running(), process.wait_for_exit()
            return any(listed.is_listening for listed in list_sockets(process.child.pid))

        wait_until(is_listening, "listener of nginx")
        return self

    def kill_process(self) -> None:
        if self.process and self.process.is_running():
            master = psutil.Process(self.process.child.pid)
            master.suspend()
            for worker in master.children():
                with contextlib.suppress(psutil.NoSuchProcess):
                    worker.kill()
            self.process.kill()

    def close(self) -> None:
        self.kill_process()
        self._reservation.close()

    def list_entries(self) -> list[Path]:
        return sorted(list_files(self.directory / "objects"))

    def list_requested_paths(self) -> list[str]:
        paths = (line.split()[6] for line in (self.directory / "access.log").read_text().splitlines())
        return [path for path in paths if path != "/ping"]
