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


def start_site(profile: Path, step_count: int, site_count: int) -> subprocess.Popen[bytes]:
    script = Path(__file__).with_name("run_site.py")
    thread_count = max(1, torch.get_num_threads() // (2 * site_count))
    return subprocess.Popen(
        [sys.executable, script, f"--profile={profile}", f"--steps={step_count}"],
        env={**os.environ, "OMP_NUM_THREADS": str(thread_count)},
    )


def wait_for_commit(
    operator: shardfold.Operator, round: int, processes: list[subprocess.Popen[bytes]]
) -> int:
    """Returns the number of accepted sites. Exits if a site process has ended."""
    while all(process.poll() is None for process in processes):
        with suppress(TimeoutError):
            return len(operator.wait_for_round(round, timeout=5)["accepted"])
    sys.exit(f"a site process ended during round {round}")


def run_federation(
    output_directory: Path, site_count: int, round_count: int, step_count: int, is_diloco: bool
) -> None:
    sites = range(1, site_count + 1)
    model = load_model()
    validation = torch.cat([tokenize_text(generate_text(site, 12, "validation")) for site in sites])

    with shardfold.LocalCluster(model.state_dict(), sites) as cluster, ExitStack() as cleanup:
        processes: list[subprocess.Popen[bytes]] = []
        operator = cluster.connect_operator()
        base = operator.publish(model.state_dict())["round"]
        print(
            f"round {base}: initial weights, validation loss {compute_loss(model, validation):.3f}",
            flush=True,
        )
        optimizer = shardfold.Optimizer("nesterov", learning_rate=0.7, momentum=0.9) if is_diloco else None
        for round_index in range(round_count):
            # The momentum is on the cluster, so a site that joins late needs only the latest round.
            present_sites = sites[:-1] if is_diloco and round_index < round_count - 1 else sites
            for site in present_sites[len(processes) :]:
                processes.append(
                    cleanup.enter_context(start_site(cluster.get_site_profile(site), step_count, site_count))
                )
                cleanup.callback(processes[-1].terminate)
            round = operator.open_round(present_sites, base=base, cutoff="15m", optimizer=optimizer)["round"]
            accepted_count = wait_for_commit(operator, round, processes)
            base = operator.fetch_into(model.state_dict(), round)
            loss = compute_loss(model, validation)
            print(f"round {round}: {accepted_count} sites, validation loss {loss:.3f}", flush=True)

        model.config.save_pretrained(output_directory)
        AutoTokenizer.from_pretrained(MODEL_NAME).save_pretrained(output_directory)
        operator.fetch(output_directory / "model.safetensors", base)

    loss = compute_loss(load_model(str(output_directory)), validation)
    print(f"from_pretrained({str(output_directory)!r}): validation loss {loss:.3f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", type=int, default=3, help="optimizer steps per site and round")
    parser.add_argument(
        "--diloco", action="store_true", help="Nesterov outer steps; the last site joins late"
    )
    arguments = parser.parse_args()
    run_federation(
        arguments.output_directory, arguments.sites, arguments.rounds, arguments.steps, arguments.diloco
    )
