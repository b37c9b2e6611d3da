"""Frozen tensors, ties and resumed runs, with Flower's messages delivered inside the test process."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from copy import deepcopy
from functools import partial

import numpy as np
import pytest
from flwr.app import Array, ArrayRecord, Context, Error, Message, MetricRecord, RecordDict
from flwr.serverapp.strategy import DifferentialPrivacyClientSideFixedClipping, Strategy
from flwr.supercore.task_identity import TaskIdentity
from safetensors.numpy import save_file
from support import TIMEOUT_SECONDS, wait_until

import shardfold
from shardfold.flower import ShardfoldFedAdam, ShardfoldFedAvg, offload_arrays

SITES = [1, 2]
TEACHER_NAMES = ["student", "teacher"]


class LocalGrid:
    """Runs the mod and `train_arrays` on one thread for each site."""

    def __init__(self, cluster, train_arrays, **mod_options):
        self.cluster, self.train_arrays, self.errors = cluster, train_arrays, []
        self.run_mod = partial(offload_arrays, **mod_options)

    def get_node_ids(self):
        return SITES

    def assign_message_ids(self, messages):
        for message in messages:
            message.metadata.__dict__["_message_id"] = str(message.metadata.dst_node_id)
        return [message.metadata.message_id for message in messages]

    def send_and_receive(self, messages, timeout=None):
        self.assign_message_ids(messages)
        with ThreadPoolExecutor(len(SITES)) as executor:
            return list(executor.map(self.deliver_message, map(deepcopy, messages)))

    def push_messages(self, messages):
        self.replies = self.send_and_receive(messages)
        return [reply.metadata.reply_to_message_id for reply in self.replies]

    def pull_messages(self, _message_ids):
        return self.replies

    def deliver_message(self, message):
        site = message.metadata.dst_node_id
        config = {"shardfold-profile": str(self.cluster.get_site_profile(site))}
        try:
            return self.run_mod(message, Context(1, site, config, RecordDict(), {}), self.train_model)
        except shardfold.ShardfoldError as error:
            self.errors.append(str(error))
            return Message(Error(0, str(error)), reply_to=message)

    def train_model(self, message, _context):
        arrays = {name: array.numpy() for name, array in message.content["arrays"].items()}
        record = build_record(arrays | self.train_arrays(arrays))
        return Message(
            RecordDict({"arrays": record, "metrics": MetricRecord({"num-examples": 1})}), reply_to=message
        )

    def run_strategy(self, arrays, round_count, strategy_class=ShardfoldFedAvg, **options):
        """Returns the first value of each resulting array."""
        strategy = strategy_class(profile=self.cluster.operator_profile, fraction_evaluate=0.0, **options)
        result = strategy.start(self, build_record(arrays), round_count)
        return {name: array.numpy().flat[0] for name, array in result.arrays.items()}


def build_record(arrays):
    return ArrayRecord({name: Array(array) for name, array in arrays.items()})


def build_ones(*names):
    return {name: np.ones((2, 3), np.float32) for name in names}


def add_teacher(arrays):
    return {"student": arrays["student"] + arrays["teacher"]}


@pytest.fixture
def cluster(monkeypatch):
    for name in ("_task_id", "_run_id", "_node_id"):  # Flower's runtime sets these for each app process.
        monkeypatch.setattr(TaskIdentity, name, 1)
    with shardfold.LocalCluster(
        build_ones("student"), SITES, aggregators=2, coordinators=1, keep_rounds=3
    ) as cluster:
        yield cluster


def test_frozen_teacher_is_not_tied_to_an_equal_student(cluster):
    arrays, grid = build_ones("student", "teacher"), LocalGrid(cluster, add_teacher)
    cluster.connect_operator().publish(arrays, freeze="teacher")
    assert grid.run_strategy(arrays, 3) == {"student": 4, "teacher": 1}
    assert grid.run_strategy({}, 2) == {"student": 6, "teacher": 1}


def test_only_declared_copies_may_differ(cluster):
    arrays, grid = build_ones("student", "teacher"), LocalGrid(cluster, add_teacher)
    grid.run_strategy(arrays, 1)
    assert ["no longer equals 'student'" in error for error in grid.errors] == [True, True]
    assert cluster.connect_operator().get_round(2)["state"] == "aborted"
    assert grid.run_strategy(arrays, 1, tied={"teacher": "student"}) == {"student": 1.5, "teacher": 1.5}
    assert grid.run_strategy({}, 1, tied={"teacher": "student"}) == {"student": 2.25, "teacher": 2.25}
    for tied in ({"teacher": "absent"}, {"absent": "student"}):
        with pytest.raises(shardfold.InvalidInputError, match="absent"):
            grid.run_strategy(arrays, 1, tied=tied)


def test_unchanged_reply_fails_unless_the_mod_allows_it(cluster):
    grid = LocalGrid(cluster, lambda arrays: {})
    grid.run_strategy(build_ones("student"), 1)
    assert ["allow_unchanged" in error for error in grid.errors] == [True, True]
    grid = LocalGrid(cluster, lambda arrays: {}, allow_unchanged=True)
    assert (grid.run_strategy(build_ones("student"), 1), grid.errors) == ({"student": 1}, [])


def test_resumed_adam_continues_its_bias_correction(cluster):
    grid = LocalGrid(cluster, lambda arrays: {"student": (arrays["student"] + 3) / 2})
    expected = grid.run_strategy(build_ones("student"), 8, ShardfoldFedAdam)
    grid.run_strategy(build_ones("student"), 6, ShardfoldFedAdam)
    assert grid.run_strategy({}, 2, ShardfoldFedAdam) == expected
    operator = cluster.connect_operator()
    operator.roll_back(operator.get_status()["latest_committed_round"] - 1)
    assert grid.run_strategy({}, 1, ShardfoldFedAdam) == expected


def test_resumed_run_has_the_order_of_the_initial_arrays(cluster):
    def increment_first_array(arrays):
        name = next(iter(arrays))
        return {name: arrays[name] + 1}

    arrays, grid = build_ones("encoder", "head"), LocalGrid(cluster, increment_first_array)
    cluster.connect_operator().publish(arrays, new_layout=True)
    grid.run_strategy(arrays, 1)
    assert list(grid.run_strategy({}, 1).items()) == [("encoder", 3), ("head", 1)]


def test_resumed_run_omits_the_frozen_arrays_that_the_last_run_omitted(cluster):
    def increment_first_array(arrays):
        name = next(iter(arrays))
        return {name: arrays[name] + 1}

    operator, grid = cluster.connect_operator(), LocalGrid(cluster, increment_first_array)
    operator.publish(arrays := build_ones("body", "head"), freeze="body")
    assert grid.run_strategy(arrays, 1) == {"body": 1, "head": 1}
    assert grid.run_strategy(build_ones("head"), 1) == {"head": 2}
    assert grid.run_strategy({}, 1) == {"head": 3}
    assert grid.run_strategy({}, 1, array_names=["head", "body"]) == {"head": 4, "body": 1}


def test_resumed_run_omits_a_frozen_array_of_a_list(cluster):
    cluster.connect_operator().publish(build_ones("0", "1", "2"), freeze="0")
    grid = LocalGrid(cluster, lambda arrays: {"1": arrays["1"] + 1})
    assert grid.run_strategy(build_ones("1", "2"), 1) == {"1": 2, "2": 1}
    assert grid.run_strategy({}, 1) == {"1": 3, "2": 1}


def test_resumed_run_omits_the_tied_names_that_the_last_run_omitted(cluster, tmp_path):
    save_file(build_ones("embedding"), path := tmp_path / "tied.safetensors", {"head": "embedding"})
    cluster.connect_operator().publish(path, new_layout=True)
    grid = LocalGrid(cluster, lambda arrays: {"embedding": arrays["embedding"] + 1})
    assert grid.run_strategy(build_ones("embedding"), 1) == {"embedding": 2}
    assert grid.run_strategy({}, 1) == {"embedding": 3}


def test_evaluation_without_a_recorded_order_needs_array_names(cluster):
    cluster.connect_operator().publish(build_ones("weight", "bias"), new_layout=True)
    strategy = ShardfoldFedAvg(profile=cluster.operator_profile, fraction_train=0.0)
    with pytest.raises(shardfold.InvalidInputError, match="pass array_names="):
        strategy.start(LocalGrid(cluster, lambda _: {}), ArrayRecord(), 1)


def test_run_without_a_recorded_order_takes_that_of_the_replies(cluster):
    class PositionalGrid(LocalGrid):
        def train_model(self, message, context):
            encoder, head, _ = message.content["arrays"].to_numpy_ndarrays()
            message.content["arrays"] = build_record({"encoder": encoder + 1, "head": head + 1})
            return super().train_model(message, context)

    calls = []
    grid = PositionalGrid(cluster, lambda arrays: calls.append(arrays) or {})
    arrays = {"encoder": np.full(3, 100, np.float32), "head": np.full(3, 500, np.float32)}
    cluster.connect_operator().publish(arrays | build_ones("backbone"), freeze="backbone")
    assert list(grid.run_strategy({}, 3).items())[:2] == [("encoder", 103), ("head", 503)]
    assert len(calls) == 4 * len(SITES)
    assert cluster.connect_operator().get_round(2)["offered"] == []


def test_run_without_a_record_takes_an_undeclared_tie_from_the_replies(cluster):
    class TiedGrid(LocalGrid):
        def train_model(self, message, context):
            """Loads the arrays by position, as `load_state_dict(strict=False)` does."""
            embedding, layer = np.zeros((2, 2, 3), np.float32)
            state = {"layer": layer, "embedding": embedding, "head": embedding, "norm": layer.copy()}
            arrays = message.content["arrays"].to_numpy_ndarrays()
            for target, values in zip(state.values(), arrays, strict=False):
                target[...] = values
            message.content["arrays"] = build_record({name: array + 1 for name, array in state.items()})
            return super().train_model(message, context)

    values = {"layer": 10, "embedding": 20, "norm": 30}
    arrays = {name: np.full((2, 3), value, np.float32) for name, value in values.items()}
    cluster.connect_operator().publish(arrays, new_layout=True)
    result = TiedGrid(cluster, lambda _: {}).run_strategy({}, 2)
    assert list(result.items()) == [("layer", 12), ("embedding", 22), ("head", 22), ("norm", 32)]


def test_run_whose_order_is_neither_recorded_nor_replied_needs_array_names(cluster):
    def increment_first_array(arrays):
        name = next(iter(arrays))
        return {name: arrays[name] + 1}

    operator, grid = cluster.connect_operator(), LocalGrid(cluster, increment_first_array)
    operator.publish(build_ones("encoder", "head"), new_layout=True)
    with pytest.raises(shardfold.InvalidInputError, match="pass array_names="):
        grid.run_strategy({}, 1)
    assert (operator.get_round(2)["state"], operator.get_round(2)["offered"]) == ("aborted", [])
    with pytest.raises(shardfold.InvalidInputError, match=r"differs in \['head'\]"):
        grid.run_strategy({}, 1, array_names=["encoder"])
    assert grid.run_strategy({}, 2, array_names=["encoder", "head"]) == {"encoder": 3, "head": 1}


def test_arrays_of_a_list_need_no_recorded_order(cluster):
    cluster.connect_operator().publish(build_ones(*map(str, range(11))), new_layout=True)
    result = LocalGrid(cluster, lambda arrays: {"10": arrays["10"] + 1}).run_strategy({}, 1)
    assert list(result.values()) == [1] * 10 + [2]


def run_with_noise(grid, round_count):
    strategy = ShardfoldFedAvg(
        profile=grid.cluster.operator_profile, fraction_evaluate=0.0, array_names=TEACHER_NAMES
    )
    wrapper = DifferentialPrivacyClientSideFixedClipping(strategy, 0.001, 10.0, len(SITES))
    result = wrapper.start(grid, ArrayRecord(), round_count)
    return {name: array.numpy() for name, array in result.arrays.items()}


def test_noise_leaves_frozen_tensors_unchanged(cluster):
    operator = cluster.connect_operator()
    origin = operator.publish(build_ones("student", "teacher"), freeze="teacher")["round"]
    assert (run_with_noise(LocalGrid(cluster, add_teacher), 2)["teacher"] == 1).all()
    assert (operator.fetch_arrays()[1]["teacher"] == 1).all()
    assert operator.describe_model()["origin"] == origin


def test_last_mean_is_published_with_its_noise(cluster):
    cluster.connect_operator().publish(build_ones("student", "teacher"), new_layout=True)
    result = run_with_noise(LocalGrid(cluster, add_teacher), 1)
    assert 0 < np.abs(result["student"] - 2).max() < 0.1
    np.testing.assert_equal(cluster.connect_site(1).fetch_arrays()[1], result)


def test_resumed_run_continues_a_round_that_commits_after_its_start(cluster, monkeypatch):
    operator, grid = cluster.connect_operator(), LocalGrid(cluster, lambda arrays: {}, allow_unchanged=True)
    operator.publish(build_ones("student"))
    round = operator.open_round([1], min_sites=1)["round"]
    has_listed_rounds, list_rounds = threading.Event(), shardfold.Operator.list_rounds

    def list_rounds_then_commit(self):
        summaries = list_rounds(self)
        if not has_listed_rounds.is_set():
            has_listed_rounds.set()
            cluster.connect_site(1).submit({"student": 7 * build_ones("student")["student"]}, round)
        return summaries

    monkeypatch.setattr(shardfold.Operator, "list_rounds", list_rounds_then_commit)
    assert grid.run_strategy({}, 1) == {"student": 7}


def test_run_resumes_from_the_round_before_a_hidden_mean(cluster):
    operator, arrays = cluster.connect_operator(), build_ones("student", "teacher")
    shardfold.run_command("settings", "set", keep_rounds=1, profile=cluster.operator_profile)
    operator.publish(arrays, new_layout=True)
    for _ in range(2):
        round = operator.hide_round(operator.open_round([1], min_sites=1)["round"])["round"]
        cluster.connect_site(1).submit({name: 7 * array for name, array in arrays.items()}, round)
    wait_until(lambda: operator.get_round(round - 1)["is_deleted"])
    assert LocalGrid(cluster, add_teacher).run_strategy({}, 1, array_names=TEACHER_NAMES) == {
        "student": 2,
        "teacher": 1,
    }


def test_run_outlasts_an_outage_above_the_connect_timeout(cluster):
    restart = threading.Timer(33, shardfold.run_command, ["local", "start", cluster.directory])

    def stop_cluster():
        shardfold.run_command("local", "stop", cluster.directory)
        restart.start()

    def train_until_outage(arrays):
        barrier.wait(TIMEOUT_SECONDS)
        return {"student": arrays["student"] + 1}

    class PollingGrid(LocalGrid):
        """The strategy's first poll of the round follows the stop."""

        def push_messages(self, messages):
            self.future = executor.submit(LocalGrid.send_and_receive, self, messages)
            return self.assign_message_ids(messages)

        def pull_messages(self, _message_ids):
            if restart.ident is None:
                barrier.wait(TIMEOUT_SECONDS)
                return []
            return self.future.result()

    barrier = threading.Barrier(len(SITES) + 1, stop_cluster)
    with ThreadPoolExecutor(1) as executor:
        assert PollingGrid(cluster, train_until_outage).run_strategy(build_ones("student"), 1) == {
            "student": 2
        }
    restart.join()


def test_run_goes_on_without_a_revoked_site(cluster):
    cluster.connect_operator().revoke_site(2)
    grid = LocalGrid(cluster, lambda arrays: {"student": arrays["student"] + 1})
    assert grid.run_strategy(build_ones("student"), 2, min_sites=1) == {"student": 3}


def test_last_change_of_a_result_is_published_without_an_evaluation(cluster):
    class DoublingFedAvg(ShardfoldFedAvg):
        def aggregate_train(self, server_round, replies):
            arrays, metrics = super().aggregate_train(server_round, replies)
            return build_record({name: 2 * array.numpy() for name, array in arrays.items()}), metrics

    grid = LocalGrid(cluster, lambda _: {}, allow_unchanged=True)
    assert grid.run_strategy(build_ones("student"), 2, DoublingFedAvg) == {"student": 4}
    assert grid.run_strategy({}, 1) == {"student": 4}


def test_nodes_train_from_arrays_that_a_wrapper_puts_into_their_messages(cluster):
    class PerNodeArrays(ShardfoldFedAvg):
        def configure_train(self, server_round, arrays, config, grid):
            messages = super().configure_train(server_round, arrays, config, grid)
            for index, message in enumerate(messages):
                record = build_record({"student": arrays["student"].numpy() + 100 * index})
                message.content = RecordDict({**message.content, "arrays": record})
            return messages

    grid = LocalGrid(cluster, lambda arrays: {"student": arrays["student"] + 1})
    assert grid.run_strategy(build_ones("student"), 2, PerNodeArrays, expose_means=True) == {"student": 103}


@pytest.mark.parametrize(("fraction_evaluate", "calls_super"), [(0.0, True), (1.0, True), (1.0, False)])
def test_arrays_that_a_wrapper_only_evaluates_are_not_the_latest_round(
    cluster, fraction_evaluate, calls_super
):
    class HalvedEvaluation(ShardfoldFedAvg):
        def configure_evaluate(self, server_round, arrays, config, grid):
            record = build_record({"student": arrays["student"].numpy() / 2})
            return super().configure_evaluate(server_round, record, config, grid)

        def aggregate_evaluate(self, server_round, replies):
            return super().aggregate_evaluate(server_round, replies) if calls_super else None

    class EvaluatingGrid(LocalGrid):
        def train_model(self, message, context):
            if message.metadata.message_type != "evaluate":
                return super().train_model(message, context)
            evaluated.append(message.content["arrays"]["student"].numpy().flat[0])
            return Message(RecordDict({"metrics": MetricRecord({"num-examples": 1})}), reply_to=message)

    evaluated, grid = [], EvaluatingGrid(cluster, lambda arrays: {"student": arrays["student"] + 1})
    strategy = HalvedEvaluation(profile=cluster.operator_profile, fraction_evaluate=fraction_evaluate)
    strategy.start(grid, build_record(build_ones("student")), 2)
    assert evaluated == ([1, 1, 1.5, 1.5] if fraction_evaluate else [])
    assert grid.run_strategy({}, 1) == {"student": 4}


@pytest.mark.parametrize(("expose_means", "keep_rounds", "expected"), [(True, 1, 3), (False, 2, 2)])
def test_evaluation_of_other_arrays_is_refused_if_it_would_delete_the_global_model(
    cluster, expose_means, keep_rounds, expected
):
    class ShiftedEvaluation(ShardfoldFedAvg):
        def configure_evaluate(self, server_round, arrays, config, grid):
            record = build_record({"student": arrays["student"].numpy() + 100})
            return super().configure_evaluate(server_round, record, config, grid)

    shardfold.run_command("settings", "set", keep_rounds=keep_rounds, profile=cluster.operator_profile)
    grid = LocalGrid(cluster, lambda arrays: {"student": arrays["student"] + 1})
    strategy = ShiftedEvaluation(
        profile=cluster.operator_profile, fraction_evaluate=1.0, expose_means=expose_means
    )
    with pytest.raises(shardfold.InvalidInputError, match=f"--keep-rounds {keep_rounds + 1}"):
        strategy.start(grid, build_record(build_ones("student")), 1)
    shardfold.run_command("settings", "set", keep_rounds=3, profile=cluster.operator_profile)
    assert grid.run_strategy({}, 1) == {"student": expected}


@pytest.mark.parametrize(("expose_means", "expected"), [(True, 4), (False, 3)])
def test_run_that_is_interrupted_in_an_evaluation_does_not_resume_from_its_arrays(
    cluster, expose_means, expected
):
    """The mean of round 2 is 3. If sites cannot read it, the run resumes from that of round 1."""

    class ShiftedEvaluation(ShardfoldFedAvg):
        def configure_evaluate(self, server_round, arrays, config, grid):
            record = build_record({"student": arrays["student"].numpy() + 100})
            super().configure_evaluate(server_round, record, config, grid)
            if server_round == 2:
                raise KeyboardInterrupt
            return []

    grid = LocalGrid(cluster, lambda arrays: {"student": arrays["student"] + 1})
    strategy = ShiftedEvaluation(
        profile=cluster.operator_profile, fraction_evaluate=1.0, expose_means=expose_means
    )
    with pytest.raises(KeyboardInterrupt):
        strategy.start(grid, build_record(build_ones("student")), 2)
    assert cluster.connect_site(1).fetch_arrays()[1]["student"].flat[0] == expected - 1
    assert grid.run_strategy({}, 1) == {"student": expected}


class DelegatingStrategy(Strategy):
    """Like Flower's wrappers, it runs its own `start`."""

    def __init__(self, inner):
        self.inner = inner

    def summary(self):
        pass

    def configure_train(self, *arguments):
        return self.inner.configure_train(*arguments)

    def aggregate_train(self, *arguments):
        return self.inner.aggregate_train(*arguments)

    def configure_evaluate(self, *arguments):
        return self.inner.configure_evaluate(*arguments)

    def aggregate_evaluate(self, *arguments):
        return self.inner.aggregate_evaluate(*arguments)


def build_wrapper(mixin, base, cluster, **options):
    """`base` makes `mixin` a subclass of the strategy, or a wrapper around it."""
    options = {"profile": cluster.operator_profile, "fraction_evaluate": 0.0} | options
    wrapper_class = type("Wrapper", (mixin, base), {})
    return wrapper_class(**options) if base is ShardfoldFedAvg else wrapper_class(ShardfoldFedAvg(**options))


def shift_record(record, offset):
    return build_record({"student": record["student"].numpy() + offset})


@pytest.mark.parametrize("expose_means", [False, True])
@pytest.mark.parametrize("fraction_evaluate", [0.0, 1.0])
@pytest.mark.parametrize("base", [ShardfoldFedAvg, DelegatingStrategy])
def test_changed_result_is_the_latest_round_if_other_arrays_are_evaluated(
    cluster, base, fraction_evaluate, expose_means
):
    class ShiftedResult:
        def aggregate_train(self, server_round, replies):
            arrays, metrics = super().aggregate_train(server_round, replies)
            return shift_record(arrays, 1), metrics

        def configure_evaluate(self, server_round, arrays, config, grid):
            return super().configure_evaluate(server_round, shift_record(arrays, 5), config, grid)

    strategy = build_wrapper(
        ShiftedResult, base, cluster, fraction_evaluate=fraction_evaluate, expose_means=expose_means
    )
    result = strategy.start(ReadingGrid(cluster), build_record(build_ones("student")), 1)
    assert result.arrays["student"].numpy().flat[0] == 3
    assert cluster.connect_site(1).fetch_arrays()[1]["student"].flat[0] == 3


def test_result_is_the_latest_round_if_a_wrapper_aggregates_its_evaluation_itself(cluster):
    class OwnEvaluation:
        def configure_evaluate(self, server_round, arrays, config, grid):
            return super().configure_evaluate(server_round, shift_record(arrays, 5), config, grid)

        def aggregate_evaluate(self, server_round, replies):
            return None

    strategy = build_wrapper(OwnEvaluation, DelegatingStrategy, cluster, fraction_evaluate=1.0)
    strategy.start(ReadingGrid(cluster), build_record(build_ones("student")), 1)
    assert cluster.connect_site(1).fetch_arrays()[1]["student"].flat[0] == 2


class ReadingGrid(LocalGrid):
    """Its nodes add 1. `read_rounds` adds the first value of each round that a site can read to `values`."""

    def __init__(self, cluster):
        super().__init__(cluster, lambda arrays: {"student": arrays["student"] + 1})
        self.values = set()

    def train_model(self, message, context):
        self.read_rounds()
        if message.metadata.message_type != "evaluate":
            return super().train_model(message, context)
        return Message(RecordDict({"metrics": MetricRecord({"num-examples": 1})}), reply_to=message)

    def read_rounds(self, *_arguments):
        site = self.cluster.connect_site(1)
        for summary in site.list_rounds():
            with suppress(shardfold.ShardfoldError):
                self.values.add(float(site.fetch_arrays(summary["round"])[1]["student"].flat[0]))

    def run_and_read(self, strategy):
        strategy.start(self, build_record(build_ones("student")), 2, evaluate_fn=self.read_rounds)
        self.read_rounds()
        return self.values


class NoisyResult:
    def aggregate_train(self, server_round, replies):
        arrays, metrics = super().aggregate_train(server_round, replies)
        self.grid.read_rounds()
        return shift_record(arrays, 0.25), metrics


class NoisyArgument:
    def configure_train(self, server_round, arrays, config, grid):
        return super().configure_train(server_round, shift_record(arrays, 0.25), config, grid)


class NoisyArgumentInPlace:
    def configure_train(self, server_round, arrays, config, grid):
        if server_round > 1:
            arrays["student"] = shift_record(arrays, 0.25)["student"]
        return super().configure_train(server_round, arrays, config, grid)


class NoisyMessages:
    def configure_train(self, server_round, arrays, config, grid):
        messages = super().configure_train(server_round, arrays, config, grid)
        for message in messages if server_round >= self.first_round else []:
            message.content["arrays"] = shift_record(arrays, 0.25)
        return messages


class NoChange:
    def aggregate_train(self, server_round, replies):
        return super().aggregate_train(server_round, replies)


@pytest.mark.parametrize("base", [ShardfoldFedAvg, DelegatingStrategy])
@pytest.mark.parametrize(
    ("mixin", "fraction_evaluate", "expected"),
    [
        (NoisyResult, 0.0, {1, 2.25, 3.5}),
        (NoisyResult, 1.0, {1, 2.25, 3.5}),
        (NoisyArgument, 0.0, {1.25, 2.5}),
        (NoisyArgumentInPlace, 0.0, {1, 2.25}),
        (NoChange, 0.0, {1, 2, 3}),
    ],
)
def test_sites_read_only_what_a_wrapper_passes_on(cluster, base, mixin, fraction_evaluate, expected):
    strategy = build_wrapper(mixin, base, cluster, fraction_evaluate=fraction_evaluate)
    strategy.grid = ReadingGrid(cluster)
    assert strategy.grid.run_and_read(strategy) == expected


@pytest.mark.parametrize("first_round", [1, 2])
def test_wrapper_that_replaces_the_mean_in_messages_is_refused(cluster, first_round):
    strategy, grid = build_wrapper(NoisyMessages, DelegatingStrategy, cluster), ReadingGrid(cluster)
    strategy.first_round = first_round
    with pytest.raises(shardfold.InvalidInputError, match=r"replaces arrays.*expose_means=True"):
        grid.run_and_read(strategy)
    grid.read_rounds()
    assert grid.values == {1}


@pytest.mark.parametrize(
    ("strategy_class", "options"), [(ShardfoldFedAdam, {}), (ShardfoldFedAvg, {"fetch_results": False})]
)
def test_wrapper_whose_means_cannot_be_hidden_needs_expose_means(cluster, strategy_class, options):
    inner = strategy_class(profile=cluster.operator_profile, fraction_evaluate=0.0, **options)
    with pytest.raises(shardfold.InvalidInputError, match="expose_means=True"):
        ReadingGrid(cluster).run_and_read(DelegatingStrategy(inner))
    assert cluster.connect_operator().list_rounds() == []
    inner.expose_means = True
    assert len(ReadingGrid(cluster).run_and_read(DelegatingStrategy(inner))) == 3
    assert len(cluster.connect_operator().list_rounds()) == 3


def test_arrays_that_a_wrapper_keeps_to_itself_are_not_published(cluster):
    class StudentOnly(ShardfoldFedAvg):
        def configure_train(self, server_round, arrays, config, grid):
            return super().configure_train(
                server_round, ArrayRecord({"student": arrays["student"]}), config, grid
            )

        def aggregate_train(self, server_round, replies):
            arrays, metrics = super().aggregate_train(server_round, replies)
            return ArrayRecord({**build_record({"private": np.full(3, 5, np.float32)}), **arrays}), metrics

    grid = LocalGrid(cluster, lambda arrays: {"student": arrays["student"] + 1})
    assert grid.run_strategy(build_ones("student"), 2, StudentOnly) == {"private": 5, "student": 3}


def test_result_that_a_wrapper_casts_is_not_published(cluster):
    def cast_record(record, dtype):
        return build_record({name: array.numpy().astype(dtype) for name, array in record.items()})

    class CastingFedAvg(ShardfoldFedAvg):
        def configure_train(self, server_round, arrays, config, grid):
            return super().configure_train(server_round, cast_record(arrays, np.float32), config, grid)

        def aggregate_train(self, server_round, replies):
            arrays, metrics = super().aggregate_train(server_round, replies)
            return cast_record(arrays, np.float64), metrics

    grid = LocalGrid(cluster, lambda arrays: {"student": arrays["student"] + 1})
    assert grid.run_strategy(build_ones("student"), 2, CastingFedAvg) == {"student": 3}


def test_changed_result_does_not_reset_the_optimizer_state(cluster):
    class ResettingAdam(ShardfoldFedAdam):
        def aggregate_train(self, server_round, replies):
            return build_record(build_ones("student")), super().aggregate_train(server_round, replies)[1]

    grid = LocalGrid(cluster, lambda arrays: {"student": arrays["student"] + 1})
    with pytest.raises(shardfold.InvalidInputError, match="optimizer's state"):
        grid.run_strategy(build_ones("student"), 2, ResettingAdam, expose_means=True)


def test_node_with_an_operator_profile_is_left_out(cluster):
    cluster.get_site_profile(2).write_text(cluster.operator_profile.read_text())
    grid = LocalGrid(cluster, lambda arrays: {"student": arrays["student"] + 1})
    assert grid.run_strategy(build_ones("student"), 1, min_sites=1) == {"student": 2}


def test_run_does_not_resume_from_a_mean_of_deltas(cluster):
    round = cluster.connect_operator().open_round([1], min_sites=1, updates="deltas")["round"]
    cluster.connect_site(1).submit(build_ones("student"), round, updates="deltas")
    with pytest.raises(shardfold.InvalidInputError, match="mean of deltas"):
        LocalGrid(cluster, lambda arrays: arrays).run_strategy({}, 1)


def test_float16_model_trains_from_float32_results(cluster):
    arrays = {"student": np.ones(8, np.float16)}
    with shardfold.LocalCluster(arrays, SITES, aggregators=2, coordinators=1, output_dtype="f32") as widened:
        grid = LocalGrid(widened, lambda arrays: {"student": arrays["student"] + 1})
        assert grid.run_strategy(arrays, 2) == {"student": 3}
