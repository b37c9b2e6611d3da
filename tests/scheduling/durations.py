"""Reads and records durations.json, which has the wall time and the CPU time of each test."""

import contextlib
import fcntl
import json
import threading
from collections import Counter
from collections.abc import Generator
from pathlib import Path
from typing import NamedTuple

import psutil
import pytest

DURATIONS_PATH = Path(__file__).with_name("durations.json")
_CPU_PROPERTY = "cpu_seconds"
_SAMPLE_INTERVAL_SECONDS = 0.5


class Duration(NamedTuple):
    wall_seconds: float
    cpu_seconds: float

    @property
    def load(self) -> float:
        """The mean number of busy cores."""
        return self.cpu_seconds / max(self.wall_seconds, 0.1)


# An unknown test starts early, and counts as twice as busy as the mean test.
DEFAULT_DURATION = Duration(wall_seconds=40, cpu_seconds=20)


def read_durations(path: Path = DURATIONS_PATH) -> dict[str, Duration]:
    return {test_id: Duration(*values) for test_id, values in json.loads(path.read_text()).items()}


def _get_own_cpu_seconds() -> float:
    """Returns the CPU time of this process and of its descendants, also those that have been waited for."""
    total_seconds = 0.0
    for process in [psutil.Process(), *psutil.Process().children(recursive=True)]:
        with contextlib.suppress(psutil.Error):
            total_seconds += sum(process.cpu_times()[:4])
    return total_seconds


def update_durations(
    measured: dict[str, Duration], root_directory: Path, path: Path = DURATIONS_PATH
) -> None:
    """Merges `measured` into `path`, and drops the tests whose function no longer exists."""

    def is_defined(test_id: str) -> bool:
        file_name, *_, function_name = test_id.partition("[")[0].split("::")
        source_path = root_directory / file_name
        return source_path.exists() and f"def {function_name}(" in source_path.read_text()

    with path.open("r+") as file:
        # .ci/run runs two pytest sessions at once.
        fcntl.flock(file, fcntl.LOCK_EX)
        lines = [
            f"{json.dumps(test_id)}: {json.dumps([round(seconds, 1) for seconds in duration])}"
            for test_id, duration in sorted((read_durations(path) | measured).items())
            if is_defined(test_id)
        ]
        file.write("{\n" + ",\n".join(lines) + "\n}\n")
        file.truncate()


class CpuMeter:
    """A plugin for each xdist worker, which adds the CPU time of a test to its last report."""

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_logstart(self) -> None:
        self._start_cpu_seconds = _get_own_cpu_seconds()

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_teardown(self, item: pytest.Item) -> Generator[None, None, None]:
        try:
            yield
        finally:
            item.user_properties.append(
                (_CPU_PROPERTY, max(_get_own_cpu_seconds() - self._start_cpu_seconds, 0))
            )


class DurationRecorder:
    """A plugin for the xdist controller.

    The nodes of a local cluster are orphans, so no worker waits for them. Their CPU time is sampled, and
    attributed by the variable PYTEST_CURRENT_TEST that they inherit.
    """

    def __init__(self, run_id: str):
        self._run_id = run_id
        self._wall_seconds: Counter[str] = Counter()
        self._cpu_seconds: Counter[str] = Counter()
        self._incomplete_tests: set[str] = set()
        self._orphans: dict[psutil.Process, tuple[str, float]] = {}
        self._is_finished = threading.Event()
        self._sampler = threading.Thread(target=self._sample_orphans, daemon=True)
        self._sampler.start()

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._wall_seconds[report.nodeid] += report.duration
        self._cpu_seconds[report.nodeid] += dict(report.user_properties).get(_CPU_PROPERTY, 0)
        if not report.passed and not hasattr(report, "wasxfail"):
            self._incomplete_tests.add(report.nodeid)

    def pytest_sessionfinish(self, session: pytest.Session) -> None:
        self._is_finished.set()
        self._sampler.join()
        for test_id, cpu_seconds in self._orphans.values():
            self._cpu_seconds[test_id] += cpu_seconds
        measured = {
            test_id: Duration(wall_seconds, self._cpu_seconds[test_id])
            for test_id, wall_seconds in self._wall_seconds.items()
            if test_id not in self._incomplete_tests
        }
        update_durations(measured, session.config.rootpath)

    def _sample_orphans(self) -> None:
        while not self._is_finished.wait(_SAMPLE_INTERVAL_SECONDS):
            descendants = set(psutil.Process().children(recursive=True))
            for process in set(psutil.process_iter()) - descendants:
                with contextlib.suppress(psutil.Error):
                    if process.name().startswith("shardfold"):
                        self._sample_process(process)

    def _sample_process(self, process: psutil.Process) -> None:
        environment = process.environ()
        if environment.get("PYTEST_XDIST_TESTRUNUID") == self._run_id:
            test_id = environment.get("PYTEST_CURRENT_TEST", "").rpartition(" (")[0]
            self._orphans[process] = (test_id, sum(process.cpu_times()[:2]))
