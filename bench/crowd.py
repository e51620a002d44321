"""Measures the packets of nodes that all hold each other's replicas, and how soon they notice a fault. It needs root.

    python crowd.py --nodes 80

Each node has a network namespace of its own. A shuffle leaves its pieces on many of them, and the kernel counts
what the median holder sends, TCP's acknowledgements included. Then one machine vanishes. It prints a line of JSON.
"""

import argparse
import json
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import treadle
from faultkit import Fleet, Member

PIECE_BYTES = 64 << 10
HOLD_S = 10
LIMIT_S = 60


@treadle.remote
def make(count: int) -> list[bytes]:
    return [bytes([index % 256]) * PIECE_BYTES for index in range(count)]


@treadle.remote
def add_up(*pieces: bytes) -> int:
    return sum(piece[-1] for piece in pieces)


def packets_sent(nodes: list[Member]) -> list[int]:
    return [int(Path(f"/proc/{it.pid}/net/dev").read_text().split("eth0:")[1].split()[9]) for it in nodes]


def median_packets_during(nodes: list[Member], work: Callable[[], object]) -> float:
    before = packets_sent(nodes)
    work()
    return statistics.median(now - then for now, then in zip(packets_sent(nodes), before, strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=80)
    nodes = parser.parse_args().nodes
    size = 2 * nodes

    def read_all() -> None:
        sums = treadle.get([add_up.remote(*column) for column in zip(*rows, strict=True)])
        assert sums == [index % 256 * size for index in range(size)]

    def seconds_until(is_done: Callable[[], bool]) -> float:
        while not is_done():
            assert time.monotonic() - lost_at < LIMIT_S
            time.sleep(0.2)
        return round(time.monotonic() - lost_at, 1)

    with (
        Fleet(networked=True, cpus=1, object_store_memory="256MiB") as fleet,
        treadle.init(address=fleet.start(nodes)[0].address),
    ):
        rows = [make.options(num_returns=size).remote(size) for _ in range(size)]
        read_all()
        holders = [node for node in fleet.members[1:] if node.metrics()["pushed_bytes_total"] > 0]
        report: dict[str, float] = {"holders": len(holders)}
        time.sleep(HOLD_S)
        report["packets_s_while_holding"] = median_packets_during(holders, lambda: time.sleep(HOLD_S)) / HOLD_S
        report["false_suspicions"] = fleet.total("peers_suspected_total")
        fleet.power_off(max(holders, key=lambda node: node.metrics()["stored_parts"]).host)
        lost_at, suspicions = time.monotonic(), []
        while time.monotonic() - lost_at < HOLD_S:
            time.sleep(0.2)
            suspicions.append((fleet.total("peers_suspected_total", fleet.answering()), time.monotonic() - lost_at))
        report["suspicions"] = suspicions[-1][0]
        report["most_suspect_s"] = next(round(at, 1) for count, at in suspicions if count > report["suspicions"] / 2)
        report["repaired_s"] = seconds_until(lambda: fleet.total("under_replicated_bytes", fleet.answering()) == 0)
        read_all()
        print(json.dumps(report))


if __name__ == "__main__":
    main()
