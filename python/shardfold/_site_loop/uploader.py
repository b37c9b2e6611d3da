"""Submits a site's updates in order on a background thread, each to at most one committed round."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Any

from shardfold._sharding import Shards
from shardfold._site_loop.rounds import find_round, is_awaiting_offer, list_bases
from shardfold._site_loop.updates import PendingUpdate, UpdateHeader, UpdateStore
from shardfold._site_loop.worker import WAIT_TIMEOUT_SECONDS, Worker, logger
from shardfold.errors import (
    AbortedError,
    InvalidValueError,
    LayoutMismatchError,
    MissedRoundError,
    RefusedError,
    ShardfoldError,
    build_argument_error,
)
from shardfold.views import Receipt


def decline_round(worker: Worker, round: int) -> None:
    """Does nothing if `round` has already decided the site."""
    with suppress(RefusedError, AbortedError):
        worker.run_on_first_rank("the decline", lambda: worker.client.decline_round(round))


class Uploader:
    """`options` are further arguments of `Client.submit`. `on_change` runs when an update's round changes."""

    def __init__(
        self,
        worker: Worker,
        store: UpdateStore | None,
        last_round: int | None,
        options: dict[str, Any],
        on_change: Callable[[], None],
    ) -> None:
        self._worker = worker
        self._store = store
        self._last_round = last_round
        self._options = options
        self._on_change = on_change
        # The site cannot offer to this round or an earlier one.
        self._used_round = 0
        self._saves = ThreadPoolExecutor(1, "shardfold-save")
        self._uploads = ThreadPoolExecutor(1, "shardfold-upload")

    def close(self) -> None:
        """Cancels the uploads, and completes the saves."""
        self._worker.cancellation.set()
        self._uploads.shutdown(cancel_futures=True)
        self._saves.shutdown()

    def restore_updates(self) -> list[PendingUpdate]:
        """Returns the updates that every rank has saved."""
        store, worker = self._store, self._worker
        if store is None:
            return []
        serials = set.intersection(*map(set, worker.run_on_all_ranks("the update list", store.list_serials)))
        updates: list[PendingUpdate] = []

        def load_updates() -> list[int]:
            updates[:] = map(store.load_update, sorted(serials))
            for header in (update.header for update in updates):
                base = find_round(worker.client, header.base)
                if (header.site, header.base_opened_at_ms) != (
                    worker.client.site,
                    base and base["opened_at_ms"],
                ):
                    raise build_argument_error(
                        f"{store.directory} has an update of another site or cluster (site {header.site}, "
                        f"base {header.base}); delete it or pass another state_directory"
                    )
            store.retain_updates(serials)
            return [update.header.round or 0 for update in updates]

        # A kill can leave an earlier round, which has left the update out, in the files of some ranks.
        rounds_by_rank = worker.run_on_all_ranks("the restore of updates", load_updates)
        for index, update in enumerate(updates):
            update.header.round = max(rounds[index] for rounds in rounds_by_rank) or None
        return updates

    def start_upload(
        self, update: PendingUpdate, reference: Shards | None = None, *, is_saved: bool = False
    ) -> "Future[Receipt | None]":
        """The result is None if no round includes the update."""
        store = self._store
        saving = self._saves.submit(lambda: store.save_update(update) if store and not is_saved else None)

        def run_upload() -> Receipt | None:
            self._worker.run_on_all_ranks("the save of an update", saving.result)
            try:
                receipt = self._submit_until_decided(update, reference)
            except ShardfoldError as error:
                # A restart would otherwise fail on the same update.
                if isinstance(error, InvalidValueError | LayoutMismatchError) or error.code == "weight_limit":
                    self._delete_update(update.header)
                raise
            self._delete_update(update.header)
            return receipt

        future = self._uploads.submit(run_upload)
        future.add_done_callback(lambda _: self._on_change())
        return future

    def _delete_update(self, header: UpdateHeader) -> None:
        if self._store:
            self._store.delete_update(header.serial)

    def _select_round(self, header: UpdateHeader) -> int | str:
        """Returns the open round that accepts the update, or the reason why none will."""
        client = self._worker.client
        while True:
            if self._last_round is not None:
                last_view = find_round(client, self._last_round)
                if last_view and not is_awaiting_offer(last_view):
                    return f"last_round={self._last_round} takes no further offer"
            view = client.wait_for_next_round(self._used_round, timeout=WAIT_TIMEOUT_SECONDS)
            if is_awaiting_offer(view) and (self._last_round is None or view["round"] <= self._last_round):
                break
            self._used_round = view["round"]
        bases = list_bases(client, view)
        if header.base not in bases or header.kind != view["updates"]:
            return f"round {view['round']} takes {view['updates']} from the rounds {bases}"
        return view["round"]

    def _submit_until_decided(self, update: PendingUpdate, reference: Shards | None) -> Receipt | None:
        worker, store, header = self._worker, self._store, update.header
        while True:
            selection = header.round or worker.run_on_first_rank(
                "the round selection", lambda: self._select_round(header)
            )
            if isinstance(selection, str):
                cause = selection
                break
            header.round = selection
            self._on_change()
            worker.run_on_all_ranks(
                "the save of a round", lambda: store.save_header(header) if store else None
            )
            try:
                return self._submit_update(update, selection, reference)
            except (RefusedError, AbortedError) as error:
                cause = str(error)
                if error.code in ("value_limit", "conflict", "expired"):
                    decline_round(worker, selection)
                    break
                if not isinstance(error, MissedRoundError | AbortedError) and error.code != "declined":
                    raise
            logger.warning(
                "Round %d does not include the update from round %d: %s", selection, header.base, cause
            )
            self._used_round, header.round = selection, None
        logger.warning(
            "Discarding the %s that were trained from round %d: %s", header.kind, header.base, cause
        )
        header.round = None
        return None

    def _submit_update(self, update: PendingUpdate, round: int, reference: Shards | None) -> Receipt:
        worker, header = self._worker, update.header

        def submit_tensors() -> Receipt:
            return worker.client.submit(
                update.tensors,
                round,
                weight=header.weight,
                base=header.base,
                updates=header.kind,
                reference=reference,
                group=worker.group,
                **self._options,
            )

        return worker.run_on_all_ranks(f"the upload to round {round}", submit_tensors)[worker.rank]
