"""Each second of a machine's CPU, network, disk and memory, and the same for a whole cluster."""

import contextlib
import os
import shutil
import threading
import time
from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from statistics import median

import psutil

MIB = 1 << 20
STEP_S = 5
NODE_LEVELS = ("tasks_queued", "tasks_running")

Timeline = dict[str, list[int]]


def totals() -> Counter[str]:
    """What has been used so far. A second of all this process's cores counts as 100."""
    cores, used = os.sched_getaffinity(0), Counter[str]()
    for core, times in enumerate(psutil.cpu_times(percpu=True)):
        if core in cores:
            kernel = times.system + times.irq + times.softirq
            kinds = {"user": times.user + times.nice, "kernel": kernel, "idle": times.idle}
            kinds |= {"disk_wait": times.iowait, "stolen": times.steal}
            used.update({f"{kind}_percent": 100 * seconds / len(cores) for kind, seconds in kinds.items()})
    for name, link in psutil.net_io_counters(pernic=True).items():
        if name != "lo":
            used.update({f"{name}_sent_mib": link.bytes_sent / MIB, f"{name}_received_mib": link.bytes_recv / MIB})
            used[f"{name}_sent_packets"] = link.packets_sent
    disks = psutil.disk_io_counters()
    used.update(disk_read_mib=disks.read_bytes / MIB, disk_written_mib=disks.write_bytes / MIB)
    return used


def cpu_by_program() -> dict[tuple[str, int], float]:
    """What each node, worker and driver on this process's cores has used so far, in the unit of `totals`."""
    cores, used = os.sched_getaffinity(0), {}
    processes = {it.pid: it.info for it in psutil.process_iter(["name", "ppid", "cpu_times"])}

    def is_below_a_node(pid: int) -> bool:
        return pid in processes and (processes[pid]["name"] == "treadle" or is_below_a_node(processes[pid]["ppid"]))

    for pid, info in processes.items():
        with contextlib.suppress(psutil.Error, ProcessLookupError):
            if is_below_a_node(pid):
                kind = "nodes" if info["name"] == "treadle" else "workers"
            elif info["name"].startswith("python") and "--defer-check" in psutil.Process(pid).cmdline():
                kind = "drivers"
            else:
                continue
            if os.sched_getaffinity(pid) <= cores:
                used[kind, pid] = 100 * (info["cpu_times"].user + info["cpu_times"].system) / len(cores)
    return used


def levels() -> dict[str, int]:
    stored = shutil.disk_usage(os.environ["TREADLE_HOME"]).used
    return {"disk_used_mib": stored // MIB, "available_mib": psutil.virtual_memory().available // MIB}


def follow_until(stop: threading.Event, start: float, timeline: Timeline, metrics: Callable[[], list[dict]]) -> None:
    """Adds to each series once for every second after the Unix time `start`, so that all hosts' series line up."""
    before, cpu_before, seconds = totals(), cpu_by_program(), 0
    while not stop.wait(start + (seconds := seconds + 1) - time.time()):
        now, cpu = totals(), cpu_by_program()
        figures = {name: now[name] - before[name] for name in before} | levels()
        figures |= {name: sum(node.get(f"treadle_{name}", 0) for node in metrics()) for name in NODE_LEVELS}
        for kind in ("nodes", "workers", "drivers"):
            figures[f"{kind}_percent"] = sum(cpu[it] - cpu_before.get(it, 0) for it in cpu if it[0] == kind)
        for name, figure in figures.items():
            timeline.setdefault(name, []).append(round(figure))
        before, cpu_before = now, cpu


def of_cluster(timelines: list[Timeline]) -> dict[str, dict[str, list[int]]]:
    """For each series and each `STEP_S`, the mean second of the median machine and of the machine with the most."""
    summary = {}
    for name in sorted({name for timeline in timelines for name in timeline}):
        hosts = [timeline[name] for timeline in timelines if name in timeline]
        steps = pairwise(range(0, min(map(len, hosts)) + 1, STEP_S))
        means = [[sum(series[begin:end]) / STEP_S for series in hosts] for begin, end in steps]
        summary[name] = {"median": [round(median(it)) for it in means], "most": [round(max(it)) for it in means]}
    return summary
