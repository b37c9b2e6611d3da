"""Sets up a collective call among the ranks of a `torch.distributed` group.

The group carries only arguments, addresses and credentials. Tensor bytes and failures travel over the Rust
client's own connections, because a group cannot serve requests from background threads or outlive a rank.
"""

import ipaddress
import os
import socket
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias, TypeVar

from shardfold import _native
from shardfold._tensors import HostTensors, is_instance
from shardfold.errors import ShardfoldError, UnavailableError, build_argument_error

if TYPE_CHECKING:
    from torch.distributed import ProcessGroup

ADDRESS_VARIABLE = "SHARDFOLD_RANK_ADDRESS"

Position: TypeAlias = tuple[list[int], list[int]]
"""The shape of a tensor, and the offsets of this rank's part in it."""
Value = TypeVar("Value")


class RankArguments(NamedTuple):
    parts: _native.TensorSet
    positions: dict[str, Position]
    rank: int
    listener_descriptor: int
    addresses: list[str]
    credentials: str


def is_distributed(tensor: object) -> bool:
    return is_instance(tensor, "torch.distributed.tensor", "DTensor")


def find_local_address(remote_host: str) -> str:
    """Returns this machine's address on the route to `remote_host`. It sends nothing to that host."""
    try:
        family, kind, _, _, address = min(socket.getaddrinfo(remote_host, 1, type=socket.SOCK_DGRAM))
        with socket.socket(family, kind) as probe:
            probe.connect(address)
            return str(probe.getsockname()[0])
    except OSError:  # As in gloo, a name that does not resolve means one machine.
        return "127.0.0.1"


def start_collective(tensors: Any, group: "ProcessGroup | None") -> "Collective | None":
    """Returns None unless `group` is given or `tensors` holds a DTensor."""
    named_tensors = tensors if isinstance(tensors, Mapping) else {_native.FLAT_TENSOR_NAME: tensors}
    if group is None:
        meshes = {tensor.device_mesh for tensor in named_tensors.values() if is_distributed(tensor)}
        if not meshes:
            return None
        import torch.distributed

        mesh = max(meshes, key=lambda mesh: mesh.size())
        if mesh.size() == torch.distributed.get_world_size():
            group = torch.distributed.group.WORLD
        elif mesh.ndim == 1:
            group = mesh.get_group()
        else:
            raise build_argument_error(f"{mesh} has only some ranks; pass group= with all ranks of the site")
    return Collective(named_tensors, group)


class Collective:
    """One call that every rank of `group` makes with its own `tensors`."""

    def __init__(self, tensors: Mapping[str, Any], group: "ProcessGroup | None") -> None:
        import torch.distributed

        self._distributed = torch.distributed
        self._tensors = tensors
        self._group = group
        self._rank = torch.distributed.get_rank(group)
        self._positions: dict[str, Position] = {}
        if self._rank < 0:
            raise build_argument_error("this process is not a rank of group")

    def gather_results(self, function: Callable[[], Value]) -> list[Value]:
        """Returns each rank's result of `function`. If it raises on one rank, this raises on all."""
        results: list[Any] = [None] * self._distributed.get_world_size(self._group)
        result: Value | Exception
        try:
            result = function()
        except (ShardfoldError, TimeoutError) as error:
            result = error
        except Exception as error:
            result = build_argument_error(f"{type(error).__name__}: {error}")
        try:
            self._distributed.all_gather_object(results, result, self._group)
        except RuntimeError as error:
            raise UnavailableError(f"lost a rank of this site: {error}", "unavailable", True) from error
        for rank, result in enumerate(results):
            if isinstance(result, Exception):
                result.add_note(f"Raised on rank {rank}.")
                raise result
        return results

    def check_equal_arguments(self, encode_arguments: Callable[[], str]) -> None:
        first, *others = self.gather_results(encode_arguments)
        for rank, other in enumerate(others, 1):
            if other != first:
                raise build_argument_error(
                    f"rank 0 passed {first} and rank {rank} {other}; pass the site's values on every rank"
                )

    def view_parts(self, *, is_target: bool) -> HostTensors:
        """Returns this rank's part of each DTensor, and its other tensors."""
        views = []
        self.gather_results(lambda: views.append(HostTensors(self._select_parts(), is_target=is_target)))
        return views[0]

    def _select_parts(self) -> dict[str, Any]:
        parts = {}
        for name, tensor in self._tensors.items():
            if not is_distributed(tensor):
                parts[name] = tensor
            elif any(placement.is_partial() for placement in tensor.placements):
                raise build_argument_error(f"tensor {name!r} is {tensor.placements}; redistribute it first")
            elif tensor.device_mesh.get_coordinate() is not None:
                # The protocol by which `torch.distributed.checkpoint` locates a part.
                [chunk] = tensor.__create_chunk_list__()
                self._positions[name] = (list(tensor.shape), list(chunk.offsets))
                parts[name] = tensor.detach().to_local()
        return parts

    @contextmanager
    def connect_ranks(self, parts: HostTensors) -> Iterator[RankArguments]:
        """Opens this rank's listener, and exchanges addresses and the credentials of rank 0."""
        host = find_local_address(os.environ.get("MASTER_ADDR") or socket.gethostname())
        hosts = self.gather_results(lambda: host)
        # A machine's own name can resolve to a loopback address, which ranks on other machines cannot reach.
        routable_hosts = [other for other in hosts if not ipaddress.ip_address(other).is_loopback]
        if routable_hosts and host not in routable_hosts:
            host = find_local_address(routable_hosts[0])
        host = os.environ.get(ADDRESS_VARIABLE) or host
        is_ipv6 = ":" in host
        with socket.socket(socket.AF_INET6 if is_ipv6 else socket.AF_INET) as listener:

            def start_listening() -> tuple[str, str]:
                try:
                    listener.bind((host, 0))
                except OSError as error:
                    message = f"cannot listen on {host}: {error}; set {ADDRESS_VARIABLE} to a local address"
                    raise build_argument_error(message) from error
                listener.listen(socket.SOMAXCONN)
                address = f"{f'[{host}]' if is_ipv6 else host}:{listener.getsockname()[1]}"
                return address, _native.generate_rank_credentials() if self._rank == 0 else ""

            addresses, credentials = zip(*self.gather_results(start_listening), strict=True)
            yield RankArguments(
                parts.native, self._positions, self._rank, listener.fileno(), list(addresses), credentials[0]
            )
