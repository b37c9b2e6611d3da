"""A plugin that finds races in tests: it pauses at random before commands and kills, as on a busy machine.

Usage: scripts/test -p tests.scheduling.pauses
"""

import random
import time
from collections.abc import Callable

import pytest

_MAX_PAUSE_SECONDS = 0.7
# Without a limit, tests of many commands would miss their cutoffs.
_MAX_TOTAL_SECONDS = 8.0
_PROBABILITIES = {"spawn": 0.2, "kill_nodes": 0.5}


@pytest.fixture(autouse=True)
def add_random_pauses(monkeypatch: pytest.MonkeyPatch) -> None:
    # conftest.py must register tests.support for assertion rewriting before this import.
    from tests.support.cluster import Cluster

    generator, total_seconds = random.Random(), 0.0

    def wrap_method(method: Callable[..., object], probability: float) -> Callable[..., object]:
        def call_after_pause(*arguments: object, **options: object) -> object:
            nonlocal total_seconds
            if total_seconds < _MAX_TOTAL_SECONDS and generator.random() < probability:
                pause_seconds = generator.uniform(0, _MAX_PAUSE_SECONDS)
                total_seconds += pause_seconds
                time.sleep(pause_seconds)
            return method(*arguments, **options)

        return call_after_pause

    for name, probability in _PROBABILITIES.items():
        monkeypatch.setattr(Cluster, name, wrap_method(getattr(Cluster, name), probability))
