"""Records when this host cannot reach each of the others, using plain TCP and UDP and no part of Treadle.

Only tries that were made and failed count as an outage, so a probe that is dead, paused or starved allows no error.
"""

import asyncio
import contextlib
import socket
from collections.abc import Mapping
from dataclasses import dataclass, field

from check import recorder
from check.clock import now

PORT = 7399
# Each try has new sockets, so no back-off of the kernel's delays the first one after a heal.
_EVERY_S, _TIMEOUT_S = 0.5, 1.0


@dataclass
class _Outage:
    """A run of consecutive failed tries. It is recorded each time that it grows, since a probe can be killed."""

    peer: str
    failures: list[float] = field(default_factory=list)

    def extend(self, tried: float) -> None:
        if self.failures and tried - self.failures[-1] > 3 * _EVERY_S:
            self.close()
        self.failures.append(tried)
        if len(self.failures) > 1:
            recorder.note("outage", peer=self.peer, start=self.failures[0], end=tried)

    def close(self) -> None:
        self.failures.clear()


async def probe(addresses: Mapping[str, str]) -> None:
    """Answers the other hosts' probes and sends its own, until it is cancelled."""
    loop = asyncio.get_running_loop()
    await loop.create_server(_Hangup, "0.0.0.0", PORT)
    await loop.create_datagram_endpoint(_Echo, ("0.0.0.0", PORT))
    recorder.note("probing")
    await asyncio.gather(*(_watch(peer, socket.gethostbyname(address)) for peer, address in addresses.items()))


async def _watch(peer: str, ip: str) -> None:
    outage = _Outage(peer)
    tries: list[tuple[float, asyncio.Future[tuple[bool, bool]]]] = []
    while True:
        both = asyncio.gather(_gets_through(ip, socket.SOCK_STREAM), _gets_through(ip, socket.SOCK_DGRAM))
        tries.append((now(), both))
        await asyncio.sleep(_EVERY_S)
        while tries and tries[0][1].done():
            tried, outcome = tries.pop(0)
            outage.close() if any(outcome.result()) else outage.extend(tried)


async def _gets_through(ip: str, kind: socket.SocketKind) -> bool:
    loop = asyncio.get_running_loop()
    began = loop.time()
    with socket.socket(type=kind) as line, contextlib.suppress(OSError):
        line.setblocking(False)
        # A refusal also proves that packets pass in both directions.
        with contextlib.suppress(ConnectionError):
            async with asyncio.timeout(_TIMEOUT_S):
                await loop.sock_connect(line, (ip, PORT))
                if kind == socket.SOCK_DGRAM:
                    line.send(b"?")
                    await loop.sock_recv(line, 1)
        return True
    # A probe that was itself delayed may have missed the answer, so that try does not count as a failure.
    return loop.time() - began > _TIMEOUT_S + _EVERY_S


class _Hangup(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport.close()


class _Echo(asyncio.DatagramProtocol):
    def connection_made(self, transport: asyncio.DatagramTransport) -> None:  # type: ignore[override]
        self._transport = transport

    def datagram_received(self, data: bytes, sender: tuple[str, int]) -> None:
        self._transport.sendto(data, sender)
