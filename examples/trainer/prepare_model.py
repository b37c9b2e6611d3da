"""Saves a model and its tokenizer, or a new LoRA adapter for it, in the form that the operator publishes."""

import argparse
from typing import Any

from transformers import AutoModelForCausalLM, AutoTokenizer

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="a name on the Hugging Face Hub, or a directory")
    parser.add_argument("output_directory")
    parser.add_argument("--revision", help="the model's commit on the Hub")
    parser.add_argument("--lora-rank", type=int, help="saves only an adapter of this rank")
    options = parser.parse_args()

    model: Any = AutoModelForCausalLM.from_pretrained(
        options.model, revision=options.revision, dtype="float32"
    )
    if options.lora_rank:
        import peft

        configuration = peft.LoraConfig(
            task_type="CAUSAL_LM", r=options.lora_rank, target_modules="all-linear"
        )
        peft.get_peft_model(model, configuration, revision=options.revision).save_pretrained(
            options.output_directory
        )
    else:
        # The sites submit the names of the live state dict.
        model.save_pretrained(options.output_directory, save_original_format=False)
    tokenizer = AutoTokenizer.from_pretrained(options.model, revision=options.revision)
    tokenizer.save_pretrained(options.output_directory)
