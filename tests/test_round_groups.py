"""Absent sites, and sites that earlier rounds dropped, cost a round no disk space and no concurrency."""

from tests.support.command import wait_until
from tests.support.workload import Workload


def drop_sites_twice(cluster, workload, dropped_sites):
    for _ in range(2):
        round_number = cluster.open_round()
        submits = workload.start_submits(cluster, round_number, dropped_sites, max_rate="5kB/s")
        cluster.wait_for_offers(round_number, dropped_sites)
        for submit in submits.values():
            submit.kill()
        healthy_sites = set(workload.sites) - set(dropped_sites)
        workload.check_commit(
            cluster, round_number, workload.start_submits(cluster, round_number, healthy_sites)
        )


def test_round_fits_after_the_same_sites_were_dropped_twice(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", range(1, 11), element_count=500_000)
    options = {"aggregators": 2, "coordinators": 1, "site_timeout": "5s", "disk_limit": "10MB"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    drop_sites_twice(cluster, workload, [3, 7])
    workload.run_round(cluster)


def test_sites_that_were_dropped_twice_delay_no_other_upload(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", range(1, 9), element_count=500_000)
    options = {"aggregators": 2, "coordinators": 1, "site_timeout": "5s", "spool_policy": "none"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    drop_sites_twice(cluster, workload, [2, 3])
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [1, 2, 3], max_rate=workload.get_rate(12))
    cluster.wait_for_offers(round_number, submits)
    submits |= workload.start_submits(cluster, round_number, range(4, 9))
    wait_until(lambda: submits[8].get_bytes_sent() > workload.update_bytes / 10, "upload of the last site")
    assert submits[2].get_bytes_sent() < 0.85 * workload.update_bytes
    workload.check_commit(cluster, round_number, submits)


def test_admitted_round_fits_without_the_sites_of_its_checkpoint_groups(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", range(1, 25, 2), element_count=1_000_000)
    options = {"aggregators": 2, "coordinators": 1, "site_timeout": "10s", "disk_limit": "20MB"}
    cluster = start_cluster(workload.model_path, range(1, 25), **options)
    round_number = cluster.open_round(pass_size=1, cutoff="60s", deadline="60s")
    submits = workload.start_submits(cluster, round_number)
    cluster.wait_for_offers(round_number, submits)
    cluster.run_command("round", "cutoff", round_number).expect_success()
    workload.check_commit(cluster, round_number, submits)


def test_sites_that_failed_twice_send_their_probes_at_once(start_cluster, tmp_path):
    """Each probe is a whole update here, and only the round after the drops has any."""
    workload, failing_sites = Workload(tmp_path / "updates", range(1, 7), element_count=500_000), [2, 3, 5]
    options = {"aggregators": 2, "coordinators": 1, "site_timeout": "5s", "spool_policy": "none"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)

    def start_round():
        round_number = cluster.open_round()
        submits = workload.start_submits(cluster, round_number, failing_sites, max_rate=workload.get_rate(6))
        cluster.wait_for_offers(round_number, failing_sites)
        return round_number, submits, workload.start_submits(cluster, round_number, [1, 4, 6])

    for _ in range(2):
        round_number, failing, healthy = start_round()
        for submit in failing.values():
            submit.wait_for_bytes_sent(0.3 * workload.update_bytes)
        for submit in failing.values():
            submit.kill()
        workload.check_commit(cluster, round_number, healthy)
    round_number, recovered, healthy = start_round()
    recovered[5].wait_for_bytes_sent(0.1 * workload.update_bytes)
    assert recovered[2].get_bytes_sent() < 0.85 * workload.update_bytes
    workload.check_commit(cluster, round_number, recovered | healthy)
    explanation = cluster.run_command("round", "explain", round_number).expect_success()
    assert 0 < explanation["resent_bytes"] <= len(failing_sites) * workload.update_bytes
