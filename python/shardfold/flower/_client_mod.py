"""The ClientApp's side."""

from collections.abc import Callable, Mapping
from typing import Any, cast

from flwr.app import ArrayRecord, ConfigRecord, Context, Message, RecordDict

from shardfold.client import Client
from shardfold.errors import build_argument_error
from shardfold.flower._records import (
    OUTAGE_TIMEOUT,
    RECORD_KEY,
    fetch_record,
    find_stored_names,
    has_evident_order,
    list_widened_names,
    view_record,
)
from shardfold.views import ModelDescription

PROFILE_KEY = "shardfold-profile"


def _get_weight(content: RecordDict, weight_key: str) -> int:
    weights = [record[weight_key] for record in content.metric_records.values() if weight_key in record]
    if len(weights) != 1 or isinstance(weights[0], list) or not float(weights[0]).is_integer():
        raise build_argument_error(f"the reply has {weight_key}={weights}; expected one integer metric")
    return int(weights[0])


def _connect_after_training(client: Client) -> Client:
    """A node that cannot reach the cluster fails before it trains. Any other waits out an outage."""
    return Client(client.profile, connect_timeout=OUTAGE_TIMEOUT)


def _report_order(
    record: ArrayRecord, stored_names: dict[str, str], model: ModelDescription
) -> ConfigRecord | None:
    """Returns the order and the undeclared ties of a reply, or None if the presumed ones are evidently right.

    Flower's own strategies send the arrays in the replies' order, and apps read them by position.
    """
    replied = find_stored_names(record, model, stored_names)
    replied = {name: stored_name for name, stored_name in replied.items() if stored_name in stored_names}
    is_echo = list(replied) == [name for name in stored_names if name in record]
    if is_echo and has_evident_order(stored_names):
        return None
    ordered = replied | stored_names
    return ConfigRecord({"names": list(ordered), "stored-names": list(ordered.values()), "is-echo": is_echo})


def offload_arrays(
    message: Message,
    context: Context,
    call_next: Callable[[Message, Context], Message],
    *,
    allow_unchanged: bool = False,
) -> Message:
    """A ClientApp mod that fetches the model into the message and submits the reply's arrays.

    The site's profile is `shardfold-profile` of the node's configuration, or `SHARDFOLD_PROFILE`. A reply
    with the received arrays fails, unless the mod is `partial(offload_arrays, allow_unchanged=True)`.
    """
    if RECORD_KEY not in message.content.config_records:
        return call_next(message, context)
    settings = cast(Mapping[str, Any], message.content.pop(RECORD_KEY))
    with Client(cast(str | None, context.node_config.get(PROFILE_KEY))) as client:
        if "base" not in settings:
            if client.site is None:
                raise build_argument_error(
                    f"{client.profile} is an operator's profile; training needs a site's"
                )
            # Text, because a site ID can exceed Flower's signed integers.
            return Message(
                RecordDict({RECORD_KEY: ConfigRecord({"site": str(client.site)})}), reply_to=message
            )

        stored_names = dict(zip(settings["names"], settings["stored-names"], strict=True))
        base_record = fetch_record(client, settings["base"], stored_names)
        model = client.describe_model(settings["base"])
        widened_names = list_widened_names(base_record, model)
        # The strategy sends no arrays, so any in the message are those of a wrapper.
        given = message.content.array_records.get(settings["arrays-key"])
        if not given:
            message.content[settings["arrays-key"]] = base_record
        elif base_record.keys() - given.keys():
            message.content[settings["arrays-key"]] = ArrayRecord({**base_record, **given})
        reply = call_next(message, context)
        if "round" not in settings or reply.has_error():
            return reply

        records = reply.content.array_records
        if len(records) != 1:
            raise build_argument_error(f"the reply has the ArrayRecords {list(records)}; expected one")
        [(key, record)] = records.items()
        weight = _get_weight(reply.content, settings["weight-key"])
        if settings.get("is-order-presumed") and (report := _report_order(record, stored_names, model)):
            reply.content[RECORD_KEY] = report
        elif weight != 0:
            update = view_record(record, stored_names, settings["declared-names"])
            update |= {name: update[name].astype("float16") for name in update.keys() & widened_names}
            # A ClientApp can release the base's arrays to save memory, or reply with the same record.
            has_base = base_record is not record and len(base_record) == len(stored_names)
            _connect_after_training(client).submit(
                update,
                settings["round"],
                weight=weight,
                base=settings["base"],
                updates="weights",
                allow_unchanged=allow_unchanged,
                reference=view_record(base_record, stored_names) if has_base else None,
                until="accepted",
                progress=False,
            )
        reply.content[key] = ArrayRecord()
        return reply
