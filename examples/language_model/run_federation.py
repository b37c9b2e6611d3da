"""Federates distilgpt2 across site processes on a local cluster, and saves the result to OUTPUT_DIRECTORY."""

import argparse
import os
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import torch
from corpus import generate_text
from training import MODEL_NAME, compute_loss, load_model, tokenize_text
from transformers import AutoTokenizer

import shardfold


def start_site(profile: Path, site_arguments: list[str], site_count: int) -> subprocess.Popen[bytes]:
    script = Path(__file__).with_name("run_site.py")
    thread_count = max(1, torch.get_num_threads() // (2 * site_count))
    return subprocess.Popen(
        [sys.executable, script, f"--profile={profile}", *site_arguments],
        env={**os.environ, "OMP_NUM_THREADS": str(thread_count)},
    )


def wait_for_commit(
    operator: shardfold.Operator, round: int, processes: list[subprocess.Popen[bytes]]
) -> shardfold.views.RoundView:
    """Exits if a site process has ended."""
    while all(process.poll() is None for process in processes):
        with suppress(TimeoutError):
            return operator.wait_for_round(round, timeout=5)
    sys.exit(f"a site process ended during round {round}")


def build_optimizer(options: argparse.Namespace) -> shardfold.Optimizer | None:
    """Stale updates must be deltas. A learning rate of 1 without momentum adds their mean to the base."""
    learning_rate, momentum = options.outer_step or ((0.7, 0.9) if options.diloco else (1, 0))
    if (learning_rate, momentum, options.max_staleness) == (1, 0, 0):
        return None
    return shardfold.Optimizer("nesterov", updates="deltas", learning_rate=learning_rate, momentum=momentum)


def run_federation(options: argparse.Namespace, site_arguments: list[str]) -> None:
    output_directory, sites = options.output_directory, range(1, options.sites + 1)
    model = load_model()
    validation = torch.cat([tokenize_text(generate_text(site, 12, "validation")) for site in sites])

    with shardfold.LocalCluster(model.state_dict(), sites, keep_rounds=3) as cluster, ExitStack() as cleanup:
        processes: list[subprocess.Popen[bytes]] = []
        operator = cluster.connect_operator()
        base = operator.publish(model.state_dict())["round"]
        print(
            f"round {base}: initial weights, validation loss {compute_loss(model, validation):.3f}",
            flush=True,
        )

        def open_round(round_index: int, base: int) -> int:
            # The momentum is on the cluster, so a site that joins late needs only the latest round.
            present_sites = sites[:-1] if options.diloco and round_index < options.rounds - 1 else sites
            for site in present_sites[len(processes) :]:
                process = start_site(cluster.get_site_profile(site), site_arguments, len(sites))
                processes.append(cleanup.enter_context(process))
                cleanup.callback(process.terminate)
            optimizer = build_optimizer(options)
            return operator.open_round(
                present_sites,
                base=base,
                cutoff="15m",
                optimizer=optimizer,
                max_staleness=options.max_staleness,
            )["round"]

        round, started_at_ms = open_round(0, base), None
        for round_index in range(options.rounds):
            view = wait_for_commit(operator, round, processes)
            base, started_at_ms = round, started_at_ms or view["first_offer_at_ms"]
            if round_index + 1 < options.rounds:
                round = open_round(round_index + 1, base)
            operator.fetch_into(model.state_dict(), base)
            seconds = ((view["ended_at_ms"] or 0) - (started_at_ms or 0)) / 1000
            print(
                f"round {base}: {len(view['accepted'])} sites, {seconds:.1f} s after the first offer, "
                f"validation loss {compute_loss(model, validation):.3f}",
                flush=True,
            )

        model.config.save_pretrained(output_directory)
        AutoTokenizer.from_pretrained(MODEL_NAME).save_pretrained(output_directory)
        operator.fetch(output_directory / "model.safetensors", base)

    loss = compute_loss(load_model(str(output_directory)), validation)
    print(f"from_pretrained({str(output_directory)!r}): validation loss {loss:.3f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to run_site.py.")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--max-staleness", type=int, default=0, help="lets sites train while they transfer")
    parser.add_argument(
        "--outer-step",
        type=float,
        nargs=2,
        metavar=("LEARNING_RATE", "MOMENTUM"),
        help="Nesterov's constants",
    )
    parser.add_argument(
        "--diloco", action="store_true", help="Nesterov outer steps; the last site joins late"
    )
    run_federation(*parser.parse_known_args())
