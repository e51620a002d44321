"""Runs loads on nodes that each have a network namespace and cores of their own, and prints what moving the bytes cost.

    python machines.py --nodes 2 --cpus 16 --store 16GiB 'transfers.py pieces 800 800 32768' 'transfers.py objects 48 128'
    python machines.py --nodes 14 --tunnel 100 '../shuffle.py --size 140 --reduces 280 --mean-bytes 100000'

The nodes are joined by veth, or with --tunnel by tunnel.c, which counts packets. They share this process's cores evenly. It needs
root, and runs in namespaces of its own. Each load is a script in this folder with its arguments, whose last line is JSON.
"""

import argparse
import json
import os
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

HERE = Path(__file__).resolve().parent
TREADLE = Path(sys.executable).with_name("treadle")
PACKET_KINDS = ("acknowledgements", "short", "full", "udp")


def shell(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, cwd=HERE, stdout=subprocess.PIPE, text=True).stdout


class Machine:
    def __init__(self, nth: int, args: argparse.Namespace, home: Path) -> None:
        cores = sorted(os.sched_getaffinity(0))
        each = max(1, len(cores) // args.nodes)
        own = ",".join(str(cores[(nth * each + it) % len(cores)]) for it in range(each))
        self.pid = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        while os.readlink(f"/proc/{self.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.enter = f"nsenter --net=/proc/{self.pid}/ns/net taskset -c {own}"
        self.host, self.device, self.counts = f"10.9.0.{nth + 1}", "eth0", home / f"packets{nth}"
        mtu = 65000 if args.tunnel else args.mtu
        shell(f"ip link add v{nth} mtu {mtu} type veth peer name eth0 mtu {mtu} netns {self.pid}")
        shell(f"ip link set v{nth} master br0 up && {self.enter} ip link set lo up")
        self.bring_up(mtu)
        if args.tunnel:
            subprocess.Popen(f"{self.enter} {home}/tunnel {args.tunnel} {self.counts}", shell=True)
            while "tun0" not in Path(f"/proc/{self.pid}/net/dev").read_text():
                time.sleep(0.01)
            self.host, self.device = f"10.8.0.{nth + 1}", "tun0"
            self.bring_up(60000)

    def bring_up(self, mtu: int) -> None:
        shell(f"{self.enter} ip addr add {self.host}/24 dev {self.device}")
        shell(f"{self.enter} ip link set {self.device} mtu {mtu} txqueuelen 5000 up")

    def traffic(self) -> Counter:
        lines = map(str.split, Path(f"/proc/{self.pid}/net/dev").read_text().splitlines())
        words = next(it for it in lines if it[0] == f"{self.device}:")
        kinds = struct.unpack("4q", self.counts.read_bytes()) if self.counts.exists() else ()
        return Counter(dict(zip(PACKET_KINDS, kinds, strict=False)), sent_mib=int(words[9]) / 2**20, all=int(words[10]))


def totals(machines: list[Machine], nodes: list[psutil.Process]) -> Counter:
    used = sum((machine.traffic() for machine in machines), Counter())
    for node in nodes:
        used["node_cpu_s"] += sum(node.cpu_times()[:2])
        for thread in node.threads():
            if name_of(node.pid, thread.id) == "treadle-bulk":
                used["bulk_cpu_s"] += thread.user_time + thread.system_time
    return used


def name_of(pid: int, thread: int) -> str | None:
    try:
        return Path(f"/proc/{pid}/task/{thread}/comm").read_text().strip()
    except OSError:
        return None


def measure(args: argparse.Namespace, home: Path) -> None:
    shell("ip link set lo up && ip link add br0 type bridge && ip link set br0 up")
    if args.tunnel:
        shell(f"cc -O2 tunnel.c -o {home}/tunnel")
    machines, first = [Machine(nth, args, home) for nth in range(args.nodes)], None
    for machine in machines:
        options = f"--cpus {args.cpus} --object-store-memory {args.store} --warm-memory {args.warm} --listen {machine.host}"
        options += f" --join {first}" if first else ""
        address = shell(f"{machine.enter} {TREADLE} up {options} 2>/dev/null").splitlines()[-1]
        first = first or address
    nodes = [psutil.Process(json.loads(path.read_text())["pid"]) for path in home.glob("*.json")]
    for load in args.loads:
        for _ in range(args.repeat):
            time.sleep(args.pause)
            before = totals(machines, nodes)
            job = json.loads(shell(f"{machines[0].enter} {sys.executable} {load} --address {first}").splitlines()[-1])
            used = totals(machines, nodes) - before
            packets = {kind: round(used.pop(kind) / used["sent_mib"], 1) for kind in (*PACKET_KINDS, "all") if kind in used}
            results = {name: job[name] for name in ("wall_s", "correct", "median_ms", "p99_ms") if name in job}
            costs = {name: round(value, 2) for name, value in used.items()}
            print(json.dumps({"load": load, **results, **costs, "packets_a_mib": packets}), flush=True)
    shell(f"{TREADLE} down 2>&1")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--cpus", type=int, default=1, help="each node's")
    parser.add_argument("--store", default="1580MiB", help="each node's")
    parser.add_argument("--warm", default="0", help="how much of its store each node obtains in advance")
    parser.add_argument("--mtu", type=int, default=1500, help="of veth")
    parser.add_argument("--tunnel", type=int, metavar="MICROSECONDS", help="what a packet costs at each end")
    parser.add_argument("--repeat", type=int, default=2)
    parser.add_argument("--pause", type=float, default=1, help="seconds before each run")
    parser.add_argument("loads", nargs="+")
    args = parser.parse_args()
    if os.getpid() != 1:
        # Whatever is started ends with the first process of its namespace.
        isolate = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*isolate, sys.executable, *sys.argv])
    with tempfile.TemporaryDirectory(prefix="t") as home:
        os.environ["TREADLE_HOME"] = home
        measure(args, Path(home))


if __name__ == "__main__":
    main()
