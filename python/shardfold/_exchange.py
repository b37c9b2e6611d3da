"""Exchanges small values among the ranks of a `torch.distributed` group, through the group's store.

A collective operation of the group itself cannot be cancelled, and must not run on a background thread while
training uses the group. An exchange has a timeout, handles Ctrl-C, and leaves the group usable if it fails.
"""

import json
import secrets
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from threading import Lock
from typing import TYPE_CHECKING, Any, TypeVar
from weakref import WeakKeyDictionary

from shardfold import _native, errors

if TYPE_CHECKING:
    from torch.distributed import ProcessGroup

Value = TypeVar("Value")

CANCELLED = "null"
MIN_POLL_SECONDS = 0.0002
MAX_POLL_SECONDS = 0.05


@dataclass
class GroupState:
    nonce: str = field(default_factory=lambda: secrets.token_hex(8))
    session: str | None = None
    """The nonce of rank 0. It prefixes the keys: a store outlives the ranks that torchrun restarts."""
    is_session_shared: bool = False
    """Whether every rank is known to have `session`."""
    credentials: str | None = None
    # By channel: the index of the next exchange, and of the first whose decision is still in the store.
    next_indexes: Counter[str] = field(default_factory=Counter)
    first_indexes: Counter[str] = field(default_factory=Counter)
    overlap_flags: dict[str, bool] = field(default_factory=dict)
    """For each channel that a call has reserved, whether another call has tried to."""


_state_by_group: "WeakKeyDictionary[ProcessGroup, GroupState]" = WeakKeyDictionary()
_reservation_lock = Lock()


def build_rank_error(cause: str) -> errors.UnavailableError:
    return errors.UnavailableError(f"{cause}; repeat the call on all ranks", "unavailable", True)


def build_overlap_error() -> errors.InvalidInputError:
    return errors.build_argument_error(
        "two threads made collective calls on one group at once, so the ranks cannot pair the calls; pass "
        "each thread its own group=torch.distributed.new_group()"
    )


def build_failure(rank: int, entry: dict[str, Any]) -> Exception:
    """A variable of the raising frame would form a cycle with the traceback, which retains tensors."""
    failure: Exception
    if "timeout" in entry:
        failure = TimeoutError(entry["timeout"])
    else:
        class_name, *arguments = entry["error"]
        failure = getattr(errors, class_name)(*arguments)
    failure.add_note(f"Raised on rank {rank}.")
    return failure


class Exchange:
    """One thread's exchanges with the other ranks. Threads that run at once need different `channel` names.

    Each rank stores its value under the exchange's index. One compare-and-set decides the exchange: rank 0
    sets the list of all values, or a rank that stops waiting cancels it. All ranks skip a cancelled index, so
    their indexes stay equal after a call that only some of them made.
    """

    def __init__(
        self,
        group: "ProcessGroup",
        channel: str,
        timeout_seconds: float,
        check_cancellation: Callable[[], None] | None = None,
    ) -> None:
        import torch.distributed

        self.rank = torch.distributed.get_rank(group)
        if self.rank < 0:
            raise errors.build_argument_error("this process is not a rank of group")
        self.rank_count = torch.distributed.get_world_size(group)
        store = torch.distributed.distributed_c10d._get_process_group_store(group)
        self._store: Any = torch.distributed.PrefixStore("shardfold", store)  # type: ignore[attr-defined]
        self._group = group
        self._channel = channel
        self._timeout_seconds = timeout_seconds
        self._check_cancellation = check_cancellation
        self._state = _state_by_group.setdefault(group, GroupState())

    @contextmanager
    def reserve_channel(self) -> Iterator[None]:
        """Keeps other threads' exchanges out of one call's. Overlapping calls have no order, so both fail."""
        flags = self._state.overlap_flags
        with _reservation_lock:
            is_reserved = flags[self._channel] = self._channel in flags
        if is_reserved:
            raise build_overlap_error()
        try:
            yield
        finally:
            with _reservation_lock:
                del flags[self._channel]

    def gather_results(self, step: str, function: Callable[[], Value]) -> list[Value]:
        """Returns each rank's result of `function`, as JSON restores it. An error on one is raised on all."""
        entry: dict[str, Any] = {"step": step}
        try:
            if self._state.overlap_flags.get(self._channel):
                raise build_overlap_error()
            entry["result"] = function()
        except TimeoutError as error:
            entry["timeout"] = str(error)
        except errors.ShardfoldError as error:
            entry["error"] = [type(error).__name__, *error.args]
        except Exception as error:
            entry["error"] = ["InvalidInputError", f"{type(error).__name__}: {error}", "invalid_argument"]
        try:
            entries, deadline = None, time.monotonic() + self._timeout_seconds
            self._join_session(step, deadline)
            while entries is None:
                entries = self._exchange_entry(entry, deadline)
        except RuntimeError as error:
            raise build_rank_error(f"lost a rank of this site, or the group's store: {error}") from error
        for rank, other in enumerate(entries):
            if other["step"] != entries[0]["step"]:
                raise build_rank_error(
                    f"rank 0 is in {entries[0]['step']}, and rank {rank} in {other['step']}"
                )
            if "result" not in other:
                raise build_failure(rank, other)
        return [other["result"] for other in entries]

    def share_credentials(self) -> str:
        """Returns the group's TLS credentials. They bypass the store, which anyone who connects can read."""
        import torch.distributed

        if not all(self.gather_results("the key exchange", lambda: self._state.credentials is not None)):
            values: list[Any] = [None] * self.rank_count
            credentials = _native.generate_rank_credentials() if self.rank == 0 else None
            try:
                torch.distributed.all_gather_object(values, credentials, self._group)
            except RuntimeError as error:
                raise build_rank_error(f"lost a rank of this site: {error}") from error
            self._state.credentials = values[0]
        assert self._state.credentials is not None
        return self._state.credentials

    def _join_session(self, step: str, deadline: float) -> None:
        """Only a running rank 0 can reply under this rank's nonce."""
        state, started_at = self._state, time.monotonic()
        if self.rank == 0:
            state.session = state.nonce
        elif state.session is None:
            self._store.set(f"request/{self.rank}", state.nonce)
            while not self._store.check([f"reply/{state.nonce}"]):
                if time.monotonic() > deadline:
                    raise self._build_absence_error([0], step)
                self._wait_before_poll(started_at)
            state.session = self._store.get(f"reply/{state.nonce}").decode()

    def _reply_to_requests(self) -> None:
        for key in (f"request/{rank}" for rank in range(1, self.rank_count)):
            if self._store.check([key]):
                self._store.compare_set(f"reply/{self._store.get(key).decode()}", "", self._state.nonce)

    def _wait_before_poll(self, started_at: float) -> None:
        if self._check_cancellation:
            self._check_cancellation()
        time.sleep(min(MIN_POLL_SECONDS + (time.monotonic() - started_at) / 20, MAX_POLL_SECONDS))

    def _build_absence_error(self, ranks: list[int], step: str) -> errors.UnavailableError:
        return build_rank_error(f"ranks {ranks} did not join {step} within {self._timeout_seconds:g} s")

    def _build_decision_key(self, index: int) -> str:
        return f"{self._state.session}/{self._channel}/{index}"

    def _exchange_entry(self, entry: dict[str, Any], deadline: float) -> Any:
        """Returns the entries of all ranks, or None if another rank has cancelled this index."""
        store, index = self._store, self._state.next_indexes[self._channel]
        decision_key = self._build_decision_key(index)
        keys = [f"{decision_key}/{rank}" for rank in range(self.rank_count)]
        decision, is_in_time = CANCELLED, True
        try:
            self._state.next_indexes[self._channel] += 1
            store.set(keys[self.rank], json.dumps(entry))
            started_at = time.monotonic()
            while not store.check([decision_key]) and (is_in_time := time.monotonic() < deadline):
                if self.rank == 0 and store.check(keys):
                    decision = f"[{b','.join(store.multi_get(keys)).decode()}]"
                    break
                if self.rank == 0 and not self._state.is_session_shared:
                    self._reply_to_requests()
                self._wait_before_poll(started_at)
        finally:
            entries = json.loads(store.compare_set(decision_key, "", decision))
        if entries is not None:
            self._state.is_session_shared = True
            self._delete_keys_before(index)
        elif not is_in_time:
            absent_ranks = [rank for rank, key in enumerate(keys) if not store.check([key])] or [0]
            raise self._build_absence_error(absent_ranks, entry["step"])
        return entries

    def _delete_keys_before(self, end_index: int) -> None:
        """Every rank has reached `end_index`, so none reads an earlier key again."""
        for index in range(self._state.first_indexes[self._channel], end_index):
            self._store.delete_key(f"{self._build_decision_key(index)}/{self.rank}")
            if self.rank == 0:
                self._store.delete_key(self._build_decision_key(index))
        self._state.first_indexes[self._channel] = end_index
