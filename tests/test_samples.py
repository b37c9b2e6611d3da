"""`--sample`: rounds that invite a random subset of the sites."""

from tests.support.command import EXIT_REFUSED, EXIT_USAGE
from tests.support.recovery import recover_after_all_reports, restore_coordinators, save_coordinators
from tests.test_read_access import list_readable_rounds, restrict_reads
from tests.test_text_output import read_output


def wait_for_opening(cluster, after):
    shown = cluster.run_command("round", "next", after=after).expect_success()
    return shown["round"], shown["invited"]


def test_schedule_draws_a_sample_for_each_round_also_after_a_restore(cluster, workload):
    snapshots = save_coordinators(cluster)
    arguments = ["--every", "1ms", "--cutoff", "1h", "--sample", 2, "--sample-seed", 5]
    assert "sites all (a sample of 2)" in read_output(cluster, "schedule", "set", *arguments)
    round_number, samples = 0, {}
    for index in range(6):
        round_number, invited = wait_for_opening(cluster, round_number)
        assert len(invited) == 2
        samples[round_number] = invited
        if index == 1:
            cluster.kill_nodes(leader := cluster.get_leader())
            other_site = min(set(workload.sites) - set(invited))
            refused = workload.start_submit(cluster, other_site, round_number).wait_for_exit()
            assert refused.expect_error(EXIT_REFUSED)["error"] == "not_invited"
            cluster.start_nodes(leader)
        workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number, invited))
        if index == 3:
            restore_coordinators(cluster, snapshots)
            recover_after_all_reports(cluster)
    assert {number: cluster.show_round(number)["invited"] for number in samples} == samples
    assert set().union(*samples.values()) == set(workload.sites)


def test_equal_seeds_give_equal_samples_in_another_cluster(start_cluster, workload):
    def draw_samples(seed):
        cluster = start_cluster(workload.model_path, "1-40", coordinators=1, aggregators=2)
        samples = []
        for _ in range(2):
            round_number = cluster.open_round(range(11, 41), sample=10, sample_seed=seed, quorum=10)
            samples.append(cluster.run_command("round", "abort", round_number).expect_success()["invited"])
        return samples

    first, second = draw_samples(9)
    assert first != second and len(first) == 10 and min(first + second) >= 11
    assert draw_samples(9) == [first, second] != draw_samples(None)


def test_only_the_sampled_sites_read_the_base(cluster, workload):
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    restrict_reads(cluster)
    cluster.run_command("schedule", "set", every="1h", base="latest", sample=2).expect_success()
    round_number, invited = wait_for_opening(cluster, 1)
    assert [site for site in workload.sites if list_readable_rounds(cluster, site, [1])] == invited
    cluster.run_command("round", "abort", round_number).expect_success()
    assert not any(list_readable_rounds(cluster, site, [1]) for site in workload.sites)


def test_invalid_sample_is_refused_and_revocations_do_not_stop_a_schedule(cluster):
    for command in [("round", "open"), ("schedule", "set", "--every", "1h")]:
        for options, message in [
            ({"sample": 0}, "--sample"),
            ({"sample": 1}, "from min_sites, 2"),
            ({"sample": 5}, "number of sites, 4"),
            ({"sample": 3, "sites": [1, 2]}, "number of sites, 2"),
            ({"sample": 2, "sites": [1, 2, 9]}, "site 9 is unknown"),
            ({"sample": 2, "quorum": 3}, "number of invited sites, 2"),
            ({"sample_seed": 1}, "sample_seed needs a sample"),
        ]:
            cluster.run_command(*command, **options).expect_error(EXIT_USAGE, message)
    cluster.run_command("schedule", "set", every="1ms", sample=4).expect_success()
    round_number, _ = wait_for_opening(cluster, 0)
    cluster.run_command("site", "revoke", 2).expect_success()
    cluster.run_command("round", "abort", round_number).expect_success()
    assert wait_for_opening(cluster, round_number)[1] == [1, 3, 4]
