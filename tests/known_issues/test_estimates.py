"""The period of the design target, and the estimates of disk space and of time."""

import subprocess
import uuid

import pytest

from tests.support.command import BINARY, Process
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import list_failures, poll_until


@known_bug("K8", "the predicted period of `production-slow` exceeds 20 minutes")
def test_predicted_period_of_the_design_target_is_at_most_20_minutes(request):
    """The prediction precedes the simulations of the remedies, which this test skips."""
    plan = Process(["nice", BINARY, "plan", "--workload", "production-slow", "--faults", "--json"])
    request.addfinalizer(plan.kill)
    (prediction,) = poll_until(
        lambda: [line for line in plan.get_lines() if line.get("event") == "prediction"],
        lambda predictions: predictions or not plan.is_running(),
        800,
    )
    with check_promise():
        assert prediction["period_seconds"] <= 20 * 60


@known_bug("K34", "a wall clock step during a reboot of all coordinators moves the cutoff")
def test_cutoff_survives_a_clock_step_during_a_reboot_of_all_coordinators(start_cluster, workload, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        pytest.skip("another boot ID needs the right to create a mount namespace")
    cluster, node = start_cluster(workload.model_path, workload.sites, coordinators=1), "coordinator-0"
    round_number = cluster.open_round(cutoff="5m")
    cluster.kill_nodes(node)
    cluster.clocks.set_offset(node, 600)
    (tmp_path / "boot_id").write_text(f"{uuid.uuid4()}\n")
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, tmp_path / "boot_id"]
    command = [*prefix, BINARY, "local", "start", cluster.directory, "--node", node, "--json"]
    Process(command, cluster.clocks.get_environment(node)).wait_for_exit().expect_success()
    failures = list_failures(workload.start_submits(cluster, round_number).values(), 120)
    with check_promise():
        assert failures == []
