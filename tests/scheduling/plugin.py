"""Starts the longest tests first, each when its recorded load fits the cores. Needs `--dist worksteal`."""

import os
import uuid
from collections.abc import Generator

import psutil
import pytest

from tests.scheduling.cores import CorePool, restrict_to_cores
from tests.scheduling.durations import (
    DEFAULT_DURATION,
    CpuMeter,
    Duration,
    DurationRecorder,
    read_durations,
)

_MEMORY_BYTES_PER_WORKER = 2**30


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help="update tests/scheduling/durations.json")


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers() -> int:
    """Returns more workers than cores, because most tests wait for timers. `CorePool` limits the load."""
    core_count = len(os.sched_getaffinity(0))
    return max(1, min(core_count * 5 // 4 + 4, psutil.virtual_memory().total // _MEMORY_BYTES_PER_WORKER))


def pytest_configure(config: pytest.Config) -> None:
    if hasattr(config, "workerinput"):
        config.pluginmanager.register(WorkerScheduler(config))
        if config.getoption("--record-durations"):
            config.pluginmanager.register(CpuMeter())
        return
    config.pluginmanager.register(FailurePrinter(config))
    if config.getoption("--record-durations"):
        if not config.getoption("numprocesses"):
            raise pytest.UsageError("--record-durations needs --numprocesses of at least 1")
        config.option.testrunuid = uuid.uuid4().hex
        config.pluginmanager.register(DurationRecorder(config.option.testrunuid))


def deal_to_workers(items: list[pytest.Item], worker_count: int) -> list[pytest.Item]:
    """Orders `items` so that each worker's first test is one of the first `worker_count`, and so on.

    xdist gives each worker one contiguous range, the longer ranges last. An idle worker steals from the end
    of another's range.
    """
    return [item for index in reversed(range(worker_count)) for item in items[index::worker_count]]


class FailurePrinter:
    """Prints the error of each failure at once, so that a run that is killed still shows it."""

    def __init__(self, config: pytest.Config):
        self._config = config

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.failed:
            error_lines = [line[:300] for line in report.longreprtext.splitlines() if line.startswith("E ")]
            lines = [f"\n{report.nodeid} failed in its {report.when} phase", *error_lines[:5]]
            self._config.get_terminal_writer().line("\n".join(lines))
            self._config.get_terminal_writer().flush()


class WorkerScheduler:
    """A plugin for each xdist worker."""

    def __init__(self, config: pytest.Config):
        self._durations = read_durations()
        self._worker_count = config.workerinput["workercount"]
        # All sessions in this checkout share the file, and so the cores.
        self._core_pool = CorePool(config.cache.mkdir("scheduling") / "cores.lock", os.sched_getaffinity(0))

    def _get_duration(self, item: pytest.Item) -> Duration:
        return self._durations.get(item.nodeid, DEFAULT_DURATION)

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        items.sort(key=lambda item: self._get_duration(item).wall_seconds, reverse=True)
        items[:] = deal_to_workers(items, self._worker_count)

    # As the outermost wrapper, it waits before pytest-timeout starts its timer.
    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_protocol(self, item: pytest.Item) -> Generator[None, object, object]:
        if item.get_closest_marker("isolated_cores"):
            reservation = self._core_pool.reserve_isolated_cores()
        else:
            reservation = self._core_pool.reserve_shares(item.nodeid, self._get_duration(item))
        with reservation as cores, restrict_to_cores(cores):
            return (yield)
