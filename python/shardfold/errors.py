"""The exceptions. A class says what the caller can do next, and `code` is the stable reason code."""


class ShardfoldError(Exception):
    """The base class. `code` and `retryable` are `error` and `retryable` of the command's JSON output."""

    def __init__(self, message: str, code: str, retryable: bool = False) -> None:
        super().__init__(message, code, retryable)
        self.message = message
        self.code = code
        self.retryable = retryable

    def __str__(self) -> str:
        return self.message


class InvalidInputError(ShardfoldError, ValueError):
    """A bad argument, file or tensor (exit code 2)."""


class LayoutMismatchError(InvalidInputError):
    """Tensor names, shapes or dtypes differ from the model's."""


class InvalidValueError(InvalidInputError):
    """The update holds NaN, infinity or a weighted value above 2^100."""


class UnchangedUpdateError(InvalidInputError):
    """The update equals its base, or is a delta of zeros. No offer was made, so the round still waits."""


class RefusedError(ShardfoldError):
    """The cluster refused the request (exit code 3)."""


class MissedRoundError(RefusedError):
    """The update is not in this round's result. The site can take part in the next round."""


class LateError(MissedRoundError):
    """The offer came after the cutoff."""


class StaleBaseError(MissedRoundError):
    """The update was not trained from a base that the round accepts."""


class ValueLimitError(MissedRoundError):
    """The update's norm or largest magnitude is above the operator's limit."""


class SmallCohortError(MissedRoundError):
    """The round's `min_sites` is below `min_cohort`, or its model copies a tensor outside `allow_copied`.

    No offer was made, so the round still waits.
    """


class DroppedError(MissedRoundError):
    """The site was dropped during the upload. `code` gives the reason."""


class AbortedError(ShardfoldError):
    """The round was aborted (exit code 4)."""


class UnavailableError(ShardfoldError):
    """The cluster is unavailable or the outcome is unknown (exit code 5). The call is safe to repeat."""


_CLASS_BY_CODE: dict[str, type[ShardfoldError]] = {
    "layout_mismatch": LayoutMismatchError,
    "invalid_value": InvalidValueError,
    "unchanged_update": UnchangedUpdateError,
    "late": LateError,
    "stale_base": StaleBaseError,
    "value_limit": ValueLimitError,
    "small_cohort": SmallCohortError,
    "dropped_silent": DroppedError,
    "dropped_slow": DroppedError,
    "dropped_overtime": DroppedError,
    "dropped_bad_data": DroppedError,
    "dropped_unreachable": DroppedError,
}
_CLASS_BY_EXIT_CODE: dict[int, type[ShardfoldError]] = {
    2: InvalidInputError,
    3: RefusedError,
    4: AbortedError,
    5: UnavailableError,
}


def build_error(message: str, code: str, retryable: bool, exit_code: int) -> ShardfoldError:
    """Returns the exception for an error of the Rust client or of the command."""
    error_class = _CLASS_BY_CODE.get(code) or _CLASS_BY_EXIT_CODE.get(exit_code, ShardfoldError)
    return error_class(message, code, retryable)


def build_argument_error(message: str) -> InvalidInputError:
    return InvalidInputError(message, "invalid_argument")
