"""Flower's gRPC server with its in-place FedAvg. Sites serialize before the clock starts."""

import signal
import socket
import sys
import time
from typing import Any

from flwr import client, common, server

from bench.peers import participant
from bench.peers.participant import ROUND_COUNT, SITE_COUNT, WEIGHTS

# The runner gives each driver a network namespace of its own.
HOST, PORT = "127.0.0.1", 9092
ADDRESS = f"{HOST}:{PORT}"
EMPTY_MODEL = common.ndarrays_to_parameters([])


class Site(client.Client):
    def __init__(self, site_index: int) -> None:
        self.update = common.ndarrays_to_parameters(participant.generate_update(site_index))
        self.site_index = site_index

    def fit(self, ins: Any) -> Any:
        # Each round's instructions deliver the previous mean.
        if mean := ins.parameters.tensors:
            participant.finish_round(self.site_index, lambda index: common.bytes_to_ndarray(mean[index]))
        # Flower empties the list that it sends.
        update = common.Parameters(list(self.update.tensors), self.update.tensor_type)
        participant.wait_for_start()
        return common.FitRes(common.Status(common.Code.OK, ""), update, WEIGHTS[self.site_index], {})


def run_server() -> None:
    participant.register_server()
    strategy = server.strategy.FedAvg(
        min_fit_clients=SITE_COUNT,
        min_available_clients=SITE_COUNT,
        fraction_evaluate=0.0,
        initial_parameters=EMPTY_MODEL,
    )
    instance = server.Server(client_manager=server.SimpleClientManager(), strategy=strategy)
    instance.set_max_workers(SITE_COUNT)
    server.start_server(server_address=ADDRESS, server=instance, config=server.ServerConfig(ROUND_COUNT + 1))


def is_server_listening() -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((HOST, PORT)) == 0


def main() -> None:
    if len(sys.argv) == 1:
        participant.run_processes("bench.peers.flower_driver", SITE_COUNT + 1)
    index = int(sys.argv[1])
    if index == SITE_COUNT:
        run_server()
    else:
        site = Site(index)
        while not is_server_listening():
            time.sleep(0.1)
        client.start_client(server_address=ADDRESS, client=site, insecure=True)
    signal.pause()


if __name__ == "__main__":
    main()
