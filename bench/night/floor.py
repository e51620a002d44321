"""The two parts of the main job's floor on a cluster. Neither uses the runtime.

    python floor.py refs                                          on the driver's host
    python floor.py exchange --start TIME --me N --hosts A B C    on every host, N being its place in the list

`refs` makes a bare Python object for each piece, and transposes them. `exchange` moves the job's bytes from every host
to every other, once, over plain TCP connections that are already open.
"""

import asyncio
import resource
import socket
import time

from timetable import parser, record

CHUNK = memoryview(bytes(1 << 18))
ROUNDS = 3


def make_and_transpose(size: int) -> float:
    started = time.perf_counter()
    rows = [[object() for _ in range(size)] for _ in range(size)]
    for _column in zip(*rows, strict=True):
        pass
    return time.perf_counter() - started


async def dial(host: str, port: int) -> socket.socket:
    address = socket.gethostbyname(host), port
    while True:
        connection = socket.socket()
        connection.setblocking(False)
        try:
            await asyncio.get_running_loop().sock_connect(connection, address)
        except ConnectionRefusedError:
            connection.close()
            await asyncio.sleep(1)
        else:
            return connection


async def send(connection: socket.socket, count: int) -> None:
    for sent in range(0, count, len(CHUNK)):
        await asyncio.get_running_loop().sock_sendall(connection, CHUNK[: count - sent])


async def receive(connection: socket.socket, count: int, space: memoryview) -> None:
    while count:
        received = await asyncio.get_running_loop().sock_recv_into(connection, space[:count])
        if not received:
            raise ConnectionResetError("another host's program ended early")
        count -= received


async def exchange(args) -> None:
    others = args.hosts[args.me + 1 :] + args.hosts[: args.me]
    share, space = args.size**2 * args.mean_bytes // len(args.hosts) ** 2, memoryview(bytearray(CHUNK))
    with socket.create_server(("", args.port), backlog=len(args.hosts)) as listener:
        listener.setblocking(False)
        async with asyncio.timeout(args.start - time.time()):
            outward = await asyncio.gather(*(dial(host, args.port) for host in others))
            inward = [(await asyncio.get_running_loop().sock_accept(listener))[0] for _ in others]
    for nth in range(ROUNDS):
        due = args.start + nth * args.gap
        await asyncio.sleep(due - time.time())
        await asyncio.gather(*(send(it, share) for it in outward), *(receive(it, share, space) for it in inward))
        record("exchange", round=nth, seconds=round(time.time() - due, 3))


def main() -> None:
    options = parser(__doc__)
    options.add_argument("part", choices=["refs", "exchange"])
    options.add_argument("--size", type=int, default=2000)
    options.add_argument("--mean-bytes", type=int, default=2048)
    options.add_argument("--hosts", nargs="+")
    options.add_argument("--me", type=int)
    options.add_argument("--port", type=int, default=7399)
    options.add_argument("--gap", type=float, default=5, help="seconds from one round's start to the next's")
    args = options.parse_args()
    if args.part == "exchange":
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        asyncio.run(exchange(args))
    else:
        for nth in range(ROUNDS):
            record("refs", round=nth, seconds=round(make_and_transpose(args.size), 3))


if __name__ == "__main__":
    main()
