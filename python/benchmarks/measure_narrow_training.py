"""Trains a byte-level language model with DiLoCo in each narrow format, and prints the held-out losses.

Each run has a local cluster and one `SiteLoop` for each site. The text is the source of Python's standard
library. A site has a contiguous range of its files, and every 20th file is held out.
"""

import argparse
import copy
import json
import multiprocessing
import sysconfig
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path
from typing import Any

import torch
from transformers import GPT2Config, GPT2LMHeadModel

import shardfold

SEQUENCE_LENGTH = 64
BATCH_SIZE = 8
LEARNING_RATE = 1e-3
WARMUP_STEP_COUNT = 300
HELD_OUT_SEQUENCE_COUNT = 2048
EXCLUDED_DIRECTORIES = {"site-packages", "test", "tests", "idle_test", "encodings"}


@dataclass(frozen=True)
class Run:
    update_dtype: Any
    result_dtype: Any
    error_feedback: bool
    seed: int


def load_text() -> tuple[torch.Tensor, torch.Tensor]:
    """Returns the bytes for training and the held-out ones."""
    root = Path(sysconfig.get_path("stdlib"))
    paths = sorted(path for path in root.rglob("*.py") if EXCLUDED_DIRECTORIES.isdisjoint(path.parts))
    training_text = b"".join(path.read_bytes() for index, path in enumerate(paths) if index % 20)
    held_out_text = b"".join(path.read_bytes() for path in paths[::20])
    return (
        torch.frombuffer(bytearray(training_text), dtype=torch.uint8),
        torch.frombuffer(bytearray(held_out_text), dtype=torch.uint8),
    )


def sample_sequences(text: torch.Tensor, count: int, generator: torch.Generator) -> torch.Tensor:
    offsets = torch.randint(len(text) - SEQUENCE_LENGTH, (count, 1), generator=generator)
    return text[offsets + torch.arange(SEQUENCE_LENGTH)].long()


class Trainer:
    """Keeps AdamW's state and the position in the data across rounds."""

    def __init__(self, model: Any, text: torch.Tensor, seed: int) -> None:
        self.model, self._text = model, text
        self._optimizer = torch.optim.AdamW(model.parameters(), lr=LEARNING_RATE)
        self._generator = torch.Generator().manual_seed(seed)

    def train_model(self, step_count: int) -> None:
        for _ in range(step_count):
            batch = sample_sequences(self._text, BATCH_SIZE, self._generator)
            self.model(batch, labels=batch).loss.backward()
            torch.nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
            self._optimizer.step()
            self._optimizer.zero_grad()


def compute_loss(model: Any, text: torch.Tensor) -> float:
    sequences = sample_sequences(text, HELD_OUT_SEQUENCE_COUNT, torch.Generator().manual_seed(0))
    with torch.no_grad():
        return float(
            torch.stack([model(batch, labels=batch).loss for batch in torch.split(sequences, 128)]).mean()
        )


def build_model() -> Any:
    no_dropout: dict[str, Any] = {"resid_pdrop": 0.0, "embd_pdrop": 0.0, "attn_pdrop": 0.0}
    configuration = GPT2Config(
        vocab_size=256,
        n_positions=SEQUENCE_LENGTH,
        n_embd=128,
        n_layer=2,
        n_head=4,
        bos_token_id=0,
        eos_token_id=0,
        **no_dropout,
    )
    return GPT2LMHeadModel(configuration)


def measure_run(options: argparse.Namespace, run: Run) -> dict[str, Any]:
    """Runs with one seed share the initial weights and every batch."""
    torch.set_num_threads(1)
    torch.manual_seed(run.seed)
    training_text, held_out_text = load_text()
    model, sites = build_model(), range(1, options.sites + 1)
    Trainer(model, training_text, run.seed).train_model(WARMUP_STEP_COUNT)
    losses = {0: compute_loss(model, held_out_text)}
    trainers = [
        Trainer(copy.deepcopy(model), text, 1000 * site + run.seed)
        for site, text in zip(sites, training_text.tensor_split(len(sites)), strict=True)
    ]
    with ExitStack() as cleanup:
        cluster = cleanup.enter_context(
            shardfold.LocalCluster(model.state_dict(), sites, aggregators=2, coordinators=1, keep_rounds=3)
        )
        operator = cluster.connect_operator()
        base = operator.publish(model.state_dict(), progress=False)["round"]
        loops = [
            shardfold.SiteLoop(
                shardfold.Client(cluster.get_site_profile(site)),
                trainer.model,
                error_feedback=run.error_feedback,
                progress=False,
            )
            for site, trainer in zip(sites, trainers, strict=True)
        ]
        iterators = [iter(cleanup.enter_context(loop)) for loop in loops]
        for round_count in range(1, options.rounds + 1):
            base = operator.open_round(
                base=base,
                cutoff="30m",
                deadline="40m",
                optimizer=shardfold.Optimizer("nesterov", updates="deltas"),
                update_dtype=run.update_dtype,
                result_dtype=run.result_dtype,
            )["round"]
            for trainer, loop, iterator in zip(trainers, loops, iterators, strict=True):
                next(iterator)
                trainer.train_model(options.steps)
                loop.submit()
            accepted = operator.wait_for_round(base)["accepted"]
            assert len(accepted) == len(sites), f"round {base} accepted only the sites {accepted}"
            if round_count % 10 == 0 or round_count == options.rounds:
                operator.fetch_into(model.state_dict(), base, progress=False)
                losses[round_count] = compute_loss(model, held_out_text)
    return asdict(run) | {"held_out_loss_by_round": losses}


def list_runs(seed: int) -> list[Run]:
    runs = [Run("f32", "f32", False, seed)]
    for dtype in ("mxfp8", "mxfp4", "bf16"):
        runs += [Run(dtype, "bf16", True, seed), Run(dtype, "bf16", False, seed)]
    return runs


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--steps", type=int, default=50, help="local steps in each round")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--processes", type=int, default=4, help="runs at a time, each on one core")
    arguments = parser.parse_args()
    all_runs = [run for seed in arguments.seeds for run in list_runs(seed)]
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(arguments.processes, context, max_tasks_per_child=1) as executor:
        for result in executor.map(partial(measure_run, arguments), all_runs):
            print(json.dumps(result), flush=True)
