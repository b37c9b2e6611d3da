"""Describes NumPy arrays and PyTorch tensors to the extension module by address and strides.

Neither library is imported to recognize a value: a caller that holds one has imported it already.
"""

import ctypes
import functools
import itertools
import json
import math
import os
import sys
import tempfile
import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias, Union

from shardfold import _devices, _native
from shardfold._overlap import has_offset_in_range
from shardfold.errors import InvalidInputError, LayoutMismatchError, ShardfoldError, build_argument_error
from shardfold.views import ModelDescription, TensorSpec

if TYPE_CHECKING:
    import torch
    from numpy.typing import NDArray

FilePath: TypeAlias = str | os.PathLike[str]
Tensor: TypeAlias = Union["NDArray[Any]", "torch.Tensor"]
Tensors: TypeAlias = Tensor | Mapping[str, Tensor]
Update: TypeAlias = FilePath | Tensors

PICKLE_SUFFIXES = (".pt", ".pth", ".bin", ".ckpt")
MAX_MAPPED_READ_BYTES = 4 << 20

# The keys are the names that NumPy (with ml_dtypes) and PyTorch share.
SAFETENSORS_DTYPES = {
    "bool": "BOOL",
    "bfloat16": "BF16",
    "complex64": "C64",
    "float8_e4m3fn": "F8_E4M3",
    "float8_e5m2": "F8_E5M2",
    "float8_e8m0fnu": "F8_E8M0",
    **{f"float{bit_count}": f"F{bit_count}" for bit_count in (16, 32, 64)},
    **{f"int{bit_count}": f"I{bit_count}" for bit_count in (8, 16, 32, 64)},
    **{f"uint{bit_count}": f"U{bit_count}" for bit_count in (8, 16, 32, 64)},
}
LIBRARY_DTYPES = {safetensors_name: name for name, safetensors_name in SAFETENSORS_DTYPES.items()}
ITEM_SIZES = {dtype: int(dtype.partition("_")[0].lstrip("BCFILOU") or 8) // 8 for dtype in LIBRARY_DTYPES}


class TensorView(NamedTuple):
    """Elements in host memory, or in a `storage`. Views with equal fields are tied."""

    dtype: str
    item_size: int
    address: int
    """With a `storage`, the offset in that."""
    shape: tuple[int, ...]
    byte_strides: tuple[int, ...]
    storage: _native.Storage | None = None
    reference: _native.Storage | None = None
    """Serves the reads instead of `storage`, at the same offsets."""
    owner: object = None
    """Keeps what `storage` refers to allocated."""

    def select_region(self, offsets: Sequence[int], sizes: Sequence[int]) -> "TensorView":
        """A flat and contiguous view takes one offset, of a contiguous region with any number of `sizes`."""
        if len(offsets) != len(sizes):
            address, strides = offsets[0] * self.item_size, compute_byte_strides(sizes, self.item_size)
            return self._replace(address=self.address + address, shape=tuple(sizes), byte_strides=strides)
        # An empty shard can have fewer dimensions than its tensor.
        byte_strides = (0,) * len(sizes) if 0 in sizes else self.byte_strides
        address = self.address + sum(map(math.prod, zip(offsets, byte_strides, strict=True)))
        return self._replace(address=address, shape=tuple(sizes), byte_strides=byte_strides)


def compute_byte_strides(shape: Sequence[int], item_size: int) -> tuple[int, ...]:
    """Returns those of a contiguous tensor."""
    return tuple(item_size * math.prod(shape[axis + 1 :]) for axis in range(len(shape)))


def is_instance(value: object, module_name: str, class_name: str) -> bool:
    return isinstance(value, getattr(sys.modules.get(module_name), class_name, ()))


@contextmanager
def convert_model_errors(action: str, remedy: str) -> Iterator[None]:
    """A tensor library or the site's own model code can raise an exception of any class."""
    try:
        yield
    except ShardfoldError:
        raise
    except Exception as error:
        is_memory_error = isinstance(error, MemoryError) or any(
            text in str(error) for text in ("out of memory", "allocate memory")
        )
        remedy = "free memory, or shard the model over more ranks" if is_memory_error else remedy
        raise build_argument_error(f"cannot {action} ({type(error).__name__}: {error}); {remedy}") from error


def convert_read_errors(name: object) -> AbstractContextManager[None]:
    return convert_model_errors(
        f"read tensor {name!r}",
        "replace it with a dense tensor that has values; a lazy module needs a forward pass",
    )


def convert_write_errors(name: str) -> AbstractContextManager[None]:
    return convert_model_errors(
        f"write tensor {name!r}",
        "replace it with a writable copy",
    )


@functools.cache
def format_dtype(dtype: object) -> str:
    return str(dtype).removeprefix("torch.")


def convert_dtype(name: str, dtype: object) -> str:
    """Takes a dtype of NumPy or PyTorch."""
    if (dtype_name := format_dtype(dtype)) not in SAFETENSORS_DTYPES:
        raise build_argument_error(
            f"tensor {name!r} has the unsupported dtype {dtype_name}; convert it to a dtype of safetensors, "
            "or leave it out of the tensors"
        )
    return SAFETENSORS_DTYPES[dtype_name]


def has_overlapping_elements(view: TensorView) -> bool:
    """Returns False if each stride spans all dimensions with smaller strides, as after any slicing."""
    span = view.item_size
    for stride, size in sorted(zip(map(abs, view.byte_strides), view.shape, strict=True)):
        if size > 1 and stride < span:
            return 0 not in view.shape
        span += stride * (size - 1)
    return False


def name_tensors(tensors: Any) -> Mapping[str, Any]:
    return tensors if isinstance(tensors, Mapping) else {_native.FLAT_TENSOR_NAME: tensors}


def is_staged(tensor: Any) -> bool:
    """Returns whether the extension module can reach `tensor` only through a whole copy in host memory."""
    return is_instance(tensor, "torch", "Tensor") and not tensor.is_cpu and not _devices.is_streamed(tensor)


def identify_memory(tensor: Any) -> object:
    """Returns a key that tied tensors share.

    Devices such as `lazy` and `xla` report neither addresses nor offsets, so two different views of one
    storage can share the key too.
    """
    if not is_instance(tensor, "torch", "Tensor"):
        return tensor.ctypes.data, tensor.dtype, tensor.shape, tensor.strides
    address = tensor.data_ptr() or ("storage", tensor.untyped_storage()._cdata)
    return tensor.device, address, tensor.dtype, tensor.shape, tensor.stride()


def list_dimensions(tensor: Any) -> list[tuple[int, int]]:
    """Returns the size and the stride in bytes of each dimension."""
    if not is_instance(tensor, "torch", "Tensor"):
        return list(zip(tensor.shape, tensor.strides, strict=True))
    return list(zip(tensor.shape, (stride * tensor.itemsize for stride in tensor.stride()), strict=True))


def locate_memory(tensor: Any) -> tuple[str, int, int]:
    """Returns an address space, and a range of it that covers the elements of the nonempty `tensor`."""
    if not is_instance(tensor, "torch", "Tensor"):
        space, address = "cpu", tensor.ctypes.data
    elif address := tensor.data_ptr():
        space = str(tensor.device)
    else:
        return f"storage {tensor.untyped_storage()._cdata}", 0, 1
    extents = [(size - 1) * stride for size, stride in list_dimensions(tensor)]
    start = address + sum(extent for extent in extents if extent < 0)
    return space, start, start + sum(map(abs, extents)) + tensor.itemsize


def find_shared_groups(tensors: Mapping[str, Any]) -> list[list[str]]:
    """Returns the groups of names whose tensors may have elements in common."""
    ranges = sorted(
        (locate_memory(tensor), name)
        for name, tensor in tensors.items()
        if 0 not in tensor.shape and not isinstance(tensor, TensorView)
    )
    groups: list[list[str]] = []
    group_end = ("", 0)
    for (space, start, end), name in ranges:
        if (space, start) >= group_end:
            groups.append([])
        groups[-1].append(name)
        group_end = max(group_end, (space, end))
    return [group for group in groups if len(group) > 1]


def has_common_element(first: Any, second: Any) -> bool:
    """Returns whether two tensors of one shared group overlap. Interleaved views need not."""
    (_, first_start, _), (_, _, second_end) = map(locate_memory, (first, second))
    if first_start == 0:  # The device reports no addresses.
        return identify_memory(first) == identify_memory(second)
    # Indexes count up from the lowest element of `first`, and down from the highest of `second`.
    distance = second_end - 1 - first_start
    dimensions = [pair for tensor in (first, second) for pair in list_dimensions(tensor)]
    return has_offset_in_range(dimensions, distance - (first.itemsize + second.itemsize - 2), distance)


def check_skipped_memory(tensors: Mapping[str, Any], model: ModelDescription) -> None:
    """Fails if writing an updated tensor of `model` would change a frozen one."""
    frozen_names = {spec["name"] for spec in model["frozen"]}
    updated_names = {spec["name"] for spec in model["tensors"]}
    for group in find_shared_groups(tensors):
        frozen, updated = (
            [name for name in group if model["tied"].get(name, name) in names]
            for names in (frozen_names, updated_names)
        )
        for frozen_name, name in itertools.product(frozen, updated):
            if has_common_element(tensors[frozen_name], tensors[name]):
                message = (
                    f"the tensors {[frozen_name, name]} share memory, but only the first is frozen, so "
                    "skip_frozen cannot keep it; untie them, or publish the model with both or neither frozen"
                )
                raise LayoutMismatchError(message, "layout_mismatch")


def check_tied_views(tensors: Mapping[str, Any], get_tied: Callable[[], Mapping[str, str]]) -> None:
    """Fails if two names of one stored tensor are different views of one memory, such as a transpose."""
    pairs = [
        (first, second)
        for group in find_shared_groups(tensors)
        for first, second in itertools.combinations(sorted(group), 2)
        if tensors[first].shape == tensors[second].shape
        if identify_memory(tensors[first]) != identify_memory(tensors[second])
        if has_common_element(tensors[first], tensors[second])
    ]
    tied = get_tied() if pairs else {}
    for first, second in pairs:
        if tied.get(first, first) == tied.get(second, second):
            message = (
                f"the tensors {[first, second]} are different views of one memory, but the model ties them "
                "as equal; store both, without the tie"
            )
            raise LayoutMismatchError(message, "layout_mismatch")


def view_bytes(buffer: Any) -> memoryview:
    """The caller keeps the contiguous `buffer` allocated. Neither library exports BF16 as a Python buffer."""
    address = buffer.data_ptr() if is_instance(buffer, "torch", "Tensor") else buffer.ctypes.data
    return memoryview(
        (ctypes.c_ubyte * buffer.nbytes).from_address(address) if buffer.nbytes else bytearray()
    )


def compute_checksum(buffers: Iterable[Any]) -> int:
    """`buffers` are contiguous, and in host memory."""
    checksum = 0
    for buffer in buffers:
        checksum = zlib.crc32(view_bytes(buffer), checksum)
    return checksum


def build_sharing_error(names: Sequence[str]) -> LayoutMismatchError:
    message = f"the tensors {names[:8]} share memory, but the round has different values in them; untie them"
    return LayoutMismatchError(message, "layout_mismatch")


def check_torch_tensor(name: str, tensor: "torch.Tensor") -> None:
    import torch

    is_dense = type(tensor) is torch.Tensor and tensor.layout == torch.strided and not tensor.is_nested
    if is_dense and tensor.numel() and (tensor.is_cpu or tensor.is_cuda):
        # FSDP and offloading libraries free a storage and keep its tensors.
        span = tensor.numel()
        if not tensor.is_contiguous():
            span = 1 + sum(
                (size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride(), strict=True)
            )
        end_offset = int(tensor.storage_offset() + span) * tensor.element_size()
        is_dense = tensor.data_ptr() != 0 and end_offset <= tensor.untyped_storage().nbytes()
    if not is_dense or tensor.is_meta or tensor.is_conj() or tensor.is_neg():
        raise build_argument_error(
            f"tensor {name!r} ({type(tensor).__name__}, {tensor.layout}, device {tensor.device}) does "
            "not store its values as one dense array; gather or materialize it first"
        )


def build_view(name: str, tensor: Any, *, is_target: bool = False) -> TensorView:
    """The caller keeps `tensor` allocated, and has passed a PyTorch tensor to `check_torch_tensor`."""
    is_torch = is_instance(tensor, "torch", "Tensor")
    if is_torch:
        dtype, item_size = convert_dtype(name, tensor.dtype), tensor.itemsize
        byte_strides = tuple(stride * item_size for stride in tensor.stride())
        view = TensorView(dtype, item_size, tensor.data_ptr(), tuple(tensor.shape), byte_strides)
    elif not tensor.dtype.isnative:
        raise build_argument_error(f"array {name!r} has dtype {tensor.dtype.str}; expected little-endian")
    elif is_target and not tensor.flags.writeable:
        raise build_argument_error(f"target array {name!r} is read-only; pass a writable copy")
    else:
        dtype = convert_dtype(name, tensor.dtype)
        view = TensorView(dtype, tensor.itemsize, tensor.ctypes.data, tensor.shape, tensor.strides)
    if is_target and not (is_torch and tensor.is_contiguous()) and has_overlapping_elements(view):
        raise build_argument_error(
            f"target tensor {name!r} has elements that share memory; pass a contiguous, writable copy"
        )
    if not (is_torch and _devices.is_streamed(tensor)):
        return view
    owner, byte_strides = _devices.DeviceTensor(name, tensor), compute_byte_strides(view.shape, item_size)
    storage = _native.Storage.wrap_device_tensor(weakref.proxy(owner))
    return view._replace(address=0, byte_strides=byte_strides, storage=storage, owner=owner)


class HostTensors:
    """Views of `tensors`, and the references that keep their memory allocated.

    A CUDA tensor is streamed. One on another device is copied to a buffer in host memory, one for each set of
    tied tensors. A target is copied too, because its values are the download's reference. With `skip_frozen`,
    the frozen tensors of `describe_model()` get buffers that are never read or written, and occupy no memory.
    `mapped_file` is the file of which contiguous `tensors` are a memory mapping.
    """

    def __init__(
        self,
        tensors: Tensors,
        *,
        is_target: bool = False,
        describe_model: Callable[[], ModelDescription] | None = None,
        skip_frozen: bool = False,
        mapped_file: _native.MappedFile | None = None,
    ) -> None:
        self._is_target = is_target
        self._owners: list[Tensor] = []
        self._torch_tensors: dict[str, torch.Tensor] = {}
        self._buffers: dict[str, torch.Tensor] = {}
        self._streamed_views: dict[object, TensorView] = {}
        self.views: dict[str, TensorView] = {}
        for name, tensor in name_tensors(tensors).items():
            if isinstance(tensor, TensorView):
                self.views[name] = tensor
                continue
            with convert_read_errors(name):
                self.views[name] = self._build_view(name, tensor)
        _devices.wait_for_kernels(self._torch_tensors.values())
        self.shared_groups = find_shared_groups(name_tensors(tensors)) if is_target else []
        if self.shared_groups and describe_model:
            check_tied_views(name_tensors(tensors), lambda: describe_model()["tied"])
        if skip_frozen and self.shared_groups and describe_model:
            check_skipped_memory(name_tensors(tensors), describe_model())
        if any(map(is_staged, self._torch_tensors.values())):
            self._stage_device_tensors(describe_model() if describe_model else None, skip_frozen)
        self.native = _native.TensorSet(list(self.views.items()), (self._owners, self.views), mapped_file)

    def _build_view(self, name: object, tensor: Any) -> TensorView:
        if not isinstance(name, str):
            raise build_argument_error(f"tensor name {name!r} is not a str")
        if is_instance(tensor, "numpy", "generic") and not self._is_target:
            tensor = tensor[...]
        elif is_instance(tensor, "torch", "Tensor"):
            tensor = self._torch_tensors[name] = tensor.detach()
            check_torch_tensor(name, tensor)
        elif not is_instance(tensor, "numpy", "ndarray"):
            raise build_argument_error(
                f"{name!r} has type {type(tensor).__name__}; expected a NumPy array, a PyTorch tensor, "
                "or a flat mapping of them such as model.state_dict()"
            )
        self._owners.append(tensor)
        view = build_view(name, tensor, is_target=self._is_target)
        return self._streamed_views.setdefault(identify_memory(tensor), view) if view.storage else view

    def _stage_device_tensors(self, model: ModelDescription | None, skip_frozen: bool) -> None:
        """Replaces the view of each device tensor with that of a buffer."""
        import torch

        updated_names = {spec["name"] for spec in model["tensors"]} if model else set()
        frozen_names = {spec["name"] for spec in model["frozen"]} if model else set()
        names_by_memory: dict[object, list[str]] = {}
        for name, tensor in self._torch_tensors.items():
            if is_staged(tensor):
                names_by_memory.setdefault(identify_memory(tensor), []).append(name)
        model_names = updated_names | frozen_names
        # An update's tensor that the model lacks is compared with the others, frozen ones included.
        skip_frozen &= self._is_target or not any(map(model_names.isdisjoint, names_by_memory.values()))
        for names in names_by_memory.values():
            first_name, *_ = names = sorted(names, key=lambda name: name not in model_names)
            is_skipped = skip_frozen and first_name in frozen_names and updated_names.isdisjoint(names)
            for name in names:
                tensor = self._torch_tensors[name]
                # Without an address the tie is uncertain, so it is assumed only where the model implies it.
                is_tied = tensor.data_ptr() != 0 or (first_name in model_names and name not in model_names)
                if name != first_name and is_tied:
                    self.views[name] = self.views[first_name]
                    continue
                with convert_read_errors(name):
                    buffer = (
                        torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu")
                        if is_skipped
                        else tensor.cpu()
                    )
                self._buffers[name] = buffer
                self._owners.append(buffer)
                self.views[name] = build_view(name, buffer)

    def write_values(
        self,
        round: int,
        has_backup: bool,
        run_on_ranks: Callable[[Callable[[], None]], object],
        download: Callable[[], object],
        on_complete: Callable[[], None],
    ) -> None:
        """Calls `download` for `round`, and copies its values to the devices.

        With `has_backup`, an exception leaves the old values or, once all are verified, the new ones.
        `on_complete` reports the latter. `run_on_ranks` calls a function, and raises its error on all ranks.
        """
        # A device keeps the old values of any other tensor until the round is verified.
        shared_names = {name for group in self.shared_groups for name in group}
        is_verified = is_whole = False
        try:
            try:
                run_on_ranks(lambda: self._start_backup(shared_names) if has_backup else None)
                download()
                self._copy_to_devices(shared_names)
                self._check_shared_buffers()
                is_verified = True
                self._copy_to_devices(self.views.keys() - shared_names)
                on_complete()
            except BaseException as error:
                # The other ranks keep the round, so restoring this one's shards would mix two models.
                if is_verified or (
                    self.native.has_agreed_round() and not isinstance(error, InvalidInputError)
                ):
                    self._copy_to_devices(set(self.views))
                    on_complete()
                    is_whole = True
                    raise
                self.native.end_backup(True)
                if has_backup:
                    self._copy_to_devices(shared_names)
                    is_whole = True
                raise
        except BaseException as error:
            if not is_whole and self.native.list_modified_names():
                error.add_note(
                    f"fetch_into wrote part of round {round}: the target holds a mix of old and "
                    "unverified values. Fetch again before you use it."
                )
            raise
        finally:
            try:
                self.native.end_backup(False)
            finally:
                self._mark_modified()

    def _start_backup(self, shared_names: set[str]) -> None:
        device_names = {name for name, tensor in self._torch_tensors.items() if is_staged(tensor)}
        if not (names := self.views.keys() - device_names | shared_names):
            return
        # /tmp is often in memory.
        directory = os.environ.get("TMPDIR") or ("/var/tmp" if os.access("/var/tmp", os.W_OK) else "/tmp")
        try:
            with tempfile.TemporaryFile(dir=directory) as file:
                self.native.start_backup(file.fileno(), directory, names)
        except OSError as error:
            message = (
                f"cannot save the target's old values in {directory}: {error}; set TMPDIR to a writable "
                "directory, or pass restore_on_error=False"
            )
            raise InvalidInputError(message, "invalid_file") from error

    def _copy_to_devices(self, names: set[str]) -> None:
        """Copies only the buffers that the download wrote."""
        for name in self._buffers.keys() & self.native.list_modified_names() & names:
            with convert_write_errors(name):
                self._torch_tensors[name].copy_(self._buffers[name])

    def _check_shared_buffers(self) -> None:
        names = self._buffers.keys() & self.native.list_modified_names()
        for group in (sorted(names.intersection(group)) for group in self.shared_groups):
            if len(group) > 1 and (
                compute_checksum(self._torch_tensors[name].cpu().contiguous() for name in group)
                != compute_checksum(self._buffers[name].contiguous() for name in group)
            ):
                raise build_sharing_error(group)

    def _mark_modified(self) -> None:
        """Makes autograd refuse a backward pass that needs the overwritten values."""
        for name in self._torch_tensors.keys() & self.native.list_modified_names():
            sys.modules["torch"].autograd.graph.increment_version(self._torch_tensors[name])

    def write_model_file(self, path: Path) -> None:
        """Writes a sparse safetensors file with these names, dtypes and shapes, and with zeros as values.

        Tied tensors are stored once under the first name, and the metadata maps the other names to it.
        """
        metadata = {"format": "pt"} if self._torch_tensors else {}
        header: dict[str, object] = {"__metadata__": metadata}
        name_by_view: dict[TensorView, str] = {}
        end_offset = 0
        for name, view in self.views.items():
            byte_count = math.prod(view.shape) * view.item_size
            if byte_count == 0 or name_by_view.setdefault(view, name) == name:
                offsets = [end_offset, end_offset := end_offset + byte_count]
                header[name] = {"dtype": view.dtype, "shape": view.shape, "data_offsets": offsets}
            else:
                metadata[name] = name_by_view[view]
        encoded_header = json.dumps(header).encode()
        with path.open("wb") as file:
            file.write(len(encoded_header).to_bytes(8, "little") + encoded_header)
            file.truncate(file.tell() + end_offset)


def load_pickle_checkpoint(path: Path) -> tuple[Mapping[str, Any], _native.MappedFile]:
    """Maps a file of `torch.save` into memory without running code from it."""
    try:
        import torch

        with path.open("rb") as file:
            mapped_file = _native.MappedFile(path, file.fileno())
            tensors: Tensors = torch.load(path, "cpu", weights_only=True, mmap=True)
            # `torch.load` opens the path once for the offsets, and again for the values.
            if not os.path.samestat(os.fstat(file.fileno()), path.stat()):
                raise OSError("the file was replaced meanwhile")
    except Exception as error:  # A damaged pickle can raise an exception of any class.
        message = f"cannot load {path} with torch.load(weights_only=True): {error}"
        raise InvalidInputError(message, "invalid_file") from error
    if isinstance(tensors, Mapping) and any(isinstance(value, Mapping) for value in tensors.values()):
        subscripts = " or ".join(find_state_dicts(tensors))
        advice = f"; pass torch.load({str(path)!r}, weights_only=True){subscripts}" if subscripts else ""
        raise InvalidInputError(f"{path} holds more than a flat state dict{advice}", "invalid_file")
    return name_tensors(tensors), mapped_file


def find_state_dicts(checkpoint: Mapping[Any, Any], max_depth: int = 3) -> Iterator[str]:
    """Yields the subscripts, such as `['model']`, of the state dicts in a nested `checkpoint`."""
    for key, value in checkpoint.items():
        # An optimizer's state has integer keys.
        if isinstance(key, str) and isinstance(value, Mapping) and value:
            if all(is_instance(item, "torch", "Tensor") for item in value.values()):
                yield f"[{key!r}]"
            elif max_depth > 1:
                yield from (f"[{key!r}]{subscript}" for subscript in find_state_dicts(value, max_depth - 1))


def make_contiguous(tensor: "torch.Tensor", mapped_file: _native.MappedFile) -> "torch.Tensor":
    """Like `tensor.contiguous()`, which raises SIGBUS if `mapped_file` has been truncated."""
    import torch

    if tensor.is_contiguous():
        return tensor
    result = torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu")
    blocks = [(tensor.detach(), result)]
    while blocks:
        source, target = blocks.pop()
        _, start, end = locate_memory(source)
        if end - start <= MAX_MAPPED_READ_BYTES:
            values = torch.frombuffer(mapped_file.read_bytes(start, end - start), dtype=source.dtype)
            target.copy_(values.as_strided(source.shape, source.stride()))
        else:
            axis = max(range(source.ndim), key=lambda axis: (source.shape[axis] > 1, source.stride(axis)))
            blocks += reversed(list(zip(source.chunk(2, axis), target.chunk(2, axis), strict=True)))
    return result


def open_update(update: Update) -> Path | HostTensors:
    """Returns the path of a file that the Rust client reads itself, or views of tensors in memory."""
    if not isinstance(update, str | os.PathLike):
        return HostTensors(update)
    path = Path(update)
    if path.suffix not in PICKLE_SUFFIXES:
        return path
    tensors, mapped_file = load_pickle_checkpoint(path)
    views = HostTensors(tensors).views
    name_by_view = {view: name for name, view in views.items()}
    copies = {view: make_contiguous(tensors[name], mapped_file) for view, name in name_by_view.items()}
    return HostTensors({name: copies[view] for name, view in views.items()}, mapped_file=mapped_file)


def convert_update(update: Update) -> Path | _native.TensorSet:
    source = open_update(update)
    return source if isinstance(source, Path) else source.native


def get_library_dtype(spec: TensorSpec) -> str:
    if spec["dtype"] not in LIBRARY_DTYPES:
        raise build_argument_error(f"tensor {spec['name']!r} has dtype {spec['dtype']}; fetch it into a file")
    return LIBRARY_DTYPES[spec["dtype"]]


def allocate_array(spec: TensorSpec) -> "NDArray[Any]":
    import numpy as np

    dtype_name = get_library_dtype(spec)
    if dtype_name.startswith(("bfloat", "float8")):
        with convert_model_errors(f"allocate the {dtype_name} array {spec['name']!r}", "install ml_dtypes"):
            import ml_dtypes  # noqa: F401 (registers these dtypes with NumPy)
    return np.empty(spec["shape"], dtype_name)


def allocate_torch_tensor(spec: TensorSpec) -> "torch.Tensor":
    import torch

    return torch.empty(spec["shape"], dtype=getattr(torch, get_library_dtype(spec)), device="cpu")
