"""Measures what the job history costs a cluster of local nodes: CPU time, files, and the time to list the jobs.

python bench/job_history.py --nodes 400 --jobs 200
"""

import argparse
import json
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from treadle._daemon import run

IDLE_SECONDS = 10
# This prints about 100 KiB, so every job's record has the most output that is kept.
COMMAND = ["seq", "20000"]


def measure(nodes: int, jobs: int, folder: Path) -> dict[str, float]:
    run("up", f"--nodes={nodes}", "--cpus=1", f"--history-dir={folder}")
    members = json.loads(run("status", "--json", "--brief"))["nodes"]
    daemons = [psutil.Process(member["pid"]) for member in members]

    def cpu_seconds() -> float:
        threads = (thread for daemon in daemons for thread in Path(f"/proc/{daemon.pid}/task").glob("*/schedstat"))
        return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9

    def idle_cores() -> float:
        time.sleep(IDLE_SECONDS / 2)
        before = cpu_seconds()
        time.sleep(IDLE_SECONDS)
        return (cpu_seconds() - before) / IDLE_SECONDS

    def submit(nth: int) -> float:
        started = time.monotonic()
        run("submit", f"--address={members[nth % nodes]['address']}", "--", *COMMAND)
        return time.monotonic() - started

    figures = {"idle cores with no history": idle_cores()}
    resident = [daemon.memory_info().rss for daemon in daemons]
    with ThreadPoolExecutor(4) as pool:
        figures["median seconds for a submit"] = sorted(pool.map(submit, range(jobs)))[jobs // 2]
    figures["idle cores with the history"] = idle_cores()
    growth = sorted(daemon.memory_info().rss - before for daemon, before in zip(daemons, resident, strict=True))
    figures |= {"median node's growth, MiB": growth[nodes // 2] / 2**20, "largest growth, MiB": growth[-1] / 2**20}
    sizes = sorted(file.stat().st_blocks * 512 / 2**20 for file in folder.iterdir())
    figures |= {"files": len(sizes), "median file, MiB": sizes[len(sizes) // 2], "largest file, MiB": sizes[-1]}
    for command in (["jobs"], ["jobs", "--all"]):
        started = time.monotonic()
        listed = json.loads(run(*command, "--json"))["jobs"]
        figures[f"seconds for `{' '.join(command)}`"] = time.monotonic() - started
    return figures | {"jobs listed": len(listed)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=200)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/tmp") as home:
        os.environ |= {"TREADLE_HOME": home, "TREADLE_PYTHON": sys.executable}
        try:
            for name, figure in measure(options.nodes, options.jobs, Path(home, "history")).items():
                print(f"{name}: {figure:.3g}")
        finally:
            run("down")


if __name__ == "__main__":
    main()
