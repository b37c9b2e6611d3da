"""What the commands print without `--json`."""

from tests.support.cluster import Cluster
from tests.support.command import BINARY, Process


def read_output(cluster: Cluster, *arguments: object, site: int | None = None) -> str:
    result = Process([BINARY, *arguments, "--profile", cluster.get_profile(site)]).wait_for_exit()
    assert result.exit_code == 0, result
    return result.stdout


def test_published_round_shows_no_site_or_weight(cluster, workload):
    receipt = read_output(cluster, "model", "publish", workload.model_path)
    assert receipt.startswith("Model committed in round 1:")
    assert "weight" not in receipt
    labels = [line.split()[0] for line in read_output(cluster, "round", "show", 1).splitlines()]
    assert labels == ["Round", "kind", "opened", "ended"]


def test_averaged_round_shows_its_sites(cluster, workload):
    round_number = cluster.open_round([1, 3], min_sites=1, deadline="10m")
    read_output(cluster, "round", "decline", round_number, site=3)
    receipt = read_output(cluster, "submit", workload.model_path, "--round", 1, "--weight", 7, site=1)
    assert receipt.startswith("Update with weight 7 committed in round 1:")
    lines = {" ".join(line.split()) for line in read_output(cluster, "round", "show", 1).splitlines()}
    assert {"Round 1: committed", "deadline after 10m00s", "invited 1,3", "accepted 1"} <= lines


def test_rollback_is_labeled_in_lists_and_records(cluster, workload):
    read_output(cluster, "model", "rollback", workload.run_round(cluster))
    assert [line.split()[2] for line in read_output(cluster, "round", "list").splitlines()] == [
        "KIND",
        "average",
        "rollback",
    ]
    assert "round 2 (rollback)" in read_output(cluster, "audit", "rounds")
