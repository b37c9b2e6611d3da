"""The tensors that `SiteLoop` loads are those that train: copies, master weights, wrappers and errors."""

import copy
import gc
import re
import weakref

import numpy as np
import peft
import pytest
import torch
import transformers
from support import SUM_OF_DELTAS, TIMEOUT_SECONDS, assert_same_tensors

import shardfold

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def session_cluster():
    """Each test publishes its own model."""
    with shardfold.LocalCluster(np.zeros(8, np.float32), [1], aggregators=2, coordinators=1) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    return cluster.connect_site(1)


def publish_and_open_round(operator, tensors, **options):
    base = operator.publish(tensors, new_layout=True, **options)["round"]
    return operator.open_round(base=base, min_sites=1, optimizer="none", updates="weights")["round"]


def build_network(seed):
    torch.manual_seed(seed)
    return torch.nn.Sequential(torch.nn.Conv2d(4, 4, 3), torch.nn.BatchNorm2d(4), torch.nn.Conv2d(4, 4, 1))


def compute_gradients(network):
    network.zero_grad()
    inputs = torch.linspace(-1, 1, 200).view(2, 4, 5, 5).to(network[0].weight.dtype)
    network(inputs).square().mean().backward()


def train_network(network):
    """Uses no optimizer."""
    compute_gradients(network)
    with torch.no_grad():
        for parameter in network.parameters():
            if parameter.requires_grad:
                parameter -= parameter.grad
    return network


CAPTURES = {
    "state_dict": lambda network: network.state_dict(),
    "function": lambda network: network.state_dict().copy,
    "renamed": lambda network: {f"body_{name}": tensor for name, tensor in network.state_dict().items()},
}


@pytest.mark.parametrize("capture", CAPTURES)
@pytest.mark.parametrize("conversion", [{"memory_format": torch.channels_last}, {"dtype": torch.bfloat16}])
@pytest.mark.parametrize("is_converted_late", [False, True])
def test_tensors_that_their_module_stops_using_are_refused(
    operator, client, capture, conversion, is_converted_late
):
    """Both conversions leave some tensors in use, so the update differs from its base."""
    network, published = build_network(1), CAPTURES[capture](build_network(0))
    model = CAPTURES[capture](network)
    round = publish_and_open_round(operator, published() if callable(published) else published)
    network.to(**{} if is_converted_late else conversion)
    with shardfold.SiteLoop(client, model) as loop:
        next(iter(loop))
        train_network(network.to(**conversion))
        with pytest.raises(shardfold.InvalidInputError, match=r"0.weight' is a copy .* pass the module"):
            loop.submit()
    assert operator.get_round(round)["offered"] == []


def test_state_dict_that_its_module_stops_using_is_not_submitted(operator, client):
    model = torch.nn.Conv2d(2, 2, 3, bias=False)
    round = publish_and_open_round(operator, {"weight": torch.ones(2, 2, 3, 3)})
    with shardfold.SiteLoop(client, model.state_dict()) as loop:
        next(iter(loop))
        model.to(memory_format=torch.channels_last).weight.data += 1
        with pytest.raises(shardfold.InvalidInputError, match="'weight' is a copy"):
            loop.submit()
    assert operator.get_round(round)["offered"] == []


def test_allow_unchanged_submits_a_copy_that_was_not_written(operator, client):
    network, published = build_network(1), build_network(0).state_dict()
    state = copy.deepcopy(network.state_dict())
    round = publish_and_open_round(operator, published)
    with shardfold.SiteLoop(client, state, allow_unchanged=True) as loop:
        next(iter(loop))
        network.load_state_dict(state)
        train_network(network)
        loop.submit()
    assert_same_tensors(operator.fetch_state_dict(round)[1], published)


def test_copy_with_other_values_than_its_module_is_refused(operator, client):
    network = build_network(1)
    state = {**network.state_dict(), "2.weight": torch.zeros(4, 4, 1, 1)}
    publish_and_open_round(operator, build_network(0).state_dict())
    with shardfold.SiteLoop(client, state) as loop:
        next(iter(loop))
        train_network(network)
        with pytest.raises(shardfold.InvalidInputError, match=r"'2\.weight' is a copy"):
            loop.submit()


@pytest.mark.parametrize("usage", ["module", "captured", "copied", "replaced"])
def test_untrained_layer_beside_a_moving_average_is_accepted(operator, client, usage):
    network, expected = build_network(1), build_network(0)
    average, state = copy.deepcopy(network), network.state_dict()
    state = state if usage == "captured" else copy.deepcopy(state)
    round = publish_and_open_round(operator, expected.state_dict())
    network[0].requires_grad_(False)
    with shardfold.SiteLoop(client, network if usage == "module" else state) as loop:
        next(iter(loop))
        if usage in ("copied", "replaced"):
            network.load_state_dict(state)
        train_network(network)
        for name, tensor in network.named_parameters():
            average.state_dict()[name].lerp_(tensor.detach(), 0.1)
        if usage == "copied":
            for name, tensor in network.state_dict().items():
                state[name].copy_(tensor)
        elif usage == "replaced":
            state.update(copy.deepcopy(network.state_dict()))
        loop.submit()
    expected[0].requires_grad_(False)
    assert_same_tensors(operator.fetch_state_dict(round)[1], train_network(expected).state_dict())


def test_search_for_copies_keeps_no_module_alive(operator, client, request):
    network, teacher = build_network(1), build_network(2)
    reference = weakref.ref(teacher)
    publish_and_open_round(operator, build_network(0).state_dict())
    gc.disable()
    request.addfinalizer(gc.enable)
    with shardfold.SiteLoop(client, network.state_dict()) as loop:
        next(iter(loop))
        del teacher
        assert reference() is None


class MasterSGD(torch.optim.Optimizer):
    """Keeps the float32 weights in its state."""

    def __init__(self, parameters):
        super().__init__(parameters, {})
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter]["master"] = parameter.detach().float()

    @torch.no_grad()
    def step(self):
        for parameter, state in self.state.items():
            parameter.copy_(state["master"].sub_(parameter.grad))


def create_master_step(network, layout):
    """Returns the step function of an optimizer that has copied the current weights."""
    parameters = list(network.parameters())
    if layout == "state":
        return MasterSGD(parameters).step
    groups = [parameters] if layout == "flat" else [[parameter] for parameter in parameters]
    masters = [torch.nn.utils.parameters_to_vector(group).detach().float() for group in groups]
    optimizer = torch.optim.SGD(masters, lr=1)

    @torch.no_grad()
    def run_step():
        for master, group in zip(masters, groups, strict=True):
            master.grad = torch.cat([parameter.grad.flatten() for parameter in group]).float()
        optimizer.step()
        all_values = torch.cat(masters).split([parameter.numel() for parameter in parameters])
        for parameter, values in zip(parameters, all_values, strict=True):
            parameter.copy_(values.view_as(parameter))

    return run_step


@pytest.mark.parametrize("layout", ["separate", "flat", "state"])
def test_master_weights_from_before_the_load_are_refused(operator, client, layout):
    network, expected = build_network(1).bfloat16(), build_network(0).bfloat16()
    run_step = create_master_step(network, layout)
    first = publish_and_open_round(operator, expected.state_dict())
    with shardfold.SiteLoop(client, network) as loop:
        next(iter(loop))
        compute_gradients(network)
        run_step()
        with pytest.raises(shardfold.InvalidInputError, match="not trained from the loaded round"):
            loop.submit()
        operator.abort_round(first)
        second = publish_and_open_round(operator, expected.state_dict())
        next(iter(loop))
        compute_gradients(network)
        create_master_step(network, layout)()
        loop.submit()
    assert_same_tensors(operator.fetch_state_dict(second)[1], train_network(expected).state_dict())


def test_step_that_returns_to_the_values_before_the_load_is_accepted(operator, client):
    """A site repeats its deterministic step after a rollback. It also trains a personal copy."""
    network = build_network(1)
    personal, published = copy.deepcopy(network), build_network(0).state_dict()
    optimizer = torch.optim.SGD([*network.parameters(), *personal.parameters()], lr=1)
    with shardfold.SiteLoop(client, network) as loop:
        for _ in range(2):
            round = publish_and_open_round(operator, published)
            next(iter(loop))
            compute_gradients(network)
            compute_gradients(personal)
            optimizer.step()
            loop.submit()
            operator.wait_for_round(round)
    assert_same_tensors(operator.fetch_state_dict(round)[1], train_network(build_network(0)).state_dict())


def build_peft_model(seed, config):
    torch.manual_seed(0)
    sizes = {"vocab_size": 64, "hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2}
    base_model = transformers.LlamaForCausalLM(transformers.LlamaConfig(num_hidden_layers=1, **sizes))
    torch.manual_seed(seed)
    return peft.get_peft_model(base_model, copy.deepcopy(config))


def train_peft_model(model):
    tokens = torch.arange(8)[None]
    model(input_ids=tokens, labels=tokens).loss.backward()
    torch.optim.SGD(model.parameters(), lr=1).step()


PEFT_CONFIGS = {
    "lora": peft.LoraConfig(),
    "dora_and_head": peft.LoraConfig(use_dora=True, modules_to_save=["lm_head"]),
    "embedding": peft.LoraConfig(target_modules=["embed_tokens", "q_proj"]),
    "prompt": peft.PromptTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=4),
}


@pytest.mark.filterwarnings("ignore:Setting `save_embedding_layers`")
@pytest.mark.parametrize("config", PEFT_CONFIGS)
def test_peft_model_trains_the_published_adapter(operator, client, tmp_path, config):
    expected, model = (build_peft_model(seed, PEFT_CONFIGS[config]) for seed in (1, 2))
    expected.save_pretrained(tmp_path)
    round = publish_and_open_round(operator, tmp_path)
    with shardfold.SiteLoop(client, model, last_round=round) as loop:
        for _ in loop:
            train_peft_model(model)
            loop.submit()
    train_peft_model(expected)
    assert_same_tensors(operator.fetch_state_dict(round)[1], peft.get_peft_model_state_dict(expected))


def test_peft_model_trains_a_published_state_dict(operator, client):
    expected, model = (build_peft_model(seed, peft.LoraConfig()) for seed in (1, 2))
    round = publish_and_open_round(operator, expected.state_dict())
    with shardfold.SiteLoop(client, model, last_round=round) as loop:
        for _ in loop:
            train_peft_model(model)
            loop.submit()
    train_peft_model(expected)
    assert_same_tensors(operator.fetch_state_dict(round)[1], expected.state_dict())


def test_advice_for_a_prompt_encoder_works(operator, client):
    config = peft.PromptEncoderConfig(task_type="CAUSAL_LM", num_virtual_tokens=4, encoder_hidden_size=8)
    expected, model = (build_peft_model(seed, config) for seed in (1, 2))
    operator.publish(peft.get_peft_model_state_dict(expected), new_layout=True)
    with (
        pytest.raises(shardfold.InvalidInputError, match=r"pass model\.prompt_encoder"),
        shardfold.SiteLoop(client, model) as loop,
    ):
        next(iter(loop))
    round = publish_and_open_round(operator, expected.prompt_encoder.state_dict())
    with shardfold.SiteLoop(client, model.prompt_encoder) as loop:
        next(iter(loop))
        train_peft_model(model)
        loop.submit()
    train_peft_model(expected)
    assert_same_tensors(operator.fetch_state_dict(round)[1], expected.prompt_encoder.state_dict())


def test_advice_for_several_adapters_works(operator, client):
    model = build_peft_model(1, peft.LoraConfig())
    model.add_adapter("private", peft.LoraConfig())
    round = publish_and_open_round(operator, peft.get_peft_model_state_dict(model))
    with (
        pytest.raises(shardfold.LayoutMismatchError, match="adapter_name=NAME"),
        shardfold.SiteLoop(client, model) as loop,
    ):
        next(iter(loop))
    with shardfold.SiteLoop(
        client, lambda: peft.get_peft_model_state_dict(model, adapter_name="default")
    ) as loop:
        next(iter(loop))
        train_peft_model(model)
        loop.submit()
    assert_same_tensors(operator.fetch_state_dict(round)[1], peft.get_peft_model_state_dict(model))


@pytest.mark.parametrize("has_prefix", [False, True])
def test_compiled_module_has_the_names_of_the_cluster(operator, client, has_prefix):
    expected, model = (torch.compile(build_network(seed), backend="eager") for seed in (0, 1))
    publish_and_open_round(operator, (expected if has_prefix else expected._orig_mod).state_dict())
    with shardfold.SiteLoop(client, model) as loop:
        next(iter(loop))
        assert_same_tensors(model.state_dict(), expected.state_dict())


UNUSABLE_TENSORS = {
    "expanded": (lambda: torch.zeros(1).expand(4), "writable copy"),
    "read_only": (lambda: np.frombuffer(bytes(16), np.float32), "writable copy"),
    "sparse": (lambda: torch.zeros(4).to_sparse(), "dense"),
    "uninitialized": (torch.nn.UninitializedParameter, "forward pass"),
    "extra_state": (lambda: {"step": 1}, "function that returns"),
    "complex128": (lambda: torch.zeros(4, dtype=torch.complex128), "convert it"),
}


@pytest.mark.parametrize("kind", UNUSABLE_TENSORS)
def test_tensor_that_cannot_be_loaded_is_named(operator, client, kind):
    create_tensor, remedy = UNUSABLE_TENSORS[kind]
    publish_and_open_round(operator, {"bias": torch.ones(4), "weight": torch.ones(4)})
    with (
        pytest.raises(shardfold.InvalidInputError, match=f"(?s)'weight'.*{remedy}"),
        shardfold.SiteLoop(client, {"bias": torch.zeros(4), "weight": create_tensor()}) as loop,
    ):
        next(iter(loop))


def test_lazy_module_is_named_by_submit_and_fetch_into(operator, client):
    round = publish_and_open_round(operator, torch.nn.Linear(4, 4).state_dict())
    for call in (client.submit, client.fetch_into):
        with pytest.raises(shardfold.InvalidInputError, match=r"(?s)'weight'.*forward pass"):
            call(torch.nn.LazyLinear(4).state_dict(), round - (call == client.fetch_into))


@pytest.mark.parametrize("is_submitted", [True, False])
@pytest.mark.parametrize(
    ("tensor", "message"),
    [
        (None, "was removed"),
        (torch.ones(1), "shape from [4] to [1]"),
        (torch.ones(4, device="meta"), "materialize"),
    ],
)
def test_tensor_that_the_iteration_has_changed_is_named(operator, client, tensor, message, is_submitted):
    base = operator.publish({"bias": torch.ones(4), "weight": torch.ones(4)}, new_layout=True)["round"]
    operator.open_round(base=base, optimizer=SUM_OF_DELTAS, min_sites=1, max_staleness=1)
    model = {"bias": torch.zeros(4), "weight": torch.zeros(4)}
    with shardfold.SiteLoop(client, model) as loop:
        next(iter(loop))
        del model["weight"]
        model.update({} if tensor is None else {"weight": tensor})
        with pytest.raises(shardfold.InvalidInputError, match=f"'weight'.*{re.escape(message)}"):
            loop.submit() if is_submitted else next(iter(loop))


def test_errors_of_the_state_dict_methods_are_converted(operator, client):
    class Model:
        def state_dict(self):
            return {"weight": torch.zeros(4)}

        def load_state_dict(self, state):
            raise KeyError("module.weight")

    publish_and_open_round(operator, {"weight": torch.ones(4)})
    with pytest.raises(shardfold.InvalidInputError, match="function without arguments"):
        shardfold.SiteLoop(client, Model.state_dict)
    with (
        pytest.raises(shardfold.InvalidInputError, match=r"load_state_dict \(KeyError: 'module\.weight'"),
        shardfold.SiteLoop(client, Model()) as loop,
    ):
        next(iter(loop))


def test_tensors_that_transformers_does_not_save_stay_at_the_site(operator, client, tmp_path):
    import transformers

    sizes = {"layers": 1, "attention_heads": 2, "ffn_dim": 8}
    options = {f"{stack}_{name}": size for stack in ("encoder", "decoder") for name, size in sizes.items()}
    configuration = transformers.MarianConfig(
        vocab_size=16, d_model=8, pad_token_id=1, decoder_start_token_id=1, **options
    )
    expected, model = (transformers.MarianMTModel(configuration) for _ in range(2))
    expected.save_pretrained(tmp_path, save_original_format=False)
    operator.publish(tmp_path, new_layout=True)
    with shardfold.SiteLoop(client, model) as loop:
        loop.load_result()
    assert_same_tensors(model.state_dict(), expected.state_dict())


class QuantizedLinear(torch.nn.Linear):
    """Like a 4-bit layer of bitsandbytes, it saves a copy of its scales and cannot load that."""

    def _save_to_state_dict(self, destination, prefix, keep_vars):
        super()._save_to_state_dict(destination, prefix, keep_vars)
        destination[f"{prefix}weight.absmax"] = torch.ones(4)


def test_error_for_a_quantized_frozen_layer_names_skip_frozen(operator, client):
    model = torch.nn.Sequential(QuantizedLinear(4, 4), torch.nn.Linear(4, 4))
    round = operator.publish(model.state_dict(), new_layout=True, freeze="0.*")["round"]
    with (
        pytest.raises(shardfold.InvalidInputError, match="skip_frozen=True"),
        shardfold.SiteLoop(client, model) as loop,
    ):
        loop.load_result()
    with shardfold.SiteLoop(client, model, skip_frozen=True) as loop:
        assert loop.load_result() == round
