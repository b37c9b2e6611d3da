"""`verify` of an optimizer round reads the base last."""

import signal
import time

import pytest

from tests.support.command import EXIT_REFUSED, wait_until
from tests.support.workload import Workload

# A new leader deletes nothing for this long, because it does not know the readers yet.
READER_PIN_SECONDS = 30


@pytest.fixture
def verifying(start_cluster, tmp_path):
    """Pauses the `verify` of round 2 when it has seconds of its base, round 1, left to read."""
    workload = Workload(tmp_path / "updates", [1, 2], element_count=3_000_000)
    options = {"aggregators": 2, "coordinators": 1, "max_egress": "1MB/s", "slices": 16}
    cluster = start_cluster(workload.model_path, [1, 2], **options)
    started_at = time.monotonic()
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    cluster.run_round(workload.paths, base=1, optimizer="sgd")
    time.sleep(max(started_at + READER_PIN_SECONDS - time.monotonic(), 0))
    verify = cluster.start_command(
        "verify", 2, *(f"--update={site}={path}" for site, path in workload.paths.items())
    )
    wait_until(
        lambda: cluster.run_command("audit", "readers").lines[0],
        "reader of the base",
        lambda record: record["operators"],
    )
    verify.send_signal(signal.SIGSTOP)
    return cluster, verify


def test_retention_keeps_the_base_of_a_running_verify(verifying):
    cluster, verify = verifying
    cluster.run_command("settings", "set", keep_rounds=1).expect_success()
    verify.send_signal(signal.SIGCONT)
    verify.wait_for_exit().expect_success()
    wait_until(lambda: cluster.show_round(1)["is_deleted"], "deletion of the base")


def test_base_that_is_deleted_during_verify_is_reported_as_expired(verifying):
    cluster, verify = verifying
    cluster.run_command("round", "delete", 1).expect_success()
    verify.send_signal(signal.SIGCONT)
    assert verify.wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "expired"
