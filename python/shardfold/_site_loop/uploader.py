"""Submits a site's updates in order on a background thread, each to at most one committed round."""

import re
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict
from typing import Any

from shardfold._sharding import Shards
from shardfold._site_loop.buffers import Buffers
from shardfold._site_loop.feedback import ErrorFeedback
from shardfold._site_loop.rounds import find_round, has_valid_start, is_awaiting_offer, is_lost, list_bases
from shardfold._site_loop.updates import DamagedUpdateError, PendingUpdate, UpdateHeader, UpdateStore
from shardfold._site_loop.worker import WAIT_TIMEOUT_SECONDS, Worker, logger
from shardfold.errors import (
    AbortedError,
    InvalidInputError,
    InvalidValueError,
    LayoutMismatchError,
    MissedRoundError,
    RefusedError,
    ShardfoldError,
    UnchangedUpdateError,
    ValueLimitError,
    build_argument_error,
)
from shardfold.views import Receipt


def decline_round(worker: Worker, round: int) -> None:
    """Does nothing if `round` has already decided the site."""
    with suppress(RefusedError, AbortedError):
        worker.run_on_first_rank("the decline", lambda: worker.client.decline_round(round))


def parse_max_weight(error: ShardfoldError) -> int | None:
    """Only its refusal tells a site its limit."""
    match = re.search(r"max_weight (\d+)", error.message) if error.code == "weight_limit" else None
    return int(match[1]) if match else None


class Uploader:
    """`options` are further arguments of `Client.submit`. `on_change` runs when an update's round changes.

    `saves` has one thread.
    """

    def __init__(
        self,
        worker: Worker,
        store: UpdateStore | None,
        saves: ThreadPoolExecutor,
        feedback: ErrorFeedback,
        last_round: int | None,
        options: dict[str, Any],
        on_change: Callable[[], None],
    ) -> None:
        self._worker = worker
        worker.client._has_copied_values = True
        self._store = store
        self._feedback = feedback
        self._last_round = last_round
        self._options = options
        self._on_change = on_change
        # The site cannot offer to this round or an earlier one.
        self._used_round = 0
        self._committed_round: int | None = None
        self._diverged_serials: set[int] = set()
        self._headers: dict[int, UpdateHeader] = {}
        self._saves = saves
        self._uploads = ThreadPoolExecutor(1, "shardfold-upload")

    def close(self) -> None:
        """Cancels the uploads, and completes the saves."""
        self._worker.cancellation.set()
        self._uploads.shutdown(cancel_futures=True)
        self._saves.shutdown()
        self._feedback.close()

    def restore_updates(self, checkpoint_number: int) -> list[PendingUpdate]:
        """Returns the updates of which every rank has an intact part, and deletes the others.

        The program resumes from `checkpoint_number`, so it repeats the training of a later one's update.
        """
        store, worker = self._store, self._worker
        if store is None:
            return []
        serials = set.intersection(*map(set, worker.run_on_all_ranks("the update list", store.list_serials)))
        loaded: list[PendingUpdate | None] = []

        def load_updates() -> list[dict[str, Any]]:
            loaded[:] = [self._load_update(store, serial) for serial in sorted(serials)]
            return [asdict(update.header) if update else {} for update in loaded]

        updates, headers_by_rank = [], worker.run_on_all_ranks("the restore of updates", load_updates)
        for update, *headers in zip(loaded, *headers_by_rank, strict=True):
            # A kill can leave an earlier round, which has left the update out, in the files of some ranks.
            round = max(header.pop("round", None) or 0 for header in headers)
            weight = min(header.pop("weight", 0) for header in headers)
            is_whole = all(header == headers[0] for header in headers)
            if update and is_whole and not round and update.header.checkpoint_number > checkpoint_number:
                logger.info("Discarding saved update %d: its checkpoint is incomplete", update.header.serial)
            elif update and is_whole:
                update.header.round, update.header.weight = round or None, weight
                updates.append(update)
            elif update:
                logger.warning(
                    "Discarding saved update %d: another rank lacks its part", update.header.serial
                )
        serials = {update.header.serial for update in updates}
        worker.run_on_all_ranks("the deletion of updates", lambda: store.retain_updates(serials))
        return updates

    def _load_update(self, store: UpdateStore, serial: int) -> PendingUpdate | None:
        try:
            update = store.load_update(serial)
        except DamagedUpdateError as error:
            logger.warning("Discarding a saved update: %s", error)
            return None
        client, header = self._worker.client, update.header
        base = find_round(client, header.base)
        if header.site == client.site and base is None and is_lost(client, header.base):
            logger.warning("Discarding saved update %d: the cluster lost round %d", serial, header.base)
            return None
        if (header.site, header.base_opened_at_ms) != (client.site, base and base["opened_at_ms"]):
            raise build_argument_error(
                f"{store.directory} has an update of another site or cluster (site {header.site}, "
                f"base {header.base}); delete it or pass another state_directory"
            )
        return update

    def has_diverged(self, header: UpdateHeader) -> bool:
        """Returns whether the update, or one that it was trained on top of, is above a value limit."""
        return any(serial in self._diverged_serials for serial in (header.serial, *header.parent_serials))

    def start_upload(
        self,
        update: PendingUpdate,
        reference: Shards | None = None,
        *,
        is_saved: bool = False,
        before_offer: "Callable[[Future[None]], None] | None" = None,
    ) -> "Future[Receipt | None]":
        """The result is None if no round includes the update. `before_offer` runs here, with the save."""
        store = self._store
        self._headers[update.header.serial] = update.header

        def save_update() -> None:
            if store is None or is_saved:
                return
            if not self.has_diverged(update.header):
                store.save_update(update)
            elif update.tensors.file is None:  # The next iteration needs its memory.
                update.tensors = store.pool.copy_buffers(update.tensors)

        saving = self._saves.submit(save_update)
        if before_offer:
            before_offer(saving)

        def run_upload() -> Receipt | None:
            self._worker.run_on_all_ranks("the save of an update", saving.result)
            try:
                receipt = self._submit_until_decided(update, reference, is_saved)
            except UnchangedUpdateError as error:
                self._delete_update(update.header)
                if not is_saved:
                    error.add_note("SiteLoop has discarded the update. It takes allow_unchanged=True too.")
                    raise
                # The program can have been corrected since. If not, its next update raises the error.
                logger.warning("Discarding saved update %d: %s", update.header.serial, error)
                return None
            except ShardfoldError as error:
                if error.code == "weight_limit" and update.header.checkpoint_number and store:
                    update.header.round = None
                    store.save_header(update.header)
                    error.add_note(
                        "After this weight_limit, restart with a lower weight=. The update stays with its "
                        "checkpoint, and is then offered with the highest weight that the site may have."
                    )
                # A restart would otherwise fail on the same update.
                elif (
                    isinstance(error, InvalidValueError | LayoutMismatchError) or error.code == "weight_limit"
                ):
                    self._delete_update(update.header)
                raise
            self._delete_update(update.header)
            if receipt:
                self._committed_round = receipt["round"]
                self._feedback.delete_earlier_files(receipt["round"])
            return receipt

        future = self._uploads.submit(run_upload)
        future.add_done_callback(lambda _: self._on_change())
        return future

    def _record_divergence(self, serial: int) -> None:
        """Deletes the files of the update's descendants first, or a restart would offer them."""
        self._diverged_serials.add(serial)
        descendants = []
        for header in list(self._headers.values()):
            if header.serial > serial and self.has_diverged(header):
                self._diverged_serials.add(header.serial)
                descendants.append(header)
        for header in reversed(descendants):
            self._saves.submit(self._delete_update, header).result()

    def _exceeds_limit(self, update: PendingUpdate) -> bool:
        """A round compares only an offer with the limits, and only one that is in time."""
        worker = self._worker
        try:
            worker.run_on_all_ranks(
                "the check of the limits",
                lambda: worker.client._check_value_limits(update.tensors, update.header.base, worker.group),
            )
        except (ValueLimitError, InvalidValueError):
            return True
        except LayoutMismatchError:  # A restore has given the number of the base to another model.
            pass
        return False

    def _discard_residual(self, update: PendingUpdate, round: int, cause: str) -> bool:
        """Discards it if it can be why `round` has left the update out. Returns whether to offer again.

        A drop by the round's median does not tell whether the delta alone would pass.
        """
        worker = self._worker
        if not self._feedback.has_added_residual or self._exceeds_limit(update):
            return False
        logger.warning("Discarding the residual, with which the update is above a limit: %s", cause)
        self._feedback.discard_residual(round)
        return worker.run_on_first_rank(
            "the refusal", lambda: is_awaiting_offer(worker.client.get_round(round))
        )

    def _delete_update(self, header: UpdateHeader) -> None:
        self._headers.pop(header.serial, None)
        if self._store:
            self._store.delete_update(header.serial)

    def _select_round(self, header: UpdateHeader) -> int | str:
        """Returns the open round that accepts the update, or the reason why none will."""
        client = self._worker.client
        last_round_reason = f"last_round={self._last_round} takes no further offer"
        while True:
            if self._last_round is not None:
                last_view = find_round(client, self._last_round)
                if last_view and not is_awaiting_offer(last_view):
                    return last_round_reason
            view = client.wait_for_next_round(self._used_round, timeout=WAIT_TIMEOUT_SECONDS)
            if self._last_round is not None and view["round"] > self._last_round:
                return last_round_reason
            if is_awaiting_offer(view):
                break
            self._used_round = view["round"]
        bases = list_bases(client, view)
        if header.base not in bases or header.kind != view["updates"]:
            return f"round {view['round']} takes {view['updates']} from the rounds {bases}"
        base = find_round(client, header.base)
        if base is None or base["opened_at_ms"] != header.base_opened_at_ms:
            return "a restore of the cluster has discarded that round"
        if not has_valid_start(client, header, view["round"], bases):
            return "they continue a delta that a rollback has discarded"
        return view["round"]

    def _submit_until_decided(
        self, update: PendingUpdate, reference: Shards | None, is_saved: bool
    ) -> Receipt | None:
        worker, store, header = self._worker, self._store, update.header
        # After a refusal that a site can repeat, several saved updates can have one round.
        if header.round and header.round == self._committed_round:
            header.round = None
        while True:
            if header.round is None and self.has_diverged(header):
                self._diverged_serials.add(header.serial)
                cause = "they continue a delta that was above a limit"
                break
            selection = header.round or worker.run_on_first_rank(
                "the round selection", lambda: self._select_round(header)
            )
            if isinstance(selection, str):
                cause = selection
                if header.kind == "deltas" and self._exceeds_limit(update):
                    self._record_divergence(header.serial)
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
                # The program cannot pass a lower weight for the update of an earlier run.
                if is_saved and (max_weight := parse_max_weight(error) or header.weight) < header.weight:
                    logger.warning(
                        "Offering saved update %d with weight %d: %s", header.serial, max_weight, cause
                    )
                    header.weight = max_weight
                    continue
                if error.code == "value_limit" and self._discard_residual(update, selection, cause):
                    continue
                if error.code == "value_limit":
                    self._record_divergence(header.serial)
                if error.code in ("value_limit", "conflict", "expired", "not_found"):
                    decline_round(worker, selection)
                    break
                if error.code == "small_cohort":
                    decline_round(worker, selection)
                if not isinstance(error, MissedRoundError | AbortedError) and error.code != "declined":
                    raise
            logger.warning(
                "Round %d does not include the update from round %d: %s", selection, header.base, cause
            )
            self._used_round, header.round = selection, None
            self._on_change()
        logger.warning(
            "Discarding the %s that were trained from round %d: %s", header.kind, header.base, cause
        )
        return None

    def _submit_update(self, update: PendingUpdate, round: int, reference: Shards | None) -> Receipt | None:
        worker, header = self._worker, update.header
        tensors, buffers = self._feedback.add_residual(update, round)
        copies = [update.tensors] if buffers is update.tensors else [update.tensors, buffers]

        def submit_tensors() -> Receipt | None:
            """Each call of `submit` takes its digest from the files as they are by then."""
            if not all(
                worker.run_on_all_ranks("the check of an update", lambda: all(map(Buffers.is_intact, copies)))
            ):
                return None
            return worker.client.submit(
                tensors,
                round,
                weight=header.weight,
                base=header.base,
                updates=header.kind,
                metrics=header.metrics,
                reference=reference,
                group=worker.group,
                **self._options,
            )

        try:
            receipt = worker.run_on_all_ranks(f"the upload to round {round}", submit_tensors)[worker.rank]
        except (RefusedError, AbortedError, InvalidInputError):
            self._feedback.discard_offer()
            raise
        if receipt is None:
            self._feedback.discard_offer()
            logger.warning(
                "Discarding the update from round %d: its file in state_directory is damaged", header.base
            )
            return None
        self._feedback.record_commit()
        return receipt
