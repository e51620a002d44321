"""What it costs to form a large cluster, and what the machines that have vanished from one go on costing it.

    python forming.py machines    400 machines run `treadle up --nodes 3` together, and join through one slow node
        --failed 1                one more has joined and left before that
        --stored 1                the first machine has stored an object, so every newcomer must catch up
    python forming.py local       `treadle up --nodes 1000`
    python forming.py vanished    an idle cluster of 100 machines, before and after 60 have vanished and been replaced

A machine is a network namespace, so `machines` and `vanished` need root, and `machines` needs cgroups v1. All machines
share this one's cores. The seconds therefore mean less than each machine's CPU time, packets and connections.
The status is 1 if the cluster did not form.
"""

import argparse
import contextlib
import ctypes
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil
from local import TREADLE

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from faultkit.network import Host, Network

CPU_GROUPS = Path("/sys/fs/cgroup/cpu")
SET_CHILD_SUBREAPER = 36
PORT = 7400


def cpu_s(processes: list[psutil.Process]) -> float:
    total = 0.0
    for process in processes:
        with contextlib.suppress(OSError):
            total += time.clock_gettime(~process.pid << 3 | 2)  # This is the number of the process's CPU clock.
    return total


def nodes_by_home() -> dict[str, list[psutil.Process]]:
    """Finds the nodes that this script has started, including those that are still joining."""
    found: dict[str, list[psutil.Process]] = {}
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error, KeyError):
            if process.cmdline()[1:2] == ["node"]:
                found.setdefault(process.environ()["TREADLE_HOME"], []).append(process)
    return found


@contextlib.contextmanager
def scratch_folder() -> Iterator[Path]:
    """Kills every descendant at the end, which is far quicker than `treadle down` on each machine."""
    ctypes.CDLL(None).prctl(SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    with tempfile.TemporaryDirectory(prefix="forming-", dir="/tmp") as folder:
        try:
            yield Path(folder)
        finally:
            while descendants := psutil.Process().children(recursive=True):
                for end in (psutil.Process.suspend, psutil.Process.kill):
                    for process in descendants:
                        with contextlib.suppress(psutil.NoSuchProcess):
                            end(process)
                psutil.wait_procs(descendants)


@contextlib.contextmanager
def cpu_group(share_of_a_core: float) -> Iterator[Path]:
    group = CPU_GROUPS / f"treadle-forming-{os.getpid()}"
    group.mkdir()
    try:
        (group / "cpu.cfs_quota_us").write_text(str(round(100_000 * share_of_a_core)))
        (group / "cpu.shares").write_text(str(1 << 18))  # The other machines must not take that share from it.
        yield group
    finally:
        group.rmdir()


class Machine:
    def __init__(self, host: Host, folder: Path) -> None:
        self.host, self.key_file, self.home = host, folder / "key", folder / host.ip
        self.address = f"{host.ip}:{PORT}"

    def up(self, nodes: int, *options: str) -> subprocess.Popen[str]:
        """Returns a command that waits for its input to be closed, so that hundreds can start in the same moment."""
        command = [TREADLE, "up", f"--nodes={nodes}", "--cpus=1", "--object-store-memory=16MiB", *options]
        command += [f"--listen={self.host.ip}", f"--port={PORT}", f"--key-file={self.key_file}"]
        folders = {"TREADLE_HOME": str(self.home), "XDG_STATE_HOME": f"{self.home}-state"}
        with self.host.entered(), open(f"{self.home}.out", "w") as output:
            waiting = ["sh", "-c", 'read go; exec "$@"', "sh", *map(str, command)]
            return subprocess.Popen(
                waiting, env=os.environ | folders, stdin=subprocess.PIPE, stdout=output, stderr=output, text=True
            )

    def store_an_object(self) -> None:
        program = "import treadle; treadle.init('auto'); treadle.wait([treadle.put(bytes(1 << 20))])"
        with self.host.entered():
            subprocess.run(
                [sys.executable, "-c", program], env=os.environ | {"TREADLE_HOME": str(self.home)}, check=True
            )

    def run_with_an_id(self) -> float | None:
        """Returns the seconds that an empty job with an id takes, or `None` if it fails."""
        began, command = time.monotonic(), [str(TREADLE), "submit", "--id=first", "--", "true"]
        with self.host.entered():
            done = subprocess.run(
                command, env=os.environ | {"TREADLE_HOME": str(self.home)}, cwd=self.home, capture_output=True
            )
        return None if done.returncode else round(time.monotonic() - began, 1)

    def last_line(self) -> str:
        return "".join(Path(f"{self.home}.out").read_text().splitlines()[-1:])

    def states(self) -> Counter[str]:
        command = [TREADLE, "status", "--json", "--brief", f"--address={self.address}"]
        done = subprocess.run(command, env=os.environ | {"TREADLE_HOME": str(self.home)}, capture_output=True)
        return Counter(node["state"] for node in json.loads(done.stdout or "{}").get("nodes", []))

    def traffic(self) -> dict[str, int]:
        with self.host.entered():
            links, protocols = (Path("/proc/thread-self/net", name).read_text() for name in ("dev", "snmp"))
        counts = list(map(int, links.split("eth0:")[1].split()[:10]))
        names, values = (line.split() for line in protocols.splitlines() if line.startswith("Tcp:"))
        tcp = dict(zip(names, values, strict=True))
        connections = int(tcp["ActiveOpens"]) + int(tcp["PassiveOpens"])
        return {"packets": counts[1] + counts[9], "kib": (counts[0] + counts[8]) >> 10, "connections": connections}


def run_together(commands: list[subprocess.Popen[str]], limit_s: float) -> Counter[int | None]:
    """Returns the count of each status. That of a command which has not ended in time is `None`."""
    deadline = time.monotonic() + limit_s
    for command in commands:
        assert command.stdin
        command.stdin.close()
    for command in commands:
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(max(0, deadline - time.monotonic()))
    return Counter(command.poll() for command in commands)


def machines(args: argparse.Namespace) -> dict[str, Any]:
    with cpu_group(args.first_share) as group, contextlib.closing(Network()) as network, scratch_folder() as folder:
        subprocess.run([TREADLE, "key", folder / "key"], stdout=subprocess.DEVNULL, check=True)
        first, *others = everyone = [Machine(network.add_host(), folder) for _ in range(args.machines)]
        assert run_together([first.up(args.nodes)], args.limit) == {0: 1}, first.last_line()
        for failed in (Machine(network.add_host(), folder) for _ in range(args.failed)):
            assert run_together([failed.up(1, f"--join={first.address}")], args.limit) == {0: 1}, failed.last_line()
            nodes_by_home()[str(failed.home)][0].send_signal(signal.SIGINT)
        if args.stored:
            first.store_an_object()
        for node in nodes_by_home()[str(first.home)]:
            (group / "cgroup.procs").write_text(str(node.pid))
        commands = [machine.up(args.nodes, f"--join={first.address}") for machine in others]
        began = time.monotonic()
        statuses = run_together(commands, args.limit)
        returned_s, wanted = time.monotonic() - began, args.machines * args.nodes
        while (states := others[-1].states())["alive"] != wanted and time.monotonic() < began + args.limit:
            time.sleep(0.2)
        report: dict[str, Any] = {
            "formed": states["alive"] == wanted and statuses == {0: len(others)},
            "returned_s": round(returned_s, 1),
            "listed_s": round(time.monotonic() - began, 1),
            "states": states,
            "errors": Counter(it.last_line()[:40] for it, up in zip(others, commands, strict=True) if up.returncode),
            "still_running": statuses[None],
        }
        time.sleep(args.settle)
        nodes = nodes_by_home()
        costs = [it.traffic() | {"cpu_s": round(cpu_s(nodes.get(str(it.home), [])), 2)} for it in everyone]
        for name, pick in {"median": statistics.median_low, "most": max}.items():
            report[name] = {key: pick(cost[key] for cost in costs[1:]) for key in costs[0]}
        return report | {"first": costs[0], "job_with_id_s": report["formed"] and others[-1].run_with_an_id()}


def local(args: argparse.Namespace) -> dict[str, Any]:
    with scratch_folder() as folder:
        command = [str(TREADLE), "up", f"--nodes={args.nodes}", "--cpus=1"]
        began = time.monotonic()
        up = subprocess.run(command, env=os.environ | {"TREADLE_HOME": str(folder)}, stdout=subprocess.DEVNULL)
        seconds, nodes = time.monotonic() - began, nodes_by_home().get(str(folder), [])
        each = [cpu_s([node]) for node in nodes]
        return {
            "formed": up.returncode == 0 and len(nodes) == args.nodes,
            "seconds": round(seconds, 2),
            "nodes_cpu_s": round(sum(each), 1),
            "busiest_node_cpu_s": round(max(each, default=0), 2),
            "command_cpu_s": round(sum(os.times()[2:4]), 1),
        }


def vanished(args: argparse.Namespace) -> dict[str, Any]:
    def add(count: int, *options: str) -> None:
        new = [Machine(network.add_host(), folder) for _ in range(count)]
        assert run_together([it.up(1, *options) for it in new], args.limit) == {0: count}, new[-1].last_line()
        alive.extend(new)

    def idle_cost() -> dict[str, float]:
        def totals() -> tuple[float, int]:
            return cpu_s(nodes), sum(machine.traffic()["packets"] for machine in alive)

        nodes = [node for found in nodes_by_home().values() for node in found]
        before = totals()
        time.sleep(args.measure)
        cpu, packets = ((now - then) / args.measure for now, then in zip(totals(), before, strict=True))
        return {"cores": round(cpu, 3), "packets_s_each": round(packets / len(alive), 1)}

    with contextlib.closing(Network()) as network, scratch_folder() as folder:
        subprocess.run([TREADLE, "key", folder / "key"], stdout=subprocess.DEVNULL, check=True)
        alive: list[Machine] = []
        add(1)
        join = f"--join={alive[0].address}"
        add(args.machines - 1, join)
        time.sleep(args.settle)
        new = idle_cost()
        for _ in range(args.waves):
            nodes = nodes_by_home()
            for machine in random.sample(alive[1:], args.lost):
                network.unplug(machine.host)
                nodes[str(machine.home)][0].kill()
                alive.remove(machine)
            add(args.lost, join)
        time.sleep(args.settle)
        later = idle_cost()
        formed = alive[0].states()["alive"] == args.machines
        return {"formed": formed, "new": new, "later": later, "ratio": round(later["cores"] / new["cores"], 2)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    cases = parser.add_subparsers(required=True, dest="case")
    for case, options in {
        machines: {
            "machines": 400,
            "nodes": 3,
            "first-share": 0.2,
            "failed": 0,
            "stored": 0,
            "settle": 3.0,
            "limit": 120.0,
        },
        local: {"nodes": 1000},
        vanished: {"machines": 100, "waves": 3, "lost": 20, "settle": 60.0, "measure": 20.0, "limit": 120.0},
    }.items():
        subparser = cases.add_parser(case.__name__)
        for name, default in options.items():
            subparser.add_argument(f"--{name}", type=type(default), default=default)
    args = parser.parse_args()
    report = globals()[args.case](args)
    print(json.dumps(vars(args) | report))
    return int(not report["formed"])


if __name__ == "__main__":
    sys.exit(main())
