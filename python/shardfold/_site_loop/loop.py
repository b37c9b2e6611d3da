"""The training thread's side of the site loop."""

import secrets
import sys
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self, TypeAlias, Union

from shardfold._arguments import Rate, convert_globs, convert_weight
from shardfold._metrics import Metrics, convert_metrics
from shardfold._progress import ProgressOption
from shardfold._ranks import Collective
from shardfold._sharding import Shards, select_shards
from shardfold._site_loop.buffers import BufferPool, Buffers, check_buffers
from shardfold._site_loop.checkpoints import Checkpoints
from shardfold._site_loop.copies import (
    check_tied_copies,
    describe_positions,
    find_resharded_copies,
    separate_copies,
)
from shardfold._site_loop.downloader import Base, Downloader
from shardfold._site_loop.feedback import ErrorFeedback
from shardfold._site_loop.frozen import FrozenTensors
from shardfold._site_loop.masters import (
    MasterWeights,
    search_partitions,
    select_master_names,
    select_untrained_names,
)
from shardfold._site_loop.model import LocalModel, omit_statistics
from shardfold._site_loop.resharding import Resharder
from shardfold._site_loop.rounds import (
    check_result_kind,
    find_last_result,
    find_newest_round,
    find_round,
    forecast_round,
    has_later_result,
    has_valid_start,
    is_awaiting_offer,
    is_downloadable,
    is_live,
    list_bases,
)
from shardfold._site_loop.sources import (
    describe_adapter_remedy,
    find_site_group,
    list_local_names,
    list_model_tensors,
    list_source_tensors,
    list_sources,
    load_state_dict,
)
from shardfold._site_loop.staging import UpdateBuilder
from shardfold._site_loop.training import TrainingCheck
from shardfold._site_loop.updates import (
    FROZEN_DIGEST_NAME,
    REPLACED_DIGEST,
    PendingUpdate,
    UpdateHeader,
    UpdateStore,
)
from shardfold._site_loop.uploader import Uploader
from shardfold._site_loop.worker import (
    MAX_RETRY_DELAY_SECONDS,
    WAIT_TIMEOUT_SECONDS,
    Cancelled,
    Worker,
    logger,
)
from shardfold._state_dicts import reshard_fsdp2_modules
from shardfold._tensors import FilePath, Tensors, is_instance
from shardfold._ties import check_ties, index_specs
from shardfold.client import Client
from shardfold.errors import (
    AbortedError,
    LayoutMismatchError,
    RefusedError,
    UnavailableError,
    build_argument_error,
)
from shardfold.views import ModelDescription, Receipt, RoundView, UpdateKind

if TYPE_CHECKING:
    import torch
    from torch.distributed import ProcessGroup

SiteModel: TypeAlias = Union["torch.nn.Module", Tensors, Callable[[], Tensors]]
Action: TypeAlias = tuple[
    Literal["finish_upload", "finish_download", "download", "reload", "train", "stop"], Any
]


class SiteLoop:
    """Takes part in every round that invites a site, and transfers in the background while the site trains.

        with shardfold.SiteLoop(client, model, state_directory="state") as loop:
            for base in loop:
                loop.submit(weight=train_model(model))

    Each iteration loads the committed round `base` into `model`, which is a module, tensors, or a function
    that returns tensors. It starts as soon as `max_staleness` of the rounds lets its update be accepted.
    The loop ends after `last_round`. Leaving the block without an exception waits for the uploads.

    `state_directory` keeps each update until its outcome is known, so that a restarted site resumes it.
    The loop then keeps its copies of the model there, and with staleness one in memory, unless `low_memory`.
    `error_feedback` adds what a narrow round's rounding has removed from a delta to the next one.
    `resize` gets the cluster's model when `model` does not match it, and changes `model` or returns another.
    `apply_pending` adds the site's own deltas that `base` does not include yet to the loaded values.
    `allow_unchanged` submits tensors that the iteration did not change, which are otherwise refused.
    `allow_stale_optimizer` accepts an optimizer that keeps a copy of the weights from before a load.
    `min_cohort` declines each round whose `min_sites` is lower. `Client.submit` gets it and `allow_copied`.
    Other arguments are those of `Client.fetch_into`. With DTensors or a `group`, every rank runs the loop.
    """

    def __init__(
        self,
        client: Client,
        model: SiteModel,
        *,
        state_directory: FilePath | None = None,
        # With staleness, it saves a copy of the shard. It is off because training then pauses for the
        # disk: turn it on if host memory cannot hold that copy. See journal/site-memory.md.
        low_memory: bool = False,
        error_feedback: bool = True,
        last_round: int | None = None,
        resize: Callable[[ModelDescription], SiteModel | None] | None = None,
        apply_pending: bool = True,
        allow_unchanged: bool = False,
        allow_stale_optimizer: bool = False,
        min_cohort: int | None = None,
        allow_copied: str | Iterable[str] = (),
        skip_frozen: bool = False,
        tied: Mapping[str, str] | None = None,
        max_rate: Rate | None = None,
        progress: ProgressOption = False,
        group: "ProcessGroup | None" = None,
    ) -> None:
        if client.site is None:
            raise build_argument_error(f"{client.profile} is an operator's profile; SiteLoop needs a site's")
        if low_memory and state_directory is None:
            raise build_argument_error("low_memory=True needs a state_directory for the loop's copies")
        if min_cohort is not None and (type(min_cohort) is not int or not 1 <= min_cohort < 2**32):
            raise build_argument_error(f"min_cohort={min_cohort!r}; expected a number of sites from 1")
        self.model = model
        self.receipts: list[Receipt] = []
        """One for each update that the loop has seen committed."""
        self._client, self._site = client, client.site
        self._state_directory = state_directory
        self._low_memory = low_memory
        self._error_feedback = error_feedback
        self._last_round = last_round
        self._resize = resize
        self._apply_pending = apply_pending
        self._allow_unchanged = allow_unchanged
        self._allow_stale_optimizer = allow_stale_optimizer
        self._min_cohort = min_cohort
        self._allow_copied = convert_globs(allow_copied)
        self._skip_frozen = skip_frozen
        self._tied = dict(tied or {})
        self._transfer_options = {"max_rate": max_rate, "progress": progress}
        if group is None and is_instance(model, "torch.distributed.fsdp", "FullyShardedDataParallel"):
            raise build_argument_error("a FullyShardedDataParallel model needs group= with the site's ranks")
        self._source_index, self._masters = 0, MasterWeights()
        self._group = find_site_group(model) if group is None else group
        self._cleanup: ExitStack | None = None

    def __enter__(self) -> Self:
        self._base: Base | None = None
        # The highest round that was downloaded, and the highest that is known to exist.
        self._downloaded_round = self._known_round = 0
        self._uploads: deque[tuple[PendingUpdate, Future[Receipt | None]]] = deque()
        self._committed_updates: list[PendingUpdate] = []
        # While an iteration has not submitted: its kind of update, and the deltas added to its base.
        self._iteration: tuple[UpdateKind, list[PendingUpdate]] | None = None
        # The round of an iteration that has not submitted, until the site has declined it.
        self._unsubmitted_round: int | None = None
        self._may_hold_statistics, self._max_staleness = False, 0
        self._training_check = TrainingCheck(self._allow_stale_optimizer)
        self._resized_origin: int | None = None
        loop_id = self._loop_id = self._agree_on_loop_id()
        self._worker = Worker(self._client, self._group, f"{loop_id}/loop")
        # Each change in a transfer cancels the current wait of this worker.
        self._waiter = Worker(self._client, None, "wait")
        options, on_change = self._transfer_options, self._waiter.cancellation.set
        with ExitStack() as cleanup:
            cleanup.callback(self._training_check.end_iteration)
            worker = Worker(self._client, self._group, f"{loop_id}/upload")
            self._store = self._open_store(cleanup)
            directory = self._state_directory
            self._checkpoints = None if directory is None else Checkpoints(self._worker, directory)
            upload_options = {
                **options,
                "allow_unchanged": self._allow_unchanged,
                "min_cohort": self._min_cohort,
                "allow_copied": self._allow_copied,
            }
            pool = self._store.pool if self._store else BufferPool()
            cleanup.callback(self._release_buffers, pool)
            self._frozen, saves = FrozenTensors(pool), ThreadPoolExecutor(1, "shardfold-save")
            feedback = ErrorFeedback(
                worker,
                self._store,
                pool,
                self._tied,
                is_enabled=self._error_feedback,
                allow_unchanged=self._allow_unchanged,
            )
            self._uploader = Uploader(
                worker, self._store, saves, feedback, self._last_round, upload_options, on_change
            )
            cleanup.callback(self._uploader.close)
            self._builder = UpdateBuilder(pool, saves, may_stage=bool(self._store) and not self._low_memory)
            cleanup.callback(self._builder.close)
            worker = Worker(self._client, self._group, f"{loop_id}/download")
            self._downloader = Downloader(
                worker,
                pool,
                self._tied,
                self._skip_frozen,
                self._read_frozen_digest(),
                self._last_round,
                options,
                on_change,
            )
            cleanup.callback(self._downloader.close)
            for update in self._restore_updates(self._store) if self._store else ():
                logger.info("Resuming the update that was trained from round %d", update.header.base)
                self._uploads.append((update, self._uploader.start_upload(update, is_saved=True)))
            self._serial = max((update.header.serial for update, _ in self._uploads), default=0)
            self._start_download()
            self._cleanup = cleanup.pop_all()
        return self

    def _restore_updates(self, store: UpdateStore) -> list[PendingUpdate]:
        checkpoint_number = self._checkpoints.number if self._checkpoints else 0
        resharder = Resharder(self._worker, store, partial(self._allocate_update, store.pool))
        updates = self._uploader.restore_updates(checkpoint_number)
        for update in updates:
            resharder.reshard_delta(update)
        updates = resharder.adopt_updates(updates, checkpoint_number)
        for update in updates:
            if update.header.kind == "deltas" and (model := self._match_saved_update(update.header)):
                ranges = model.find_shared_ranges()
                update.shared_ranges = [item for item in ranges if item.views.keys() <= update.tensors.keys()]
        return updates

    def _match_saved_update(self, header: UpdateHeader) -> LocalModel | None:
        """Returns None unless the update is this site's, and the ranks have the tensors of its model."""

        def describe_base() -> ModelDescription | None:
            base = find_round(self._client, header.base)
            if (header.site, header.base_opened_at_ms) != (self._site, base and base["opened_at_ms"]):
                return None
            return self._client.describe_model(header.base)

        worker = self._worker
        if (description := worker.run_on_first_rank("the model of a saved update", describe_base)) is None:
            return None
        self._switch_source(description)
        shards = worker.run_locally("the list of tensors", self._select_shards)
        tied = {**description["tied"], **self._tied}
        positions = worker.run_on_all_ranks("the tie check", lambda: describe_positions(shards, tied))
        copies = find_resharded_copies(positions, tied)
        model = worker.run_locally(
            "the model check", lambda: LocalModel(shards, separate_copies(description, copies), self._tied)
        )
        updated = model.select_updated_shards()
        names = worker.run_on_all_ranks(
            "the name exchange", lambda: None if updated is None else list(updated)
        )
        expected_names = {spec["name"] for spec in description["tensors"]}
        return model if None not in names and expected_names <= set(chain(*filter(None, names))) else None

    def _allocate_update(self, pool: BufferPool, header: UpdateHeader) -> Buffers | None:
        model = self._match_saved_update(header)
        if model is None or (shards := model.select_updated_shards()) is None:
            return None
        allocate = partial(pool.allocate_buffers, model.list_update_specs(shards), model.parts)
        return self._worker.run_locally("the allocation of an update", allocate)

    def __exit__(self, exception_class: object, *_exception: object) -> None:
        cleanup, self._cleanup, self._iteration = self._cleanup, None, None
        with cleanup or ExitStack():
            if exception_class is None:
                self._finish_rounds()

    def _finish_rounds(self) -> None:
        while self._uploads:
            self._finish_upload()
        round, self._unsubmitted_round = self._unsubmitted_round, None
        if round and self._worker.rank == 0:
            with suppress(RefusedError, AbortedError, UnavailableError):
                self._client.decline_round(round)

    def _release_buffers(self, pool: BufferPool) -> None:
        self._base, self._committed_updates, self._frozen = None, [], FrozenTensors(pool)
        self._uploads.clear()
        pool.clear_allocations()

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
                    self._cancel_download()
                    self._start_download(round)
                case "reload", _:
                    self._reload_model()
                case "train", (kind, round, serials, ended_round, may_hold_statistics, max_staleness):
                    self._may_hold_statistics, self._max_staleness = may_hold_statistics, max_staleness
                    if base := self._load_base(kind, serials):
                        self._unsubmitted_round, self._ended_round = round, ended_round
                        yield base.round
                    self._iteration = None
                case _:
                    return

    def load_result(self) -> int:
        """Waits until each update has had its round, and loads the newest readable round up to `last_round`.

        Call it after the last iteration, when the model has the site's own weights. It returns the round.
        """
        if self._cleanup is None:
            raise build_argument_error("call SiteLoop.load_result inside its `with` block")
        self._iteration = None
        self._finish_rounds()
        refusals: dict[int, RefusedError] = {}
        while True:
            find_result = partial(self._find_result, refusals)
            round, opened_at_ms = self._worker.run_on_first_rank("the wait for the result", find_result)
            if self._base is None or (self._base.round, self._base.opened_at_ms) != (round, opened_at_ms):
                self._cancel_download()
                self._start_download(round)
                error = self._downloader.future.exception()
                if isinstance(error, RefusedError) and error.code == "not_invited":
                    logger.warning("Looking for a result before round %d: %s", round, error)
                    refusals[round] = error
                self._finish_download()
            elif base := self._load_base("weights", []):
                self._iteration = None
                self._training_check.end_iteration()
                self._builder.end_iteration()
                directory = self._store.directory if self._store else None
                self._worker.run_on_all_ranks(
                    "the check of the base",
                    partial(check_buffers, [base.buffers, self._frozen.buffers], directory),
                )
                return round

    def _find_result(self, refusals: Mapping[int, RefusedError]) -> tuple[int, int]:
        """`refusals` has the rounds that the site may not read. Raises `TimeoutError` to be called again."""
        newest = find_newest_round(self._client, self._known_round)
        if newest and (
            newest["round"] != self._last_round or not is_live(newest) or is_awaiting_offer(newest)
        ):
            if view := find_last_result(self._client, newest["round"], self._last_round, refusals):
                check_result_kind(view)
                return view["round"], view["opened_at_ms"]
            if refusals:
                raise refusals[max(refusals)]
            if self._last_round is not None and newest["round"] > self._last_round:
                message = f"the cluster keeps no result up to last_round={self._last_round} for this site"
                raise RefusedError(f"{message}; pass a later last_round, or none", "expired")
        time.sleep(MAX_RETRY_DELAY_SECONDS)
        raise TimeoutError

    def submit(
        self,
        weight: int = 1,
        *,
        metrics: Metrics | None = None,
        save_checkpoint: Callable[[Path], object] | None = None,
    ) -> None:
        """Copies the model's weights or delta, whichever the rounds take, and uploads that in the background.

        An iteration that does not call this declines its round. The offer has rank 0's `metrics`.
        `save_checkpoint` writes the program's own state, such as its optimizer, into the directory that it
        gets. A restart finds both that and the update, or neither: see `find_checkpoint`.
        """
        if self._iteration is None or self._base is None:
            raise build_argument_error("call SiteLoop.submit at most once in each iteration")
        checkpoints = self._checkpoints if save_checkpoint else None
        if save_checkpoint and not checkpoints:
            raise build_argument_error("save_checkpoint needs a SiteLoop with a state_directory")
        weight, *other_weights = self._worker.run_on_all_ranks("submit", lambda: convert_weight(weight))
        if set(other_weights) - {weight}:
            message = (
                f"the ranks passed the weights {[weight, *other_weights]}; pass the site's on every rank"
            )
            raise build_argument_error(message)
        values = self._worker.run_on_all_ranks("the metrics", lambda: convert_metrics(metrics))[0]
        base, (kind, parents) = self._base, self._iteration
        list_deltas = partial(self._list_deltas, parents)
        check_training = partial(self._check_training, base, list_deltas)
        model = self._worker.run_locally("the check of the training", check_training)
        check_tied_copies(self._worker, model)
        checkpoint_number = checkpoints.write_next(save_checkpoint) if checkpoints and save_checkpoint else 0
        tensors = self._worker.run_locally(
            "the copy of the update",
            lambda: self._builder.build_update(model, base.tensors, list_deltas, kind == "deltas"),
        )
        self._training_check.end_iteration()
        self._serial, self._iteration, self._unsubmitted_round = self._serial + 1, None, None
        origin = base.description["origin"]
        header = UpdateHeader(self._serial, self._site, weight, kind, base.round, base.opened_at_ms, origin)
        header.loop_id, header.parent_serials = self._loop_id, [parent.header.serial for parent in parents]
        header.ended_round, header.metrics = self._ended_round, values
        header.checkpoint_number = checkpoint_number
        header.parent_rounds = [
            update.header.round or 0
            for update in self._committed_updates
            if update.header.serial in header.parent_serials
        ]
        update = PendingUpdate(header, tensors, model.find_shared_ranges() if kind == "deltas" else ())
        reference = base.tensors if kind == "weights" and self._group is None else None
        before_offer = checkpoints.complete_next if checkpoints else None
        self._uploads.append(
            (update, self._uploader.start_upload(update, reference, before_offer=before_offer))
        )

    def _check_training(self, base: Base, list_deltas: Callable[[], list[Shards]]) -> LocalModel:
        """Returns the model's tensors, unless the iteration has evidently not trained them from `base`."""
        if self._masters.names:  # The iteration can have created another engine.
            search_partitions(self.model, list_source_tensors(self._get_source()))
        model = self._match_model(base)
        tensors = model.select_tensors(base.tensors)
        self._training_check.check_master_weights(tensors)
        self._training_check.check_captured_tensors(tensors)
        self._training_check.warn_if_unverified(tensors)
        if "deepspeed" in sys.modules:
            parameters = list_source_tensors(self._get_source())
            local_names = list_local_names(self._get_source(), parameters)
            updated: ModelDescription = {**base.description, "frozen": []}
            self._masters.check_selection(select_master_names(parameters, local_names, updated, self._tied))
            self._masters.check_module(parameters)
            self._masters.restore_precision(
                parameters, lambda name: model.compute_start(name, base.tensors, list_deltas())
            )
        return model

    def _agree_on_loop_id(self) -> str:
        """Returns a random ID, which separates this loop's exchanges and saved updates from any other's."""
        worker = Worker(self._client, self._group, "start")
        if worker.exchange is None:
            return secrets.token_hex(8)
        with worker.exchange.reserve_channel():
            collective = Collective({}, worker.exchange, self._client._get_native().owner_id)
            collective.check_equal_arguments(
                "loop",
                lambda: (
                    f"skip_frozen={self._skip_frozen}, allow_unchanged={self._allow_unchanged}, "
                    f"error_feedback={self._error_feedback}"
                ),
            )
            worker.exchange.share_credentials()  # It uses the group, which other threads must not.
            return worker.exchange.gather_results("the start of a loop", lambda: secrets.token_hex(8))[0]

    def _detect_temporary_tensors(self, base: Base, stored_names: Iterable[str]) -> bool:
        """Returns whether the model of any rank must be loaded with `load_state_dict`."""

        def compare_listings() -> bool:
            name = self._match_model(base).find_temporary_name(self._select_shards(), stored_names)
            if name is not None and not hasattr(self._get_source(), "load_state_dict"):
                raise build_argument_error(
                    f"model returns a new copy of {name!r} each time, so the loop cannot load it; return the "
                    "tensors themselves, or pass an object with state_dict and load_state_dict"
                )
            return name is not None

        has_copies = any(self._worker.run_on_all_ranks("the model check", compare_listings))
        if has_copies and not all(self._worker.run_on_all_ranks("the tensor count", base.tensors.__len__)):
            raise build_argument_error("a rank has an empty state dict to load; set rank0_only=False")
        return has_copies

    def _get_source(self) -> Any:
        sources = list_sources(self.model)
        return sources[min(self._source_index, len(sources) - 1)]

    def _switch_source(self, description: ModelDescription) -> bool:
        """Selects the source whose names differ least from `description`. Returns whether that is another."""

        def list_names() -> list[list[str]]:
            sources = list_sources(self.model)
            return [list(list_model_tensors(source)) for source in sources] if len(sources) > 1 else [[]]

        names_by_rank = self._worker.run_on_all_ranks("the selection of tensor names", list_names)
        stored_names, tied = index_specs(description).keys(), {**description["tied"], **self._tied}
        difference_counts = [
            len(stored_names ^ {tied.get(name, name) for name in chain(*names)})
            for names in zip(*names_by_rank, strict=False)
        ]
        previous_index, self._source_index = (
            self._source_index,
            difference_counts.index(min(difference_counts)),
        )
        return self._switch_masters(description) or self._source_index != previous_index

    def _switch_masters(self, description: ModelDescription) -> bool:
        """Selects DeepSpeed's master weights by the dtypes of `description`. Returns whether they changed."""
        if self._group is None:
            return False

        def select_names() -> bool:
            tensors = list_source_tensors(self._get_source())
            search_partitions(self.model, tensors)
            local_names = list_local_names(self._get_source(), tensors)
            names = select_master_names(tensors, local_names, description, self._tied)
            self._downloader.rounded_names = select_untrained_names(tensors, local_names) if names else ()
            previous_names, self._masters.names = self._masters.names, names
            return names != previous_names

        return any(self._worker.run_on_all_ranks("the selection of dtypes", select_names))

    def _select_shards(self) -> Shards:
        return select_shards(list_model_tensors(self._get_source(), self._masters.names))

    def _match_model(self, base: Base) -> LocalModel:
        return LocalModel(
            self._select_shards(), base.local_description, self._tied, self._downloader.rounded_names
        )

    def _open_store(self, cleanup: ExitStack) -> UpdateStore | None:
        stores = []

        def open_directory() -> None:
            if self._state_directory is not None:
                name = f"rank-{self._worker.rank}-of-{self._worker.rank_count}"
                stores.append(UpdateStore(Path(self._state_directory, name).absolute()))
                cleanup.callback(stores[0].close)
                stores[0].delete_abandoned_buffers()

        self._worker.run_on_all_ranks("the opening of state_directory", open_directory)
        return stores[0] if stores else None

    def _read_frozen_digest(self) -> str | None:
        """A restarted program has the frozen tensors of its first start, unless they were replaced."""
        if not self._skip_frozen:
            return None
        read_digests = self._store.read_frozen_digests if self._store else list
        digests = set(chain(*self._worker.run_on_all_ranks("the read of the frozen digest", read_digests)))
        return REPLACED_DIGEST if len(digests) > 1 else next(iter(digests), None)

    def _save_frozen_digest(self, base: Base) -> None:
        """Runs before the load of the frozen tensors of `base`."""
        frozen_names = {spec["name"] for spec in base.description["frozen"]}
        is_replaced = self._downloader.has_model_changed and not frozen_names.isdisjoint(base.tensors)
        if self._store and (digest := REPLACED_DIGEST if is_replaced else self._downloader.first_digest):
            self._downloader.first_digest = digest
            self._store.save_frozen_digest(digest)

    def _wait_for_action(self) -> Action:
        """Runs on rank 0, so that all ranks act alike. Raises `TimeoutError` to be called again."""
        self._waiter.cancellation.clear()
        if self._uploads and self._uploads[0][1].done():
            return "finish_upload", None
        if self._downloader.future.done():
            return "finish_download", None
        # Without a base, the rounds matter only if the download has found none.
        if self._base is None and self._waiter.cancellation.wait(MAX_RETRY_DELAY_SECONDS):
            raise TimeoutError
        if (self._base or not self._downloader.has_found_round) and (
            action := self._select_action(self._base)
        ):
            return action
        self._waiter.cancellation.wait(WAIT_TIMEOUT_SECONDS)
        raise TimeoutError

    def _select_action(self, base: Base | None) -> Action | None:
        """Returns None to wait for a change in a transfer."""
        pending_rounds = [update.header.round for update, _ in self._uploads]
        known_round = max(self._known_round, self._downloaded_round, *filter(None, pending_rounds))
        newest = find_newest_round(self._client, known_round)
        if newest is None:
            return ("reload", None) if base else None
        self._known_round = newest["round"]
        if is_awaiting_offer(newest) and newest["min_sites"] < (self._min_cohort or 0):
            message = "Declining round %d: its min_sites=%d is below min_cohort=%d"
            logger.warning(message, newest["round"], newest["min_sites"], self._min_cohort)
            with suppress(RefusedError, AbortedError):
                self._client.decline_round(newest["round"])
            raise TimeoutError
        # The uploader is about to learn the outcome of any other round, which decides what is pending.
        undecided_round = newest["round"] if is_live(newest) and not newest["refused"] else None
        has_changed = pending_rounds != [update.header.round for update, _ in self._uploads]
        if has_changed or set(pending_rounds) - {None, undecided_round}:
            return None
        if self._unsubmitted_round and not self._uploads:
            # Its forecast reserved a round for each queued update, and those can have been discarded.
            self._unsubmitted_round = min(self._unsubmitted_round, forecast_round(newest, [], []).round)
            if newest["round"] >= self._unsubmitted_round:
                with suppress(RefusedError, AbortedError):
                    self._client.decline_round(self._unsubmitted_round)
                self._unsubmitted_round = None
                raise TimeoutError
        newest_bases = list_bases(self._client, newest)
        round, bases = forecast_round(newest, newest_bases, pending_rounds)
        if self._unsubmitted_round:
            bases = []
        elif self._last_round is not None and round > self._last_round:
            return None if self._uploads else ("stop", None)
        if base and base.round in bases:
            base_view = find_round(self._client, base.round)
            if base_view is None or base_view["opened_at_ms"] != base.opened_at_ms:
                return "reload", None
            check_result_kind(newest)
            check_result_kind(base_view)
            later_commits = bases[: bases.index(base.round)]
            serials = [
                update.header.serial
                for update in self._committed_updates
                if update.header.round in later_commits
            ]
            serials += self._list_acceptable_serials(newest, newest_bases, pending_rounds)
            ended_round = newest["round"] - is_live(newest)
            rules = newest["may_hold_statistics"], newest["max_staleness"]
            return "train", (newest["updates"], round, serials, ended_round, *rules)
        for candidate in bases:
            if is_downloadable(find_round(self._client, candidate)):
                is_skipped = (
                    base is None
                    or candidate <= self._downloaded_round
                    # The download of the latest round waits while the site may not read that.
                    or (
                        not self._downloader.has_found_round
                        and has_later_result(self._client, newest, candidate)
                    )
                )
                return ("download", candidate) if is_skipped and candidate != self._requested_round else None
        if self._uploads:
            return None
        if not self._unsubmitted_round and is_awaiting_offer(newest):
            logger.warning("Declining round %d: none of its bases %s can be downloaded", round, bases)
            self._unsubmitted_round = round
            raise TimeoutError
        with suppress(Cancelled, AbortedError, RefusedError):
            client = self._waiter.client
            wait_for_change = client.wait_for_round if is_live(newest) else client.wait_for_next_round
            self._known_round = wait_for_change(newest["round"], timeout=WAIT_TIMEOUT_SECONDS)["round"]
        raise TimeoutError

    def _list_acceptable_serials(
        self, newest: RoundView, newest_bases: list[int], pending_rounds: list[int | None]
    ) -> list[int]:
        """Returns the uploads that `newest` has, or that it or a later round will accept."""
        serials: list[int] = []
        earlier_rounds: list[int | None] = []
        for (update, _), round in zip(self._uploads, pending_rounds, strict=True):
            header, bases = update.header, forecast_round(newest, newest_bases, earlier_rounds).bases
            is_valid = round is not None or has_valid_start(self._client, header, newest["round"], bases)
            if is_valid and not self._uploader.has_diverged(header):
                serials.append(header.serial)
                earlier_rounds.append(round)
        return serials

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

    def _cancel_download(self) -> None:
        self._downloader.cancel_download()
        self._worker.run_on_all_ranks("the cancellation of a download", lambda: None)

    def _reload_model(self, round: int | None = None) -> None:
        """Forgets the base, and downloads `round` or the latest one with its frozen tensors."""
        self._cancel_download()
        self._base, self._downloaded_round = None, self._downloaded_round if round else 0
        self._start_download(round)

    def _resize_model(self, error: LayoutMismatchError, description: ModelDescription) -> None:
        """Raises `error` if the model was already resized for `description`."""
        if self._resize is None or description["origin"] == self._resized_origin:
            error.add_note("SiteLoop follows a new layout if its resize= function adapts the model to it.")
            if remedy := describe_adapter_remedy(self.model):
                error.add_note(remedy)
            if description["frozen"] and not self._downloader.has_model_changed:
                error.add_note(
                    "If the site has frozen tensors in another form, such as quantized, pass "
                    "skip_frozen=True, and as the model a function that returns only the others."
                )
            if self._skip_frozen and self._store and self._downloader.has_model_changed:
                error.add_note(
                    "skip_frozen covers only the first frozen tensors. If the site has the current ones, "
                    f"delete rank-*/{FROZEN_DIGEST_NAME} in {self._state_directory} and restart."
                )
            raise error
        logger.info("Resizing the model to that of round %d", description["origin"])
        resized_model, self._resized_origin = self._resize(description), description["origin"]
        self.model = self.model if resized_model is None else resized_model
        self._downloader.record_resize()

    def _check_ties(self, description: ModelDescription) -> None:
        if self._tied:
            names = self._worker.run_on_all_ranks("the name exchange", lambda: list(self._select_shards()))
            check_ties(self._tied, set(chain(*names)), description)

    def _finish_download(self) -> None:
        try:
            base = self._downloader.future.result()
        except LayoutMismatchError as error:
            if not self._switch_source(self._downloader.description):
                self._check_ties(self._downloader.description)
                self._resize_model(error, self._downloader.description)
            return self._reload_model(self._requested_round)
        except RefusedError as error:
            is_hidden = error.code == "unauthorized" and self._worker.run_on_first_rank(
                "the refusal", self._is_download_hidden
            )
            if error.code not in ("expired", "not_invited") and not is_hidden:
                raise
            return self._start_download() if self._base else self._reload_model()
        is_new_model = self._base is None or self._base.description["origin"] != base.description["origin"]
        if is_new_model and self._switch_masters(base.description):
            return self._reload_model(self._requested_round)
        if self._base is None:
            self._check_ties(base.description)
        if is_new_model:
            if self._skip_frozen:
                save_digest = partial(self._save_frozen_digest, base)
                self._worker.run_on_all_ranks("the save of the frozen digest", save_digest)
            self._has_temporary_tensors = self._detect_temporary_tensors(base, base.tensors)
            names = base.tensors.keys() & {spec["name"] for spec in base.local_description["frozen"]}
            frozen = {name: base.tensors.pop(name) for name in names}
            base = base._replace(tensors=Shards(base.tensors, base.tensors.parts))
            self._worker.run_on_all_ranks(
                "the load of frozen tensors",
                lambda: self._frozen.record_values(self._load_values(base, frozen, []), frozen),
            )
        self._base, self._downloaded_round = base, max(self._downloaded_round, base.round)
        self._committed_updates = [
            update
            for update in self._committed_updates
            if (update.header.round or 0) > self._downloaded_round
        ]
        return self._start_download()

    def _is_download_hidden(self) -> bool:
        """A revoked site gets the same refusal from this lookup."""
        round = self._downloader.round
        return round is not None and not is_downloadable(find_round(self._client, round))

    def _list_deltas(self, parents: list[PendingUpdate]) -> list[Shards]:
        """A round that can hold its running statistics needs their deltas to start from the base alone."""
        deltas: list[Shards] = [parent.tensors for parent in parents]
        return list(map(omit_statistics, deltas)) if self._may_hold_statistics else deltas

    def _load_values(
        self, base: Base, values: Mapping[str, Any], deltas: list[Shards], kind: UpdateKind | None = None
    ) -> LocalModel:
        """Returns the model's tensors after the load. An iteration passes the `kind` of its update."""
        tensors = list_model_tensors(self._get_source(), self._masters.names)
        reshard_fsdp2_modules(tensors)
        model = LocalModel(select_shards(tensors), base.local_description, self._tied)
        self._training_check.record_previous_values(model.select_tensors(base.tensors))
        self._builder.end_iteration()
        # Without staleness, the next iteration waits for the update's save anyway.
        is_staged = kind == "deltas" and self._max_staleness > 0
        start = self._builder.reserve_start(model, base.tensors) if is_staged else {}
        model.load_values(values, deltas, start)
        if not self._has_temporary_tensors:
            return model
        load_state_dict(self._get_source(), tensors, bool(model.frozen_names) and not self._skip_frozen)
        del tensors, model
        return self._match_model(base)

    def _synchronize_masters(self) -> None:
        if "deepspeed" not in sys.modules:
            return
        source = self._get_source()
        # `load_state_dict` has written parameters of which the state dict has only copies.
        is_indirect = self._has_temporary_tensors and is_instance(source, "torch.nn", "Module")
        tensors = dict(source.named_parameters()) if is_indirect else list_source_tensors(source)
        self._masters.synchronize_forms(self.model, tensors)

    def _load_base(self, kind: UpdateKind, serials: list[int]) -> Base | None:
        """Adds the deltas of the updates `serials`. Returns None if the model must be downloaded again."""
        base = self._base
        assert base is not None
        if self._switch_masters(base.description):
            self._reload_model(base.round)
            return None
        updates = [*self._committed_updates, *(update for update, _ in self._uploads)]
        # A restored update can have another sharding. Replicas stay equal only if all ranks leave it out.
        flags_by_rank = self._worker.run_on_all_ranks(
            "the selection of deltas",
            lambda: [
                self._apply_pending
                and update.header.serial in serials
                and kind == update.header.kind == "deltas"
                and update.header.model_origin == base.description["origin"]
                and (update.tensors.keys(), update.tensors.parts) == (base.tensors.keys(), base.tensors.parts)
                for update in updates
            ],
        )
        parents = [update for update, *flags in zip(updates, *flags_by_rank, strict=True) if all(flags)]
        values = {**self._frozen.buffers, **base.tensors}

        def load_and_detect_changes() -> bool:
            deltas = self._list_deltas(parents)
            model = self._load_values(base, values, deltas, kind)
            model.check_shared_memory(values, deltas)
            if self._has_temporary_tensors and (
                names := model.list_different_names(model.compute_expected_checksums(values, values, deltas))
            ):
                message = (
                    f"load_state_dict did not keep the values of {names[:8]}; the model ties or rounds them"
                )
                raise LayoutMismatchError(message, "layout_mismatch")
            may_be_copies = not hasattr(self.model, "state_dict") and not self._allow_unchanged
            self._training_check.start_iteration(model.select_tensors(base.tensors), may_be_copies)
            return self._frozen.detect_changes(model)

        try:
            # A hook such as `tensor.cpu()` begins to return copies once an iteration has moved the model.
            if not self._has_temporary_tensors:
                self._has_temporary_tensors = self._detect_temporary_tensors(base, values)
            if not any(self._worker.run_on_all_ranks("the load of the model", load_and_detect_changes)):
                self._worker.run_on_all_ranks("the load of master weights", self._synchronize_masters)
                self._iteration = kind, parents
                self._builder.start_iteration(
                    base.tensors,
                    partial(self._list_deltas, parents),
                    lambda: [base.buffers, self._frozen.buffers, *(parent.tensors for parent in parents)],
                )
                return base
            logger.warning("Training changed frozen tensors; downloading them again, and keeping a copy")
        except LayoutMismatchError as error:
            self._resize_model(error, base.description)
        self._reload_model(base.round)
        return None
