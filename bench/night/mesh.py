"""Opens one plain TCP connection between each pair of hosts that needs one, spreading the dials over time."""

import asyncio
import contextlib
import socket
import time

PLACE_BYTES = 4
PATIENCE_S = 4
PAUSE_S = 0.5
# First tries are spread over this share of the time, and the rest is left for retries.
FIRST_TRIES = 0.6

Links = dict[int, socket.socket]


def connect(hosts: list[str], me: int, peers: set[int], port: int, by: float) -> Links:
    """Returns the connections that are open shortly before the Unix time `by`, keyed by the peer's index."""
    # Each host dials the hosts after it in the list in order, so that no host is dialled by many at once.
    ahead = {peer: (peer - me) % len(hosts) for peer in peers}
    to_dial = sorted((it for it in peers if (ahead[it], me) < (len(hosts) - ahead[it], it)), key=ahead.get)
    links, seconds = {}, by - time.time() - PAUSE_S

    async def open_all(listener: socket.socket) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds), asyncio.TaskGroup() as tasks:
                tasks.create_task(answer_all(listener, tasks, links))
                for peer in to_dial:
                    await asyncio.sleep(seconds * FIRST_TRIES / len(to_dial))
                    tasks.create_task(dial((socket.gethostbyname(hosts[peer]), port), me, peer, links))

    with socket.create_server(("", port), backlog=len(hosts)) as listener:
        listener.setblocking(False)
        asyncio.run(open_all(listener))
    for link in links.values():
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    return links


async def dial(address: tuple[str, int], me: int, peer: int, links: Links) -> None:
    while peer not in links:
        link = socket.socket()
        link.setblocking(False)
        try:
            await asyncio.wait_for(asyncio.get_running_loop().sock_connect(link, address), PATIENCE_S)
            link.send(me.to_bytes(PLACE_BYTES))
            links[peer] = link
        except OSError:
            link.close()
            await asyncio.sleep(PAUSE_S)


async def answer_all(listener: socket.socket, tasks: asyncio.TaskGroup, links: Links) -> None:
    while True:
        link, _ = await asyncio.get_running_loop().sock_accept(listener)
        tasks.create_task(answer(link, links))


async def answer(link: socket.socket, links: Links) -> None:
    with contextlib.suppress(OSError):
        if len(place := await asyncio.get_running_loop().sock_recv(link, PLACE_BYTES)) == PLACE_BYTES:
            links[int.from_bytes(place)] = link
