"""An attacker on the network path, who sees every packet and can send any packet from any address."""

import contextlib
import socket
import struct
from collections.abc import Iterator
from typing import NamedTuple

from faultkit import Host, Member

Address = tuple[str, int]

_ALL_PROTOCOLS = 3
_IPV4 = 0x800
_IP_HEADER = struct.Struct(">B8xB2x4s4s")
_UDP_HEADER = struct.Struct(">HHH2x")
_SO_RCVBUFFORCE = 33


class Packet(NamedTuple):
    source: Address
    target: Address
    payload: bytes


def host_of(node: Member) -> Host:
    assert node.host
    return node.host


def address_of(node: Member) -> Address:
    return host_of(node).ip, node.port


class Tap:
    """Captures and injects packets on one host's network interface."""

    def __init__(self, host: Host) -> None:
        with host.entered():
            self._capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(_ALL_PROTOCOLS))
            self._sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
            self._capture.bind(("eth0", _ALL_PROTOCOLS))
        self._capture.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 64 << 20)
        self._capture.setblocking(False)

    def heard(self, protocol: int) -> Iterator[Packet]:
        """Yields the packets of this protocol that have passed in either direction since the last call."""
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, (_, kind, *_) = self._capture.recvfrom(1 << 17)
                if kind == _IPV4 and packet[9] == protocol:
                    yield _parse(packet)

    def deliver(self, datagram: Packet) -> None:
        """Delivers a datagram to this host, bypassing any partition."""
        (source, source_port), (target, target_port), payload = datagram
        ip = _IP_HEADER.pack(0x45, socket.IPPROTO_UDP, socket.inet_aton(source), socket.inet_aton(target))
        udp = _UDP_HEADER.pack(source_port, target_port, _UDP_HEADER.size + len(payload))
        self._sender.sendto(ip + udp + payload, (target, 0))


def _parse(packet: bytes) -> Packet:
    _, protocol, source, target = _IP_HEADER.unpack_from(packet)
    body = packet[_IP_HEADER.size :]
    source_port, target_port, _ = _UDP_HEADER.unpack_from(body)
    header = _UDP_HEADER.size if protocol == socket.IPPROTO_UDP else 4 * (body[12] >> 4)
    return Packet((socket.inet_ntoa(source), source_port), (socket.inet_ntoa(target), target_port), body[header:])
