"""One site: trains in every round that invites it, until it is stopped."""

import argparse
import logging

import torch
from corpus import generate_text
from training import load_model, tokenize_text, train_model

import shardfold


def run_site(options: argparse.Namespace) -> None:
    client = shardfold.Client(options.profile)
    assert client.site is not None, "the profile must be a site's"
    torch.manual_seed(client.site + 1000 * options.seed)
    model = load_model()
    sequences = tokenize_text(generate_text(client.site, 40 + 20 * (client.site % 3), "training"))

    def resize_vocabulary(description: shardfold.views.ModelDescription) -> None:
        specs = {spec["name"]: spec for spec in description["tensors"] + description["frozen"]}
        model.resize_token_embeddings(specs["transformer.wte.weight"]["shape"][0], mean_resizing=False)

    with shardfold.SiteLoop(
        client,
        model,
        state_directory=options.state_directory,
        resize=resize_vocabulary,
        apply_pending=options.apply_pending,
        max_rate=options.max_rate,
    ) as loop:
        for _base in loop:
            train_model(model, sequences, options.steps)
            loop.submit(weight=len(sequences))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", help="the site's profile (default: SHARDFOLD_PROFILE)")
    parser.add_argument("--steps", type=int, default=3, help="optimizer steps per round")
    parser.add_argument("--state-directory", help="keeps updates across a restart")
    parser.add_argument("--max-rate", help="limits each direction, such as 100MB/s")
    parser.add_argument(
        "--apply-pending", action=argparse.BooleanOptionalAction, default=True, help="as in SiteLoop"
    )
    parser.add_argument("--seed", type=int, default=0)
    logging.basicConfig()
    run_site(parser.parse_args())
