"""Says where a night's time went, as tables of Markdown, from the lines that its programs printed on all the hosts.

    python where.py --link NAME FILE ...

A machine has finished a phase when it has done all but a fiftieth of what it did of that phase during the night.
"""

import argparse
import fileinput
import json
from collections import Counter
from itertools import accumulate
from statistics import mean, median

from timeline import Timeline

NEARLY_ALL = 0.98
PROGRAMS = {"workers_percent": "Workers", "nodes_percent": "Nodes", "drivers_percent": "Drivers"}


def finished_at(series: list[int]) -> int:
    enough = NEARLY_ALL * sum(series)
    return next(second for second, so_far in enumerate(accumulate(series), 1) if so_far >= enough)


def spent(host: Timeline, seconds: int) -> Counter[str]:
    """Divides each second of a machine. What an idle machine waits for is told by the tasks that it has."""
    shares = Counter[str]()
    for second in range(seconds):
        now = {name: series[second] for name, series in host.items()}
        for name, label in PROGRAMS.items():
            shares[label] += now[name]
        ours = sum(now[name] for name in PROGRAMS)
        shares["The network's stack, and other programs"] += now["user_percent"] + now["kernel_percent"] - ours
        shares["Taken by the machine's host"] += now["stolen_percent"]
        shares["Waiting for the disk"] += now["disk_wait_percent"]
        has_tasks = now["tasks_queued"] or now["tasks_running"]
        shares["Idle, with tasks that wait for the network" if has_tasks else "Idle, with no task"] += now[
            "idle_percent"
        ]
    return shares


def table(*rows: list[object]) -> None:
    head, *body = rows
    for row in (head, ["---"] * len(head), *body):
        print("|", " | ".join(map(str, row)), "|")
    print()


def main() -> None:
    options = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    options.add_argument("--link", required=True, help="the network interface that the nodes use")
    options.add_argument("files", nargs="+")
    args = options.parse_args()
    with fileinput.input(args.files, openhook=fileinput.hook_compressed, encoding="utf-8") as text:
        lines = list(map(json.loads, text))
    jobs = [it for it in lines if it.get("kind") == "job"]
    night_s = round(max(it["exited"] for it in jobs) - min(it["due"] for it in jobs))
    timelines = [it for it in lines if it.get("kind") == "timeline"]
    hosts = [{name: series[:night_s] for name, series in it.items() if isinstance(series, list)} for it in timelines]

    sent = f"{args.link}_sent_mib"
    phases = {"Sending": sent, "Writing to disk": "disk_written_mib", "Running tasks": "workers_percent"}
    ends = {phase: sorted(finished_at(host[name]) for host in hosts) for phase, name in phases.items()}
    marks = {phase: [at[len(at) // 2], at[len(at) * 9 // 10], at[-1]] for phase, at in ends.items()}
    table(["Seconds until", "half had finished", "90%", "the last"], *([phase, *at] for phase, at in marks.items()))

    until = marks["Running tasks"][1]
    shares = [spent(host, until) for host in hosts]
    rows = ([label, round(mean(it[label] for it in shares) / 100, 1)] for label in shares[0])
    table([f"The mean machine's first {until} s", "Seconds"], *rows)

    last = [host for host in hosts if finished_at(host["workers_percent"]) >= until]
    amounts = {
        "MiB sent": (sent, 1),
        "MiB received": (f"{args.link}_received_mib", 1),
        "Thousands of packets sent": (f"{args.link}_sent_packets", 1000),
        "MiB read from disk": ("disk_read_mib", 1),
        "Workers' seconds": ("workers_percent", 100),
        "Seconds taken by its host": ("stolen_percent", 100),
        "Idle seconds": ("idle_percent", 100),
    }
    rows = (
        [label, *(round(median(sum(host[name]) for host in group) / unit) for group in (hosts, last))]
        for label, (name, unit) in amounts.items()
    )
    table(["The median", "of all machines", "of the last tenth"], *rows)


if __name__ == "__main__":
    main()
