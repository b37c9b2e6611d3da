"""The history format: JSON Lines, one record a line, in any order and in any number of files.

`start` and `end` are Unix times taken before a command starts and after it exits.
"""

import dataclasses
import hashlib
import json
import threading
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

FORMAT_VERSION = 1


@dataclass(frozen=True)
class Settings:
    element_count: int
    memory_limit_bytes: int
    site_timeout_seconds: float
    keep_rounds: int
    format_version: int = FORMAT_VERSION


@dataclass(frozen=True)
class Machine:
    """The nodes of one failure domain. A node without this record is a machine of its own."""

    name: str
    nodes: list[str]


@dataclass(frozen=True)
class Open:
    """A publish is a round of site 0, and a rollback one without sites. `step` has an optimizer's options.

    `element_count` is None if it is that of `Settings`.
    """

    round: int
    sites: list[int]
    min_sites: int
    start: float
    end: float
    element_count: int | None = None
    base: int | None = None
    step: dict | None = None
    update_dtype: str = "f32"
    result_dtype: str = "f32"


@dataclass(frozen=True)
class Cutoff:
    """A successful `round cutoff`, or the interval in which the round's `--cutoff` passed."""

    round: int
    start: float
    end: float


@dataclass(frozen=True)
class Abort:
    """The operator tried to abort the round."""

    round: int
    start: float
    end: float


@dataclass(frozen=True)
class Observation:
    """What `round show` or `round wait` told the operator."""

    round: int
    state: str
    offered: list[int]
    accepted: list[int]
    refused: list[dict]
    start: float
    end: float
    abort_reason: str | None = None


@dataclass(frozen=True)
class Submit:
    """One `submit` process, which sent `generate_vector([update_seed, site], element_count)`.

    A negative `exit_code` means that the process was killed.
    """

    round: int
    site: int
    update_seed: int
    weight: int
    until: str
    exit_code: int
    message: str
    start: float
    end: float
    bytes_sent: int = 0


@dataclass(frozen=True)
class Fetch:
    """One `fetch` process. `requested_round` is None for the latest, `digest` if no output appeared.

    `dtype` is "f32" for the unrounded result.
    """

    requested_round: int | None
    round: int | None
    digest: str | None
    exit_code: int
    message: str
    start: float
    end: float
    dtype: str | None = None


@dataclass(frozen=True)
class StoredCopies:
    """What the aggregators' disks held of a round's result, as `stored_sums.list_copies` returns it."""

    round: int
    copies: list[dict]
    start: float
    end: float


@dataclass(frozen=True)
class Verification:
    """`bench` compared the committed digests with its reference, in a round of its own synthetic updates."""

    round: int
    problems: list[str]


@dataclass(frozen=True)
class MachineFault:
    """Lasts from the injection until the cluster reports itself healthy again.

    `disk` is "intact", "lost" (wiped or rolled back) or "corrupt". An aggregator's corruption can stay
    unnoticed after `end`, until its `Repair`. A node whose name starts with "coordinator" has that role.
    `damaged_slices` has the round and slice of each result file that the fault hit, or is None if unknown.
    At `third_copies_time`, before the fault, `status` said that every committed round had three copies.
    """

    kind: str
    nodes: list[str]
    disk: str
    start: float
    end: float
    damaged_slices: list[list[int]] | None = None
    third_copies_time: float | None = None


@dataclass(frozen=True)
class Repair:
    """No flipped bit remained on `node`, and the cluster was then healthy at `end`."""

    node: str
    end: float


@dataclass(frozen=True)
class SiteFault:
    """`end` is None if the site did not recover during the round."""

    kind: str
    round: int
    site: int
    start: float
    end: float | None


@dataclass(frozen=True)
class RevokedAccess:
    """A revoked profile listed the rounds, while every aggregator ran."""

    profile: str
    exit_code: int
    end: float


@dataclass(frozen=True)
class MemoryPeak:
    node: str
    peak_bytes: int


@dataclass(frozen=True)
class Incident:
    """A node exited by itself, or the cluster made no progress within the recorder's timeout."""

    description: str
    start: float


Record = (
    Settings
    | Machine
    | Open
    | Cutoff
    | Abort
    | Observation
    | Submit
    | Fetch
    | StoredCopies
    | Verification
    | MachineFault
    | Repair
    | SiteFault
    | RevokedAccess
    | MemoryPeak
    | Incident
)
_RECORD_TYPES = {record_type.__name__: record_type for record_type in Record.__args__}


class HistoryWriter:
    """Appends records from any thread."""

    def __init__(self, path: Path):
        self.path = path
        self._lock = threading.Lock()

    def add_record(self, record: Record) -> None:
        line = json.dumps({"type": type(record).__name__, **dataclasses.asdict(record)})
        with self._lock, self.path.open("a") as file:
            file.write(line + "\n")


def read_history(paths: Iterable[Path]) -> list[Record]:
    """Merges the files that were recorded against one cluster."""
    objects = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    return [_RECORD_TYPES[fields.pop("type")](**fields) for fields in objects]


def compute_digest(vector: np.ndarray) -> str:
    """Returns the SHA-256 of the vector as a raw `.f32` file."""
    return hashlib.sha256(vector.tobytes()).hexdigest()
