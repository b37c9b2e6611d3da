"""Trains a language model or its LoRA adapter on one site's text. Three lines of it use shardfold."""

import argparse
from pathlib import Path
from typing import Any

import torch
from transformers import (
    AutoModelForCausalLM,
    AutoTokenizer,
    Trainer,
    TrainingArguments,
    default_data_collator,
)

from shardfold.transformers import ShardfoldCallback

SEQUENCE_LENGTH = 64


def load_model(directory: Path) -> Any:
    if not (directory / "adapter_config.json").exists():
        return AutoModelForCausalLM.from_pretrained(directory)
    import peft

    return peft.AutoPeftModelForCausalLM.from_pretrained(directory, is_trainable=True)


def build_trainer(options: argparse.Namespace) -> Trainer:
    """Holds out every tenth sequence, and evaluates the cluster's model on those after each round."""
    tokenizer = AutoTokenizer.from_pretrained(options.model_directory)
    tokens = torch.tensor(tokenizer(options.text_file.read_text(), verbose=False)["input_ids"])
    examples: Any = [
        {"input_ids": row, "labels": row} for row in tokens.unfold(0, SEQUENCE_LENGTH, SEQUENCE_LENGTH)
    ]
    arguments = TrainingArguments(
        options.output_directory,
        max_steps=options.rounds * options.local_steps,
        per_device_train_batch_size=4,
        learning_rate=options.learning_rate,
        eval_on_start=True,
        eval_strategy="steps",
        eval_steps=options.local_steps,
        save_strategy="no",
        disable_tqdm=True,
        dataloader_pin_memory=torch.cuda.is_available(),
    )
    held_out = examples[::10]
    del examples[::10]
    model = load_model(options.model_directory)
    return Trainer(
        model,
        arguments,
        default_data_collator,
        train_dataset=examples,
        eval_dataset=held_out,
        processing_class=tokenizer,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_directory", type=Path, help="the result of `shardfold fetch`")
    parser.add_argument("text_file", type=Path)
    parser.add_argument("output_directory")
    parser.add_argument("--profile", help="the site's profile (default: SHARDFOLD_PROFILE)")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--local-steps", type=int, default=5)
    parser.add_argument("--learning-rate", type=float, default=1e-4)
    options = parser.parse_args()

    trainer = build_trainer(options)
    callback = ShardfoldCallback(options.profile, local_steps=options.local_steps)
    callback.train(trainer)
    trainer.save_model()
