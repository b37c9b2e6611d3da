"""The specified server optimizer in NumPy."""

from dataclasses import dataclass, field

import numpy as np

from tests.support.narrowing import round_result
from tests.support.reference import AVERAGED_DTYPES, Tensors, compute_model_mean


@dataclass
class ExpectedRound:
    """A committed round: its result, the result before rounding, and the moments by (variable, tensor)."""

    result: Tensors
    master_weights: Tensors = field(default_factory=dict)
    moments: dict = field(default_factory=dict)

    def apply_step(
        self, submitted, weights, *, is_output_f32=False, result_dtype="f32", optimizer, updates, **options
    ):
        constants = {name: np.float32(value) for name, value in options.items()}
        stepped = ExpectedRound({})
        for name, mean in compute_model_mean(submitted, weights, round_to_input_dtype=False).items():
            dtype = submitted[min(submitted)][name].dtype
            if dtype not in AVERAGED_DTYPES:
                stepped.result[name] = mean
                continue
            served_base = self.result[name].astype(np.float32)
            base = self.master_weights.get(name, served_base)
            if name.endswith("running_mean"):
                result = mean if updates == "weights" else base + mean
            elif name.endswith("running_var"):
                result = mean if updates == "weights" else np.where(base + mean < 0, base, base + mean)
            else:
                rounded_base = served_base.astype(dtype).astype(np.float32) if is_output_f32 else served_base
                gradient = rounded_base - mean if updates == "weights" else -mean
                step = self._compute_step(stepped.moments, name, gradient, optimizer, constants)
                result = base - constants["learning_rate"] * step
            stepped.master_weights[name] = np.asarray(result)
            stepped.result[name] = np.asarray(result).astype(np.float32 if is_output_f32 else dtype)
        if result_dtype == "bf16":
            stepped.result = round_result(stepped.result)
        return stepped

    def _compute_step(self, moments, name, gradient, optimizer, constants):
        def update_moment(variable, decay, term):
            moments[variable, name] = decay * self.moments.get((variable, name), np.float32(0)) + term
            return moments[variable, name]

        if optimizer == "adam":
            beta1, beta2 = constants["beta1"], constants["beta2"]
            first_moment = update_moment("first", beta1, (1 - beta1) * gradient)
            second_moment = update_moment("second", beta2, (1 - beta2) * (gradient * gradient))
            return first_moment / (np.sqrt(second_moment) + constants["epsilon"])
        velocity = update_moment("velocity", constants["momentum"], gradient)
        return gradient + constants["momentum"] * velocity if optimizer == "nesterov" else velocity
