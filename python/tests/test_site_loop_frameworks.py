"""`SiteLoop` on two ranks with DeepSpeed, Accelerate and FSDP, against one process without them."""

import os

import numpy as np
import pytest
import torch
import torch.distributed as distributed
from support import TIMEOUT_SECONDS, assert_same_tensors, wait_for_results
from torch.distributed.checkpoint.state_dict import StateDictOptions, get_model_state_dict
from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard

import shardfold

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)

LEARNING_RATE = 0.25


@pytest.fixture(scope="module")
def session_cluster():
    """Each test publishes its own model."""
    with shardfold.LocalCluster(np.zeros(8, np.float32), [1], aggregators=2, coordinators=1) as cluster:
        yield cluster


def build_layer(seed, dtype=torch.float32):
    """Has small integers, so that each step is exact in any dtype."""
    torch.manual_seed(seed)
    layer = torch.nn.Linear(8, 4, dtype=dtype)
    layer.register_buffer("step_count", torch.tensor(0))
    for parameter in layer.parameters():
        parameter.detach().random_(-16, 16)
    return layer


def run_round(operator, published, train_model):
    """Publishes on rank 0, and returns the next round's result. Each load replaces the trained values."""
    if distributed.get_rank() == 0:
        base = operator.publish(published)["round"]
        operator.open_round(base=base, min_sites=1)
    distributed.barrier()
    round = operator.list_rounds()[-1]["round"]
    train_model()
    return operator.fetch_state_dict(operator.wait_for_round(round)["round"])[1]


def import_deepspeed():
    rank = str(distributed.get_rank())
    os.environ.update(DS_ACCELERATOR="cpu", RANK=rank, LOCAL_RANK=rank, WORLD_SIZE="2", LOCAL_WORLD_SIZE="2")
    import deepspeed

    # This optional operator would be compiled at the first use.
    deepspeed.ops.__compatible_ops__["deepspeed_shm_comm"] = False
    return deepspeed


def build_configuration(stage, precision):
    return {
        "train_micro_batch_size_per_gpu": 1,
        "zero_optimization": {"stage": stage, "reduce_bucket_size": 1000, "allgather_bucket_size": 1000},
        "zero_allow_untested_optimizer": True,
        "gradient_clipping": 0,
        "bf16": {"enabled": precision == "bfloat16"},
        "fp16": {"enabled": precision == "float16", "loss_scale": 1},
    }


def check_two_rounds(operator, client, model, dtype, run_step):
    def train_model():
        next(iter(loop))
        run_step(torch.ones(1, 8, dtype=dtype))
        loop.submit()

    if distributed.get_rank() == 0:
        operator.publish(build_layer(0, dtype).state_dict(), new_layout=True)
    with shardfold.SiteLoop(client, model, group=distributed.group.WORLD) as loop:
        for seed in (1, 2):
            expected = build_layer(seed, dtype)
            result = run_round(operator, expected.state_dict(), train_model)
            for parameter in expected.parameters():
                parameter.detach().sub_(LEARNING_RATE)
            assert_same_tensors(result, expected.state_dict())


def train_with_deepspeed(operator, client):
    deepspeed = import_deepspeed()

    def create_engine(stage, precision, **options):
        layer = build_layer(0)
        optimizer = torch.optim.SGD(layer.parameters(), LEARNING_RATE)
        configuration = build_configuration(stage, precision)
        configuration["zero_optimization"].update(options)
        return deepspeed.initialize(model=layer, optimizer=optimizer, config=configuration)[0]

    def run_step(inputs):
        engine.backward(engine(inputs).sum())
        engine.step()

    for stage, precision, form in [
        (3, "bfloat16", "module"),
        (3, "float32", "engine"),
        (2, "bfloat16", "module"),
        (2, "bfloat16", "state_dict"),
        (2, "float32", "engine"),
        (1, "bfloat16", "engine"),
        (0, "bfloat16", "module"),
        (0, "float16", "module"),
        (0, "float32", "module"),
    ]:
        if precision == "float16" and not deepspeed.get_accelerator().is_fp16_supported():
            continue
        engine = create_engine(stage, precision)
        model = {"engine": engine, "module": engine.module, "state_dict": engine.module.state_dict()}[form]
        check_two_rounds(operator, client, model, getattr(torch, precision), run_step)
    engine = create_engine(3, "bfloat16", zero_hpz_partition_size=2)
    with pytest.raises(shardfold.InvalidInputError, match="remove zero_hpz_partition_size"):
        shardfold.SiteLoop(client, engine)


def train_with_accelerate(operator, client):
    import accelerate

    plugin = accelerate.DeepSpeedPlugin(build_configuration(2, "bfloat16"))
    accelerator, layer = accelerate.Accelerator(deepspeed_plugin=plugin), build_layer(0)
    model, optimizer = accelerator.prepare(layer, torch.optim.SGD(layer.parameters(), LEARNING_RATE))
    assert model.zero_optimization_stage() == 2

    def run_step(inputs):
        accelerator.backward(model(inputs).sum())
        optimizer.step()

    check_two_rounds(operator, client, model, torch.bfloat16, run_step)


def train_with_both_interfaces(operator, client):
    """One pair of processes imports DeepSpeed, which takes seconds."""
    train_with_deepspeed(operator, client)
    train_with_accelerate(operator, client)


def test_deepspeed_trains_from_each_loaded_round(cluster, operator, start_ranks):
    wait_for_results(start_ranks(2, train_with_both_interfaces, operator, cluster.connect_site(1)))


def train_with_full_state_dict(operator, client, version):
    if version == 1:
        layer = FullyShardedDataParallel(build_layer(0), device_id=torch.device("cpu"))
        state = layer.state_dict()
    else:
        layer = fully_shard(build_layer(0))
        state = get_model_state_dict(layer, options=StateDictOptions(full_state_dict=True))
    optimizer = torch.optim.SGD(layer.parameters(), LEARNING_RATE)

    def run_step(inputs):
        optimizer.zero_grad()
        layer(inputs).sum().backward()
        optimizer.step()

    with pytest.raises(shardfold.InvalidInputError, match=r"'weight' is a copy .* pass the module"):
        check_two_rounds(operator, client, state, torch.float32, run_step)
    if distributed.get_rank() == 0:
        operator.abort_round(operator.list_rounds()[-1]["round"])
    check_two_rounds(operator, client, layer, torch.float32, run_step)


@pytest.mark.parametrize("version", [1, 2])
def test_full_state_dict_of_fsdp_is_refused_and_its_module_trains(cluster, operator, start_ranks, version):
    wait_for_results(start_ranks(2, train_with_full_state_dict, operator, cluster.connect_site(1), version))


def train_fsdp1_with_restarts(operator, client, directory, use_orig_params):
    def run_step(layer, optimizer):
        optimizer.zero_grad()
        layer(torch.ones(1, 8)).square().sum().backward()
        optimizer.step()

    def restart_and_train():
        layer = FullyShardedDataParallel(
            build_layer(9), device_id=torch.device("cpu"), use_orig_params=use_orig_params
        )
        optimizer = torch.optim.Adam(layer.parameters(), LEARNING_RATE)
        if checkpoint := shardfold.find_checkpoint(directory, group=group):
            optimizer.load_state_dict(torch.load(checkpoint / file_name))
        with shardfold.SiteLoop(client, layer, state_directory=directory, group=group) as loop:
            next(iter(loop))
            run_step(layer, optimizer)
            loop.submit(save_checkpoint=lambda path: torch.save(optimizer.state_dict(), path / file_name))

    group, file_name = distributed.group.WORLD, f"optimizer-{distributed.get_rank()}.pt"
    expected = build_layer(0)
    expected_optimizer = torch.optim.Adam(expected.parameters(), LEARNING_RATE)
    if distributed.get_rank() == 0:
        operator.publish(expected.state_dict(), new_layout=True)
    for seed in (1, 2, 3):
        expected.load_state_dict(build_layer(seed).state_dict())
        result = run_round(operator, expected.state_dict(), restart_and_train)
        run_step(expected, expected_optimizer)
        torch.testing.assert_close(result, dict(expected.state_dict()))
        distributed.barrier()


@pytest.mark.parametrize("use_orig_params", [False, True])
def test_restarted_fsdp1_site_trains_like_one_plain_process(
    cluster, operator, start_ranks, tmp_path, use_orig_params
):
    arguments = operator, cluster.connect_site(1), tmp_path / "state", use_orig_params
    wait_for_results(start_ranks(2, train_fsdp1_with_restarts, *arguments))


def train_sharded_adapter(operator, client):
    import peft

    def build_model(seed):
        config = peft.LoraConfig(target_modules=["0"], init_lora_weights=False)
        layers = torch.nn.Sequential(build_layer(0))
        torch.manual_seed(seed)
        return peft.get_peft_model(layers, config)

    def run_step(model):
        model(torch.ones(1, 8)).sum().backward()
        torch.optim.SGD(model.parameters(), LEARNING_RATE).step()

    def train_model():
        next(iter(loop))
        run_step(model)
        loop.submit()

    expected, model = build_model(1), fully_shard(build_model(2))
    if distributed.get_rank() == 0:
        operator.publish(peft.get_peft_model_state_dict(expected), new_layout=True)
    with shardfold.SiteLoop(client, model) as loop:
        result = run_round(operator, peft.get_peft_model_state_dict(expected), train_model)
    run_step(expected)
    torch.testing.assert_close(result, peft.get_peft_model_state_dict(expected))


def test_peft_model_with_fsdp2_trains_its_adapter(cluster, operator, start_ranks):
    wait_for_results(start_ranks(2, train_sharded_adapter, operator, cluster.connect_site(1)))


def train_with_data_parallelism(operator, client):
    model = torch.nn.parallel.DistributedDataParallel(build_layer(0))
    optimizer = torch.optim.SGD(model.parameters(), LEARNING_RATE)

    def run_step(inputs):
        optimizer.zero_grad()
        model(inputs).sum().backward()
        optimizer.step()

    check_two_rounds(operator, client, model, torch.float32, run_step)


def test_data_parallel_wrapper_trains_a_model_without_its_prefix(cluster, operator, start_ranks):
    wait_for_results(start_ranks(2, train_with_data_parallelism, operator, cluster.connect_site(1)))
