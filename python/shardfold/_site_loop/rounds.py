"""Decides from the recent rounds which one an update can enter, and whether a base is recent enough."""

from collections.abc import Container, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, takewhile
from typing import NamedTuple

from shardfold._site_loop.updates import UpdateHeader
from shardfold.client import Client
from shardfold.errors import RefusedError, build_argument_error
from shardfold.views import RoundView

# After these refusals, a site can offer again in the same round.
REPEATABLE_REFUSALS = (
    "stale_base",
    "weight_limit",
    "value_limit",
    "update_kind_mismatch",
    "upgrade_required",
)
# A search through missed rounds looks up this many at once.
LOOKUP_COUNT = 32


def is_live(view: RoundView) -> bool:
    return view["state"] in ("open", "closed")


def is_awaiting_offer(view: RoundView) -> bool:
    """A site's view lists only that site."""
    is_refused = any(refusal["reason"] not in REPEATABLE_REFUSALS for refusal in view["refused"])
    return view["state"] == "open" and is_invited(view) and not view["offered"] and not is_refused


def is_invited(view: RoundView) -> bool:
    return view["kind"] == "average" and bool(view["invited"])


def check_result_kind(view: RoundView) -> None:
    if view["updates"] == "deltas" and view["optimizer"] is None:
        raise build_argument_error(
            f"round {view['round']} commits a mean of deltas, which is not a model; open rounds with an "
            "optimizer, such as --optimizer sgd --momentum 0"
        )


def find_round(client: Client, round: int) -> RoundView | None:
    try:
        return client.get_round(round)
    except RefusedError as error:
        if error.code not in ("not_found", "expired"):
            raise
        return None


def is_downloadable(view: RoundView | None) -> bool:
    if view is None or view["state"] != "committed":
        return False
    return not view["is_deleted"] and not view["is_hidden_from_sites"]


def is_lost(client: Client, round: int) -> bool:
    """Returns whether `round` has no record although its number is used, as after a partial recovery."""
    try:
        client.get_round(round)
    except RefusedError as error:
        return error.code == "expired"
    return False


def iterate_earlier_rounds(client: Client, round: int) -> Iterator[RoundView]:
    """Yields the rounds below `round`, newest first. A recovery can leave any gap in the numbers."""
    while (round := round - 1) > 0:
        if view := find_round(client, round):
            yield view
        else:
            round = 1 + max(
                (item["round"] for item in client.list_rounds() if item["round"] < round), default=0
            )


def find_newest_round(client: Client, known_round: int) -> RoundView | None:
    """A restore can have removed `known_round`, and even all rounds."""
    known_round = known_round or max((summary["round"] for summary in client.list_rounds()), default=0)
    view = next(iterate_earlier_rounds(client, known_round + 1), None)
    try:
        while view and not is_live(view):
            view = client.get_round(view["round"] + 1)
    except RefusedError as error:
        if error.code == "expired":
            return client.get_round(max(summary["round"] for summary in client.list_rounds()))
        if error.code != "not_found":
            raise
    return view


def list_bases(client: Client, view: RoundView) -> list[int]:
    """Returns the rounds that an update for `view` may be trained from, newest first.

    A round without a base accepts any update, but only one from the latest result belongs in its mean.
    """
    if view["base"] is not None:
        return [view["base"], *view["stale_bases"]]
    views = iterate_earlier_rounds(client, view["round"]) if is_awaiting_offer(view) else ()
    return next(([earlier["round"]] for earlier in views if is_downloadable(earlier)), [])


def find_last_result(
    client: Client, newest_round: int, last_round: int | None, excluded_rounds: Container[int]
) -> RoundView | None:
    """Returns the newest round up to `last_round` that can be downloaded."""
    views = iterate_earlier_rounds(client, min(newest_round, last_round or newest_round) + 1)
    return next(
        (view for view in views if is_downloadable(view) and view["round"] not in excluded_rounds), None
    )


def has_later_result(client: Client, newest: RoundView, round: int) -> bool:
    views = chain([newest], iterate_earlier_rounds(client, newest["round"]))
    return any(map(is_downloadable, takewhile(lambda view: view["round"] > round, views)))


def has_valid_start(client: Client, header: UpdateHeader, newest_round: int, bases: list[int]) -> bool:
    """Returns whether a round that accepts `bases` continues the model that the update was trained from.

    That model had the deltas of the update's parents, and a rollback can have discarded their rounds.
    """
    if header.base not in bases or not header.parent_serials:
        return header.base in bases
    if not set(header.parent_rounds) <= set(bases):
        return False
    views = takewhile(
        lambda view: view["round"] > header.ended_round, iterate_earlier_rounds(client, newest_round)
    )
    return all(view["round"] in bases for view in views if view["state"] == "committed" and view["accepted"])


def find_last_contribution(client: Client, view: RoundView, min_round: int) -> RoundView | None:
    """Returns the newest round from `min_round` on that includes the site, among those that `view` continues.

    A rollback has its target as its base, and a publish has none.
    """
    views: dict[int, RoundView | None] = {}
    with ThreadPoolExecutor(LOOKUP_COUNT, "shardfold-lookup") as executor:
        while (round := view["base"] or 0) >= min_round:
            if round not in views:
                # A site that has missed no round needs only the first.
                rounds = range(round, min_round - 1, -1)[: LOOKUP_COUNT if views else 1]
                views = dict(zip(rounds, executor.map(partial(find_round, client), rounds), strict=True))
            if (base := views[round]) is None or (base["kind"] == "average" and base["accepted"]):
                return base
            view = base
    return None


class Forecast(NamedTuple):
    """The round that a site's next update will enter, and the committed bases that it will accept."""

    round: int
    bases: list[int]


def forecast_round(newest: RoundView, bases: list[int], pending_rounds: Sequence[int | None]) -> Forecast:
    """Assumes that later rounds commit, and have the options of `newest`, which accepts `bases`.

    `pending_rounds` has the round of each of the site's earlier updates, or None if it has none yet.
    """
    queued_count = sum(round != newest["round"] for round in pending_rounds)
    is_available = is_awaiting_offer(newest) and newest["round"] not in pending_rounds
    round = newest["round"] + queued_count + (not is_available)
    if round == newest["round"]:
        return Forecast(round, bases)
    if newest["max_staleness"] == 0 or not is_invited(newest):
        return Forecast(round, [])
    if newest["state"] == "committed":
        bases = [newest["round"], *bases]
    future_commit_count = queued_count + (is_live(newest) and not is_available)
    return Forecast(round, bases[: max(0, newest["max_staleness"] + 1 - future_commit_count)])
