"""Hosts that are network namespaces, joined by a router that can lose their packets without a word.

A router and not a bridge, because all namespaces share the kernel's table of 1,024 neighbours, and 32 hosts on a bridge
would fill it. The namespaces have no names: they last as long as a descriptor or a process holds them.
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

_CLONE_NEWNET = 0x40000000
_OWN_NAMESPACE = "/proc/thread-self/ns/net"
_ROUTER = ipaddress.IPv4Address("10.213.0.1")
_RULES = """
table ip faults {
    set cuts { type ipv4_addr . ipv4_addr; }
    chain forward { type filter hook forward priority 0; ip saddr . ip daddr @cuts drop; }
}
"""

_libc = ctypes.CDLL(None, use_errno=True)


def _check(status: int) -> None:
    if status != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


@contextlib.contextmanager
def _returning() -> Iterator[None]:
    """Puts this thread back in the namespace where it is now."""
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


class Network:
    def __init__(self) -> None:
        self.hosts: list[Host] = []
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
            f"link add {port} up type veth peer name eth0 netns {namespace}\nroute add {host.ip} dev {port}",
        )
        host.run(
            "ip -batch -",
            f"link set lo up\nlink set eth0 up\naddress add {host.ip} peer {_ROUTER} dev eth0\n"
            f"route add default via {_ROUTER}",
        )
        return host

    def cut(self, senders: Iterable[Host], receivers: Iterable[Host], *, both_ways: bool = True) -> None:
        """From one instant on, loses what the senders send to the receivers. Cuts add up until `heal`."""
        ends = [host.ip for host in receivers]
        pairs = {(sender.ip, end) for sender in senders for end in ends}
        if both_ways:
            pairs |= {(end, start) for start, end in pairs}
        elements = ", ".join(f"{start} . {end}" for start, end in pairs)
        self._router.run("nft -f -", f"add element ip faults cuts {{ {elements} }}")

    def heal(self) -> None:
        self._router.run("nft flush set ip faults cuts")

    def throttle(self, host: Host, mbit_s: int) -> None:
        """Slows what this host sends, and what it is sent."""
        bucket = f"root tbf rate {mbit_s}mbit burst 128kb latency 100ms"
        host.run(f"tc qdisc replace dev eth0 {bucket}")
        self._router.run(f"tc qdisc replace dev {self._port(host)} {bucket}")

    def close(self) -> None:
        for host in [*self.hosts, self._router]:
            os.close(host.descriptor)

    def _port(self, host: Host) -> str:
        return f"port{self.hosts.index(host)}"


@functools.cache
def can_make_networks() -> bool:
    if not all(map(shutil.which, ["ip", "nft", "tc"])):
        return False
    try:
        with contextlib.closing(Network()) as network:
            network.add_host()
    except (OSError, subprocess.CalledProcessError):
        return False
    return True
