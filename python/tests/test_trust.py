"""Roles, read access, `min_cohort` and metrics through Python."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from support import TIMEOUT_SECONDS, wait_until

import shardfold

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)

TIMES = {"cutoff": "1h", "deadline": "2h"}


def build_vector(value=0):
    return np.full(1000, value, np.float32)


@pytest.fixture
def own_cluster():
    """Its round 1 is `build_vector(100)`."""
    with shardfold.LocalCluster(build_vector(), [1, 2, 3], aggregators=2, coordinators=1) as cluster:
        cluster.connect_operator().publish(build_vector(100))
        yield cluster


def test_reader_evaluates_a_round_and_changes_nothing(own_cluster, tmp_path):
    operator = own_cluster.connect_operator()
    operator.set_read_access("contributors")
    operator.add_operator("evaluator", tmp_path / "evaluator.toml", role="reader")
    evaluator = shardfold.Operator(tmp_path / "evaluator.toml")

    assert set(evaluator.fetch_arrays(1)[1]["vector"]) == {100}
    assert evaluator.attach_metrics(1, {"accuracy": np.float32(0.5)})["evaluation"] == {"accuracy": 0.5}
    with pytest.raises(shardfold.RefusedError, match="needs the role rounds"):
        evaluator.open_round()
    with pytest.raises(shardfold.RefusedError, match="read_access is contributors"):
        own_cluster.connect_site(1).fetch_arrays(1)
    expected = {"round": 1, "sites": [], "operators": ["evaluator"], "is_complete": True}
    assert list(operator.iterate_readers()) == [expected]


def test_submit_checks_its_cohort_and_its_metrics(own_cluster):
    operator, site = own_cluster.connect_operator(), own_cluster.connect_site(1)
    round = operator.open_round([1], min_sites=1, **TIMES)["round"]
    with pytest.raises(shardfold.SmallCohortError):
        site.submit(build_vector(101), round, min_cohort=2)
    for metrics in ({"a": float("nan")}, {"a": "1"}, {1: 1}, {"a": torch.ones(2)}, {"": 1}, [("a", 1)]):
        with pytest.raises(shardfold.InvalidInputError, match="metric"):
            site.submit(build_vector(101), round, metrics=metrics)
    assert operator.get_round(round)["offered"] == []

    site.submit(build_vector(101), round, min_cohort=1, metrics={"loss": torch.tensor(2.5), "steps": 7})
    assert operator.get_round(round)["metrics"] == {"loss": 2.5, "steps": 7}


def test_loop_declines_a_small_round_and_reads_only_its_bases(own_cluster, tmp_path):
    operator = own_cluster.connect_operator()
    operator.set_read_access("contributors")

    def run_site(site):
        model, bases = build_vector(), []
        options = {"state_directory": tmp_path / str(site), "min_cohort": 2, "last_round": 5}
        with shardfold.SiteLoop(own_cluster.connect_site(site), model, **options) as loop:
            for base in loop:
                bases.append(base)
                model += site
                loop.submit(site, metrics={"loss": 4.0 * site})
        return [receipt["round"] for receipt in loop.receipts], bases

    def run_round(sites, min_sites):
        return operator.wait_for_round(operator.open_round(sites, min_sites=min_sites, **TIMES)["round"])

    with ThreadPoolExecutor(3) as executor:
        futures = [executor.submit(run_site, site) for site in (1, 2, 3)]
        small_round = operator.open_round([1], min_sites=1, **TIMES)["round"]
        wait_until(lambda: operator.get_round(small_round)["state"] == "aborted")
        assert [refusal["reason"] for refusal in operator.get_round(small_round)["refused"]] == ["declined"]
        views = [run_round(sites, 2) for sites in ([1, 2], [1, 2], [1, 3])]
        results = [future.result() for future in futures]

    assert results == [([3, 4, 5], [1, 3, 4]), ([3, 4], [1, 3]), ([5], [4])]
    assert views[-1]["metrics"] == {"loss": (1 * 4 + 3 * 12) / 4}
    assert [record["round"] for record in operator.iterate_readers() if 3 in record["sites"]][:1] == [4]
