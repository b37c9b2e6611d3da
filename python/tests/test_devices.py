"""Tensors outside host memory, on PyTorch's `lazy` device and on a GPU if there is one."""

import pytest
import torch
from support import DEVICES, assert_same_tensors

import shardfold

pytestmark = pytest.mark.parametrize("device", DEVICES)


@pytest.fixture(scope="module")
def device_cluster():
    with shardfold.LocalCluster(torch.zeros(4), [1], aggregators=2, coordinators=1) as cluster:
        yield cluster


def build_state(device, **values):
    return {name: torch.full((40, 50), float(value)).to(device) for name, value in values.items()}


def assert_values(state, **values):
    assert_same_tensors({name: tensor.cpu() for name, tensor in state.items()}, build_state("cpu", **values))


def test_tensors_of_equal_shape_stay_separate(device_cluster, device):
    operator = device_cluster.connect_operator()
    operator.publish(build_state(device, a=1, b=2, c=3), new_layout=True)
    assert_values(operator.fetch_state_dict()[1], a=1, b=2, c=3)
    target = build_state(device, a=0, b=0, c=0)
    operator.fetch_into(target)
    assert_values(target, a=1, b=2, c=3)


def test_views_of_one_storage_stay_separate(device_cluster, device):
    operator, values = device_cluster.connect_operator(), torch.arange(12.0).view(6, 2)
    operator.publish(dict(zip("qkv", values.to(device).chunk(3), strict=True)), new_layout=True)
    assert torch.cat([operator.fetch_state_dict()[1][name] for name in "qkv"]).equal(values)


def test_frozen_and_tied_tensors_keep_their_values(device_cluster, device):
    operator, client = device_cluster.connect_operator(), device_cluster.connect_site(1)
    operator.publish(build_state("cpu", adapter=1, embedding=2), freeze="embedding")
    state = build_state(device, adapter=3, embedding=7)
    state |= {"head": state["embedding"].detach(), "shared": state["adapter"].detach()}
    round = client.submit(state, operator.open_round(min_sites=1)["round"])["round"]
    client.fetch_into(state, round - 1, skip_frozen=True)
    assert_values(state, adapter=1, embedding=7, head=7, shared=1)
    client.fetch_into(state)
    assert_values(state, adapter=3, embedding=2, head=2, shared=3)


def test_target_is_the_reference_of_the_download(device_cluster, device):
    operator, state, events = device_cluster.connect_operator(), build_state(device, a=4, b=5), []
    operator.publish(state, new_layout=True)
    operator.fetch_into(state, progress=events.append)
    assert events[-1].transferred_bytes == 0
    assert_values(state, a=4, b=5)
