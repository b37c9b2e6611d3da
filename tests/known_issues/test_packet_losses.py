"""Short packet losses between a site and the leader."""

from tests.support.known_bugs import check_promise, known_bug
from tests.test_leader_outages import has_handed_over, put_leader_first_in_profile, run_relayed_command


@known_bug("N170", "two consecutive commands whose first packets are lost move the leadership", is_race=True)
def test_two_consecutive_relayed_commands_move_no_leadership(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True)
    cluster.wait_until_healthy()
    workload.run_round(cluster)
    leader = put_leader_first_in_profile(cluster, 1)
    for _ in range(2):
        run_relayed_command(cluster, 1)
    with check_promise():
        assert not has_handed_over(cluster, leader)
