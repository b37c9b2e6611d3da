"""An ordinary Flower app. Only the three lines that are marked "changed" differ from one that uses FedAvg.

Run this file to write the model from which the cluster is created: `python regression.py model.safetensors`.
"""

import sys
from typing import Any, cast

import numpy as np
from flwr.app import ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp import Grid, ServerApp
from numpy.typing import NDArray

from shardfold.flower import ShardfoldFedAvg, offload_arrays  # changed

FEATURE_COUNT = 32
TARGET_COUNT = 8

client_app = ClientApp(mods=[offload_arrays])  # changed
server_app = ServerApp()


def build_initial_arrays() -> ArrayRecord:
    return ArrayRecord(
        [np.zeros((FEATURE_COUNT, TARGET_COUNT), np.float32), np.zeros(TARGET_COUNT, np.float32)]
    )


def generate_examples(context: Context) -> tuple[NDArray[Any], NDArray[Any]]:
    """Returns this node's features and targets. All nodes share the true coefficients."""
    partition = int(context.node_config["partition-id"])
    coefficients = np.random.default_rng(0).standard_normal((FEATURE_COUNT, TARGET_COUNT), np.float32)
    shape = (100 * (partition + 1), FEATURE_COUNT)
    features = np.random.default_rng(partition + 1).standard_normal(shape, np.float32)
    return features, features @ coefficients + 1


def build_metrics(errors: NDArray[Any]) -> MetricRecord:
    return MetricRecord({"loss": float(np.mean(errors**2)), "num-examples": len(errors)})


@client_app.train()
def train_model(message: Message, context: Context) -> Message:
    features, targets = generate_examples(context)
    weights, bias = cast(ArrayRecord, message.content["arrays"]).to_numpy_ndarrays()
    for _ in range(5):
        errors = features @ weights + bias - targets
        weights -= 0.1 * features.T @ errors / len(errors)
        bias -= 0.1 * errors.mean(axis=0)
    content = RecordDict({"arrays": ArrayRecord([weights, bias]), "metrics": build_metrics(errors)})
    return Message(content, reply_to=message)


@client_app.evaluate()
def evaluate_model(message: Message, context: Context) -> Message:
    features, targets = generate_examples(context)
    weights, bias = cast(ArrayRecord, message.content["arrays"]).to_numpy_ndarrays()
    return Message(
        RecordDict({"metrics": build_metrics(features @ weights + bias - targets)}), reply_to=message
    )


@server_app.main()
def run_training(grid: Grid, context: Context) -> None:
    strategy = ShardfoldFedAvg(min_available_nodes=3, min_train_nodes=3)  # changed
    result = strategy.start(grid, build_initial_arrays(), int(context.run_config["round-count"]))
    weights, bias = result.arrays.to_numpy_ndarrays()
    losses = [metrics["loss"] for metrics in result.evaluate_metrics_clientapp.values()]
    np.savez(str(context.run_config["output"]), weights=weights, bias=bias, losses=np.array(losses))


if __name__ == "__main__":
    from safetensors.numpy import save_file

    save_file({name: array.numpy() for name, array in build_initial_arrays().items()}, sys.argv[1])
