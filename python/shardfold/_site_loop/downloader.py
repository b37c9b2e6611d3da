"""Downloads one round at a time into new buffers, on a background thread."""

import json
from collections.abc import Callable, Container, Mapping
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any, NamedTuple

from shardfold._sharding import Shards
from shardfold._site_loop.buffers import BufferPool, Buffers
from shardfold._site_loop.copies import (
    append_copies,
    describe_positions,
    find_resharded_copies,
    separate_copies,
)
from shardfold._site_loop.model import LocalModel
from shardfold._site_loop.worker import MAX_RETRY_DELAY_SECONDS, Worker
from shardfold._tensors import check_skipped_memory, check_tied_views
from shardfold.errors import RefusedError
from shardfold.views import ModelDescription


class Base(NamedTuple):
    """This rank's part of a committed round. Its buffers never change."""

    round: int
    opened_at_ms: int
    description: ModelDescription
    tensors: Shards
    local_description: ModelDescription
    """Also has the tied copies that are sharded otherwise than their stored tensor."""
    buffers: Buffers
    """Those of `tensors` that are not frozen, with their checksum if they are in a file."""


class Downloader:
    """`options` are the `max_rate` and `progress` of a download."""

    future: "Future[Base]"
    has_found_round: bool
    round: int | None
    """That of the last download, once it is known."""
    description: ModelDescription
    """The model of the last download, also if that failed."""

    def __init__(
        self,
        worker: Worker,
        pool: BufferPool,
        tied: Mapping[str, str],
        skip_frozen: bool,
        first_digest: str | None,
        last_round: int | None,
        options: dict[str, Any],
        on_change: Callable[[], None],
    ) -> None:
        self._worker = worker
        self._pool = pool
        self._tied = tied
        self._skip_frozen = skip_frozen
        self.first_digest = first_digest
        """Identifies the frozen tensors that the site has loaded itself."""
        self.has_model_changed = False
        self.rounded_names: Container[str] = ()
        """An argument of `LocalModel`."""
        self._last_round = last_round
        self._options = options
        self._on_change = on_change
        self._executor = ThreadPoolExecutor(1, "shardfold-download")

    def close(self) -> None:
        self._worker.cancellation.set()
        self._executor.shutdown()
        self.future = Future()  # The last one refers to buffers.

    def record_resize(self) -> None:
        self.has_model_changed = True

    def cancel_download(self) -> None:
        self._worker.cancellation.set()
        wait([self.future])
        self._worker.cancellation.clear()

    def start_download(
        self, shards: Shards, previous: Base | None, *, round: int | None = None, after: int | None = None
    ) -> None:
        """The result has the frozen tensors only if its model is not that of `previous`."""
        results: list[Base] = []
        self.has_found_round, self.round = False, round

        def download_once() -> None:
            try:
                results[:] = [self._download_round(shards, previous, round, after)]
            except RefusedError as error:
                # Retention deleted the round, so there is a later one.
                error.retryable |= error.code == "expired" and round is None
                raise

        def run_download() -> Base:
            self._worker.run_on_all_ranks("the start of a download", lambda: None)
            self._worker.run_on_all_ranks("the download", download_once)
            return results[0]

        self.future = self._executor.submit(run_download)
        self.future.add_done_callback(lambda _: self._on_change())

    def _download_round(
        self, shards: Shards, previous: Base | None, round: int | None, after: int | None
    ) -> Base:
        client, group = self._worker.client, self._worker.group
        with client._start_collective(shards, group) as collective:
            result = client._find_common_result(collective, round, after, None)
        if round is None and self._last_round is not None and result.round > self._last_round:
            # The loop needs no such round, and its model can be another. A restore can remove it again.
            self._worker.cancellation.wait(MAX_RETRY_DELAY_SECONDS)
            raise TimeoutError
        self.has_found_round, self.round = True, result.round
        description = self.description = client.describe_model(result.round)
        is_new_model = previous is None or previous.description["origin"] != description["origin"]
        has_frozen = is_new_model and not self._may_skip_frozen(
            shards, description, result.compute_frozen_digest()
        )
        result = result if has_frozen else result.skip_frozen_tensors()
        copies = self._find_resharded_copies(shards, {**description["tied"], **self._tied})
        result, local_description = result.add_ties(copies), separate_copies(description, copies)
        model = LocalModel(shards, local_description, self._tied, self.rounded_names)
        specs = append_copies(json.loads(result.encode_tensor_specs()), copies)
        updated, frozen = model.allocate_buffers(
            self._pool, specs, has_frozen, may_round_frozen=self._skip_frozen
        )
        buffers = Shards({**updated, **frozen}, model.parts)
        targets = Shards(buffers, buffers.parts)
        # What a download reads from its target is its reference.
        for name, view in previous.tensors.items() if previous else ():
            if name in buffers and view._replace(storage=buffers[name].storage) == buffers[name]:
                targets[name] = buffers[name]._replace(reference=view.storage)

        def check_tensors() -> None:
            model.check_precision()
            check_tied_views(shards, lambda: {**description["tied"], **self._tied})
            model.check_frozen_shapes()
            if self._skip_frozen:
                check_skipped_memory(shards, description)

        with client._start_collective(targets, group) as collective:
            if collective:
                collective.exchange.gather_results("the check of the tensors", check_tensors)
            else:
                check_tensors()
            with updated.record_checksum():
                client._write_result(result, targets, collective, **self._options)
        opened_at_ms = client.get_round(result.round)["opened_at_ms"]
        return Base(result.round, opened_at_ms, description, buffers, local_description, updated)

    def _may_skip_frozen(self, shards: Shards, description: ModelDescription, frozen_digest: str) -> bool:
        """The site has loaded itself only the frozen tensors with which the loop started."""
        frozen_names = {spec["name"] for spec in description["frozen"]}
        ties = sorted(tie for tie in description["tied"].items() if tie[1] in frozen_names)
        frozen_digest += json.dumps(ties) if ties else ""
        if self.first_digest is None:
            self.first_digest = frozen_digest
        self.has_model_changed |= frozen_digest != self.first_digest
        if not self._skip_frozen or not self.has_model_changed:
            return self._skip_frozen
        has_frozen = LocalModel(shards, description, self._tied).has_frozen_tensors
        with self._worker.client._start_collective(shards, self._worker.group) as collective:
            if collective is None:
                return not has_frozen()
            return not any(collective.exchange.gather_results("the search for frozen tensors", has_frozen))

    def _find_resharded_copies(self, shards: Shards, tied: Mapping[str, str]) -> dict[str, str]:
        with self._worker.client._start_collective(shards, self._worker.group) as collective:
            if collective is None or not tied:
                return {}
            positions = collective.exchange.gather_results(
                "the tie check", lambda: describe_positions(shards, tied)
            )
        return find_resharded_copies(positions, tied)
