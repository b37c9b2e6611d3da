"""Sites and aggregators of different releases agree on who checks an upload."""

import numpy as np
import pytest

from tests.support.cluster import Cluster
from tests.support.command import BINARY, EXIT_REFUSED
from tests.support.releases import EARLIER_RELEASES, get_release_binary
from tests.test_rebasing import (
    LOST_SITE,
    PASS_SIZE,
    SITE_COUNT,
    build_workload,
    explain_round,
    limit_threads,  # noqa: F401
    upload_later_passes,
)


@pytest.mark.parametrize("is_file_changed", [False, True])
@pytest.mark.parametrize("previous_role", ["sites", "nodes"])
@pytest.mark.parametrize("release", EARLIER_RELEASES)
def test_lanes_are_resent_with_the_previous_release(
    start_cluster, tmp_path, request, previous_role, is_file_changed, release
):
    binaries = [BINARY, get_release_binary(release)]
    node_binary, site_binary = binaries if previous_role == "sites" else reversed(binaries)
    workload = build_workload(tmp_path / "updates", heavy_site_count=PASS_SIZE)
    options = {"spool_limit": "0B", "site_timeout": "5m", "binary": node_binary}
    nodes = start_cluster(workload.model_path, workload.sites, **options)
    sites = Cluster(nodes.directory, binary=site_binary)
    request.addfinalizer(sites.close)
    round_number, _, submits = upload_later_passes(sites, workload)
    if is_file_changed:
        np.load(workload.paths[SITE_COUNT], mmap_mode="r+")[::1000] += 1
    nodes.run_command("site", "revoke", LOST_SITE).expect_success()
    if is_file_changed:
        error = submits.pop(SITE_COUNT).wait_for_exit().expect_error(EXIT_REFUSED)
        assert error["error"] == "dropped_bad_data"
    workload.check_commit(nodes, round_number, submits)
    if not is_file_changed:
        counts = explain_round(nodes, round_number)
        assert counts["masked_bytes"] > 0
        assert counts["resent_bytes"] - counts["masked_bytes"] <= (PASS_SIZE - 1) * workload.update_bytes
