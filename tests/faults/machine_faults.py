"""Chooses and injects the machine fault of one round."""

import random
import re
import signal
import time
from dataclasses import dataclass
from pathlib import Path

from tests.faults.history import HistoryWriter, Incident, MachineFault, Repair
from tests.support.cluster import Cluster
from tests.support.disks import FlippedBit, flip_bits, restore_disk, save_disk
from tests.support.network import DIRECTIONS

# Relative frequencies. Every kind but "cluster-restart" affects one machine.
KIND_WEIGHTS = {
    "kill": 3,
    "pause": 3,
    "partition": 5,
    "wipe": 3,
    "restore": 3,
    "flip": 2,
    "flip-and-restart": 2,
    "failpoint": 6,
    "kill-after-commit": 2,
    "cluster-restart": 1,
}
_DISK_EFFECTS = {"wipe": "lost", "restore": "lost", "flip": "corrupt", "flip-and-restart": "corrupt"}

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


@dataclass(frozen=True)
class FaultPlan:
    """`duration_seconds` is None if the machine stays down until the round has been downloaded."""

    kind: str
    node: str
    detail: str
    delay_seconds: float
    duration_seconds: float | None
    seed: int


class FaultInjector:
    """For each round, call `choose_fault`, `prepare_fault`, `inject_fault`, `heal_fault`, `finish_fault`."""

    def __init__(self, cluster: Cluster, history: HistoryWriter, kinds: list[str]):
        self.cluster = cluster
        self.history = history
        self.kinds = [kind for kind in kinds if kind != "partition" or cluster.network]
        self._snapshots: dict[str, Path] = {}
        self._corrupt_node = ""
        self._flipped_bits: list[FlippedBit] = []
        self._start: float | None = None
        self._has_crashed = False

    def choose_fault(self, generator: random.Random, upload_seconds: float) -> FaultPlan:
        (kind,) = generator.choices(self.kinds, [KIND_WEIGHTS[kind] for kind in self.kinds])
        is_aggregator = generator.random() < 0.6 or kind in ("flip", "kill-after-commit")
        role = "aggregator" if is_aggregator else "coordinator"
        node = generator.choice(self.cluster.list_nodes(role))
        if role == "coordinator" and generator.random() < 0.5:
            node = self.cluster.get_leader()
        elif role == "aggregator" and kind in _DISK_EFFECTS and self._flipped_bits:
            # Unrepaired corruption is a failure in progress, so damage to another disk would be a second one.
            node = self._corrupt_node
        self._flipped_bits = [bit for bit in self._flipped_bits if bit.is_present()]
        detail = ""
        if kind == "partition":
            detail = generator.choice(DIRECTIONS)
        elif kind == "failpoint":
            name, action = generator.choice(FAILPOINTS[role])
            skip_count = generator.choice([0, 1] if name.endswith("accept") else [0, 1, 2, 5, 12])
            detail = f"{name}={skip_count}*off->{generator.choice([1, 3, 1000])}*{action}"
        duration_seconds = generator.choice([generator.uniform(0, 0.5), generator.uniform(0.5, 8), None])
        if kind == "cluster-restart":
            duration_seconds = generator.uniform(0, 3)
        elif kind == "kill-after-commit":
            duration_seconds = None
        delay_seconds = generator.uniform(0, 1.3 * upload_seconds)
        return FaultPlan(kind, node, detail, delay_seconds, duration_seconds, generator.getrandbits(32))

    def prepare_fault(self, plan: FaultPlan) -> None:
        """Does what must precede the round's opening."""
        self._start, self._has_crashed = None, False
        if plan.kind == "restore" and (plan.node not in self._snapshots or plan.seed % 2):
            self._snapshots[plan.node] = save_disk(self.cluster, plan.node)
        elif plan.kind == "failpoint":
            self._start = time.time()
            self.cluster.kill_nodes(plan.node)
            # The node may reach its failpoint before it is ready, so the exit code does not matter.
            self.cluster.spawn_nodes([plan.node], plan.detail)[0].wait_for_exit()

    def inject_fault(self, plan: FaultPlan) -> None:
        # The fault's own restart would hide an earlier exit.
        self._restart_exited_nodes(plan)
        self._start = self._start or time.time()
        cluster, node = self.cluster, plan.node
        if plan.kind in ("kill", "kill-after-commit", "flip-and-restart"):
            cluster.kill_nodes(node)
        elif plan.kind == "pause":
            cluster.signal_node(node, signal.SIGSTOP)
        elif plan.kind == "partition":
            cluster.cut_off(node, plan.detail)
        elif plan.kind == "wipe":
            cluster.wipe_disk(node)
        elif plan.kind == "restore":
            restore_disk(cluster, node, self._snapshots[node])
        elif plan.kind == "cluster-restart":
            cluster.kill_nodes(*cluster.list_nodes())
        if _DISK_EFFECTS.get(plan.kind) == "corrupt":
            generator = random.Random(plan.seed)
            bits = flip_bits(cluster.get_data_directory(node), generator, generator.choice([0.0, 0.5, 1.0]))
            if node.startswith("aggregator"):
                self._corrupt_node, self._flipped_bits = node, self._flipped_bits + bits

    def heal_fault(self, plan: FaultPlan) -> None:
        if plan.kind == "pause":
            self.cluster.signal_node(plan.node, signal.SIGCONT)
        elif plan.kind == "partition":
            self.cluster.network.heal_partitions()
        elif plan.kind != "flip":
            if plan.kind == "failpoint":
                self._has_crashed = self.cluster.get_pid(plan.node) is None
                self.cluster.kill_nodes(plan.node)
            self.cluster.start_nodes(*self._list_affected_nodes(plan))

    def finish_fault(self, plan: FaultPlan) -> None:
        """Waits until the cluster has recovered, and records the fault."""
        try:
            self._restart_exited_nodes(plan)
            # A planted bug may keep the copy count low for good.
            if "FAILPOINTS" not in self.cluster.environment:
                self.cluster.wait_until_healthy()
            if self._corrupt_node and not self._flipped_bits:
                self.history.add_record(Repair(self._corrupt_node, time.time()))
                self._corrupt_node = ""
        finally:
            self.record_fault(plan)

    def record_fault(self, plan: FaultPlan) -> None:
        if self._start is None:
            return
        kind = plan.kind
        if kind == "partition":
            kind = f"partition:{plan.detail}"
        elif kind == "failpoint":
            outcome = "crash" if self._has_crashed else "error" if "return" in plan.detail else "not reached"
            kind = f"failpoint:{plan.detail.split('=')[0]}:{outcome}"
        disk = _DISK_EFFECTS.get(plan.kind, "intact")
        nodes = self._list_affected_nodes(plan)
        self.history.add_record(MachineFault(kind, nodes, disk, self._start, time.time()))
        self._start = None

    def record_panics(self) -> None:
        """Finds in the logs the crashes that coincided with an injected kill or a failpoint."""
        for node in self.cluster.list_nodes():
            log = (self.cluster.directory / "nodes" / node / "log").read_text(errors="replace")
            for panic in re.findall(r"panicked at.*\n?.*", log):
                if "failpoint" not in panic:
                    self.history.add_record(Incident(f"{node} {panic}", time.time()))

    def _restart_exited_nodes(self, plan: FaultPlan) -> None:
        for node in self.cluster.list_nodes():
            if self.cluster.get_pid(node) is None:
                self.history.add_record(Incident(f"{node} exited by itself during {plan}", time.time()))
                self.cluster.start_nodes(node)

    def _list_affected_nodes(self, plan: FaultPlan) -> list[str]:
        return self.cluster.list_nodes() if plan.kind == "cluster-restart" else [plan.node]
