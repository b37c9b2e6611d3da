"""Builds an iteration's update, and keeps the disk out of the time for which that pauses training."""

from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import NamedTuple

from shardfold import _native
from shardfold._sharding import Shards
from shardfold._site_loop.buffers import BufferPool, Buffers, check_buffers
from shardfold._site_loop.model import LocalModel, build_sum_job
from shardfold._tensors import TensorView


class StagedUpdate(NamedTuple):
    buffers: Buffers
    start: dict[str, TensorView]
    """Those of `buffers` that hold the values from which the iteration has started."""


class UpdateBuilder:
    """Writes updates straight into `pool`, or stages them. `saves` is the thread that saves the updates.

    A staged update is one copy in memory. It holds the iteration's start, and then its delta until the save.
    """

    def __init__(self, pool: BufferPool, saves: ThreadPoolExecutor, *, may_stage: bool) -> None:
        self._pool, self._saves = pool, saves
        self._staging_pool = BufferPool() if may_stage else None
        self._staged: StagedUpdate | None = None
        self._allocate: Callable[[], StagedUpdate] | None = None
        self._staging: Future[None] | None = None
        self._list_copies: Callable[[], list[Buffers]] = list

    def end_iteration(self) -> None:
        if self._staging and not self._staging.cancel():
            wait([self._staging])
        self._staged = self._staging = self._allocate = None
        self._list_copies = list

    def close(self) -> None:
        self.end_iteration()
        if self._staging_pool:
            self._staging_pool.clear_allocations()

    def reserve_start(self, model: LocalModel, base: Shards) -> dict[str, TensorView]:
        """Stages the next delta. Returns the views that the load must write too, unless they are in use."""
        if (pool := self._staging_pool) is None:
            return {}
        specs, parts = model.list_update_specs(base), model.parts
        names = model.list_start_names(specs)

        def allocate_update() -> StagedUpdate:
            buffers = pool.allocate_buffers(specs, parts)
            return StagedUpdate(buffers, {name: buffers[name] for name in names})

        if pool.is_in_use():
            self._allocate = allocate_update
            return {}
        self._staged = allocate_update()
        return self._staged.start

    def start_iteration(
        self,
        base: Shards,
        list_deltas: Callable[[], Sequence[Shards]],
        list_copies: Callable[[], list[Buffers]],
    ) -> None:
        """Runs after the load from `list_copies()`, once the caller holds no view of a delta."""
        allocate, self._list_copies = self._allocate, list_copies

        def prepare_update() -> None:
            if allocate:
                self._stage_start(allocate, base, list_deltas)
            check_buffers(list_copies(), self._pool.directory)

        self._staging = self._saves.submit(prepare_update)

    def _stage_start(
        self, allocate: Callable[[], StagedUpdate], base: Shards, list_deltas: Callable[[], Sequence[Shards]]
    ) -> None:
        staged, deltas = allocate(), list_deltas()
        jobs = [build_sum_job(name, base, deltas, [view], view.dtype) for name, view in staged.start.items()]
        _native.run_pass(jobs, False)
        self._staged = staged

    def build_update(
        self, model: LocalModel, base: Shards, list_deltas: Callable[[], Sequence[Shards]], is_delta: bool
    ) -> Buffers:
        """Returns a copy of the tensors, or their change since the load of `base` plus the deltas."""
        if self._staging:
            self._staging.result()
        # An interrupted pass has overwritten a part of the start, so a repeated one must not use it.
        staged, self._staged = self._staged, None
        if staged is None:
            staged = StagedUpdate(self._pool.allocate_buffers(model.list_update_specs(base), model.parts), {})
        model.write_update(staged.buffers, base, list_deltas(), staged.start, is_delta)
        if is_delta and any(
            spec["is_averaged"] and spec["name"] not in staged.start for spec in staged.buffers.specs
        ):
            check_buffers(self._list_copies(), self._pool.directory)
        self._list_copies = list
        return staged.buffers
