"""Drives one cluster through faulted rounds, with readers running throughout."""

import json
import random
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from tests.faults.cache_faults import run_faulty_cache
from tests.faults.history import (
    Cutoff,
    HistoryWriter,
    Incident,
    Machine,
    MachineFault,
    MemoryPeak,
    Settings,
    StoredCopies,
)
from tests.faults.machine_faults import (
    BASIC_KINDS,
    FAILURE_KINDS,
    HOLDER_OUTAGE,
    LOST_DISKS,
    PARTIAL_RESTORE,
    FaultInjector,
    FaultPlan,
)
from tests.faults.observations import ObservationChecker
from tests.faults.recorder import Recorder
from tests.faults.setting_changes import SettingChanger
from tests.faults.sites import (
    ON_TIME_WEIGHTS,
    RoundEvents,
    SitePlan,
    choose_site_plans,
    freeze_region,
    make_site_late,
    run_site,
)
from tests.faults.status_audit import check_status_against_files
from tests.faults.stored_sums import list_copies, list_leftover_files
from tests.faults.training import Trainer
from tests.support.cluster import Cluster
from tests.support.command import FAILPOINTS_BINARY, wait_until
from tests.support.memory import MemoryMonitor
from tests.support.narrowing import NARROW_DTYPES
from tests.support.network import can_isolate_network

# The numeric order of these IDs differs from their order as text.
SITES = [1, 2, 3, 9, 10, 11, 100, 2**40]
MIN_SITES = 2
AGGREGATORS_PER_HOST = 2
KEEP_ROUNDS = 4
MEMORY_LIMIT_BYTES = 256_000_000
OPERATOR_ABORT_PROBABILITY = 0.03
LEADER_PAUSE_PROBABILITY = 0.3
TIMED_CUTOFF_PROBABILITY = 0.2
NEAR_DEADLINE_MS = 8000
RESTORE_KINDS = ("rollback", PARTIAL_RESTORE)


@dataclass(frozen=True)
class Options:
    """The seed fixes the cluster's shape, the updates and the faults, but not the processes' timing.

    The seed chooses one of `slice_counts`, where None is the default count. The first aggregators get
    `ingress_rates` as their `max_ingress`. `failpoints` are enabled in every process. With `is_basic`, every
    round waits for its offers, and has no leader pause and no failpoint other than at a durable step.
    With `host_count`, each host has two aggregators, which fail together. `has_training` adds optimizers,
    rollbacks, model changes and revocations, which a partial restore needs. With `overtime_seconds`,
    the cutoff and the deadline are `NEAR_DEADLINE_MS` after the opening.
    With `has_late_site`, each round has a site that only that deadline can drop.
    With `has_site_outage`, 45% of the sites freeze together in each round.
    With `has_cache`, readers are offered an HTTP cache that has faults of its own.
    With `has_narrow_dtypes`, each round draws its update and result dtypes.
    With `has_setting_changes`, the operator changes `copies` and attaches a metric during each round's fault.
    With `checks_observations`, the logged measurements of all rounds are checked after each round.
    """

    seed: int
    round_count: int
    element_count: int = 1_000_003
    upload_seconds: float = 1.5
    site_timeout_seconds: int = 10
    kinds: tuple[str, ...] | None = None
    slice_counts: tuple[int | None, ...] = (None, 3, 7, 16)
    memory_limit_bytes: int = MEMORY_LIMIT_BYTES
    ingress_rates: tuple[str, ...] = ()
    failpoints: str | None = None
    is_basic: bool = False
    host_count: int | None = None
    has_training: bool = False
    overtime_seconds: int | None = None
    has_late_site: bool = False
    has_site_outage: bool = False
    has_cache: bool = False
    has_narrow_dtypes: bool = False
    has_setting_changes: bool = False
    checks_observations: bool = False
    copy_count: int | None = None

    def list_kinds(self) -> list[str]:
        kinds = self.kinds or (BASIC_KINDS if self.is_basic else FAILURE_KINDS)
        return [kind for kind in kinds if self.has_training or kind != PARTIAL_RESTORE]


def record_history(directory: Path, options: Options) -> Path:
    """Runs the rounds in `directory`, where the node logs stay, and returns the history's path."""
    directory.mkdir(parents=True)
    cluster = Cluster(directory / "cluster", FAILPOINTS_BINARY, isolated=can_isolate_network())
    history = HistoryWriter(directory / "history.jsonl")
    timeout_seconds = min(filter(None, [options.site_timeout_seconds, options.overtime_seconds]))
    history.add_record(
        Settings(options.element_count, options.memory_limit_bytes, timeout_seconds, KEEP_ROUNDS)
    )
    try:
        _Harness(cluster, history, options).run_rounds()
    finally:
        cluster.close()
    return history.path


def choose_dtypes(generator: random.Random, options: dict) -> dict[str, object]:
    """Adds dtypes to a round's `options`. Only deltas can be narrow."""
    options = dict(options)
    if options.get("step", options).get("updates") == "deltas":
        options["update_dtype"] = generator.choice(NARROW_DTYPES)
    return options | {"result_dtype": generator.choice(["bf16", "bf16", "f32"])}


class _Harness:
    def __init__(self, cluster: Cluster, history: HistoryWriter, options: Options):
        self.cluster = cluster
        self.history = history
        self.options = options
        self.recorder = Recorder(cluster, history, options.element_count)
        self.injector = FaultInjector(cluster, history, options.list_kinds(), SITES)
        self.committed_rounds: list[int] = []
        self.trainer = Trainer(self.recorder, self.committed_rounds)
        self.setting_changer = SettingChanger(cluster)
        self.observation_checker = ObservationChecker(cluster)
        self.stopping = threading.Event()
        self.has_incident = False

    def start_thread(self, function: Callable[..., None], *arguments: object) -> threading.Thread:
        thread = threading.Thread(target=self.run_task, args=(function, *arguments), daemon=True)
        thread.start()
        return thread

    def run_task(self, function: Callable[..., None], *arguments: object) -> None:
        """Records an exception, such as a timeout, as an incident that ends the run."""
        try:
            function(*arguments)
        except Exception:
            self.history.add_record(Incident(traceback.format_exc(limit=-4), time.time()))
            self.has_incident = True
            self.stopping.set()

    def run_rounds(self) -> None:
        self.create_cluster()
        readers = [self.start_thread(self.read_rounds, reader_index) for reader_index in range(2)]
        if self.options.has_cache:
            readers.append(
                self.start_thread(run_faulty_cache, self.cluster, self.options.seed, self.stopping)
            )
        with MemoryMonitor(self.cluster) as monitor:
            for round_index in range(self.options.round_count):
                if not self.stopping.is_set():
                    self.run_task(self.run_round, random.Random(f"{self.options.seed}/{round_index}"))
        self.stopping.set()
        for reader in readers:
            reader.join()
        if not self.has_incident and not self.injector.has_planted_bug():
            self.run_task(self.wait_for_cleanup)
            self.run_task(self.read_rounds_without_each_machine)
        self.injector.record_panics()
        for node, peak_bytes in monitor.peak_bytes.items():
            self.history.add_record(MemoryPeak(node, peak_bytes))

    def create_cluster(self) -> None:
        """Odd seeds run with the spool, and even seeds without."""
        generator = random.Random(self.options.seed)
        model_path = self.history.path.with_name("model.f32")
        np.zeros(self.options.element_count, np.float32).tofile(model_path)
        if self.options.failpoints:
            self.cluster.environment["FAILPOINTS"] = self.options.failpoints
        host_count = self.options.host_count
        may_lose_two = self.options.has_training or {HOLDER_OUTAGE, LOST_DISKS} & {*self.options.list_kinds()}
        self.cluster.create(
            model_path,
            SITES,
            aggregators=AGGREGATORS_PER_HOST * host_count
            if host_count
            else generator.choice([4, 5] if may_lose_two else [3, 4, 5]),
            aggregators_per_domain=AGGREGATORS_PER_HOST if host_count else None,
            coordinators=generator.choice([3, 3, 5]),
            slices=generator.choice(self.options.slice_counts),
            spool_limit="1GB" if self.options.seed % 2 else "0B",
            memory_limit=f"{self.options.memory_limit_bytes}B",
            site_timeout=f"{self.options.site_timeout_seconds}s",
            keep_rounds=KEEP_ROUNDS,
            copies=self.options.copy_count,
        )
        model_path.unlink()
        for index in range(host_count or 0):
            nodes = self.cluster.list_nodes("aggregator")[index * AGGREGATORS_PER_HOST :][
                :AGGREGATORS_PER_HOST
            ]
            self.history.add_record(Machine(f"host-{index}", nodes))
            self.injector.hosts.append(nodes)
        for node, rate in zip(
            self.cluster.list_nodes("aggregator"), self.options.ingress_rates, strict=False
        ):
            config_path = self.cluster.directory / "nodes" / node / "config.toml"
            config_path.write_text(f'max_ingress = "{rate}"\n{config_path.read_text()}')
            self.cluster.kill_nodes(node)
            self.cluster.start_nodes(node)

    def read_rounds(self, reader_index: int) -> None:
        """Reader 0 downloads the latest round. Reader 1 downloads recent rounds slowly, across commits."""
        generator = random.Random(f"{self.options.seed}/reader")
        while not self.stopping.wait(0.2):
            if reader_index == 0:
                self.recorder.fetch_round(SITES[0], None)
            else:
                round_number = max(1, self.recorder.last_round - generator.randrange(KEEP_ROUNDS + 1))
                self.recorder.fetch_round(
                    SITES[1], round_number, max_rate=f"{2 * self.options.element_count}B/s"
                )

    def run_round(self, generator: random.Random) -> None:
        site_plans = choose_site_plans(generator, SITES, self.options.upload_seconds)
        pass_size = generator.choice([1, 2, 3, None])
        is_aborted = generator.random() < OPERATOR_ABORT_PROBABILITY
        is_basic = self.options.is_basic
        fault = self.injector.choose_fault(generator, self.options.upload_seconds, is_basic)
        pauses_leader = (
            not is_basic
            and generator.random() < LEADER_PAUSE_PROBABILITY
            and self.injector.affects_only_aggregators(fault)
        )
        pause_delay_seconds = generator.uniform(0, 2 * self.options.upload_seconds)
        is_cutoff_timed = not is_basic and generator.random() < TIMED_CUTOFF_PROBABILITY
        cutoff_ms = (
            int(1000 * generator.uniform(1, 2) * self.options.upload_seconds) if is_cutoff_timed else 600_000
        )
        if self.options.has_late_site:
            make_site_late(generator, site_plans)
        if self.options.has_site_outage:
            freeze_region(generator, site_plans)
        limits = {"deadline": "20m"}
        if self.options.overtime_seconds:
            is_cutoff_timed, cutoff_ms = True, NEAR_DEADLINE_MS
            limits = {"deadline": f"{cutoff_ms}ms", "max_overtime": f"{self.options.overtime_seconds}s"}
        with self.history.path.with_name("plans.log").open("a") as file:
            behaviours = {plan.site: plan.behaviour for plan in site_plans}
            print(
                time.time(),
                self.recorder.last_round + 1,
                f"{pass_size=} {cutoff_ms=}",
                fault,
                behaviours,
                file=file,
            )

        round_options = self.prepare_round(generator, fault)
        previous_number, open_start = self.recorder.last_round, time.time()
        number = self.recorder.open_round(
            SITES, MIN_SITES, cutoff=f"{cutoff_ms}ms", pass_size=pass_size, **limits, **round_options
        )
        timed_cutoff = Cutoff(number, open_start + cutoff_ms / 1000, time.time() + cutoff_ms / 1000)
        events = RoundEvents()
        sites = {
            plan: self.start_thread(run_site, self.recorder, number, plan, events) for plan in site_plans
        }
        threads = [*sites.values(), self.start_thread(self.run_fault, fault, events)]
        if self.options.has_setting_changes:
            change = self.setting_changer.change_copy_count
            threads.append(self.start_thread(change, generator, self.options.upload_seconds))
            attach = self.setting_changer.attach_metric
            threads.extend(self.start_thread(attach, last, number) for last in self.committed_rounds[-1:])
        if pauses_leader:
            threads.append(self.start_thread(self.injector.pause_leader, pause_delay_seconds))
        try:
            if is_cutoff_timed:
                self.wait_for_cutoff(timed_cutoff, events)
            else:
                self.cut_off_after_offers(number, sites, events)
            events.cutoff_done.set()
            if is_aborted:
                self.recorder.abort_round(number)
            self.recorder.wait_for_outcome(number)
            if fault.kind == "kill-after-commit":
                self.injector.inject_fault(fault)
            self.record_copies(number)
            events.ended.set()
            if self.recorder.show_round(number).state == "committed":
                self.committed_rounds.append(number)
            self.recorder.fetch_round(SITES[2], number)
        except TimeoutError:
            self.save_diagnostics(number)
            raise
        finally:
            for event in vars(events).values():
                event.set()
            for thread in threads:
                thread.join()
            self.injector.finish_fault(fault)
        for round_number in self.committed_rounds[-KEEP_ROUNDS:]:
            self.record_copies(round_number)
        for round_number in filter(None, (previous_number, number)):
            self.recorder.show_round(round_number)
            self.fetch_versions(round_number)
        self.trainer.record_revoked_access()
        if self.options.has_setting_changes:
            self.setting_changer.check_copy_count()
            self.setting_changer.check_evaluations()
        if self.options.checks_observations:
            self.observation_checker.check_measurements(has_restored=fault.kind in RESTORE_KINDS)
        self.wait_for_cleanup()
        if not self.injector.has_planted_bug():
            check_status_against_files(self.cluster)

    def prepare_round(self, generator: random.Random, fault: FaultPlan) -> dict[str, object]:
        """Returns further options. A restore loses the operator's changes, and other faults follow them."""
        is_restore, options = fault.kind in RESTORE_KINDS, {}
        if is_restore:
            self.injector.prepare_fault(fault)
        if fault.kind == PARTIAL_RESTORE:
            options = self.trainer.lose_changes(generator)
        elif self.options.has_training:
            options = self.trainer.prepare_round(generator)
        if self.options.has_narrow_dtypes:
            options = choose_dtypes(
                generator, options if self.options.has_training else {"updates": "deltas"}
            )
        if not is_restore:
            self.injector.prepare_fault(fault)
        return options

    def fetch_versions(self, round_number: int) -> None:
        self.recorder.fetch_round(SITES[2], round_number)
        if self.options.has_narrow_dtypes:
            self.recorder.fetch_round(SITES[2], round_number, dtype="f32")

    def record_copies(self, round_number: int) -> None:
        start = time.time()
        copies = list_copies(self.cluster, round_number)
        self.history.add_record(StoredCopies(round_number, copies, start, time.time()))

    def wait_for_cleanup(self) -> None:
        """Waits until the aggregators' disks hold only the results of the rounds that are not deleted."""

        def list_current_leftovers() -> list[str]:
            rounds = self.cluster.run_command("round", "list").expect_success()["rounds"]
            kept_rounds = {shown["round"] for shown in rounds if not shown["is_deleted"]}
            return list_leftover_files(
                self.cluster, kept_rounds & set(self.committed_rounds), has_readers=not self.stopping.is_set()
            )

        wait_until(list_current_leftovers, "deletion of leftover files", lambda paths: not paths)

    def read_rounds_without_each_machine(self) -> None:
        for nodes in self.injector.hosts or [[node] for node in self.cluster.list_nodes("aggregator")]:
            self.cluster.kill_nodes(*nodes)
            start = time.time()
            for round_number in self.committed_rounds[-KEEP_ROUNDS:]:
                self.fetch_versions(round_number)
            self.history.add_record(MachineFault("extra:final-read", nodes, "intact", start, time.time()))
            self.cluster.start_nodes(*nodes)

    def wait_for_cutoff(self, cutoff: Cutoff, events: RoundEvents) -> None:
        self.history.add_record(cutoff)
        time.sleep(max(0, cutoff.start - time.time()))
        events.cutoff_starting.set()
        time.sleep(max(0, cutoff.end - time.time()))

    def cut_off_after_offers(
        self, round_number: int, sites: dict[SitePlan, threading.Thread], events: RoundEvents
    ) -> None:
        on_time_sites = {
            plan.site: thread for plan, thread in sites.items() if plan.behaviour in ON_TIME_WEIGHTS
        }

        def list_missing_sites() -> list[int]:
            offered = self.recorder.show_round(round_number).offered
            return [
                site for site, thread in on_time_sites.items() if site not in offered and thread.is_alive()
            ]

        wait_until(list_missing_sites, "offers", lambda missing_sites: not missing_sites)
        events.cutoff_starting.set()
        if len(on_time_sites) < len(sites):
            self.recorder.cut_off_round(round_number)

    def run_fault(self, fault: FaultPlan, events: RoundEvents) -> None:
        if fault.kind == "failpoint":
            while self.cluster.get_pid(fault.node) and not events.downloaded.wait(0.05):
                pass
        elif fault.kind == PARTIAL_RESTORE:
            events.downloaded.wait()
            self.trainer.recover_changes()
        elif fault.kind != "kill-after-commit":
            events.ended.wait(fault.delay_seconds)
            self.injector.inject_fault(fault)
        self.injector.sustain_fault(fault, events.downloaded)
        self.injector.heal_fault(fault)

    def save_diagnostics(self, round_number: int) -> None:
        commands = [("status",), ("round", "explain", round_number)]
        answers = [self.cluster.run_command(*command).last_line for command in commands]
        self.history.path.with_name("diagnostics.json").write_text(json.dumps(answers, indent=1))
