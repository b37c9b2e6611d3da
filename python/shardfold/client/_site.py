"""The calls of a site: uploads, downloads, rounds and receipts."""

import json
import logging
import math
import operator
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from copy import copy
from functools import partial
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self, TypeVar, cast, get_args

from shardfold import _native
from shardfold._arguments import (
    Duration,
    Rate,
    convert_globs,
    convert_weight,
    encode_arguments,
    format_duration,
    format_rate,
)
from shardfold._exchange import Exchange
from shardfold._metrics import Metrics, convert_metrics
from shardfold._progress import PollCallback, ProgressOption, build_timeout_check, report_progress
from shardfold._ranks import Collective, RankArguments, open_source
from shardfold._sharding import find_group
from shardfold._state_dicts import (
    alias_tensors,
    check_fsdp1_copies,
    check_storages,
    may_have_temporary_copy,
    reshard_fsdp2_modules,
    watch_storages,
)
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
from shardfold.views import (
    Inclusion,
    ModelDescription,
    Receipt,
    RoundSummary,
    RoundView,
    SignedReceipt,
    TensorSpec,
    UpdateKind,
)

if TYPE_CHECKING:
    import torch
    from numpy.typing import NDArray
    from torch.distributed import ProcessGroup

TensorType = TypeVar("TensorType", bound=Tensor)
FileMode = Literal["update", "overwrite", "skip", "only"]
FetchDtype = Literal["f32"] | None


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
        self._connect_timeout = format_duration(connect_timeout)
        self._native_client: _native.Client | None = None
        self._channel = "call"
        # `SiteLoop` computes its deltas itself, and subtracts nothing from a copied tensor.
        self._has_copied_values = False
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

    @contextmanager
    def _start_collective(self, tensors: Update, group: "ProcessGroup | None") -> Iterator[Collective | None]:
        """Yields None unless `group` is given or `tensors` holds a DTensor."""
        named_tensors = name_tensors(tensors)
        group = find_group(named_tensors) if group is None else group
        if group is None:
            yield None
            return
        native = self._get_native()
        exchange = Exchange(group, self._channel, native.rank_timeout_seconds, self._check_cancellation)
        with exchange.reserve_channel():
            yield Collective(named_tensors, exchange, native.owner_id)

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
        return json.loads(self._get_native().call(encode_arguments({name: arguments}), check_timeout))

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
        metrics: Metrics | None = None,
        **options: Any,
    ) -> Receipt:
        def encode_options(values: dict[str, float]) -> str:
            common = {"weight": convert_weight(weight), "is_uncompressed": not self.compression}
            return encode_arguments({**options, **common, "metrics": values})

        def encode_common_options() -> str:
            """The ranks' metrics may differ, but an invalid one fails all ranks."""
            convert_metrics(metrics)
            return encode_options({})

        def view_tensors(tensors: Tensors) -> HostTensors:
            if "round" not in options:
                return HostTensors(tensors)
            return HostTensors(
                tensors, describe_model=lambda: self.describe_model(options["round"]), skip_frozen=True
            )

        opening: AbstractContextManager[Path | _native.TensorSet | RankArguments]
        with self._start_collective(update, group) as collective:
            if collective:
                collective.check_equal_arguments("upload", encode_common_options)
                opening = collective.connect_ranks(collective.view_parts(view_tensors))
            elif isinstance(update, str | os.PathLike):
                opening = nullcontext(convert_update(update))
            else:
                opening = nullcontext(view_tensors(update).native)
            with opening as source, report_progress(progress, description) as on_poll:
                receipt = self._get_native().upload(
                    source,
                    self._convert_reference(reference, options.get("round")),
                    encode_options(convert_metrics(metrics)),
                    self._add_cancellation(on_poll),
                )
        return cast(Receipt, json.loads(receipt))

    def _check_value_limits(self, update: Tensors, base: int, group: "ProcessGroup | None") -> None:
        """Raises `ValueLimitError` if `submit` would, and makes no offer."""
        with self._start_collective(update, group) as collective, open_source(update, collective) as source:
            self._get_native().check_value_limits(source, base, self._add_cancellation(None))

    def submit(
        self,
        update: Update,
        round: int,
        *,
        weight: int = 1,
        base: int | None = None,
        updates: UpdateKind | None = None,
        allow_unchanged: bool = False,
        min_cohort: int | None = None,
        allow_copied: str | Iterable[str] = (),
        metrics: Metrics | None = None,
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
        kind refuses the update. Weights that equal the base, and a delta of zeros, raise
        `UnchangedUpdateError` unless `allow_unchanged` is set. A round whose `min_sites` is below
        `min_cohort` raises `SmallCohortError`. Above 1, so does a model that copies tensors other than I64
        and BOOL from one site, unless the globs `allow_copied` match them. The round shows the sites'
        weighted means of `metrics`.

        `reference` is an unchanged copy of the round that the update was trained from, and makes an upload of
        weights smaller. The default is the output of the site's last `fetch`, if it is unchanged.

        With DTensors or a `group`, every rank of the site makes this call with its own state dict and equal
        other arguments. `max_rate` then limits each rank, `reference` is the whole model, and rank 0's
        `metrics` count.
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
            is_unchanged_allowed=bool(allow_unchanged),
            has_copied_values=self._has_copied_values,
            min_cohort=min_cohort,
            allowed_copy_globs=convert_globs(allow_copied),
            metrics=metrics,
            reference=reference,
            max_rate=format_rate(max_rate),
            until=until,
        )

    def _find_result(
        self,
        round: int | None,
        after: int | None,
        timeout: float | None,
        dtype: FetchDtype = None,
        output: str | None = None,
    ) -> _native.RoundResult:
        if dtype not in ("f32", None):
            raise build_argument_error(f"dtype={dtype!r}; expected 'f32' or None")
        if round is not None and after is not None:
            raise build_argument_error(f"round={round} and after={after} exclude each other")
        selector = (
            {"Exactly": round} if round is not None else "Latest" if after is None else {"After": after}
        )
        check_timeout = self._add_cancellation(build_timeout_check(timeout, "committed round"))
        version = "Unrounded" if dtype else "Served"
        return self._get_native().find_result(encode_arguments([selector, version]), output, check_timeout)

    def _find_common_result(
        self,
        collective: Collective | None,
        round: int | None,
        after: int | None,
        timeout: float | None,
        dtype: FetchDtype = None,
    ) -> _native.RoundResult:
        """A round can commit between two ranks' lookups, so all ranks take the latest that any found."""
        if collective is None:
            return self._find_result(round, after, timeout, dtype)
        exchange = collective.exchange
        results: dict[int | None, _native.RoundResult] = {}

        def find_round(round: int | None, after: int | None) -> int:
            result = results.get(round) or self._find_result(round, after, timeout, dtype)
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
        shared_groups: Sequence[list[str]] = (),
        files: FileMode = "update",
    ) -> int:
        source = self._convert_reference(reference, result.round)
        options = encode_arguments(
            {
                "max_rate": format_rate(max_rate),
                "is_uncompressed": not self.compression,
                "cache": self.cache,
                "shared_groups": shared_groups,
                "files": "update" if files == "only" else files,
                "is_only_files": files == "only",
            }
        )
        with report_progress(progress, f"fetch round {result.round}") as on_poll:
            on_poll = self._add_cancellation(on_poll)
            report = json.loads(self._get_native().download(result, target, source, options, on_poll))
        if kept_files := report["kept_files"]:
            message = "Kept this site's own %s in %s; files='overwrite' replaces them by the published ones"
            logging.getLogger("shardfold").warning(message, ", ".join(kept_files), target)
        return result.round

    def fetch(
        self,
        output: FilePath,
        round: int | None = None,
        *,
        after: int | None = None,
        timeout: float | None = None,
        dtype: FetchDtype = None,
        max_rate: Rate | None = None,
        skip_frozen: bool = False,
        files: FileMode = "update",
        reference: Update | None = None,
        progress: ProgressOption = None,
    ) -> int:
        """Writes a committed round to `output`, which appears only when whole and verified.

        Returns the round's number. The default is the latest committed round. With `after`, the call waits
        for a committed round above that number, for at most `timeout` seconds. `skip_frozen` leaves out the
        tensors that were frozen by `publish`. `reference` is a copy of the previous round, and makes the
        download smaller; the default is what the call overwrites.

        A round with `result_dtype="bf16"` is written as BF16. `dtype="f32"` selects its unrounded result.

        A directory also gets the model's published files, but keeps any that the site has saved or changed.
        `files` can also "overwrite" those, "skip" all files, or fetch "only" the files without the tensors.
        """
        if files not in get_args(FileMode):
            raise build_argument_error(f"files={files!r}; expected one of {get_args(FileMode)}")
        # `Path` would drop the trailing slash that selects a checkpoint directory.
        output = os.fspath(output)
        if output.endswith(PICKLE_SUFFIXES):
            raise build_argument_error(f"output={output} names a pickle file; use the suffix .safetensors")
        if after is not None and files != "only":
            check_timeout = build_timeout_check(timeout, "committed round")
            self._get_native().check_output(output, skip_frozen, check_timeout)
        result = self._find_result(round, after, timeout, dtype, output)
        result = result.skip_frozen_tensors() if skip_frozen else result
        return self._download(result, output, max_rate, progress, reference, files=files)

    def fetch_into(
        self,
        target: Tensors,
        round: int | None = None,
        *,
        after: int | None = None,
        timeout: float | None = None,
        dtype: FetchDtype = None,
        max_rate: Rate | None = None,
        progress: ProgressOption = None,
        group: "ProcessGroup | None" = None,
        skip_frozen: bool = False,
        reference: Update | None = None,
        tied: Mapping[str, str] | None = None,
        restore_on_error: bool = True,
    ) -> int:
        """Like `fetch`, but overwrites `target`, such as `model.state_dict()`, in place.

        What it overwrites is saved in `TMPDIR`, and written back if the call fails or is
        interrupted. With `restore_on_error=False` nothing is saved, and `target` can then hold a mix of old
        and unverified values; the exception has a note that says so. Nothing is written after the call ends.
        Float32 tensors take the values of a BF16 result exactly.

        `tied` maps the name of each separate copy of a tied tensor to the name that the model stores, unless
        the model's metadata does. With DTensors or a `group`, the call is collective, as in `submit`.
        """
        check_fsdp1_copies(target)
        reshard_fsdp2_modules(target)
        target, final_exchange = alias_tensors(target), None
        tied, names = dict(sorted((tied or {}).items())), list(name_tensors(target))
        written_rounds: list[int] = []
        try:
            with self._start_collective(target, group) as collective:
                if collective:
                    arguments = {
                        "round": round,
                        "after": after,
                        "skip_frozen": skip_frozen,
                        "tied": tied,
                        "dtype": dtype,
                    }
                    collective.check_equal_arguments("download", lambda: encode_arguments(arguments))
                    # An exchange after the download can fail a complete call, so it needs a likely copy.
                    if any(
                        collective.exchange.gather_results(
                            "the owner check", partial(may_have_temporary_copy, target)
                        )
                    ):
                        final_exchange = collective.exchange
                    if tied:
                        names = list(
                            chain(*collective.exchange.gather_results("the name exchange", names.copy))
                        )
                result = self._find_common_result(collective, round, after, timeout, dtype)
                result = result.skip_frozen_tensors() if skip_frozen else result
                if tied:
                    check_ties(tied, names, self.describe_model(result.round))
                    result = result.add_ties(tied)
                written_names = self._write_result(
                    result,
                    target,
                    collective,
                    max_rate,
                    progress,
                    reference,
                    skip_frozen,
                    restore_on_error,
                    lambda: written_rounds.append(result.round),
                    tied,
                )
            storages = watch_storages(target, written_names)
            del target, collective
            if final_exchange:
                with final_exchange.reserve_channel():
                    final_exchange.gather_results(
                        "the check for temporary copies", partial(check_storages, storages)
                    )
            else:
                check_storages(storages)
        except BaseException as error:
            if written_rounds:
                error.add_note(f"The target of fetch_into holds all of round {written_rounds[0]}.")
            raise
        return result.round

    def _write_result(
        self,
        result: _native.RoundResult,
        target: Tensors,
        collective: Collective | None,
        max_rate: Rate | None,
        progress: ProgressOption,
        reference: Update | None = None,
        skip_frozen: bool = False,
        has_backup: bool = False,
        on_complete: Callable[[], None] = lambda: None,
        tied: Mapping[str, str] = {},
    ) -> set[str]:
        """Returns the names of the tensors that it has written."""

        def describe_model() -> ModelDescription:
            model = self.describe_model(result.round)
            return {**model, "tied": {**model["tied"], **tied}}

        view_tensors = partial(
            HostTensors, is_target=True, describe_model=describe_model, skip_frozen=skip_frozen
        )
        tensors = collective.view_parts(view_tensors) if collective else view_tensors(target)
        groups = tensors.shared_groups
        if collective:
            groups = list(chain(*collective.exchange.gather_results("the tie exchange", groups.copy)))
        opening = collective.connect_ranks(tensors) if collective else nullcontext(tensors.native)
        run_on_ranks = (
            partial(collective.exchange.gather_results, "the backup") if collective else operator.call
        )
        with opening as native_target:
            download = partial(self._download, result, native_target, max_rate, progress, reference, groups)
            tensors.write_values(result.round, has_backup, run_on_ranks, download, on_complete)
        return tensors.native.list_modified_names()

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
        dtype: FetchDtype = None,
        max_rate: Rate | None = None,
        progress: ProgressOption = None,
    ) -> tuple[int, dict[str, "NDArray[Any]"]]:
        """Like `fetch`, but returns the round's number and new NumPy arrays. BF16 needs `ml_dtypes`."""
        return self._fetch_new(
            allocate_array, self._find_result(round, after, timeout, dtype), max_rate, progress
        )

    def fetch_state_dict(
        self,
        round: int | None = None,
        *,
        after: int | None = None,
        timeout: float | None = None,
        dtype: FetchDtype = None,
        max_rate: Rate | None = None,
        progress: ProgressOption = None,
    ) -> tuple[int, dict[str, "torch.Tensor"]]:
        """Like `fetch`, but returns the round's number and new PyTorch tensors under the model's names."""
        result = self._find_result(round, after, timeout, dtype)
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
