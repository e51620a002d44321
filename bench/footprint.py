"""Measures Treadle's memory, disk and processes. Each case starts its own nodes and checks its answers.

    python footprint.py                 every case
    python footprint.py idle pending    some of them

Each case prints one line of JSON. The exit status is 1 if an answer was wrong or a figure missed its limit.
"""

import argparse
import contextlib
import json
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Iterator

import numpy as np
import psutil
import shuffle
from local import MIB, fields, own_bytes

import treadle
from treadle.cluster_utils import Cluster, Node

GIB = 1 << 30
COPIES = 2


@contextlib.contextmanager
def running(nodes: int, **capacity) -> Iterator[list[Node]]:
    with Cluster() as cluster:
        started = [cluster.add_node(**capacity) for _ in range(nodes)]
        cluster.wait_for_nodes()
        cluster.connect()
        yield started


def disk_bytes(nodes: Iterable[Node]) -> int:
    total = 0
    for path in (path for node in nodes for path in node.folder.glob("spill/*")):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def family_bytes() -> int:
    """Returns the memory of the nodes, their workers and this driver. A page that several share counts once."""
    total = 0
    for process in (psutil.Process(), *psutil.Process().children(recursive=True)):
        with contextlib.suppress(OSError):
            total += fields(f"/proc/{process.pid}/smaps_rollup", "Pss:")
    return total


@contextlib.contextmanager
def peaks(**gauges) -> Iterator[dict[str, int]]:
    """Samples each gauge until the block ends."""
    highest, done = dict.fromkeys(gauges, 0), threading.Event()

    def sample():
        while not done.wait(0.2):
            highest.update({name: max(highest[name], gauge()) for name, gauge in gauges.items()})

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        yield highest
    finally:
        done.set()
        sampler.join()


def mib(count: float) -> float:
    return round(count / MIB, 1)


def since(started: float) -> float:
    return round(time.perf_counter() - started, 2)


def idle() -> dict:
    """An idle node of 32, with no worker, holds at most 15 MiB of its own."""
    with running(32) as nodes:
        time.sleep(5)
        most = max(own_bytes(node.pid) for node in nodes)
        resident = max(fields(f"/proc/{node.pid}/status", "VmRSS") for node in nodes)
        correct = len(treadle.nodes()) == 32
    return {"own_mib": mib(most), "with_code_mib": mib(resident), "correct": correct, "met": most <= 15 * MIB}


def pending(count: int = 1_000_000) -> dict:
    """A million tasks that wait for an input cost their owner at most 400 bytes each, their refs included."""

    with Cluster(initialize_head=True, connect=True) as cluster:
        gate = treadle.remote(resources={"late": 1})(lambda: 1).remote()
        identity = treadle.remote(lambda value: value)
        before = own_bytes(os.getpid())
        refs = [identity.remote(gate) for _ in range(count)]
        time.sleep(2)
        each = round((own_bytes(os.getpid()) - before) / count)
        cluster.add_node(num_cpus=8, resources={"late": 8})
        correct = treadle.get(refs) == [1] * count
    return {"bytes_each": each, "correct": correct, "met": each <= 400}


def chained(count: int = 1_000_000) -> dict:
    """A million tasks that each wait for a different input cost at most 400 bytes each, plus 32 for the input's id."""
    with Cluster(initialize_head=True, connect=True) as cluster:
        refs = [treadle.remote(resources={"late": 1})(lambda number: number).remote(number) for number in range(1000)]
        identity = treadle.remote(lambda value: value)
        before = own_bytes(os.getpid())
        refs.extend(identity.remote(refs[-1000]) for _ in range(count))
        time.sleep(2)
        each = round((own_bytes(os.getpid()) - before) / count)
        cluster.add_node(num_cpus=8, resources={"late": 8})
        correct = treadle.get(refs) == [number % 1000 for number in range(len(refs))]
    return {"bytes_each": each, "correct": correct, "met": each - 32 <= 400}


def scattered() -> dict:
    """Dropping one task's returns in random order costs under 3 microseconds each, for 20,000 and for 200,000."""

    def cpu_us_each(count: int) -> tuple[float, bool]:
        refs = treadle.remote(num_returns=count)(lambda: list(range(count))).remote()
        kept = refs[::1000]
        treadle.wait(kept)
        random.shuffle(refs)
        started = time.process_time()
        del refs
        busy = True
        while busy:
            so_far = time.process_time()
            time.sleep(0.2)
            busy = time.process_time() - so_far > 0.01
        return (time.process_time() - started) / count * 1e6, treadle.get(kept) == list(range(0, count, 1000))

    with running(1, num_cpus=1):
        (few, few_right), (many, many_right) = cpu_us_each(20_000), cpu_us_each(200_000)
    figures = {"few_us_each": round(few, 2), "many_us_each": round(many, 2)}
    return figures | {"correct": few_right and many_right, "met": max(few, many) <= 3}


def actors(count: int = 2000) -> dict:
    """2,000 actors run at once on a local cluster."""

    @treadle.remote
    class Counter:
        def __init__(self, start):
            self.value = start

        def step(self):
            self.value += 1
            return self.value, os.getpid()

    with running(4, num_cpus=8):
        started = time.perf_counter()
        counters = [Counter.remote(start) for start in range(count)]
        treadle.get([counter.step.remote() for counter in counters])
        start_s = since(started)
        values, pids = zip(*treadle.get([counter.step.remote() for counter in counters]), strict=True)
        correct = values == tuple(range(2, count + 2))
        alive = sum(map(psutil.pid_exists, set(pids)))
        total = family_bytes()
    return {"alive": alive, "start_s": start_s, "total_mib": mib(total), "correct": correct, "met": alive == count}


def retention(rounds: int = 50, size: int = 1000) -> dict:
    """After 50 shuffles that each keep a random 1%, memory and disk are within idle + 1.5 x the live bytes."""
    with running(8, num_cpus=4) as nodes:
        time.sleep(2)
        idle_bytes = sum(own_bytes(node.pid) for node in nodes)
        kept = {}
        for seed in range(rounds):
            job = shuffle.Job(size, size, 2048, seed)
            _, rows = shuffle.shuffle_returns(treadle, job, barrier=False)
            for position in random.Random(seed).sample(range(size * size), size * size // 100):
                row, column = divmod(position, size)
                kept.setdefault((job, row), {})[column] = rows[row][column]
            del rows
        time.sleep(15)
        memory, disk = sum(own_bytes(node.pid) for node in nodes), disk_bytes(nodes)
        driver = own_bytes(os.getpid())

        @treadle.remote
        def check(job, row, refs):
            pieces, found = shuffle.make_pieces(job, row), treadle.get(list(refs.values()))
            return found == [pieces[column] for column in refs], sum(map(len, found))

        right, sizes = zip(*treadle.get([check.remote(*key, refs) for key, refs in kept.items()]), strict=True)
    live = COPIES * sum(sizes)
    ratio = (memory + disk - idle_bytes) / live
    figures = {"live_mib": live, "idle_mib": idle_bytes, "memory_mib": memory, "disk_mib": disk, "driver_mib": driver}
    figures = {name: mib(figure) for name, figure in figures.items()}
    return figures | {"times_live": round(ratio, 2), "correct": all(right), "met": ratio <= 1.5}


def overflow(size: int = 1000, count: int = 8, store: int = 256 * MIB) -> dict:
    """A shuffle of three times the stores' capacity, before second copies, finishes with the right answer."""
    job = shuffle.Job(size, size, 3 * count * store // size**2 + 1, seed=1)
    with (
        running(count, num_cpus=4, object_store_memory=store) as nodes,
        peaks(node=lambda: max(own_bytes(node.pid) for node in nodes), disk=lambda: disk_bytes(nodes)) as peak,
    ):
        started = time.perf_counter()
        results, _ = shuffle.shuffle_returns(treadle, job, barrier=False)
        figures = {"wall_s": since(started), "store_mib": mib(store)}
    figures |= {"node_peak_mib": mib(peak["node"]), "disk_peak_mib": mib(peak["disk"])}
    return figures | {"correct": results == shuffle.oracle(job)[0]}


def huge(size: int = 5 * GIB) -> dict:
    """An object of several GiB is put, read in place, and read on every node."""
    length = size // 8
    with running(3, object_store_memory=2 * size):
        array = np.arange(length)
        started = time.perf_counter()
        ref = treadle.put(array)
        figures = {"gib": size / GIB, "put_s": since(started)}
        started = time.perf_counter()
        view = treadle.get(ref)
        figures["get_s"] = since(started)
        total = treadle.remote(scheduling_strategy="SPREAD")(lambda numbers: int(numbers.sum()))
        started = time.perf_counter()
        sums = treadle.get([total.remote(ref) for _ in range(3)])
        figures["sum_everywhere_s"] = since(started)
        return figures | {"correct": sums == [length * (length - 1) // 2] * 3 and np.array_equal(view, array)}


def fib() -> dict:
    """fib(22), one task a call, finishes on one slot in 4 GiB."""

    @treadle.remote
    def fib(n):
        return n if n < 2 else sum(treadle.get([fib.remote(n - 1), fib.remote(n - 2)]))

    with (
        running(1),
        peaks(memory=family_bytes, processes=lambda: len(psutil.Process().children(True))) as peak,
    ):
        started = time.perf_counter()
        correct = treadle.get(fib.remote(22)) == 17711
        figures = {"wall_s": since(started), "peak_mib": mib(peak["memory"]), "peak_processes": peak["processes"]}
    return figures | {"correct": correct, "met": peak["memory"] <= 4 * GIB}


def completed() -> dict:
    """as_completed costs the same for each result at a thousand refs and at a million."""

    def cpu_us_each(count):
        refs = [identity.remote(number) for number in range(count)]
        started = time.thread_time()
        order = list(treadle.as_completed(refs))
        spent = time.thread_time() - started
        return spent / count * 1e6, sorted(treadle.get(order)) == list(range(count))

    with running(1, num_cpus=8):
        identity = treadle.remote(lambda number: number)
        few, (many, right) = sorted(cpu_us_each(1000) for _ in range(21))[10], cpu_us_each(1_000_000)
    figures = {"thousand_us_each": round(few[0], 2), "million_us_each": round(many, 2)}
    return figures | {"correct": few[1] and right, "met": many <= 2 * few[0]}


CASES = {
    case.__name__: case
    for case in (idle, pending, chained, scattered, actors, retention, overflow, huge, fib, completed)
}


def main() -> int:
    listing = "\n".join(f"  {name:10} {case.__doc__}" for name, case in CASES.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=listing, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=list(CASES), metavar="CASE")
    names = parser.parse_args().cases
    if unknown := set(names) - set(CASES):
        parser.error(f"no such case: {', '.join(unknown)}")
    if len(names) > 1:  # Each case gets its own process, so that none measures a heap that another has grown.
        return max(subprocess.run([sys.executable, __file__, name]).returncode != 0 for name in names)
    report = {"case": names[0], **CASES[names[0]]()}
    print(json.dumps(report))
    return 0 if report["correct"] and report.get("met", True) else 1


if __name__ == "__main__":
    sys.exit(main())
