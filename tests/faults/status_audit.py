"""Compares what `status` says about the copies with the files on the aggregators' disks."""

from tests.faults.stored_sums import count_holders, list_stored_slices
from tests.support.cluster import Cluster

# A copy can appear and vanish between two listings, but not around each of this many answers.
SAMPLE_COUNT = 3


def check_status_against_files(cluster: Cluster) -> None:
    """Fails if `status` counts a copy that has no file. No disk may be erased while the leader counts it."""
    for _ in range(SAMPLE_COUNT):
        if not (claims := _list_false_claims(cluster)):
            return
    raise AssertionError(f"status overstates the copies: {claims}")


def _list_false_claims(cluster: Cluster) -> list[str]:
    nodes = cluster.list_nodes("aggregator")
    files = list_stored_slices(cluster, nodes)
    status = cluster.get_status()
    files |= list_stored_slices(cluster, nodes)
    if not (latest_round := status.get("latest_committed_round")):
        return []
    aggregators = [node for node in status["nodes"] if node["role"] == "aggregator"]
    members = [node for node in aggregators if node["state"] not in ("draining", "drained")]
    domains = {node["name"]: node["failure_domain"] for node in members if node["state"] != "down"}
    counts = count_holders({(key, domains[node]) for key, node in files if node in domains})
    summaries = cluster.run_command("round", "list").expect_success()["rounds"]
    kept_rounds = [
        summary["round"]
        for summary in summaries
        if summary["state"] == "committed" and not summary["is_deleted"] and summary["round"] <= latest_round
    ]
    claims = []
    if status["healthy"] or status["under_replicated_slice_count"] == 0:
        claims += [("under_replicated_slice_count", number, 2) for number in kept_rounds]
    if status["missing_third_copy_round_count"] == 0 and status["settings"]["copies"] == 3:
        has_three_domains = len({node["failure_domain"] for node in members}) >= 3
        claims += [
            ("missing_third_copy_round_count", number, 3) for number in kept_rounds if has_three_domains
        ]
    if status["tolerated_failure_count"] and latest_round in kept_rounds:
        claims.append(("tolerated_failure_count", latest_round, status["tolerated_failure_count"] + 1))
    return [
        f"{key}={status[key]}, but round {number} is in {counts.get(number, 0)} failure domains"
        for key, number, claimed_count in claims
        if counts.get(number, 0) < claimed_count
    ]
