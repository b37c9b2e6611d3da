"""Sites whose ranks are processes in a gloo group."""

import gc
import os
import resource
import signal
import threading
import time
import weakref
from concurrent.futures import Future, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import suppress

import pytest
import torch
import torch.distributed as distributed
import torch.distributed.checkpoint as checkpoint
from support import (
    SITES,
    SUM_OF_DELTAS,
    TIMEOUT_SECONDS,
    WEIGHTS,
    assert_same_tensors,
    build_model,
    compute_mean,
    remove_tied_name,
    wait_for_results,
    wait_until,
)
from torch.distributed.checkpoint.state_dict import StateDictOptions, get_model_state_dict
from torch.distributed.fsdp import FullStateDictConfig, FullyShardedDataParallel, StateDictType, fully_shard
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard, distribute_tensor, init_device_mesh
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.distributed.tensor.placement_types import _StridedShard

import shardfold
from shardfold._exchange import Exchange


def distribute_state(seed, mesh_shape):
    """Returns `build_model(seed)` with shards on varying dimensions, replicas and plain tensors."""
    mesh = init_device_mesh("cpu", mesh_shape)
    state = remove_tied_name(build_model(seed).state_dict())
    for index, (name, tensor) in enumerate(state.items()):
        choices = [*map(Shard, range(tensor.ndim)), Replicate()]
        placements = [choices[(index + seed + axis) % len(choices)] for axis in range(mesh.ndim)]
        if name != "step_count":
            state[name] = distribute_tensor(tensor, mesh, placements, src_data_rank=None)
    return {**state, "head.weight": state["embedding.weight"]}


def gather_state(state):
    return {
        name: value.full_tensor() if isinstance(value, DTensor) else value for name, value in state.items()
    }


def submit_and_fetch(client, round, seed, mesh_shape):
    state = distribute_state(seed, mesh_shape)
    state["step_count"] += distributed.get_rank()
    receipt = client.submit(state, round, weight=WEIGHTS[client.site])
    assert client.fetch_into(state) == round
    return receipt, gather_state(state)


def test_sites_with_different_world_sizes_give_the_reference_bits(cluster, operator, start_ranks):
    states = {site: build_model(seed).state_dict() for seed, site in enumerate(SITES, 1)}
    round = operator.open_round(cutoff=TIMEOUT_SECONDS)["round"]
    futures = {
        site: start_ranks(rank_count, submit_and_fetch, cluster.connect_site(site), round, seed, mesh_shape)
        for site, seed, rank_count, mesh_shape in zip(
            SITES, [1, 2, 3], [3, 4, 1], [(3,), (2, 2), (1,)], strict=True
        )
    }
    for site in SITES:
        receipts, fetched_states = zip(*wait_for_results(futures[site]), strict=True)
        assert len({receipt["digest"] for receipt in receipts}) == 1
        assert sum(receipt["bytes_sent"] > 0 for receipt in receipts) == min(2, len(receipts))
        for fetched in fetched_states:
            assert_same_tensors(fetched, compute_mean(states))
    assert operator.verify_round(round, states)["sites"] == SITES


def build_network(seed):
    """The last layer has fewer rows than there are ranks, and layer 3 is tied to the embedding."""
    torch.manual_seed(seed)
    sizes = [(16, 24), (24, 16), (16, 37), (37, 2)]
    network = torch.nn.Sequential(torch.nn.Embedding(37, 16), *(torch.nn.Linear(*size) for size in sizes))
    network[3].weight = network[0].weight
    return network


def train_with_fsdp(client, round):
    """Site 2 combines FSDP2 with tensor parallelism."""
    network, mesh = build_network(9), None
    if client.site == 2:
        meshes = init_device_mesh("cpu", (2, 2), mesh_dim_names=("data", "tensor"))
        parallelize_module(network, meshes["tensor"], {"1": ColwiseParallel(), "2": RowwiseParallel()})
        mesh = meshes["data"]
    fully_shard(network, mesh=mesh)
    base = client.fetch_into(network.state_dict())
    assert_same_tensors(gather_state(network.state_dict()), build_network(0).state_dict())
    network(torch.arange(5) * client.site).square().sum().backward()
    torch.optim.SGD(network.parameters(), lr=0.1).step()
    trained = gather_state(network.state_dict())
    client.submit(network.state_dict(), round, weight=WEIGHTS[client.site], base=base)
    client.fetch_into(network.state_dict(), after=base)
    return trained, network(torch.arange(37)).detach(), gather_state(network.state_dict())


def test_fsdp2_sites_train_from_and_load_the_mean(start_ranks):
    network = build_network(0)
    with shardfold.LocalCluster(network.state_dict(), [1, 2], coordinators=1) as cluster:
        operator = cluster.connect_operator()
        round = operator.open_round(base=operator.publish(network.state_dict())["round"])["round"]
        futures = {
            site: start_ranks(site + 2, train_with_fsdp, cluster.connect_site(site), round) for site in (1, 2)
        }
        results = {site: wait_for_results(futures[site]) for site in futures}
    expected = compute_mean({site: results[site][0][0] for site in results})
    assert not torch.equal(expected["4.weight"], network[4].weight)
    network.load_state_dict(expected)
    for _, output, fetched in results[1] + results[2]:
        assert_same_tensors(fetched, expected)
        torch.testing.assert_close(output, network(torch.arange(37)))


def evaluate_around_a_load(client, has_loop):
    """Returns the output of the first forward pass after the load into an earlier `state_dict()`."""
    network = fully_shard(build_network(9))
    state = network.state_dict()
    with torch.no_grad():
        network(torch.arange(37))
    if not has_loop:
        with pytest.raises(shardfold.InvalidInputError, match="all-gathered copy"):
            client.fetch_into(dict(network.named_parameters()))
        client.fetch_into(state)
        return network(torch.arange(37)).detach()
    with shardfold.SiteLoop(client, state) as loop:
        next(iter(loop))
        return network(torch.arange(37)).detach()


@pytest.mark.parametrize("has_loop", [False, True])
def test_fsdp2_module_uses_the_round_in_its_captured_state_dict(start_ranks, has_loop):
    network = build_network(0)
    with shardfold.LocalCluster(network.state_dict(), [1, 2], coordinators=1) as cluster:
        operator = cluster.connect_operator()
        operator.open_round(base=operator.publish(network.state_dict())["round"])
        outputs = wait_for_results(start_ranks(2, evaluate_around_a_load, cluster.connect_site(1), has_loop))
    for output in outputs:
        torch.testing.assert_close(output, network(torch.arange(37)))


def fetch_into_post_forward_shards(client):
    network = torch.nn.Sequential(torch.nn.Linear(8, 8))
    fully_shard(network[0], reshard_after_forward=2)
    with torch.no_grad():
        fully_shard(network)(torch.ones(8))
    with pytest.raises(shardfold.InvalidInputError, match="all-gathered copy"):
        client.fetch_into(dict(network.named_parameters()))


def test_fetch_into_refuses_the_post_forward_shards_of_fsdp2(start_ranks):
    state = torch.nn.Sequential(torch.nn.Linear(8, 8)).state_dict()
    with shardfold.LocalCluster(state, [1], coordinators=1) as cluster:
        cluster.connect_operator().publish(state)
        wait_for_results(start_ranks(4, fetch_into_post_forward_shards, cluster.connect_site(1)))


def fetch_into_copy_on_first_rank(client):
    network = fully_shard(torch.nn.Linear(8, 8))
    options = StateDictOptions(full_state_dict=True, cpu_offload=True)
    try:
        client.fetch_into(get_model_state_dict(network, options=options), group=distributed.group.WORLD)
    except shardfold.InvalidInputError as error:
        return "temporary copy" in str(error)
    return False


def test_every_rank_raises_if_one_has_loaded_a_temporary_copy(start_ranks):
    state = torch.nn.Linear(8, 8).state_dict()
    with shardfold.LocalCluster(state, [1], coordinators=1) as cluster:
        cluster.connect_operator().publish(state)
        first, second = wait_for_results(
            start_ranks(2, fetch_into_copy_on_first_rank, cluster.connect_site(1))
        )
    assert (first, second) == (True, True)


def fetch_into_owned_tensors(client):
    """Returns, for each target, whether the call ended with an exchange that a late fault could fail."""
    steps, gather_results = [], Exchange.gather_results
    Exchange.gather_results = lambda *arguments: steps.append(arguments[1]) or gather_results(*arguments)
    network, has_exchanged = torch.nn.Linear(8, 8), []
    copies = {name: tensor.clone() for name, tensor in network.state_dict().items()}
    for get_target in (network.state_dict, lambda: dict(network.named_parameters()), lambda: copies):
        client.fetch_into(get_target(), group=distributed.group.WORLD)
        has_exchanged.append(steps[-1] == "the check for temporary copies")
    assert_same_tensors(copies, network.state_dict())
    return has_exchanged


def test_tensors_with_an_owner_need_no_exchange_after_the_download(start_ranks):
    state = torch.nn.Linear(8, 8).state_dict()
    with shardfold.LocalCluster(state, [1], coordinators=1) as cluster:
        cluster.connect_operator().publish(state)
        results = wait_for_results(start_ranks(2, fetch_into_owned_tensors, cluster.connect_site(1)))
    assert results == [[False] * 3] * 2


def run_fsdp_site_loop(client, state_directory, is_interrupted):
    """Returns the bases. Each iteration runs the group's collectives while the transfers go on."""
    network, bases = build_network(9), []
    fully_shard(network)
    with (
        suppress(InterruptedError),
        shardfold.SiteLoop(client, network, state_directory=state_directory, last_round=5) as loop,
    ):
        for base in loop:
            if is_interrupted and bases:
                wait_until(lambda: client.get_round(2)["offered"])
                raise InterruptedError
            bases.append(base)
            network(torch.arange(5)).sum().backward()
            for parameter in network.parameters():
                parameter.detach().add_(1)
            loop.submit()
    return bases


def test_fsdp2_site_loop_overlaps_and_resumes(start_ranks, tmp_path):
    state = build_network(0).state_dict()
    with shardfold.LocalCluster(state, [1, 2], aggregators=2, coordinators=1, site_timeout="3m") as cluster:
        operator, client = cluster.connect_operator(), cluster.connect_site(2)
        operator.publish(state)
        options = {"optimizer": SUM_OF_DELTAS, "max_staleness": 1, "min_sites": 1, "cutoff": TIMEOUT_SECONDS}
        operator.open_round(base=1, **options)
        wait_for_results(start_ranks(3, run_fsdp_site_loop, client, tmp_path / "state", True))
        operator.set_schedule(0.01, [2], base="latest", deadline=2 * TIMEOUT_SECONDS, **options)
        cluster.connect_site(1).decline_round(2)
        first, *others = wait_for_results(
            start_ranks(3, run_fsdp_site_loop, client, tmp_path / "state", False)
        )
        assert len(first) == 3 and others == [first, first]
        for name, tensor in operator.fetch_state_dict(5)[1].items():
            torch.testing.assert_close(tensor, state[name] + 4)


def submit_until_signal(client, round, failing_rank, signal_number):
    def send_signal(progress):
        if distributed.get_rank() == failing_rank and progress.transferred_bytes > 50_000:
            os.kill(os.getpid(), signal_number)

    with pytest.raises(shardfold.UnavailableError, match=f"lost rank {failing_rank}"):
        client.submit(distribute_state(1, (3,)), round, weight=WEIGHTS[1], max_rate=5e4, progress=send_signal)


@pytest.mark.parametrize("failing_rank", [0, 1])
def test_site_resumes_with_fewer_ranks_after_one_is_killed(cluster, operator, start_ranks, failing_rank):
    round = operator.open_round([1], cutoff=TIMEOUT_SECONDS, min_sites=1)["round"]
    client = cluster.connect_site(1)
    futures = start_ranks(3, submit_until_signal, client, round, failing_rank, signal.SIGKILL)
    assert isinstance(futures.pop(failing_rank).exception(TIMEOUT_SECONDS), BrokenProcessPool)
    wait_for_results(futures)
    assert (operator.get_round(round)["offered"], operator.get_round(round)["accepted"]) == ([1], [])
    for _, fetched in wait_for_results(start_ranks(2, submit_and_fetch, client, round, 1, (2,))):
        assert_same_tensors(fetched, compute_mean({1: build_model(1).state_dict()}))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_site_with_a_lost_rank_is_dropped_whole(start_ranks, signal_number):
    state = build_model(2).state_dict()
    with shardfold.LocalCluster(state, [1, 2], aggregators=2, coordinators=1, site_timeout="5s") as cluster:
        operator = cluster.connect_operator()
        round = operator.open_round(cutoff=TIMEOUT_SECONDS, min_sites=1)["round"]
        client = shardfold.Client(cluster.get_site_profile(1), connect_timeout=5)
        wait_for_results(start_ranks(3, submit_until_signal, client, round, 1, signal_number)[::2])
        cluster.connect_site(2).submit(state, round, weight=WEIGHTS[2])
        view = operator.get_round(round)
        assert (view["accepted"], [refusal["site"] for refusal in view["refused"]]) == ([2], [1])
        assert_same_tensors(operator.fetch_state_dict()[1], remove_tied_name(compute_mean({2: state})))


def fetch_until_killed(client):
    def kill_rank(progress):
        if distributed.get_rank() == 1 and progress.transferred_bytes > 50_000:
            os.kill(os.getpid(), signal.SIGKILL)

    def list_shards():
        return {name: getattr(tensor, "to_local", tensor.detach)().clone() for name, tensor in state.items()}

    state = distribute_state(1, (3,))
    original = list_shards()
    with pytest.raises(shardfold.UnavailableError, match="lost rank 1"):
        client.fetch_into(state, max_rate=5e4, progress=kill_rank)
    assert_same_tensors(list_shards(), original)


def test_fetch_fails_on_every_rank_if_one_is_killed(cluster, operator, start_ranks):
    operator.publish(build_model(2).state_dict())
    wait_for_results(start_ranks(3, fetch_until_killed, cluster.connect_site(1))[::2])


def interrupt_finished_fetch(client):
    def interrupt_rank(_progress):
        if distributed.get_rank() == 1:
            # The download continues on other threads, and usually ends meanwhile.
            time.sleep(1)
            raise KeyboardInterrupt

    outcomes = []
    for _ in range(3):
        state = distribute_state(1, (3,))
        shard = state["projection.weight"].to_local()
        original = shard.clone()
        with suppress(KeyboardInterrupt, shardfold.UnavailableError):
            client.fetch_into(state, progress=interrupt_rank)
        outcomes.append(shard.equal(original))
    return tuple(outcomes)


def test_ranks_hold_one_round_after_a_late_interrupt(cluster, operator, start_ranks):
    operator.publish(build_model(2).state_dict())
    outcomes = wait_for_results(start_ranks(3, interrupt_finished_fetch, cluster.connect_site(1)))
    assert len(set(outcomes)) == 1, outcomes


def pass_bad_input(client, operator):
    rank, state = distributed.get_rank(), distribute_state(1, (2,))
    published_round = operator.publish(state)["round"]
    if rank == 0:
        operator.open_round([1], cutoff=TIMEOUT_SECONDS, min_sites=1)
    round = client.wait_for_next_round(published_round)["round"]
    mesh, values = state["mask"].device_mesh, torch.zeros(203)
    values[200] = torch.nan
    for tensor, message in [
        (distribute_tensor(values, mesh, [Shard(0)]), "index 200 is NaN"),
        (DTensor.from_local(torch.zeros(203), mesh, [Partial()]), "redistribute"),
        (torch.zeros(203 + rank), r"\[204\] on rank 1"),
        (torch.zeros(204), "instead of"),
        ([] if rank == 1 else values, "has type list"),
    ]:
        with pytest.raises(shardfold.InvalidInputError, match=rf"projection\.bias.*{message}"):
            client.submit({**state, "projection.bias": tensor}, round)
    with pytest.raises(shardfold.InvalidInputError, match="on every rank"):
        client.submit(state, round, weight=rank + 1)
    with pytest.raises(shardfold.InvalidInputError, match=r"weight=0\.5.*ratios"):
        client.submit(state, round, weight=[1, 0.5][rank])
    with pytest.raises(TimeoutError):
        client.fetch_into(state, after=round, timeout=0.2)
    return round


def test_every_rank_raises_the_error_of_one(cluster, operator, start_ranks):
    [round] = set(wait_for_results(start_ranks(2, pass_bad_input, cluster.connect_site(1), operator)))
    assert operator.get_round(round)["offered"] == []
    assert_same_tensors(operator.fetch_state_dict()[1], remove_tied_name(build_model(1).state_dict()))


def exchange_pipeline_stage(operator):
    def select_stage(seed):
        return dict(
            list(remove_tied_name(build_model(seed).state_dict()).items())[distributed.get_rank() :: 2]
        )

    target = select_stage(4)
    operator.publish(select_stage(5), group=distributed.group.WORLD)
    operator.fetch_into(target, group=distributed.group.WORLD)
    assert_same_tensors(target, select_stage(5))


def test_ranks_may_hold_different_names(operator, start_ranks):
    wait_for_results(start_ranks(2, exchange_pipeline_stage, operator))
    assert_same_tensors(operator.fetch_state_dict()[1], remove_tied_name(build_model(5).state_dict()))


def fetch_tied_pipeline_stage(operator):
    def select_stage(seed):
        state = build_model(seed).state_dict()
        return [remove_tied_name(state), {"head.weight": state["head.weight"]}][distributed.get_rank()]

    target, events = select_stage(4), []
    operator.publish(select_stage(5), group=distributed.group.WORLD)
    for _ in range(2):
        operator.fetch_into(target, group=distributed.group.WORLD, progress=events.append)
        assert_same_tensors(target, select_stage(5))
    assert events[-1].transferred_bytes == 0


def test_embedding_may_be_tied_across_pipeline_stages(operator, start_ranks):
    wait_for_results(start_ranks(2, fetch_tied_pipeline_stage, operator))


def exchange_strided_shards(operator):
    mesh = init_device_mesh("cpu", (2, 2))

    def distribute_strided(seed):
        state = remove_tied_name(build_model(seed).state_dict())
        for name, placements in {
            "embedding.weight": [Shard(0), _StridedShard(1, split_factor=2)],
            "projection.weight": [_StridedShard(0, split_factor=3), _StridedShard(1, split_factor=2)],
            "projection.bias": [_StridedShard(0, split_factor=2), Shard(0)],
            "convolution.weight": [Replicate(), _StridedShard(3, split_factor=3)],
        }.items():
            state[name] = distribute_tensor(state[name], mesh, placements, src_data_rank=None)
        return state

    def select_local(state):
        return {
            name: value.to_local() if isinstance(value, DTensor) else value for name, value in state.items()
        }

    target = distribute_strided(1)
    operator.publish(distribute_strided(2))
    operator.fetch_into(target)
    assert_same_tensors(select_local(target), select_local(distribute_strided(2)))


def test_shard_may_consist_of_separate_pieces(operator, start_ranks):
    wait_for_results(start_ranks(4, exchange_strided_shards, operator))
    assert_same_tensors(operator.fetch_state_dict()[1], remove_tied_name(build_model(2).state_dict()))


def call_on_one_rank(operator, calling_rank):
    state = distribute_state(3, (2,))
    if distributed.get_rank() == calling_rank:
        with pytest.raises(shardfold.UnavailableError, match=rf"ranks \[{1 - calling_rank}\] did not join"):
            shardfold.Operator(operator.profile, connect_timeout=1).publish(state)
        signal.signal(signal.SIGINT, signal.default_int_handler)
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
            operator.fetch_into(state)
    distributed.barrier()
    operator.publish(state)


@pytest.mark.parametrize("calling_rank", [0, 1])
def test_call_on_one_rank_ends_and_leaves_the_group_usable(operator, start_ranks, calling_rank):
    wait_for_results(start_ranks(2, call_on_one_rank, operator, calling_rank))
    assert_same_tensors(operator.fetch_state_dict()[1], remove_tied_name(build_model(3).state_dict()))


def save_sharded_rows(directory, rows):
    tensor = distribute_tensor(rows, init_device_mesh("cpu", (2,)), [Shard(0)])
    writer = checkpoint.HuggingFaceStorageWriter(directory, save_distributed=True)
    checkpoint.save({"rows": tensor}, storage_writer=writer)


def test_incomplete_distributed_checkpoint_cannot_define_a_model(start_ranks, tmp_path):
    directory, rows = tmp_path / "checkpoint", torch.rand(8, 3)
    wait_for_results(start_ranks(2, save_sharded_rows, directory, rows))
    first_path, last_path = sorted(directory.glob("shard-*"))
    with shardfold.LocalCluster(torch.zeros(4), [1], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        with pytest.raises(shardfold.InvalidInputError, match="from another save"):
            operator.publish(directory, new_layout=True, rank_count=1)
        operator.publish(directory, new_layout=True, rank_count=2)
        operator.publish(directory, new_layout=True)
        last_path.unlink()
        for path in (directory, first_path):
            for rank_count, message in [(None, "pass --rank-count"), (2, f"{last_path.name} is missing")]:
                with pytest.raises(shardfold.InvalidInputError, match=message):
                    operator.publish(path, new_layout=True, rank_count=rank_count)
                with (
                    pytest.raises(shardfold.InvalidInputError, match=message),
                    shardfold.LocalCluster(path, [1], rank_count=rank_count),
                ):
                    pass
        assert_same_tensors(operator.fetch_state_dict()[1], {"rows": rows})


def save_distributed_checkpoint(directory):
    writer = checkpoint.HuggingFaceStorageWriter(directory, save_distributed=True)
    checkpoint.save(remove_tied_name(distribute_state(2, (2, 2))), storage_writer=writer)


def test_distributed_checkpoint_is_read_without_consolidation(operator, start_ranks, tmp_path):
    directory = tmp_path / "checkpoint"
    wait_for_results(start_ranks(4, save_distributed_checkpoint, directory))
    operator.publish(directory)
    assert_same_tensors(operator.fetch_state_dict()[1], remove_tied_name(build_model(2).state_dict()))
    paths = sorted(directory.glob("shard-*"))
    assert len(paths) == 4
    for path in paths:
        moved_path = path.rename(tmp_path / "moved")
        with pytest.raises(shardfold.InvalidInputError, match="rank's"):
            operator.publish(directory)
        moved_path.rename(path)


def measure_added_memory(operator):
    part = torch.full((100, 250_000), float(distributed.get_rank()))
    tensor = DTensor.from_local(part, init_device_mesh("cpu", (4,)), [Shard(1)])
    before_kibibytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    operator.publish({"matrix": tensor})
    part.fill_(-1)
    operator.fetch_into({"matrix": tensor})
    assert part.min() == part.max() == distributed.get_rank()
    return (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before_kibibytes) * 1024


def test_rank_adds_less_memory_than_its_100_mb_shard(start_ranks):
    with shardfold.LocalCluster({"matrix": torch.empty(100, 1_000_000)}, [1], coordinators=1) as cluster:
        assert max(wait_for_results(start_ranks(4, measure_added_memory, cluster.connect_operator()))) < 100e6


def publish_with_rate_limit(operator, values, max_rate):
    tensor = distribute_tensor(values, init_device_mesh("cpu", (3,)), [Shard(0)], src_data_rank=None)
    started_at = time.monotonic()
    operator.publish({"values": tensor}, max_rate=f"{max_rate}B/s")
    return time.monotonic() - started_at


def test_relayed_upload_keeps_its_bits_and_each_rank_its_rate_limit(start_ranks):
    """Three ranks share two aggregators. No codec shrinks the 23 random bits of each value."""
    values, max_rate = 1 + torch.rand(1_000_003), 500_000
    with shardfold.LocalCluster({"values": values}, [1], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        seconds = max(wait_for_results(start_ranks(3, publish_with_rate_limit, operator, values, max_rate)))
        assert seconds > 2.75 * len(values) / (3 * max_rate)
        assert_same_tensors(operator.fetch_state_dict()[1], {"values": values})


def run_fsdp1_site(client, round):
    network = FullyShardedDataParallel(build_network(9), device_id=torch.device("cpu"), use_orig_params=True)
    state, group = network.state_dict(), distributed.group.WORLD
    with pytest.raises(shardfold.InvalidInputError, match="temporary copy"):
        client.fetch_into(dict(state), group=group)
    mesh = init_device_mesh("cpu", (2,))
    sharded = FullyShardedDataParallel(torch.nn.Linear(8, 8), device_id=torch.device("cpu"), device_mesh=mesh)
    FullyShardedDataParallel.set_state_dict_type(sharded, StateDictType.SHARDED_STATE_DICT)
    state = sharded.state_dict()
    with pytest.raises(shardfold.InvalidInputError, match="temporary copy"):
        client.fetch_into(state)
    with shardfold.SiteLoop(client, network, group=group, last_round=round) as loop:
        for _ in loop:
            network(torch.arange(5)).square().sum().backward()
            torch.optim.SGD(network.parameters(), lr=0.1).step()
            loop.submit()
    config = FullStateDictConfig(rank0_only=True)
    FullyShardedDataParallel.set_state_dict_type(network, StateDictType.FULL_STATE_DICT, config)
    with (
        pytest.raises(shardfold.InvalidInputError, match="rank0_only"),
        shardfold.SiteLoop(client, network, group=group) as loop,
    ):
        next(iter(loop))


def test_fsdp1_module_is_loaded_by_the_loop_and_refused_as_a_target(start_ranks):
    network = build_network(0)
    with shardfold.LocalCluster(network.state_dict(), [1], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        round = operator.open_round(base=operator.publish(network.state_dict())["round"], min_sites=1)[
            "round"
        ]
        wait_for_results(start_ranks(2, run_fsdp1_site, cluster.connect_site(1), round))
        network(torch.arange(5)).square().sum().backward()
        torch.optim.SGD(network.parameters(), lr=0.1).step()
        for name, tensor in operator.fetch_state_dict(round)[1].items():
            torch.testing.assert_close(tensor, network.state_dict()[name])


def fetch_after_restart(operator, rounds):
    """Processes that torchrun restarts have no state of their own, and a store with the earlier keys."""
    for round in rounds:
        state = distribute_state(9, (2,))
        with pytest.raises(shardfold.InvalidInputError, match=f'rank 0 passed .*"round": {round}'):
            operator.fetch_into(state, round + distributed.get_rank())
        distributed.barrier()
        shardfold._exchange._state_by_group.clear()
    assert operator.fetch_into(state, round) == round
    assert_same_tensors(gather_state(state), build_model(2).state_dict())


def test_restarted_ranks_ignore_the_keys_of_their_predecessors(operator, start_ranks):
    rounds = [operator.publish(build_model(seed).state_dict())["round"] for seed in (1, 2)]
    wait_for_results(start_ranks(2, fetch_after_restart, operator, rounds))


def share_one_group(clients):
    rank, group = distributed.get_rank(), distributed.group.WORLD
    first, second = ({f"stage{rank}": torch.zeros(4096)} for _ in clients)
    with pytest.raises(shardfold.InvalidInputError, match="different sites or clusters"):
        clients[rank].fetch_into(first, group=group)

    def fetch_on_another_thread(_progress):
        with (
            ThreadPoolExecutor(1) as executor,
            pytest.raises(shardfold.InvalidInputError, match="two threads"),
        ):
            executor.submit(clients[0].fetch_into, second, group=group).result()

    clients[0].fetch_into(first, group=group, progress=fetch_on_another_thread)
    with (
        shardfold.SiteLoop(clients[1], first, group=group) as first_loop,
        shardfold.SiteLoop(clients[0], second, group=group) as second_loop,
    ):
        next(zip(first_loop, second_loop, strict=True))
    return [stage[f"stage{rank}"].unique().tolist() for stage in (first, second)]


def build_stages(value):
    return {f"stage{rank}": torch.full((4096,), float(value)) for rank in range(2)}


@pytest.fixture
def stage_cluster():
    """A cluster whose round 1 is `build_stages(1)`."""
    with shardfold.LocalCluster(build_stages(0), [1, 2], aggregators=2, coordinators=1) as cluster:
        cluster.connect_operator().publish(build_stages(1))
        yield cluster


def test_calls_and_loops_on_one_group_are_not_mixed(stage_cluster, start_ranks):
    with shardfold.LocalCluster(build_stages(0), [1], aggregators=2, coordinators=1) as other_cluster:
        other_cluster.connect_operator().publish(build_stages(2))
        for cluster in (stage_cluster, other_cluster):
            cluster.connect_operator().open_round(base=1, min_sites=1)
        clients = [stage_cluster.connect_site(1), other_cluster.connect_site(1)]
        assert wait_for_results(start_ranks(2, share_one_group, clients)) == [[[2], [1]]] * 2


def move_between_machines(client, operator, directory):
    """Rank 1 returns to the update of the first launch, while rank 0 has that of the second."""
    rank = distributed.get_rank()
    for machines, delta in [("ab", 3), ("ac", 300), ("ab", 30000)]:
        stage, options = torch.zeros(4096), {"state_directory": directory / machines[rank], "last_round": 3}
        with (
            suppress(InterruptedError),
            shardfold.SiteLoop(
                client, {f"stage{rank}": stage}, group=distributed.group.WORLD, **options
            ) as loop,
        ):
            if (delta, rank) == (30000, 0):
                operator.open_round([1], base=1, min_sites=1, optimizer=SUM_OF_DELTAS)
            for _ in loop:
                stage += delta
                loop.submit()
                if delta != 30000:
                    raise InterruptedError
        distributed.barrier()


def test_parts_of_two_saved_updates_are_not_combined(stage_cluster, start_ranks, tmp_path):
    operator = stage_cluster.connect_operator()
    operator.abort_round(operator.open_round(base=1, optimizer=SUM_OF_DELTAS, max_staleness=1)["round"])
    wait_for_results(start_ranks(2, move_between_machines, stage_cluster.connect_site(1), operator, tmp_path))
    assert_same_tensors(operator.fetch_state_dict(3)[1], build_stages(30001))


def submit_different_copies(client):
    """Rank 1 has a copy of the tensor of rank 0."""
    rank, copy = distributed.get_rank(), torch.zeros(4096)
    model = {f"stage{rank}": torch.zeros(4096)} | ({"head": copy} if rank else {})
    with shardfold.SiteLoop(client, model, group=distributed.group.WORLD, tied={"head": "stage0"}) as loop:
        next(iter(loop))
        model[f"stage{rank}"] += 1
        with pytest.raises(shardfold.LayoutMismatchError, match="'head' differs from 'stage0'"):
            loop.submit()
        copy += 1
        loop.submit()


def test_loop_compares_tied_copies_across_ranks(stage_cluster, start_ranks):
    operator = stage_cluster.connect_operator()
    operator.open_round([1], base=1, min_sites=1)
    wait_for_results(start_ranks(2, submit_different_copies, stage_cluster.connect_site(1)))
    assert_same_tensors(operator.fetch_state_dict(2)[1], build_stages(2))


def train_resharded_copies(client, last_round):
    mesh, values = init_device_mesh("cpu", (2, 2)), torch.arange(64.0).view(8, 8)
    placements = {
        "embedding": [Shard(0), Replicate()],
        "head": [Replicate(), Shard(0)],
        "decoder": [Replicate(), Replicate()],
        "frozen": [Shard(0), Shard(1)],
        "frozen_copy": [Shard(1), Replicate()],
    }
    model = {name: distribute_tensor(torch.zeros(8, 8), mesh, placements[name]) for name in placements}
    tied = {"head": "embedding", "decoder": "embedding", "frozen_copy": "frozen"}
    with shardfold.SiteLoop(client, model, tied=tied, last_round=last_round) as loop:
        for index, _ in enumerate(loop):
            for name, tensor in model.items():
                is_frozen = name.startswith("frozen")
                assert tensor.full_tensor().equal(-values if is_frozen else values * 2**index), name
                tensor.to_local().mul_(1 if is_frozen else 2)
            loop.submit()


def test_loop_trains_tied_copies_with_other_placements(stage_cluster, start_ranks):
    operator, values = stage_cluster.connect_operator(), torch.arange(64.0).view(8, 8)
    base = operator.publish({"embedding": values, "frozen": -values}, freeze="frozen")["round"]
    futures = start_ranks(4, train_resharded_copies, stage_cluster.connect_site(1), base + 2)
    for round in (base + 1, base + 2):
        operator.open_round([1], base=round - 1, min_sites=1, optimizer=SUM_OF_DELTAS)
        wait_until(lambda: any(map(Future.done, futures)) or operator.get_round(round)["ended_at_ms"])  # noqa: B023
        assert [future.exception() for future in futures if future.done() and future.exception()] == []
    wait_for_results(futures)
    assert_same_tensors(operator.fetch_state_dict(base + 2)[1], {"embedding": 4 * values, "frozen": -values})


def is_refused_update_released(client):
    gc.disable()
    update = {f"stage{distributed.get_rank()}": torch.zeros(4096)}
    [reference] = map(weakref.ref, update.values())
    with suppress(shardfold.InvalidInputError):
        client.submit(update, 1, weight=0.5, group=distributed.group.WORLD)
    del update
    return reference() is None


def test_error_of_the_ranks_retains_no_update(cluster, start_ranks):
    assert wait_for_results(start_ranks(2, is_refused_update_released, cluster.connect_site(1))) == [
        True,
        True,
    ]


def fetch_with_a_paused_rank(operator):
    """Rank 1 has no tensor, and is stopped once it has downloaded its share for rank 0."""
    rank, process_ids, pauses = distributed.get_rank(), [0, 0], []
    distributed.all_gather_object(process_ids, os.getpid())

    def pause_rank(progress):
        if rank == 1 and progress.phase == "finished" and not pauses:
            time.sleep(1)
            paused_at = time.monotonic()
            os.kill(os.getpid(), signal.SIGSTOP)
            pauses.append(time.monotonic() - paused_at)

    target, options = {} if rank else build_model(1).state_dict(), {"max_rate": None if rank else 1e5}
    try:
        operator.fetch_into(target, group=distributed.group.WORLD, progress=pause_rank, **options)
    finally:
        if rank == 0:
            time.sleep(11)
            os.kill(process_ids[1], signal.SIGCONT)
    return pauses


def test_rank_that_resumes_after_the_end_of_a_call_learns_its_success(operator, start_ranks):
    operator.publish(build_model(2).state_dict())
    operator = shardfold.Operator(operator.profile, connect_timeout=10)
    first_pauses, [pause_seconds] = wait_for_results(start_ranks(2, fetch_with_a_paused_rank, operator))
    assert first_pauses == []
    assert pause_seconds > 10, "the pause must exceed connect_timeout"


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


def test_ranks_agree_on_the_outcome_after_a_pause_of_rank_0(operator, start_ranks):
    operator.publish(build_model(2).state_dict())
    operator = shardfold.Operator(operator.profile, connect_timeout=10)
    outcomes = wait_for_results(start_ranks(2, fetch_with_rank_0_paused, operator))
    assert outcomes[0] == outcomes[1]


def fetch_with_a_full_backup_directory(operator):
    """Rank 0 has no tensor, and writes its share into those of rank 1, whose files are limited to 100 kB."""
    target = build_model(1).state_dict() if distributed.get_rank() else {}
    if distributed.get_rank():
        resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))
    with pytest.raises(shardfold.InvalidInputError, match="restore_on_error=False"):
        operator.fetch_into(target, group=distributed.group.WORLD)
    assert_same_tensors(target, build_model(1).state_dict() if target else {})
    operator.fetch_into(target, group=distributed.group.WORLD, restore_on_error=False)
    assert_same_tensors(target, build_model(2).state_dict() if target else {})


def test_rank_that_cannot_save_its_old_values_fails_all_and_keeps_them(operator, start_ranks):
    operator.publish(build_model(2).state_dict())
    wait_for_results(start_ranks(2, fetch_with_a_full_backup_directory, operator))


def fetch_without_a_backup_directory(operator, absent_directory):
    if distributed.get_rank():
        os.environ["TMPDIR"] = str(absent_directory)
    with pytest.raises(shardfold.InvalidInputError, match="set TMPDIR"):
        operator.fetch_into(build_model(1).state_dict(), group=distributed.group.WORLD)


def test_rank_without_a_backup_directory_raises_on_all(operator, start_ranks, tmp_path):
    operator.publish(build_model(2).state_dict())
    wait_for_results(start_ranks(2, fetch_without_a_backup_directory, operator, tmp_path / "absent"))


def discard_diverged_delta(client, operator):
    """Only rank 1 has values above the limit."""
    rank, stage = distributed.get_rank(), torch.zeros(4096)
    with shardfold.SiteLoop(client, {f"stage{rank}": stage}, group=distributed.group.WORLD) as loop:
        next(iter(loop))
        stage += 1000 * rank
        if rank == 0:
            operator.open_round(
                [1], base=operator.roll_back(1)["round"], min_sites=1, optimizer=SUM_OF_DELTAS
            )
        distributed.barrier()
        loop.submit()
    return loop._uploader._diverged_serials


def test_all_ranks_find_a_discarded_delta_above_a_limit(stage_cluster, start_ranks):
    operator = stage_cluster.connect_operator()
    operator.set_max_magnitude(100)
    operator.abort_round(operator.open_round(base=1, optimizer=SUM_OF_DELTAS, max_staleness=1)["round"])
    futures = start_ranks(2, discard_diverged_delta, stage_cluster.connect_site(1), operator)
    assert wait_for_results(futures) == [{1}, {1}]


def submit_changing_stage(client, round):
    """XXH3 multiplies odd words by even words XOR its secret. Where that is 0, two sign flips cancel."""
    rank, stage = distributed.get_rank(), torch.ones(1 << 20)
    stage.view(torch.int32)[[-1024, -1008]] = torch.tensor([0x396CFEB8, 0x2C81017C], dtype=torch.int32)

    def change_stage(progress):
        if rank == 1 and progress.phase == "transferring":
            stage[[-1023, -1007]] = -1

    with pytest.raises(shardfold.DroppedError) as raised:
        options = {"group": distributed.group.WORLD, "max_rate": 1e6, "progress": change_stage}
        client.submit({f"stage{rank}": stage}, round, **options)
    return raised.value.code


def test_tensor_that_changes_without_changing_its_checksum_drops_the_site(start_ranks):
    model = {f"stage{rank}": torch.zeros(1 << 20) for rank in range(2)}
    with shardfold.LocalCluster(model, [1, 2], aggregators=2, coordinators=1, slices=2) as cluster:
        round = cluster.connect_operator().open_round(min_sites=1, cutoff=TIMEOUT_SECONDS)["round"]
        futures = start_ranks(2, submit_changing_stage, cluster.connect_site(1), round)
        assert wait_for_results(futures) == ["dropped_bad_data"] * 2


def submit_fetched_state(client, round):
    state = distribute_state(9, (3,))
    client.fetch_into(state)
    state["step_count"] += 1
    with pytest.raises(shardfold.UnchangedUpdateError, match="allow_unchanged"):
        client.submit(state, round)
    # One rank checks the slice of this tensor, and the others find their slices unchanged.
    state["scale"] += 1
    return client.submit(state, round)["is_committed"]


def test_unchanged_update_is_refused_on_all_ranks(cluster, operator, start_ranks):
    operator.publish(build_model(0).state_dict())
    round = operator.open_round([1], min_sites=1, cutoff=TIMEOUT_SECONDS)["round"]
    assert (
        wait_for_results(start_ranks(3, submit_fetched_state, cluster.connect_site(1), round)) == [True] * 3
    )
