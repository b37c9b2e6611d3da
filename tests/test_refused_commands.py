"""A refused command changes nothing, in the cluster or in the operator's files."""

import pytest

from tests.support.command import EXIT_REFUSED, EXIT_USAGE
from tests.test_keys import add_operator, rotate_ca


@pytest.fixture
def cluster(start_cluster, workload):
    return start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)


def test_settings_with_one_invalid_value_change_none(cluster):
    expected = cluster.run_command("settings", "set", read_access="contributors").expect_success()
    values = {"read_access": "all", "max_norm_ratio": "none", "require_content_proof": "true", "copies": 2}
    values |= {"keep_rounds": 7, "max_norm": 2, "max_magnitude": 3}
    cluster.run_command("settings", "set", site_timeout="0s", **values).expect_error(
        EXIT_USAGE, "site_timeout"
    )
    assert cluster.run_command("settings", "show").expect_success() == expected

    changed = cluster.run_command("settings", "set", site_timeout="9s", **values).expect_success()
    assert all(changed.get(name) != expected.get(name) for name in changed)


@pytest.mark.parametrize("role", ["reader", "rounds"])
def test_rotation_without_the_admin_role_keeps_the_authority(cluster, role):
    path = cluster.directory / "authority.toml"
    expected = path.read_bytes()
    rotate_ca(cluster, profile=add_operator(cluster, "alice", role=role)).expect_error(
        EXIT_REFUSED, "needs the role"
    )
    assert path.read_bytes() == expected
