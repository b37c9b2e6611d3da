"""Gives the saved updates of an earlier run the rank count and the sharding of this one.

A checkpoint serves any number of ranks, so its update must too.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import asdict, replace
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

from shardfold import _native
from shardfold._site_loop.buffers import Buffers, convert_file_errors
from shardfold._site_loop.feedback import have_equal_sharding, iterate_overlap_jobs
from shardfold._site_loop.updates import (
    DamagedUpdateError,
    PendingUpdate,
    UpdateFiles,
    UpdateHeader,
    UpdateStore,
    sync_path,
)
from shardfold._site_loop.worker import Worker, logger


def copy_overlaps(sources: list[Buffers], target: Buffers) -> bool:
    """Returns whether `sources`, in the order of their ranks, have all values of `target`."""
    # The lowest rank's replica is the one that was submitted.
    jobs = {
        job.targets[0]: job for source in reversed(sources) for job in iterate_overlap_jobs(source, target)
    }
    if count_elements(jobs) != count_elements(target.values()):
        return False
    _native.run_pass(list(jobs.values()), False)
    return True


def count_elements(views: Iterable[Any]) -> int:
    return sum(math.prod(view.shape) for view in views)


def identify_update(header: UpdateHeader) -> dict[str, Any]:
    """A kill can leave other values of `round` and `weight` in the files of some ranks."""
    return asdict(replace(header, round=None, weight=0))


class Resharder:
    """All ranks make the same calls, before any upload starts.

    `allocate_update` returns buffers with this run's sharding, or None if the model is not the update's.
    """

    def __init__(
        self, worker: Worker, store: UpdateStore, allocate_update: Callable[[UpdateHeader], Buffers | None]
    ) -> None:
        self._worker, self._store, self._allocate_update = worker, store, allocate_update

    def reshard_delta(self, update: PendingUpdate) -> None:
        """Lets an iteration start from a delta of this rank count. The files keep their sharding."""
        worker, header = self._worker, update.header
        if header.kind != "deltas" or (tensors := self._allocate_update(header)) is None:
            return
        if all(
            worker.run_on_all_ranks("the sharding", partial(have_equal_sharding, update.tensors, tensors))
        ):
            return
        paths = self._store.list_rank_directories()[worker.rank_count]
        parts = worker.run_locally("the read of an update", partial(self._load_parts, paths, header.serial))
        if self._fill_buffers(parts.values(), header, tensors):
            tensors.compute_checksum()
            update.tensors = tensors

    def adopt_updates(self, restored: list[PendingUpdate], checkpoint_number: int) -> list[PendingUpdate]:
        """Moves the updates of other rank counts into this one's directories, and returns them."""
        updates = {update.header.serial: update for update in restored}
        saved = self._worker.run_on_all_ranks("the list of other updates", self._list_other_updates)
        unused_paths = self._list_unused_directories() if any(saved) else set()
        for rank_count, serial in sorted(set(map(tuple, chain(*saved)))):
            paths = [
                path
                for path in self._store.list_rank_directories().get(rank_count, [])
                if path in unused_paths
            ]
            self._adopt_update(paths, rank_count, serial, updates, checkpoint_number)
        return [updates[serial] for serial in sorted(updates)]

    def _list_other_updates(self) -> list[tuple[int, int]]:
        return [
            (rank_count, serial)
            for rank_count, paths in self._store.list_rank_directories().items()
            for path in (paths if rank_count != self._worker.rank_count else ())
            for serial in UpdateFiles(path, self._store.pool).list_serials()
        ]

    def _list_unused_directories(self) -> set[Path]:
        """A run that still has its lock can offer its updates itself. The ranks try the locks in turn."""
        paths: set[Path] = set()

        def try_locks(rank: int) -> None:
            if rank == self._worker.rank:
                paths.update(store.directory for store in self._store.open_other_stores())

        for rank in range(self._worker.rank_count):
            self._worker.run_on_all_ranks("the check of the locks", partial(try_locks, rank))
        return paths

    def _load_parts(self, paths: list[Path], serial: int) -> dict[str, PendingUpdate]:
        """Returns the intact parts by the name of their directory."""
        parts = {}
        for files in (UpdateFiles(path, self._store.pool) for path in paths):
            try:
                if serial in files.list_serials():
                    parts[files.directory.name] = files.load_update(serial)
            except DamagedUpdateError as error:
                logger.warning("Ignoring a part of a saved update: %s", error)
        return parts

    def _fill_buffers(self, parts: Iterable[PendingUpdate], header: UpdateHeader, tensors: Buffers) -> bool:
        sources = [part.tensors for part in parts if identify_update(part.header) == identify_update(header)]
        return all(self._worker.run_on_all_ranks("the resharding", partial(copy_overlaps, sources, tensors)))

    def _adopt_update(
        self,
        paths: list[Path],
        rank_count: int,
        serial: int,
        updates: dict[int, PendingUpdate],
        checkpoint_number: int,
    ) -> None:
        """No earlier part outlasts an offer of the copy, so the update cannot enter two results."""
        worker = self._worker
        parts = worker.run_locally("the read of an update", partial(self._load_parts, paths, serial))
        fields_by_rank = worker.run_on_all_ranks(
            "the headers of an update", lambda: {name: asdict(part.header) for name, part in parts.items()}
        )
        headers = [UpdateHeader(**fields) for by_name in fields_by_rank for fields in by_name.values()]
        header = max(headers, key=lambda header: header.round or 0, default=None)
        if header and not header.round and header.checkpoint_number > checkpoint_number:
            logger.info("Discarding saved update %d: its checkpoint is incomplete", serial)
        elif not (header and serial in updates and updates[serial].header.loop_id == header.loop_id):
            is_whole = len(set(chain(*fields_by_rank))) == rank_count and serial not in updates
            is_whole = is_whole and all(
                identify_update(item) == identify_update(headers[0]) for item in headers
            )
            tensors = self._allocate_update(header) if header and is_whole else None
            if header is None or tensors is None or not self._fill_buffers(parts.values(), header, tensors):
                logger.warning(
                    "Skipping update %d that %d ranks have saved: the ranks of this run cannot read all of "
                    "it for their model. Unless a round has already accepted it, its steps enter no result",
                    serial,
                    rank_count,
                )
                return
            updates[serial] = PendingUpdate(header, tensors)
            worker.run_on_all_ranks(
                "the save of an update", partial(self._store.save_update, updates[serial])
            )
        worker.run_on_all_ranks("the deletion of an update", partial(self._delete_parts, paths, serial))

    def _delete_parts(self, paths: list[Path], serial: int) -> None:
        for path in paths:
            UpdateFiles(path, self._store.pool).delete_update(serial)
            with convert_file_errors(path):
                sync_path(path)
