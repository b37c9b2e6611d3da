"""The separate copies of a tied tensor, on any ranks. An update has only one of those with equal shards."""

from collections.abc import Mapping
from itertools import chain

from shardfold._sharding import Shards
from shardfold._site_loop.model import LocalModel
from shardfold._site_loop.worker import Worker
from shardfold.errors import LayoutMismatchError
from shardfold.views import ModelDescription, TensorSpec


def describe_positions(shards: Shards, tied: Mapping[str, str]) -> dict[str, str]:
    """Returns which part this rank has of each tensor that `tied` names. It is empty for the whole tensor."""
    names = shards.keys() & {*tied, *tied.values()}
    parts = {
        name: [part for part in shards.parts.get(name, ()) if part.sizes != part.tensor_shape]
        for name in names
    }
    return {name: str(parts[name] or "") for name in names}


def find_resharded_copies(positions_by_rank: list[dict[str, str]], tied: Mapping[str, str]) -> dict[str, str]:
    """Returns the entries of `tied` whose tensor has other shards than the first one of its tie."""

    def collect_positions(name: str) -> set[str]:
        return {positions[name] for positions in positions_by_rank if name in positions}

    first_names: dict[str, str] = {}
    resharded = {}
    for name in sorted(set(chain(*positions_by_rank)), key=lambda name: (name in tied, name)):
        first_name = first_names.setdefault(tied.get(name, name), name)
        if collect_positions(name) != collect_positions(first_name) or any(
            positions[name] != positions[first_name]
            for positions in positions_by_rank
            if positions.keys() >= {name, first_name}
        ):
            resharded[name] = tied[name]
    return resharded


def append_copies(specs: list[TensorSpec], copies: Mapping[str, str]) -> list[TensorSpec]:
    spec_by_name = {spec["name"]: spec for spec in specs}
    names = [name for name in copies if copies[name] in spec_by_name]
    added: list[TensorSpec] = [{**spec_by_name[copies[name]], "name": name} for name in names]
    return specs + added


def separate_copies(description: ModelDescription, copies: Mapping[str, str]) -> ModelDescription:
    """Returns a model in which each of `copies` has its own buffers. `Client.submit` compares them."""
    tensors, frozen = (
        append_copies(specs, copies) for specs in (description["tensors"], description["frozen"])
    )
    return {**description, "tensors": tensors, "frozen": frozen}


def check_tied_copies(worker: Worker, model: LocalModel) -> None:
    stored_names = set(chain(*worker.run_on_all_ranks("the list of tied copies", model.list_copied_names)))
    if not stored_names:
        return
    summaries = worker.run_on_all_ranks("the check of ties", lambda: model.summarize_shards(stored_names))
    # The lowest rank's replica counts, as in `Client.submit`.
    checksums_by_shard: dict[tuple[str, str], dict[str, int]] = {}
    for stored_name, name, position, checksum in chain(*summaries):
        checksums_by_shard.setdefault((stored_name, position), {}).setdefault(name, checksum)
    for checksums in checksums_by_shard.values():
        if len(names := {checksum: name for name, checksum in checksums.items()}.values()) > 1:
            first_name, name, *_ = names
            message = (
                f"{name!r} differs from {first_name!r}, but the cluster's model stores them as one tied "
                "tensor; tie them in the site's model too"
            )
            raise LayoutMismatchError(message, "layout_mismatch")
