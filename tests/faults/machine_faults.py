"""Chooses and injects the machine fault of one round."""

import os
import random
import re
import signal
import threading
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

from tests.faults.history import HistoryWriter, Incident, MachineFault, Repair
from tests.faults.stored_sums import list_holder_pairs, parse_result_slices
from tests.support.clocks import find_faketime
from tests.support.cluster import Cluster, format_options
from tests.support.command import Process, wait_until
from tests.support.disks import FlippedBit, flip_bits, restore_disk, save_disk
from tests.support.duplicates import start_duplicate
from tests.support.network import DIRECTIONS, can_isolate_network
from tests.support.recovery import restore_coordinators, retry_recover, save_coordinators

# Relative frequencies. Every kind but "cluster-restart" affects one machine.
_FAILURE_WEIGHTS = {
    "kill": 3,
    "pause": 3,
    "repeated-pause": 2,
    "partition": 5,
    "site-partition": 2,
    "peer-partition": 2,
    "reset": 2,
    "replace": 2,
    "wipe": 3,
    "restore": 3,
    "flip": 2,
    "flip-and-restart": 2,
    "failpoint": 6,
    "kill-after-commit": 2,
    "cluster-restart": 1,
}
FAILURE_KINDS = tuple(_FAILURE_WEIGHTS)
BASIC_KINDS = (
    "kill",
    "pause",
    "partition",
    "wipe",
    "restore",
    "flip",
    "flip-and-restart",
    "failpoint",
    "kill-after-commit",
    "cluster-restart",
)
# The machine keeps running and answering.
DEGRADATION_KINDS = ("slow-link", "hung-disk", "clock-step")
# A second process with a node's identity, a change of the voters, and old disks for all coordinators.
MEMBERSHIP_KINDS = ("duplicate", "replace-coordinator", "rollback")
# All coordinators get old disks, and the aggregators with the later state return only after the round.
PARTIAL_RESTORE = "partial-restore"
# Both holders of an accepted slice stop, or all coordinators restart with old `clock` files.
HOLDER_OUTAGE, STALE_CLOCKS = "holder-outage", "stale-clocks"
# Two aggregators lose their disks at once, or the leader and the aggregators of one host freeze.
LOST_DISKS, LOST_ZONE = "lost-disks", "lost-zone"
_CORRELATED_KINDS = (HOLDER_OUTAGE, STALE_CLOCKS, LOST_DISKS, LOST_ZONE)
ALL_KIND_WEIGHTS = _FAILURE_WEIGHTS | dict.fromkeys(
    [*DEGRADATION_KINDS, *MEMBERSHIP_KINDS, PARTIAL_RESTORE, *_CORRELATED_KINDS], 2
)
_DISK_EFFECTS = {
    **dict.fromkeys(["wipe", "restore", "replace", "replace-coordinator", LOST_DISKS], "lost"),
    **dict.fromkeys(["flip", "flip-and-restart"], "corrupt"),
}
_LEADER_PAUSE_SECONDS = 3
# Longer than a round waits for the holders, at the harness's default site timeout.
_HOLDER_OUTAGE_SECONDS = 30
_PARTITION_KINDS = ("partition", "site-partition", "peer-partition")
_NETWORK_KINDS = (*_PARTITION_KINDS, "reset", "slow-link")
_FAILPOINT_KINDS = ("failpoint", "hung-disk")
_AGGREGATOR_KINDS = ("flip", "kill-after-commit", "peer-partition", "replace", LOST_DISKS, LOST_ZONE)
# These affect every aggregator of a host.
HOST_KINDS = ("kill", "pause", "wipe", "kill-after-commit")
_DETAILS = {
    "partition": DIRECTIONS,
    "site-partition": ("sites", "sites and operator"),
    # The aggregator cannot dial the others, they cannot dial it, or it is cut off from one of them.
    "peer-partition": ("dial", "accept", "one peer"),
    "replace": ("drained", "lost"),
    # In Mbit/s.
    "slow-link": ("5", "20"),
    # In seconds.
    "clock-step": ("-3600", "-20", "20", "3600"),
    "replace-coordinator": ("running", "lost"),
    "duplicate": ("copied disk", "empty disk", "copied disk, original paused"),
}

# The failpoints around each durable step, by role. "panic" crashes the node; "return" is an I/O error.
_DISK_STEPS = ["write", "fsync", "before-rename", "after-rename", "before-report"]
_LOG_STEPS = ["before-log-sync", "after-log-sync", "before-reply", "before-accept", "after-accept"]
FAILPOINTS = {
    "aggregator": [
        *((f"aggregator-{step}", action) for step in _DISK_STEPS for action in ("panic", "return")),
        ("aggregator-before-copy-seal", "panic"),
    ],
    "coordinator": [
        *((f"coordinator-{step}", "panic") for step in _LOG_STEPS),
        ("coordinator-before-log-sync", "return"),
    ],
}
# Slow disks, unreadable files, and failures of a copy.
_OTHER_FAILPOINTS = {
    "aggregator": [
        ("aggregator-write", "sleep(100)"),
        ("aggregator-fsync", "sleep(700)"),
        ("aggregator-scrub-read", "return"),
        ("aggregator-forward", "panic"),
        ("aggregator-forward", "return"),
        ("aggregator-corrupt-copy", "return"),
    ],
    "coordinator": [("coordinator-before-log-sync", "sleep(200)")],
}


@dataclass(frozen=True)
class FaultPlan:
    """`duration_seconds` is None if the machine stays down until the round has been downloaded."""

    kind: str
    node: str
    detail: str
    delay_seconds: float
    duration_seconds: float | None
    seed: int


def is_kind_supported(kind: str) -> bool:
    """Returns whether this machine has the programs and permissions that the fault needs."""
    return can_isolate_network() if kind in _NETWORK_KINDS else kind != "clock-step" or bool(find_faketime())


class FaultInjector:
    """For each round, call the `_fault` methods in order: choose, prepare, inject, sustain, heal, finish."""

    def __init__(self, cluster: Cluster, history: HistoryWriter, kinds: list[str], sites: list[int]):
        self.cluster = cluster
        self.history = history
        self.kinds = list(filter(is_kind_supported, kinds))
        self.sites = sites
        # The aggregators of each host that has several.
        self.hosts: list[list[str]] = []
        self._snapshots: dict[str, Path] = {}
        self._coordinator_snapshots: dict[str, Path] = {}
        self._duplicate: Process | None = None
        self._correlated_nodes: list[str] = []
        self._third_copies_time: float | None = None
        self._clock_files: dict[str, bytes] = {}
        self._corrupt_node = ""
        self._flipped_bits: list[FlippedBit] = []
        self._damaged_paths: list[Path] = []
        self._start: float | None = None
        self._has_crashed = False

    def choose_fault(self, generator: random.Random, upload_seconds: float, is_basic: bool) -> FaultPlan:
        """With `is_basic`, a failpoint is a crash or an error at a durable step."""
        (kind,) = generator.choices(self.kinds, [ALL_KIND_WEIGHTS[kind] for kind in self.kinds])
        is_aggregator = generator.random() < 0.6 or kind in _AGGREGATOR_KINDS
        role = "aggregator" if is_aggregator and kind != "replace-coordinator" else "coordinator"
        node = generator.choice(self.cluster.list_nodes(role))
        if role == "coordinator" and generator.random() < 0.5:
            node = self.cluster.get_leader()
        elif role == "aggregator" and kind in _DISK_EFFECTS and self._flipped_bits:
            # Unrepaired corruption is a failure in progress, so damage to another disk would be a second one.
            node = self._corrupt_node
        self._flipped_bits = [bit for bit in self._flipped_bits if bit.is_present()]
        detail = ""
        if kind in _DETAILS:
            detail = generator.choice(_DETAILS[kind])
        elif kind == "failpoint":
            name, action = generator.choice(FAILPOINTS[role] + ([] if is_basic else _OTHER_FAILPOINTS[role]))
            skip_count = generator.choice([0, 1] if name.endswith("accept") else [0, 1, 2, 5, 12])
            detail = f"{name}={skip_count}*off->{generator.choice([1, 3, 1000])}*{action}"
        elif kind == "hung-disk":
            steps = ["write", "fsync"] if role == "aggregator" else ["before-log-sync"]
            detail = f"{role}-{generator.choice(steps)}={generator.choice([5, 12])}*off->pause"
        duration_seconds = generator.choice([generator.uniform(0, 0.5), generator.uniform(0.5, 8), None])
        if kind in ("cluster-restart", STALE_CLOCKS):
            duration_seconds = generator.uniform(0, 3)
        elif kind == HOLDER_OUTAGE:
            duration_seconds = _HOLDER_OUTAGE_SECONDS
        elif kind in ("kill-after-commit", "rollback", PARTIAL_RESTORE, LOST_ZONE):
            duration_seconds = None
        elif len(self.hosts) == 2 and duration_seconds is None:
            # No round commits while one of two hosts is down.
            duration_seconds = generator.uniform(4, 8)
        delay_seconds = generator.uniform(0, 1.3 * upload_seconds)
        return FaultPlan(kind, node, detail, delay_seconds, duration_seconds, generator.getrandbits(32))

    def prepare_fault(self, plan: FaultPlan) -> None:
        """Does what must precede the round's opening."""
        self._start, self._has_crashed, self._damaged_paths = None, False, []
        if plan.kind == "restore" and (plan.node not in self._snapshots or plan.seed % 2):
            self._snapshots[plan.node] = save_disk(self.cluster, plan.node)
        elif plan.kind == "rollback" and (not self._coordinator_snapshots or plan.seed % 2):
            self._coordinator_snapshots = save_coordinators(self.cluster)
        elif plan.kind == PARTIAL_RESTORE:
            self._start = time.time()
        elif plan.kind == LOST_DISKS:
            self.cluster.wait_for_third_copies()
            self._third_copies_time = time.time()
            self._correlated_nodes = random.Random(plan.seed).sample(self.cluster.list_nodes("aggregator"), 2)
        elif plan.kind == LOST_ZONE:
            self._correlated_nodes = [*self._find_host_nodes(plan.node), self.cluster.get_leader()]
        elif plan.kind == STALE_CLOCKS and not self._clock_files:
            for node in self._list_affected_nodes(plan):
                self._clock_files[node] = (self.cluster.get_data_directory(node) / "clock").read_bytes()
        elif plan.kind in _FAILPOINT_KINDS:
            self._start = time.time()
            self.cluster.kill_nodes(plan.node)
            # The node may reach its failpoint before it is ready, so the exit code does not matter.
            failpoints = ";".join(filter(None, [self.cluster.environment.get("FAILPOINTS"), plan.detail]))
            self.cluster.spawn_nodes([plan.node], failpoints)[0].wait_for_exit()
        elif plan.kind == "clock-step":
            self._start = time.time()
            self.cluster.control_clocks(plan.node)

    def inject_fault(self, plan: FaultPlan) -> None:
        # The fault's own restart would hide an earlier exit.
        self._restart_exited_nodes(plan)
        self._start = self._start or time.time()
        cluster, node = self.cluster, plan.node
        if plan.kind in ("kill", "kill-after-commit", "flip-and-restart"):
            cluster.kill_nodes(*self._list_affected_nodes(plan))
        elif plan.kind in ("pause", LOST_ZONE):
            self._signal_nodes(plan, signal.SIGSTOP)
        elif plan.kind == "partition":
            cluster.cut_off(node, plan.detail)
        elif plan.kind == "slow-link":
            cluster.network.limit_ingress(cluster.get_listen_ports(node), int(plan.detail))
        elif plan.kind == "clock-step":
            # The offset stays, so that later leaders have skewed clocks.
            cluster.clocks.set_offset(node, int(plan.detail))
            if node.startswith("coordinator"):
                self.pause_leader(0)
        elif plan.kind == "site-partition":
            clients = [f"site-{site}" for site in self.sites] + ["operator"] * ("operator" in plan.detail)
            self._cut_links(clients, [node])
        elif plan.kind == "peer-partition":
            self._cut_off_from_peers(plan)
        elif plan.kind in ("wipe", LOST_DISKS) or plan.detail == "lost":
            cluster.kill_nodes(*self._list_affected_nodes(plan))
            for wiped_node in self._list_affected_nodes(plan):
                self._record_lost_disk(wiped_node)
                cluster.wipe_disk(wiped_node)
        elif plan.kind == "restore":
            self._record_lost_disk(node)
            restore_disk(cluster, node, self._snapshots[node])
        elif plan.kind == "duplicate":
            snapshot_directory = save_disk(cluster, node) if "copied" in plan.detail else None
            self._duplicate = start_duplicate(cluster, node, snapshot_directory)
            if "paused" in plan.detail:
                self._signal_nodes(plan, signal.SIGSTOP)
        elif plan.kind == "cluster-restart":
            cluster.kill_nodes(*cluster.list_nodes())
        elif plan.kind == HOLDER_OUTAGE:
            self._correlated_nodes = self._wait_for_holders()
            cluster.kill_nodes(*self._correlated_nodes)
        elif plan.kind == STALE_CLOCKS:
            cluster.kill_nodes(*self._list_affected_nodes(plan))
            for coordinator in self._clock_files.keys() & self._list_affected_nodes(plan):
                (cluster.get_data_directory(coordinator) / "clock").write_bytes(
                    self._clock_files[coordinator]
                )
        if _DISK_EFFECTS.get(plan.kind) == "corrupt":
            generator = random.Random(plan.seed)
            bits = flip_bits(cluster.get_data_directory(node), generator, generator.choice([0.0, 0.5, 1.0]))
            self._damaged_paths += [bit.path for bit in bits]
            if node.startswith("aggregator"):
                self._corrupt_node, self._flipped_bits = node, self._flipped_bits + bits

    def sustain_fault(self, plan: FaultPlan, downloaded: threading.Event) -> None:
        """Waits for the fault's duration or for `downloaded`, and meanwhile repeats a pause or a reset."""
        if plan.kind not in ("repeated-pause", "reset"):
            downloaded.wait(plan.duration_seconds)
            return
        generator = random.Random(plan.seed)
        end = time.monotonic() + (plan.duration_seconds or 15)
        while not downloaded.is_set() and time.monotonic() < end:
            if plan.kind == "reset":
                self.cluster.network.reset_connections(self.cluster.get_listen_ports(plan.node))
            else:
                self.cluster.signal_node(plan.node, signal.SIGSTOP)
                downloaded.wait(generator.uniform(0.1, 2.5))
                self.cluster.signal_node(plan.node, signal.SIGCONT)
            downloaded.wait(generator.uniform(0.02, 0.5))

    def heal_fault(self, plan: FaultPlan) -> None:
        if plan.kind in ("pause", LOST_ZONE):
            self._signal_nodes(plan, signal.SIGCONT)
        elif plan.kind in _PARTITION_KINDS:
            self.cluster.network.heal_partitions()
        elif plan.kind == "slow-link":
            self.cluster.network.limit_ingress(self.cluster.get_listen_ports(plan.node), None)
        elif plan.kind in ("replace", "replace-coordinator"):
            self._replace_node(plan)
        elif plan.kind == "duplicate":
            self._duplicate.kill()
            self._signal_nodes(plan, signal.SIGCONT)
        elif plan.kind == "rollback":
            restore_coordinators(self.cluster, self._coordinator_snapshots)
            retry_recover(self.cluster)
        elif plan.kind not in ("flip", "repeated-pause", "reset", "clock-step"):
            if plan.kind in _FAILPOINT_KINDS:
                self._has_crashed = self.cluster.get_pid(plan.node) is None
                self.cluster.kill_nodes(plan.node)
            self.cluster.start_nodes(*self._list_affected_nodes(plan))

    def finish_fault(self, plan: FaultPlan) -> None:
        """Waits until the cluster has recovered, and records the fault."""
        try:
            self._restart_exited_nodes(plan)
            # A planted bug may keep the copy count low permanently.
            if not self.has_planted_bug():
                self.cluster.wait_until_healthy()
            if self._corrupt_node and not self._flipped_bits:
                self.history.add_record(Repair(self._corrupt_node, time.time()))
                self._corrupt_node = ""
        finally:
            self.record_fault(plan)

    def has_planted_bug(self) -> bool:
        return "bug-" in self.cluster.environment.get("FAILPOINTS", "")

    def affects_only_aggregators(self, plan: FaultPlan) -> bool:
        return all(node.startswith("aggregator") for node in self._list_affected_nodes(plan))

    def pause_leader(self, delay_seconds: float) -> None:
        """Forces an election during an aggregator's fault, so that a leader without reports handles it."""
        time.sleep(delay_seconds)
        leader, start = self.cluster.get_leader(), time.time()
        self.cluster.signal_node(leader, signal.SIGSTOP)
        time.sleep(_LEADER_PAUSE_SECONDS)
        self.cluster.signal_node(leader, signal.SIGCONT)
        self.history.add_record(MachineFault("extra:leader-pause", [leader], "intact", start, time.time()))

    def record_fault(self, plan: FaultPlan) -> None:
        if self._start is None:
            return
        kind = plan.kind
        if kind in _DETAILS:
            kind = f"{kind}:{plan.detail}"
        elif kind == "failpoint":
            outcome = "error" if "return" in plan.detail else "delay"
            if self._has_crashed or "panic" in plan.detail:
                outcome = "crash" if self._has_crashed else "not reached"
            kind = f"failpoint:{plan.detail.split('=')[0]}:{outcome}"
        disk = _DISK_EFFECTS.get(plan.kind, "intact")
        nodes = self._list_affected_nodes(plan)
        damaged_slices = parse_result_slices(self._damaged_paths)
        self.history.add_record(
            MachineFault(kind, nodes, disk, self._start, time.time(), damaged_slices, self._third_copies_time)
        )
        self._start, self._third_copies_time = None, None

    def record_panics(self) -> None:
        """Finds in the logs the crashes that coincided with an injected kill or a failpoint."""
        for path in self.cluster.directory.glob("*nodes/*/log"):
            for panic in re.findall(r"panicked at.*\n?.*", path.read_text(errors="replace")):
                if "failpoint" not in panic:
                    self.history.add_record(Incident(f"{path.parent.name} {panic}", time.time()))

    def _wait_for_holders(self) -> list[str]:
        """Returns the holders of a slice once the live round has an accepted sum, or none if it ends."""

        def find_holders() -> list[list[str]]:
            live_round = self.cluster.get_status().get("live_round")
            if not live_round:
                return [[]]
            number = live_round["summary"]["round"]
            is_accepted = self.cluster.show_round(number)["accepted"]
            return list_holder_pairs(self.cluster, number) if is_accepted else []

        return wait_until(find_holders, "an accepted sum")[0]

    def _record_lost_disk(self, node: str) -> None:
        """Kills `node`, and lists the sealed sums that the caller is about to destroy."""
        self.cluster.kill_nodes(node)
        directory = self.cluster.get_data_directory(node)
        self._damaged_paths += [*directory.glob("sums/*"), *directory.glob("cold/*/*/*")]

    def _cut_links(self, dialling_names: list[str], nodes: list[str]) -> None:
        ports = [port for node in nodes for port in self.cluster.get_listen_ports(node)]
        for name in dialling_names:
            self.cluster.network.cut_link(name, ports)

    def _cut_off_from_peers(self, plan: FaultPlan) -> None:
        peers = [node for node in self.cluster.list_nodes("aggregator") if node != plan.node]
        if plan.detail == "one peer":
            peers = [random.Random(plan.seed).choice(peers)]
        if plan.detail != "accept":
            self._cut_links([plan.node], peers)
        if plan.detail != "dial":
            self._cut_links(peers, [plan.node])

    def _replace_node(self, plan: FaultPlan) -> None:
        """Follows the operator's steps for a retired or a lost machine."""
        cluster, previous_nodes = self.cluster, self.cluster.list_nodes()
        config = tomllib.loads((cluster.directory / "nodes" / plan.node / "config.toml").read_text())
        limits = {name: config.get(name) for name in ("memory_limit", "spool_limit", "max_ingress")}
        cluster.spawn(
            "node", "add", cluster.directory, *format_options({"role": plan.node.split("-")[0], **limits})
        ).wait_for_exit().expect_success()
        # A partition rule identifies a node by the group ID that it is started with.
        (new_node,) = set(cluster.list_nodes()) - set(previous_nodes)
        cluster.kill_nodes(new_node)
        cluster.start_nodes(new_node)
        if plan.detail == "drained":
            cluster.run_command("node", "drain", plan.node, "--wait").expect_success()
        wait_until(
            lambda: cluster.run_command("node", "remove", plan.node),
            f"removal of {plan.node}",
            lambda result: result.exit_code == 0,
        )
        self._record_lost_disk(plan.node)
        cluster.wipe_disk(plan.node)
        os.renames(cluster.directory / "nodes" / plan.node, cluster.directory / "removed-nodes" / plan.node)
        if plan.node in self._coordinator_snapshots:
            self._coordinator_snapshots = {}
        if plan.node == self._corrupt_node:
            self._flipped_bits = []

    def _restart_exited_nodes(self, plan: FaultPlan) -> None:
        for node in self.cluster.list_nodes():
            if self.cluster.get_pid(node) is None:
                self.history.add_record(Incident(f"{node} exited by itself during {plan}", time.time()))
                self.cluster.start_nodes(node)

    def _signal_nodes(self, plan: FaultPlan, signal_number: int) -> None:
        for node in self._list_affected_nodes(plan):
            self.cluster.signal_node(node, signal_number)

    def _find_host_nodes(self, node: str) -> list[str]:
        return next((nodes for nodes in self.hosts if node in nodes), [node])

    def _list_affected_nodes(self, plan: FaultPlan) -> list[str]:
        if plan.kind in HOST_KINDS:
            return self._find_host_nodes(plan.node)
        if plan.kind in (HOLDER_OUTAGE, LOST_DISKS, LOST_ZONE):
            return self._correlated_nodes
        if plan.kind in ("rollback", STALE_CLOCKS):
            return self.cluster.list_nodes("coordinator")
        return self.cluster.list_nodes() if plan.kind in ("cluster-restart", PARTIAL_RESTORE) else [plan.node]
