"""Updates whose outcome is not known yet, and the files that keep them across a restart."""

import ctypes
import fcntl
import json
import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from shardfold._sharding import Part, Shards
from shardfold._site_loop.model import allocate_buffer, describe_tensor, is_torch_tensor
from shardfold.errors import InvalidInputError
from shardfold.views import UpdateKind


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


@dataclass
class PendingUpdate:
    header: UpdateHeader
    tensors: Shards


def view_bytes(buffer: Any) -> memoryview:
    """The caller keeps the contiguous `buffer` allocated. Neither library exports BF16 as a Python buffer."""
    address = buffer.data_ptr() if is_torch_tensor(buffer) else buffer.ctypes.data
    return memoryview(
        (ctypes.c_ubyte * buffer.nbytes).from_address(address) if buffer.nbytes else bytearray()
    )


class UpdateStore:
    """One rank's updates, as `SERIAL.tensors` and `SERIAL.json`. An update exists once the latter does."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        with self._convert_errors():
            directory.mkdir(0o700, parents=True, exist_ok=True)
            self._descriptor = os.open(directory, os.O_RDONLY)
            self._lock_file = (directory / "lock").open("w")
        try:
            # A data loader's processes can outlive a kill, and would inherit the lock of `flock`.
            fcntl.lockf(self._lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            self.close()
            message = f"cannot lock {directory}: {error}; each running site needs its own state_directory"
            raise InvalidInputError(message, "invalid_file") from error

    def close(self) -> None:
        self._lock_file.close()
        os.close(self._descriptor)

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
        self._replace_file(f"{header.serial}.json", [json.dumps(asdict(header)).encode()])

    def save_update(self, update: PendingUpdate) -> None:
        """The tensor file is one line of JSON that describes the buffers, followed by their bytes."""
        tensors = update.tensors
        specs = [(describe_tensor(name, buffer), is_torch_tensor(buffer)) for name, buffer in tensors.items()]
        line = json.dumps([specs, tensors.parts]).encode() + b"\n"
        self._replace_file(f"{update.header.serial}.tensors", [line, *map(view_bytes, tensors.values())])
        self.save_header(update.header)

    def list_serials(self) -> list[int]:
        return sorted(int(path.stem) for path in self.directory.glob("*.json") if path.stem.isdecimal())

    def load_update(self, serial: int) -> PendingUpdate:
        with self._convert_errors(), (self.directory / f"{serial}.tensors").open("rb") as file:
            header = UpdateHeader(**json.loads((self.directory / f"{serial}.json").read_bytes()))
            specs, parts = json.loads(file.readline())
            buffers = {spec["name"]: allocate_buffer(spec, is_torch) for spec, is_torch in specs}
            if any(file.readinto(view_bytes(buffer)) < buffer.nbytes for buffer in buffers.values()):
                raise ValueError(f"{serial}.tensors is truncated; delete {serial}.json to discard the update")
        parts = {name: [Part(*part) for part in parts[name]] for name in parts}
        return PendingUpdate(header, Shards(buffers, parts))

    def delete_update(self, serial: int) -> None:
        with self._convert_errors():
            for suffix in ("json", "tensors", "json.partial", "tensors.partial"):
                (self.directory / f"{serial}.{suffix}").unlink(missing_ok=True)

    def retain_updates(self, serials: set[int]) -> None:
        """Deletes all other updates, and the files of interrupted saves."""
        stems = {path.name.partition(".")[0] for path in self.directory.iterdir()}
        for serial in {int(stem) for stem in stems if stem.isdecimal()} - serials:
            self.delete_update(serial)
