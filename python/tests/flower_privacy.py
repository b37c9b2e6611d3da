"""A Flower app with a tied array that runs each of Flower's forms of differential privacy."""

import numpy as np
import pytest
from flwr.app import Array, ArrayRecord, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.clientapp.mod import LocalDpMod, fixedclipping_mod
from flwr.serverapp import ServerApp, strategy

import shardfold
from shardfold.flower import ShardfoldFedAvg, offload_arrays


def apply_privacy(message, context, call_next):
    if "clipping_norm" not in message.content["config"]:
        return LocalDpMod(10, sensitivity=0.01, epsilon=1, delta=1e-5)(message, context, call_next)
    site = shardfold.Client(context.node_config["shardfold-profile"])
    with pytest.raises(shardfold.RefusedError, match="only an operator"):
        site.fetch_arrays(site.wait_for_next_round()["round"])
    return fixedclipping_mod(message, context, call_next)


client_app = ClientApp(mods=[offload_arrays, apply_privacy])
server_app = ServerApp()


@client_app.train()
def train_model(message, context):
    config = message.content["config"]
    if "clipping_norm" in config and (config["server-round"], context.node_config["partition-id"]) == (1, 0):
        raise RuntimeError("training fails before the offer")
    arrays = {name: Array(array.numpy() + 1) for name, array in message.content["arrays"].items()}
    content = {"arrays": ArrayRecord(arrays), "metrics": MetricRecord({"num-examples": 1})}
    return Message(RecordDict(content), reply_to=message)


@server_app.main()
def run_training(grid, context):
    matrix = Array(np.ones((20, 20), np.float32))
    initial_arrays = ArrayRecord({"head": matrix, "embedding": matrix})
    inner = ShardfoldFedAvg(min_available_nodes=3, min_train_nodes=3, fraction_evaluate=0.0)
    for wrapper in (
        strategy.DifferentialPrivacyServerSideFixedClipping(inner, 0.01, 10, 3),
        strategy.DifferentialPrivacyServerSideAdaptiveClipping(inner, 0.01, 3),
    ):
        with pytest.raises(shardfold.InvalidInputError, match=type(wrapper).__name__):
            wrapper.start(grid, initial_arrays, 1)
    assert inner.operator.list_rounds() == []

    wrapper = strategy.DifferentialPrivacyClientSideFixedClipping(inner, 0.01, 10, 3)
    central = wrapper.start(grid, initial_arrays, 2, timeout=1000).arrays.to_numpy_ndarrays()
    local = inner.start(grid, initial_arrays, 1).arrays.to_numpy_ndarrays()
    np.savez(context.run_config["output"], central=central, local=local)
