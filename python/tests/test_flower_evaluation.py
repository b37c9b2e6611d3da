"""What sites can read under Flower wrappers that skip or change the strategy's evaluation."""

import pytest
from test_flower_strategy import (
    DelegatingStrategy,
    NoChange,
    NoisyArgument,
    NoisyArgumentInPlace,
    NoisyResult,
    ReadingGrid,
    build_ones,
    build_record,
    build_wrapper,
    cluster,  # noqa: F401
    shift_record,
)

import shardfold
from shardfold.flower import ShardfoldFedAvg
from tests.support.known_bugs import check_promise, known_bug


def fetch_latest_value(cluster):  # noqa: F811
    return cluster.connect_site(1).fetch_arrays()[1]["student"].flat[0]


@pytest.mark.parametrize("base", [ShardfoldFedAvg, DelegatingStrategy])
def test_wrapper_that_replaces_the_mean_in_evaluation_messages_is_refused(cluster, base):  # noqa: F811
    class NoisyEvaluation(NoisyArgument):
        def configure_evaluate(self, server_round, arrays, config, grid):
            messages = super().configure_evaluate(server_round, arrays, config, grid)
            for message in messages:
                message.content["arrays"] = shift_record(arrays, 0.25)
            return messages

    strategy, grid = (
        build_wrapper(NoisyEvaluation, base, cluster, fraction_evaluate=1.0),
        ReadingGrid(cluster),
    )
    with pytest.raises(shardfold.InvalidInputError, match=r"replaces arrays.*expose_means=True"):
        grid.run_and_read(strategy)
    grid.read_rounds()
    assert grid.values == {1.25}


@pytest.mark.parametrize(("mixin", "expected"), [(NoChange, {1, 2, 3}), (NoisyResult, {1, 2.25, 3.5})])
def test_result_is_published_if_a_wrapper_configures_no_evaluation(cluster, mixin, expected):  # noqa: F811
    class NoEvaluation(mixin):
        def aggregate_train(self, server_round, replies):
            result = super().aggregate_train(server_round, replies)
            self.grid.push_messages([])  # Its own exchange is not the evaluation.
            return result

        def configure_evaluate(self, *_arguments):
            return []

        def aggregate_evaluate(self, *_arguments):
            return None

    strategy = build_wrapper(NoEvaluation, DelegatingStrategy, cluster)
    strategy.grid = ReadingGrid(cluster)
    assert strategy.grid.run_and_read(strategy) == expected
    assert fetch_latest_value(cluster) == max(expected)
    assert "push_messages" not in vars(strategy.grid)


@pytest.mark.parametrize(
    ("mixin", "last_round", "expected"),
    [
        (NoChange, 1, {1, 2}),
        (NoChange, 2, {1, 2, 3}),
        (NoisyResult, 2, {1, 2.25, 3.5}),
        (NoisyArgument, 2, {1.25, 2.5}),
        (NoisyArgumentInPlace, 2, {1, 2.25}),
    ],
)
def test_early_stop_of_a_wrapper_publishes_what_its_last_round_would(cluster, mixin, last_round, expected):  # noqa: F811
    strategy = build_wrapper(mixin, DelegatingStrategy, cluster)
    grid = strategy.grid = ReadingGrid(cluster)
    checked_rounds = []

    def should_stop(server_round, _result):
        checked_rounds.append(server_round)
        return server_round == last_round

    arrays = build_record(build_ones("student"))
    strategy.start(grid, arrays, 5, evaluate_fn=grid.read_rounds, should_stop=should_stop)
    grid.read_rounds()
    assert grid.values == expected
    assert checked_rounds == list(range(1, last_round + 1))
    assert "push_messages" not in vars(grid)


def test_result_is_published_if_a_wrapper_stops_early_without_an_evaluation(cluster):  # noqa: F811
    strategy, arrays = (
        build_wrapper(NoChange, DelegatingStrategy, cluster),
        build_record(build_ones("student")),
    )
    strategy.start(ReadingGrid(cluster), arrays, 2, should_stop=lambda *_arguments: True)
    assert fetch_latest_value(cluster) == 2


def test_result_is_published_if_a_node_never_replies_to_an_evaluation_of_a_wrapper(cluster):  # noqa: F811
    class OwnEvaluation:
        def configure_evaluate(self, server_round, arrays, config, grid):
            return super().configure_evaluate(server_round, shift_record(arrays, 5), config, grid)

        def aggregate_evaluate(self, *_arguments):
            return None

    class LossyGrid(ReadingGrid):
        def pull_messages(self, message_ids):
            is_evaluation = self.replies[0].metadata.message_type == "evaluate"
            return [] if is_evaluation else super().pull_messages(message_ids)

    strategy = build_wrapper(OwnEvaluation, DelegatingStrategy, cluster, fraction_evaluate=1.0)
    strategy.start(LossyGrid(cluster), build_record(build_ones("student")), 1, timeout=3)
    assert fetch_latest_value(cluster) == 2


@known_bug("N284", "sites can read a mean between its publish and the check of the wrapper's messages")
def test_mean_is_never_readable_if_a_wrapper_replaces_it_in_the_messages(cluster):  # noqa: F811
    class NoisyEvaluation(NoisyArgument):
        def configure_evaluate(self, server_round, arrays, config, grid):
            messages = super().configure_evaluate(server_round, arrays, config, grid)
            grid.read_rounds()
            for message in messages:
                message.content["arrays"] = shift_record(arrays, 0.25)
            return messages

    grid = ReadingGrid(cluster)
    with pytest.raises(shardfold.InvalidInputError, match="replaces arrays"):
        grid.run_and_read(build_wrapper(NoisyEvaluation, ShardfoldFedAvg, cluster, fraction_evaluate=1.0))
    with check_promise():
        assert grid.values == {1.25}
