"""One site: trains in every round that invites it, until it is stopped."""

import argparse

import torch
from corpus import generate_text
from training import load_model, tokenize_text, train_model

import shardfold


def run_site(profile: str | None, step_count: int) -> None:
    client = shardfold.Client(profile)
    assert client.site is not None, "the profile must be a site's"
    torch.manual_seed(client.site)
    model = load_model()
    sequences = tokenize_text(generate_text(client.site, 40 + 20 * (client.site % 3), "training"))

    last_round = 0
    while True:
        try:
            view = client.wait_for_next_round(after=last_round)
            base = client.fetch_into(model.state_dict(), view["base"])
            train_model(model, sequences, step_count)
            last_round = view["round"]
            client.submit(model.state_dict(), last_round, weight=len(sequences), base=base)
        except (shardfold.MissedRoundError, shardfold.AbortedError, shardfold.UnavailableError) as error:
            # The next iteration fetches the base again, which replaces whatever the model holds now.
            print(f"site {client.site}: {error}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", help="the site's profile (default: SHARDFOLD_PROFILE)")
    parser.add_argument("--steps", type=int, default=3, help="optimizer steps per round")
    arguments = parser.parse_args()
    run_site(arguments.profile, arguments.steps)
