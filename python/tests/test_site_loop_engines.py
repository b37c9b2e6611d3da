"""Each pair of an engine, a kind of parameters and a round option, with a restart, against plain PyTorch.

Both ranks of site 1 have the same batch, so their gradients are those of one process. Site 2 moves each
result by much more than a step does, so a tensor that misses a load fails its comparison.
"""

import gc
from concurrent.futures import as_completed
from contextlib import ExitStack, suppress
from typing import NamedTuple

import numpy as np
import pytest
import torch
import torch.distributed as distributed
from support import SUM_OF_DELTAS, TIMEOUT_SECONDS, assert_same_tensors, wait_until
from test_site_loop_frameworks import build_configuration, import_deepspeed
from torch.distributed.fsdp import fully_shard

import shardfold
from tests.support.known_bugs import check_promise, known_bug

ENGINES = ["plain", "ddp", "fsdp2", "zero1", "zero2", "zero3", "zero2-offload", "zero3-offload"]
PARAMETER_KINDS = ["float32", "bf16", "mixed", "frozen", "lora", "prompt", "tied", "transposed"]
DELTAS = {"optimizer": SUM_OF_DELTAS}
ROUND_OPTIONS = {
    "weights": {"optimizer": "none", "updates": "weights"},
    "f32": DELTAS,
    "bf16": {**DELTAS, "update_dtype": "bf16"},
    "mxfp8": {**DELTAS, "update_dtype": "mxfp8"},
    "mxfp4": {**DELTAS, "update_dtype": "mxfp4"},
    "result": {**DELTAS, "result_dtype": "bf16"},
    "stale": {**DELTAS, "max_staleness": 1},
    "sample": DELTAS,
}
# The error of a value over the tensor's largest change, which includes the residual of the previous round.
MAX_ERRORS = {"bf16": 0.02, "mxfp8": 0.2, "mxfp4": 0.6}
ROUND_COUNT = 3
OFFSET = 2**-5
LEARNING_RATE = 0.01
TOKENS = torch.arange(28).view(4, 7) * 5 % 37


@pytest.fixture(scope="module")
def session_cluster():
    """Each case publishes its own model."""
    with shardfold.LocalCluster(np.zeros(8, np.float32), [1, 2], aggregators=2, coordinators=1) as cluster:
        cluster.connect_operator().set_max_norm_ratio(None)
        yield cluster


class Case(NamedTuple):
    engine: str
    kind: str
    option: str

    @property
    def is_deepspeed(self):
        return self.engine.startswith("zero")

    def get_site_dtype(self, name):
        """DeepSpeed trains a float32 cluster in BF16. Only stage 3 can keep parameters in float32."""
        if self.kind == "mixed" and not self.engine.startswith(("zero1", "zero2")):
            return torch.float32 if "norm" in name else torch.bfloat16
        is_narrow = self.kind == "bf16" or (self.is_deepspeed and self.kind != "float32")
        return torch.bfloat16 if is_narrow else torch.float32

    def get_cluster_dtype(self, name):
        if self.kind == "mixed":
            is_wide = "norm" in name or (self.is_deepspeed and "self_attn" in name)
            return torch.float32 if is_wide else torch.bfloat16
        return torch.bfloat16 if self.kind == "bf16" else torch.float32

    def get_round_options(self):
        """A model in BF16 has no tensor to round."""
        is_rounded = self.option in (*MAX_ERRORS, "result")
        return DELTAS if self.kind == "bf16" and is_rounded else ROUND_OPTIONS[self.option]


def build_module(case, seed):
    """`seed` changes only the tensors that the cluster has."""
    import peft
    import transformers

    has_adapter = case.kind in ("lora", "prompt", "transposed")
    torch.manual_seed(0 if has_adapter else seed)
    sizes = {"vocab_size": 37, "hidden_size": 15, "intermediate_size": 21, "head_dim": 6}
    is_tied = case.kind in ("tied", "transposed")
    configuration = transformers.LlamaConfig(
        num_hidden_layers=1, num_attention_heads=3, tie_word_embeddings=is_tied, **sizes
    )
    module = transformers.LlamaForCausalLM(configuration)
    module.model.embed_tokens.weight.requires_grad = case.kind != "frozen"
    torch.manual_seed(seed)
    if case.kind == "prompt":
        module = peft.get_peft_model(
            module, peft.PromptTuningConfig(num_virtual_tokens=3, task_type="CAUSAL_LM")
        )
    elif has_adapter:
        targets = ["q_proj", "v_proj", *(["embed_tokens", "lm_head"] if is_tied else [])]
        options = {"init_lora_weights": False, "target_modules": targets, "ensure_weight_tying": is_tied}
        module = peft.get_peft_model(module, peft.LoraConfig(r=3, task_type="CAUSAL_LM", **options))
    return module


def convert_module(case, module):
    """FSDP2 and DeepSpeed give each parameter its own memory, which ends a transposed tie."""
    for name, parameter in module.named_parameters():
        parameter.data = parameter.data.to(case.get_site_dtype(name))
        if case.engine not in ("plain", "ddp"):
            parameter.data = parameter.data.clone(memory_format=torch.contiguous_format)
    for name, layer in module.named_modules():
        if case.kind == "mixed" and name.endswith("norm"):
            layer.register_forward_hook(lambda _layer, _inputs, output: output.bfloat16())
    return module


def name_parameters(module):
    """Returns the parameters that the cluster has, by its names."""
    return {
        "prompt_embeddings" if "prompt_encoder" in name else name.replace(".default", ""): parameter
        for name, parameter in module.named_parameters()
        if parameter.requires_grad or not hasattr(module, "peft_config")
    }


def list_trainable(module):
    return [parameter for parameter in module.parameters() if parameter.requires_grad]


def create_engine(module, stage, precision="bfloat16", fp32_patterns=(), **zero_options):
    configuration = build_configuration(stage, precision)
    configuration["zero_optimization"] |= zero_options
    configuration["zero_force_ds_cpu_optimizer"] = (
        False  # DeepSpeed's own would be compiled at the first use.
    )
    configuration["data_types"] = {"keep_in_fp32_modules": list(fp32_patterns)}
    optimizer = torch.optim.SGD(list_trainable(module), LEARNING_RATE)
    return import_deepspeed().initialize(model=module, optimizer=optimizer, config=configuration)[0]


def build_site_model(case, seed):
    """Returns the model, and a function that takes one step."""
    model = convert_module(case, build_module(case, seed))
    if case.is_deepspeed:
        options = {"offload_optimizer": {"device": "cpu"}} if "offload" in case.engine else {}
        options |= {"param_persistence_threshold": 100} if "zero3" in case.engine else {}
        options |= {"round_robin_gradients": True} if case.engine == "zero2-offload" else {}
        precision = "float32" if case.kind == "float32" else "bfloat16"
        patterns = ["norm"] if case.kind == "mixed" and "zero3" in case.engine else []
        model = create_engine(model, int(case.engine[4]), precision, patterns, **options)
        return model, lambda: (model.backward(model(TOKENS, labels=TOKENS).loss), model.step())
    if case.engine == "fsdp2":
        for layer in (layer for name, layer in model.named_modules() if name.endswith("norm")):
            fully_shard(layer)
        fully_shard(model)
    elif case.engine == "ddp":
        model = torch.nn.parallel.DistributedDataParallel(model)
    optimizer = torch.optim.SGD(list_trainable(model), LEARNING_RATE)
    return model, lambda: (
        model(TOKENS, labels=TOKENS).loss.backward(),
        optimizer.step(),
        optimizer.zero_grad(),
    )


def compute_delta(case, start):
    """Returns the change of two steps from `start`, in one process without a library."""
    module = convert_module(case, build_module(case, 0))
    parameters = {name: item for name, item in name_parameters(module).items() if item.requires_grad}
    for name, parameter in name_parameters(module).items():
        parameter.detach().copy_(start[name])
    masters = {
        name: start[name].float().clone() if case.is_deepspeed else parameter.detach()
        for name, parameter in parameters.items()
    }
    for _ in range(2):
        gradients = torch.autograd.grad(module(TOKENS, labels=TOKENS).loss, list(parameters.values()))
        for (name, parameter), gradient in zip(parameters.items(), gradients, strict=True):
            masters[name].add_(gradient.to(masters[name].dtype), alpha=-LEARNING_RATE)
            parameter.detach().copy_(masters[name])
    return {name: masters[name].to(start[name].dtype) - start[name] for name in parameters}


class Federation:
    """Rank 0 also acts as the operator and as site 2."""

    def __init__(self, cluster_clients, case, directory):
        self.operator, self.client, self._other_client = cluster_clients
        self.case, self._directory, self._cleanup = case, directory, ExitStack()
        self._is_first_rank, self._deltas, self._seed = distributed.get_rank() == 0, [], 0
        initial = {
            name: parameter.detach().to(case.get_cluster_dtype(name), copy=True)
            for name, parameter in name_parameters(build_module(case, 0)).items()
        }
        freeze = "*embed_tokens*" if case.kind == "frozen" else ()
        self.run_on_first_rank(self.operator.publish, initial, new_layout=True, freeze=freeze, progress=False)
        self.base, self.rounds = self.operator.list_rounds()[-1]["round"], []

    def run_on_first_rank(self, function, *arguments, **options):
        distributed.barrier()
        if self._is_first_rank:
            function(*arguments, **options)
        distributed.barrier()

    def fetch_tensors(self, round, dtype=None):
        dtype = dtype if "result_dtype" in self.case.get_round_options() else None
        tensors = self.operator.fetch_state_dict(round, dtype=dtype, progress=False)[1]
        return {name: tensor.to(self.case.get_cluster_dtype(name)) for name, tensor in tensors.items()}

    def restart_site(self):
        """An exception cancels the uploads, as a kill does."""
        with suppress(InterruptedError), self._cleanup:
            raise InterruptedError
        distributed.barrier()
        self._seed += 1
        self.model, self._run_step = build_site_model(self.case, self._seed)
        options = {"state_directory": self._directory, "group": distributed.group.WORLD}
        self.loop = self._cleanup.enter_context(shardfold.SiteLoop(self.client, self.model, **options))

    def open_round(self, sites=(1, 2)):
        options = {"base": self.base, "min_sites": len(sites), **self.case.get_round_options()}
        self.run_on_first_rank(self.operator.open_round, sites, **options)
        return self.operator.list_rounds()[-1]["round"]

    def run_iteration(self):
        base = next(iter(self.loop))
        start = self.fetch_tensors(base)
        for index, delta in enumerate(self._deltas):
            if index >= len(self.rounds) or self.rounds[index] > base:
                start |= {name: start[name] + delta[name] for name in delta}
        self._deltas.append(compute_delta(self.case, start))
        self._run_step()
        self._run_step()
        self.loop.submit(save_checkpoint=lambda directory: None)

    def finish_round(self, round, has_site=True):
        before = self.fetch_tensors(self.base, "f32")
        kind = self.operator.get_round(round)["updates"]
        update = {
            spec["name"]: before[spec["name"]] * (kind == "weights") + OFFSET * (-1) ** round
            for spec in self.operator.list_tensors()
        }
        if has_site:
            wait_until(lambda: 1 in self.operator.get_round(round)["offered"])
        options = {"base": self.base, "updates": kind, "progress": False}
        self.run_on_first_rank(self._other_client.submit, update, round, **options)
        self.base, after = round, self.fetch_tensors(round, "f32")
        if not has_site:
            return
        self.rounds.append(round)
        deltas = self._deltas[: len(self.rounds)]
        for name, delta in deltas[-1].items():
            expected = before[name].double() + (delta.double() + OFFSET * (-1) ** round) / 2
            max_change = max(float(item[name].abs().max()) for item in deltas)
            error = MAX_ERRORS.get(self.case.option, 0.002) * max_change / 2
            epsilon = 2 * torch.finfo(after[name].dtype).eps
            torch.testing.assert_close(
                after[name].double(),
                expected,
                rtol=epsilon,
                atol=error + epsilon * OFFSET,
                msg=lambda message, name=name: (
                    f"{name} in round {len(self.rounds)} of {self.case}: {message}"
                ),
            )

    def check_result(self):
        with self._cleanup:
            assert self.loop.load_result() == self.base
        module, expected = getattr(self.model, "module", self.model), self.fetch_tensors(self.base)
        for name, parameter in name_parameters(module).items():
            is_partitioned = hasattr(parameter, "ds_id")
            with import_deepspeed().zero.GatheredParameters(parameter) if is_partitioned else ExitStack():
                values = parameter.full_tensor() if self.case.engine == "fsdp2" else parameter.detach()
                assert values.equal(expected[name].to(values.dtype)), (name, self.case)


def run_case(federation):
    """The restart follows the first result, and the save of the second update."""
    lag = federation.case.get_round_options().get("max_staleness", 0)
    federation.restart_site()
    for index in range(ROUND_COUNT):
        if federation.case.option == "sample":
            federation.finish_round(federation.open_round([2]), has_site=False)
        round = federation.open_round()
        for iteration in range(index + lag if index else 0, min(index + lag + 1, ROUND_COUNT)):
            federation.run_iteration()
            if iteration == 1:
                federation.restart_site()
        federation.finish_round(round)
    federation.check_result()


def run_cases(cluster_clients, engine, directory):
    if engine.startswith("zero"):
        import_deepspeed()
    for index, kind in enumerate(PARAMETER_KINDS):
        option = list(ROUND_OPTIONS)[(index + ENGINES.index(engine) + 5) % len(ROUND_OPTIONS)]
        run_case(Federation(cluster_clients, Case(engine, kind, option), directory / kind))


def wait_for_ranks(futures):
    """One rank's failure leaves the other in a collective call."""
    for future in as_completed(futures):
        future.result()


@pytest.mark.parametrize("engine", ENGINES)
def test_restarted_site_trains_like_one_plain_process(cluster, operator, start_ranks, tmp_path, engine):
    clients = operator, cluster.connect_site(1), cluster.connect_site(2)
    wait_for_ranks(start_ranks(2, run_cases, clients, engine, tmp_path))


def train_separate_experts(operator, client, directory):
    import transformers
    from safetensors.torch import load_file

    def build_model(model_type, seed):
        sizes = {"vocab_size": 37, "hidden_size": 8, "intermediate_size": 6, "num_attention_heads": 2}
        experts = {"num_local_experts": 3, "num_experts_per_tok": 3, "moe_intermediate_size": 6}
        configuration = transformers.AutoConfig.for_model(
            model_type,
            num_hidden_layers=1,
            num_key_value_heads=2,
            experts_implementation="eager",
            **sizes,
            **experts,
        )
        torch.manual_seed(seed)
        return transformers.AutoModelForCausalLM.from_config(configuration)

    def save_tensors(model, name):
        model.save_pretrained(directory / name)
        distributed.barrier()
        return load_file(directory / name / "model.safetensors")

    import_deepspeed()
    for model_type, engine in [
        ("mixtral", "plain"),
        ("qwen3_moe", "fsdp2"),
        ("mixtral", "zero2"),
        ("qwen3_moe", "zero3"),
    ]:
        expected, model = build_model(model_type, 0), build_model(model_type, 1)
        initial = save_tensors(expected, f"initial-{engine}")
        assert any(".experts.2." in name for name in initial)
        if distributed.get_rank() == 0:
            base = operator.publish(initial, new_layout=True, progress=False)["round"]
            operator.open_round([1], base=base, min_sites=1, optimizer="none", updates="weights")
        distributed.barrier()
        is_deepspeed = engine.startswith("zero")
        model = create_engine(model, int(engine[-1])) if is_deepspeed else model
        model = fully_shard(model) if engine == "fsdp2" else model
        with shardfold.SiteLoop(client, model, group=distributed.group.WORLD) as loop:
            next(iter(loop))
            loss = model(TOKENS, labels=TOKENS).loss
            (model.backward if is_deepspeed else torch.Tensor.backward)(loss)
            (model if is_deepspeed else torch.optim.SGD(model.parameters(), LEARNING_RATE)).step()
            loop.submit()
        rounded = build_model(model_type, 0)
        for parameter in rounded.parameters() if is_deepspeed else ():
            parameter.data = parameter.data.bfloat16()
        rounded(TOKENS, labels=TOKENS).loss.backward()
        for parameter, other in zip(expected.parameters(), rounded.parameters(), strict=True):
            parameter.detach().add_(other.grad.float(), alpha=-LEARNING_RATE)
        result = operator.fetch_state_dict(progress=False)[1]
        torch.testing.assert_close(result, save_tensors(expected, f"trained-{engine}"), rtol=1e-6, atol=1e-8)


def test_stacked_experts_train_a_cluster_with_separate_ones(cluster, operator, start_ranks, tmp_path):
    wait_for_ranks(start_ranks(2, train_separate_experts, operator, cluster.connect_site(1), tmp_path))


INPUTS = torch.linspace(-1, 1, 8).view(1, 8)


def build_networks(seed):
    """ZeRO stage 2 gives rank 0 only a part of the first layer."""
    torch.manual_seed(seed)
    return torch.nn.Sequential(torch.nn.Linear(8, 40), torch.nn.Linear(8, 3))


def run_engine_step(engine):
    """The gradient is `INPUTS` for each row, whatever the weights are."""
    engine.backward(engine(INPUTS.bfloat16()).sum())
    engine.step()


class ParallelLayers(torch.nn.Sequential):
    def forward(self, inputs):
        return torch.cat([layer(inputs) for layer in self], 1)


def check_rounds(operator, client, model, module, train_module, freeze=(), copy=()):
    """Each load must reach the module, and each result must be one exact step from the float32 base."""
    with ExitStack() as cleanup:
        for seed in (1, 2, 3):
            expected = build_networks(seed).state_dict()
            if distributed.get_rank() == 0:
                base = operator.publish(expected, new_layout=True, freeze=freeze, copy=copy, progress=False)[
                    "round"
                ]
                operator.open_round([1], base=base, min_sites=1, optimizer="none", updates="weights")
            distributed.barrier()
            round = operator.list_rounds()[-1]["round"]
            if seed == 1:
                loop = cleanup.enter_context(shardfold.SiteLoop(client, model, group=distributed.group.WORLD))
            next(iter(loop))
            assert_same_tensors(
                module.state_dict(), {name: item.bfloat16() for name, item in expected.items()}
            )
            train_module()
            loop.submit()
            trained = [name for name, parameter in module.named_parameters() if parameter.requires_grad]
            for name in set(trained) - set(freeze):
                expected[name] -= LEARNING_RATE * (INPUTS.bfloat16().float() if "weight" in name else 1)
            result = operator.fetch_state_dict(operator.wait_for_round(round)["round"], progress=False)[1]
            torch.testing.assert_close(result, dict(expected), rtol=0, atol=1e-7)
            distributed.barrier()


def check_refusal(operator, client, module, train_module, message):
    with pytest.raises(shardfold.InvalidInputError, match=message):
        check_rounds(operator, client, module, module, train_module)
    if distributed.get_rank() == 0:
        operator.abort_round(operator.list_rounds()[-1]["round"])


def train_with_unusual_engines(operator, client):
    def replace_engine():
        engines.pop().destroy()
        engines.append(create_engine(module, 2))
        run_engine_step(engines[0])

    def add_noise():
        run_engine_step(engines[0])
        module[1].weight.data[2, 5] += 1

    import_deepspeed()
    module = build_networks(0)
    engines = [create_engine(network, 2) for network in module]
    gc.freeze()
    check_rounds(operator, client, module, module, lambda: list(map(run_engine_step, engines)))

    module = ParallelLayers(*build_networks(0))
    engines = [create_engine(module, 2)]
    check_rounds(operator, client, module, module, replace_engine)
    check_rounds(
        operator, client, module, module, lambda: run_engine_step(engines[0]), ["0.weight", "0.bias"]
    )
    module = ParallelLayers(*build_networks(0))
    module[1].bias.requires_grad = False
    engines = [create_engine(module, 2, round_robin_gradients=True)]
    for copy in ((), "1.bias"):
        check_rounds(operator, client, module, module, lambda: run_engine_step(engines[0]), copy=copy)
    check_refusal(operator, client, module, add_noise, "'1.weight' differs from DeepSpeed's master weights")


def test_deepspeed_engines_follow_each_load(cluster, operator, start_ranks):
    """Two engines after `gc.freeze()`, a new one in each round, frozen masters, no master, and noise."""
    wait_for_ranks(start_ranks(2, train_with_unusual_engines, operator, cluster.connect_site(1)))


def test_bfloat16_module_is_refused_although_the_result_is_bfloat16(cluster, operator):
    tensors = build_networks(0).state_dict()
    base = operator.publish(tensors, new_layout=True)["round"]
    round = operator.open_round([2], base=base, min_sites=1, **ROUND_OPTIONS["result"])["round"]
    cluster.connect_site(2).submit(tensors, round, base=base, updates="deltas")
    with (
        pytest.raises(shardfold.LayoutMismatchError, match=r"BF16 .* instead of F32"),
        shardfold.SiteLoop(cluster.connect_site(1), build_networks(1).bfloat16()) as loop,
    ):
        loop.load_result()


def train_submodule_with_a_mask(operator, client):
    def build_module():
        torch.manual_seed(0)
        shared = torch.nn.Sequential(torch.nn.Linear(7, 5), torch.nn.Linear(5, 3))
        shared.register_buffer("mask", torch.tensor([0.1, -torch.inf, torch.finfo().min, 0.3]))
        own = torch.nn.Sequential(torch.nn.Linear(9, 11), torch.nn.Linear(3, 13))
        return torch.nn.ModuleDict({"shared": shared, "own": own})

    module, expected = build_module().bfloat16(), build_module().shared.state_dict()
    engine = create_engine(module, 2, round_robin_gradients=True)
    if distributed.get_rank() == 0:
        base = operator.publish(expected, new_layout=True, copy="mask", progress=False)["round"]
        operator.open_round([1], base=base, min_sites=1, **ROUND_OPTIONS["weights"])
    distributed.barrier()
    with shardfold.SiteLoop(
        client, engine.module.shared, group=distributed.group.WORLD, allow_unchanged=True
    ) as loop:
        next(iter(loop))
        assert_same_tensors(
            module.shared.state_dict(), {name: item.bfloat16() for name, item in expected.items()}
        )
        module.shared.mask[3] = expected["mask"][3] = 0
        loop.submit()
    assert_same_tensors(operator.fetch_state_dict(progress=False)[1], expected)


def test_submodule_keeps_its_masters_and_its_mask(cluster, operator, start_ranks):
    """On rank 1, DeepSpeed's links name no parameter of the submodule."""
    wait_for_ranks(start_ranks(2, train_submodule_with_a_mask, operator, cluster.connect_site(1)))


def create_engine_in_an_iteration(client):
    for group in (None, distributed.group.WORLD):
        module = ParallelLayers(*build_networks(0))
        with (
            pytest.raises(
                shardfold.InvalidInputError, match="create the first DeepSpeed engine before the loop"
            ),
            shardfold.SiteLoop(client, module, group=group) as loop,
        ):
            next(iter(loop))
            run_engine_step(create_engine(module, 2))
            loop.submit()


def test_first_engine_from_an_iteration_is_refused(cluster, operator, start_ranks):
    base = operator.publish(build_networks(1).state_dict(), new_layout=True)["round"]
    operator.open_round([1], base=base, min_sites=1, **ROUND_OPTIONS["weights"])
    wait_for_ranks(start_ranks(2, create_engine_in_an_iteration, cluster.connect_site(1)))


def submit_with_a_new_engine(client):
    """Returns the message of the refusal, if there is one."""
    module = ParallelLayers(*build_networks(1)).bfloat16()
    engine = create_engine(module, 2)
    with shardfold.SiteLoop(client, module, group=distributed.group.WORLD) as loop:
        next(iter(loop))
        engine.destroy()
        run_engine_step(create_engine(module, 2))
        try:
            loop.submit()
        except shardfold.InvalidInputError as error:
            return str(error)
    return ""


@known_bug("N954", "a new engine is taken for a stale copy if the site started from the published weights")
def test_new_engine_is_accepted_on_the_published_weights(cluster, operator, start_ranks):
    base = operator.publish(build_networks(1).state_dict(), new_layout=True)["round"]
    operator.open_round([1], base=base, min_sites=1, **ROUND_OPTIONS["weights"])
    [rank] = start_ranks(1, submit_with_a_new_engine, cluster.connect_site(1))
    message = rank.result(TIMEOUT_SECONDS)
    with check_promise():
        assert "from before the load" not in message
    assert message == ""
