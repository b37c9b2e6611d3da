"""A Flower app with a tied array, whose nodes fail in a different way in each round."""

import json
from pathlib import Path

import numpy as np
from flwr.app import Array, ArrayRecord, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp import ServerApp

from shardfold.flower import ShardfoldFedAvg, offload_arrays


def lose_reply(message, context, call_next):
    reply = call_next(message, context)
    if (message.content.get("config", {}).get("server-round"), context.node_config["partition-id"]) == (2, 2):
        raise RuntimeError("the reply is lost after the site was accepted")
    return reply


client_app = ClientApp(mods=[lose_reply, offload_arrays])
server_app = ServerApp()


@client_app.train()
def train_model(message, context):
    partition = context.node_config["partition-id"]
    assert sorted(message.content) == ["arrays", "config"]
    assert list(message.content["arrays"]) == ["head", "embedding"]
    if (message.content["config"]["server-round"], partition) in [(1, 0), (3, 0), (3, 1)]:
        raise RuntimeError("training fails before the offer")
    arrays = {
        name: Array(np.asfortranarray(array.numpy() + 2**partition))
        for name, array in message.content["arrays"].items()
    }
    metrics = MetricRecord({"num-examples": [2, 1, 1][partition], "partition": partition})
    return Message(RecordDict({"arrays": ArrayRecord(arrays), "metrics": metrics}), reply_to=message)


@server_app.main()
def run_training(grid, context):
    matrix = Array(np.arange(6, dtype=np.float32).reshape(2, 3))
    strategy = ShardfoldFedAvg(min_available_nodes=3, min_train_nodes=3, fraction_evaluate=0.0)
    result = strategy.start(grid, ArrayRecord({"head": matrix, "embedding": matrix}), num_rounds=3)
    summary = {
        "accepted": {round: view["accepted"] for round, view in strategy.rounds.items()},
        "partition": {
            round: metrics["partition"] for round, metrics in result.train_metrics_clientapp.items()
        },
        "arrays": {name: array.numpy().tolist() for name, array in result.arrays.items()},
    }
    Path(context.run_config["output"]).write_text(json.dumps(summary))
