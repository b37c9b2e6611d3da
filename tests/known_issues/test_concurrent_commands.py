"""Operators' commands that run at the same time."""
# ruff: noqa: F811

import shutil

from safetensors.numpy import save_file

from tests.support.command import EXIT_REFUSED, EXIT_USAGE
from tests.support.known_bugs import check_promise, known_bug
from tests.support.object_store import BUCKET
from tests.test_archive import create_cluster, proxy, store  # noqa: F401
from tests.test_archive_identity import VECTOR, publish_model  # noqa: F401
from tests.test_firewalls import pytestmark, remote_cluster  # noqa: F401


@known_bug("L22", "concurrent additions from two directories give one host two failure domains", is_race=True)
def test_additions_from_copies_of_the_directory_give_one_host_one_failure_domain(remote_cluster, tmp_path):
    cluster, commands = remote_cluster, []
    for index in range(4):
        directory = tmp_path / f"operator-{index}"
        shutil.copytree(cluster.directory, directory, ignore=shutil.ignore_patterns(*cluster.list_nodes()))
        (inventory_path := directory / "new.toml").write_text(
            f'[[aggregator]]\nname = "b{index}"\naddress = "192.0.2.3:750{index}"\n'
            f'failure_domain = "rack-{index}"\n'
        )
        commands.append(("node", "add", directory, "--inventory", inventory_path))
    # On a slow link, each command reads the members before any adds its node.
    cluster.network.limit_uplink("operator", 0.1)
    additions = [cluster.start_command(*command) for command in commands]
    exit_codes = [addition.wait_for_exit().exit_code for addition in additions]
    assert 0 in exit_codes
    assert set(exit_codes) <= {0, EXIT_USAGE, EXIT_REFUSED}
    with check_promise():
        assert exit_codes.count(0) == 1


@known_bug("N60", "a store without conditional writes lets one `archive` replace another's object")
def test_concurrent_archive_replaces_no_object_in_a_store_without_conditional_writes(
    publish_model, proxy, tmp_path
):
    cluster = publish_model({"weight": VECTOR})
    save_file({"weight": 2 * VECTOR}, path := tmp_path / "changed.safetensors")
    cluster.run_command("model", "publish", path).expect_success()
    cluster.environment["AWS_ENDPOINT_URL_S3"] = proxy.endpoint
    url, results = f"s3://{BUCKET}/unconditional.safetensors", []

    def archive_other_round(request):
        results.append(cluster.run_command("archive", url, round=2))
        request.send_reply(*request.forward_request())

    proxy.faults["completion"] = [
        lambda request: request.send_failure(501, "NotImplemented"),
        archive_other_round,
    ]
    result = cluster.run_command("archive", url, round=1)
    assert results[0].expect_success()["written"]
    assert result.exit_code in (0, EXIT_REFUSED), result
    with check_promise():
        assert result.exit_code == EXIT_REFUSED
