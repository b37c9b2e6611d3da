"""A sharded parameter server on PyTorch gloo: preallocated receives, added in site order and sent back."""

import os
import signal
import sys
from collections import deque
from typing import Any

import numpy as np
import torch
from torch import distributed

from bench.peers import participant
from bench.peers.participant import ROUND_COUNT, SETTINGS, SITE_COUNT, TENSOR_COUNT, TENSOR_LENGTH, WEIGHTS

SERVER_COUNT: int = SETTINGS["server_count"]
SHARD_LENGTH = TENSOR_COUNT // SERVER_COUNT * TENSOR_LENGTH
CHUNK_LENGTH: int = min(SETTINGS["chunk_bytes"] // 4, SHARD_LENGTH)
CHUNK_COUNT = SHARD_LENGTH // CHUNK_LENGTH
# The first tag after those of the updates.
MEAN_TAG = CHUNK_COUNT * SITE_COUNT
POSTED_RECEIVE_COUNT: int = SETTINGS["posted_receive_count"]


def run_server() -> None:
    participant.register_server()
    mean = torch.zeros(CHUNK_COUNT, CHUNK_LENGTH)
    buffers = torch.zeros(POSTED_RECEIVE_COUNT, CHUNK_LENGTH)
    message_count = CHUNK_COUNT * SITE_COUNT
    for _ in range(ROUND_COUNT):
        distributed.barrier()
        requests: deque[Any] = deque()
        sends: list[Any] = []
        for index in range(message_count):
            for posted in range(index + len(requests), min(index + POSTED_RECEIVE_COUNT, message_count)):
                buffer = buffers[posted % POSTED_RECEIVE_COUNT]
                requests.append(distributed.irecv(buffer, SERVER_COUNT + posted % SITE_COUNT, tag=posted))
            requests.popleft().wait()
            chunk_index, site_index = divmod(index, SITE_COUNT)
            buffer, weight = buffers[index % POSTED_RECEIVE_COUNT], WEIGHTS[site_index] / sum(WEIGHTS)
            if site_index == 0:
                torch.mul(buffer, weight, out=mean[chunk_index])
            else:
                mean[chunk_index].add_(buffer, alpha=weight)
            if site_index == SITE_COUNT - 1:
                ranks = range(SERVER_COUNT, SERVER_COUNT + SITE_COUNT)
                sends += [
                    distributed.isend(mean[chunk_index], rank, tag=MEAN_TAG + chunk_index) for rank in ranks
                ]
        for request in sends:
            request.wait()


def run_site(site_index: int) -> None:
    update = torch.from_numpy(np.concatenate(participant.generate_update(site_index)))
    chunks = update.view(SERVER_COUNT, CHUNK_COUNT, CHUNK_LENGTH)
    mean = chunks.clone()
    for _ in range(ROUND_COUNT):
        distributed.barrier()
        participant.wait_for_start()
        requests: list[Any] = [
            request
            for chunk_index in range(CHUNK_COUNT)
            for rank in range(SERVER_COUNT)
            for request in (
                distributed.isend(chunks[rank, chunk_index], rank, tag=chunk_index * SITE_COUNT + site_index),
                distributed.irecv(mean[rank, chunk_index], rank, tag=MEAN_TAG + chunk_index),
            )
        ]
        for request in requests:
            request.wait()
        participant.finish_round(site_index, lambda index: mean.view(TENSOR_COUNT, -1)[index].numpy())


def main() -> None:
    world_size = SERVER_COUNT + SITE_COUNT
    if len(sys.argv) == 1:
        os.environ["GLOO_SOCKET_IFNAME"] = "lo"
        participant.run_processes("bench.peers.gloo_driver", world_size)
    rank = int(sys.argv[1])
    distributed.init_process_group("gloo", f"file://{os.getcwd()}/store", rank=rank, world_size=world_size)
    if rank < SERVER_COUNT:
        run_server()
    else:
        run_site(rank - SERVER_COUNT)
    signal.pause()


if __name__ == "__main__":
    main()
