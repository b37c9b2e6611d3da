"""Checks that the separate copies of a tied tensor, on any ranks, are equal. An update has only one."""

from itertools import chain

from shardfold._site_loop.model import LocalModel
from shardfold._site_loop.worker import Worker
from shardfold.errors import LayoutMismatchError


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
