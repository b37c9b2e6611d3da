"""PCCL's ring all-reduce. Its master only admits peers, so each site reduces a part. Joining is not timed."""

import signal
import sys
import time

import numpy as np
import pccl

from bench.peers import participant
from bench.peers.participant import ROUND_COUNT, SITE_COUNT, WEIGHTS

# The runner gives each driver a network namespace of its own.
MASTER_ADDRESS = "127.0.0.1:48148"


def run_site(site_index: int) -> None:
    # PCCL has no weights, so a site scales its update before the clock starts.
    update = np.stack(participant.generate_update(site_index)) * np.float32(
        WEIGHTS[site_index] / sum(WEIGHTS)
    )
    mean = update.copy()
    communicator = pccl.Communicator(MASTER_ADDRESS)
    communicator.connect()
    while communicator.get_attribute(pccl.Attribute.GLOBAL_WORLD_SIZE) < SITE_COUNT:
        time.sleep(0.1)
        communicator.update_topology()
    for _ in range(ROUND_COUNT):
        participant.call_runner("joined")
        participant.wait_for_start()
        communicator.all_reduce(update, mean, op=pccl.ReduceOp.SUM)
        participant.finish_round(site_index, lambda index: mean[index])


def main() -> None:
    if len(sys.argv) == 1:
        master = pccl.MasterNode(MASTER_ADDRESS)
        master.run()
        participant.run_processes("bench.peers.pccl_driver", SITE_COUNT)
    run_site(int(sys.argv[1]))
    signal.pause()


if __name__ == "__main__":
    main()
