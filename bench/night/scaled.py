"""Runs and judges the quarter night, scaled to one machine that stands in for many small ones. It needs root.

    python scaled.py    24 machines on a core each, with more data than memory
    python scaled.py --machines 100 --memory-mib 320 --size 700 --shrink 6 --midway 2 --wave 3

At the wave a tenth of the machines vanish, and so does the largest job's driver.

It prints one line of JSON, whose "broken" lists the promises that did not hold, and then exits with status 1.
"machines_own_delay_ms" is how late the cores woke an idle process meanwhile. No node can be quicker than that.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from statistics import median

from host import slow_heartbeats
from night import ANALYSTS, REPLACED_AFTER_S
from plans import plan
from small_machines import Member, SmallMachines, disk_faults, small_machines
from summary import of_jobs, spread
from timetable import BENCH, sleep_until

sys.path.append(str(BENCH / "storms"))
from heartbeats import DROPPED, GIVEN_UP, HANDLING, LIMIT_MS, SCRAPE_EVERY_S, Rounds, growth, p99s_by_window

LEAD_S = 5


class Watch:
    """Reads one node's metrics every second, until it is stopped."""

    def __init__(self, node: Member) -> None:
        self.rounds: Rounds = []
        self._node, self._stopped = node, threading.Event()
        self._scrape()
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def stop(self) -> Rounds:
        self._stopped.set()
        self._thread.join()
        return self.rounds

    def _run(self) -> None:
        while not self._stopped.wait(SCRAPE_EVERY_S):
            self._scrape()
        self._scrape()

    def _scrape(self) -> None:
        try:
            sample = {f"treadle_{name}": value for name, value in self._node.metrics().items()}
        except OSError:
            sample = {}
        self.rounds.append((time.monotonic(), [sample]))


def launch_jobs(machines: SmallMachines, nodes: list[Member], start: float, args: argparse.Namespace) -> list:
    """Starts each job on a machine of its own. The last is an ordinary job that starts midway."""
    planned, programs = plan("quarter", args.size), []
    for nth, job in enumerate([*planned, planned[-1]]):
        after = args.midway if nth == len(planned) else 0
        words = ["--start", start + after, "--seconds", args.seconds - after, "--seeds", random.randrange(2**32)]
        words += ["--size", job.size, "--mean-bytes", job.mean_bytes // args.shrink]
        if args.wave:
            words += ["--patient", *(["--kill-after", args.wave] if nth == 0 else [])]
        programs.append(machines.launch(nodes[nth], "night/jobs.py", *words))
    return programs


def lines_of(programs: list[subprocess.Popen]) -> list[dict]:
    return [json.loads(line) for program in programs for line in program.communicate()[0].splitlines()]


def of_nodes(watched: dict[Member, Rounds]) -> dict:
    def total(name: str) -> int:
        return round(sum(growth(rounds, name) for rounds in watched.values()))

    worst = [max(map(max, p99s_by_window(rounds, HANDLING))) for rounds in watched.values()]
    return {
        "worst_p99_ms": max(worst),
        "median_nodes_worst_p99_ms": median(worst),
        "nodes_over": sum(p99 > LIMIT_MS for p99 in worst),
        "handled": total(f"{HANDLING.histogram}_count"),
        "late": sum(slow_heartbeats(rounds, HANDLING) for rounds in watched.values()),
        "dropped": total(DROPPED),
        "failed_scrapes": sum(not samples[0] for rounds in watched.values() for _, samples in rounds),
        "heartbeat_threads_disk_faults": sum(disk_faults(node, "heartbeat") for node in watched if node.is_running()),
        "suspected": total("treadle_peers_suspected_total"),
        "given_up": total(GIVEN_UP),
        "workers_killed_for_memory": total("treadle_workers_killed_for_memory_total"),
    }


def night(machines: SmallMachines, args: argparse.Namespace) -> dict:
    nodes = [machines.add() for _ in range(args.machines)]
    watches = {node: Watch(node) for node in nodes}
    witness = [sys.executable, BENCH / "night/witness.py"]
    cores = set(machines.core_of.values())
    witnesses = [subprocess.Popen([*witness, str(it)], stdin=subprocess.PIPE, stdout=subprocess.PIPE) for it in cores]
    start, load_before = time.time() + LEAD_S, os.getloadavg()[0]
    jobs = launch_jobs(machines, nodes, start, args)
    timing = ["--start", start, "--seconds", args.seconds]
    with_analysts = nodes[len(jobs) :][: min(ANALYSTS - 1, len(nodes) * 2 // 5)]
    analysts = [machines.launch(node, "night/small_tasks.py", *timing) for node in with_analysts]
    victims, wave = [], {}
    if args.wave:
        victims = random.sample(nodes[len(jobs) + len(analysts) :], len(nodes) // 10)
        sleep_until(start + args.wave)
        for node in victims:
            watches[node].stop()
            machines.fleet.network.unplug(node.host)
        wave = {"jobs_running_at_the_wave": sum(job.poll() is None for job in jobs)}
        for node in victims:
            machines.fleet.power_off(node.host)
            shutil.rmtree(node.folder / "spill", ignore_errors=True)
        sleep_until(start + args.wave + REPLACED_AFTER_S)
        for _ in victims:
            node = machines.add()
            watches[node] = Watch(node)
    ended = lines_of(jobs)
    for analyst in analysts:
        analyst.terminate()
    return wave | {
        "load": [round(load_before), round(os.getloadavg()[0])],
        "machines_own_delay_ms": max(lines_of(witnesses)),
        "heartbeats": of_nodes({node: watch.stop() for node, watch in watches.items()}),
        "small_tasks": spread([ms for line in lines_of(analysts) for ms in line["ms"]]),
        "nodes_that_died": sum(not node.is_running() for node in watches) - len(victims),
        "killed_by_the_kernel": machines.groups.kills_by_kernel(),
        "harm": [line["what"] for line in ended if line["kind"] == "harm"],
        "jobs": [line for line in ended if line["kind"] == "job"],
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--machines", type=int, default=24)
    parser.add_argument("--cores", type=int, default=24, help="machines share a core if there are more of them")
    parser.add_argument("--memory-mib", type=int, default=272, help="of each machine, including 16 for the code")
    parser.add_argument("--size", type=int, default=380, help="of an ordinary job")
    parser.add_argument("--shrink", type=int, default=2, help="divides the pieces' sizes; the defaults make 11 GB")
    parser.add_argument("--midway", type=float, default=10, help="when the last job starts")
    parser.add_argument("--wave", type=float, help="when a tenth of the machines vanish")
    parser.add_argument("--seconds", type=float, default=300, help="after which a job has failed")
    args = parser.parse_args()
    with small_machines(sorted(os.sched_getaffinity(0))[-args.cores :], args.memory_mib << 20) as machines:
        report = night(machines, args)
    report["jobs"] = of_jobs(report["jobs"])
    lost = args.machines // 10 if args.wave else 0
    promises = {
        "every job is right": report["jobs"]["right"] == len(plan("quarter", args.size)) + 1,
        "no node dies": not report["nodes_that_died"],
        "heartbeats stay under 100 ms": not report["heartbeats"]["nodes_over"],
        "no more are given up on than were lost": report["heartbeats"]["given_up"] <= args.machines * lost,
    }
    print(json.dumps(report | {"broken": [promise for promise, holds in promises.items() if not holds]}))
    return int(not all(promises.values()))


if __name__ == "__main__":
    sys.exit(main())
