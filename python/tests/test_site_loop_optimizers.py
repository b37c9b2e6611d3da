"""`SiteLoop` with optimizers whose state resembles the weights, and with copies that are hard to identify."""

import contextlib
import copy

import numpy as np
import pytest
import torch
from support import TIMEOUT_SECONDS, assert_same_tensors
from test_site_loop_models import (
    build_network,
    client,  # noqa: F401
    compute_gradients,
    create_master_step,
    publish_and_open_round,
    session_cluster,  # noqa: F401
    train_network,
)

import shardfold
from shardfold._site_loop import samples
from tests.support.known_bugs import check_promise, known_bug

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)


def test_asgd_trains_from_each_loaded_round(operator, client):  # noqa: F811
    """Its state has the values from before the load, and each step overwrites them with its result."""
    network, expected = build_network(0), build_network(0)
    optimizers = {model: torch.optim.ASGD(model.parameters()) for model in (network, expected)}
    operator.publish(network.state_dict(), new_layout=True)
    with shardfold.SiteLoop(client, network) as loop:
        for seed in (1, 2):
            expected.load_state_dict(build_network(seed).state_dict())
            round = publish_and_open_round(operator, expected.state_dict())
            next(iter(loop))
            for model, optimizer in optimizers.items():
                compute_gradients(model)
                optimizer.step()
            loop.submit()
            operator.wait_for_round(round)
            assert_same_tensors(operator.fetch_state_dict(round)[1], expected.state_dict())


class SubclassedSGD(torch.optim.SGD):
    pass


class LibrarySGD(torch.optim.Optimizer):
    def __init__(self, parameters, **options):
        super().__init__(parameters, options)

    @torch.no_grad()
    def step(self):
        [group] = self.param_groups
        for parameter in group["params"]:
            velocity = self.state[parameter].setdefault("velocity", torch.zeros_like(parameter))
            velocity.mul_(group["momentum"]).add_(parameter.grad + group["weight_decay"] * parameter)
            parameter -= group["lr"] * velocity


@pytest.mark.parametrize("optimizer_class", [torch.optim.SGD, SubclassedSGD, LibrarySGD])
def test_momentum_that_follows_the_weight_decay_is_accepted(operator, client, optimizer_class):  # noqa: F811
    """With these options and no gradient, the momentum tends to the weights themselves."""
    network = build_network(1)
    optimizer = optimizer_class(network.parameters(), lr=1e-3, momentum=0.9, weight_decay=0.1)
    operator.publish(network.state_dict(), new_layout=True)
    with shardfold.SiteLoop(client, network) as loop:
        for seed in (0, 2):
            round = publish_and_open_round(operator, build_network(seed).state_dict())
            next(iter(loop))
            for parameter in network.parameters():
                parameter.grad = torch.zeros_like(parameter)
            for _ in range(30):
                optimizer.step()
            loop.submit()
            operator.wait_for_round(round)
    assert len(loop.receipts) == 2


def add_noise(network):
    for parameter in network.parameters():
        parameter.detach().add_(torch.randn_like(parameter) / 100)


def view_as_arrays(network):
    return {name: tensor.numpy() for name, tensor in network.state_dict().items()}


def expect_stale_error(is_stale):
    pattern = r"not trained from the loaded round.*allow_stale_optimizer=True"
    return pytest.raises(shardfold.InvalidInputError, match=pattern) if is_stale else contextlib.nullcontext()


@pytest.mark.parametrize("layout", ["separate", "flat", "state"])
@pytest.mark.parametrize("step_count", [1, 2])
def test_stale_master_weights_before_noise_are_refused(operator, client, layout, step_count):  # noqa: F811
    network = build_network(1).bfloat16()
    run_step = create_master_step(network, layout)
    publish_and_open_round(operator, build_network(0).bfloat16().state_dict())
    with shardfold.SiteLoop(client, network) as loop:
        next(iter(loop))
        for _ in range(step_count):
            compute_gradients(network)
            run_step()
            add_noise(network)
        with pytest.raises(shardfold.InvalidInputError, match="not trained from the loaded round"):
            loop.submit()


@pytest.mark.parametrize("layout", ["separate", "flat", "state"])
def test_master_weights_that_become_stale_after_noise_are_refused(operator, client, layout):  # noqa: F811
    """The masters are right in the first round. The first step of each iteration changes nothing."""
    network = build_network(0).bfloat16()
    run_step = create_master_step(network, layout)

    def train_with_noise():
        for scale in (0, 1, 1):
            compute_gradients(network)
            for parameter in network.parameters():
                parameter.grad *= scale
            run_step()
        add_noise(network)

    round = publish_and_open_round(operator, network.state_dict())
    with shardfold.SiteLoop(client, network) as loop:
        next(iter(loop))
        train_with_noise()
        loop.submit()
        operator.wait_for_round(round)
        publish_and_open_round(operator, build_network(2).bfloat16().state_dict())
        next(iter(loop))
        train_with_noise()
        with pytest.raises(shardfold.InvalidInputError, match="not trained from the loaded round"):
            loop.submit()


@pytest.mark.parametrize("shapes", [[()], [(8,)], [(), (8,), (3,), (8,)]])
@pytest.mark.parametrize("is_stale", [False, True])
def test_flat_master_that_starts_with_unchanged_tensors(operator, client, shapes, is_stale):  # noqa: F811
    network, published = build_network(1), build_network(0)
    for module in (network, published):
        for index, shape in enumerate(shapes):
            module.register_parameter(f"scale_{index}", torch.nn.Parameter(torch.ones(shape)))
    stale_step = create_master_step(network, "flat")
    round = publish_and_open_round(operator, published.state_dict())
    with shardfold.SiteLoop(client, network.state_dict()) as loop:
        next(iter(loop))
        sum(parameter.sum() for parameter in network.parameters()).backward()
        if is_stale:
            stale_step()
            with pytest.raises(shardfold.InvalidInputError, match="not trained from the loaded round"):
                loop.submit()
            return
        create_master_step(network, "flat")()
        loop.submit()
    assert operator.fetch_state_dict(round)[1]["0.weight"].equal(published[0].weight - 1)


@pytest.mark.parametrize("usage", ["numpy", "numpy_converted_early", "replaced_layer"])
def test_view_that_its_module_stops_using_is_refused(operator, client, usage):  # noqa: F811
    network = build_network(1)
    model = network.state_dict() if usage == "replaced_layer" else view_as_arrays(network)
    if usage == "numpy_converted_early":
        network.to(memory_format=torch.channels_last)
    publish_and_open_round(operator, build_network(0).state_dict())
    with shardfold.SiteLoop(client, model) as loop:
        next(iter(loop))
        if usage == "replaced_layer":
            network[0] = copy.deepcopy(network[0])
        else:
            network.to(memory_format=torch.channels_last)
        train_network(network)
        with pytest.raises(shardfold.InvalidInputError, match=r"'0\.weight' is a copy"):
            loop.submit()


@pytest.mark.parametrize("usage", ["views", "copies", "converted", "replaced_layer"])
def test_arrays_of_an_untrained_layer_beside_a_moving_average_are_accepted(operator, client, usage):  # noqa: F811
    network, expected = build_network(1), build_network(0)
    average = copy.deepcopy(network)
    arrays = view_as_arrays(copy.deepcopy(network) if usage == "copies" else network)
    round = publish_and_open_round(operator, expected.state_dict())
    for module in (network, expected):
        module[0].requires_grad_(False)
    with shardfold.SiteLoop(client, arrays) as loop:
        next(iter(loop))
        if usage == "converted":
            network.double().float()
        elif usage == "replaced_layer":
            network[0], network[2] = copy.deepcopy(network[0]), copy.deepcopy(network[2])
        network.load_state_dict({name: torch.tensor(array) for name, array in arrays.items()})
        train_network(network)
        for name, tensor in network.named_parameters():
            average.state_dict()[name].lerp_(tensor.detach(), 0.1)
        for name, array in view_as_arrays(network).items():
            arrays[name][...] = array
        loop.submit()
    assert_same_tensors(operator.fetch_state_dict(round)[1], train_network(expected).state_dict())


def test_module_that_temporarily_holds_personal_master_weights_is_accepted(operator, client):  # noqa: F811
    network, expected = build_network(1), build_network(0)
    run_personal_step, personal = create_master_step(network, "flat"), copy.deepcopy(network.state_dict())
    round = publish_and_open_round(operator, expected.state_dict())
    with shardfold.SiteLoop(client, network) as loop:
        next(iter(loop))
        trained = copy.deepcopy(train_network(network).state_dict())
        network.load_state_dict(personal)
        for _ in range(3):
            compute_gradients(network)
            run_personal_step()
        network.load_state_dict(trained)
        loop.submit()
    assert_same_tensors(operator.fetch_state_dict(round)[1], train_network(expected).state_dict())


@pytest.mark.parametrize("has_noise", [False, True])
@pytest.mark.parametrize("is_stale", [False, True])
def test_flat_master_with_padding(operator, client, monkeypatch, is_stale, has_noise):  # noqa: F811
    monkeypatch.setattr(samples, "SEARCH_BLOCK_ELEMENT_COUNT", 4)
    network, published = build_network(1).bfloat16(), build_network(0).bfloat16()
    parameters = list(network.parameters())

    def flatten_tensors(tensors):
        return torch.cat(
            [torch.nn.functional.pad(item.detach().flatten(), (7, 0)) for item in tensors]
        ).float()

    master = flatten_tensors(parameters)
    publish_and_open_round(operator, published.state_dict())
    with shardfold.SiteLoop(client, network) as loop:
        next(iter(loop))
        if not is_stale:
            master.copy_(flatten_tensors(parameters))
        compute_gradients(network)
        master.grad = flatten_tensors(item.grad for item in parameters)
        torch.optim.SGD([master], lr=1).step()
        for item, values in zip(
            parameters, master.split([item.numel() + 7 for item in parameters]), strict=True
        ):
            item.detach().copy_(values[7:].view_as(item))
        if has_noise:
            add_noise(network)
        with expect_stale_error(is_stale):
            loop.submit()
    assert len(loop.receipts) == (not is_stale)


class ScheduleFreeSGD(torch.optim.Optimizer):
    """Each step moves a parameter toward the iterate `z`, which equals it only before the first step."""

    def __init__(self, parameters):
        super().__init__(parameters, {})

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            iterate = self.state[parameter].setdefault("z", parameter.clone())
            parameter.lerp_(iterate.sub_(parameter.grad.sign() / 100), 0.5)


@pytest.mark.parametrize("remedy", [None, "reset", "refresh", "option"])
def test_schedule_free_state_from_before_the_load(operator, client, remedy):  # noqa: F811
    network = build_network(1)
    optimizer = ScheduleFreeSGD(network.parameters())
    operator.publish(network.state_dict(), new_layout=True)
    with shardfold.SiteLoop(client, network, allow_stale_optimizer=remedy == "option") as loop:
        for seed in (0, 2):
            round = publish_and_open_round(operator, build_network(seed).state_dict())
            next(iter(loop))
            for parameter, state in optimizer.state.items():
                if remedy == "reset":
                    state.clear()
                elif remedy == "refresh":
                    state["z"].copy_(parameter.detach())
            for _ in range(3):
                compute_gradients(network)
                optimizer.step()
            with expect_stale_error(seed == 2 and remedy is None):
                loop.submit()
                operator.wait_for_round(round)
    assert len(loop.receipts) == (2 if remedy else 1)


def train_without_optimizer(operator, client, model, refresh_copy):  # noqa: F811
    """Returns the last result minus its base. Each step changes a copy of the weights by 0.001."""
    weights = model["weight"] + 0
    operator.publish(model, new_layout=True)
    with shardfold.SiteLoop(client, model) as loop:
        for seed in (1, 2):
            base = torch.randn(64, generator=torch.Generator().manual_seed(seed))
            round = publish_and_open_round(operator, {"weight": base})
            next(iter(loop))
            weights = (model["weight"] if refresh_copy or seed == 1 else weights) + 0.001
            model["weight"][:] = weights
            loop.submit()
            operator.wait_for_round(round)
    return operator.fetch_state_dict(round)[1]["weight"] - base


@pytest.mark.parametrize("refresh_copy", [False, True])
def test_stale_copy_without_an_optimizer_is_reported(operator, client, caplog, refresh_copy):  # noqa: F811
    train_without_optimizer(operator, client, {"weight": torch.zeros(64)}, refresh_copy)
    assert ("cannot inspect the optimizer" in caplog.text) != refresh_copy


@known_bug("N288", "a stale copy that no optimizer shows enters the result")
def test_stale_copy_of_an_array_is_refused(operator, client):  # noqa: F811
    with contextlib.suppress(shardfold.InvalidInputError):
        change = train_without_optimizer(operator, client, {"weight": np.zeros(64, np.float32)}, False)
        with check_promise():
            assert change.abs().max() < 0.002
