"""The period of the design target, and the estimates of disk space and of time."""

from tests.support.command import BINARY, Process
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import list_failures, poll_until
from tests.test_clocks import reboot_coordinator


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


@known_bug("K34", "a wall clock step during a reboot of all nodes moves the cutoff")
def test_cutoff_survives_a_clock_step_during_a_reboot_of_all_nodes(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1)
    round_number = cluster.open_round(cutoff="5m")
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.spawn_nodes(cluster.list_nodes("aggregator"))
    reboot_coordinator(cluster, step_seconds=600)
    failures = list_failures(workload.start_submits(cluster, round_number).values(), 120)
    with check_promise():
        assert failures == []
