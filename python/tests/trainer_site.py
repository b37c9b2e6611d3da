"""A site that runs a Hugging Face Trainer, and the same training in plain PyTorch."""

import multiprocessing
import os
import signal
import tempfile
from dataclasses import dataclass, field
from multiprocessing.connection import wait
from pathlib import Path
from unittest.mock import patch

import torch
import torch.distributed as distributed
import transformers
from support import wait_until
from transformers import LlamaForCausalLM

import shardfold
from shardfold._site_loop.checkpoints import Checkpoints
from shardfold.transformers import ShardfoldCallback

STOP_FILE_NAME = "stop"
LOCAL_STEPS = 2
MAX_STEPS = 7
BATCH_SIZE = 8
ADAM_OPTIONS = {"lr": 0.02, "betas": (0.9, 0.99), "eps": 0.01, "weight_decay": 0.0}


@dataclass(frozen=True)
class Setup:
    """`framework` is `plain`, `fsdp1`, `fsdp2`, or `zero` with a stage."""

    framework: str = "plain"
    rank_count: int = 1
    accumulation_steps: int = 1
    dtype: torch.dtype = torch.float32
    cluster_dtype: torch.dtype | None = None
    has_adapter: bool = False
    has_unused_layer: bool = False
    is_random: bool = False
    """Adds dropout, shuffling and evaluations, which the reference does not have."""
    device: str = "cpu"
    pause_steps: tuple = ()
    """After this many steps, the site creates the file `pause-STEP` and waits for its deletion."""
    arguments: dict = field(default_factory=dict)
    options: dict = field(default_factory=dict)


def build_base(setup, seed):
    """Has a tied embedding, and odd sizes. `seed` does not change the base of an adapter."""
    torch.manual_seed(0 if setup.has_adapter else seed)
    configuration = transformers.LlamaConfig(
        vocab_size=37,
        hidden_size=15,
        intermediate_size=21,
        num_hidden_layers=1,
        num_attention_heads=3,
        head_dim=6,
        tie_word_embeddings=True,
        attention_dropout=0.2 if setup.is_random else 0.0,
    )
    return LlamaForCausalLM(configuration).to(setup.dtype)


def build_model(setup, seed, base=None):
    model = build_base(setup, seed) if base is None else base
    if setup.has_unused_layer:
        model.unused = torch.nn.Linear(4, 4)
    if not setup.has_adapter:
        return model
    import peft

    torch.manual_seed(seed)
    adapter = peft.LoraConfig(r=3, init_lora_weights=False, task_type="CAUSAL_LM")
    return peft.get_peft_model(model, adapter, autocast_adapter_dtype=False)


def select_shared_tensors(model):
    """Returns the tensors that the cluster stores, with the model's memory."""
    if hasattr(model, "peft_config"):
        import peft

        return peft.get_peft_model_state_dict(model, save_embedding_layers=False)
    return {name: tensor for name, tensor in model.state_dict().items() if name != "lm_head.weight"}


def build_tokens():
    """An epoch has 4 steps, so a round starts both within an epoch and with one."""
    return torch.randint(37, (4 * BATCH_SIZE, 7), generator=torch.Generator().manual_seed(5))


class ReferenceSite:
    """One process with whole batches. In BF16, it keeps float32 master weights if DeepSpeed does."""

    def __init__(self, setup, frozen_part=None):
        self.model, self.losses = build_model(setup, 1), []
        for name, parameter in self.model.named_parameters():
            parameter.requires_grad &= frozen_part not in name.split(".")
        self._parameters = [parameter for parameter in self.model.parameters() if parameter.requires_grad]
        dtype = torch.float32 if setup.framework.startswith("zero") else setup.dtype
        self._masters = [parameter.detach().to(dtype, copy=True) for parameter in self._parameters]
        self._optimizer = torch.optim.AdamW(self._masters, **ADAM_OPTIONS)
        self.step = 0

    def train_round(self, base):
        """Returns the weight and the trained tensors."""
        tensors, losses = select_shared_tensors(self.model), []
        master_by_address = dict(
            zip(map(torch.Tensor.data_ptr, self._parameters), self._masters, strict=True)
        )
        masters = {name: master_by_address.get(tensor.data_ptr(), tensor) for name, tensor in tensors.items()}
        for name, tensor in base.items():
            tensors[name].copy_(tensor)
            masters[name].copy_(tensor)
        for _ in range(min(LOCAL_STEPS, MAX_STEPS - self.step)):
            batch = build_tokens().split(BATCH_SIZE)[self.step % 4]
            loss = self.model(batch, labels=batch).loss
            for master, gradient in zip(
                self._masters,
                torch.autograd.grad(loss, self._parameters, materialize_grads=True),
                strict=True,
            ):
                master.grad = gradient.to(master.dtype)
            self._optimizer.param_groups[0]["lr"] = ADAM_OPTIONS["lr"] * (1 - self.step / MAX_STEPS)
            self._optimizer.step()
            for master, parameter in zip(self._masters, self._parameters, strict=True):
                parameter.detach().copy_(master)
            self.step += 1
            losses.append(loss.item())
        self.losses.append(sum(losses) / len(losses))
        return len(losses) * BATCH_SIZE, {
            name: masters[name].to(base[name].dtype, copy=True) for name in base
        }


def enable_fsdp_on_cpu():
    """Accelerate applies its FSDP plugin only to accelerators, although PyTorch's FSDP runs on CPUs."""
    from accelerate.state import AcceleratorState, DistributedType, PartialState

    initialize_state = AcceleratorState.__init__

    def initialize_with_fsdp(state, *arguments, fsdp_plugin=None, **options):
        initialize_state(state, *arguments, fsdp_plugin=fsdp_plugin, **options)
        if fsdp_plugin:
            state.fsdp_plugin = fsdp_plugin
            for target in (PartialState(), state):
                target.distributed_type, target.device = DistributedType.FSDP, torch.device("cpu")

    AcceleratorState.__init__ = initialize_with_fsdp


def enable_deepspeed_on_cpu():
    """Accelerate uses several CPU ranks only with `use_cpu`, which turns DeepSpeed off."""
    from accelerate.state import DistributedType, PartialState

    PartialState._prepare_backend = lambda *_: ("gloo", DistributedType.MULTI_CPU)
    transformers.training_args.is_torch_bf16_gpu_available = lambda: True


def build_trainer(setup, directory):
    options = {"use_cpu": setup.device == "cpu"}
    if setup.framework.startswith("zero"):
        zero = {
            "stage": int(setup.framework[-1]),
            "reduce_bucket_size": 10_000,
            "allgather_bucket_size": 10_000,
        }
        if zero["stage"] == 3:
            zero |= {"param_persistence_threshold": 100, "stage3_gather_16bit_weights_on_model_save": True}
        batches = dict.fromkeys(["train_micro_batch_size_per_gpu", "gradient_accumulation_steps"], "auto")
        precision = {"bf16": {"enabled": setup.dtype == torch.bfloat16}}
        options = {"deepspeed": {"zero_optimization": zero, "gradient_clipping": 0, **batches, **precision}}
        options["bf16"] = setup.dtype == torch.bfloat16
        if setup.device == "cpu":
            enable_deepspeed_on_cpu()
    elif setup.framework.startswith("fsdp"):
        options |= {
            "fsdp": True,
            "fsdp_config": {"version": int(setup.framework[-1]), "sync_module_states": False},
        }
        if setup.device == "cpu":
            enable_fsdp_on_cpu()
    if setup.is_random:
        options |= {"eval_strategy": "steps", "eval_steps": LOCAL_STEPS}
    else:
        options |= {"train_sampling_strategy": "sequential"}
    defaults = {
        "max_steps": MAX_STEPS,
        "per_device_train_batch_size": BATCH_SIZE // setup.rank_count // setup.accumulation_steps,
        "gradient_accumulation_steps": setup.accumulation_steps,
        "optim": "adamw_torch",
        "learning_rate": ADAM_OPTIONS["lr"],
        "adam_beta2": ADAM_OPTIONS["betas"][1],
        "adam_epsilon": ADAM_OPTIONS["eps"],
        "max_grad_norm": 0,
        "save_strategy": "no",
        "disable_tqdm": True,
        "dataloader_pin_memory": False,
    }
    arguments = transformers.TrainingArguments(str(directory), **{**defaults, **options, **setup.arguments})
    examples = [{"input_ids": tokens, "labels": tokens} for tokens in build_tokens()]
    # After the arguments for ZeRO stage 3, this partitions the parameters as it loads them.
    base = LlamaForCausalLM.from_pretrained(directory / "base")
    return transformers.Trainer(
        build_model(setup, 2, base), arguments, train_dataset=examples, eval_dataset=examples[:BATCH_SIZE]
    )


def arm_kill(trainer, phase, step):
    """Kills the last rank when it reaches `phase` with `step` optimizer steps done."""

    def complete_checkpoint(checkpoints, saving):
        saving.result()
        kill_process("update_saved")
        complete_next(checkpoints, saving)
        kill_process("checkpoint_complete")

    def kill_process(current_phase):
        is_last_rank = trainer.args.process_index == trainer.args.world_size - 1
        if (current_phase, trainer.state.global_step) == (phase, step) and is_last_rank:
            os.kill(os.getpid(), signal.SIGKILL)

    def kill_after(target, name, current_phase):
        def call_and_kill(*arguments, **options):
            result = function(*arguments, **options)
            kill_process(current_phase)
            return result

        function = getattr(target, name)
        setattr(target, name, call_and_kill)

    complete_next, Checkpoints.complete_next = Checkpoints.complete_next, complete_checkpoint
    kill_after(trainer, "training_step", "training")
    kill_after(trainer, "_save_optimizer_and_scheduler", "checkpoint_partial")
    kill_after(trainer, "train", "finished")
    kill_after(shardfold.Client, "submit", "committed")
    kill_after(shardfold.SiteLoop, "_finish_download", "downloaded")


class PauseCallback(transformers.TrainerCallback):
    def __init__(self, steps):
        self._steps = steps

    def on_step_begin(self, args, state, control, **objects):
        if state.global_step in self._steps:
            path = Path(args.output_dir, f"pause-{state.global_step}")
            path.touch()
            wait_until(lambda: not path.exists())


def run_site(setup, profile, directory, kill_point):
    trainer = build_trainer(setup, directory)
    trainer.add_callback(PauseCallback(setup.pause_steps))
    if kill_point:
        arm_kill(trainer, *kill_point)
    callback = ShardfoldCallback(profile, local_steps=LOCAL_STEPS, **setup.options)
    callback.train(trainer)
    trainer.save_model(str(directory / "final"))
    if trainer.is_world_process_zero():
        outcome = {"round": callback.round, "step": trainer.state.global_step}
        torch.save(outcome, directory / "outcome.pt")


def run_rank(store_path, rank, setup, profile, directory, kill_point):
    torch.set_num_threads(1)
    if setup.rank_count > 1 or setup.framework != "plain":
        ranks = dict.fromkeys(["RANK", "LOCAL_RANK"], str(rank))
        counts = dict.fromkeys(["WORLD_SIZE", "LOCAL_WORLD_SIZE"], str(setup.rank_count))
        os.environ.update(
            MASTER_ADDR="127.0.0.1", GLOO_SOCKET_IFNAME="lo", OMP_NUM_THREADS="1", **ranks, **counts
        )
        backend = "gloo" if setup.device == "cpu" else "cuda:nccl,cpu:gloo"
        distributed.init_process_group(
            backend, f"file://{store_path}", rank=rank, world_size=setup.rank_count
        )
    try:
        run_site(setup, profile, directory, kill_point)
    except shardfold.ShardfoldError as error:
        (directory / "error").write_text(str(error))
        raise
    if distributed.is_initialized():
        distributed.barrier()


def launch_site(setup, profile, directory, kill_point=None):
    """Returns the exit code of the first rank that fails, or 0. It then kills the others, as torchrun does.

    The ranks are forks of the caller, which has imported the libraries and has not used them.
    """
    if setup.framework.startswith("zero") and setup.device == "cpu":
        with patch.dict(os.environ, DS_ACCELERATOR="cpu"):
            import deepspeed

        # This optional operator would be compiled at the first use.
        deepspeed.ops.__compatible_ops__["deepspeed_shm_comm"] = False
    store_path = f"{tempfile.mkdtemp(dir=directory)}/store"
    context = multiprocessing.get_context("fork" if setup.device == "cpu" else "spawn")
    processes = [
        context.Process(target=run_rank, args=(store_path, rank, setup, profile, directory, kill_point))
        for rank in range(setup.rank_count)
    ]
    for process in processes:
        process.start()
    try:
        running = {process.sentinel: process for process in processes}
        while running:
            assert not (directory / STOP_FILE_NAME).exists(), "the test has ended"
            ended = [running.pop(sentinel) for sentinel in wait(list(running), 0.2)]
            for process in ended:
                process.join()
            if exit_codes := [process.exitcode for process in ended if process.exitcode]:
                return min(exit_codes)
        return 0
    finally:
        for process in processes:
            process.kill()
            process.join()
