"""The calls that only an operator can make."""

import json
import logging
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Literal, cast

from shardfold._arguments import Duration, Rate, format_duration, format_rate
from shardfold._command import run_command
from shardfold._metrics import Metrics, convert_metrics
from shardfold._progress import ProgressOption
from shardfold._tensors import FilePath, Update, convert_update
from shardfold.client._site import Client
from shardfold.errors import build_argument_error
from shardfold.optimizer import Optimizer
from shardfold.views import (
    ActionRecord,
    ClusterStatus,
    Explanation,
    NodeStatus,
    ReaderRecord,
    Receipt,
    ResultDtype,
    RoundRecord,
    RoundView,
    SiteInfo,
    UpdateDtype,
    UpdateKind,
    Verification,
)

if TYPE_CHECKING:
    from torch.distributed import ProcessGroup


class Operator(Client):
    """An operator's connection. It can also fetch. An option that is None has the command's default."""

    def publish(
        self,
        model: Update,
        *,
        files: FilePath | Iterable[FilePath] | None = None,
        keep_files: bool = False,
        new_layout: bool = False,
        freeze: str | Iterable[str] = (),
        copy: str | Iterable[str] = (),
        slices: int | None = None,
        rank_count: int | None = None,
        ignore_metadata: bool = False,
        no_optimizer_state: bool = False,
        max_rate: Rate | None = None,
        progress: ProgressOption = None,
        group: "ProcessGroup | None" = None,
    ) -> Receipt:
        """Commits `model`, bit for bit, as the next round. It can be collective, as `submit` can.

        With `new_layout`, its tensors are the cluster's model from this round on. The names or globs in
        `freeze` and `copy` imply that. `slices` changes the slice count. A new layout from the rank files of
        `torch.distributed.checkpoint` needs `rank_count`, the world size that saved them. A file whose
        `__metadata__` differs from the model's needs `new_layout`, or `ignore_metadata` to keep the model's.

        `files` replaces the files that `fetch` writes into a directory. A directory stands for its
        `config.json` and its tokenizer, and an empty list removes them. `keep_files` keeps the model's,
        although `model` has other shapes or comes with other files. `no_optimizer_state` ignores an
        archive's optimizer state.
        """
        file_paths = [files] if isinstance(files, str | os.PathLike) else files
        change = {
            "is_new_layout": new_layout,
            "freeze_globs": [freeze] if isinstance(freeze, str) else list(freeze),
            "copy_globs": [copy] if isinstance(copy, str) else list(copy),
            "file_paths": None if file_paths is None else [os.fspath(path) for path in file_paths],
            "slice_count": slices,
            "rank_count": rank_count,
            "should_ignore_metadata": bool(ignore_metadata),
            "should_keep_files": bool(keep_files),
            "should_skip_optimizer_state": bool(no_optimizer_state),
        }
        receipt = self._upload(
            model,
            group,
            progress,
            "publish",
            change=change,
            max_rate=format_rate(max_rate),
            until="committed",
        )
        if omitted_files := receipt["omitted_files"]:
            message = "Not published: %s. Add those that sites need to files="
            logging.getLogger("shardfold").warning(message, ", ".join(omitted_files))
        return receipt

    def open_round(
        self,
        sites: Iterable[int] | None = None,
        *,
        sample: int | None = None,
        sample_seed: int | None = None,
        cutoff: Duration | None = None,
        deadline: Duration | None = None,
        max_overtime: Duration | None = None,
        min_sites: int = 2,
        quorum: int | None = None,
        grace: Duration | None = None,
        base: int | None = None,
        optimizer: Optimizer | Literal["none"] | None = None,
        updates: UpdateKind | None = None,
        update_dtype: UpdateDtype = "f32",
        result_dtype: ResultDtype = "f32",
        max_staleness: int = 0,
    ) -> RoundView:
        """Opens the next round for `sites`, or for all. `cutoff` and `deadline` count from the opening.

        `max_overtime` limits how much longer than until the deadline any upload may take. With a `quorum`,
        the cutoff comes `grace` after that many sites have offered, unless `cutoff` is earlier. With a
        `sample`, the round invites only that many sites, at random. A `sample_seed` makes that repeatable.

        After a round with an optimizer, name one or "none". After a round of deltas, state `updates`. A round
        of deltas also accepts updates that were trained from up to `max_staleness` commits before `base`.
        Its sites round their float32 deltas to `update_dtype`, and download the result in `result_dtype`.
        """
        options = _build_round_options(
            sites,
            sample,
            sample_seed,
            cutoff,
            deadline,
            max_overtime,
            min_sites,
            quorum,
            grace,
            _build_step_options(optimizer, updates, update_dtype, result_dtype, max_staleness),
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

    def attach_metrics(self, round: int, metrics: Metrics) -> RoundView:
        """Adds `metrics` to the `evaluation` of the committed `round`. Every role may do this."""
        return cast(RoundView, self._call("attach_metrics", round=round, metrics=convert_metrics(metrics)))

    def explain_round(self, round: int) -> Explanation:
        """Says what `round` is waiting for, or what it waited for longest."""
        return cast(Explanation, self._call("explain_round", round=round))

    def verify_round(self, round: int, updates: Mapping[int, Update]) -> Verification:
        """Replays the reference over each accepted site's update. A difference raises `ShardfoldError`."""
        sources = {site: convert_update(update) for site, update in updates.items()}
        return cast(Verification, json.loads(self._get_native().verify(round, sources)))

    def set_schedule(
        self,
        every: Duration | None = None,
        sites: Iterable[int] | None = None,
        *,
        sample: int | None = None,
        sample_seed: int | None = None,
        cutoff: Duration | None = None,
        deadline: Duration | None = None,
        max_overtime: Duration | None = None,
        min_sites: int = 2,
        quorum: int | None = None,
        grace: Duration | None = None,
        base: Literal["latest"] | None = None,
        optimizer: Optimizer | Literal["none"] | None = None,
        updates: UpdateKind | None = None,
        update_dtype: UpdateDtype = "f32",
        result_dtype: ResultDtype = "f32",
        max_staleness: int = 0,
    ) -> None:
        """Opens a round at most once in `every`. `base="latest"` bases each on the latest committed round.

        With a `quorum` and without `every`, the rounds run back to back. Each round draws its own `sample`.
        """
        if base not in ("latest", None):
            raise build_argument_error(f"base={base!r}; expected 'latest' or None")
        options = _build_round_options(
            sites,
            sample,
            sample_seed,
            cutoff,
            deadline,
            max_overtime,
            min_sites,
            quorum,
            grace,
            _build_step_options(optimizer, updates, update_dtype, result_dtype, max_staleness),
        )
        self._call("set_schedule", every=format_duration(every), options=options, is_base_latest=bool(base))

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

    def iterate_readers(self, after: int = 0) -> Iterator[ReaderRecord]:
        """Yields who has received the keys of each committed round above `after`."""
        while page := self._call("list_readers", after=after):
            after = page[-1]["round"]
            yield from page

    def get_status(self) -> ClusterStatus:
        return cast(ClusterStatus, self._call("get_status"))

    def list_sites(self) -> list[SiteInfo]:
        return cast(list[SiteInfo], self._call("list_sites"))

    def set_max_weight(self, site: int, max_weight: int | None) -> None:
        """Limits the weight that `site` can offer. None removes the limit."""
        self._call("set_max_weight", site=site, max_weight=max_weight)

    def set_max_norm(self, limit: float | None) -> None:
        """Refuses each offer whose L2 norm is above `limit`, from the next round. None removes the limit."""
        self._call("set_update_limit", statistic="norm", limit=limit and float(limit))

    def set_copies(self, count: int) -> None:
        """Keeps each committed round in `count` failure domains, 2 or 3, as far as disk space allows."""
        self._call("change_settings", values=[{"copies": count}])

    def set_max_norm_ratio(self, ratio: float | None) -> None:
        """Drops each update above `ratio` times the median norm, from the next round. None disables it."""
        self._call("change_settings", values=[{"max_norm_ratio": ratio and float(ratio)}])

    def set_max_magnitude(self, limit: float | None) -> None:
        """Refuses each offer with a value whose magnitude is above `limit`. None removes the limit."""
        self._call("set_update_limit", statistic="max_magnitude", limit=limit and float(limit))

    def set_read_access(self, access: Literal["all", "contributors"]) -> None:
        """With "contributors", a site reads only the rounds that include it or that it is to train from."""
        self._call("change_settings", values=[{"read_access": access}])

    def add_operator(
        self, name: str, output: FilePath, *, role: Literal["admin", "rounds", "reader"] = "admin"
    ) -> None:
        """Admits an operator, and writes its profile to the new file `output`."""
        run_command("operator", "add", name, role=role, output=os.fspath(output), profile=self.profile)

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
    optimizer: Optimizer | str | None,
    updates: UpdateKind | None,
    update_dtype: UpdateDtype,
    result_dtype: ResultDtype,
    max_staleness: int,
) -> dict[str, object]:
    options: dict[str, object] = {"optimizer": optimizer}
    if isinstance(optimizer, Optimizer):
        if updates and optimizer.updates not in (None, updates):
            raise build_argument_error(f"updates={updates!r}, but the optimizer has {optimizer.updates!r}")
        options, updates = {"optimizer": optimizer.name, **vars(optimizer)}, updates or optimizer.updates
    dtypes = {"update_dtype": update_dtype, "result_dtype": result_dtype}
    return {**options, **dtypes, "updates": updates, "max_staleness": max_staleness}


def _build_round_options(
    sites: Iterable[int] | None,
    sample: int | None,
    sample_seed: int | None,
    cutoff: Duration | None,
    deadline: Duration | None,
    max_overtime: Duration | None,
    min_sites: int,
    quorum: int | None,
    grace: Duration | None,
    step_options: dict[str, object],
) -> dict[str, object]:
    return {
        "sites": None if sites is None else list(sites),
        "sample": sample,
        "sample_seed": sample_seed,
        "cutoff": format_duration(cutoff),
        "deadline": format_duration(deadline),
        "max_overtime": format_duration(max_overtime),
        "min_sites": min_sites,
        "quorum": quorum,
        "grace": format_duration(grace),
        "optimizer": step_options,
    }
