"""The soak test's command line: `python -m check.soak run | judge | stay | visit`. `make soak` calls `run`."""

import argparse
import sys
import tempfile
from pathlib import Path

from check.cluster import Cluster
from check.history import History
from check.soak import drivers
from check.soak.growth import report
from check.soak.runner import NODES, SoakRunner


def run(folder: Path, minutes: float, seed: int) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    print(f"Recording in {folder} for {minutes:g} minutes", flush=True)
    with Cluster(folder, NODES, networked=False) as cluster:
        SoakRunner(cluster, seed).run(minutes * 60)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m check.soak")
    commands = parser.add_subparsers(dest="command", required=True)
    runner = commands.add_parser("run", help="soak a small cluster on this machine, and judge it")
    runner.add_argument("--minutes", type=float, default=60, help="under ten, warming up may pass for growth")
    runner.add_argument("--seed", type=int, default=1)
    runner.add_argument("--out", dest="folder", type=Path, help="where to keep the samples")
    commands.add_parser("judge", help="judge samples that were recorded earlier").add_argument("folder", type=Path)
    commands.add_parser("stay", help="be the long-lived driver, until SIGTERM").add_argument("address")
    visitor = commands.add_parser("visit", help="be a fresh driver, for one job")
    visitor.add_argument("address")
    visitor.add_argument("turn", type=int)
    options = parser.parse_args()
    if options.command == "stay":
        drivers.stay(options.address)
    elif options.command == "visit":
        drivers.visit(options.address, options.turn)
    else:
        folder = (options.folder or Path(tempfile.mkdtemp(prefix="soak-"))).resolve()
        if options.command == "run":
            run(folder, options.minutes, options.seed)
        sys.exit(not report(History.load(folder)))


if __name__ == "__main__":
    main()
