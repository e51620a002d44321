"""Measures the main job's unavoidable costs on a cluster, without using the runtime.

    python floor.py refs                                          on the driver's host
    python floor.py exchange --start TIME --me N --hosts A B C    on every host, where N is its index in the list
    python floor.py grid_exchange ...                             on every host, with the same options
    python floor.py own_python --night heavy --me N --hosts A B C

`refs` makes a bare Python object for each piece, and transposes them. `exchange` moves the job's bytes from every host
to every other, over plain TCP connections that were opened before the agreed time. `grid_exchange` moves them twice,
along a row of hosts and then down a column, which takes far fewer connections. `own_python` makes and
checks this host's share of a night's pieces.

A connection that could not be opened, or did not carry its share in time, is counted and left out from then on. The
seconds of a round that has any such are those of a smaller exchange.
"""

import argparse
import math
import resource
import socket
import sys
import time
from selectors import EVENT_READ, EVENT_WRITE, DefaultSelector

from mesh import connect
from plans import plan
from timetable import BENCH, parser, record, sleep_until

sys.path.append(str(BENCH))
from shuffle import Job, row_checksums

CHUNK = memoryview(bytes(1 << 18))
ROUNDS = 3


def make_and_transpose(size: int) -> float:
    started = time.perf_counter()
    rows = [[object() for _ in range(size)] for _ in range(size)]
    for _column in zip(*rows, strict=True):
        pass
    return time.perf_counter() - started


def own_python(args: argparse.Namespace) -> float:
    started = time.perf_counter()
    for seed, (size, mean_bytes) in enumerate(plan(args.night, args.size)):
        for index in range((args.me + seed) % len(args.hosts), size, len(args.hosts)):
            row_checksums(Job(size, size, mean_bytes, seed), index)
    return time.perf_counter() - started


def swap(links: list[socket.socket], share: int, deadline: float) -> set[socket.socket]:
    """Sends `share` bytes on each link, and receives as many. Returns the links on which both were done in time."""
    done, space = set(), memoryview(bytearray(CHUNK))
    with DefaultSelector() as selector:
        for link in links:
            selector.register(link, EVENT_READ | EVENT_WRITE, {EVENT_READ: share, EVENT_WRITE: share})
        while selector.get_map() and time.time() < deadline:
            for (link, _, _, left), events in selector.select(deadline - time.time()):
                try:
                    if events & EVENT_WRITE:
                        left[EVENT_WRITE] -= link.send(CHUNK[: left[EVENT_WRITE]])
                    if events & EVENT_READ:
                        left[EVENT_READ] -= receive(link, space[: left[EVENT_READ]])
                except OSError:
                    selector.unregister(link)
                    continue
                if wanted := sum(event for event, count in left.items() if count):
                    selector.modify(link, wanted, left)
                else:
                    selector.unregister(link)
                    done.add(link)
    return done


def receive(link: socket.socket, space: memoryview) -> int:
    if count := link.recv_into(space):
        return count
    raise ConnectionResetError


def row_and_column(me: int, hosts: int) -> list[range]:
    """Returns this host's row and column in the squarest grid that the hosts fill exactly."""
    width = max(it for it in range(1, math.isqrt(hosts) + 1) if hosts % it == 0)
    return [range(me - me % width, me - me % width + width), range(me % width, hosts, width)]


def exchange(args: argparse.Namespace, hops: list[range]) -> None:
    """Runs the timed rounds. In each hop, this host divides its part of the job's bytes among one group of hosts."""
    peers = {peer for group in hops for peer in group} - {args.me}
    links = connect(args.hosts, args.me, peers, args.port, by=args.start)
    part, working = args.size**2 * args.mean_bytes // len(args.hosts), set(links.values())
    for nth in range(args.rounds):
        due = args.start + nth * args.gap
        sleep_until(due)
        for group in hops:
            of_hop = [links[peer] for peer in group if links.get(peer) in working]
            working -= set(of_hop) - swap(of_hop, part // len(group), due + args.gap)
        seconds = round(time.time() - due, 3)
        unopened, unfinished = len(peers) - len(links), len(links) - len(working)
        record(args.part, round=nth, seconds=seconds, peers=len(peers), unopened=unopened, unfinished=unfinished)
    sleep_until(args.start + args.rounds * args.gap)  # Closing the links would slow those who are still being timed.


def main() -> None:
    options = parser(__doc__)
    options.add_argument("part", choices=["refs", "exchange", "grid_exchange", "own_python"])
    options.add_argument("--night", choices=["heavy", "quarter"])
    options.add_argument("--rounds", type=int, default=ROUNDS)
    options.add_argument("--size", type=int, default=2000)
    options.add_argument("--mean-bytes", type=int, default=2048)
    options.add_argument("--hosts", nargs="+")
    options.add_argument("--me", type=int)
    options.add_argument("--port", type=int, default=7399)
    options.add_argument("--gap", type=float, default=5, help="the seconds that a round is given")
    args = options.parse_args()
    if args.part == "refs":
        for nth in range(args.rounds):
            record("refs", round=nth, seconds=round(make_and_transpose(args.size), 3))
        return
    if args.part == "own_python":
        record("own_python", seconds=round(own_python(args), 3))
        return
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    count = len(args.hosts)
    exchange(args, [range(count)] if args.part == "exchange" else row_and_column(args.me, count))


if __name__ == "__main__":
    main()
