"""The loop's copies of one rank's tensors, in host memory or in files. See journal/site-memory.md."""

import json
import math
import os
import tempfile
import threading
import weakref
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from shardfold import _native
from shardfold._sharding import Part, Shards
from shardfold._site_loop.passes import Job
from shardfold._tensors import ITEM_SIZES, TensorView, compute_byte_strides, convert_model_errors
from shardfold.errors import InvalidInputError
from shardfold.views import TensorSpec

BUFFER_FILE_PREFIX = "buffer-"
PAGE_BYTES = 4096


@contextmanager
def convert_file_errors(directory: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, TypeError) as error:
        raise InvalidInputError(f"state_directory {directory}: {error}", "invalid_file") from error


@dataclass
class BufferFile:
    """A file of a pool. It has another name while it holds a saved update, and is not reused then."""

    buffer_path: Path
    is_saved: bool = False


class Buffers(Shards):
    """Contiguous views, one after another in one storage. A file starts with `line`, which describes them."""

    def __init__(
        self,
        specs: Sequence[TensorSpec],
        parts: Mapping[str, list[Part]],
        storage: _native.Storage,
        line: bytes = b"",
        file: BufferFile | None = None,
    ) -> None:
        views, offset = {}, len(line)
        for spec in specs:
            dtype, shape = spec["dtype"], tuple(spec["shape"])
            item_size = ITEM_SIZES[dtype]
            strides = compute_byte_strides(shape, item_size)
            views[spec["name"]] = TensorView(dtype, item_size, offset, shape, strides, storage)
            offset += item_size * math.prod(shape)
        super().__init__(views, parts)
        self.specs, self.line, self.file, self._storage = specs, line, file, storage
        self.checksum: int | None = None
        """The CRC-32 of the views' bytes, if the pass that wrote them has computed it."""

    def compute_checksum(self) -> int:
        if self.checksum is None:
            self.checksum = compute_checksum(self.values())
        return self.checksum

    @contextmanager
    def record_checksum(self) -> Iterator[None]:
        """Sets a file's `checksum` to that of the bytes that the block writes, which are all of them."""
        self._storage.start_checksum()
        try:
            yield
        finally:
            self.checksum = self._storage.finish_checksum(
                len(self.line), len(self.line) + count_bytes(self.specs)
            )
        if self.file:  # After a repeated write, it is known only from the file.
            self.compute_checksum()

    def is_intact(self) -> bool:
        """Returns False if the file has changed since the computation of `checksum`."""
        return not self.line or self.checksum is None or self.checksum == compute_checksum(self.values())


def compute_checksum(views: Iterable[TensorView]) -> int:
    return _native.run_pass([Job([], [view], view.dtype) for view in views], True)[1]


def check_buffers(copies: Iterable[Buffers], directory: Path | None) -> None:
    """Runs after a read of `copies`, so that it also covers that read."""
    if not all(buffers.is_intact() for buffers in copies):
        message = (
            f"state_directory {directory}: a copy of the model has changed on the disk since the loop wrote "
            "it; check that disk, and restart the site"
        )
        raise InvalidInputError(message, "invalid_file")


def count_bytes(specs: Sequence[TensorSpec]) -> int:
    return sum(ITEM_SIZES[spec["dtype"]] * math.prod(spec["shape"]) for spec in specs)


def encode_line(specs: Sequence[TensorSpec], parts: Mapping[str, list[Part]]) -> bytes:
    """The flag after each spec selected PyTorch or NumPy in releases up to 0.6.0."""
    own_parts = {spec["name"]: parts[spec["name"]] for spec in specs if spec["name"] in parts}
    text = json.dumps([[(spec, False) for spec in specs], own_parts]).encode()
    return text + b" " * (-(len(text) + 1) % PAGE_BYTES) + b"\n"


def decode_line(line: bytes) -> tuple[list[TensorSpec], dict[str, list[Part]]]:
    specs, parts = json.loads(line)
    return [spec for spec, _ in specs], {name: [Part(*part) for part in parts[name]] for name in parts}


@dataclass
class Allocation:
    storage: _native.Storage
    byte_count: int
    file: BufferFile | None
    user: "weakref.ref[_native.Storage]"
    """Every view of the allocation refers to this alias of `storage`."""


class BufferPool:
    """Allocates in files in `directory`, or else in memory.

    An allocation is reused once no view refers to it, because a new page costs more than its copy.
    """

    def __init__(self, directory: Path | None = None) -> None:
        self.directory = directory
        self._allocations: list[Allocation] = []
        self._file_count = 0
        self._lock = threading.Lock()

    def clear_allocations(self) -> None:
        """Views stay valid. It also deletes the files that a killed process has left."""
        with self._lock:
            self._allocations.clear()
            if self.directory:
                with convert_file_errors(self.directory):
                    for path in self.directory.glob(f"{BUFFER_FILE_PREFIX}*"):
                        path.unlink()

    def is_in_use(self) -> bool:
        return any(allocation.user() for allocation in self._allocations)

    def allocate_buffers(
        self, specs: Sequence[TensorSpec], parts: Mapping[str, list[Part]], *, is_reusable: bool = True
    ) -> Buffers:
        """The values are arbitrary. Without `is_reusable`, the space is freed with the last view."""
        line = encode_line(specs, parts) if self.directory else b""
        byte_count = len(line) + count_bytes(specs)
        if not is_reusable:
            return Buffers(specs, parts, self._create_storage(byte_count, None), line)
        with self._lock, self._convert_errors():
            allocation = self._find_unused(byte_count) or self._add_allocation(byte_count)
            storage = allocation.storage.create_alias()
            allocation.user = weakref.ref(storage)
            if allocation.file:
                with allocation.file.buffer_path.open("r+b") as file:
                    file.write(line)
        return Buffers(specs, parts, storage, line, allocation.file)

    def copy_buffers(self, source: Buffers) -> Buffers:
        buffers = self.allocate_buffers(source.specs, source.parts)
        jobs = [Job([view], [source[name]], view.dtype) for name, view in buffers.items()]
        _, buffers.checksum = _native.run_pass(jobs, True)
        return buffers

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        with (
            convert_file_errors(self.directory)
            if self.directory
            else convert_model_errors("allocate a copy of the model", "pass a state_directory")
        ):
            yield

    def _find_unused(self, byte_count: int) -> Allocation | None:
        """If none has `byte_count`, it frees the unused ones, which can be those of an earlier model."""
        unused = [
            allocation
            for allocation in self._allocations
            if allocation.user() is None and not (allocation.file and allocation.file.is_saved)
        ]
        if match := next((allocation for allocation in unused if allocation.byte_count == byte_count), None):
            return match
        for allocation in unused:
            self._allocations.remove(allocation)
            if allocation.file:
                allocation.file.buffer_path.unlink()
        return None

    def _add_allocation(self, byte_count: int) -> Allocation:
        self._file_count += 1
        file = (
            BufferFile(self.directory / f"{BUFFER_FILE_PREFIX}{self._file_count}") if self.directory else None
        )
        storage = self._create_storage(byte_count, file)
        self._allocations.append(Allocation(storage, byte_count, file, weakref.ref(storage)))
        return self._allocations[-1]

    def _create_storage(self, byte_count: int, file: BufferFile | None) -> _native.Storage:
        with self._convert_errors():
            if self.directory is None:
                return _native.Storage.allocate_memory(byte_count)
            with (
                file.buffer_path.open("x+b") if file else tempfile.TemporaryFile(dir=self.directory) as stream
            ):
                os.ftruncate(stream.fileno(), byte_count)
                return _native.Storage.open_file(stream.fileno(), self.directory)
