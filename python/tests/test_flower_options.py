"""The strategy with a loop of its own, with other sites' rounds, and under `--read-access contributors`."""

from copy import deepcopy

import pytest
from flwr.app import ConfigRecord
from flwr.serverapp.strategy import DifferentialPrivacyClientSideFixedClipping
from test_flower_strategy import (
    LocalGrid,
    build_ones,
    build_record,
    cluster,  # noqa: F401
)

import shardfold
from shardfold.flower import ShardfoldFedAvg
from tests.support.known_bugs import check_promise, known_bug


def add_one(arrays):
    return {"student": arrays["student"] + 1}


def run_round(strategy, grid):
    """Returns the seconds until the round's cutoff."""
    messages = strategy.configure_train(1, build_record(build_ones("student")), ConfigRecord(), grid)
    view = strategy.operator.get_round(strategy.operator.list_rounds()[-1]["round"])
    strategy.aggregate_train(1, grid.send_and_receive(messages))
    return (view["cutoff_at_ms"] - view["opened_at_ms"]) / 1000


def test_own_loop_sets_the_cutoff(cluster):  # noqa: F811
    class OwnStart(ShardfoldFedAvg):
        def start(self, grid, timeout):
            return run_round(self, grid)

    grid, profile = LocalGrid(cluster, add_one), cluster.operator_profile
    assert OwnStart(profile=profile).start(grid, 14400) == 14400
    assert run_round(ShardfoldFedAvg(profile=profile, default_timeout=7200), grid) == 7200


def test_metric_of_a_site_does_not_mark_an_evaluation(cluster):  # noqa: F811
    operator, arrays = cluster.connect_operator(), build_ones("student")
    base = operator.publish(arrays)["round"]
    round = operator.open_round([1], base=base, min_sites=1)["round"]
    cluster.connect_site(1).submit(add_one(arrays), round, base=base, metrics={"is_flower_evaluation": 1})
    assert LocalGrid(cluster, add_one).run_strategy({}, 1) == {"student": 3}


def test_evaluation_that_no_node_may_read_is_refused(cluster):  # noqa: F811
    operator = cluster.connect_operator()
    operator.set_read_access("contributors")
    wrapper = DifferentialPrivacyClientSideFixedClipping(
        ShardfoldFedAvg(profile=cluster.operator_profile), 1, 1, 2
    )
    with pytest.raises(shardfold.InvalidInputError, match="fraction_evaluate=0"):
        wrapper.start(LocalGrid(cluster, add_one), build_record(build_ones("student")), 1)
    assert not operator.list_rounds()


@known_bug("N953", "a node keeps its worker until the cutoff, so the nodes that wait for one are late")
def test_nodes_that_share_one_worker_are_accepted(cluster):  # noqa: F811
    class SerialGrid(LocalGrid):
        def send_and_receive(self, messages, timeout=None):
            self.assign_message_ids(messages)
            return [self.deliver_message(deepcopy(message)) for message in messages]

    strategy = ShardfoldFedAvg(profile=cluster.operator_profile, fraction_evaluate=0.0)
    strategy.start(SerialGrid(cluster, add_one), build_record(build_ones("student")), 1, timeout=10)
    with check_promise():
        assert [view["accepted"] for view in strategy.rounds.values()] == [[1, 2]]
