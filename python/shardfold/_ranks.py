"""Sets up a collective call among the ranks of a `torch.distributed` group.

The group carries only arguments, addresses and credentials. Tensor bytes and failures travel over the Rust
client's own connections, because a group cannot serve requests from background threads or outlive a rank.
"""

import ipaddress
import os
import socket
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any, NamedTuple, TypeAlias

from shardfold import _native
from shardfold._exchange import Exchange
from shardfold._sharding import list_parts, select_shards
from shardfold._tensors import HostTensors, Tensors
from shardfold.errors import build_argument_error

ADDRESS_VARIABLE = "SHARDFOLD_RANK_ADDRESS"

Position: TypeAlias = tuple[list[int], list[int]]
"""The shape of a tensor, and the offsets of a part in it."""


class RankArguments(NamedTuple):
    parts: _native.TensorSet
    positions: list[Position]
    rank: int
    listener_descriptor: int
    addresses: list[str]
    credentials: str


def find_local_address(remote_host: str) -> str:
    """Returns this machine's address on the route to `remote_host`. It sends nothing to that host."""
    try:
        family, kind, _, _, address = min(socket.getaddrinfo(remote_host, 1, type=socket.SOCK_DGRAM))
        with socket.socket(family, kind) as probe:
            probe.connect(address)
            return str(probe.getsockname()[0])
    except OSError:  # As in gloo, a name that does not resolve means one machine.
        return "127.0.0.1"


class Collective:
    """One call that every rank of `exchange` makes with its own `tensors`."""

    def __init__(self, tensors: Mapping[str, Any], exchange: Exchange, owner_id: str) -> None:
        self.exchange = exchange
        self._owner_id = owner_id
        self._tensors = tensors
        self._positions: list[Position] = []

    def check_equal_arguments(self, call: str, encode_arguments: Callable[[], str]) -> None:
        (first_owner, first), *others = self.exchange.gather_results(
            f"the collective {call}", lambda: (self._owner_id, encode_arguments())
        )
        for rank, (owner, other) in enumerate(others, 1):
            if owner != first_owner:
                raise build_argument_error(
                    f"ranks 0 and {rank} of the group have the profiles of different sites or clusters; make "
                    "the same calls in the same order on every rank"
                )
            if other != first:
                raise build_argument_error(
                    f"rank 0 passed {first} and rank {rank} {other}; pass the site's values on every rank"
                )

    def view_parts(self, view_tensors: Callable[[Mapping[str, Any]], HostTensors]) -> HostTensors:
        """Returns this rank's tensors, whose `native` has a view for each part."""
        results = []
        self.exchange.gather_results(
            "the tensor check", lambda: results.append(self._split_shards(view_tensors))
        )
        return results[0]

    def _split_shards(self, view_tensors: Callable[[Mapping[str, Any]], HostTensors]) -> HostTensors:
        shards = select_shards(self._tensors)
        tensors, part_views = view_tensors(shards), []
        for name, view in tensors.views.items():
            for part in list_parts(shards, name):
                part_views.append((name, view.select_region(part.shard_offsets, part.sizes)))
                self._positions.append((part.tensor_shape, part.offsets))
        tensors.native = _native.TensorSet(part_views, tensors.native)
        return tensors

    @contextmanager
    def connect_ranks(self, parts: HostTensors) -> Iterator[RankArguments]:
        """Opens this rank's listener, and exchanges addresses and the credentials of rank 0."""
        credentials = self.exchange.share_credentials()
        host = find_local_address(os.environ.get("MASTER_ADDR") or socket.gethostname())
        hosts = self.exchange.gather_results("the host exchange", lambda: host)
        # A machine's own name can resolve to a loopback address, which ranks on other machines cannot reach.
        routable_hosts = [other for other in hosts if not ipaddress.ip_address(other).is_loopback]
        if routable_hosts and host not in routable_hosts:
            host = find_local_address(routable_hosts[0])
        host = os.environ.get(ADDRESS_VARIABLE) or host
        is_ipv6 = ":" in host
        with socket.socket(socket.AF_INET6 if is_ipv6 else socket.AF_INET) as listener:

            def start_listening() -> str:
                try:
                    listener.bind((host, 0))
                except OSError as error:
                    message = f"cannot listen on {host}: {error}; set {ADDRESS_VARIABLE} to a local address"
                    raise build_argument_error(message) from error
                listener.listen(socket.SOMAXCONN)
                return f"{f'[{host}]' if is_ipv6 else host}:{listener.getsockname()[1]}"

            addresses = self.exchange.gather_results("the port exchange", start_listening)
            yield RankArguments(
                parts.native, self._positions, self.exchange.rank, listener.fileno(), addresses, credentials
            )


def open_source(
    tensors: Tensors, collective: Collective | None
) -> AbstractContextManager[_native.TensorSet | RankArguments]:
    """Yields what the extension module reads as the site's whole tensors. `collective` has `tensors` too."""
    if collective:
        return collective.connect_ranks(collective.view_parts(HostTensors))
    return nullcontext(HostTensors(tensors).native)
