"""Marks the test of an open bug as an expected failure of one assertion.

    @known_bug("L99", "fetch returns the previous round")
    def test_fetch_returns_the_latest_round(cluster):
        ...
        with check_promise():
            assert fetched["round"] == latest_round

Once the bug is fixed, remove the marker and the `with`, and move the test to its subject's file.
"""

import contextlib
from collections.abc import Iterator

import pytest


class BrokenPromiseError(Exception):
    """An assertion inside `check_promise` failed."""


def known_bug(bug_id: str, effect: str, *, is_race: bool = False) -> pytest.MarkDecorator:
    """Expects `BrokenPromiseError`. Any other exception fails the test, as does a pass unless `is_race`."""
    return pytest.mark.xfail(reason=f"{bug_id}: {effect}", raises=BrokenPromiseError, strict=not is_race)


@contextlib.contextmanager
def check_promise() -> Iterator[None]:
    """Converts an `AssertionError` of its block to `BrokenPromiseError`. Setup belongs outside the block."""
    try:
        yield
    except AssertionError as error:
        raise BrokenPromiseError(str(error)) from error
