"""A network of hosts that are network namespaces, joined by a router that can silently drop their packets.

A bridge is not used, because all namespaces share the kernel's table of 1,024 neighbours, and 32 hosts on a bridge
would fill it. The namespaces have no names, so each lasts only as long as a descriptor or a process holds it.
"""

import contextlib
import ctypes
import functools
import ipaddress
import os
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Literal

_CLONE_NEWNET = 0x40000000
_OWN_NAMESPACE = "/proc/thread-self/ns/net"
_ROUTER = ipaddress.IPv4Address("10.213.0.1")
_RULES = """
table ip faults {
    set cuts { type ipv4_addr . ipv4_addr; }
    set unplugged { type ipv4_addr; }
    chain losses { }
    chain forward {
        type filter hook forward priority 0
        ip saddr . ip daddr @cuts drop
        ip saddr @unplugged drop
        ip daddr @unplugged drop
        jump losses
    }
}
"""
# Links use jumbo frames, so that a path which carries only ordinary frames loses bulk data but passes small messages.
_MTU = 9000
_ORDINARY_MTU = 1500
# The kernel's default for how many TCP segments cross a link as one packet.
_MOST_SEGMENTS = 65535

Way = Literal["both", "in", "out"]

_libc = ctypes.CDLL(None, use_errno=True)


def _check(status: int) -> None:
    if status != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


@contextlib.contextmanager
def _returning() -> Iterator[None]:
    """Returns this thread to its present network namespace at the end of the block."""
    with open(_OWN_NAMESPACE) as before:
        try:
            yield
        finally:
            if os.stat(_OWN_NAMESPACE).st_ino != os.fstat(before.fileno()).st_ino:
                _check(_libc.setns(before.fileno(), _CLONE_NEWNET))


@dataclass(frozen=True)
class Host:
    ip: str
    descriptor: int

    @classmethod
    def create(cls, ip: ipaddress.IPv4Address) -> "Host":
        with _returning():
            _check(_libc.unshare(_CLONE_NEWNET))
            return cls(str(ip), os.open(_OWN_NAMESPACE, os.O_RDONLY))

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        """Sockets, threads and processes that this thread makes meanwhile are on this host, and stay there."""
        with _returning():
            _check(_libc.setns(self.descriptor, _CLONE_NEWNET))
            yield

    def run(self, command: str, script: str = "") -> None:
        with self.entered():
            subprocess.run(command.split(), input=script, text=True, check=True)

    def reset_connections(self, peer: "Host | None" = None) -> int:
        """Aborts this host's TCP connections to `peer`, or to all other hosts, and returns how many there were.

        Both ends see a reset, unless a cut loses the packet that tells the far end. New connections work at once.
        """
        selection = ["dst", peer.ip] if peer else ["not", "dst", self.ip, "and", "not", "dst", "127.0.0.0/8"]
        command = ["ss", "--kill", "--tcp", "--ipv4", "--numeric", "--no-header", "state", "connected", *selection]
        with self.entered():
            return len(subprocess.run(command, capture_output=True, check=True).stdout.splitlines())


class Network:
    def __init__(self) -> None:
        self.hosts: list[Host] = []
        self._is_segmenting = False
        self._router = Host.create(_ROUTER)
        self._router.run("ip -batch -", f"link set lo up\naddress add {_ROUTER}/32 dev lo")
        self._router.run("nft -f -", _RULES)
        with self._router.entered(), open("/proc/sys/net/ipv4/ip_forward", "w") as forwarding:
            forwarding.write("1")

    def add_host(self) -> Host:
        host = Host.create(_ROUTER + 1 + len(self.hosts))
        self.hosts.append(host)
        port, namespace = self._port(host), f"/proc/{os.getpid()}/fd/{host.descriptor}"
        self._router.run(
            "ip -batch -",
            f"link add {port} up mtu {_MTU} type veth peer name eth0 mtu {_MTU} netns {namespace}\n"
            f"route add {host.ip} dev {port}",
        )
        host.run(
            "ip -batch -",
            f"link set lo up\nlink set eth0 up\naddress add {host.ip} peer {_ROUTER} dev eth0\n"
            f"route add default via {_ROUTER}",
        )
        return host

    def cut(self, senders: Iterable[Host], receivers: Iterable[Host], *, both_ways: bool = True) -> None:
        """Starts to drop, atomically, all that the senders send to the receivers. Partitions add up until `heal`."""
        ends = [host.ip for host in receivers]
        pairs = {(sender.ip, end) for sender in senders for end in ends}
        if both_ways:
            pairs |= {(end, start) for start, end in pairs}
        elements = ", ".join(f"{start} . {end}" for start, end in pairs)
        self._router.run("nft -f -", f"add element ip faults cuts {{ {elements} }}")

    def drop_large_packets(self, host: Host, *, way: Way = "both") -> None:
        """Until `heal`, loses this host's packets of over 1,500 bytes, as a switch without jumbo frames would."""
        self._drop(host, way, f"meta length > {_ORDINARY_MTU}")

    def drop_at_random(self, host: Host, percent: int, *, way: Way = "both") -> None:
        """Until `heal`, loses this share of the host's packets, in each of the directions that `way` names."""
        self._set_segmenting(True)
        self._drop(host, way, f"numgen random mod 100 < {percent}")

    def drop_tcp(self, host: Host, *, way: Way = "both") -> None:
        """Until `heal`, loses this host's TCP packets. UDP, and so every heartbeat, still passes."""
        self._drop(host, way, "meta l4proto tcp")

    def reset_tcp(self, host: Host) -> None:
        """Until `heal`, answers every TCP packet to or from this host with a reset, as a firewall may."""
        rule = "add rule ip faults losses ip {} {} meta l4proto tcp reject with tcp reset"
        self._router.run("nft -f -", "\n".join(rule.format(field, host.ip) for field in ("saddr", "daddr")))

    def heal(self) -> None:
        """Ends every partition and all packet loss. A host that is unplugged stays unplugged."""
        self._router.run("nft -f -", "flush set ip faults cuts\nflush chain ip faults losses")
        self._set_segmenting(False)

    def unplug(self, host: Host) -> None:
        """Loses all that this host sends or is sent, until `plug_in`."""
        self._router.run("nft -f -", f"add element ip faults unplugged {{ {host.ip} }}")

    def plug_in(self, host: Host) -> None:
        self._router.run("nft -f -", f"delete element ip faults unplugged {{ {host.ip} }}")

    def throttle(self, host: Host, mbit_s: float) -> None:
        """Slows what this host sends, and what it is sent."""
        bucket = f"root tbf rate {mbit_s}mbit burst 128kb latency 100ms"
        host.run(f"tc qdisc replace dev eth0 {bucket}")
        self._router.run(f"tc qdisc replace dev {self._port(host)} {bucket}")

    def unthrottle(self, host: Host) -> None:
        host.run("tc qdisc delete dev eth0 root")
        self._router.run(f"tc qdisc delete dev {self._port(host)} root")

    def use_cubic(self, host: Host, *, first_window_segments: int = 10) -> None:
        """Gives this host's new connections Linux's usual congestion control, whatever the machine's own default is."""
        host.run(f"ip route replace default via {_ROUTER} congctl cubic initcwnd {first_window_segments}")

    def close(self) -> None:
        for host in [*self.hosts, self._router]:
            os.close(host.descriptor)

    def _drop(self, host: Host, way: Way, condition: str) -> None:
        fields = {"both": ["saddr", "daddr"], "in": ["daddr"], "out": ["saddr"]}[way]
        rules = [f"add rule ip faults losses ip {field} {host.ip} {condition} drop" for field in fields]
        self._router.run("nft -f -", "\n".join(rules))

    def _set_segmenting(self, is_segmenting: bool) -> None:
        """Makes hosts send each TCP segment as its own packet. A veth link otherwise sends up to 64 KiB as one."""
        if is_segmenting != self._is_segmenting:
            self._is_segmenting = is_segmenting
            for host in self.hosts:
                host.run(f"ip link set eth0 gso_max_segs {1 if is_segmenting else _MOST_SEGMENTS}")

    def _port(self, host: Host) -> str:
        return f"port{self.hosts.index(host)}"


@functools.cache
def can_make_networks() -> bool:
    if not all(map(shutil.which, ["ip", "nft", "ss", "tc"])):
        return False
    try:
        with contextlib.closing(Network()) as network:
            network.add_host()
    except (OSError, subprocess.CalledProcessError):
        return False
    return True
