"""The random faults with an archive whose store is down for more rounds than are kept."""
# ruff: noqa: F811

import numpy as np

from tests.faults import harness
from tests.faults.checker import check_history
from tests.faults.history import read_history
from tests.support.command import wait_until
from tests.support.object_store import BUCKET
from tests.support.reference import assert_same_bits
from tests.test_archive import load_object, proxy, store  # noqa: F401
from tests.test_archive_outages import start_follower

URL = f"s3://{BUCKET}/faults"


def test_archive_has_every_committed_round(tmp_path, monkeypatch, store, proxy):
    class ArchivingHarness(harness._Harness):
        def create_cluster(self):
            super().create_cluster()
            self.cluster.environment |= store.environment | {"AWS_ENDPOINT_URL_S3": proxy.endpoint}
            self.follower = start_follower(self.cluster, URL)

        def run_round(self, generator):
            proxy.is_down = len(self.committed_rounds) <= harness.KEEP_ROUNDS
            super().run_round(generator)
            for number in set(self.committed_rounds) - set(results):
                results[number] = np.load(self.cluster.fetch_round(number))
            if generator.random() < 0.3:
                assert self.follower.is_running(), self.follower.wait_for_exit()
                self.follower.kill()
                self.follower = start_follower(self.cluster, URL)

        def read_rounds_without_each_machine(self):
            proxy.is_down = False
            wait_until(
                lambda: [entry["next_round"] for entry in self.cluster.get_status()["archives"]] == [None],
                "current archive",
            )
            for number, expected in results.items():
                archived = load_object(self.cluster, store, f"faults/round-{number}.safetensors")
                assert_same_bits(archived["vector"], expected)
            super().read_rounds_without_each_machine()

    results = {}
    monkeypatch.setattr(harness, "_Harness", ArchivingHarness)
    # The store is outside any network namespace.
    monkeypatch.setattr(harness, "can_isolate_network", lambda: False)
    options = harness.Options(14, round_count=8, kinds=("kill", "pause", "rollback", "replace"))
    assert check_history(read_history([harness.record_history(tmp_path / "run", options)])) == []
    assert len(results) > harness.KEEP_ROUNDS
