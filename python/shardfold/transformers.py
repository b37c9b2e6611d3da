"""Runs a Hugging Face `Trainer` as a site. It needs the extra `shardfold[transformers]`."""

import inspect
import math
import sys
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack, nullcontext
from functools import partial
from pathlib import Path
from typing import Any, cast

import torch
import torch.distributed
from torch.distributed.fsdp import ShardedStateDictConfig, StateDictType
from tqdm.auto import tqdm
from transformers import Trainer, TrainerCallback, TrainerControl, TrainerState, TrainingArguments
from transformers.trainer_utils import TrainOutput, get_last_checkpoint

from shardfold._arguments import convert_weight
from shardfold._fsdp_checkpoints import fill_optimizer_state, shard_loaded_tensors
from shardfold._site_loop.checkpoints import find_checkpoint
from shardfold._site_loop.loop import SiteLoop, SiteModel
from shardfold._site_loop.sources import override_attributes
from shardfold._site_loop.updates import replace_file
from shardfold._tensors import FilePath
from shardfold.client import Client
from shardfold.errors import build_argument_error
from shardfold.views import Receipt

__all__ = ["ShardfoldCallback"]

# `Trainer.push_to_hub` uploads all of `output_dir`, except names that start with an underscore.
STATE_DIRECTORY_NAME = "_shardfold"
# A checkpoint has this empty file if another callback has stopped the training at its step.
STOP_FILE_NAME = "stopped"


def check_trainer_options(trainer: Trainer) -> None:
    arguments = trainer.args
    optimizer_name = getattr(arguments.optim, "value", arguments.optim)
    for is_used, option, remedy in [
        (
            arguments.load_best_model_at_end,
            "load_best_model_at_end=True",
            "training ends with the cluster's model, so turn it off and fetch the best round instead",
        ),
        (
            arguments.auto_find_batch_size,
            "auto_find_batch_size=True",
            "it starts the training again within a round, so set per_device_train_batch_size instead",
        ),
        (
            optimizer_name.startswith("schedule_free"),
            f"optim={optimizer_name!r}",
            "its state is a copy of the weights that would undo each round, so use adamw_torch or another",
        ),
        (
            trainer.is_fsdp_enabled and not trainer.accelerator.is_fsdp2,
            "FSDP1",
            "on CPUs PyTorch saves a wrong optimizer state for it, and on GPUs it is untested, so set "
            "version=2 in fsdp_config",
        ),
    ]:
        if is_used:
            raise build_argument_error(f"ShardfoldCallback does not support {option}: {remedy}")


def select_checkpoint_format(trainer: Trainer) -> AbstractContextManager[None]:
    """By default, a Trainer gathers FSDP2's model and optimizer on rank 0, which is too slow for each round.

    A sharded checkpoint needs a directory that all machines share.
    """
    if not trainer.accelerator.is_fsdp2 or trainer.args.save_on_each_node:
        return nullcontext()
    plugin = trainer.accelerator.state.fsdp_plugin
    return override_attributes(
        plugin,
        state_dict_type=StateDictType.SHARDED_STATE_DICT,
        state_dict_config=ShardedStateDictConfig(offload_to_cpu=True),
    )


def find_trainer_checkpoint(directory: Path | None) -> str | None:
    """`directory` is a result of `find_checkpoint`."""
    checkpoint = get_last_checkpoint(directory) if directory and directory.exists() else None  # type: ignore[no-untyped-call]
    if directory and not checkpoint:
        raise build_argument_error(
            f"{directory} has no checkpoint of a Trainer; on several machines, pass a state_directory that "
            "they share or set save_on_each_node=True"
        )
    return checkpoint


class ShardfoldCallback(TrainerCallback):
    """Submits the model after every `local_steps` optimizer steps, and continues from the cluster's result.

        callback = ShardfoldCallback("site.toml", local_steps=100)
        callback.train(trainer)  # instead of trainer.train()

    `client` is a `Client` or the site's profile. `weight` defaults to the steps times the total batch size.
    `state_directory` defaults to `_shardfold` in the Trainer's `output_dir`. It has a checkpoint for the last
    update, from which `train` resumes, unless `save_checkpoints` is false.
    `model` defaults to the Trainer's. Other arguments go to `SiteLoop`.
    """

    def __init__(
        self,
        client: Client | FilePath | None = None,
        *,
        local_steps: int,
        weight: int | None = None,
        state_directory: FilePath | None = None,
        # False saves a pause in each round, and the checkpoints' disk space. It is on because a restart
        # otherwise repeats batches: turn it off if the site can accept that. See journal/trainer.md.
        save_checkpoints: bool = True,
        model: SiteModel | None = None,
        **loop_options: Any,
    ) -> None:
        if type(local_steps) is not int or local_steps < 1:
            raise build_argument_error(f"local_steps={local_steps!r}; expected a number of steps from 1")
        if "resize" in loop_options:
            raise build_argument_error(
                "ShardfoldCallback does not support resize=, because a Trainer keeps its optimizer; after a "
                "new layout, start the script with the new model and another state_directory"
            )
        inspect.signature(SiteLoop).bind(client, model, **loop_options)
        self.round: int | None = None
        """The committed round that was last loaded into the model."""
        self.receipts: list[Receipt] = []
        """One for each update that the last call of `train` has seen committed."""
        self._client = client if isinstance(client, Client) else Client(client)
        self._local_steps = local_steps
        self._weight = None if weight is None else convert_weight(weight)
        self._state_directory = state_directory
        self._save_checkpoints = save_checkpoints
        self._model = model
        self._loop_options = loop_options
        self._has_learning_rate = False
        self._cleanup: ExitStack | None = None

    def train(self, trainer: Trainer, **arguments: Any) -> TrainOutput:
        """Calls `trainer.train(**arguments)` on every rank. It ends with the cluster's result in the model.

        `resume_from_checkpoint` applies only until the site has a checkpoint in `state_directory`.
        """
        check_trainer_options(trainer)
        group = (
            torch.distributed.group.WORLD
            if trainer.args.world_size > 1 or trainer.is_deepspeed_enabled
            else None
        )
        directory = Path(self._state_directory or Path(trainer.args.output_dir or ".", STATE_DIRECTORY_NAME))
        self._options = {"group": group, "state_directory": directory, **self._loop_options}
        checkpoint = find_checkpoint(directory, group=self._options["group"])
        self._checkpoint = find_trainer_checkpoint(checkpoint) if self._save_checkpoints else None
        self._trainer, self._is_finished, self._is_interrupted = trainer, False, False
        # The other callbacks decide first whether a step is the last one.
        if self in trainer.callback_handler.callbacks:
            trainer.remove_callback(self)
        trainer.add_callback(self)
        # No event reports an exception, after which the loop's threads would keep the process alive.
        with ExitStack() as self._cleanup, ExitStack() as self._resumption:
            if self._checkpoint:
                arguments["resume_from_checkpoint"] = self._checkpoint
                self._resumption.enter_context(select_checkpoint_format(trainer))
                if trainer.is_fsdp_enabled:
                    model = cast(Any, trainer.model)
                    self._resumption.enter_context(
                        model.register_load_state_dict_pre_hook(shard_loaded_tensors)
                    )
            self._cleanup.callback(setattr, self, "_cleanup", None)
            self._cleanup.callback(trainer.remove_callback, self)
            run_step = partial(self._run_training_step, trainer.training_step)
            self._cleanup.enter_context(override_attributes(trainer, training_step=run_step))
            for callback in trainer.callback_handler.callbacks:
                if manager := getattr(callback, "jit_manager", None):
                    save = partial(self._record_interruption, manager.execute_jit_checkpoint)
                    self._cleanup.enter_context(override_attributes(manager, execute_jit_checkpoint=save))
            return trainer.train(**arguments)

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **_objects: Any
    ) -> None:
        if self._cleanup is None:
            raise build_argument_error(
                "call callback.train(trainer) instead of trainer.train(), so that a restart resumes the "
                "optimizer and an exception ends the transfers"
            )
        self._resumption.close()
        # Only now is the model sharded, and on its device.
        model = self._trainer.model if self._model is None else self._model
        self._loop = self._cleanup.enter_context(SiteLoop(self._client, cast(Any, model), **self._options))
        self._bases, self.receipts = iter(self._loop), self._loop.receipts
        if self._checkpoint:
            self._report(f"resuming from {self._checkpoint}")
        self._report("waiting for a round")
        self._load_next_round(control, is_last=self._was_stopped() or state.global_step >= state.max_steps)
        if self._is_finished:
            # A Trainer looks at `should_training_stop` only after it has taken a step's batches.
            self._cleanup.enter_context(
                override_attributes(self._trainer, get_batch_samples=lambda *_, **__: ([], None))
            )

    def on_step_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **objects: Any
    ) -> None:
        self._has_learning_rate |= any(group.get("lr") != 0 for group in objects["optimizer"].param_groups)

    def on_step_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **_objects: Any
    ) -> None:
        self._step_count += 1
        # A run that continues a finished schedule begins with a step that changes no weight.
        has_update = self._has_learning_rate or self._step_count >= self._local_steps
        if (state.global_step % self._local_steps == 0 and has_update) or control.should_training_stop:
            self._submit_update(control)
            self._load_next_round(control, is_last=control.should_training_stop)

    def on_evaluate(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **_objects: Any
    ) -> None:
        # An evaluation draws random numbers. A restart from the checkpoint just before it would skip those.
        if self._cleanup and self._step_count == 0:
            self._trainer._load_rng_state(self._checkpoint)

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **_objects: Any
    ) -> None:
        # An evaluation has stopped the training, or the data has ended.
        if not self._is_finished:
            if self._step_count:
                self._submit_update(control)
            else:
                self._record_stop(control)
            self._load_next_round(control, is_last=True)

    def _record_interruption(self, save_checkpoint: Callable[[], None]) -> None:
        """`enable_jit_checkpoint` stops the training after SIGTERM, so that a restart continues it."""
        self._is_interrupted = True
        save_checkpoint()

    def _record_stop(self, control: TrainerControl) -> None:
        """An end at `max_steps` is not recorded, because a restart with a higher one continues."""
        state = self._trainer.state
        is_stopped = control.should_training_stop and state.global_step < state.max_steps
        if is_stopped and not self._is_interrupted and self._checkpoint and self._trainer.args.should_save:
            replace_file(Path(self._checkpoint).with_name(STOP_FILE_NAME), b"")

    def _was_stopped(self) -> bool:
        if self._checkpoint is None:
            return False
        path = Path(self._checkpoint).with_name(STOP_FILE_NAME)
        # Only some ranks can have the file.
        count = torch.tensor(float(path.exists()), device=self._trainer.args.device)
        if is_stopped := bool(self._trainer.accelerator.reduce(count, "sum")):
            self._report(f"a callback has stopped the training; to continue it, delete {path}")
        return is_stopped

    def _run_training_step(self, run_step: Any, *arguments: Any, **options: Any) -> Any:
        """The losses of an optimizer step's batches add up to its mean loss. No event has them."""
        loss = run_step(*arguments, **options)
        self._loss_sum += loss.detach().float().to(self._loss_sum.device)
        return loss

    def _load_next_round(self, control: TrainerControl, *, is_last: bool) -> None:
        self._step_count, self._loss_sum = 0, torch.zeros((), device=self._trainer.args.device)
        self._has_learning_rate, receipt_count = False, len(self.receipts)
        base = None if is_last else next(self._bases, None)
        self.round = self._loop.load_result() if base is None else base
        for receipt in self.receipts[receipt_count:]:
            self._report(f"round {receipt['round']} includes the update")
        if base is None:
            self._is_finished = control.should_training_stop = True
        self._report(
            f"{'finished with the model of' if base is None else 'training from'} round {self.round}"
        )

    def _submit_update(self, control: TrainerControl) -> None:
        trainer = self._trainer
        loss = float(trainer.accelerator.reduce(self._loss_sum, "mean")) / self._step_count
        self._loop.submit(
            self._weight or self._step_count * trainer.get_total_train_batch_size(trainer.args),
            # With FP16, a step can overflow and be skipped.
            metrics={"loss": loss} if math.isfinite(loss) else None,
            save_checkpoint=partial(self._save_checkpoint, control) if self._save_checkpoints else None,
        )
        self._report(f"submitting {self._step_count} steps with the loss {loss:.4f}, and waiting for a round")

    def _save_checkpoint(self, control: TrainerControl, directory: Path) -> None:
        """Only the Trainer knows how to save each kind of optimizer, and it has no public method for that."""
        trainer = self._trainer
        options = {"output_dir": str(directory), "save_only_model": False, "push_to_hub": False}
        with (
            select_checkpoint_format(trainer),
            fill_optimizer_state(trainer.optimizer) if trainer.is_fsdp_enabled else nullcontext(),
            override_attributes(trainer.args, **options),
            override_attributes(trainer.state, best_model_checkpoint=trainer.state.best_model_checkpoint),
        ):
            trainer._save_checkpoint(cast(Any, trainer.model_wrapped), None)
        self._checkpoint = str(directory / f"checkpoint-{trainer.state.global_step}")
        self._record_stop(control)

    def _report(self, message: str) -> None:
        if self._trainer.is_world_process_zero():
            tqdm.write(f"shardfold: step {self._trainer.state.global_step}: {message}", sys.stderr)
