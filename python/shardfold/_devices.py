"""Streams the bytes of a CUDA tensor through a bounded pool of pinned buffers."""

import ctypes
import math
import threading
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    import torch

PINNED_BUFFER_BYTES = 4 << 20
MAX_PINNED_BUFFER_COUNT = 16

_idle_buffers: "list[torch.Tensor]" = []
_buffer_permits = threading.Semaphore(MAX_PINNED_BUFFER_COUNT)


def is_streamed(tensor: "torch.Tensor") -> bool:
    """Devices such as `xla` compile a program for each range that is copied, so they are copied whole."""
    return tensor.is_cuda


def wait_for_kernels(tensors: "Iterable[torch.Tensor]") -> None:
    """Waits for all streams, because a tensor does not record which of them read or write it."""
    for device in {tensor.device for tensor in tensors if tensor.is_cuda}:
        import torch

        torch.cuda.synchronize(device)


@contextmanager
def borrow_buffer(is_pinned: bool) -> "Iterator[torch.Tensor]":
    import torch

    with _buffer_permits:
        try:
            buffer = _idle_buffers.pop()
        except IndexError:
            buffer = torch.empty(PINNED_BUFFER_BYTES, dtype=torch.uint8, device="cpu", pin_memory=is_pinned)
        yield buffer
        _idle_buffers.append(buffer)


def iterate_subscripts(shape: Sequence[int], start: int, end: int) -> Iterator[tuple[Any, ...]]:
    """Yields the rectangular regions that hold the row-major indexes from `start` to `end`, in order."""
    row_size = math.prod(shape[1:])
    while start < end:
        row, column = divmod(start, row_size)
        if column == 0 and (row_count := (end - start) // row_size):
            yield (slice(row, row + row_count),)
            start += row_count * row_size
        else:
            count = min(row_size - column, end - start)
            yield from ((row, *rest) for rest in iterate_subscripts(shape[1:], column, column + count))
            start += count


class DeviceTensor:
    """The bytes of a dense `tensor` in row-major order. The extension module's threads call its methods.

    Each copy has ended when its method returns, so kernels that start afterwards see it on any stream.
    """

    def __init__(self, name: str, tensor: "torch.Tensor") -> None:
        import torch

        self._name, item_size = name, tensor.itemsize
        shape, strides = (*tensor.shape, item_size), (*(stride * item_size for stride in tensor.stride()), 1)
        if tensor.is_contiguous():
            shape, strides = (tensor.nbytes,), (1,)
        # A range can cut an element. Another thread cannot write a tensor that inference mode has created.
        with torch.inference_mode(False):
            self._bytes = torch.empty(0, dtype=torch.uint8, device=tensor.device)
            self._bytes.set_(tensor.untyped_storage(), tensor.storage_offset() * item_size, shape, strides)

    def read_bytes(self, offset: int, address: int, byte_count: int) -> None:
        self._copy_bytes(offset, address, byte_count, is_write=False)

    def write_bytes(self, offset: int, address: int, byte_count: int) -> None:
        self._copy_bytes(offset, address, byte_count, is_write=True)

    def _copy_bytes(self, offset: int, address: int, byte_count: int, is_write: bool) -> None:
        import torch

        try:
            with torch.inference_mode(False), borrow_buffer(self._bytes.is_cuda) as buffer:
                for start in range(0, byte_count, PINNED_BUFFER_BYTES):
                    count = min(PINNED_BUFFER_BYTES, byte_count - start)
                    if is_write:
                        ctypes.memmove(buffer.data_ptr(), address + start, count)
                    self._copy_regions(offset + start, buffer[:count], is_write)
                    if not is_write:
                        ctypes.memmove(address + start, buffer.data_ptr(), count)
        except Exception as error:
            action = "write" if is_write else "read"
            raise RuntimeError(f"cannot {action} tensor {self._name!r} on its device: {error}") from error

    def _copy_regions(self, offset: int, buffer: "torch.Tensor", is_write: bool) -> None:
        index = 0
        for subscript in iterate_subscripts(self._bytes.shape, offset, offset + buffer.numel()):
            region = self._bytes[subscript]
            values = buffer[index : (index := index + region.numel())].view(region.shape)
            if is_write:
                region.copy_(values)
            else:
                values.copy_(region)
