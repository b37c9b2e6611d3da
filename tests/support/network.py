"""A private network namespace whose loopback traffic can be partitioned and slowed by process.

Each process runs under a group ID of its own. nftables reads that ID from the sending socket and stores
it in the connection's mark, so that a rule can name the process that dialled and the port that it dialled.
"""

import functools
import shutil
import subprocess
import threading
from collections.abc import Collection, Iterable
from typing import Literal

from tests.support.resources import list_sockets

# "dial": the process cannot open or use outgoing connections. "accept": nobody can connect to it.
# "send" and "receive": every packet in that one direction is lost. "both": it is isolated.
Direction = Literal["both", "dial", "accept", "send", "receive"]
DIRECTIONS: tuple[Direction, ...] = ("both", "dial", "accept", "send", "receive")

_FIRST_GROUP_ID = 50_000
_RULESET = """
table inet faults {
  chain marks {}
  chain drops {}
  chain links {}
  chain input {
    type filter hook input priority 0;
  }
  chain output {
    type filter hook output priority 0;
    ct direction original ct mark 0 jump marks
    jump drops
    jump links
  }
}
"""


@functools.cache
def can_isolate_network() -> bool:
    """Says whether this user may create network namespaces, and nftables is installed."""
    if not all(shutil.which(program) for program in ("unshare", "nsenter", "nft", "ip")):
        return False
    return subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0


class Network:
    """Owns the namespace, which has only a loopback interface."""

    def __init__(self) -> None:
        self._holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "ip link set lo up && echo ready && exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self._holder.stdout.readline() == b"ready\n"
        self._enter_command = ["nsenter", f"--net=/proc/{self._holder.pid}/ns/net"]
        self._group_ids: dict[str, int] = {}
        self._class_ids: dict[str, str] = {}
        self._lock = threading.Lock()
        self._run_nft(_RULESET)

    def get_command_prefix(self, name: str) -> list[str]:
        """Returns the prefix that runs a command inside the namespace as the process `name`."""
        return [*self._enter_command, f"--setgid={self._get_group_id(name)}"]

    def cut_off(self, name: str, listen_ports: Iterable[int], direction: Direction) -> None:
        """Drops the packets between the process `name` and all others."""
        dialled = f"ct mark {self._get_group_id(name)}"
        ports = ", ".join(map(str, listen_ports))
        dial_send, dial_receive = f"{dialled} ct direction original", f"{dialled} ct direction reply"
        accept_send, accept_receive = f"tcp sport {{ {ports} }}", f"tcp dport {{ {ports} }}"
        matches = {
            "both": [dial_send, dial_receive, accept_send, accept_receive],
            "dial": [dial_send, dial_receive],
            "accept": [accept_send, accept_receive],
            "send": [dial_send, accept_send],
            "receive": [dial_receive, accept_receive],
        }
        self._drop_packets(matches[direction])

    def cut_link(self, name: str, ports: Iterable[int]) -> None:
        """Drops the connections that the process `name` makes to `ports`."""
        dialled = f"ct mark {self._get_group_id(name)}"
        self._drop_packets(f"{dialled} tcp {end} {port}" for port in ports for end in ("sport", "dport"))

    def drop_payloads(self, ports: Collection[int], pid: int) -> None:
        """Drops large packets on the current connections of `pid` to `ports`. Acknowledgments pass."""
        # `ss --processes` reads the descriptors of every process, which can take longer than an upload.
        pairs = ((socket.local_port, socket.remote_port) for socket in list_sockets(pid))
        connections = [(source, destination) for source, destination in pairs if destination in ports]
        assert connections, f"pid={pid} has no connection to ports={ports}"
        for source, destination in connections:
            # A drop in the output hook is a local error to the sender, and starts no retransmission timer.
            match = f"tcp sport {source} tcp dport {destination} meta length > 200"
            self._run_nft(f"add rule inet faults input {match} drop")

    def drop_new_connections(self, ports: Iterable[int]) -> None:
        """Acts as a stateful firewall: the established connections to `ports` continue."""
        for port in ports:
            self._run_nft(f"add rule inet faults input tcp dport {port} ct state new drop")

    def set_mtu(self, mtu_bytes: int) -> None:
        """Also disables segmentation offload, so that `drop_large_packets` sees single packets."""
        self._run_command(f"ip link set lo mtu {mtu_bytes} gso_max_segs 1")

    def drop_large_packets(
        self, name: str, listen_ports: Iterable[int], direction: Literal["send", "receive"], max_bytes: int
    ) -> None:
        """Drops the packets above `max_bytes` that the process `name` sends or receives."""
        flow, end = ("original", "sport") if direction == "send" else ("reply", "dport")
        dialled = f"ct mark {self._get_group_id(name)} ct direction {flow}"
        for match in [dialled, *(f"tcp {end} {port}" for port in listen_ports)]:
            self._run_nft(f"add rule inet faults input {match} meta length > {max_bytes} drop")

    def drop_large_link_packets(
        self, name: str, ports: Iterable[int], max_bytes: int, ends: Collection[str] = ("sport", "dport")
    ) -> None:
        """Like `cut_link`, for only the packets above `max_bytes`. `ends` selects their direction."""
        dialled = f"ct mark {self._get_group_id(name)}"
        for match in (f"{dialled} tcp {end} {port}" for port in ports for end in ends):
            self._run_nft(f"add rule inet faults input {match} meta length > {max_bytes} drop")

    def limit_ingress(self, ports: Iterable[int], megabits_per_second: float | None) -> None:
        """Sets the rate of one link that carries all packets to `ports`. None removes the limit."""
        self._limit_rate(f"tcp dport {{ {', '.join(map(str, sorted(ports)))} }}", megabits_per_second)

    def police_ingress(self, port: int, megabits_per_second: float) -> None:
        """Drops the packets to `port` that exceed the rate, and delays none."""
        limit = f"limit rate over {int(megabits_per_second * 125_000)} bytes/second"
        self._run_nft(f"add rule inet faults input tcp dport {port} {limit} drop")

    def limit_egress(self, port: int, megabits_per_second: float | None) -> None:
        """Sets the rate of one link that carries all packets from `port`."""
        self._limit_rate(f"tcp sport {port}", megabits_per_second)

    def limit_uplink(self, name: str, megabits_per_second: float | None) -> None:
        """Sets the rate at which the process `name` sends on the connections that it dialled."""
        self._limit_rate(f"ct mark {self._get_group_id(name)} ct direction original", megabits_per_second)

    def set_uplink_queue(self, name: str, queue_bytes: int) -> None:
        """Sets the capacity of the queue of the link that `limit_uplink` created for `name`."""
        class_id = self._class_ids[f"ct mark {self._get_group_id(name)} ct direction original"]
        self._run_command(f"tc qdisc replace dev lo parent {class_id} bfifo limit {queue_bytes}")

    def limit_path(self, name: str, ports: Iterable[int], megabits_per_second: float) -> None:
        """Like `limit_uplink`, for only the connections to `ports`."""
        match = f"ct mark {self._get_group_id(name)} tcp dport {{ {', '.join(map(str, sorted(ports)))} }}"
        self._limit_rate(match, megabits_per_second)

    def limit_shared_uplink(self, names: Iterable[str], megabits_per_second: float) -> None:
        """Like `limit_uplink`, for one link that the processes `names` share."""
        marks = ", ".join(str(self._get_group_id(name)) for name in names)
        self._limit_rate(f"ct mark {{ {marks} }} ct direction original", megabits_per_second)

    def limit_shared_link(
        self, names: Iterable[str], ports: Iterable[int], megabits_per_second: float
    ) -> None:
        """Sets the rate of one link that carries both directions of the connections of `names` to `ports`."""
        marks = ", ".join(str(self._get_group_id(name)) for name in names)
        match = (
            f"meta l4proto tcp ct mark {{ {marks} }} ct original proto-dst {{ {', '.join(map(str, ports))} }}"
        )
        self._limit_rate(match, megabits_per_second)

    def reset_connections(self, ports: Iterable[int]) -> None:
        """Closes the established connections to `ports` with a TCP reset."""
        condition = " or ".join(f"sport = :{port}" for port in ports)
        command = [*self._enter_command, "ss", "--kill", "--tcp", "state", "established", condition]
        subprocess.run(command, capture_output=True, check=True)

    def set_retransmission_timeout(self, milliseconds: int) -> None:
        """Applies to later connections. TCP's own minimum is 200 ms plus the round trip."""
        route = f"ip route replace local 127.0.0.0/8 dev lo table local rto_min {milliseconds}ms"
        subprocess.run([*self._enter_command, *route.split()], check=True)

    def heal_partitions(self) -> None:
        self._run_nft("flush chain inet faults drops; flush chain inet faults input")

    def close(self) -> None:
        self._holder.kill()
        self._holder.communicate()

    def _get_group_id(self, name: str) -> int:
        with self._lock:
            if name not in self._group_ids:
                group_id = self._group_ids[name] = _FIRST_GROUP_ID + len(self._group_ids)
                self._run_nft(f"add rule inet faults marks meta skgid {group_id} ct mark set {group_id}")
            return self._group_ids[name]

    def _limit_rate(self, match: str, megabits_per_second: float | None) -> None:
        if not self._class_ids:
            self._run_command("ip link set lo mtu 9000 gso_max_size 9000 txqueuelen 100")
            self._run_command("tc qdisc add dev lo root handle 1: htb direct_qlen 10000")
        is_new = match not in self._class_ids
        class_id = self._class_ids.setdefault(match, f"1:{len(self._class_ids) + 1}")
        rate = f"{megabits_per_second or 100_000}mbit"
        self._run_command(f"tc class replace dev lo classid {class_id} htb rate {rate} quantum 9000")
        if is_new:
            self._run_nft(f'add rule inet faults links {match} meta priority set "{class_id}"')

    def _run_command(self, command: str) -> None:
        subprocess.run([*self._enter_command, *command.split()], check=True)

    def _drop_packets(self, matches: Iterable[str]) -> None:
        self._run_nft("\n".join(f"add rule inet faults drops {match} drop" for match in matches))

    def _run_nft(self, script: str) -> None:
        subprocess.run([*self._enter_command, "nft", "-f", "-"], input=script, text=True, check=True)
