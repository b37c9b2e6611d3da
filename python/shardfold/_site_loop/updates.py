"""Updates whose outcome is not known yet, and the files that keep them across a restart."""

import fcntl
import json
import os
import re
import zlib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, suppress
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from shardfold import _native
from shardfold._site_loop.buffers import (
    BufferFile,
    BufferPool,
    Buffers,
    convert_file_errors,
    count_bytes,
    decode_line,
)
from shardfold._site_loop.shared_memory import SharedRange
from shardfold.errors import InvalidInputError
from shardfold.views import UpdateKind

# Under `skip_frozen`, this file identifies the frozen tensors with which the site's first loop started.
FROZEN_DIGEST_NAME = "frozen-digest"
# It has this text once the loop has loaded others, which the program's checkpoints can have kept.
REPLACED_DIGEST = "replaced"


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
    metrics: dict[str, float] = field(default_factory=dict)
    checkpoint_number: int = 0
    """The program's checkpoint that must be complete before the offer, or 0."""


@dataclass
class PendingUpdate:
    header: UpdateHeader
    tensors: Buffers
    """The save replaces buffers in memory with those of its file."""
    shared_ranges: Sequence[SharedRange] = ()
    """The tensors that overlap in this rank's model. They are not saved."""


class DamagedUpdateError(Exception):
    """The files of an update are not those that were saved."""


# `lockf` excludes only other processes. Each entry has a process ID, and a directory's device and inode.
_stores_by_directory: dict[tuple[int, int, int], "UpdateStore"] = {}


def compute_header_checksum(fields: dict[str, Any]) -> int:
    return zlib.crc32(json.dumps(fields, sort_keys=True).encode())


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def replace_file(path: Path, content: bytes) -> None:
    temporary_path = path.with_name(f"{path.name}.partial")
    with convert_file_errors(path.parent):
        temporary_path.write_bytes(content)
        sync_path(temporary_path)
        temporary_path.replace(path)
        sync_path(path.parent)


class UpdateFiles:
    """Updates as `SERIAL.tensors` and `SERIAL.json`, after `prefix`. An update exists once the latter does.

    `SERIAL.json` has the header, and the checksums of itself and of the other file. Release 0.3.0 saved none.
    """

    def __init__(self, directory: Path, pool: BufferPool, prefix: str = "") -> None:
        self.directory, self.pool, self._prefix = directory, pool, prefix
        # By serial: the checksums of the tensor file's first line, and of the rest.
        self._tensor_checksums: dict[int, list[int]] = {}
        self._pool_files: dict[int, BufferFile] = {}

    def _get_path(self, serial: int, suffix: str) -> Path:
        return self.directory / f"{self._prefix}{serial}.{suffix}"

    def save_header(self, header: UpdateHeader) -> None:
        fields = {**asdict(header), "tensor_checksums": self._tensor_checksums[header.serial]}
        fields["checksum"] = compute_header_checksum(fields)
        replace_file(self._get_path(header.serial, "json"), json.dumps(fields).encode())

    def save_update(self, update: PendingUpdate) -> None:
        """The tensor file is one line of JSON that describes the buffers, followed by their bytes."""
        serial = update.header.serial
        if update.tensors.file is None or update.tensors.file.is_saved:
            update.tensors = self.pool.copy_buffers(update.tensors)
        tensors, file = update.tensors, update.tensors.file
        assert file is not None
        self._tensor_checksums[serial] = [zlib.crc32(tensors.line), tensors.compute_checksum()]
        with convert_file_errors(self.directory):
            sync_path(file.buffer_path)
            file.buffer_path.replace(self._get_path(serial, "tensors"))
            file.is_saved, self._pool_files[serial] = True, file
            sync_path(self.directory)
        self.save_header(update.header)

    def _find_serials(self, suffix_pattern: str) -> set[int]:
        with convert_file_errors(self.directory):
            names = os.listdir(self.directory)
        matches = (re.fullmatch(rf"{self._prefix}(\d+)\.{suffix_pattern}", name) for name in names)
        return {int(match[1]) for match in matches if match}

    def list_serials(self) -> list[int]:
        return sorted(self._find_serials("json"))

    def load_update(self, serial: int) -> PendingUpdate:
        """Raises `DamagedUpdateError` unless both files are intact. The tensors stay in their file."""
        with convert_file_errors(self.directory):
            try:
                header, tensors, expected_checksums = self._open_update(serial)
            except (FileNotFoundError, ValueError, TypeError, LookupError) as error:
                raise self._build_damage_error(serial, error) from error
        self._tensor_checksums[serial] = [zlib.crc32(tensors.line), tensors.compute_checksum()]
        if expected_checksums not in (None, self._tensor_checksums[serial]):
            raise self._build_damage_error(serial, "its tensors do not match their checksum")
        return PendingUpdate(header, tensors)

    def _build_damage_error(self, serial: int, cause: object) -> DamagedUpdateError:
        return DamagedUpdateError(f"update {self._prefix}{serial} in {self.directory} is damaged: {cause}")

    def _open_update(self, serial: int) -> tuple[UpdateHeader, Buffers, list[int] | None]:
        fields = dict(json.loads(self._get_path(serial, "json").read_bytes()))
        expected_checksums = None
        if "loop_id" in fields:
            if fields.pop("checksum") != compute_header_checksum(fields):
                raise ValueError("its header does not match its checksum")
            expected_checksums = fields.pop("tensor_checksums")
        header = UpdateHeader(**fields)
        if header.serial != serial:
            raise ValueError(f"its header has the serial {header.serial}")
        with self._get_path(serial, "tensors").open("rb") as file:
            line = file.readline()
            if expected_checksums and zlib.crc32(line) != expected_checksums[0]:
                raise ValueError("its list of tensors does not match its checksum")
            specs, parts = decode_line(line)
            if os.fstat(file.fileno()).st_size < len(line) + count_bytes(specs):
                raise ValueError("its tensors are truncated")
            storage = _native.Storage.open_file(file.fileno(), self.directory)
        return header, Buffers(specs, parts, storage, line), expected_checksums

    def delete_update(self, serial: int) -> None:
        """Views of the update stay valid."""
        self._tensor_checksums.pop(serial, None)
        with convert_file_errors(self.directory):
            self._get_path(serial, "json").unlink(missing_ok=True)
            if file := self._pool_files.pop(serial, None):
                with suppress(FileNotFoundError):
                    self._get_path(serial, "tensors").replace(file.buffer_path)
                    file.is_saved = False
            for suffix in ("tensors", "json.partial", "tensors.partial"):
                self._get_path(serial, suffix).unlink(missing_ok=True)

    def retain_updates(self, serials: set[int]) -> None:
        """Deletes all other updates, and the files of interrupted saves."""
        for serial in self._find_serials(".*") - serials:
            self.delete_update(serial)


class UpdateStore(UpdateFiles):
    """One rank's directory in `state_directory`, which it locks."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory, BufferPool(directory))
        with ExitStack() as cleanup, convert_file_errors(directory):
            directory.mkdir(0o700, parents=True, exist_ok=True)
            descriptor = os.open(directory, os.O_RDONLY)
            cleanup.callback(os.close, descriptor)
            status = os.fstat(descriptor)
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
            self.pool.clear_allocations()
            cleanup.callback(self.pool.clear_allocations)
            self._cleanup = cleanup.pop_all()

    def close(self) -> None:
        self._cleanup.close()

    def list_rank_directories(self) -> dict[int, list[Path]]:
        """Returns those of this run and of earlier ones, by rank count and in the order of the ranks."""
        with convert_file_errors(self.directory):
            names = os.listdir(self.directory.parent)
        matches = filter(None, (re.fullmatch(r"rank-(\d+)-of-(\d+)", name) for name in names))
        directories: dict[int, list[Path]] = {}
        for match in sorted(matches, key=lambda match: int(match[1])):
            directories.setdefault(int(match[2]), []).append(self.directory.parent / match[0])
        return directories

    def open_other_stores(self) -> Iterator["UpdateStore"]:
        """Locks each directory of another rank count in turn, which deletes the buffers of a killed run."""
        for paths in self.list_rank_directories().values():
            for path in () if self.directory in paths else paths:
                try:
                    store = UpdateStore(path)
                except InvalidInputError:  # Another rank has it.
                    continue
                with closing(store):
                    yield store

    def delete_abandoned_buffers(self) -> None:
        for _ in self.open_other_stores():
            pass

    def read_frozen_digests(self) -> list[str]:
        """Also reads those of the other ranks, because a restart can have another number of ranks."""
        with convert_file_errors(self.directory):
            return [path.read_text() for path in self.directory.parent.glob(f"rank-*/{FROZEN_DIGEST_NAME}")]

    def save_frozen_digest(self, digest: str) -> None:
        replace_file(self.directory / FROZEN_DIGEST_NAME, digest.encode())
