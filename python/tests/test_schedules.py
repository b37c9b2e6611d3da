"""Site loops under a schedule with a sample and a learning-rate schedule."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from support import TIMEOUT_SECONDS

import shardfold

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)
SITES = [1, 2, 3, 4]
LAST_ROUND = 7


@pytest.mark.parametrize("max_staleness", [0, 1])
@pytest.mark.parametrize("read_access", ["all", "contributors"])
def test_sampled_site_loops_follow_the_learning_rates(read_access, max_staleness):
    initial = np.zeros(100, np.float32)
    with shardfold.LocalCluster(initial, SITES, aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        operator.publish(initial)
        operator.set_read_access(read_access)
        rates = {"warmup_rounds": 2, "decay": "linear", "decay_rounds": 2, "final_learning_rate": 0.5}
        optimizer = shardfold.Optimizer("sgd", updates="deltas", momentum=0, **rates)
        options = {"base": "latest", "optimizer": optimizer, "max_staleness": max_staleness}
        operator.set_schedule(0.001, sample=2, sample_seed=3, cutoff="1h", **options)

        def run_site(site):
            vector = initial.copy()
            with shardfold.SiteLoop(cluster.connect_site(site), vector, last_round=LAST_ROUND) as loop:
                for _ in loop:
                    vector += site
                    loop.submit()
            return [receipt["round"] for receipt in loop.receipts]

        with ThreadPoolExecutor(len(SITES)) as executor:
            results = executor.map(run_site, SITES)
            # An invitation makes each waiting loop notice at once that its last round has ended.
            live_round = operator.wait_for_next_round(LAST_ROUND)["round"]
            operator.set_schedule(0.001, **options)
            operator.abort_round(live_round)
            joined_rounds = dict(zip(SITES, results, strict=True))
        expected = 0
        for number, rate in zip(range(2, LAST_ROUND + 1), [0.5, 1, 1, 0.75, 0.5, 0.5], strict=True):
            view = operator.wait_for_round(number)
            assert len(view["invited"]) == 2 and view["learning_rate_step_count"] == number - 1
            assert view["accepted"] == view["invited"] == [s for s in SITES if number in joined_rounds[s]]
            expected += rate * sum(view["accepted"]) / 2
            assert set(operator.fetch_arrays(number)[1]["vector"]) == {expected}
