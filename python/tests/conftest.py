"""Fixtures for the tests of the installed `shardfold` package."""

import multiprocessing
import shutil
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from support import CONTEXT, SITES, build_model, run_rank

import shardfold


@pytest.fixture(scope="session", autouse=True)
def cache_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """The fork server of the ranks inherits the variable, so it is the same in all tests."""
    path = tmp_path_factory.mktemp("cache")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_CACHE_HOME", str(path))
        yield path / "shardfold"


@pytest.fixture(scope="session")
def session_cluster() -> Iterator[shardfold.LocalCluster]:
    with shardfold.LocalCluster(build_model(0).state_dict(), SITES, aggregators=2, coordinators=1) as cluster:
        yield cluster


@pytest.fixture
def cluster(
    request: pytest.FixtureRequest, session_cluster: shardfold.LocalCluster, cache_directory: Path
) -> Iterator[shardfold.LocalCluster]:
    """A shared cluster for `build_model`, with no live round. No test's update equals one of its commits."""
    operator = session_cluster.connect_operator()
    shutil.rmtree(cache_directory, ignore_errors=True)
    # A module that overrides `session_cluster` has another model, and publishes it in each test.
    if not hasattr(request.module, "session_cluster"):
        earlier_rounds = operator.list_rounds()
        # A new site also compares its update with the two commits before the base, even if they are deleted.
        for _ in range(3):
            operator.publish(build_model(999).state_dict(), progress=False)
        for summary in earlier_rounds:
            if summary["state"] == "committed" and not summary["is_deleted"]:
                operator.delete_round(summary["round"])
    yield session_cluster
    if live_round := operator.get_status()["live_round"]:
        with suppress(shardfold.RefusedError):  # The upload of a cancelled call can have completed it since.
            operator.abort_round(live_round["summary"]["round"])


@pytest.fixture
def operator(cluster: shardfold.LocalCluster) -> shardfold.Operator:
    return cluster.connect_operator()


@pytest.fixture
def start_ranks(tmp_path):
    """Yields a function that calls `function` in new processes, and returns one future for each rank."""

    def start_processes(rank_count, function, *arguments):
        store_path = f"{tempfile.mkdtemp(dir=tmp_path)}/store"
        executors = [ProcessPoolExecutor(1, CONTEXT) for _ in range(rank_count)]
        return [
            executor.submit(run_rank, store_path, rank, rank_count, function, *arguments)
            for rank, executor in enumerate(executors)
        ]

    earlier_processes = set(multiprocessing.active_children())
    yield start_processes
    for process in set(multiprocessing.active_children()) - earlier_processes:
        process.kill()
