"""A local cluster of real processes, driven only through the command line."""

import contextlib
import os
import shutil
import signal
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import psutil

from tests.support.clocks import WallClocks
from tests.support.command import BINARY, DEFAULT_TIMEOUT_SECONDS, Process, Result, wait_until
from tests.support.network import Direction, Network
from tests.support.resources import list_sockets

# The flag in /proc/PID/stat.
PF_EXITING = 0x4


def format_options(options: Mapping[str, object]) -> list[str]:
    """Turns `{"min_sites": 2}` into `["--min-sites", "2"]`. Omits None, and joins collections by commas."""
    arguments = []
    for name, value in options.items():
        if isinstance(value, Iterable) and not isinstance(value, str):
            value = ",".join(map(str, value))
        if value is not None:
            arguments += [f"--{name.replace('_', '-')}", *([] if value is True else [str(value)])]
    return arguments


class Cluster:
    """Wraps one `shardfold local` directory. Keyword `options` become command-line options.

    With `isolated`, all processes run in a private network namespace, which allows partitions.
    """

    def __init__(self, directory: Path, binary: Path = BINARY, isolated: bool = False):
        self.directory = directory
        self.binary = binary
        self.network = Network() if isolated else None
        self.environment: dict[str, str] = {}
        self.clocks = WallClocks(directory.with_name(f"{directory.name}-clocks"))
        self._processes: list[Process] = []
        self._update_kinds: dict[int, object] = {}
        self._published_paths: set[object] = set()

    def create(self, model: Path, sites: Iterable[int] | str, **options: object) -> "Cluster":
        arguments = format_options({"like": model, "sites": sites, **options})
        self.creation_result = self.spawn("local", "start", self.directory, *arguments).wait_for_exit()
        self.creation_result.expect_success()
        if self.network:
            # A partition rule identifies a node by the group ID that it is started with.
            self.kill_nodes(*self.list_nodes())
            self.start_nodes(*self.list_nodes())
        return self

    def close(self) -> None:
        """Kills every process of this cluster."""
        for process in self._processes:
            if process.is_running():
                process.kill()
        self.kill_nodes(*self.list_nodes())
        if self.network:
            self.network.close()

    # Commands

    def spawn(
        self, *arguments: object, name: str = "operator", environment: Mapping[str, str] | None = None
    ) -> Process:
        """Starts a command with `--json`. `name` identifies the process in partition rules."""
        prefix = self.network.get_command_prefix(name) if self.network else []
        process = Process(
            [*prefix, self.binary, *arguments, "--json"],
            {**self.environment, **self.clocks.get_environment(name), **(environment or {})},
        )
        self._processes.append(process)
        return process

    def get_profile(self, site: int | None = None) -> Path:
        return self.directory / ("operator.toml" if site is None else f"sites/{site}.toml")

    def start_command(self, *arguments: object, site: int | None = None, **options: object) -> Process:
        """Starts a command as `site`, or as the operator."""
        if arguments[:2] == ("model", "publish"):
            self._published_paths.add(arguments[2])
        option_arguments = format_options({"profile": self.get_profile(site), **options})
        return self.spawn(*arguments, *option_arguments, name="operator" if site is None else f"site-{site}")

    def run_command(
        self,
        *arguments: object,
        site: int | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        **options: object,
    ) -> Result:
        return self.start_command(*arguments, site=site, **options).wait_for_exit(timeout_seconds)

    def open_round(self, sites: Iterable[int] | None = None, **options: object) -> int:
        """Its `updates` option becomes the default of `start_submit` for the round."""
        round_number = self.run_command("round", "open", sites=sites, **options).expect_success()["round"]
        self._update_kinds[round_number] = options.get("updates")
        return round_number

    def show_round(self, round_number: int) -> dict[str, Any]:
        return self.run_command("round", "show", round_number).expect_success()

    def wait_for_offers(self, round_number: int, sites: Iterable[int]) -> None:
        expected = set(sites)
        wait_until(
            lambda: self.show_round(round_number),
            f"offers of sites {expected}",
            lambda shown: expected <= set(shown["offered"]),
        )

    def wait_for_commit(self, round_number: int) -> dict[str, Any]:
        shown = self.run_command("round", "wait", round_number).expect_success()
        assert shown["state"] == "committed", shown
        return shown

    def start_submit(self, site: int, update: Path, round_number: int, **options: object) -> Process:
        """A test that publishes one of its sites' updates submits that file with `--allow-unchanged`."""
        options = {"round": round_number, "progress_interval": "50ms", **options}
        options.setdefault("allow_unchanged", update in self._published_paths or None)
        options.setdefault("updates", self._update_kinds.get(round_number))
        return self.start_command("submit", update, site=site, **options)

    def submit_update(self, site: int, update: Path, round_number: int, **options: object) -> Result:
        return self.start_submit(site, update, round_number, **options).wait_for_exit()

    def run_round(
        self,
        updates: Mapping[int, Path],
        /,
        weights: Mapping[int, int] | None = None,
        allow_unchanged: bool = False,
        **options: object,
    ) -> int:
        """Opens a round with `options`, submits every update, and expects all of them to be committed.

        A round of one site commits its update as it is, so tests use it to repeat a model.
        """
        round_number = self.open_round(updates, **options)
        submit_options = {"base": options.get("base")}
        if allow_unchanged or len(updates) == 1:
            submit_options["allow_unchanged"] = True
        submits = [
            self.start_submit(site, path, round_number, weight=weights and weights[site], **submit_options)
            for site, path in updates.items()
        ]
        for submit in submits:
            submit.wait_for_exit().expect_success()
        assert self.wait_for_commit(round_number)["accepted"] == sorted(updates)
        return round_number

    def publish_models(self, model: Path, round_count: int, **options: object) -> int:
        """Commits `model` in `round_count` rounds, and returns the last one. Each may wait for disk space."""
        for _ in range(round_count):
            result = self.run_command(
                "model", "publish", model, leader_timeout="150s", **options
            ).expect_success()
        return result["round"]

    def get_output_path(self, suffix: str = ".npy") -> Path:
        """Returns an unused path in an empty directory."""
        output_directory = tempfile.mkdtemp(prefix=f"{self.directory.name}-", dir=self.directory.parent)
        return Path(output_directory, f"output{suffix}")

    def fetch_round(self, round_number: int, suffix: str = ".npy", site: int | None = None) -> Path:
        output_path = self.get_output_path(suffix)
        fetched = self.run_command("fetch", output_path, site=site, round=round_number).expect_success()
        assert fetched["round"] == round_number
        return output_path

    def get_status(self) -> dict[str, Any]:
        return self.run_command("status").last_line

    def get_leader(self) -> str:
        return wait_until(self.get_status, "leader", lambda status: status.get("leader"))["leader"]

    def wait_until_healthy(self) -> None:
        """Waits until every node is up and every retained slice has two copies."""
        wait_until(self.get_status, "healthy cluster", lambda status: status.get("healthy"))

    def wait_for_third_copies(self) -> dict[str, Any]:
        """Returns the status once every retained slice has as many copies as the settings ask for."""
        return wait_until(
            self.get_status,
            "third copies",
            lambda status: status.get("healthy") and status["missing_third_copy_round_count"] == 0,
        )

    # Nodes

    def list_nodes(self, role: str = "") -> list[str]:
        return sorted(path.name for path in self.directory.glob(f"nodes/{role}*"))

    def get_data_directory(self, node: str) -> Path:
        return self.directory / "nodes" / node / "data"

    def get_pid(self, node: str) -> int | None:
        """Returns the process ID of `node`, or None if it is not running."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, psutil.NoSuchProcess, ValueError):
            pid = int(self._get_pid_path(node).read_text())
            # An exiting process can still hold its port and its data directory.
            if self._is_node_process(node, pid) or _is_exiting(pid):
                return pid
        return None

    def _get_pid_path(self, node: str) -> Path:
        return self.directory / "nodes" / node / "pid"

    def _is_node_process(self, node: str, pid: int) -> bool:
        """A node's standard input is its `pid` file. Any process or thread can reuse a dead node's ID."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
            return self._get_pid_path(node).samefile(f"/proc/{pid}/fd/0")
        return False

    def get_listen_ports(self, node: str) -> list[int]:
        return [socket.local_port for socket in list_sockets(self.get_pid(node)) if socket.is_listening]

    def signal_node(self, node: str, signal_number: int) -> None:
        if (pid := self.get_pid(node)) and self._is_node_process(node, pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def kill_nodes(self, *nodes: str) -> None:
        """Sends SIGKILL and waits until the processes have released their files and ports."""
        processes = []
        for pid in filter(None, map(self.get_pid, nodes)):
            with contextlib.suppress(psutil.NoSuchProcess):
                processes.append(psutil.Process(pid))
        for node in nodes:
            self.signal_node(node, signal.SIGKILL)
        wait_until(lambda: all(map(_has_exited, processes)), f"exit of {nodes}")

    def start_nodes(self, *nodes: str, failpoints: str | None = None) -> None:
        """Starts those of `nodes` that are not running, all at once, and waits until they are ready."""
        for process in self.spawn_nodes(nodes, failpoints):
            process.wait_for_exit().expect_success()

    def spawn_nodes(self, nodes: Sequence[str], failpoints: str | None = None) -> list[Process]:
        environment = {"FAILPOINTS": failpoints} if failpoints else None
        return [
            self.spawn("local", "start", self.directory, "--node", node, name=node, environment=environment)
            for node in nodes
        ]

    def control_clocks(self, *names: str) -> None:
        """Makes the processes `names` follow `self.clocks`, and restarts the nodes among them."""
        for name in names:
            self.clocks.set_offset(name, 0)
        nodes = [name for name in names if name in self.list_nodes()]
        self.kill_nodes(*nodes)
        self.start_nodes(*nodes)

    def wipe_disk(self, node: str) -> None:
        """Kills `node` and empties its data directory."""
        self.kill_nodes(node)
        shutil.rmtree(self.get_data_directory(node))
        self.get_data_directory(node).mkdir()

    def cut_off(self, node: str, direction: Direction = "both") -> None:
        self.network.cut_off(node, self.get_listen_ports(node), direction)


def _is_exiting(pid: int) -> bool:
    flags = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[6])
    return bool(flags & PF_EXITING) and not _has_exited(psutil.Process(pid))


def _has_exited(process: psutil.Process) -> bool:
    """`is_running` compares the start time, so it is false once another process or thread has the ID."""
    try:
        return not process.is_running() or (
            process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
        )
    except psutil.NoSuchProcess:
        return True
