"""Training and evaluation. Nothing here depends on shardfold."""

from typing import Any

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

MODEL_NAME = "distilbert/distilgpt2"
SEQUENCE_LENGTH = 32
BATCH_SIZE = 4
LEARNING_RATE = 1e-4


def load_model(name: str = MODEL_NAME) -> Any:
    return AutoModelForCausalLM.from_pretrained(name)


def tokenize_text(text: str) -> torch.Tensor:
    """Returns rows of `SEQUENCE_LENGTH` tokens."""
    tokens = torch.tensor(AutoTokenizer.from_pretrained(MODEL_NAME)(text)["input_ids"])
    return tokens[: len(tokens) // SEQUENCE_LENGTH * SEQUENCE_LENGTH].view(-1, SEQUENCE_LENGTH)


def train_model(model: Any, sequences: torch.Tensor, step_count: int) -> None:
    model.train()
    optimizer = torch.optim.AdamW(model.parameters(), lr=LEARNING_RATE)
    for _ in range(step_count):
        batch = sequences[torch.randperm(len(sequences))[:BATCH_SIZE]]
        model(batch, labels=batch).loss.backward()
        optimizer.step()
        optimizer.zero_grad()


def compute_loss(model: Any, sequences: torch.Tensor) -> float:
    model.eval()
    with torch.no_grad():
        return float(model(sequences, labels=sequences).loss)
