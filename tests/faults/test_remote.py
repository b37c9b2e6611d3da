"""Histories that separate processes record are checked as one."""

import dataclasses
import sys

import numpy as np

from tests.faults.checker import check_history
from tests.faults.history import SiteFault, Submit, read_history
from tests.support.command import BINARY, FAILPOINTS_BINARY, REPOSITORY_DIRECTORY, Process


def test_separately_recorded_histories_are_checked_together(start_cluster, tmp_path):
    model_path = tmp_path / "model.f32"
    np.zeros(10_000, np.float32).tofile(model_path)
    cluster = start_cluster(model_path, range(1, 5))

    def start_harness(*arguments):
        return Process(
            [sys.executable, "-m", "tests.faults", *arguments], {"PYTHONPATH": str(REPOSITORY_DIRECTORY)}
        )

    shares = {
        tmp_path / "first.jsonl": ["--sites", 1, 2, "--invite", 1, 2, 3, 4],
        tmp_path / "second.jsonl": ["--sites", 3, 4],
    }
    recorders = [
        start_harness("record", cluster.directory, path, "--rounds", 3, "--element-count", 10_000, *share)
        for path, share in shares.items()
    ]
    for recorder in recorders:
        assert recorder.wait_for_exit().exit_code == 0, recorder.wait_for_exit()
    whole = start_harness("check", *shares).wait_for_exit()
    assert (whole.exit_code, "3 rounds committed" in whole.stdout) == (0, True), whole
    incomplete = start_harness("check", tmp_path / "first.jsonl").wait_for_exit()
    assert (incomplete.exit_code, "P3" in incomplete.stdout) == (1, True), incomplete


def test_history_of_bench_is_checked(tmp_path):
    path = tmp_path / "history.jsonl"
    options = ["--json", "--sites", 4, "--update-size", "4MB", "--directory", tmp_path, "--history", path]
    faults = ["--dropout-fraction", 0.25, "--site-timeout", "2s"]
    Process([BINARY, "bench", *options, *faults]).wait_for_exit().expect_success()
    records = read_history([path])

    def list_broken_promises(records):
        return {violation.promise for violation in check_history(records)}

    assert list_broken_promises(records) == set()
    without_faults = [record for record in records if not isinstance(record, SiteFault)]
    assert list_broken_promises(without_faults) == {"availability"}
    all_confirmed = [
        dataclasses.replace(record, exit_code=0) if isinstance(record, Submit) else record
        for record in records
    ]
    assert list_broken_promises(all_confirmed) == {"P3"}

    Process([FAILPOINTS_BINARY, "bench", *options], {"FAILPOINTS": "bug-double-count=return"}).wait_for_exit()
    assert list_broken_promises(read_history([path])) == {"P2"}
