"""Runs the night on this machine, as root. Each host is a network namespace that is pinned to a core of its own.

    python one_machine.py --hosts 10 --out FOLDER -- --jobs 1 --peak 5 troubled=40 death

What follows `--` is passed to night.py. Each run's summary is printed as a line of JSON, and its lines stay in FOLDER.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from timetable import BENCH

sys.path.append(str(BENCH.parent / "tests"))
from faultkit import Network

# The time that the hosts have to start their nodes, before the first run.
START_AFTER_S = 8
PROGRAMS = Path(sys.executable).parent


def start_host(network: Network, me: int, core: int, scratch: Path, out: Path, words: list[object]) -> subprocess.Popen:
    name = f"host{me}"
    (out / name).mkdir(parents=True)
    # When the first process of a PID namespace ends, so do the nodes that it started.
    isolated = ["taskset", "--cpu-list", core, "unshare", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc"]
    named = ["sh", "-c", 'hostname "$0" && "$@"', name]
    night = [sys.executable, BENCH / "night/night.py", "--me", me, "--hosts", *(host.ip for host in network.hosts)]
    command = [*isolated, *named, *night, "--out", out / name, *words]
    environment = os.environ | {"TREADLE_HOME": str(scratch / name), "PATH": f"{PROGRAMS}:{os.environ['PATH']}"}
    with network.hosts[me].entered():
        return subprocess.Popen(list(map(str, command)), env=environment, stdout=subprocess.DEVNULL)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=int, default=10)
    parser.add_argument("--out", type=Path, required=True, help="a folder that does not exist yet")
    parser.add_argument("words", nargs="+", help="night.py's options and runs, after --")
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if args.hosts > len(cores):
        parser.error(f"each host needs a core, and there are {len(cores)}")

    with tempfile.TemporaryDirectory(prefix="treadle-") as folder, contextlib.closing(Network()) as network:
        key = Path(folder) / "cluster.key"
        subprocess.run([PROGRAMS / "treadle", "key", key], stdout=subprocess.DEVNULL, check=True)
        for _ in range(args.hosts):
            network.add_host()
        words = ["--key-file", key, "--start", time.time() + START_AFTER_S, *args.words, "up", "down"]
        hosts = [start_host(network, me, cores[me], key.parent, args.out, words) for me in range(args.hosts)]
        statuses = [host.wait() for host in hosts]
    for run in sorted((args.out / "host0").iterdir()):
        summary = [sys.executable, BENCH / "night/summary.py", *args.out.glob(f"*/{run.name}")]
        statuses.append(subprocess.run(summary, check=False).returncode)
    return int(any(statuses))


if __name__ == "__main__":
    sys.exit(main())
