"""Frozen tensors, ties and resumed runs, with Flower's messages delivered inside the test process."""

from concurrent.futures import ThreadPoolExecutor
from copy import deepcopy

import numpy as np
import pytest
from flwr.app import Array, ArrayRecord, Context, Error, Message, MetricRecord, RecordDict
from flwr.supercore.task_identity import TaskIdentity

import shardfold
from shardfold.flower import ShardfoldFedAdam, ShardfoldFedAvg, offload_arrays

SITES = [1, 2]


class LocalGrid:
    """Runs the mod and `train_arrays` on one thread for each site."""

    def __init__(self, cluster, train_arrays):
        self.cluster, self.train_arrays, self.errors = cluster, train_arrays, []

    def get_node_ids(self):
        return SITES

    def send_and_receive(self, messages, timeout=None):
        with ThreadPoolExecutor(len(SITES)) as executor:
            return list(executor.map(self.deliver_message, map(deepcopy, messages)))

    def push_messages(self, messages):
        self.replies = self.send_and_receive(messages)
        return [reply.metadata.reply_to_message_id for reply in self.replies]

    def pull_messages(self, _message_ids):
        return self.replies

    def deliver_message(self, message):
        site = message.metadata.dst_node_id
        message.metadata.__dict__["_message_id"] = str(site)
        config = {"shardfold-profile": str(self.cluster.get_site_profile(site))}
        try:
            return offload_arrays(message, Context(1, site, config, RecordDict(), {}), self.train_model)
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


def test_resumed_adam_continues_its_bias_correction(cluster):
    grid = LocalGrid(cluster, lambda arrays: {"student": (arrays["student"] + 3) / 2})
    expected = grid.run_strategy(build_ones("student"), 8, ShardfoldFedAdam)
    grid.run_strategy(build_ones("student"), 6, ShardfoldFedAdam)
    assert grid.run_strategy({}, 2, ShardfoldFedAdam) == expected
    operator = cluster.connect_operator()
    operator.roll_back(operator.get_status()["latest_committed_round"] - 1)
    assert grid.run_strategy({}, 1, ShardfoldFedAdam) == expected
