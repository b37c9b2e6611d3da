"""Divides the machine's cores among the tests that run at once."""

import contextlib
import fcntl
import math
import os
import random
import re
import time
from collections.abc import Iterator
from pathlib import Path

from tests.scheduling.durations import Duration

SHARES_PER_CORE = 16
# A test reserves this multiple of its mean load, because its load comes in bursts.
_HEADROOM = 1.5
_ISOLATED_CORE_COUNT = 4
_MIN_CORE_COUNT_FOR_ISOLATION = 16
# Every process starts threads in proportion to its cores: an idle cluster has 250 on 32 cores. The tests with
# a load below one core are the majority, and would exhaust the thread IDs.
_LIGHT_TEST_CORE_COUNT = 8
# These keep all their threads, because fewer would make a memory bound easier to meet.
_MEMORY_TEST_PATTERN = re.compile(r"memory|_cap\b|_cap_")
_POLL_INTERVAL_SECONDS = 0.02
# The first bytes of the lock file. Each later byte is one share.
_QUEUE_OFFSET, _ISOLATED_CORES_OFFSET, _FIRST_SHARE_OFFSET = range(3)


class CorePool:
    """A counting semaphore of byte-range locks on `lock_path`, which the exit of a holder releases."""

    def __init__(self, lock_path: Path, cores: set[int]):
        self._lock_path = lock_path
        self._cores = sorted(cores)
        has_isolated_cores = len(cores) >= _MIN_CORE_COUNT_FOR_ISOLATION
        self._isolated_cores = self._cores[-_ISOLATED_CORE_COUNT:] if has_isolated_cores else []
        self._shared_cores = [core for core in self._cores if core not in self._isolated_cores]
        self._share_count = len(self._shared_cores) * SHARES_PER_CORE

    @contextlib.contextmanager
    def reserve_shares(self, test_id: str, duration: Duration) -> Iterator[list[int]]:
        """Waits until the load of `duration` fits, and yields the cores on which the test may run."""
        # The limit lets a CPU-bound test start before the last waiting test has ended.
        share_count = min(math.ceil(duration.load * _HEADROOM * SHARES_PER_CORE), self._share_count * 3 // 4)
        cores = self._shared_cores
        if duration.load < 1 and not _MEMORY_TEST_PATTERN.search(test_id):
            cores = random.Random().sample(cores, min(len(cores), _LIGHT_TEST_CORE_COUNT))
        with self._lock_shares(max(share_count, 1)):
            yield cores

    @contextlib.contextmanager
    def reserve_isolated_cores(self) -> Iterator[list[int]]:
        """Waits for cores on which no other test runs, and yields them. On a small machine those are all."""
        if not self._isolated_cores:
            with self._lock_shares(self._share_count):
                yield self._cores
            return
        with self._lock_path.open("a") as file:
            fcntl.lockf(file, fcntl.LOCK_EX, 1, _ISOLATED_CORES_OFFSET)
            yield self._isolated_cores

    @contextlib.contextmanager
    def _lock_shares(self, share_count: int) -> Iterator[None]:
        with self._lock_path.open("a") as file:
            # One process at a time collects shares, so that two never wait for each other's.
            fcntl.lockf(file, fcntl.LOCK_EX, 1, _QUEUE_OFFSET)
            offsets: set[int] = set()
            while True:
                for offset in range(_FIRST_SHARE_OFFSET, _FIRST_SHARE_OFFSET + self._share_count):
                    if len(offsets) < share_count:
                        with contextlib.suppress(BlockingIOError):
                            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
                            offsets.add(offset)
                if len(offsets) == share_count:
                    break
                time.sleep(_POLL_INTERVAL_SECONDS)
            fcntl.lockf(file, fcntl.LOCK_UN, 1, _QUEUE_OFFSET)
            yield


@contextlib.contextmanager
def restrict_to_cores(cores: list[int]) -> Iterator[None]:
    """Sets the affinity of this thread, which the threads and processes that it starts inherit."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)
