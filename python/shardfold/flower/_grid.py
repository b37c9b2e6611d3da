"""Lets the strategy act while Flower waits for replies."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from unittest.mock import patch

from flwr.app import Message
from flwr.serverapp import Grid


@contextmanager
def observe_grid(
    grid: Grid, on_push: Callable[[list[Message]], None], on_poll: Callable[[set[int]], None]
) -> Iterator[None]:
    """Calls `on_push` before messages are sent, and `on_poll` with the awaited nodes after each poll.

    It replaces methods of `grid` itself, because a wrapper strategy polls the object that its caller gave it.
    """
    push, pull = grid.push_messages, grid.pull_messages
    node_by_message: dict[str, int] = {}

    def push_messages(messages: Iterable[Message]) -> list[str]:
        messages = list(messages)
        on_push(messages)
        message_ids = list(push(messages))
        nodes = [message.metadata.dst_node_id for message in messages]
        node_by_message.update(zip(message_ids, nodes, strict=True))
        return message_ids

    def pull_messages(message_ids: Iterable[str]) -> list[Message]:
        pending_ids = set(filter(None, message_ids))
        replies = list(pull(list(pending_ids)))
        pending_ids -= {reply.metadata.reply_to_message_id for reply in replies}
        on_poll({node_by_message[message_id] for message_id in pending_ids & node_by_message.keys()})
        return replies

    with patch.multiple(grid, push_messages=push_messages, pull_messages=pull_messages):
        yield
