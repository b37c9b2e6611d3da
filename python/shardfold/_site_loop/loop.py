"""The training thread's side of the site loop."""

from collections import deque
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self, TypeAlias, Union

from shardfold._arguments import Rate, convert_weight
from shardfold._progress import ProgressOption
from shardfold._sharding import Shards, find_group, select_shards
from shardfold._site_loop.downloader import Base, Downloader
from shardfold._site_loop.model import LocalModel, list_model_tensors
from shardfold._site_loop.rounds import (
    check_result_kind,
    find_newest_round,
    forecast_round,
    is_live,
    list_bases,
)
from shardfold._site_loop.updates import PendingUpdate, UpdateHeader, UpdateStore
from shardfold._site_loop.uploader import Uploader, decline_round
from shardfold._site_loop.worker import WAIT_TIMEOUT_SECONDS, Cancelled, Worker, logger
from shardfold._tensors import FilePath, Tensors
from shardfold._ties import check_ties
from shardfold.client import Client
from shardfold.errors import AbortedError, LayoutMismatchError, build_argument_error
from shardfold.views import ModelDescription, Receipt, UpdateKind

if TYPE_CHECKING:
    import torch
    from torch.distributed import ProcessGroup

SiteModel: TypeAlias = Union["torch.nn.Module", Tensors, Callable[[], Tensors]]
Action: TypeAlias = tuple[Literal["finish_upload", "finish_download", "download", "train", "stop"], Any]


class SiteLoop:
    """Takes part in every round that invites a site, and transfers in the background while the site trains.

        with shardfold.SiteLoop(client, model, state_directory="state") as loop:
            for base in loop:
                loop.submit(weight=train_model(model))

    Each iteration loads the committed round `base` into `model`, which is a module, tensors, or a function
    that returns tensors. It starts as soon as `max_staleness` of the rounds lets its update be accepted.
    The loop ends after `last_round`. Leaving the block without an exception waits for the uploads.

    `state_directory` keeps each update until its outcome is known, so that a restarted site resumes it.
    `resize` gets the cluster's model when `model` does not match it, and changes `model` or returns another.
    `apply_pending` adds the site's own deltas that `base` does not include yet to the loaded values.
    Other arguments are those of `Client.fetch_into`. With DTensors or a `group`, every rank runs the loop.
    """

    def __init__(
        self,
        client: Client,
        model: SiteModel,
        *,
        state_directory: FilePath | None = None,
        last_round: int | None = None,
        resize: Callable[[ModelDescription], SiteModel | None] | None = None,
        apply_pending: bool = True,
        skip_frozen: bool = False,
        tied: Mapping[str, str] | None = None,
        max_rate: Rate | None = None,
        progress: ProgressOption = False,
        group: "ProcessGroup | None" = None,
    ) -> None:
        if client.site is None:
            raise build_argument_error(f"{client.profile} is an operator's profile; SiteLoop needs a site's")
        self.model = model
        self.receipts: list[Receipt] = []
        """One for each update that the loop has seen committed."""
        self._client, self._site = client, client.site
        self._state_directory = state_directory
        self._last_round = last_round
        self._resize = resize
        self._apply_pending = apply_pending
        self._skip_frozen = skip_frozen
        self._tied = dict(tied or {})
        self._transfer_options = {"max_rate": max_rate, "progress": progress}
        self._group = find_group(list_model_tensors(model)) if group is None else group
        self._cleanup: ExitStack | None = None

    def __enter__(self) -> Self:
        self._base: Base | None = None
        # The highest round that was downloaded, and the highest that is known to exist.
        self._downloaded_round = self._known_round = 0
        self._uploads: deque[tuple[PendingUpdate, Future[Receipt | None]]] = deque()
        self._committed_updates: list[PendingUpdate] = []
        # While an iteration has not submitted: its kind of update, and the deltas added to its base.
        self._iteration: tuple[UpdateKind, list[Shards]] | None = None
        self._worker = Worker(self._client, self._group, "loop")
        # Each change in a transfer cancels the current wait of this worker.
        self._waiter = Worker(self._client, None, "wait")
        if self._worker.exchange:
            self._worker.exchange.share_credentials()  # It uses the group, which other threads must not.
        options, on_change = self._transfer_options, self._waiter.cancellation.set
        with ExitStack() as cleanup:
            worker = Worker(self._client, self._group, "upload")
            self._uploader = Uploader(worker, self._open_store(cleanup), self._last_round, options, on_change)
            cleanup.callback(self._uploader.close)
            for update in self._uploader.restore_updates():
                logger.info("Resuming the update that was trained from round %d", update.header.base)
                self._uploads.append((update, self._uploader.start_upload(update, is_saved=True)))
            self._serial = max((update.header.serial for update, _ in self._uploads), default=0)
            worker = Worker(self._client, self._group, "download")
            self._downloader = Downloader(worker, self._tied, self._skip_frozen, options, on_change)
            cleanup.callback(self._downloader.close)
            self._start_download()
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(self, exception_class: object, *_exception: object) -> None:
        cleanup, self._cleanup, self._iteration = self._cleanup, None, None
        with cleanup or ExitStack():
            while self._uploads and exception_class is None:
                self._finish_upload()

    def __iter__(self) -> Iterator[int]:
        if self._cleanup is None:
            raise build_argument_error("iterate over a SiteLoop inside its `with` block")
        while self._cleanup:
            match self._worker.run_on_first_rank("the wait for a round", self._wait_for_action):
                case "finish_upload", _:
                    self._finish_upload()
                case "finish_download", _:
                    self._finish_download()
                case "download", round:
                    self._downloader.cancel_download()
                    self._worker.run_on_all_ranks("the cancellation of a download", lambda: None)
                    self._start_download(round)
                case "train", (kind, open_round):
                    yield self._load_base(kind)
                    if self._iteration and open_round:
                        decline_round(self._worker, open_round)
                    self._iteration = None
                case _:
                    return

    def submit(self, weight: int = 1) -> None:
        """Copies the model's weights or delta, whichever the rounds take, and uploads that in the background.

        An iteration that does not call this declines its round.
        """
        if self._iteration is None or self._base is None:
            raise build_argument_error("call SiteLoop.submit at most once in each iteration")
        weight, *other_weights = self._worker.run_on_all_ranks("submit", lambda: convert_weight(weight))
        if set(other_weights) - {weight}:
            message = (
                f"the ranks passed the weights {[weight, *other_weights]}; pass the site's on every rank"
            )
            raise build_argument_error(message)
        base, (kind, deltas) = self._base, self._iteration
        tensors = self._match_model(base).build_update(base.tensors, deltas, kind == "deltas")
        self._serial, self._iteration = self._serial + 1, None
        origin = base.description["origin"]
        header = UpdateHeader(self._serial, self._site, weight, kind, base.round, base.opened_at_ms, origin)
        update = PendingUpdate(header, tensors)
        reference = base.tensors if kind == "weights" and self._group is None else None
        self._uploads.append((update, self._uploader.start_upload(update, reference)))

    def _select_shards(self) -> Shards:
        return select_shards(list_model_tensors(self.model))

    def _match_model(self, base: Base) -> LocalModel:
        return LocalModel(self._select_shards(), base.description, self._tied)

    def _open_store(self, cleanup: ExitStack) -> UpdateStore | None:
        stores = []

        def open_directory() -> None:
            if self._state_directory is not None:
                name = f"rank-{self._worker.rank}-of-{self._worker.rank_count}"
                stores.append(UpdateStore(Path(self._state_directory, name).absolute()))
                cleanup.callback(stores[0].close)

        self._worker.run_on_all_ranks("the opening of state_directory", open_directory)
        return stores[0] if stores else None

    def _wait_for_action(self) -> Action:
        """Runs on rank 0, so that all ranks act alike. Raises `TimeoutError` to be called again."""
        self._waiter.cancellation.clear()
        if self._uploads and self._uploads[0][1].done():
            return "finish_upload", None
        if self._downloader.future.done():
            return "finish_download", None
        if self._base is not None:
            # An update that moves on after this line only makes the forecast later than necessary.
            pending_rounds = [update.header.round for update, _ in self._uploads]
            known_round = max(self._known_round, self._downloaded_round, *filter(None, pending_rounds))
            newest = find_newest_round(self._client, known_round)
            self._known_round = newest["round"]
            round, bases = forecast_round(newest, list_bases(self._client, newest), pending_rounds)
            if self._last_round is not None and round > self._last_round:
                if not self._uploads:
                    return "stop", None
            elif self._base.round in bases:
                check_result_kind(newest)
                check_result_kind(self._client.get_round(self._base.round))
                return "train", (newest["updates"], round if round == newest["round"] else None)
            elif bases and bases[0] <= self._downloaded_round and bases[0] != self._requested_round:
                return "download", bases[0]
            elif not bases and not self._uploads:
                with suppress(Cancelled, AbortedError):
                    client = self._waiter.client
                    wait_for_change = client.wait_for_round if is_live(newest) else client.wait_for_next_round
                    self._known_round = wait_for_change(newest["round"], timeout=WAIT_TIMEOUT_SECONDS)[
                        "round"
                    ]
                raise TimeoutError
        self._waiter.cancellation.wait(WAIT_TIMEOUT_SECONDS)
        raise TimeoutError

    def _finish_upload(self) -> None:
        update, future = self._uploads.popleft()
        if receipt := future.result():
            logger.info("Round %d includes the update from round %d", receipt["round"], update.header.base)
            self.receipts.append(receipt)
            if (
                self._apply_pending
                and update.header.kind == "deltas"
                and receipt["round"] > self._downloaded_round
            ):
                self._committed_updates.append(update)

    def _start_download(self, round: int | None = None) -> None:
        """Downloads `round`, or else the latest round once it is a new one."""
        self._requested_round = round
        after = self._downloaded_round if round is None else None
        self._downloader.start_download(self._select_shards(), self._base, round=round, after=after)

    def _wait_for_download(self) -> Base:
        """Resizes the model at most once for each model of the cluster."""
        resized_origin = None
        while True:
            try:
                return self._downloader.future.result()
            except LayoutMismatchError as error:
                description = self._downloader.description
                self._check_ties(description)
                if self._resize is None or description["origin"] == resized_origin:
                    error.add_note(
                        "SiteLoop follows a new layout if its resize= function adapts the model to it."
                    )
                    raise
            logger.info("Resizing the model to that of round %d", description["origin"])
            resized_model, resized_origin = self._resize(description), description["origin"]
            self.model, self._base = self.model if resized_model is None else resized_model, None
            self._start_download(self._requested_round)

    def _check_ties(self, description: ModelDescription) -> None:
        if self._tied:
            names = self._worker.run_on_all_ranks("the name exchange", lambda: list(self._select_shards()))
            check_ties(self._tied, set(chain(*names)), description)

    def _finish_download(self) -> None:
        base = self._wait_for_download()
        if self._base is None:
            self._check_ties(base.description)
        frozen_names = base.tensors.keys() & {spec["name"] for spec in base.description["frozen"]}
        if frozen_names:
            self._match_model(base).load_values(
                Shards({name: base.tensors.pop(name) for name in frozen_names}, {})
            )
        self._base, self._downloaded_round = base, max(self._downloaded_round, base.round)
        self._committed_updates = [
            update
            for update in self._committed_updates
            if (update.header.round or 0) > self._downloaded_round
        ]
        self._start_download()

    def _load_base(self, kind: UpdateKind) -> int:
        base = self._base
        assert base is not None
        updates = [*self._committed_updates, *(update for update, _ in self._uploads)]
        # A restored update can have another sharding. Replicas stay equal only if all ranks leave it out.
        flags_by_rank = self._worker.run_on_all_ranks(
            "the selection of deltas",
            lambda: [
                self._apply_pending
                and kind == update.header.kind == "deltas"
                and (update.header.round or base.round + 1) > base.round
                and update.header.model_origin == base.description["origin"]
                and (update.tensors.keys(), update.tensors.parts) == (base.tensors.keys(), base.tensors.parts)
                for update in updates
            ],
        )
        deltas = [
            update.tensors for update, *flags in zip(updates, *flags_by_rank, strict=True) if all(flags)
        ]
        self._match_model(base).load_values(base.tensors, deltas)
        self._iteration = kind, deltas
        return base.round
