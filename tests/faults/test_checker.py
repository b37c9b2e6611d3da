"""The checker accepts a correct history, and names the promise that each altered history breaks."""

from dataclasses import replace

import pytest

from tests.faults.checker import check_history
from tests.faults.history import (
    Abort,
    Cutoff,
    Fetch,
    HistoryWriter,
    Incident,
    MachineFault,
    MemoryPeak,
    Observation,
    Open,
    Repair,
    Settings,
    SiteFault,
    StoredCopies,
    Submit,
    compute_digest,
    read_history,
)
from tests.support.reference import compute_mean, generate_vector

ELEMENT_COUNT = 1000


def compute_output(update_seed, order):
    updates = {site: generate_vector([update_seed, site], ELEMENT_COUNT) for site in order}
    return compute_mean(updates, {site: site for site in order}, order)


def compute_output_digest(update_seed, order):
    return compute_digest(compute_output(update_seed, order))


def build_round(number):
    """Returns a round that runs from time 100 x `number` and accepts sites 1 to 3. Site 4 is late."""
    start = 100 * number
    records = {
        "open": Open(number, [1, 2, 3, 4], 2, start, start + 1),
        "cutoff": Cutoff(number, start + 10, start + 11),
        "late": Submit(number, 4, number, 4, "committed", 3, "late", start + 12, start + 13),
        "outcome": Observation(number, "committed", [1, 2, 3], [1, 2, 3], [], start + 21, start + 22),
        "fetch": Fetch(None, number, compute_output_digest(number, [1, 2, 3]), 0, "", start + 30, start + 31),
    }
    for site in (1, 2, 3):
        records[f"submit{site}"] = Submit(
            number, site, number, site, "committed", 0, "", start + 2, start + 20
        )
    return records


FIRST, SECOND = build_round(1), build_round(2)
FAILED_FETCH = Fetch(2, None, None, 5, "unavailable", 240, 241)
LOST_DISKS = MachineFault("lost-disks", ["aggregator-0", "aggregator-1"], "lost", 235, 250)
WITHOUT_SITE_3 = {
    "outcome": replace(SECOND["outcome"], accepted=[1, 2], refused=[{"site": 3, "reason": "dropped_silent"}]),
    "fetch": replace(SECOND["fetch"], digest=compute_output_digest(2, [1, 2])),
    "submit3": replace(SECOND["submit3"], exit_code=3),
}
ABORTED = {
    "outcome": replace(SECOND["outcome"], state="aborted", accepted=[]),
    "fetch": replace(FIRST["fetch"], start=230, end=231),
    **{f"submit{site}": replace(SECOND[f"submit{site}"], exit_code=4) for site in (1, 2, 3)},
}
WITHOUT_HOLDER = {**ABORTED, "outcome": replace(ABORTED["outcome"], abort_reason="no holder of slice 0")}


def build_history(changes):
    return [Settings(ELEMENT_COUNT, 256, 10, 4), *FIRST.values(), *{**SECOND, **changes}.values()]


def replace_output(order):
    return {"fetch": replace(SECOND["fetch"], digest=compute_output_digest(2, order))}


def build_copies(*holders, stale_node=None):
    """`holders` has the nodes of each of round 2's two slices. `stale_node` has round 1's bytes."""
    copies = []
    for index, nodes in enumerate(holders):
        for node in nodes:
            part = compute_output(1 if node == stale_node else 2, [1, 2, 3]).reshape(2, -1)[index]
            copies.append(
                {"node": node, "slice": index, "byte_count": part.nbytes, "digest": compute_digest(part)}
            )
    return {"copies": StoredCopies(2, copies, 223, 224)}


RESTART_OF_SITE_4 = {
    "killed": replace(SECOND["late"], exit_code=-9, start=202, end=203),
    "fault": SiteFault("restart", 2, 4, 203, 204),
}
WIPE = MachineFault("wipe", ["c"], "lost", 215, 225)
CASES = {
    "correct": ({}, set()),
    "arrival order": (replace_output([3, 2, 1]), {"P2"}),
    "double count": (replace_output([1, 2, 2, 3]), {"P2"}),
    "late bytes in the result": (replace_output([1, 2, 3, 4]), {"P2"}),
    "torn read": ({"torn": replace(SECOND["fetch"], digest="0" * 64)}, {"P1"}),
    "stale read": ({"stale": replace(FIRST["fetch"], start=240, end=241)}, {"P1"}),
    "previous round during the commit": ({"previous": replace(FIRST["fetch"], start=219, end=241)}, set()),
    "partial output": ({"partial": replace(FAILED_FETCH, digest="0" * 64)}, {"P1"}),
    "one copy": ({"fetch2": FAILED_FETCH, "fault": MachineFault("kill", ["a"], "intact", 235, 250)}, {"P1"}),
    "two stored copies": (build_copies("ab", "bc"), set()),
    "one stored copy": (build_copies("ab", "b"), {"P1"}),
    "two copies on one disk": (build_copies("ab", "bb"), {"P1"}),
    "last slice not stored": (build_copies("ab"), {"P1"}),
    "wrong stored copy": (build_copies("ab", "bc", stale_node="c"), {"P1"}),
    "one stored copy during a wipe": ({**build_copies("ab", "b"), "fault": WIPE}, set()),
    "second copy on the wiped disk": (
        {**build_copies("ab", "b"), "fault": replace(WIPE, damaged_slices=[[2, 1]])},
        set(),
    ),
    "no second copy on the wiped disk": (
        {**build_copies("ab", "b"), "fault": replace(WIPE, damaged_slices=[[1, 1], [2, 0]])},
        {"P1"},
    ),
    "no stored copy during a wipe": ({**build_copies("ab"), "fault": WIPE}, {"P1"}),
    "one stored copy after a wipe": ({**build_copies("ab", "b"), "fault": replace(WIPE, end=222)}, {"P1"}),
    "one stored copy during a kill": (
        {**build_copies("ab", "b"), "fault": replace(WIPE, disk="intact")},
        {"P1"},
    ),
    "two machines down": (
        {"fetch2": FAILED_FETCH, "fault": MachineFault("kill", ["a", "b"], "intact", 235, 250)},
        set(),
    ),
    "no repair between two wipes": (
        {
            "fetch2": FAILED_FETCH,
            "first": MachineFault("wipe", ["a"], "lost", 232, 233),
            "second": MachineFault("wipe", ["b"], "lost", 235, 236),
        },
        {"P1"},
    ),
    "unnoticed corruption and a wipe": (
        {
            "fetch2": FAILED_FETCH,
            "first": MachineFault("flip", ["a"], "corrupt", 232, 233),
            "second": MachineFault("wipe", ["b"], "lost", 235, 236),
        },
        set(),
    ),
    "repaired corruption and a wipe": (
        {
            "fetch2": FAILED_FETCH,
            "first": MachineFault("flip", ["a"], "corrupt", 232, 233),
            "repair": Repair("a", 234),
            "second": MachineFault("wipe", ["b"], "lost", 235, 236),
        },
        {"P1"},
    ),
    "one machine of each role down": (
        {"fetch2": FAILED_FETCH, "fault": MachineFault("kill", ["a", "coordinator-0"], "intact", 235, 250)},
        {"P1"},
    ),
    "download before the commit": (
        {
            "early": replace(SECOND["fetch"], start=212, end=213),
            "closed": replace(SECOND["outcome"], state="closed", start=214, end=215),
        },
        {"P1"},
    ),
    "accepted twice": (
        {**replace_output([1, 2, 3]), "outcome": replace(SECOND["outcome"], accepted=[1, 2, 3, 3])},
        {"P3"},
    ),
    "dead site dropped without a reason": (
        {
            **WITHOUT_SITE_3,
            "outcome": replace(WITHOUT_SITE_3["outcome"], refused=[]),
            "fault": SiteFault("die", 2, 3, 205, None),
        },
        {"P5"},
    ),
    "frozen site gets no answer": (
        {
            **WITHOUT_SITE_3,
            "submit3": replace(SECOND["submit3"], exit_code=5),
            "fault": SiteFault("freeze", 2, 3, 205, 219),
        },
        {"availability"},
    ),
    "refused before the cutoff": ({"late": replace(SECOND["late"], start=203, end=204)}, {"availability"}),
    "restart across the cutoff": ({**RESTART_OF_SITE_4, "late": replace(SECOND["late"], start=204)}, set()),
    "offer lost across a restart": (
        {
            **RESTART_OF_SITE_4,
            "killed": replace(RESTART_OF_SITE_4["killed"], bytes_sent=1),
            "late": replace(SECOND["late"], start=204),
        },
        {"availability"},
    ),
    "restart refused before the cutoff": (
        {**RESTART_OF_SITE_4, "late": replace(SECOND["late"], start=204, end=205)},
        {"availability"},
    ),
    "late site gets another reason": ({"late": replace(SECOND["late"], message="conflict")}, {"P4"}),
    "outcome changed": ({"again": replace(SECOND["outcome"], state="closed", start=240, end=241)}, {"P1"}),
    "confirmed but missing": ({**WITHOUT_SITE_3, "submit3": SECOND["submit3"]}, {"P3", "availability"}),
    "refused but included": ({"submit3": WITHOUT_SITE_3["submit3"]}, {"P3"}),
    "two updates confirmed": ({"other": replace(SECOND["submit3"], update_seed=7)}, {"P3"}),
    "told of a commit that aborted": (
        {**ABORTED, "submit3": SECOND["submit3"]},
        {"P1", "P3", "availability"},
    ),
    "late site accepted": (
        {
            **replace_output([1, 2, 3, 4]),
            "late": replace(SECOND["late"], exit_code=0),
            "outcome": replace(SECOND["outcome"], offered=[1, 2, 3, 4], accepted=[1, 2, 3, 4]),
        },
        {"P4"},
    ),
    "memory cap": ({"memory": MemoryPeak("a", 257)}, {"P5"}),
    "healthy site dropped": (WITHOUT_SITE_3, {"availability"}),
    "restarted site dropped": (
        {**WITHOUT_SITE_3, "fault": SiteFault("restart", 2, 3, 205, 206)},
        {"availability"},
    ),
    "dead site dropped": ({**WITHOUT_SITE_3, "fault": SiteFault("die", 2, 3, 205, None)}, set()),
    "abort without cause": (ABORTED, {"availability"}),
    "abort for another reason without both holders": (
        {
            **ABORTED,
            "fault": MachineFault("holder-outage", ["aggregator-0", "aggregator-1"], "intact", 201, 225),
        },
        {"availability"},
    ),
    "abort without both holders": (
        {
            **WITHOUT_HOLDER,
            "fault": MachineFault("holder-outage", ["aggregator-0", "aggregator-1"], "intact", 201, 225),
        },
        set(),
    ),
    "abort soon after both holders failed": (
        {
            **WITHOUT_HOLDER,
            "fault": MachineFault("holder-outage", ["aggregator-0", "aggregator-1"], "intact", 210, 240),
        },
        {"availability"},
    ),
    "unreadable after two lost disks without third copies": (
        {"failed": FAILED_FETCH, "fault": replace(LOST_DISKS, third_copies_time=190)},
        set(),
    ),
    "unreadable after two lost disks with third copies": (
        {"failed": FAILED_FETCH, "fault": replace(LOST_DISKS, third_copies_time=232)},
        {"P1"},
    ),
    "abort by the operator": ({**ABORTED, "abort": Abort(2, 215, 216)}, set()),
    "node crash": ({"incident": Incident("a exited by itself", 205)}, {"availability"}),
}


@pytest.mark.parametrize(("changes", "expected_promises"), CASES.values(), ids=CASES)
def test_checker_names_the_broken_promise(changes, expected_promises):
    assert {violation.promise for violation in check_history(build_history(changes))} == expected_promises


def test_checker_merges_files_from_machines_with_skewed_clocks(tmp_path):
    records = build_history({"stale": replace(FIRST["fetch"], start=221, end=241)})
    writers = [HistoryWriter(tmp_path / f"machine{index}.jsonl") for index in range(3)]
    for index, record in enumerate(records):
        writers[index % 3].add_record(record)
    merged = read_history(writer.path for writer in writers)
    assert [violation.promise for violation in check_history(merged)] == ["P1"]
    assert check_history(merged, clock_skew_seconds=2) == []
