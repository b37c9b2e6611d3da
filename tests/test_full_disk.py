"""File systems that return ENOSPC, as opposed to a `--disk-limit` that the node knows in advance."""

import errno
import subprocess
import time
from pathlib import Path

import pytest

from tests.support.command import BINARY, EXIT_USAGE, Process
from tests.support.workload import Workload


@pytest.fixture
def workload(tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True, check=False).returncode:
        pytest.skip("a small file system needs the right to create a mount namespace")
    return Workload(tmp_path / "updates", range(1, 5), element_count=2_000_003)


def run_on_small_disk(directory, size, *arguments):
    """Runs a command in a private mount namespace, where `directory` is an empty tmpfs of `size`."""
    script = 'mount -t tmpfs -o "size=$1" tmpfs "$2" && shift 2 && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", script, "sh", size, directory, BINARY, *arguments, "--json"]
    return Process(command).wait_for_exit()


def fill_disk(cluster, node):
    """Uses all free space of the node's tmpfs, and returns the file that holds it."""
    path = Path(f"/proc/{cluster.get_pid(node)}/root{cluster.get_data_directory(node)}/filler")
    with path.open("wb", buffering=0) as file, pytest.raises(OSError, match=f"Errno {errno.ENOSPC}"):
        while True:
            file.write(bytes(1_000_000))
    return path


@pytest.mark.parametrize("spool_limit", ["0B", "1GB"])
@pytest.mark.parametrize("full_count", [1, 3], ids=["one disk", "all disks"])
def test_disk_fills_mid_round(start_cluster, workload, full_count, spool_limit):
    cluster = start_cluster(
        workload.model_path, workload.sites, aggregators=3, spool_limit=spool_limit, site_timeout="5s"
    )
    aggregators = cluster.list_nodes("aggregator")
    for node in aggregators:
        cluster.wipe_disk(node)
        arguments = ["local", "start", cluster.directory, "--node", node]
        run_on_small_disk(cluster.get_data_directory(node), "400m", *arguments).expect_success()
    first_round = workload.run_round(cluster)

    round_number = cluster.open_round(pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1, 2], until="accepted")
    for submit in submits.values():
        submit.wait_for_exit().expect_success()
    filler_paths = [fill_disk(cluster, node) for node in aggregators[:full_count]]
    submits |= workload.start_submits(cluster, round_number, [3, 4])
    workload.check_output(cluster.fetch_round(first_round))
    if full_count == len(aggregators):
        # Longer than the site timeout: the wait must not count against the sites.
        time.sleep(15)
        for path in filler_paths:
            path.unlink()
    workload.check_commit(cluster, round_number, submits)
    cluster.kill_nodes(aggregators[-1])
    workload.check_output(cluster.fetch_round(round_number))


def test_command_fails_if_its_standard_output_is_full(cluster, workload):
    def run_to_full_device(site, *arguments):
        command = [BINARY, *map(str, arguments), "--json", "--profile", cluster.get_profile(site)]
        with open("/dev/full", "w") as device:
            return subprocess.run(command, stdout=device, stderr=subprocess.PIPE, text=True, timeout=60)

    result = run_to_full_device(None, "site", "list")
    assert result.returncode == EXIT_USAGE and "standard output" in result.stderr, result
    round_number = cluster.open_round([1], min_sites=1)
    assert run_to_full_device(1, "submit", workload.paths[1], "--round", round_number).returncode == 0


def test_fetch_names_a_full_output_disk(cluster, workload):
    workload.run_round(cluster)
    output_path = cluster.get_output_path()
    result = run_on_small_disk(
        output_path.parent, "1m", "fetch", output_path, "--profile", cluster.get_profile(1)
    )
    result.expect_error(EXIT_USAGE, "space")
