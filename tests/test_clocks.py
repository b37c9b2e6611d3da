"""P4 and the other timers under clock steps, skew and outages of the coordinators."""

import signal
import subprocess
import time
import uuid

import pytest

from tests.support.command import BINARY, EXIT_REFUSED, Process, wait_until
from tests.support.recovery import wait_for_stored_heads

STEP_SECONDS = 600


@pytest.fixture
def cluster(cluster):
    cluster.control_clocks(*cluster.list_nodes("coordinator"))
    # An aggregator that is still reconnecting after that restart would extend the deadline.
    cluster.wait_until_healthy()
    return cluster


def set_clocks(cluster, offset_seconds):
    for node in cluster.list_nodes("coordinator"):
        cluster.clocks.set_offset(node, offset_seconds)


def replace_leader(cluster, fault):
    if fault == "failover":
        cluster.kill_nodes(cluster.get_leader())
    else:
        cluster.kill_nodes(*cluster.list_nodes("coordinator"))
        cluster.start_nodes(*cluster.list_nodes("coordinator"))


def reboot_coordinator(cluster, step_seconds, node="coordinator-0"):
    """Restarts `node` with another boot ID, and with a wall clock that is `step_seconds` off."""
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        pytest.skip("another boot ID needs the right to create a mount namespace")
    cluster.kill_nodes(node)
    cluster.clocks.set_offset(node, step_seconds)
    boot_id_path = cluster.get_output_path("")
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, boot_id_path]
    command = [*prefix, BINARY, "local", "start", cluster.directory, "--node", node, "--json"]
    Process(command, cluster.clocks.get_environment(node)).wait_for_exit().expect_success()


def sleep_until(monotonic_time):
    time.sleep(max(0, monotonic_time - time.monotonic()))


@pytest.mark.parametrize("fault", ["failover", "restart"])
@pytest.mark.parametrize("step_seconds", [-STEP_SECONDS, STEP_SECONDS])
def test_cutoff_survives_a_clock_step(cluster, workload, step_seconds, fault):
    round_number = cluster.open_round(cutoff="15s")
    opened_at = time.monotonic()
    set_clocks(cluster, step_seconds)
    replace_leader(cluster, fault)
    submits = workload.start_submits(cluster, round_number, [1, 2])
    sleep_until(opened_at + 15)
    late = workload.start_submit(cluster, 3, round_number)
    assert late.wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "late"
    workload.check_commit(cluster, round_number, submits)
    shown = cluster.show_round(round_number)
    assert shown["cutoff_at_ms"] - shown["opened_at_ms"] == 15_000
    assert shown["ended_at_ms"] / 1000 == pytest.approx(time.time() + step_seconds, abs=60)


@pytest.mark.parametrize("fault", ["failover", "restart"])
def test_deadline_grows_by_the_outage_and_not_by_the_idle_time(cluster, workload, fault):
    round_number = cluster.open_round(deadline="20m")
    time.sleep(6)
    failed_at = time.monotonic()
    replace_leader(cluster, fault)
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
    shown = cluster.show_round(round_number)
    extension_seconds = (shown["deadline_at_ms"] - shown["opened_at_ms"]) / 1000 - 20 * 60
    assert 0 < extension_seconds < time.monotonic() - failed_at + 1


def test_outage_starts_no_earlier_than_the_round_despite_stale_clock_files(cluster, workload):
    coordinators = cluster.list_nodes("coordinator")
    time.sleep(2)
    paths = [cluster.get_data_directory(node) / "clock" for node in coordinators]
    contents = {path: path.read_bytes() for path in paths}
    time.sleep(10)
    opened_at = time.monotonic()
    round_number = cluster.open_round(deadline="20m")
    cluster.kill_nodes(*coordinators)
    for path, content in contents.items():
        path.write_bytes(content)
    cluster.start_nodes(*coordinators)
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
    shown = cluster.show_round(round_number)
    extension_seconds = (shown["deadline_at_ms"] - shown["opened_at_ms"]) / 1000 - 20 * 60
    assert 0 < extension_seconds < time.monotonic() - opened_at + 1


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["restart", "pause"])
def test_outage_across_the_cutoff_makes_no_waiting_site_late(cluster, workload, signal_number):
    round_number = cluster.open_round([1, 2, 3], cutoff="6s")
    opened_at = time.monotonic()
    coordinators = cluster.list_nodes("coordinator")
    for node in coordinators:
        cluster.signal_node(node, signal_number)
    submits = workload.start_submits(cluster, round_number, [1, 2])
    sleep_until(opened_at + 6)
    late = workload.start_submit(cluster, 3, round_number)
    time.sleep(1)
    for node in coordinators:
        cluster.signal_node(node, signal.SIGCONT)
    cluster.start_nodes(*coordinators)
    assert late.wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "late"
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("fault", ["none", "failover"])
@pytest.mark.parametrize("step_seconds", [-STEP_SECONDS, STEP_SECONDS])
def test_schedule_and_invitations_survive_a_clock_step(cluster, tmp_path, step_seconds, fault):
    def invite_site(site, lifetime):
        return cluster.run_command("site", "invite", site, valid_for=lifetime).expect_success()[
            "invitations"
        ][0]["token"]

    def enroll_site(site):
        return cluster.spawn("enroll", tokens[site], "--output", tmp_path / f"{site}.toml").wait_for_exit()

    def get_last_round():
        return cluster.run_command("round", "list").expect_success()["round"]

    tokens = {8: invite_site(8, "7s"), 9: invite_site(9, "5m")}
    scheduled_at = time.monotonic()
    cluster.run_command("schedule", "set", every="8s").expect_success()
    cluster.run_command("round", "abort", wait_until(get_last_round, "first round")).expect_success()
    set_clocks(cluster, step_seconds)
    if fault != "none":
        replace_leader(cluster, fault)
    opened = cluster.run_command("round", "next", site=1, after=1, timeout_seconds=60).expect_success()
    assert time.monotonic() - scheduled_at >= 8
    assert opened["opened_at_ms"] / 1000 == pytest.approx(time.time() + step_seconds, abs=60)
    enroll_site(8).expect_error(EXIT_REFUSED, "expired")
    enroll_site(9).expect_success()


def test_sites_and_aggregators_ignore_their_wall_clocks(cluster, workload):
    names = [*cluster.list_nodes("aggregator"), *(f"site-{site}" for site in workload.sites)]
    cluster.control_clocks(*names)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(3))
    submits[1].wait_for_bytes_sent(1)
    for index, name in enumerate(names):
        cluster.clocks.set_offset(name, 7200 if index % 2 else -7200)
    workload.check_commit(cluster, round_number, submits)


def test_cutoff_survives_a_clock_step_during_a_reboot_of_all_coordinators(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1)
    round_number = cluster.open_round(cutoff="5m")
    wait_for_stored_heads(cluster, cluster.list_nodes("aggregator"), round_number, has_ended=False)
    reboot_coordinator(cluster, STEP_SECONDS)
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))


def test_paused_aggregators_do_not_move_the_cutoff_after_a_reboot(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    round_number, aggregators = cluster.open_round(cutoff="5m"), cluster.list_nodes("aggregator")
    cutoff_at_ms = cluster.show_round(round_number)["cutoff_at_ms"]
    wait_for_stored_heads(cluster, aggregators, round_number, has_ended=False)
    for node in aggregators:
        cluster.signal_node(node, signal.SIGSTOP)
    # The responses to their polls wait in the sockets meanwhile.
    time.sleep(2)
    cluster.kill_nodes("coordinator-0")
    time.sleep(13)
    for node in aggregators:
        cluster.signal_node(node, signal.SIGCONT)
    reboot_coordinator(cluster, step_seconds=0)
    # An offer is logged only after the leader's clock.
    cluster.wait_for_offers(round_number, workload.start_submits(cluster, round_number, [1]))
    assert abs(cluster.show_round(round_number)["cutoff_at_ms"] - cutoff_at_ms) < 5000
