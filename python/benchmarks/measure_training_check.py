"""Counts the refusals of SiteLoop's training check in simulated federations, without a cluster.

The check is compared with a rule that refuses a model which, after the first step, is nearer to its values
from before the load than to the loaded ones.
"""

import copy
import gc
import itertools
from collections import Counter
from typing import Any, NamedTuple

import torch

import shardfold
from shardfold._site_loop.samples import sample_tensors
from shardfold._site_loop.training import TrainingCheck

ROUND_COUNT = 5
SITE_COUNT = 2
PADDING_COUNT = 5
OPTIMIZERS: dict[str, Any] = {
    "sgd": lambda tensors: torch.optim.SGD(tensors, 0.05),
    "sgd_high_rate": lambda tensors: torch.optim.SGD(tensors, 1, momentum=0.9),
    "adam": lambda tensors: torch.optim.Adam(tensors, 1e-3),
    "adam_low_rate": lambda tensors: torch.optim.Adam(tensors, 1e-5),
    "adamw_high_rate": lambda tensors: torch.optim.AdamW(tensors, 0.1),
}
CORRECT_STYLES = (
    "plain",
    "clipping",
    "moving_average",
    "personal_copy",
    "weight_clamp",
    "copy_in_and_out",
    "loaded_master",
    "loaded_master_and_noise",
    "loaded_flat_master_after_scalar",
    "personal_flat_copy_after_scalar",
    "copy_in_and_out_of_arrays",
    "loaded_padded_flat_master_and_noise",
    "reset_schedule_free",
)
FAULTY_STYLES = (
    "stale_master",
    "stale_flat_master",
    "copy_out_only",
    "stale_master_and_noise",
    "stale_flat_master_after_scalar",
    "stale_padded_flat_master_and_noise",
    "stale_schedule_free",
)


class Setup(NamedTuple):
    style: str
    optimizer: str
    dtype: torch.dtype
    step_count: int
    history: str
    has_zeros: bool


def build_network(seed: int, setup: Setup) -> torch.nn.Sequential:
    torch.manual_seed(seed)
    layers = torch.nn.Linear(16, 32), torch.nn.LayerNorm(32), torch.nn.Tanh(), torch.nn.Linear(32, 4)
    for parameter in [layers[0].bias, *layers[3].parameters()] if setup.has_zeros else ():
        torch.nn.init.zeros_(parameter)
    # An untrained tensor, as in a layer that the operator has not frozen.
    layers[1].bias.requires_grad_(False)
    network = torch.nn.Sequential(*layers)
    if setup.style.endswith("after_scalar"):
        network.scale = torch.nn.Parameter(torch.ones(()))
    return network.to(setup.dtype)


def concatenate_samples(tensors: dict[str, torch.Tensor]) -> torch.Tensor:
    return torch.cat([sample.values.float() for sample in sample_tensors(tensors).values()])


class Site:
    def __init__(self, seed: int, setup: Setup) -> None:
        self.setup, self.check, self.network = (
            setup,
            TrainingCheck(),
            build_network(seed * setup.has_zeros, setup),
        )
        torch.manual_seed(seed)
        self.inputs, self.targets = torch.randn(32, 16).to(setup.dtype), torch.randn(32, 4)
        self.other = copy.deepcopy(self.network)
        self.state = (self.other if setup.style.startswith("copy_") else self.network).state_dict()
        self.state = copy.deepcopy(self.state) if setup.style.startswith("copy_") else self.state
        self.parameters = [item for item in self.network.parameters() if item.requires_grad]
        self.groups = [self.parameters] if "flat" in setup.style else [[item] for item in self.parameters]
        self.masters = self.flatten_groups("data") if "master" in setup.style else []
        personal: list[torch.Tensor] = [*self.other.parameters()] if setup.style == "personal_copy" else []
        if setup.style.startswith("personal_flat"):
            self.personal_buffer = self.flatten_groups("data")[0]
            personal = [self.personal_buffer]
        self.optimizer = OPTIMIZERS[setup.optimizer]((self.masters or self.parameters) + personal)

    def flatten_groups(self, attribute: str) -> list[torch.Tensor]:
        padding = torch.zeros(PADDING_COUNT * ("padded" in self.setup.style))
        return [
            torch.cat([padding, *(getattr(item, attribute).flatten() for item in group)])
            for group in self.groups
        ]

    def run_step(self) -> None:
        style = self.setup.style
        for network in (self.network, self.other) if style == "personal_copy" else (self.network,):
            network.zero_grad()
            (network(self.inputs) * getattr(network, "scale", 1) - self.targets).square().mean().backward()
        if style == "clipping":
            torch.nn.utils.clip_grad_norm_(self.parameters, 0.01)
        for master, gradient in zip(self.masters, self.flatten_groups("grad"), strict=False):
            master.grad = gradient
        if style.startswith("personal_flat"):
            # The copy stays as near to the model as another minibatch would keep it.
            gradient = self.flatten_groups("grad")[0]
            self.personal_buffer.grad = gradient * (1 + torch.randn_like(gradient) / 10)
        starts = [item.detach().clone() for item in self.parameters]
        self.optimizer.step()
        for parameter, start in zip(
            self.parameters, starts if "schedule_free" in style else (), strict=False
        ):
            iterate = self.optimizer.state[parameter].setdefault("z", start.clone())
            parameter.detach().lerp_(iterate.add_(parameter.detach() - start), 0.5).lerp_(start, 0.5)
        if self.masters:
            sizes = [item.numel() for item in self.parameters]
            segments = torch.split(torch.cat(self.masters)[-sum(sizes) :], sizes)
            for parameter, values in zip(self.parameters, segments, strict=True):
                parameter.detach().copy_(values.view_as(parameter))
        for name, tensor in self.network.state_dict().items():
            if style == "moving_average":
                self.other.state_dict()[name].lerp_(tensor, 0.1)
            elif style == "weight_clamp":
                tensor.clamp_(-0.01, 0.01)
            elif style.startswith("copy_"):
                self.state[name].copy_(tensor)

    def run_iteration(self, start: dict[str, torch.Tensor]) -> tuple[bool, bool]:
        """Returns whether the check refuses the iteration, and whether the distance rule does."""
        previous = concatenate_samples(self.state)
        model: dict[str, Any] = self.state
        if self.setup.style.endswith("arrays") and self.setup.dtype == torch.float32:
            model = {name: tensor.numpy() for name, tensor in self.state.items()}
        self.check.record_previous_values(model)
        for name, tensor in self.state.items():
            tensor.copy_(start[name])
        self.check.start_iteration(model, self.setup.style.startswith(("copy_", "moving", "personal")))
        if self.setup.style.startswith("copy_in_and_out"):
            self.network.load_state_dict(self.state)
        elif self.setup.style.startswith("reset_"):
            self.optimizer.state.clear()
        elif self.setup.style.startswith("loaded_"):
            for master, values in zip(self.masters, self.flatten_groups("data"), strict=True):
                master.copy_(values)
        self.run_step()
        stepped = concatenate_samples(self.state)
        is_near_previous = bool(2 * stepped.dist(previous) < stepped.dist(concatenate_samples(start)))
        for _ in range(self.setup.step_count - 1):
            self.run_step()
        for parameter in self.parameters if self.setup.style.endswith("noise") else ():
            parameter.detach().add_(torch.randn_like(parameter) / 100)
        try:
            self.check.check_master_weights(model)
            self.check.check_captured_tensors(model)
        except shardfold.InvalidInputError:
            return True, is_near_previous
        finally:
            self.check.end_iteration()
        return False, is_near_previous


def simulate_federation(setup: Setup) -> list[tuple[bool, bool]]:
    """The sites start with other values than the base only if `setup.has_zeros`."""
    sites = [Site(index + 1, setup) for index in range(SITE_COUNT)]
    base = build_network(0, setup).state_dict()
    bases, outcomes = [base, base], []
    for round in range(ROUND_COUNT):
        start = bases[-2 if setup.history == "stale" else -1]
        outcomes += [site.run_iteration(start) for site in sites]
        if (setup.history, round) != ("rollback", 2):
            bases.append({name: sum(site.state[name] for site in sites) / SITE_COUNT for name in base})
    return outcomes


def main() -> None:
    torch.set_num_threads(1)
    # The check then scans only the objects of the simulation.
    torch.optim.SGD([torch.zeros(1)])
    gc.freeze()
    print("style: federations, refused by the check, refused by the distance rule")
    for style in CORRECT_STYLES + FAULTY_STYLES:
        counts: Counter[str] = Counter()
        dtypes, histories = (torch.float32, torch.bfloat16), ("latest", "stale", "rollback")
        for values in itertools.product(OPTIMIZERS, dtypes, (1, 8), histories, (False, True)):
            by_check, by_distance = map(any, zip(*simulate_federation(Setup(style, *values)), strict=True))
            counts.update(total=1, check=by_check, distance=by_distance)
            if by_check != (style in FAULTY_STYLES):
                print(f"  {'refused' if by_check else 'missed'}: {values}")
        print(f"{style}: {counts['total']}, {int(counts['check'])}, {int(counts['distance'])}", flush=True)


if __name__ == "__main__":
    main()
