"""Times periods of `SiteLoop` against a loop of `fetch_into` and `submit`, alternately, on a local cluster.

Training adds noise to the weights, and sleeps for the rest of its time.
"""

import argparse
import time

import torch

import shardfold

WARM_UP_ROUND_COUNT = 3


def measure_period(options: argparse.Namespace, max_staleness: int | None) -> float:
    """Returns the mean seconds between commits. A `max_staleness` of None selects the plain calls."""
    element_count = int(options.megabytes * 1e6 / 4 / options.tensors)
    state = {f"layer{index}": torch.randn(element_count) for index in range(options.tensors)}
    noise, last_round = 1e-3 * torch.randn(element_count), 1 + WARM_UP_ROUND_COUNT + options.rounds

    def train_model() -> None:
        end_time = time.monotonic() + options.training_seconds
        for tensor in state.values():
            tensor += noise
        time.sleep(max(0, end_time - time.monotonic()))

    with shardfold.LocalCluster(state, [1], aggregators=2, coordinators=1, keep_rounds=3) as cluster:
        operator, client = cluster.connect_operator(), cluster.connect_site(1)
        operator.publish(state)
        # With a learning rate of 1, the only site would already have each result.
        optimizer = shardfold.Optimizer(
            "sgd", updates="deltas" if max_staleness else "weights", learning_rate=0.5, momentum=0
        )
        operator.set_schedule(
            0.01,
            cutoff="1h",
            deadline="2h",
            min_sites=1,
            base="latest",
            optimizer=optimizer,
            max_staleness=max_staleness or 0,
        )
        if max_staleness is None:
            for round in range(2, last_round + 1):
                base = client.fetch_into(
                    state, client.wait_for_next_round(round - 1)["base"], max_rate=options.max_rate
                )
                train_model()
                client.submit(state, round, base=base, max_rate=options.max_rate)
        else:
            directory = cluster.directory / "state" if options.save else None
            with shardfold.SiteLoop(
                client, state, state_directory=directory, last_round=last_round, max_rate=options.max_rate
            ) as loop:
                for _ in loop:
                    train_model()
                    loop.submit()
        first, last = (
            operator.get_round(round)["ended_at_ms"] or 0
            for round in (last_round - options.rounds, last_round)
        )
    return float((last - first) / 1000 / options.rounds)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=float, default=100)
    parser.add_argument("--tensors", type=int, default=100)
    parser.add_argument("--training-seconds", type=float, default=0)
    parser.add_argument("--max-rate")
    parser.add_argument("--save", action="store_true", help="pass a state_directory")
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    cases = {"plain calls": None, **{f"max_staleness={value}": value for value in range(3)}}
    for _ in range(arguments.runs):
        print(
            ", ".join(f"{name}: {measure_period(arguments, value):.3f} s" for name, value in cases.items()),
            flush=True,
        )
