"""Counts what each piece of a shuffle costs in system calls, in bytes that the kernel copies, and in Python calls.

    python bench/counts.py                 every case
    python bench/counts.py pandas spilled  some of them
    python bench/counts.py round_trip      the system calls of one small task, of every kind

Unlike times, these hardly depend on the machine or its load, so tests/scale/test_counts.py holds them to limits. The
job runs on two nodes, once to warm them up and once to be counted. It needs strace, and root for strace to attach.
"""

import argparse
import contextlib
import importlib
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import local
import psutil
import shuffle
import tables

import treadle

NODES = 2

# Calls that wait or wake are left out, since their number does depend on the load.
COPYING = "read,readv,pread64,preadv,recvfrom,recvmsg,write,writev,pwrite64,pwritev,sendto,sendmsg"
OTHERS = "openat,close,statx,fstat,unlink,mmap,munmap,memfd_create"
WAITING = "futex,ppoll,epoll_wait,epoll_pwait,timerfd_settime,sched_yield,restart_syscall,read,write"

# A node samples its machine and exchanges heartbeats by the clock, so these calls grow with a run's time.
BY_THE_CLOCK = re.compile(r'[<"](/proc/(?!self/fd)|/sys/|UDP)')

Calls = list[tuple[str, str, str]]  # The name, the arguments and the result of each.


@dataclass(frozen=True)
class Case:
    reduces: int
    make: Callable[[int, int], list[Any]]  # From the number of reduces, and the map's index.
    maps: int = 40
    store: str = "1GiB"


def byte_pieces(mean_bytes: int) -> Callable[[int, int], list[bytes]]:
    return lambda reduces, index: shuffle.make_pieces(shuffle.Job(reduces, reduces, mean_bytes, 1), index)


def table_pieces(frames: str) -> Callable[[int, int], list[Any]]:
    def make(reduces: int, index: int) -> list[Any]:
        job = tables.Job(reduces, 40, frames, "slice", 1)
        return tables.split(job, *tables.make_table(job, index))

    return make


CASES = {
    "bytes": Case(1000, byte_pieces(2048)),
    "spilled": Case(1000, byte_pieces(2048), store="8MiB"),
    "large_outputs": Case(800, byte_pieces(32_768), maps=8),
    **{frames: Case(200, table_pieces(frames)) for frames in ("arrow", "polars", "pandas")},
}


class CallsBetweenTasks:
    """Counts a worker's Python calls outside the tasks' own code, which are the runtime's encoding and decoding."""

    count = 0

    @classmethod
    @contextlib.contextmanager
    def in_task(cls) -> Iterator[None]:
        sys.setprofile(None)
        yield
        sys.setprofile(cls.note)

    @classmethod
    def note(cls, _frame: object, event: str, _argument: object) -> None:
        cls.count += event in ("call", "c_call")


def worker_counter() -> type[CallsBetweenTasks]:
    """The class as the worker has imported it, which outlasts a task, and not as this script would send it."""
    return importlib.import_module("counts").CallsBetweenTasks


def run(case: Case) -> tuple[int, dict[int, int]]:
    """Returns the pieces' total size, and each worker's count of calls when it started its last reducer."""

    @treadle.remote(num_returns=case.reduces)
    def map_task(index: int) -> list[Any]:
        with worker_counter().in_task():
            return case.make(case.reduces, index)

    @treadle.remote
    def reduce_task(*pieces: Any) -> tuple[int, int, int]:
        with worker_counter().in_task():
            return sum(map(len, pieces)), os.getpid(), worker_counter().count

    rows = [map_task.remote(index) for index in range(case.maps)]
    results = treadle.get([reduce_task.remote(*column) for column in zip(*rows, strict=True)])
    return sum(size for size, _, _ in results), dict(sorted((pid, calls) for _, pid, calls in results))


@contextlib.contextmanager
def tracing(pids: list[int], *options: str) -> Iterator[list[Calls]]:
    """Yields a list that has each thread's calls at the end of the block."""
    threads: list[Calls] = []
    with tempfile.TemporaryDirectory() as folder:
        command = ["strace", "--output-separately", "-s0", *options, "-o", f"{folder}/thread"]
        with subprocess.Popen([*command, *(f"-p{pid}" for pid in pids)], stderr=subprocess.PIPE, text=True) as strace:
            for _ in pids:
                if "attached" not in (line := strace.stderr.readline()):
                    sys.exit(line)
            yield threads
            strace.send_signal(signal.SIGINT)
            strace.communicate()
        for thread in Path(folder).iterdir():
            threads.append(re.findall(r"^(\w+)\((.*) = (\d\w*)", thread.read_text(), re.MULTILINE))
    if not any(threads):
        sys.exit("strace saw no call")


def calls_for_pieces(thread: Calls) -> Calls:
    """A thread that spills looks at the free memory for each file, so none of its calls is made by the clock."""
    spills = any("write" in call and "/spill/" in arguments for call, arguments, _ in thread)
    return thread if spills else [it for it in thread if not BY_THE_CLOCK.search(it[1])]


def measure(case: Case) -> dict[str, float]:
    with local.cluster(NODES, f"--object-store-memory={case.store}") as address, treadle.init(address=address):
        _, calls_before = run(case)
        status = json.loads("".join(local.output_of(local.TREADLE, "status", "--json")))
        nodes = [psutil.Process(node["pid"]) for node in status["nodes"]]
        pids = [it.pid for node in nodes for it in (node, *node.children(recursive=True))]
        began = time.monotonic()
        with tracing(pids, "--follow-forks", "--decode-fds=path,socket", f"--trace={COPYING},{OTHERS}") as threads:
            size, calls = run(case)
        seconds = time.monotonic() - began
    for_pieces = [it for thread in threads for it in calls_for_pieces(thread)]
    copied = sum(int(result, 0) for call, _, result in for_pieces if call in COPYING.split(","))
    pieces = case.maps * case.reduces
    assert size == sum(sum(map(len, case.make(case.reduces, index))) for index in range(case.maps))
    return {
        "system_calls": round(len(for_pieces) / pieces, 3),
        "clock_calls_per_s": round((sum(map(len, threads)) - len(for_pieces)) / seconds),
        "bytes_copied": round(copied / pieces),
        "python_calls": round((Counter(calls) - Counter(calls_before)).total() / pieces, 2),
    }


def measure_round_trip(trips: int = 1000) -> dict[str, int]:
    """Counts in the main threads of the caller, the node and the worker."""

    @treadle.remote(num_cpus=0)
    class Caller:
        def __init__(self) -> None:
            self.echo = treadle.remote(lambda number: number)

        def call(self, count: int) -> None:
            assert [treadle.get(self.echo.remote(number)) for number in range(count)] == list(range(count))

    with local.cluster(0), treadle.init(num_cpus=1):
        caller = Caller.remote()
        treadle.get(caller.call.remote(100))
        with tracing([it.pid for it in psutil.Process().children(recursive=True)], f"--trace=!{WAITING}") as threads:
            treadle.get(caller.call.remote(trips))
    total = sum(map(usual_calls, threads), Counter[str]())
    messages = total["sendmsg"] // trips
    return {call: each for call, count in sorted(total.items()) if (each := round(count / total["sendmsg"] * messages))}


def usual_calls(thread: Calls) -> Counter[str]:
    """Counts as if every two messages took the median number of each call. That leaves out what timers add."""
    windows, sent = [Counter[str]()], 0
    for call, *_ in thread:
        windows[-1][call] += 1
        if call == "sendmsg" and (sent := sent + 1) % 2 == 0:
            windows.append(Counter())
    return Counter(
        {call: statistics.median_low(it[call] for it in windows) * len(windows) for call in set().union(*windows)}
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"any of {', '.join(CASES)}, round_trip")
    for name in parser.parse_args().cases or [*CASES, "round_trip"]:
        counts = measure_round_trip() if name == "round_trip" else measure(CASES[name])
        print(json.dumps({"case": name, **counts}), flush=True)


if __name__ == "__main__":
    main()
