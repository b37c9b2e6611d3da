"""A training loop that runs on `schedule`, `round next`, `fetch` and `--base`, with no operator."""

import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from tests.support.cluster import Cluster
from tests.support.command import EXIT_REFUSED, EXIT_USAGE, Process, Result, wait_until
from tests.support.reference import assert_same_bits, compute_mean, generate_vector
from tests.support.workload import Workload

WEIGHTS = {1: 3, 2: 700, 3: 41, 4: 1}


def train_model(model: np.ndarray, site: int, base: int) -> np.ndarray:
    """Depends on the model, so that an update from a wrong base changes every later round."""
    return model * np.float32(0.5) + generate_vector([site, base], model.size)


class TrainingSite:
    """Runs the loop of docs/operations.md in a thread. It starts with no knowledge of earlier rounds."""

    def __init__(self, cluster: Cluster, site: int, directory: Path):
        self._cluster, self._site = cluster, site
        self._model_path = directory / f"model-{site}.npy"
        self._update_path = directory / f"update-{site}.npy"
        self._lock = threading.Lock()
        self._process: Process | None = None
        self._is_stopped = False
        self.committed_rounds: list[int] = []
        self.errors: list[Result] = []
        self._thread = threading.Thread(target=self._run_loop)
        self._thread.start()

    def stop(self) -> None:
        """Kills the running command, as a power cut would."""
        with self._lock:
            self._is_stopped = True
            if self._process:
                self._process.child.kill()
        self._thread.join()

    def _run_command(self, *arguments: object, **options: object) -> dict[str, Any] | None:
        """Repeats the command while its error is retryable. Returns None after any other error."""
        while True:
            with self._lock:
                if self._is_stopped:
                    return None
                self._process = self._cluster.start_command(*arguments, site=self._site, **options)
            result = self._process.wait_for_exit()
            if result.exit_code == 0:
                return result.last_line
            if not self._is_stopped and not result.last_line.get("retryable"):
                self.errors.append(result)
                return None

    def _run_loop(self) -> None:
        last_round = 0
        while opened := self._run_command("round", "next", after=last_round):
            last_round, base = opened["round"], opened["base"]
            if self._run_command("fetch", self._model_path, round=base):
                np.save(self._update_path, train_model(np.load(self._model_path), self._site, base))
                options = {"round": last_round, "base": base, "weight": WEIGHTS[self._site]}
                if self._run_command("submit", self._update_path, **options):
                    self.committed_rounds.append(last_round)


@pytest.fixture
def start_site(
    cluster: Cluster, workload: Workload, tmp_path: Path
) -> Iterator[Callable[[int], TrainingSite]]:
    """Publishes the initial weights as round 1, and starts sites that are stopped after the test."""
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    sites: list[TrainingSite] = []

    def create_site(site: int) -> TrainingSite:
        sites.append(TrainingSite(cluster, site, tmp_path))
        return sites[-1]

    yield create_site
    for site in sites:
        site.stop()
    unexpected = [
        error
        for site in sites
        for error in site.errors
        if error.last_line.get("error") not in ("late", "aborted")
    ]
    assert not unexpected


def set_schedule(cluster: Cluster, **options: object) -> None:
    cluster.run_command("schedule", "set", every="1s", base="latest", **options).expect_success()


def list_rounds(cluster: Cluster, *states: str) -> list[int]:
    rounds = cluster.run_command("round", "list").expect_success()["rounds"]
    return sorted(summary["round"] for summary in rounds if summary["state"] in states)


def wait_for_commit_after(site: TrainingSite, round_number: int) -> int:
    """Returns the first round above `round_number` that includes `site`."""
    later_rounds = wait_until(
        lambda: [number for number in site.committed_rounds if number > round_number],
        f"commit after round {round_number}",
    )
    return later_rounds[0]


def check_training_history(cluster: Cluster, workload: Workload) -> dict[int, list[int]]:
    """Replays each committed round from the previous one, and returns the accepted sites by round."""
    cluster.run_command("schedule", "clear").expect_success()
    base, model = 1, workload.vectors[1]
    accepted_by_round = {}
    for round_number in list_rounds(cluster, "committed")[1:]:
        shown = cluster.show_round(round_number)
        assert shown["base"] == base
        updates = {site: train_model(model, site, base) for site in shown["accepted"]}
        base, model = round_number, compute_mean(updates, WEIGHTS)
        assert_same_bits(np.load(cluster.fetch_round(round_number)), model, f"round {round_number}")
        accepted_by_round[round_number] = shown["accepted"]
    return accepted_by_round


def test_site_rejoins_after_missing_three_rounds(cluster, workload, start_site):
    # Site 4 is invited and never appears, so every round runs to its cutoff.
    first_site, _, returning_site = map(start_site, (1, 2, 3))
    set_schedule(cluster, cutoff="3s")
    last_round = wait_for_commit_after(returning_site, 1)
    returning_site.stop()
    # The site may already have offered in the next round, which then ends without it only after the timeout.
    cluster.run_command("settings", "set", site_timeout="5s").expect_success()
    missed_rounds = []
    while len(missed_rounds) < 3:
        last_round = wait_for_commit_after(first_site, last_round)
        if 3 not in cluster.show_round(last_round)["accepted"]:
            missed_rounds.append(last_round)
    rejoined_round = wait_for_commit_after(start_site(3), last_round)

    accepted_by_round = check_training_history(cluster, workload)
    assert all(accepted_by_round[number] == [1, 2] for number in missed_rounds)
    assert 3 in accepted_by_round[rejoined_round]


def test_loop_continues_after_aborted_rounds(cluster, workload, start_site):
    # One site is below the minimum, so rounds abort at their cutoff until a second site starts.
    first_site = start_site(1)
    set_schedule(cluster, sites=[1, 2], cutoff="3s")
    wait_until(lambda: len(list_rounds(cluster, "aborted")) >= 2, "two aborted rounds")
    wait_until(
        lambda: [error for error in first_site.errors if error.last_line["error"] == "aborted"], "abort"
    )
    start_site(2)
    last_round = wait_for_commit_after(first_site, wait_for_commit_after(first_site, 1))

    accepted_by_round = check_training_history(cluster, workload)
    assert min(accepted_by_round) > 3
    assert accepted_by_round[last_round] == [1, 2]


def test_loop_continues_after_cluster_restart(cluster, workload, start_site):
    sites = [start_site(site) for site in workload.sites]
    set_schedule(cluster)
    wait_for_commit_after(sites[0], 2)
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.spawn("local", "start", cluster.directory).wait_for_exit().expect_success()
    restart_round = cluster.run_command("round", "list").expect_success()["round"]
    for site in sites:
        wait_for_commit_after(site, restart_round)

    accepted_by_round = check_training_history(cluster, workload)
    assert all(accepted == workload.sites for accepted in accepted_by_round.values())
    assert list_rounds(cluster, "aborted") == []


def test_fetch_after_skips_an_aborted_round(cluster, workload):
    base = workload.run_round(cluster)
    output_path = cluster.get_output_path()
    fetch = cluster.start_command("fetch", output_path, site=1, after=base)
    cluster.run_command("round", "abort", cluster.open_round()).expect_success()
    round_number = cluster.open_round(sites=[1, 2], base=base)
    submits = workload.start_submits(cluster, round_number, [1, 2], base=base)
    workload.check_commit(cluster, round_number, submits)
    assert fetch.wait_for_exit().expect_success()["round"] == round_number == base + 2
    workload.check_output(output_path, [1, 2])


def test_scheduled_round_refuses_a_stale_update(cluster, workload):
    stale_round, latest_round = workload.run_round(cluster), workload.run_round(cluster)
    set_schedule(cluster)
    opened = cluster.run_command("round", "next", site=1).expect_success()
    assert opened["base"] == latest_round
    refused = workload.start_submit(cluster, 1, opened["round"], base=stale_round).wait_for_exit()
    assert refused.expect_error(EXIT_REFUSED)["error"] == "stale_base"

    cluster.run_command("schedule", "clear").expect_success()
    assert cluster.get_status()["schedule"] is None
    submits = workload.start_submits(cluster, opened["round"], base=latest_round)
    workload.check_commit(cluster, opened["round"], submits)


def test_settings_change_one_value_at_a_time(cluster):
    for options, expected in [
        ({"keep_rounds": 2}, {"site_timeout_ms": 30_000, "keep_rounds": 2}),
        ({"site_timeout": "1m"}, {"site_timeout_ms": 60_000, "keep_rounds": 2}),
        ({"keep_rounds": "all"}, {"site_timeout_ms": 60_000, "keep_rounds": None}),
    ]:
        expected |= {"max_norm": None, "max_magnitude": None, "max_norm_ratio": 100, "copies": 3}
        expected |= {"read_access": "all"}
        assert cluster.run_command("settings", "set", **options).expect_success() == expected
    cluster.run_command("settings", "set", keep_rounds=0).expect_error(EXIT_USAGE, "--keep-rounds")
    cluster.run_command("settings", "set").expect_error(EXIT_USAGE)
    cluster.run_command("settings", "set", site=1, keep_rounds=1).expect_error(EXIT_REFUSED)
    assert cluster.run_command("settings", "show").expect_success() == expected
