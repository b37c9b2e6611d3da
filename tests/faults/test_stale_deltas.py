"""The random faults on rounds of stale deltas, under a limit on magnitudes."""

from tests.faults import harness
from tests.faults.checker import check_history
from tests.faults.history import read_history
from tests.faults.recorder import Recorder

MAX_STALENESS = 2
# No value of `generate_vector` is larger.
MAX_MAGNITUDE = 256


class StaleRecorder(Recorder):
    """Each site declares one of the last commits as its base."""

    def __init__(self, *arguments, committed_rounds):
        super().__init__(*arguments)
        self.committed_rounds = committed_rounds
        self.bases = {}

    def open_round(self, sites, min_sites, **options):
        valid_bases = self.committed_rounds[-1 - MAX_STALENESS :] or [None]
        options |= {"base": valid_bases[-1], "max_staleness": len(valid_bases) - 1, "updates": "deltas"}
        number = super().open_round(sites, min_sites, **options)
        self.bases[number] = {site: valid_bases[site % len(valid_bases)] for site in sites}
        return number

    def submit_update(self, round_number, site, *arguments, **options):
        options |= {"base": self.bases[round_number][site], "updates": "deltas"}
        return super().submit_update(round_number, site, *arguments, **options)


class StaleHarness(harness._Harness):
    def create_cluster(self):
        super().create_cluster()
        self.cluster.run_command("settings", "set", max_magnitude=MAX_MAGNITUDE).expect_success()
        self.recorder = StaleRecorder(
            self.cluster, self.history, self.options.element_count, committed_rounds=self.committed_rounds
        )

    def read_rounds_without_each_machine(self):
        assert len(self.committed_rounds) > MAX_STALENESS + 1
        assert self.cluster.run_command("settings", "show").expect_success()["max_magnitude"] == MAX_MAGNITUDE
        for number in self.committed_rounds:
            for offer in self.cluster.show_round(number)["offers"]:
                assert offer["base"] == self.recorder.bases[number][offer["site"]]
                assert MAX_MAGNITUDE - 1 < offer["max_magnitude"] <= MAX_MAGNITUDE
        super().read_rounds_without_each_machine()


def test_stale_deltas_break_no_promise(tmp_path, monkeypatch):
    monkeypatch.setattr(harness, "_Harness", StaleHarness)
    history_path = harness.record_history(tmp_path / "run", harness.Options(15, round_count=6))
    assert check_history(read_history([history_path])) == []
