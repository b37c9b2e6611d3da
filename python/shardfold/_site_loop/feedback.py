"""Error feedback: what rounding removed from the site's last committed delta joins its next one.

The loop keeps that delta as it was before the rounding. The cluster's records decide whether it is the one to
continue, so no state of the site can count a residual twice. journal/error-feedback.md has the alternatives.
"""

from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import replace
from functools import partial
from itertools import chain, product
from typing import NamedTuple

from shardfold import _native
from shardfold._ranks import open_source
from shardfold._sharding import Shards, list_parts
from shardfold._site_loop.buffers import BufferPool, Buffers
from shardfold._site_loop.model import STATISTICS_SUFFIXES
from shardfold._site_loop.passes import Job
from shardfold._site_loop.rounds import find_last_contribution
from shardfold._site_loop.shared_memory import SharedRange, round_shared_values
from shardfold._site_loop.updates import DamagedUpdateError, PendingUpdate, UpdateFiles, UpdateStore
from shardfold._site_loop.worker import Worker, logger
from shardfold._tensors import TensorView, compute_byte_strides
from shardfold.errors import InvalidInputError, RefusedError
from shardfold.views import RoundView

# The serial in the names of these files is the round.
RESIDUAL_FILE_PREFIX = "residual-"


class RoundedPart(NamedTuple):
    """A part of the tensor `name` before its rounding. `position` is its view in the whole tensor."""

    name: str
    values: TensorView
    position: TensorView


def iterate_overlap_jobs(source: Buffers, target: Buffers) -> Iterator[Job]:
    """Yields the copies of the values that `source` and `target`, two shardings of one update, both have."""
    for name in source.keys() & target.keys():
        for parts in product(list_parts(source, name), list_parts(target, name)):
            starts = [max(offsets) for offsets in zip(*(part.offsets for part in parts), strict=True)]
            sizes = [
                min(part.offsets[axis] + part.sizes[axis] for part in parts) - start
                for axis, start in enumerate(starts)
            ]
            if min(sizes, default=1) > 0:
                source_view, target_view = (
                    buffers[name]
                    .select_region(part.shard_offsets, part.sizes)
                    .select_region([start - part.offsets[axis] for axis, start in enumerate(starts)], sizes)
                    for buffers, part in zip((source, target), parts, strict=True)
                )
                yield Job([target_view], [source_view], target_view.dtype)


def have_equal_sharding(first: Buffers, second: Buffers) -> bool:
    first_shapes, second_shapes = (
        {name: (view.dtype, view.shape) for name, view in buffers.items()} for buffers in (first, second)
    )
    return first.parts == second.parts and first_shapes == second_shapes


class ErrorFeedback:
    """Runs on the uploader's thread, which decides one update at a time. All ranks make the same calls."""

    def __init__(
        self,
        worker: Worker,
        store: UpdateStore | None,
        pool: BufferPool,
        tied: Mapping[str, str],
        *,
        is_enabled: bool,
        allow_unchanged: bool,
    ) -> None:
        self._worker, self._store, self._pool, self._tied = worker, store, pool, tied
        self._is_enabled, self._allow_unchanged = is_enabled, allow_unchanged
        self._files = UpdateFiles(store.directory, pool, RESIDUAL_FILE_PREFIX) if store else None
        # What this loop has last committed to a narrow round, and what it is offering to one.
        self._committed: PendingUpdate | None = None
        self._offered: PendingUpdate | None = None
        self.has_added_residual = False
        """Whether the last result of `add_residual` differs from its delta."""
        self._saving: Future[None] | None = None
        self._saves = ThreadPoolExecutor(1, "shardfold-residual")

    def close(self) -> None:
        """Completes the save, from which a restart with another number of ranks takes the residual."""
        self._saves.shutdown()
        self._committed = self._offered = self._saving = None

    def add_residual(self, update: PendingUpdate, round: int) -> tuple[Shards, Buffers]:
        """Returns the values to submit to `round`, and their buffers. They are the same after a restart."""
        worker, tensors, ranges = self._worker, update.tensors, update.shared_ranges
        self.has_added_residual = False
        if update.header.kind != "deltas":
            return tensors, tensors
        view = worker.run_on_first_rank("the lookup of the format", lambda: worker.client.get_round(round))
        if not self._is_enabled:
            return self._round_shared(tensors, ranges, view), tensors
        if previous := self._find_previous(view, tensors, ranges):
            add_values = partial(self._sum, tensors, ranges, *previous)
            tensors = worker.run_locally("the sum of the residual", add_values)
            self.has_added_residual = tensors is not update.tensors
        submitted = self._round_shared(tensors, ranges, view)
        if view["update_dtype"] != "f32":
            self._offered = PendingUpdate(replace(update.header, serial=round), tensors)
            # The update and the previous residual give these values again, so the offer need not wait.
            self._saving = self._saves.submit(self._files.save_update, self._offered) if self._files else None
        return submitted, tensors

    def _round_shared(self, tensors: Buffers, ranges: Sequence[SharedRange], view: RoundView) -> Shards:
        round_values = partial(round_shared_values, tensors, ranges, view["update_dtype"], self._pool)
        rounded = self._worker.run_locally("the rounding of shared values", round_values)
        return Shards({**tensors, **rounded}, tensors.parts)

    def record_commit(self) -> None:
        """Runs before the committed update's files are deleted, and `delete_earlier_files` after that."""
        if saving := self._saving:
            self._saving = None
            self._worker.run_on_all_ranks("the save of the residual", saving.result)
        self._committed, self._offered = self._offered, None

    def discard_offer(self) -> None:
        offered, saving, self._offered, self._saving = self._offered, self._saving, None, None
        wait([saving] if saving else [])
        if offered and self._files:
            self._files.delete_update(offered.header.serial)

    def discard_residual(self, round: int) -> None:
        """The offers to `round` and later ones then have none, also after a restart."""
        self._committed = None
        self.delete_earlier_files(round)
        self._worker.run_on_all_ranks("the deletion of the residual", lambda: None)

    def delete_earlier_files(self, round: int) -> None:
        """Deletes the residuals before `round`, and the updates that runs with other rank counts have left.

        Such a run can have committed a later round, if this one has only resumed an old update.
        """
        if self._store is None or self._files is None:
            return

        def retain_later_files(files: UpdateFiles, min_round: int) -> None:
            files.retain_updates({serial for serial in files.list_serials() if serial >= min_round})

        # A restart must find the residual of any update that some rank still has.
        self._worker.run_on_all_ranks("the deletion of an update", lambda: None)
        retain_later_files(self._files, round)
        for store in self._store.open_other_stores():
            store.retain_updates(set())
            retain_later_files(UpdateFiles(store.directory, self._pool, RESIDUAL_FILE_PREFIX), round)

    def _list_files(self) -> dict[int, list[UpdateFiles]]:
        """Returns the files that this rank can see, by rank count and in the order of the ranks."""
        directories = self._store.list_rank_directories() if self._store else {}
        return {
            rank_count: [UpdateFiles(path, self._pool, RESIDUAL_FILE_PREFIX) for path in paths]
            for rank_count, paths in directories.items()
        }

    def _find_previous(
        self, view: RoundView, delta: Buffers, ranges: Sequence[SharedRange]
    ) -> tuple[Buffers, RoundView] | None:
        """Returns the site's last delta in the history of `view`, sharded like `delta`, and its round."""
        worker, committed = self._worker, self._committed

        def list_saved() -> list[tuple[int, int]]:
            return [
                (round, rank_count)
                for rank_count, files_by_rank in self._list_files().items()
                for files in files_by_rank
                for round in files.list_serials()
            ]

        saved = set(map(tuple, chain(*worker.run_on_all_ranks("the list of residuals", list_saved))))
        rounds = [round for round, _ in saved] + ([committed.header.serial] if committed else [])
        if not rounds:
            return None
        last_view = worker.run_on_first_rank(
            "the search for the residual", lambda: find_last_contribution(worker.client, view, min(rounds))
        )
        if last_view is None or last_view["update_dtype"] == "f32":
            return None
        if committed and committed.header.serial == last_view["round"]:

            def is_usable() -> bool:
                return have_equal_sharding(committed.tensors, delta) and committed.tensors.is_intact()

            if all(worker.run_on_all_ranks("the check of the residual", is_usable)):
                return committed.tensors, last_view
        for rank_count in sorted(count for round, count in saved if round == last_view["round"]):
            load_values = partial(self._load_values, last_view["round"], rank_count, delta)
            tensors = worker.run_locally("the restore of the residual", load_values)
            if self._is_included(self._round_shared(tensors, ranges, last_view), last_view):
                return tensors, last_view
        if last_view["round"] in rounds:
            logger.warning(
                "Discarding the residual of round %d: the saved parts that the ranks can read are not the "
                "update that the round includes",
                last_view["round"],
            )
        return None

    def _load_values(self, round: int, rank_count: int, delta: Buffers) -> Buffers:
        """A value that no readable file has is arbitrary."""

        def load_tensors(files: UpdateFiles) -> Buffers | None:
            try:
                return files.load_update(round).tensors if round in files.list_serials() else None
            except DamagedUpdateError as error:
                logger.warning("Discarding a saved residual: %s", error)
                return None

        assert self._files is not None
        own = load_tensors(self._files) if rank_count == self._worker.rank_count else None
        if own is not None and have_equal_sharding(own, delta):
            return own
        tensors = self._pool.allocate_buffers(delta.specs, delta.parts)
        # The lowest rank's replica was submitted, so it is copied last.
        for files in reversed(self._list_files().get(rank_count, [])):
            if source := load_tensors(files):
                _native.run_pass(list(iterate_overlap_jobs(source, tensors)), False)
        return tensors

    def _is_included(self, tensors: Shards, view: RoundView) -> bool:
        """Repeats the offer, which a committed round confirms only if it has the accepted update's digest."""
        worker, offer = self._worker, view["offers"][0]

        def repeat_offer() -> None:
            worker.client.submit(
                tensors,
                view["round"],
                weight=offer["weight"],
                base=offer["base"],
                updates="deltas",
                progress=False,
                group=worker.group,
            )

        try:
            worker.run_on_all_ranks("the check of the residual", repeat_offer)
        except (RefusedError, InvalidInputError):
            return False
        return True

    def _sum(
        self, delta: Buffers, ranges: Sequence[SharedRange], previous: Buffers, previous_view: RoundView
    ) -> Buffers:
        client, group = self._worker.client, self._worker.group
        description = client.describe_model(previous_view["round"])
        averaged = {spec["name"] for spec in description["tensors"] if spec["is_averaged"]}
        tied = {**description["tied"], **self._tied}
        stored_names = {name: name if name in averaged else tied.get(name) for name in delta}
        stored_names = {name: stored for name, stored in stored_names.items() if stored in averaged}
        with client._start_collective(previous, group) as collective:
            # A residual must not hide from `Client.submit` that the iteration did not train.
            is_zero = partial(_native.has_only_zeros, [delta[name] for name in stored_names])
            if not self._allow_unchanged and all(
                collective.exchange.gather_results("the check for zeros", is_zero)
                if collective
                else [is_zero()]
            ):
                return delta
            total = self._pool.allocate_buffers(delta.specs, delta.parts)
            jobs: list[tuple[Job, RoundedPart | None]] = []
            residuals = round_shared_values(previous, ranges, previous_view["update_dtype"], self._pool)
            _native.run_pass(
                [Job([view], [view], "F32", previous[name]) for name, view in residuals.items()], False
            )
            for name, view in total.items():
                stored_name = stored_names.get(name)
                if name in residuals:
                    jobs.append((Job([view], [delta[name], residuals[name]], view.dtype), None))
                    continue
                if view.dtype != "F32" or stored_name is None or stored_name.endswith(STATISTICS_SUFFIXES):
                    jobs.append((Job([view], [delta[name]], view.dtype), None))
                    continue
                for part in list_parts(total, name):
                    target, term, values = (
                        buffers[name].select_region(part.shard_offsets, part.sizes)
                        for buffers in (total, delta, previous)
                    )
                    strides = compute_byte_strides(part.tensor_shape, view.item_size)
                    whole = TensorView(view.dtype, view.item_size, 0, tuple(part.tensor_shape), strides)
                    rounded = RoundedPart(name, values, whole.select_region(part.offsets, part.sizes))
                    jobs.append((Job([target], [term], view.dtype), rounded))
            with open_source(previous, collective) as source:
                checksum = client._get_native().add_residuals(
                    source, previous_view["update_dtype"], jobs, client._add_cancellation(None)
                )
        # The parts of one shard are not consecutive in the file.
        total.checksum = checksum if len(jobs) == len(total) else None
        return total
