"""Histories that separate processes record are checked as one."""

import sys

import numpy as np

from tests.support.command import REPOSITORY_DIRECTORY, Process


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
