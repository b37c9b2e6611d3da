"""Expected failures for the open bugs of the Python package. README.md lists them."""

import pytest
import torch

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
