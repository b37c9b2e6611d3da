"""shardfold's Python client on a local cluster with default settings. Sites check and hash on the clock."""

import os
import signal
import sys

import shardfold
from bench.peers import participant
from bench.peers.participant import ROUND_COUNT, SETTINGS, SITE_COUNT, WEIGHTS

CLUSTER_DIRECTORY = "cluster"


def generate_state(site_index: int) -> dict[str, participant.Tensor]:
    return {str(index): tensor for index, tensor in enumerate(participant.generate_update(site_index))}


def run_operator() -> None:
    # An allocator that keeps its memory would break the nodes' memory cap.
    del os.environ["GLIBC_TUNABLES"]
    with shardfold.LocalCluster(
        generate_state(0),
        range(SITE_COUNT),
        directory=CLUSTER_DIRECTORY,
        aggregators=SETTINGS["aggregator_count"],
    ) as cluster:
        participant.register_server()
        operator = cluster.connect_operator()
        for _ in range(ROUND_COUNT):
            round_number = operator.open_round()["round"]
            participant.call_runner("joined")
            operator.wait_for_round(round_number)
        signal.pause()


def run_site(site_index: int) -> None:
    update, mean = generate_state(site_index), generate_state(site_index)
    client = None
    for round_number in range(1, ROUND_COUNT + 1):
        participant.call_runner("joined")
        client = client or shardfold.Client(f"{CLUSTER_DIRECTORY}/sites/{site_index}.toml")
        participant.wait_for_start()
        client.submit(update, round_number, weight=WEIGHTS[site_index])
        # No other system saves what it overwrites.
        client.fetch_into(mean, round_number, restore_on_error=False)
        participant.finish_round(site_index, lambda index: mean[str(index)])
    signal.pause()


def main() -> None:
    if len(sys.argv) == 1:
        participant.run_processes("bench.peers.shardfold_driver", SITE_COUNT + 1)
    index = int(sys.argv[1])
    if index == SITE_COUNT:
        run_operator()
    else:
        run_site(index)


if __name__ == "__main__":
    main()
