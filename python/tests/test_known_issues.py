"""Expected failures for the open bugs of the Python package. README.md lists them."""

import os
import signal
import time

import pytest
import torch
import torch.distributed as distributed
from support import build_model
from test_ranks import start_ranks, wait_for_results  # noqa: F401

import shardfold
from tests.support.known_bugs import check_promise, known_bug

ELEMENT_COUNT = 4 << 20


@known_bug("K24", "an interrupted `fetch_into` leaves values of two rounds in its target")
def test_interrupted_fetch_into_leaves_one_whole_round():
    def interrupt_after_a_quarter(progress):
        if progress.transferred_bytes >= ELEMENT_COUNT:
            raise KeyboardInterrupt

    target = {"weight": torch.zeros(ELEMENT_COUNT)}
    with shardfold.LocalCluster(target, [1], aggregators=2, coordinators=1) as cluster:
        for value in (1.0, 2.0):
            cluster.connect_operator().publish({"weight": torch.full([ELEMENT_COUNT], value)})
        client = cluster.connect_site(1)
        client.compression = False
        client.fetch_into(target, 1)
        with pytest.raises(KeyboardInterrupt):
            client.fetch_into(target, 2, max_rate="2MB/s", progress=interrupt_after_a_quarter)
    with check_promise():
        assert target["weight"].unique().tolist() in ([1.0], [2.0])


def fetch_with_rank_0_paused(operator):
    """Rank 0 has no tensor, and is stopped after its share until the call of rank 1 has ended."""
    rank, process_ids, pauses = distributed.get_rank(), [0, 0], []
    distributed.all_gather_object(process_ids, os.getpid())

    def pause_rank(progress):
        if rank == 0 and progress.phase == "finished" and not pauses:
            pauses.append(progress)
            time.sleep(0.2)
            os.kill(os.getpid(), signal.SIGSTOP)

    target, max_rate = (build_model(1).state_dict(), 1e5) if rank else ({}, None)
    try:
        operator.fetch_into(target, group=distributed.group.WORLD, progress=pause_rank, max_rate=max_rate)
        return "succeeded"
    except shardfold.UnavailableError:
        return "unavailable"
    finally:
        os.kill(process_ids[0], signal.SIGCONT)


@known_bug("K32", "rank 0 succeeds after a pause during which the other ranks have raised", is_race=True)
def test_ranks_agree_on_the_outcome_after_a_pause_of_rank_0(operator, start_ranks):  # noqa: F811
    operator.publish(build_model(2).state_dict())
    operator = shardfold.Operator(operator.profile, connect_timeout=10)
    outcomes = wait_for_results(start_ranks(2, fetch_with_rank_0_paused, operator))
    with check_promise():
        assert outcomes[0] == outcomes[1]
