"""The calls of sites and operators."""

import json
import math
import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, nullcontext, suppress
from copy import copy
from functools import partial
from itertools import chain
from operator import index
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self, TypeAlias, TypeVar, cast

from shardfold import _native
from shardfold._exchange import Exchange
from shardfold._progress import PollCallback, ProgressOption, build_timeout_check, report_progress
from shardfold._ranks import Collective, RankArguments
from shardfold._sharding import find_group
from shardfold._tensors import (
    PICKLE_SUFFIXES,
    FilePath,
    HostTensors,
    Tensor,
    Tensors,
    Update,
    allocate_array,
    allocate_torch_tensor,
    convert_update,
    name_tensors,
    open_update,
)
from shardfold._ties import check_ties, index_specs
from shardfold.errors import AbortedError, LayoutMismatchError, build_argument_error
from shardfold.optimizer import Optimizer
from shardfold.views import (
    ActionRecord,
    ClusterStatus,
    Explanation,
    Inclusion,
    ModelDescription,
    NodeStatus,
    Receipt,
    RoundRecord,
    RoundSummary,
    RoundView,
    SignedReceipt,
    SiteInfo,
    TensorSpec,
    UpdateKind,
    Verification,
)

if TYPE_CHECKING:
    import torch
    from numpy.typing import NDArray
    from torch.distributed import ProcessGroup

Duration: TypeAlias = float | str
"""Seconds, or text such as "5m"."""
Rate: TypeAlias = float | str
"""Bytes per second, or text such as "100MB/s"."""
TensorType = TypeVar("TensorType", bound=Tensor)


def _encode_arguments(arguments: object) -> str:
    def convert_integer(value: Any) -> int:
        try:
            return index(value)  # NumPy and PyTorch integers.
        except TypeError:
            raise build_argument_error(f"argument {value!r} is not an integer") from None

    return json.dumps(arguments, default=convert_integer)


def _convert_weight(weight: Any) -> int:
    if isinstance(weight, float) and weight.is_integer():
        weight = int(weight)
    with suppress(TypeError):
        if 1 <= index(weight) <= 2**40:
            return index(weight)
    raise build_argument_error(
        f"weight={weight!r}; expected an integer from 1 to 2^40, such as the count of training examples. "
        "The mean is divided by the sum of the weights, so only their ratios matter"
    )


def _format_duration(duration: Duration | None) -> str | None:
    return duration if duration is None or isinstance(duration, str) else f"{duration * 1000:.0f}ms"


def _format_rate(rate: Rate | None) -> str | None:
    return rate if rate is None or isinstance(rate, str) else f"{rate:.0f}B/s"


class Client:
    """A site's connection to a cluster. It can be shared by threads, pickled, and used after a fork.

    `profile` defaults to `SHARDFOLD_PROFILE`. `connect_timeout` is how long a call waits for a leader before
    it raises `UnavailableError`. `compression=False`, or that attribute, makes all transfers raw. `cache` is
    the URL of an HTTP cache for downloads, or "none", and defaults to `SHARDFOLD_CACHE`. Every call releases
    the GIL, and Ctrl-C cancels it.
    """

    def __init__(
        self,
        profile: FilePath | None = None,
        *,
        connect_timeout: Duration | None = None,
        compression: bool = True,
        cache: str | None = None,
    ) -> None:
        profile = os.environ.get("SHARDFOLD_PROFILE") if profile is None else profile
        if not profile:
            raise build_argument_error("no profile: pass profile=FILE or set SHARDFOLD_PROFILE")
        self.profile = Path(profile).absolute()
        self.compression = compression
        self.cache = cache
        self._connect_timeout = _format_duration(connect_timeout)
        self._native_client: _native.Client | None = None
        self._channel = "call"
        self._check_cancellation: Callable[[], None] | None = None
        self._get_native()

    def _get_native(self) -> _native.Client:
        native = self._native_client
        if native is None or native.is_inherited:
            native = self._native_client = _native.Client(self.profile, self._connect_timeout)
        return native

    def __getstate__(self) -> dict[str, object]:
        return {**self.__dict__, "_native_client": None}

    def _clone_for_thread(self, channel: str, check_cancellation: Callable[[], None]) -> Self:
        """Returns a client with the same connections, whose calls end when `check_cancellation` raises.

        Its collective calls can run at the same time as those on another `channel`.
        """
        clone = copy(self)
        clone._native_client = self._get_native()
        clone._channel, clone._check_cancellation = channel, check_cancellation
        return clone

    def _add_cancellation(self, on_poll: PollCallback | None) -> PollCallback:
        def run_checks(*counters: Any) -> None:
            if self._check_cancellation:
                self._check_cancellation()
            if on_poll:
                on_poll(*counters)

        return run_checks

    def _start_collective(self, tensors: Update, group: "ProcessGroup | None") -> Collective | None:
        """Returns None unless `group` is given or `tensors` holds a DTensor."""
        named_tensors = name_tensors(tensors)
        group = find_group(named_tensors) if group is None else group
        if group is None:
            return None
        timeout_seconds = self._get_native().rank_timeout_seconds
        return Collective(
            named_tensors, Exchange(group, self._channel, timeout_seconds, self._check_cancellation)
        )

    def close(self) -> None:
        """Releases the connections and threads once running calls end. A later call connects again."""
        self._native_client = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    @property
    def site(self) -> int | None:
        """The site ID in the profile, or None for an operator."""
        return self._get_native().site

    def _call(self, name: str, timeout: float | None = None, /, **arguments: object) -> Any:
        check_timeout = self._add_cancellation(build_timeout_check(timeout, f"result of {name}"))
        return json.loads(self._get_native().call(_encode_arguments({name: arguments}), check_timeout))

    def _convert_reference(
        self, reference: Update | None, round: int | None
    ) -> Path | _native.TensorSet | None:
        """Refuses tensors of which the model of `round` has none. The Rust client checks files."""
        source = None if reference is None else open_update(reference)
        if not isinstance(source, HostTensors):
            return source
        specs = index_specs(self.describe_model(round))
        shapes = {name: spec["shape"] for name, spec in specs.items()}
        shapes.setdefault(_native.FLAT_TENSOR_NAME, [sum(map(math.prod, shapes.values()))])
        if not any(shapes.get(name) == list(view.shape) for name, view in source.views.items()):
            message = f"no tensor of reference has a name and shape of the model of round {round}"
            raise LayoutMismatchError(message, "layout_mismatch")
        return source.native

    def _upload(
        self,
        update: Update,
        group: "ProcessGroup | None",
        progress: ProgressOption,
        description: str,
        weight: object = 1,
        reference: Update | None = None,
        **options: Any,
    ) -> Receipt:
        def encode_options() -> str:
            return _encode_arguments(
                {**options, "weight": _convert_weight(weight), "is_uncompressed": not self.compression}
            )

        def view_tensors(tensors: Tensors) -> HostTensors:
            if "round" not in options:
                return HostTensors(tensors)
            return HostTensors(
                tensors, describe_model=lambda: self.describe_model(options["round"]), skip_frozen=True
            )

        opening: AbstractContextManager[Path | _native.TensorSet | RankArguments]
        if collective := self._start_collective(update, group):
            collective.check_equal_arguments("upload", encode_options)
            opening = collective.connect_ranks(collective.view_parts(view_tensors))
        elif isinstance(update, str | os.PathLike):
            opening = nullcontext(convert_update(update))
        else:
            opening = nullcontext(view_tensors(update).native)
        with opening as source, report_progress(progress, description) as on_poll:
            receipt = self._get_native().upload(
                source,
                self._convert_reference(reference, options.get("round")),
                encode_options(),
                self._add_cancellation(on_poll),
            )
        return cast(Receipt, json.loads(receipt))

    def submit(
        self,
        update: Update,
        round: int,
        *,
        weight: int = 1,
        base: int | None = None,
        updates: UpdateKind | None = None,
        reference: Update | None = None,
        max_rate: Rate | None = None,
        until: Literal["accepted", "committed"] = "committed",
        progress: ProgressOption = None,
        group: "ProcessGroup | None" = None,
    ) -> Receipt:
        """Offers `update` to `round`, uploads it, and returns once it is accepted or committed.

        `update` is a path, a mapping of arrays or tensors such as a state dict, or one flat vector. Tensors
        in host memory are read in place and must not change until the call returns. Calling again with the
        same update resumes the upload or reports its outcome. With `updates`, a round that takes the other
        kind refuses the update.

        `reference` is an unchanged copy of the round that the update was trained from, and makes an upload of
        weights smaller. The default is the output of the site's last `fetch`, if it is unchanged.

        With DTensors or a `group`, every rank of the site makes this call with its own state dict and equal
        other arguments. `max_rate` then limits each rank, and `reference` is the whole model.
        """
        if round is None:
            raise build_argument_error("round=None; expected the number of an open round")
        return self._upload(
            update,
            group,
            progress,
            f"submit round {round}",
            round=round,
            weight=weight,
            base=base,
            updates=updates,
            reference=reference,
            max_rate=_format_rate(max_rate),
            until=until,
        )

    def _find_result(
        self, round: int | None, after: int | None, timeout: float | None
    ) -> _native.RoundResult:
        if round is not None and after is not None:
            raise build_argument_error(f"round={round} and after={after} exclude each other")
        selector = (
            {"Exactly": round} if round is not None else "Latest" if after is None else {"After": after}
        )
        check_timeout = self._add_cancellation(build_timeout_check(timeout, "committed round"))
        return self._get_native().find_result(_encode_arguments(selector), check_timeout)

    def _find_common_result(
        self, collective: Collective | None, round: int | None, after: int | None, timeout: float | None
    ) -> _native.RoundResult:
        """A round can commit between two ranks' lookups, so all ranks take the latest that any found."""
        if collective is None:
            return self._find_result(round, after, timeout)
        exchange = collective.exchange
        results: dict[int | None, _native.RoundResult] = {}

        def find_round(round: int | None, after: int | None) -> int:
            result = results.get(round) or self._find_result(round, after, timeout)
            results[result.round] = result
            return result.round

        latest_round = max(exchange.gather_results("the round lookup", lambda: find_round(round, after)))
        exchange.gather_results("the manifest lookup", lambda: find_round(latest_round, None))
        return results[latest_round]

    def _download(
        self,
        result: _native.RoundResult,
        target: str | _native.TensorSet | RankArguments,
        max_rate: Rate | None,
        progress: ProgressOption,
        reference: Update | None = None,
    ) -> int:
        source = self._convert_reference(reference, result.round)
        options = _encode_arguments(
            {"max_rate": _format_rate(max_rate), "is_uncompressed": not self.compression, "cache": self.cache}
        )
        with report_progress(progress, f"fetch round {result.round}") as on_poll:
            self._get_native().download(result, target, source, options, self._add_cancellation(on_poll))
        return result.round

    def fetch(
        self,
        output: FilePath,
        round: int | None = None,
        *,
        after: int | None = None,
        timeout: float | None = None,
        max_rate: Rate | None = None,
        skip_frozen: bool = False,
        reference: Update | None = None,
        progress: ProgressOption = None,
    ) -> int:
        """Writes a committed round to `output`, which appears only when whole and verified.

        Returns the round's number. The default is the latest committed round. With `after`, the call waits
        for a committed round above that number, for at most `timeout` seconds. `skip_frozen` leaves out the
        tensors that were frozen by `publish`. `reference` is a copy of the previous round, and makes the
        download smaller; the default is what the call overwrites.
        """
        # `Path` would drop the trailing slash that selects a checkpoint directory.
        output = os.fspath(output)
        if output.endswith(PICKLE_SUFFIXES):
            raise build_argument_error(f"output={output} names a pickle file; use the suffix .safetensors")
        if after is not None:
            self._get_native().check_output(output, build_timeout_check(timeout, "committed round"))
        result = self._find_result(round, after, timeout)
        return self._download(
            result.skip_frozen_tensors() if skip_frozen else result, output, max_rate, progress, reference
        )

    def fetch_into(
        self,
        target: Tensors,
        round: int | None = None,
        *,
        after: int | None = None,
        timeout: float | None = None,
        max_rate: Rate | None = None,
        progress: ProgressOption = None,
        group: "ProcessGroup | None" = None,
        skip_frozen: bool = False,
        reference: Update | None = None,
        tied: Mapping[str, str] | None = None,
    ) -> int:
        """Like `fetch`, but overwrites `target`, such as `model.state_dict()`, in place.

        Bytes are written before they are verified. If the call fails or is interrupted after its first
        write, `target` holds a mix of old and unverified values until a later fetch succeeds; the exception
        then has a note that says so. Names, shapes and dtypes are checked before the first write, and
        nothing is written after the call ends.

        `tied` maps the name of each separate copy of a tied tensor to the name that the model stores, unless
        the model's metadata does. With DTensors or a `group`, the call is collective, as in `submit`.
        """
        tied, names = dict(sorted((tied or {}).items())), list(name_tensors(target))
        if collective := self._start_collective(target, group):
            arguments = {"round": round, "after": after, "skip_frozen": skip_frozen, "tied": tied}
            collective.check_equal_arguments("download", lambda: _encode_arguments(arguments))
            if tied:
                names = list(chain(*collective.exchange.gather_results("the name exchange", names.copy)))
        result = self._find_common_result(collective, round, after, timeout)
        result = result.skip_frozen_tensors() if skip_frozen else result
        if tied:
            check_ties(tied, names, self.describe_model(result.round))
            result = result.add_ties(tied)
        return self._write_result(result, target, collective, max_rate, progress, reference, skip_frozen)

    def _write_result(
        self,
        result: _native.RoundResult,
        target: Tensors,
        collective: Collective | None,
        max_rate: Rate | None,
        progress: ProgressOption,
        reference: Update | None = None,
        skip_frozen: bool = False,
    ) -> int:
        describe_model = partial(self.describe_model, result.round)
        view_tensors = partial(
            HostTensors, is_target=True, describe_model=describe_model, skip_frozen=skip_frozen
        )
        tensors = collective.view_parts(view_tensors) if collective else view_tensors(target)
        opening = collective.connect_ranks(tensors) if collective else nullcontext(tensors.native)
        try:
            with opening as native_target:
                self._download(result, native_target, max_rate, progress, reference)
            tensors.copy_buffers_to_devices()
        except BaseException as error:
            if tensors.native.list_modified_names():
                error.add_note(
                    f"fetch_into wrote part of round {result.round}: the target holds a mix of old and "
                    "unverified values. Fetch again before you use it."
                )
            raise
        finally:
            tensors.mark_modified()
        return result.round

    def _fetch_new(
        self,
        allocate: Callable[[TensorSpec], TensorType],
        result: _native.RoundResult,
        max_rate: Rate | None,
        progress: ProgressOption,
    ) -> tuple[int, dict[str, TensorType]]:
        tensors = {spec["name"]: allocate(spec) for spec in json.loads(result.encode_tensor_specs())}
        return self._download(
            result, HostTensors(tensors, is_target=True).native, max_rate, progress
        ), tensors

    def fetch_arrays(
        self,
        round: int | None = None,
        *,
        after: int | None = None,
        timeout: float | None = None,
        max_rate: Rate | None = None,
        progress: ProgressOption = None,
    ) -> tuple[int, dict[str, "NDArray[Any]"]]:
        """Like `fetch`, but returns the round's number and new NumPy arrays. BF16 needs `ml_dtypes`."""
        return self._fetch_new(allocate_array, self._find_result(round, after, timeout), max_rate, progress)

    def fetch_state_dict(
        self,
        round: int | None = None,
        *,
        after: int | None = None,
        timeout: float | None = None,
        max_rate: Rate | None = None,
        progress: ProgressOption = None,
    ) -> tuple[int, dict[str, "torch.Tensor"]]:
        """Like `fetch`, but returns the round's number and new PyTorch tensors under the model's names."""
        result = self._find_result(round, after, timeout)
        return self._fetch_new(allocate_torch_tensor, result, max_rate, progress)

    def list_tensors(self) -> list[TensorSpec]:
        """Returns the current model's tensors that are not frozen, sorted by name."""
        return self.describe_model()["tensors"]

    def describe_model(self, round: int | None = None) -> ModelDescription:
        """Returns the updated, frozen and tied tensors of the model of `round`, or of the current model."""
        return cast(ModelDescription, self._call("describe_model", round=round))

    def get_round(self, round: int) -> RoundView:
        return cast(RoundView, self._call("get_round", round=round))

    def list_rounds(self) -> list[RoundSummary]:
        return cast(list[RoundSummary], self._call("list_rounds"))

    def wait_for_round(self, round: int, *, timeout: float | None = None) -> RoundView:
        """Returns once `round` is committed. Raises `AbortedError` if it aborts."""
        view = cast(RoundView, self._call("wait_round", timeout, round=round))
        if view["state"] == "aborted":
            raise AbortedError(f"round {round} was aborted: {view['abort_reason']}", "aborted")
        return view

    def wait_for_next_round(self, after: int = 0, *, timeout: float | None = None) -> RoundView:
        """Returns an open round above `after` that invites this site, and waits until there is one."""
        return cast(RoundView, self._call("wait_next_round", timeout, after=after))

    def decline_round(self, round: int) -> None:
        """Tells `round` not to wait for this site."""
        self._call("decline_round", round=round)

    def get_receipt(self, round: int, *, site: int | None = None) -> SignedReceipt:
        """Returns the signed statement that `round` includes this site's update. An operator names `site`."""
        return cast(SignedReceipt, self._call("get_receipt", round=round, site=site))

    def verify_receipt(self, receipt: SignedReceipt, update: Update | None = None) -> Inclusion:
        """Checks the signature, and that `update` is the included one, without contacting the cluster."""
        source = None if update is None else convert_update(update)
        statement = self._get_native().verify_receipt(json.dumps(receipt), source)
        return cast(Inclusion, json.loads(statement))


class Operator(Client):
    """An operator's connection. It can also fetch. An option that is None has the command's default."""

    def publish(
        self,
        model: Update,
        *,
        new_layout: bool = False,
        freeze: str | Iterable[str] = (),
        copy: str | Iterable[str] = (),
        slices: int | None = None,
        rank_count: int | None = None,
        max_rate: Rate | None = None,
        progress: ProgressOption = None,
        group: "ProcessGroup | None" = None,
    ) -> Receipt:
        """Commits `model`, bit for bit, as the next round. It can be collective, as `submit` can.

        With `new_layout`, its tensors are the cluster's model from this round on. The names or globs in
        `freeze` and `copy` imply that. `slices` changes the slice count. A new layout from the rank files of
        `torch.distributed.checkpoint` needs `rank_count`, the world size that saved them.
        """
        change = {
            "is_new_layout": new_layout,
            "freeze_globs": [freeze] if isinstance(freeze, str) else list(freeze),
            "copy_globs": [copy] if isinstance(copy, str) else list(copy),
            "slice_count": slices,
            "rank_count": rank_count,
        }
        return self._upload(
            model,
            group,
            progress,
            "publish",
            change=change,
            max_rate=_format_rate(max_rate),
            until="committed",
        )

    def open_round(
        self,
        sites: Iterable[int] | None = None,
        *,
        cutoff: Duration | None = None,
        deadline: Duration | None = None,
        max_overtime: Duration | None = None,
        min_sites: int = 2,
        base: int | None = None,
        optimizer: Optimizer | Literal["none"] | None = None,
        updates: UpdateKind | None = None,
        max_staleness: int = 0,
    ) -> RoundView:
        """Opens the next round for `sites`, or for all. `cutoff` and `deadline` count from the opening.

        `max_overtime` limits how much longer than until the deadline any upload may take.

        After a round with an optimizer, name one or "none". After a round of deltas, state `updates`. A round
        of deltas also accepts updates that were trained from up to `max_staleness` commits before `base`.
        """
        options = _build_round_options(
            sites,
            cutoff,
            deadline,
            max_overtime,
            min_sites,
            _build_step_options(optimizer, updates, max_staleness),
        )
        return cast(RoundView, self._call("open_round", options=options, base=base))

    def roll_back(self, round: int) -> RoundView:
        """Commits the result and the optimizer state of `round` again, as the next round."""
        return self.wait_for_round(self._call("roll_back", round=round)["round"])

    def _change_round(self, round: int, change: str) -> RoundView:
        return cast(RoundView, self._call("change_round", round=round, change=change))

    def cut_off_round(self, round: int) -> RoundView:
        """Refuses further offers to `round`."""
        return self._change_round(round, "Cutoff")

    def abort_round(self, round: int) -> RoundView:
        return self._change_round(round, "Abort")

    def pin_round(self, round: int) -> RoundView:
        """Exempts `round` from `keep_rounds`."""
        return self._change_round(round, "Pin")

    def unpin_round(self, round: int) -> RoundView:
        return self._change_round(round, "Unpin")

    def delete_round(self, round: int) -> RoundView:
        return self._change_round(round, "Delete")

    def hide_round(self, round: int) -> RoundView:
        """Lets only operators download the result of `round`. Call it before the sites submit."""
        return self._change_round(round, "HideFromSites")

    def explain_round(self, round: int) -> Explanation:
        """Says what `round` is waiting for, or what it waited for longest."""
        return cast(Explanation, self._call("explain_round", round=round))

    def verify_round(self, round: int, updates: Mapping[int, Update]) -> Verification:
        """Replays the reference over each accepted site's update. A difference raises `ShardfoldError`."""
        sources = {site: convert_update(update) for site, update in updates.items()}
        return cast(Verification, json.loads(self._get_native().verify(round, sources)))

    def set_schedule(
        self,
        every: Duration,
        sites: Iterable[int] | None = None,
        *,
        cutoff: Duration | None = None,
        deadline: Duration | None = None,
        max_overtime: Duration | None = None,
        min_sites: int = 2,
        base: Literal["latest"] | None = None,
        optimizer: Optimizer | Literal["none"] | None = None,
        updates: UpdateKind | None = None,
        max_staleness: int = 0,
    ) -> None:
        """Opens a round at most once in `every`. `base="latest"` bases each on the latest committed round."""
        if base not in ("latest", None):
            raise build_argument_error(f"base={base!r}; expected 'latest' or None")
        options = _build_round_options(
            sites,
            cutoff,
            deadline,
            max_overtime,
            min_sites,
            _build_step_options(optimizer, updates, max_staleness),
        )
        self._call("set_schedule", every=_format_duration(every), options=options, is_base_latest=bool(base))

    def clear_schedule(self) -> None:
        self._call("clear_schedule")

    def iterate_round_records(self, after: int = 0) -> Iterator[RoundRecord]:
        """Yields the permanent record of each ended round above `after`."""
        while page := self._call("list_round_records", after=after):
            after = page[-1]["round"]
            yield from page

    def iterate_actions(self, after: int = 0) -> Iterator[ActionRecord]:
        """Yields the permanent record of each operator action whose version is above `after`."""
        while page := self._call("list_actions", after=after):
            after = page[-1]["version"]
            yield from page

    def get_status(self) -> ClusterStatus:
        return cast(ClusterStatus, self._call("get_status"))

    def list_sites(self) -> list[SiteInfo]:
        return cast(list[SiteInfo], self._call("list_sites"))

    def set_max_weight(self, site: int, max_weight: int | None) -> None:
        """Limits the weight that `site` can offer. None removes the limit."""
        self._call("set_max_weight", site=site, max_weight=max_weight)

    def set_max_norm(self, limit: float | None) -> None:
        """Refuses each offer whose L2 norm is above `limit`. None removes the limit."""
        self._call("set_update_limit", statistic="norm", limit=limit and float(limit))

    def set_max_magnitude(self, limit: float | None) -> None:
        """Refuses each offer with a value whose magnitude is above `limit`. None removes the limit."""
        self._call("set_update_limit", statistic="max_magnitude", limit=limit and float(limit))

    def revoke_site(self, site: int) -> None:
        self._call("revoke_site", site=site)

    def list_nodes(self) -> list[NodeStatus]:
        return cast(list[NodeStatus], self._call("list_nodes"))

    def drain_node(self, node: str) -> None:
        self._call("drain_node", node=node)

    def remove_node(self, node: str, *, force: bool = False) -> None:
        """Removes `node`. Without `force`, it is refused while the node has the last copy of a sum."""
        self._call("remove_node", node=node, force=force)


def _build_step_options(
    optimizer: Optimizer | str | None, updates: UpdateKind | None, max_staleness: int
) -> dict[str, object]:
    options: dict[str, object] = {"optimizer": optimizer}
    if isinstance(optimizer, Optimizer):
        if updates and optimizer.updates not in (None, updates):
            raise build_argument_error(f"updates={updates!r}, but the optimizer has {optimizer.updates!r}")
        options, updates = {"optimizer": optimizer.name, **vars(optimizer)}, updates or optimizer.updates
    return {**options, "updates": updates, "max_staleness": max_staleness}


def _build_round_options(
    sites: Iterable[int] | None,
    cutoff: Duration | None,
    deadline: Duration | None,
    max_overtime: Duration | None,
    min_sites: int,
    step_options: dict[str, object],
) -> dict[str, object]:
    return {
        "sites": None if sites is None else list(sites),
        "cutoff": _format_duration(cutoff),
        "deadline": _format_duration(deadline),
        "max_overtime": _format_duration(max_overtime),
        "min_sites": min_sites,
        "optimizer": step_options,
    }
