"""Fixed seeds of the fault harness, and the planted bugs that it must catch."""

import pytest

from tests.faults.checker import check_history
from tests.faults.harness import Options, record_history
from tests.faults.history import MachineFault, read_history


@pytest.mark.parametrize("seed", range(1, 7))
def test_random_faults_break_no_promise(tmp_path, seed):
    records = read_history([record_history(tmp_path / "run", Options(seed, round_count=6))])
    assert check_history(records) == []
    assert sum(isinstance(record, MachineFault) for record in records) == 6


@pytest.mark.parametrize(
    ("planted_bug", "kind", "expected_promises"),
    [
        ("bug-double-count", "kill", {"P2"}),
        ("bug-arrival-order", "kill", {"P2"}),
        ("bug-one-copy", "kill-after-commit", {"P1"}),
        ("bug-torn-read", "kill", {"P1", "P2"}),
    ],
)
def test_checker_catches_planted_bug(tmp_path, planted_bug, kind, expected_promises):
    options = Options(seed=2, round_count=3, kinds=(kind,), planted_bug=planted_bug)
    violations = check_history(read_history([record_history(tmp_path / "run", options)]))
    assert expected_promises & {violation.promise for violation in violations}, violations
