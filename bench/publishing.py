"""Times the publishing of a shuffle's maps, and their lookup by another job, which then reduces and checks them.

python publishing.py [--size 2000] [--nodes 4] [--columns] [--address ADDRESS]
"""

import argparse
import json
import time

import treadle
from treadle.cluster_utils import Cluster

PIECE_BYTES = 32


def piece(row: int, column: int) -> bytes:
    return (row << 32 | column).to_bytes(PIECE_BYTES)


def measure(address: str, size: int, by_column: bool) -> dict[str, float]:
    with treadle.init(address):
        cut = treadle.remote(num_returns=size)(lambda row: [piece(row, column) for column in range(size)])
        lists = [cut.remote(row) for row in range(size)]
        treadle.wait([row[0] for row in lists], num_returns=size)
        if by_column:
            lists = list(map(list, zip(*lists, strict=True)))
        started = time.perf_counter()
        treadle.publish("bench-maps", lists, ttl=600)
        figures = {"publish_s": time.perf_counter() - started}
        del lists
    with treadle.init(address):
        started = time.perf_counter()
        lists = treadle.lookup("bench-maps")
        figures["lookup_s"] = time.perf_counter() - started
        treadle.unpublish("bench-maps")
        is_right = treadle.remote(lambda column, *pieces: pieces == tuple(piece(row, column) for row in range(size)))
        started, columns = time.perf_counter(), lists if by_column else zip(*lists, strict=True)
        assert treadle.get([is_right.remote(nth, *column) for nth, column in enumerate(columns)]) == [True] * size
        return figures | {"reduce_s": time.perf_counter() - started}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, default=2000, help="the number of maps, and of each map's returns")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--columns", action="store_true", help="publish a list for each reducer, not for each map")
    parser.add_argument("--address", help="use this cluster instead of starting one")
    args = parser.parse_args()
    with Cluster() as cluster:
        for _ in range(0 if args.address else args.nodes):
            cluster.add_node(object_store_memory=(256 << 20) + 100 * args.size**2 // args.nodes)
        figures = measure(args.address or cluster.address, args.size, args.columns)
    print(json.dumps({name: round(seconds, 3) for name, seconds in figures.items()}))


if __name__ == "__main__":
    main()
