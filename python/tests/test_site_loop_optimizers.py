"""`SiteLoop` with optimizers whose state resembles the weights, and the copies that it does not find."""

import copy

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


@pytest.mark.xfail(reason="N288: no sample matches exactly", raises=pytest.fail.Exception, strict=True)
@pytest.mark.parametrize("usage", ["noise", "scalar_first", "numpy", "replaced_layer"])
def test_copy_that_no_sample_identifies_is_refused(operator, client, usage):  # noqa: F811
    """Each case submits values that were not trained from the loaded round."""
    network, published = build_network(1), build_network(0)
    for module in (network, published) if usage == "scalar_first" else ():
        module.scale = torch.nn.Parameter(torch.ones(()))
    run_step, state = create_master_step(network, "flat"), network.state_dict()
    model = {name: tensor.numpy() for name, tensor in state.items()} if usage == "numpy" else state
    publish_and_open_round(operator, published.state_dict())
    with shardfold.SiteLoop(client, model) as loop:
        next(iter(loop))
        if usage == "numpy":
            train_network(network.to(memory_format=torch.channels_last))
        elif usage == "replaced_layer":
            network[0] = copy.deepcopy(network[0])
            train_network(network)
        else:
            sum(parameter.sum() for parameter in network.parameters()).backward()
            run_step()
        for parameter in network.parameters() if usage == "noise" else ():
            parameter.detach().add_(torch.randn_like(parameter) / 100)
        with pytest.raises(shardfold.InvalidInputError, match="copy"):
            loop.submit()
