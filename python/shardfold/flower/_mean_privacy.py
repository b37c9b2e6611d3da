"""Decides when sites may read a mean to which an unknown wrapper may add noise.

A wrapper can add it to the result of `aggregate_train`, to the argument of `configure_train`, or to the
messages. Only in the first case is the run's result what the nodes would get.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from flwr.app import Array, ArrayRecord, Message

from shardfold.errors import InvalidInputError, build_argument_error
from shardfold.flower._records import collect_data, convert_record


def build_exposure_error(cause: str) -> InvalidInputError:
    return build_argument_error(
        f"a wrapper or subclass of the strategy may add noise to the mean, but {cause}; pass "
        "expose_means=True to the strategy if sites may read each mean"
    )


@dataclass
class MeanPrivacy:
    """The state of one run."""

    mean_data: dict[str, bytes] | None = None
    """The last mean."""
    result_data: dict[str, bytes] | None = None
    """The run's result after that mean."""
    is_argument_changed: bool = False
    """Whether the last `configure_train` got neither of the two."""
    are_messages_changed: bool = False
    """Whether a message has had its own values for an array of the model."""

    def is_mean(self, arrays: Mapping[str, Array]) -> bool:
        return collect_data(arrays) == self.mean_data

    def is_result_private(self) -> bool:
        return self.is_argument_changed or self.are_messages_changed

    def record_argument(self, arrays: ArrayRecord, run_arrays: ArrayRecord | None) -> None:
        """Takes the argument of `configure_train`, which a wrapper may have changed in place."""
        if self.result_data is None and (result := convert_record(run_arrays, arrays)):
            self.result_data = collect_data(result)
        known = [data for data in (self.mean_data, self.result_data) if data is not None]
        self.is_argument_changed = bool(known) and collect_data(arrays) not in known
        self.result_data = None

    def record_messages(self, messages: list[Message], arrays_key: str, names: set[str]) -> None:
        records = [message.content.array_records.get(arrays_key) for message in messages]
        self.are_messages_changed |= any(record and names & record.keys() for record in records)

    def check_publication(self, arrays: ArrayRecord) -> None:
        if self.are_messages_changed and self.is_mean(arrays):
            raise build_message_error()


def build_message_error() -> InvalidInputError:
    return build_exposure_error("it replaces arrays in the messages, and each node also downloads the mean")
