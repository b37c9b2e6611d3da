"""The random faults on rounds that only their quorum cuts off."""

import contextlib
import random
import time
from collections import defaultdict

from tests.faults import harness, recorder
from tests.faults.checker import check_history
from tests.faults.history import Cutoff, Submit, read_history
from tests.faults.sites import HEALTHY_SITE_COUNT
from tests.support.command import wait_until

QUORUM = HEALTHY_SITE_COUNT
KINDS = ("kill", "pause", "repeated-pause", "wipe", "cluster-restart", "rollback")


class QuorumRecorder(recorder.Recorder):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.start_times = defaultdict(dict)
        self.generator = random.Random(0)

    def open_round(self, *arguments, **options):
        self.grace_ms = self.generator.choice([0, 200, 1500])
        return super().open_round(*arguments, **options, quorum=QUORUM, grace=f"{self.grace_ms}ms")

    @contextlib.contextmanager
    def submit_update(self, round_number, site, *arguments, **options):
        self.start_times[round_number].setdefault(site, time.time())
        with super().submit_update(round_number, site, *arguments, **options) as process:
            yield process


class QuorumHarness(harness._Harness):
    def cut_off_after_offers(self, round_number, sites, events):
        """Records when the cutoff must come, without the times that the cluster reports."""
        healthy_sites = {plan.site for plan in sites if plan.behaviour == "healthy"}

        def has_lasting_quorum(shown):
            remaining_sites = set(shown.offered) - {refusal["site"] for refusal in shown.refused}
            is_lasting = len(remaining_sites & healthy_sites) >= harness.MIN_SITES
            return shown.state != "open" or (len(remaining_sites) >= QUORUM and is_lasting)

        shown = wait_until(lambda: self.recorder.show_round(round_number), "quorum", has_lasting_quorum)
        start_times = sorted(self.recorder.start_times[round_number].values())
        # A restore can abort the round before its quorum.
        if len(start_times) >= QUORUM:
            assert shown.state == "aborted" or len(shown.offered) >= QUORUM, shown
            grace_seconds = self.recorder.grace_ms / 1000
            interval = start_times[QUORUM - 1] + grace_seconds, shown.end + grace_seconds
            self.wait_for_cutoff(Cutoff(round_number, *interval), events)
        events.cutoff_starting.set()


def test_quorum_cuts_off_each_round_under_random_faults(tmp_path, monkeypatch):
    monkeypatch.setattr(harness, "Recorder", QuorumRecorder)
    monkeypatch.setattr(harness, "_Harness", QuorumHarness)
    monkeypatch.setattr(harness, "TIMED_CUTOFF_PROBABILITY", 0)
    options = harness.Options(21, round_count=6, kinds=KINDS)
    records = read_history([harness.record_history(tmp_path / "run", options)])
    assert check_history(records) == []
    assert any("after its quorum" in record.message for record in records if isinstance(record, Submit))
