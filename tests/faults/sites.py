"""The behaviour of each site in one round, healthy or not."""

import random
import signal
import threading
import time
from contextlib import AbstractContextManager
from dataclasses import dataclass, field, replace

from tests.faults.history import SiteFault
from tests.faults.recorder import Recorder
from tests.support.command import Process, wait_until
from tests.support.disks import flip_bit
from tests.support.workload import WIRE_FRACTION

# The cutoff waits for the offer of a site with one of these behaviours.
ON_TIME_WEIGHTS = {"healthy": 50, "until-accepted": 8, "restart": 8, "pause": 6, "conflict": 4, "corrupt": 1}
_BEHAVIOUR_WEIGHTS = {**ON_TIME_WEIGHTS, "die": 2, "freeze": 1, "absent": 2, "late": 3, "at-cutoff": 3}
HEALTHY_SITE_COUNT = 3
# What `generate_vector` takes on the wire in each narrow dtype, with compression.
MIN_WIRE_FRACTIONS = {"bf16": 0.38, "mxfp8": 0.25, "mxfp4": 0.1}


@dataclass(frozen=True)
class SitePlan:
    site: int
    behaviour: str
    update_seed: int
    weight: int
    start_delay_seconds: float
    upload_seconds: float
    fault_delay_seconds: float
    fault_seconds: float


@dataclass(frozen=True)
class RoundEvents:
    cutoff_starting: threading.Event = field(default_factory=threading.Event)
    cutoff_done: threading.Event = field(default_factory=threading.Event)
    ended: threading.Event = field(default_factory=threading.Event)
    downloaded: threading.Event = field(default_factory=threading.Event)


def choose_site_plans(generator: random.Random, sites: list[int], upload_seconds: float) -> list[SitePlan]:
    healthy_sites = generator.sample(sites, HEALTHY_SITE_COUNT)
    behaviours = generator.choices(list(_BEHAVIOUR_WEIGHTS), list(_BEHAVIOUR_WEIGHTS.values()), k=len(sites))
    return [
        SitePlan(
            site=site,
            behaviour="healthy" if site in healthy_sites else behaviour,
            update_seed=generator.getrandbits(32),
            weight=generator.randint(1, 2 ** generator.choice([0, 4, 10, 12])),
            start_delay_seconds=generator.uniform(0, upload_seconds / 3),
            upload_seconds=generator.uniform(upload_seconds / 4, upload_seconds),
            fault_delay_seconds=generator.uniform(0, upload_seconds),
            fault_seconds=generator.uniform(0, 1.5),
        )
        for site, behaviour in zip(sites, behaviours, strict=True)
    ]


def make_site_late(generator: random.Random, plans: list[SitePlan]) -> None:
    """Gives one site an upload of an hour that is never silent for the site timeout."""
    index, behaviour = generator.randrange(len(plans)), generator.choice(["trickle", "flap"])
    plans[index] = replace(plans[index], behaviour=behaviour, upload_seconds=3600)


def freeze_region(generator: random.Random, plans: list[SitePlan]) -> None:
    """Freezes 45% of the sites, with consecutive IDs, at the same time in their uploads."""
    count = len(plans) * 45 // 100
    start = generator.randrange(len(plans) - count + 1)
    for index in range(start, start + count):
        plans[index] = replace(
            plans[index], behaviour="freeze", start_delay_seconds=0, upload_seconds=3, fault_delay_seconds=1.5
        )


def run_site(recorder: Recorder, round_number: int, plan: SitePlan, events: RoundEvents) -> None:
    behaviour = plan.behaviour

    def submit_update(update_seed: int = plan.update_seed) -> AbstractContextManager[Process]:
        until = "accepted" if behaviour == "until-accepted" else "committed"
        wire_fraction = MIN_WIRE_FRACTIONS.get(recorder.update_dtype, WIRE_FRACTION)
        max_rate = f"{int(wire_fraction * 4 * recorder.element_count / plan.upload_seconds)}B/s"
        return recorder.submit_update(
            round_number, plan.site, update_seed, plan.weight, until, max_rate=max_rate
        )

    def record_fault(start: float, end: float | None) -> None:
        recorder.history.add_record(SiteFault(behaviour, round_number, plan.site, start, end))

    if behaviour == "absent":
        return
    if behaviour == "late":
        events.cutoff_done.wait()
    elif behaviour == "at-cutoff":
        events.cutoff_starting.wait()
    else:
        time.sleep(plan.start_delay_seconds)

    if behaviour in ("trickle", "flap"):
        record_fault(time.time(), None)
    while behaviour == "flap" and not events.ended.wait(plan.fault_seconds):
        with submit_update() as process:
            events.ended.wait(1 + plan.fault_delay_seconds)
            process.kill()
    with submit_update() as process:
        if behaviour in ("conflict", "corrupt"):
            wait_until(lambda: process.get_bytes_sent() or not process.is_running(), "first bytes")
        elif behaviour in ("restart", "die", "pause", "freeze"):
            time.sleep(plan.fault_delay_seconds)
        fault_start = time.time()
        if behaviour == "conflict":
            with submit_update(plan.update_seed + 1):
                pass
        elif behaviour == "corrupt":
            record_fault(fault_start, None)
            flip_bit(recorder.get_update_path(plan.site, plan.update_seed), 4 * recorder.element_count - 4)
        elif behaviour in ("restart", "die"):
            process.kill()
        elif behaviour in ("pause", "freeze"):
            process.send_signal(signal.SIGSTOP)
            events.ended.wait(plan.fault_seconds if behaviour == "pause" else None)
            process.send_signal(signal.SIGCONT)
            record_fault(fault_start, time.time())
    if behaviour == "die":
        record_fault(fault_start, None)
    elif behaviour == "restart":
        time.sleep(plan.fault_seconds)
        with submit_update():
            record_fault(fault_start, time.time())
