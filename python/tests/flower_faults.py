"""A Flower app with a tied array, whose nodes fail in a different way in each round."""

import json
from pathlib import Path

import numpy as np
from flwr.app import Array, ArrayRecord, ConfigRecord, Message, MetricRecord, RecordDict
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
    config = message.content["config"]
    assert list(message.content["arrays"]) == config["names"]
    if f"{config['server-round']}:{partition}" in config["failures"]:
        raise RuntimeError("training fails before the offer")
    arrays = {
        name: Array(np.asfortranarray(array.numpy() + 2**partition))
        for name, array in message.content["arrays"].items()
    }
    metrics = MetricRecord({"num-examples": config["weights"][partition], "partition": partition})
    return Message(RecordDict({"arrays": ArrayRecord(arrays), "metrics": metrics}), reply_to=message)


@server_app.main()
def run_training(grid, context):
    matrix = Array(np.arange(6, dtype=np.float32).reshape(2, 3))
    options = {"min_available_nodes": 3, "min_train_nodes": 3, "fraction_evaluate": 0.0}
    strategy = ShardfoldFedAvg(**options)
    initial_arrays = ArrayRecord({"head": matrix, "embedding": matrix})
    config = {"names": list(initial_arrays), "weights": [2, 1, 1], "failures": ["1:0", "3:0", "3:1"]}
    result = strategy.start(grid, initial_arrays, 3, train_config=ConfigRecord(config))

    # A second run continues from the cluster's model without holding it. One node has no examples.
    config = {"names": list(initial_arrays), "weights": [1, 0, 2], "failures": []}
    second_result = ShardfoldFedAvg(fetch_results=False, **options).start(
        grid, ArrayRecord(), 1, train_config=ConfigRecord(config)
    )
    assert not second_result.arrays

    summary = {
        "accepted": {round: view["accepted"] for round, view in strategy.rounds.items()},
        "partition": {
            round: metrics["partition"] for round, metrics in result.train_metrics_clientapp.items()
        },
        "arrays": {name: array.numpy().tolist() for name, array in result.arrays.items()},
    }
    Path(context.run_config["output"]).write_text(json.dumps(summary))
