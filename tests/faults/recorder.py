"""Runs client commands against a cluster, and records what each one sent and was told.

It needs only profiles and the binary, so it works on any machine that can reach the cluster.
"""

import contextlib
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np

from tests.faults.history import (
    Abort,
    Cutoff,
    Fetch,
    HistoryWriter,
    Observation,
    Open,
    Submit,
    compute_digest,
)
from tests.support.cluster import Cluster
from tests.support.command import EXIT_UNAVAILABLE, Process, Result, wait_until
from tests.support.reference import generate_vector


def _get_message(result: Result) -> str:
    if result.exit_code == 0:
        return ""
    error = result.last_line
    return f"{error['error']}: {error['message']}" if "error" in error else result.stderr[-500:]


class Recorder:
    def __init__(self, cluster: Cluster, history: HistoryWriter, element_count: int):
        self.cluster = cluster
        self.history = history
        self.element_count = element_count
        self.last_round = 0
        self.update_dtype = "f32"
        self._declaration: dict[str, object] = {}

    def open_round(
        self,
        sites: list[int],
        min_sites: int,
        base: int | None = None,
        step: dict | None = None,
        **options: object,
    ) -> int:
        """Opens the next round. An attempt whose outcome is unknown is looked up before it is repeated."""
        start, options = time.time(), {"base": base, **(step or {}), **options}
        self._declaration = {"base": base, "updates": options.get("updates")}
        dtypes = {name: str(options.get(name, "f32")) for name in ("update_dtype", "result_dtype")}
        self.update_dtype = dtypes["update_dtype"]

        def try_open() -> int | None:
            result = self.cluster.run_command("round", "open", sites=sites, min_sites=min_sites, **options)
            if result.exit_code == 0:
                return result.last_line["round"]
            return self.cluster.run_command("round", "show", self.last_round + 1).last_line.get("round")

        self.last_round = wait_until(try_open, "open round")
        self.history.add_record(
            Open(
                self.last_round,
                sites,
                min_sites,
                start,
                time.time(),
                self.element_count,
                base,
                step,
                **dtypes,
            )
        )
        return self.last_round

    def publish_model(
        self, update_seed: int, interrupt: Callable[[Process], None] | None, **options: object
    ) -> int:
        """Changes the model to a vector of `element_count`. `interrupt` gets the running command."""
        path, start = self.get_update_path(0, update_seed), time.time()
        generate_vector([update_seed, 0], self.element_count).tofile(path)
        process = self.cluster.start_command(
            "model", "publish", path, "--new-layout", progress_interval="50ms", **options
        )
        if interrupt:
            interrupt(process)
        number = process.wait_for_exit().expect_success()["round"]
        self.history.add_record(Open(number, [0], 1, start, time.time(), self.element_count))
        self.history.add_record(Submit(number, 0, update_seed, 1, "committed", 0, "", start, time.time()))
        path.unlink()
        self.last_round = number
        return number

    def roll_back_model(self, base: int) -> int:
        start = time.time()
        self.last_round = self.cluster.run_command("model", "rollback", base).expect_success()["round"]
        self.history.add_record(Open(self.last_round, [], 0, start, time.time(), base=base))
        return self.last_round

    def cut_off_round(self, round_number: int) -> None:
        start = time.time()
        if self._run_until_answered("round", "cutoff", round_number).exit_code == 0:
            self.history.add_record(Cutoff(round_number, start, time.time()))

    def abort_round(self, round_number: int) -> None:
        start = time.time()
        self._run_until_answered("round", "abort", round_number)
        self.history.add_record(Abort(round_number, start, time.time()))

    def show_round(self, round_number: int) -> Observation:
        start = time.time()
        shown = self._run_until_answered("round", "show", round_number).expect_success()
        fields = (shown[name] for name in ("state", "offered", "accepted", "refused"))
        observation = Observation(round_number, *fields, start, time.time(), shown["abort_reason"])
        self.history.add_record(observation)
        return observation

    def wait_for_outcome(self, round_number: int) -> None:
        self._run_until_answered("round", "wait", round_number)

    def wait_for_next_round(self, site: int, after: int) -> int:
        return self._run_until_answered("round", "next", site=site, after=after).expect_success()["round"]

    def get_update_path(self, site: int, update_seed: int) -> Path:
        return self.history.path.with_name(f"update-{update_seed}-{site}.f32")

    @contextlib.contextmanager
    def submit_update(
        self, round_number: int, site: int, update_seed: int, weight: int, until: str, **options: object
    ) -> Iterator[Process]:
        """Yields the running `submit`, then waits for its exit and records it."""
        path = self.get_update_path(site, update_seed)
        generate_vector([update_seed, site], self.element_count).tofile(path)
        start = time.time()
        options = self._declaration | options
        process = self.cluster.start_submit(site, path, round_number, weight=weight, until=until, **options)
        try:
            yield process
            process.wait_for_exit()
        finally:
            result = process.kill()
            answer = (result.exit_code, _get_message(result), start, time.time(), process.get_bytes_sent())
            self.history.add_record(Submit(round_number, site, update_seed, weight, until, *answer))
            path.unlink()

    def fetch_round(
        self, site: int | None, round_number: int | None, dtype: str | None = None, **options: object
    ) -> None:
        output_path = self.cluster.get_output_path(".f32")
        start = time.time()
        result = self.cluster.run_command(
            "fetch", output_path, site=site, round=round_number, dtype=dtype, **options
        )
        end = time.time()
        digest = compute_digest(np.fromfile(output_path, np.uint8)) if output_path.exists() else None
        fetched_round = result.last_line.get("round") if result.exit_code == 0 else None
        answer = (result.exit_code, _get_message(result), start, end)
        self.history.add_record(Fetch(round_number, fetched_round, digest, *answer, dtype))
        shutil.rmtree(output_path.parent)

    def _run_until_answered(self, *arguments: object, **options: object) -> Result:
        return wait_until(
            lambda: self.cluster.run_command(*arguments, **options),
            f"answer to {arguments}",
            lambda result: result.exit_code != EXIT_UNAVAILABLE,
        )
