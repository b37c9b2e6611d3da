"""Fixed seeds of the fault harness, and the planted bugs that it must catch."""

import pytest

from tests.faults.checker import check_history
from tests.faults.harness import Options, record_history
from tests.faults.history import MachineFault, read_history
from tests.faults.machine_faults import (
    DEGRADATION_KINDS,
    HOLDER_OUTAGE,
    HOST_KINDS,
    LOST_DISKS,
    LOST_ZONE,
    MEMBERSHIP_KINDS,
    PARTIAL_RESTORE,
    STALE_CLOCKS,
    is_kind_supported,
)

# Each slice has over 4 MiB, so it is forwarded to its replica during the fold.
FORWARDED = {"round_count": 4, "element_count": 3_200_003, "slice_counts": (2, 3)}
CASES = {
    **{f"seed {seed}": Options(seed, round_count=6) for seed in range(1, 7)},
    **{f"basic seed {seed}": Options(seed, round_count=6, is_basic=True) for seed in range(1, 7)},
    **{kind: Options(11, round_count=4, kinds=(kind,)) for kind in DEGRADATION_KINDS},
    # The harness has too few sites for a mask otherwise.
    **{
        f"rebasing seed {seed}": Options(seed, round_count=6, failpoints="aggregator-mask-small-sums=return")
        for seed in range(1, 4)
    },
    "forwarded sums": Options(7, memory_limit_bytes=128_000_000, **FORWARDED),
    "resumed copies": Options(8, failpoints="tls-record-limit=return(256)", **FORWARDED),
    "unequal aggregators": Options(9, round_count=2, ingress_rates=("500kB/s", "4MB/s", "8MB/s")),
    "late site": Options(21, round_count=3, overtime_seconds=3600, has_late_site=True),
    "site outage": Options(22, round_count=2, has_site_outage=True),
    "holder outage": Options(23, round_count=2, upload_seconds=4, kinds=(HOLDER_OUTAGE,)),
    "stale clocks": Options(24, round_count=4, kinds=(STALE_CLOCKS,)),
    "lost disks": Options(25, round_count=4, kinds=(LOST_DISKS,)),
    "lost zone": Options(26, round_count=3, host_count=3, kinds=(LOST_ZONE,)),
    "setting changes": Options(
        27, round_count=4, kinds=("kill", "cluster-restart", "rollback"), has_setting_changes=True
    ),
    "two hosts": Options(10, round_count=4, host_count=2, kinds=HOST_KINDS),
    "three hosts": Options(11, round_count=4, host_count=3, kinds=HOST_KINDS),
    "cache": Options(14, round_count=4, has_cache=True),
    "membership": Options(12, round_count=6, kinds=MEMBERSHIP_KINDS),
    "rollbacks": Options(13, round_count=5, kinds=("rollback", "replace")),
    # In each round a site stops in mid-upload, and the site timeout outlasts the harness's own.
    "overtime": Options(
        2087, round_count=2, kinds=("kill", "pause"), site_timeout_seconds=600, overtime_seconds=30
    ),
    "training": Options(14, round_count=6, has_training=True),
    "training and rollbacks": Options(15, round_count=4, kinds=("rollback",), has_training=True),
    "narrow dtypes": Options(
        17, round_count=5, has_narrow_dtypes=True, failpoints="aggregator-mask-small-sums=return"
    ),
    "narrow dtypes and training": Options(18, round_count=5, has_narrow_dtypes=True, has_training=True),
    "partial restores": Options(16, round_count=4, kinds=(PARTIAL_RESTORE, "rollback"), has_training=True),
}


@pytest.mark.parametrize("options", CASES.values(), ids=CASES)
def test_random_faults_break_no_promise(tmp_path, options):
    if not any(map(is_kind_supported, options.list_kinds())):
        pytest.skip("needs nftables and network namespaces, or libfaketime")
    records = read_history([record_history(tmp_path / "run", options)])
    assert check_history(records) == []
    kinds = [record.kind for record in records if isinstance(record, MachineFault)]
    assert sum(not kind.startswith("extra:") for kind in kinds) == options.round_count


@pytest.mark.parametrize(
    ("planted_bug", "kind", "expected_promises"),
    [
        ("bug-double-count", "kill", {"P2"}),
        ("bug-arrival-order", "kill", {"P2"}),
        ("bug-one-copy", "kill-after-commit", {"P1"}),
        ("bug-one-copy", "repeated-pause", {"P1"}),
        ("bug-torn-read", "kill", {"P1", "P2"}),
    ],
)
def test_checker_catches_planted_bug(tmp_path, planted_bug, kind, expected_promises):
    options = Options(seed=2, round_count=3, kinds=(kind,), failpoints=f"{planted_bug}=return")
    violations = check_history(read_history([record_history(tmp_path / "run", options)]))
    assert expected_promises & {violation.promise for violation in violations}, violations


def test_checker_catches_two_copies_on_one_host(tmp_path):
    """A third copy would be on the other host, and hide the planted bug once it has arrived."""
    options = Options(
        2, round_count=1, host_count=2, kinds=("pause",), failpoints="bug-one-domain=return", copy_count=2
    )
    violations = check_history(read_history([record_history(tmp_path / "run", options)]))
    assert "P1" in {violation.promise for violation in violations}, violations
