"""A repeated invitation does not hide a site's certificate from `ca retire`."""

from tests.support.command import EXIT_REFUSED
from tests.test_firewalls import enroll_site
from tests.test_keys import rotate_ca


def test_only_a_site_without_any_key_is_exempt_from_renewal(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1], coordinators=1, aggregators=2)
    enroll_site(cluster, 2)
    for site in (1, 2, 3, 3):
        cluster.run_command("site", "invite", site).expect_success()
    rotate_ca(cluster).expect_success()
    outdated = cluster.run_command("ca", "status").expect_success()["outdated"]
    assert [owner for owner in outdated if owner.startswith("site")] == ["site 1", "site 2"]
    cluster.run_command("ca", "retire").expect_error(EXIT_REFUSED, "not renewed")
