"""Hivemind's all-reduce. It has no server: each site reduces a part. Matchmaking is not timed."""

import signal
import sys
import time
from pathlib import Path
from typing import Any

import torch

from bench.peers import participant
from bench.peers.participant import ROUND_COUNT, SETTINGS, SITE_COUNT, WEIGHTS

# Hivemind 1.1 applies this decorator on import, and PyTorch 2.16 no longer has it.
vars(torch.jit).setdefault("script", lambda function: function)

import hivemind  # noqa: E402
from hivemind.averaging.control import AveragingStage  # noqa: E402

BOOTSTRAP_LINK = Path("bootstrap")


def join_network(site_index: int) -> Any:
    """Site 0 publishes its address as the target of a symbolic link, which appears atomically."""
    while site_index > 0 and not BOOTSTRAP_LINK.is_symlink():
        time.sleep(0.1)
    network = hivemind.DHT(
        initial_peers=[str(BOOTSTRAP_LINK.readlink())] if site_index > 0 else None,
        host_maddrs=["/ip4/127.0.0.1/tcp/0"],
        use_relay=False,
        auto_nat=False,
        nat_port_map=False,
        startup_timeout=120,
        start=True,
    )
    if site_index == 0:
        BOOTSTRAP_LINK.symlink_to(str(network.get_visible_maddrs()[0]))
    return network


def run_site(site_index: int) -> None:
    update = [torch.from_numpy(tensor) for tensor in participant.generate_update(site_index)]
    averager = hivemind.DecentralizedAverager(
        [tensor.clone() for tensor in update],
        join_network(site_index),
        prefix="average",
        target_group_size=SITE_COUNT,
        min_group_size=SITE_COUNT,
        min_matchmaking_time=10,
        part_size_bytes=SETTINGS["part_bytes"],
        allow_state_sharing=False,
        start=True,
    )
    for _ in range(ROUND_COUNT):
        with averager.get_tensors() as tensors:
            for tensor, original in zip(tensors, update, strict=True):
                tensor.copy_(original)
        participant.call_runner("joined")
        step = averager.step(weight=WEIGHTS[site_index], require_trigger=True, wait=False)
        while step.stage != AveragingStage.AWAITING_TRIGGER:
            time.sleep(0.1)
        participant.wait_for_start()
        step.allow_allreduce()
        step.result()
        with averager.get_tensors() as tensors:
            participant.finish_round(site_index, [tensor.numpy() for tensor in tensors].__getitem__)


def main() -> None:
    if len(sys.argv) == 1:
        participant.run_processes("bench.peers.hivemind_driver", SITE_COUNT)
    run_site(int(sys.argv[1]))
    signal.pause()


if __name__ == "__main__":
    main()
