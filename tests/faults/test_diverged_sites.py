"""The random faults on rounds in which the site with the lowest ID has diverged."""

import contextlib
import time

import numpy as np

from tests.faults import harness, recorder
from tests.faults.checker import check_history
from tests.faults.history import Observation, SiteFault, read_history
from tests.support.reference import generate_vector

DIVERGED_SITE = harness.SITES[0]


def generate_diverged_vector(seed, element_count):
    return generate_vector(seed, element_count) * np.float32(1e9 if seed[1] == DIVERGED_SITE else 1)


class DivergedRecorder(recorder.Recorder):
    @contextlib.contextmanager
    def submit_update(self, round_number, site, *arguments, **options):
        if site == DIVERGED_SITE:
            self.history.add_record(SiteFault("diverged", round_number, site, time.time(), None))
        with super().submit_update(round_number, site, *arguments, **options) as process:
            yield process


def test_no_round_includes_a_diverged_site(tmp_path, monkeypatch):
    monkeypatch.setattr(recorder, "generate_vector", generate_diverged_vector)
    monkeypatch.setattr(harness, "Recorder", DivergedRecorder)
    records = read_history([harness.record_history(tmp_path / "run", harness.Options(16, round_count=6))])
    assert check_history(records) == []
    views = [record for record in records if isinstance(record, Observation)]
    assert not any(DIVERGED_SITE in view.accepted for view in views)
    refusals = {(view.round, item["reason"]) for view in views for item in view.refused}
    assert sum(reason == "value_limit" for _, reason in refusals) >= 3
