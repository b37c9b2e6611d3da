"""The stages of .ci/run, and the pytest plugin that schedules the tests."""

import os
import subprocess
import sys

import psutil
import pytest

from tests.scheduling.durations import Duration, read_durations, update_durations
from tests.scheduling.plugin import deal_to_workers
from tests.support.command import REPOSITORY_DIRECTORY, Process, wait_until

HOLDER_SOURCE = """
import json, pathlib, sys, time
from tests.scheduling.cores import CorePool
from tests.scheduling.durations import Duration

pool, load = CorePool(pathlib.Path(sys.argv[1]), set(range(int(sys.argv[2])))), sys.argv[3]
print(json.dumps("waiting"), flush=True)
if load == "isolated":
    reservation = pool.reserve_isolated_cores()
else:
    reservation = pool.reserve_shares("test", Duration(1, float(load)))
with reservation as cores:
    print(json.dumps(cores), flush=True)
    time.sleep(600)
"""


def start_stages(directory, script):
    prologue = f"set -euo pipefail; cd {directory}; source {REPOSITORY_DIRECTORY}/.ci/stages.sh"
    return Process(["env", "--default-signal=INT", "bash", "-c", f"{prologue}\n{script}\nfinish_stages"])


def has_exited(pid_path):
    try:
        return psutil.Process(int(pid_path.read_text())).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_stages_overlap_and_wait_for_their_prerequisites(tmp_path):
    script = """
        start_stage writer '' bash -c 'cat pipe >copy'
        start_stage reader writer grep data copy
        start_stage feeder '' bash -c 'echo data >pipe; echo noise; echo "test result: ok. 1 passed"'
    """
    os.mkfifo(tmp_path / "pipe")
    result = start_stages(tmp_path, script).wait_for_exit()
    assert result.exit_code == 0, result
    assert "test result: ok. 1 passed" in result.stdout
    assert "noise" not in result.stdout


def test_failed_command_fails_its_stage_and_the_run(tmp_path):
    script = """
        fail_early() { echo cause; false; touch after-failure; }
        start_stage broken '' fail_early
        start_stage dependent broken touch dependent
        start_stage independent '' touch independent
    """
    result = start_stages(tmp_path, script).wait_for_exit()
    assert result.exit_code == 1
    assert "FAILED with exit code 1\ncause\n" in result.stdout
    assert {path.name for path in tmp_path.iterdir()} == {"independent", "target"}


def test_stage_does_not_ignore_sigint(tmp_path):
    result = start_stages(tmp_path, "start_stage interrupted '' sh -c 'kill -INT $$'").wait_for_exit()
    assert "FAILED with exit code 130" in result.stdout, result


@pytest.mark.parametrize("is_terminated", [False, True])
def test_run_leaves_no_daemon_behind(tmp_path, is_terminated):
    script = f"""
        start_daemon() {{
          setsid --fork sh -c 'echo $$ >new; mv new pid; exec sleep 600'
          until [ -e pid ]; do sleep 0.1; done
          sleep {600 if is_terminated else 0}
        }}
        start_stage daemon '' start_daemon
    """
    run = start_stages(tmp_path, script)
    wait_until((tmp_path / "pid").exists, "daemon")
    if is_terminated:
        run.child.terminate()
    assert (run.wait_for_exit().exit_code != 0) == is_terminated
    assert has_exited(tmp_path / "pid")


@pytest.fixture
def start_holder(tmp_path, request):
    def start_process(core_count, load):
        arguments = [sys.executable, "-c", HOLDER_SOURCE, tmp_path / "lock", core_count, load]
        holder = Process(arguments, {"PYTHONPATH": str(REPOSITORY_DIRECTORY)})
        request.addfinalizer(holder.kill)
        wait_until(holder.get_lines, "start of the holder")
        return holder

    return start_process


def wait_for_cores(holder):
    return set(wait_until(lambda: holder.get_lines()[1:], "reservation")[0])


@pytest.mark.parametrize(
    ("core_count", "loads"), [(2, [0.5, 0.5, 0.5]), (2, [0.1, "isolated"]), (32, ["isolated", "isolated"])]
)
def test_reservation_waits_until_a_holder_has_exited(start_holder, core_count, loads):
    holders = []
    for load in loads[:-1]:
        holders.append(start_holder(core_count, load))
        wait_for_cores(holders[-1])
    last_holder = start_holder(core_count, loads[-1])
    with pytest.raises(subprocess.TimeoutExpired):
        last_holder.child.wait(0.5)
    assert last_holder.get_lines() == ["waiting"]
    holders[0].kill()
    assert wait_for_cores(last_holder)


def test_isolated_cores_are_disjoint_from_those_of_the_busiest_test(start_holder):
    shared_cores, isolated_cores = (wait_for_cores(start_holder(32, load)) for load in (100, "isolated"))
    assert (shared_cores, isolated_cores) == (set(range(28)), set(range(28, 32)))


def test_each_worker_starts_with_one_of_the_first_tests():
    """xdist divides 8 tests among 3 workers into ranges of 2, 3 and 3."""
    assert deal_to_workers(list(range(8)), 3) == [2, 5, 1, 4, 7, 0, 3, 6]


def test_update_keeps_unmeasured_tests_and_drops_deleted_ones(tmp_path):
    (tmp_path / "test_a.py").write_text("def test_kept(): ...\ndef test_measured(): ...\n")
    path = tmp_path / "durations.json"
    path.write_text(
        '{"test_a.py::test_kept[a::b]": [1, 2], "test_a.py::test_x": [3, 4], "b.py::test": [5, 6]}'
    )
    update_durations({"test_a.py::test_measured": Duration(7.04, 8)}, tmp_path, path)
    assert read_durations(path) == {"test_a.py::test_kept[a::b]": (1, 2), "test_a.py::test_measured": (7, 8)}
