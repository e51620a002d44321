"""The code that the storms share: a cluster, a gate that releases tasks, a reader of small objects, and the report.

A storm reports two kinds of failure separately. A wrong answer is listed under "wrong", and gives exit status 1. A
figure over its limit is listed under "missed", and gives exit status 3, since a slow machine can cause that too.
"""

import argparse
import contextlib
import itertools
import json
import math
import os
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import treadle
from treadle.cluster_utils import Cluster
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

WINDOW_S = 10
SMALL_GET_LIMIT_MS = 250
TIMEOUT_S = 300


def parser(doc: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=doc, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--address", help="a running cluster; default: start one on this machine")
    parser.add_argument("--nodes", type=int, default=32, help="how many one-CPU nodes to start, without --address")
    parser.add_argument(
        "--scrape", type=int, help="read only this many nodes' heartbeats, where night/host.py reads each host's own"
    )
    return parser


@contextlib.contextmanager
def joined(args: argparse.Namespace) -> Iterator[Cluster | None]:
    """Connects this process as a driver. It yields the cluster if it started one, and otherwise None."""
    with contextlib.nullcontext() if args.address else Cluster() as cluster:
        if cluster:
            for _ in range(args.nodes):
                cluster.add_node(wait=False)
            cluster.wait_for_nodes()
        with treadle.init(address=args.address or cluster.address):
            yield cluster


def living_nodes() -> list[dict]:
    """Returns the living nodes, with this driver's own node first."""
    here = treadle.get_runtime_context().get_node_id()
    return sorted((node for node in treadle.nodes() if node["Alive"]), key=lambda node: node["NodeID"] != here)


def on(node: dict, remote, soft: bool = False, **options):
    return remote.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node["NodeID"], soft), **options)


def get(refs):
    return treadle.get(refs, timeout=TIMEOUT_S)


def until(condition, what: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"After {TIMEOUT_S} s, still waiting until {what}")
        time.sleep(0.1)


def percentile(values: Sequence[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def peak_mib() -> int:
    with open("/proc/self/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) // 1024


class Report(dict):
    def __init__(self, args: argparse.Namespace) -> None:
        super().__init__(vars(args), nodes=len(living_nodes()), wrong=[], missed=[])

    def check(self, claim: str, holds: bool) -> None:
        if not holds:
            self["wrong"].append(claim)

    def figure(self, name: str, value: float, limit: float = math.inf) -> None:
        self[name] = round(value, 2) if math.isfinite(value) else None
        if value > limit:
            self["missed"].append(f"{name} is over {limit}")

    def end(self) -> None:
        print(json.dumps(self))
        sys.exit(1 if self["wrong"] else 3 if self["missed"] else 0)


class GateBrokeError(Exception):
    pass


@treadle.remote(num_cpus=0, max_concurrency=2)
class _Gatekeeper:
    def __init__(self) -> None:
        self.opened, self.broken = threading.Event(), False

    def wait(self) -> None:
        self.opened.wait()
        if self.broken:
            raise GateBrokeError

    def open(self, broken: bool) -> None:
        self.broken = broken
        self.opened.set()


class Gate:
    """`ref` is pending, and holds no slot, until the gate is opened."""

    def __init__(self) -> None:
        self._keeper = on(living_nodes()[0], _Gatekeeper).remote()
        self.ref = self._keeper.wait.remote()

    def open(self, broken: bool = False) -> None:
        get(self._keeper.open.remote(broken))


def small_objects(count: int) -> list[tuple[treadle.ObjectRef, bytes]]:
    """Puts small values, which only this process can serve, and returns each ref with its value."""
    return [(treadle.put(value), value) for value in (os.urandom(512) for _ in range(count))]


@treadle.remote(num_cpus=0)
class _Reader:
    def start(self, objects: list, period: float) -> None:
        self.pool, self.reads, self.stopping = ThreadPoolExecutor(256), [], False
        self.schedule = self.pool.submit(self.keep_schedule, objects, period)

    def keep_schedule(self, objects: list, period: float) -> None:
        for (ref, value), due in zip(itertools.cycle(objects), itertools.count(time.monotonic(), period)):
            time.sleep(max(0, due - time.monotonic()))
            self.reads.append(self.pool.submit(self.read, ref, value, due))
            if self.stopping:
                return

    def read(self, ref, value: bytes, due: float) -> tuple[float, bool]:
        right = get(ref) == value
        return time.monotonic() - due, right

    def stop(self) -> list[tuple[float, bool]]:
        self.stopping = True
        self.schedule.result()
        return [read.result() for read in self.reads]


class SmallGets:
    """Another process reads small objects from their owners on a schedule, each timed from when it was due."""

    A_SECOND = 50
    # There are enough objects that a node has dropped each from its cache long before it is read again.
    OBJECTS = 2000

    def __init__(self, node: dict, objects: list) -> None:
        self._reader = on(node, _Reader).remote()
        get(self._reader.start.remote(objects, 1 / self.A_SECOND))

    def stop(self, report: Report, prefix: str = "") -> None:
        seconds, right = zip(*get(self._reader.stop.remote()), strict=True)
        report.check(f"{prefix}small gets give the right bytes", all(right))
        width = WINDOW_S * self.A_SECOND
        windows = (seconds[at : at + width] for at in range(0, max(1, len(seconds) - width + 1), self.A_SECOND // 5))
        report.figure(f"{prefix}small_gets", len(seconds))
        worst = max(percentile(window, 0.99) for window in windows)
        report.figure(f"{prefix}small_get_worst_window_p99_ms", worst * 1000, SMALL_GET_LIMIT_MS)
        report.figure(f"{prefix}small_get_max_ms", max(seconds) * 1000)
