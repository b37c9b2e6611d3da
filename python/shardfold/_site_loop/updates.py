"""Updates whose outcome is not known yet, and the files that keep them across a restart."""

import fcntl
import json
import os
import zlib
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from shardfold._sharding import Part, Shards
from shardfold._site_loop.model import allocate_buffer, describe_tensor, is_torch_tensor
from shardfold._tensors import compute_checksum, view_bytes
from shardfold.errors import InvalidInputError
from shardfold.views import UpdateKind

# Under `skip_frozen`, this file identifies the frozen tensors with which the site's first loop started.
FROZEN_DIGEST_NAME = "frozen-digest"


@dataclass
class UpdateHeader:
    """Equal on all ranks."""

    serial: int
    site: int
    weight: int
    kind: UpdateKind
    base: int
    base_opened_at_ms: int
    """Distinguishes `base` from another cluster's round of that number."""
    model_origin: int
    round: int | None = None
    """The round that may have the offer. It is saved before the offer, and changes only once that round has
    certainly left the update out, so no update enters two results."""
    loop_id: str = ""
    """Random, because a restart reuses serials. It is empty in the files of release 0.3.0."""
    parent_serials: list[int] = field(default_factory=list)
    """The updates whose deltas were added to `base` before the training."""
    parent_rounds: list[int] = field(default_factory=list)
    """The rounds of the parents that were committed by then."""
    ended_round: int = 0
    """The newest round that had ended by then. The other parents can enter only later ones."""


@dataclass
class PendingUpdate:
    header: UpdateHeader
    tensors: Shards


class DamagedUpdateError(Exception):
    """The files of an update are not those that were saved."""


# `lockf` excludes only other processes. Each entry has a process ID, and a directory's device and inode.
_stores_by_directory: dict[tuple[int, int, int], "UpdateStore"] = {}


def compute_header_checksum(fields: dict[str, Any]) -> int:
    return zlib.crc32(json.dumps(fields, sort_keys=True).encode())


class UpdateStore:
    """One rank's updates, as `SERIAL.tensors` and `SERIAL.json`. An update exists once the latter does.

    `SERIAL.json` has the header, and the checksums of itself and of the other file. Release 0.3.0 saved none.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        # By serial: the checksums of the tensor file's first line, and of the rest.
        self._tensor_checksums: dict[int, list[int]] = {}
        with ExitStack() as cleanup, self._convert_errors():
            directory.mkdir(0o700, parents=True, exist_ok=True)
            self._descriptor = os.open(directory, os.O_RDONLY)
            cleanup.callback(os.close, self._descriptor)
            status = os.fstat(self._descriptor)
            key = os.getpid(), status.st_dev, status.st_ino
            try:
                if _stores_by_directory.setdefault(key, self) is not self:
                    raise OSError("another loop of this process uses it")
                cleanup.callback(_stores_by_directory.pop, key)
                lock_file = cleanup.enter_context((directory / "lock").open("w"))
                # A data loader's processes can outlive a kill, and would inherit the lock of `flock`.
                fcntl.lockf(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except OSError as error:
                message = f"cannot lock it: {error}; each running site needs its own state_directory"
                raise OSError(message) from error
            self._cleanup = cleanup.pop_all()

    def close(self) -> None:
        self._cleanup.close()

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, ValueError, TypeError) as error:
            raise InvalidInputError(f"state_directory {self.directory}: {error}", "invalid_file") from error

    def _replace_file(self, name: str, chunks: Iterable[bytes | memoryview]) -> None:
        temporary_path = self.directory / f"{name}.partial"
        with self._convert_errors(), temporary_path.open("wb") as file:
            file.writelines(chunks)
            file.flush()
            os.fsync(file.fileno())
            temporary_path.replace(self.directory / name)
            os.fsync(self._descriptor)

    def save_header(self, header: UpdateHeader) -> None:
        fields = {**asdict(header), "tensor_checksums": self._tensor_checksums[header.serial]}
        fields["checksum"] = compute_header_checksum(fields)
        self._replace_file(f"{header.serial}.json", [json.dumps(fields).encode()])

    def save_update(self, update: PendingUpdate) -> None:
        """The tensor file is one line of JSON that describes the buffers, followed by their bytes."""
        tensors = update.tensors
        specs = [(describe_tensor(name, buffer), is_torch_tensor(buffer)) for name, buffer in tensors.items()]
        line = json.dumps([specs, tensors.parts]).encode() + b"\n"
        self._replace_file(f"{update.header.serial}.tensors", [line, *map(view_bytes, tensors.values())])
        self._tensor_checksums[update.header.serial] = [zlib.crc32(line), compute_checksum(tensors.values())]
        self.save_header(update.header)

    def read_frozen_digests(self) -> list[str]:
        """Also reads those of the other ranks, because a restart can have another number of ranks."""
        with self._convert_errors():
            return [path.read_text() for path in self.directory.parent.glob(f"rank-*/{FROZEN_DIGEST_NAME}")]

    def save_frozen_digest(self, digest: str) -> None:
        self._replace_file(FROZEN_DIGEST_NAME, [digest.encode()])

    def list_serials(self) -> list[int]:
        return sorted(int(path.stem) for path in self.directory.glob("*.json") if path.stem.isdecimal())

    def load_update(self, serial: int) -> PendingUpdate:
        """Raises `DamagedUpdateError` unless both files are intact."""
        with self._convert_errors():
            try:
                return self._read_update(serial)
            except (FileNotFoundError, ValueError, TypeError, LookupError) as error:
                raise DamagedUpdateError(
                    f"update {serial} in {self.directory} is damaged: {error}"
                ) from error

    def _read_update(self, serial: int) -> PendingUpdate:
        fields = dict(json.loads((self.directory / f"{serial}.json").read_bytes()))
        expected_checksums = None
        if "loop_id" in fields:
            if fields.pop("checksum") != compute_header_checksum(fields):
                raise ValueError("its header does not match its checksum")
            expected_checksums = fields.pop("tensor_checksums")
        header = UpdateHeader(**fields)
        if header.serial != serial:
            raise ValueError(f"its header has the serial {header.serial}")
        with (self.directory / f"{serial}.tensors").open("rb") as file:
            line = file.readline()
            if expected_checksums and zlib.crc32(line) != expected_checksums[0]:
                raise ValueError("its list of tensors does not match its checksum")
            specs, parts = json.loads(line)
            buffers = {spec["name"]: allocate_buffer(spec, is_torch) for spec, is_torch in specs}
            if any(file.readinto(view_bytes(buffer)) < buffer.nbytes for buffer in buffers.values()):
                raise ValueError("its tensors are truncated")
        self._tensor_checksums[serial] = [zlib.crc32(line), compute_checksum(buffers.values())]
        if expected_checksums not in (None, self._tensor_checksums[serial]):
            raise ValueError("its tensors do not match their checksum")
        parts = {name: [Part(*part) for part in parts[name]] for name in parts}
        return PendingUpdate(header, Shards(buffers, parts))

    def delete_update(self, serial: int) -> None:
        self._tensor_checksums.pop(serial, None)
        with self._convert_errors():
            for suffix in ("json", "tensors", "json.partial", "tensors.partial"):
                (self.directory / f"{serial}.{suffix}").unlink(missing_ok=True)

    def retain_updates(self, serials: set[int]) -> None:
        """Deletes all other updates, and the files of interrupted saves."""
        stems = {path.name.partition(".")[0] for path in self.directory.iterdir()}
        for serial in {int(stem) for stem in stems if stem.isdecimal()} - serials:
            self.delete_update(serial)
