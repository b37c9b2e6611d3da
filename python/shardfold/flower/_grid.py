"""Lets the strategy act while Flower waits for replies."""

import math
import time
from collections.abc import Callable, Iterable
from typing import Any

from flwr.app import Message
from flwr.serverapp import Grid

POLL_INTERVAL_SECONDS = 0.5


class ObservedGrid:
    """A `Grid` that reports, at each poll for replies, which nodes are still awaited.

    `Strategy.start` calls `send_and_receive` in Flower 1.42, and pushes and pulls by itself in 1.47.
    """

    def __init__(self, grid: Grid, on_poll: Callable[[set[int]], None]) -> None:
        self._grid = grid
        self._on_poll = on_poll
        self._node_by_message: dict[str, int] = {}

    def __getattr__(self, name: str) -> Any:
        return getattr(self._grid, name)

    def push_messages(self, messages: Iterable[Message]) -> list[str]:
        messages = list(messages)
        message_ids = list(self._grid.push_messages(messages)) if messages else []
        self._node_by_message = {
            message_id: message.metadata.dst_node_id
            for message_id, message in zip(message_ids, messages, strict=True)
            if message_id
        }
        return message_ids

    def pull_messages(self, message_ids: Iterable[str]) -> list[Message]:
        pending_ids = set(message_ids)
        replies = list(self._grid.pull_messages(list(pending_ids)))
        pending_ids -= {reply.metadata.reply_to_message_id for reply in replies}
        self._on_poll({self._node_by_message[message_id] for message_id in pending_ids})
        return replies

    def send_and_receive(self, messages: Iterable[Message], *, timeout: float | None = None) -> list[Message]:
        pending_ids = set(filter(None, self.push_messages(messages)))
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        replies = []
        while pending_ids and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_SECONDS)
            for reply in self.pull_messages(pending_ids):
                replies.append(reply)
                pending_ids.remove(reply.metadata.reply_to_message_id)
        return replies
