"""Measures what a node costs as a cluster on this machine grows. It prints a line of JSON for each size.

    unshare --user --map-root-user --net sh -c 'ip link set lo up; python growth.py 10 100 1000'

Traffic and connections are those of the whole network namespace, so run this in a new one, as above.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from timetable import BENCH, record

import treadle
from treadle import _native

sys.path.append(str(BENCH))
import shuffle
from local import MIB, own_bytes

SETTLE_S = 8
IDLE_S = 12
ESTABLISHED = "01"


def command(*words: str) -> str:
    return subprocess.check_output([Path(sys.executable).with_name("treadle"), *words], text=True)


def loopback() -> tuple[int, int]:
    counts = Path("/proc/net/dev").read_text().split("lo:")[1].split()
    return int(counts[0]), int(counts[1])


def connection_ends() -> int:
    return sum(line.split()[3] == ESTABLISHED for line in Path("/proc/net/tcp").read_text().splitlines())


def cpu_s(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # This is clock_getcpuclockid's id. /proc counts only whole ticks.


def idle_costs(pids: list[int]) -> dict:
    def totals() -> tuple[float, ...]:
        return time.monotonic(), *loopback(), sum(map(cpu_s, pids))

    time.sleep(SETTLE_S)
    before = totals()
    time.sleep(IDLE_S)
    seconds, sent, packets, cpu = (now - then for now, then in zip(totals(), before, strict=True))
    return {
        "idle_bytes_a_second": round(sent / seconds / len(pids)),
        "idle_packets_a_second": round(packets / seconds / len(pids), 1),
        "idle_cores_in_all": round(cpu / seconds, 3),
        "memory_mib": round(sum(map(own_bytes, pids)) / MIB / len(pids), 2),
        "connections": round(connection_ends() / len(pids), 1),
    }


def job_costs(job: shuffle.Job, nodes: int) -> dict:
    messages = _native.census()["messages_sent"]
    results, _rows = shuffle.shuffle_returns(treadle, job, barrier=False)
    return {
        "job_size": job.maps,
        "owner_messages": _native.census()["messages_sent"] - messages,
        "connections_after_job": round(connection_ends() / nodes, 1),
        "correct": results == shuffle.oracle(job)[0],
    }


def measure(nodes: int, size: int) -> None:
    started = time.monotonic()
    address = command("up", f"--nodes={nodes}", "--cpus=1").split()[-1]
    figures = {"nodes": nodes, "joined_s": round(time.monotonic() - started, 2)}
    try:
        with treadle.init(address=address):
            first, *others = sorted(treadle.nodes(), key=lambda node: node["Address"] != address)
        figures["first_node_join_cpu_s"] = round(cpu_s(first["Pid"]), 2)
        figures |= idle_costs([node["Pid"] for node in (first, *others)])
        with treadle.init(address=address):
            figures |= job_costs(shuffle.Job(size, size, 2048, nodes), nodes)
    finally:
        command("down")
    record("growth", **figures, load=round(os.getloadavg()[0]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("counts", type=int, nargs="+", metavar="NODES")
    parser.add_argument("--size", type=int, default=200, help="of the shuffle whose owner's messages are counted")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as os.environ["TREADLE_HOME"]:
        for nodes in args.counts:
            measure(nodes, args.size)


if __name__ == "__main__":
    main()
