"""Tensors outside host memory: on PyTorch's `lazy` device, on a GPU, and on the CPU with the GPU's code."""

import copy
import itertools

import pytest
import torch
import torch.distributed as distributed
from support import (
    SUM_OF_DELTAS,
    TIMEOUT_SECONDS,
    assert_same_tensors,
    build_model,
    remove_tied_name,
    wait_for_results,
)
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

import shardfold
from shardfold import _devices

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)

requires_gpu = pytest.mark.skipif(not torch.cuda.device_count(), reason="no GPU")
STREAMED_DEVICES = ["cpu", pytest.param("cuda", marks=requires_gpu)]
on_streamed_devices = pytest.mark.parametrize("device", STREAMED_DEVICES, indirect=True)
OPTIONS = {"optimizer": SUM_OF_DELTAS, "min_sites": 1, "cutoff": "1h", "deadline": "2h"}


def stream_cpu_tensors(set_attribute):
    """The size of the buffers cuts elements and rows."""
    set_attribute(_devices, "is_streamed", lambda tensor: tensor.is_cpu)
    set_attribute(_devices, "PINNED_BUFFER_BYTES", 10_001)
    set_attribute(_devices, "_idle_buffers", [])


@pytest.fixture(params=["lazy", *STREAMED_DEVICES])
def device(request, monkeypatch):
    if request.param == "cpu":
        stream_cpu_tensors(monkeypatch.setattr)
    return request.param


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


def copy_to_host(state):
    return {name: tensor.cpu() for name, tensor in state.items()}


def test_subscripts_cover_any_range_in_order():
    indexes = torch.arange(24).view(2, 3, 1, 4)
    for start, end in itertools.combinations(range(25), 2):
        regions = [indexes[item].flatten() for item in _devices.iterate_subscripts(indexes.shape, start, end)]
        assert torch.cat(regions).tolist() == list(range(start, end))


def build_mixed_state(seed, device):
    """Adds a transposed matrix of several pinned buffers, and a strided tensor with a lane for each byte."""
    state = build_model(seed).to(device).state_dict()
    state["transposed"] = torch.randn(1201, 1003).to(device).T
    state["indexes"] = torch.randint(1 << 62, (3001, 14)).to(device)[1:, ::2]
    return state


@on_streamed_devices
@pytest.mark.parametrize("is_inference", [False, True])
def test_streamed_tensors_of_any_dtype_and_strides_keep_their_bits(device_cluster, device, is_inference):
    operator, client = device_cluster.connect_operator(), device_cluster.connect_site(1)
    with torch.inference_mode(is_inference):
        first, second, target = (build_mixed_state(seed, device) for seed in range(3))
        base = operator.publish(remove_tied_name(first), new_layout=True)["round"]
        client.submit(second, operator.open_round(min_sites=1)["round"])
        for round, expected in [(base, first), (base + 1, second)]:
            client.fetch_into(target, round)
            assert_same_tensors(copy_to_host(target), copy_to_host(expected))
    assert 0 < len(_devices._idle_buffers) <= _devices.MAX_PINNED_BUFFER_COUNT
    assert device == "cpu" or all(buffer.is_pinned() for buffer in _devices._idle_buffers)


@on_streamed_devices
def test_interrupted_fetch_restores_streamed_tensors(device_cluster, device):
    operator, target = device_cluster.connect_operator(), build_mixed_state(1, device)
    operator.publish(remove_tied_name(build_mixed_state(0, "cpu")), new_layout=True)
    expected = copy.deepcopy(copy_to_host(target))

    def interrupt_after_first_write(_progress):
        if not all(map(torch.equal, copy_to_host(target).values(), expected.values())):
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        operator.fetch_into(target, max_rate="1MB/s", progress=interrupt_after_first_write)
    assert_same_tensors(copy_to_host(target), expected)


@on_streamed_devices
def test_error_of_a_device_names_the_tensor(device_cluster, device, monkeypatch):
    def fail_copy(*_arguments):
        raise RuntimeError("CUDA error: an illegal memory access was encountered")

    monkeypatch.setattr(_devices.DeviceTensor, "_copy_regions", fail_copy)
    with pytest.raises(shardfold.InvalidInputError, match=r"cannot read tensor 'a'.*illegal memory access"):
        device_cluster.connect_operator().publish(build_state(device, a=1), new_layout=True)


@on_streamed_devices
def test_streamed_temporary_copy_is_refused(device_cluster, device):
    operator = device_cluster.connect_operator()
    operator.publish(build_state(device, a=1), new_layout=True)
    with pytest.raises(shardfold.InvalidInputError, match="'a' is a temporary copy"):
        operator.fetch_into(build_state(device, a=2))


@requires_gpu
def test_calls_wait_for_the_kernels_of_another_stream(device_cluster):
    operator, client = device_cluster.connect_operator(), device_cluster.connect_site(1)
    state, stream = build_state("cuda", a=0), torch.cuda.Stream()

    def fill_after_delay(value):
        with torch.cuda.stream(stream):
            torch.cuda._sleep(1 << 31)
            state["a"].fill_(value)
        assert not stream.query()

    base = operator.publish(state, new_layout=True)["round"]
    round = operator.open_round(min_sites=1)["round"]
    fill_after_delay(1)
    client.submit(state, round)
    assert_values(operator.fetch_state_dict(round)[1], a=1)
    fill_after_delay(2)
    client.fetch_into(state, base)
    stream.synchronize()
    assert_values(state, a=0)
    round = operator.open_round(min_sites=1, base=round)["round"]
    with shardfold.SiteLoop(client, state, last_round=round) as loop:
        fill_after_delay(3)
        for _ in loop:
            stream.synchronize()
            assert_values(state, a=1)
            fill_after_delay(4)
            loop.submit()
    assert_values(operator.fetch_state_dict(round)[1], a=4)


def build_network(seed):
    torch.manual_seed(seed)
    return torch.nn.Sequential(torch.nn.Linear(33, 1025), torch.nn.ReLU(), torch.nn.Linear(1025, 1027))


def run_mixed_precision_loop(client, network, device, state_directory, last_round):
    """Returns the values before and after each iteration."""

    def gather_state():
        state = network.state_dict().items()
        return {name: getattr(item, "full_tensor", item.detach)().cpu().clone() for name, item in state}

    optimizer, states = torch.optim.AdamW(network.parameters()), []
    with shardfold.SiteLoop(client, network, state_directory=state_directory, last_round=last_round) as loop:
        for _ in loop:
            start = gather_state()
            optimizer.zero_grad()
            with torch.autocast(device, torch.bfloat16):
                network(torch.randn(4, 33, device=device)).float().square().mean().backward()
            optimizer.step()
            loop.submit()
            states.append((start, gather_state()))
    return states


def assert_rounds_add_the_deltas(operator, states, round_count):
    """Each iteration starts from all earlier deltas, whether those are committed or pending."""
    expected = build_network(0).state_dict()
    assert len(states) == round_count
    for start, end in states:
        assert_same_tensors(start, expected)
        assert not any(map(torch.equal, start.values(), end.values()))
        expected = {name: expected[name] + (end[name] - start[name]) for name in expected}
    assert_same_tensors(operator.fetch_state_dict(1 + round_count)[1], expected)


@pytest.fixture
def network_clients():
    state = build_network(0).state_dict()
    with shardfold.LocalCluster(state, [1], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        operator.publish(state)
        operator.set_schedule(0.01, base="latest", max_staleness=1, **OPTIONS)
        yield operator, cluster.connect_site(1)


@on_streamed_devices
def test_loop_trains_with_mixed_precision(network_clients, device, tmp_path):
    operator, client = network_clients
    states = run_mixed_precision_loop(client, build_network(1).to(device), device, tmp_path, 4)
    assert_rounds_add_the_deltas(operator, states, 3)


def run_fsdp2_rank(client, device, state_directory):
    rank, rank_count = distributed.get_rank(), distributed.get_world_size()
    if device == "cuda":
        torch.cuda.set_device(rank)
        distributed.destroy_process_group()
        store = f"file://{state_directory}-store"
        distributed.init_process_group("nccl", store, rank=rank, world_size=rank_count)
    else:
        stream_cpu_tensors(setattr)
    network, policy = build_network(1).to(device), MixedPrecisionPolicy(torch.bfloat16, torch.float32)
    fully_shard(network, mesh=init_device_mesh(device, (rank_count,)), mp_policy=policy)
    states = run_mixed_precision_loop(client, network, device, state_directory, 4)
    client.fetch_into(network.state_dict(), 1)
    fetched = {name: tensor.full_tensor().cpu() for name, tensor in network.state_dict().items()}
    assert_same_tensors(fetched, build_network(0).state_dict())
    distributed.barrier()
    client.wait_for_next_round(4)
    client.submit(network.state_dict(), 5, base=4, updates="deltas")
    return [[{name: item.numpy() for name, item in state.items()} for state in pair] for pair in states]


@pytest.mark.parametrize("device", STREAMED_DEVICES)
def test_fsdp2_ranks_train_with_mixed_precision(network_clients, device, tmp_path, start_ranks):
    """NCCL takes one rank for each GPU."""
    operator, client = network_clients
    rank_count = min(2, torch.cuda.device_count()) if device == "cuda" else 2
    arrays, *_ = wait_for_results(start_ranks(rank_count, run_fsdp2_rank, client, device, tmp_path / "state"))
    states = [[{name: torch.tensor(state[name]) for name in state} for state in pair] for pair in arrays]
    assert_rounds_add_the_deltas(operator, states, 3)
    base, delta = operator.fetch_state_dict(4)[1], build_network(0).state_dict()
    assert_same_tensors(operator.fetch_state_dict(5)[1], {name: base[name] + delta[name] for name in base})
