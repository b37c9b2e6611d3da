"""Commands on a file system without `flock` or `fsync` of directories, as some Lustre and NFS mounts are."""

import os
import signal
import subprocess
import tomllib

import numpy as np
import pytest

from tests.support.command import EXIT_UNAVAILABLE, EXIT_USAGE, wait_until
from tests.support.models import load_checkpoint
from tests.support.reference import assert_same_bits
from tests.test_renewal import get_config_path

PRELOAD_SOURCE = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int flock(int descriptor, int operation) { errno = LOCK_ERROR; return -1; }

int fsync(int descriptor) {
    struct stat status;
    if (fstat(descriptor, &status) == 0 && S_ISDIR(status.st_mode)) { errno = SYNC_ERROR; return -1; }
    return syscall(SYS_fsync, descriptor);
}
"""


@pytest.fixture(params=[("ENOSYS", "EINVAL"), ("ENOLCK", "EOPNOTSUPP")], ids="-".join)
def limited_cluster(request, cluster, workload, tmp_path):
    """Rounds 1 and 2 hold the vectors of sites 1 and 2. Later commands run with the failing calls."""
    library_path = tmp_path / "preload.so"
    definitions = [f"-DLOCK_ERROR={request.param[0]}", f"-DSYNC_ERROR={request.param[1]}"]
    command = ["cc", "-shared", "-fPIC", *definitions, "-o", library_path, "-x", "c", "-"]
    subprocess.run(command, input=PRELOAD_SOURCE, text=True, check=True)
    for site in (1, 2):
        cluster.run_command("model", "publish", workload.paths[site]).expect_success()
    cluster.environment["LD_PRELOAD"] = str(library_path)
    return cluster


def test_files_and_directories_are_written_and_replaced(limited_cluster, workload):
    file_path = limited_cluster.get_output_path()
    directory = file_path.with_name("checkpoint")
    for round_number in (1, 2):
        for path in (file_path, directory):
            limited_cluster.run_command("fetch", path, round=round_number).expect_success()
        assert_same_bits(np.load(file_path), workload.vectors[round_number])
        assert_same_bits(load_checkpoint(directory)["vector"], workload.vectors[round_number])
    assert sorted(os.listdir(file_path.parent)) == ["checkpoint", "output.npy"]


def test_later_of_two_concurrent_fetches_writes_the_output(limited_cluster, workload):
    path = limited_cluster.get_output_path()
    max_rate = f"{workload.vectors[1].nbytes // 3}B/s"
    earlier = limited_cluster.start_command("fetch", path, round=1, max_rate=max_rate)
    wait_until(lambda: list(path.parent.glob(".*.partial/data-*/output")), "the staged file")
    earlier.send_signal(signal.SIGSTOP)
    limited_cluster.run_command("fetch", path, round=2).expect_success()
    earlier.send_signal(signal.SIGCONT)
    earlier.wait_for_exit().expect_error(EXIT_USAGE, "another fetch")
    assert_same_bits(np.load(path), workload.vectors[2])
    assert os.listdir(path.parent) == ["output.npy"]


@pytest.mark.parametrize("is_mixed", [False, True])
def test_concurrent_rotations_keep_the_ca_key(limited_cluster, is_mixed):
    """With `is_mixed`, `flock` works for one of the commands, as on another machine's mount."""
    cluster = limited_cluster
    paths = [cluster.directory / "authority.toml", get_config_path(cluster, "coordinator-0")]
    rotations = [cluster.start_command("ca", "rotate", authority=paths[0]) for _ in range(2)]
    if is_mixed:
        del cluster.environment["LD_PRELOAD"]
    rotations.append(cluster.start_command("ca", "rotate", authority=paths[0]))
    results = [rotation.wait_for_exit() for rotation in rotations]
    assert len({tomllib.loads(path.read_text())["ca_private_key"] for path in paths}) == 1
    assert max(result.expect_success()["signing_ca"] for result in results) == 3
    assert not list(cluster.directory.glob(".*.lock"))


def test_lock_of_a_killed_command_is_named_in_the_error(limited_cluster):
    profile = limited_cluster.get_profile()
    (lock_path := profile.with_name(f".{profile.name}.lock")).mkdir()
    limited_cluster.start_command("renew").wait_for_exit(120).expect_error(EXIT_UNAVAILABLE, lock_path.name)
    lock_path.rmdir()
    limited_cluster.run_command("renew").expect_success()
