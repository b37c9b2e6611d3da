"""Rounds with a quorum, and a `SiteLoop` that misses one."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from support import SUM_OF_DELTAS, TIMEOUT_SECONDS, wait_until

import shardfold

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)


@pytest.mark.parametrize("max_staleness", [0, 1])
def test_late_site_loop_joins_the_next_round(max_staleness):
    """Sites 1 and 2 form the quorum of round 2, and sites 1 and 3 that of round 3. Site 4 is absent."""
    with shardfold.LocalCluster(
        np.zeros(100, np.float32), [1, 2, 3, 4], aggregators=2, coordinators=1
    ) as cluster:
        operator = cluster.connect_operator()
        operator.publish(np.zeros(100, np.float32))
        options = {"optimizer": SUM_OF_DELTAS, "base": "latest", "max_staleness": max_staleness}
        operator.set_schedule(cutoff="1h", quorum=2, grace=0.1, **options)

        def run_site(site, last_round):
            vector = np.zeros(100, np.float32)
            with shardfold.SiteLoop(cluster.connect_site(site), vector, last_round=last_round) as loop:
                for _ in loop:
                    if site == 3:
                        wait_until(lambda: operator.get_round(2)["state"] != "open")
                    vector += site
                    loop.submit()
            return [receipt["round"] for receipt in loop.receipts]

        with ThreadPoolExecutor(3) as executor:
            assert list(executor.map(run_site, [1, 2, 3], [3, 2, 3])) == [[2, 3], [2], [3]]
        view = operator.get_round(3)
        assert view["offers"][1]["base"] == 2 - max_staleness
        assert view["quorum"] == {
            "site_count": 2,
            "grace_ms": 100,
            "reached_at_ms": view["cutoff_at_ms"] - 100,
        }
        assert set(operator.fetch_arrays(3)[1]["vector"]) == {1.5 + 2}
        assert [record["quorum"] for record in operator.iterate_round_records(2)] == [view["quorum"]]


def test_invalid_quorum_raises_an_argument_error(operator):
    for options, message in [
        ({"quorum": 0}, "quorum is 0"),
        ({"quorum": -1}, "quorum"),
        ({"grace": 1}, "quorum"),
    ]:
        with pytest.raises(shardfold.ShardfoldError, match=message) as raised:
            operator.open_round(**options)
        assert raised.value.code == "invalid_argument"
    with pytest.raises(shardfold.ShardfoldError, match="needs an interval"):
        operator.set_schedule()
    assert operator.open_round(quorum=2)["quorum"] == {
        "site_count": 2,
        "grace_ms": 30_000,
        "reached_at_ms": None,
    }
