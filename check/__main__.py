"""The check's command line: `python -m check run | judge | drive | jobs | hog | probe`. The Makefile calls `run`."""

import argparse
import asyncio
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from check import recorder
from check.cluster import Cluster
from check.driver import drive
from check.hog import run_hog
from check.nemesis import Nemesis
from check.probe import probe
from check.report import report
from check.shared_names import race
from check.short_jobs import run_short_jobs
from check.submitted_jobs import live
from faultkit.disk import can_make_disks
from faultkit.network import can_make_networks


def record(folder: Path, seed: int, options: argparse.Namespace) -> None:
    folder.mkdir(parents=True)
    with Cluster(
        folder,
        options.nodes,
        networked=can_make_networks(),
        disks=can_make_disks(),
        large_machine=options.large_machine,
        basic=options.basic,
        zones=options.zones,
    ) as cluster:
        hosts = [node.name for node in cluster.every_node()]
        zones = {machine.name: machine.zone for machine in cluster.nodes if machine.zone}
        recorder.append(folder, "nemesis", "cluster", nodes=hosts, zones=zones, seed=seed)
        cluster.start()
        Nemesis(cluster, seed).run(options.seconds, options.only)
        cluster.stop_drivers()
        cluster.check_job_history(cluster.nodes[0], 0)


def run(options: argparse.Namespace) -> bool:
    root = (options.out or Path(tempfile.mkdtemp(prefix="promises-"))).resolve()
    folders = {seed: root / f"seed-{seed}" for seed in range(options.seed, options.seed + options.clusters)}
    print(
        f"Recording in {root}{'' if can_make_networks() else ', WITH NO NETWORK FAULTS: they need root, ip and nft'}",
        flush=True,
    )
    with ProcessPoolExecutor(options.clusters) as pool:
        runs = [pool.submit(record, folder, seed, options) for seed, folder in folders.items()]
    kept = report(list(folders.values()))
    for each in runs:
        each.result()
    return kept


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m check")
    commands = parser.add_subparsers(dest="command", required=True)
    runner = commands.add_parser("run", help="record clusters on this machine under faults, and judge them")
    runner.add_argument("--clusters", type=int, default=1, help="how many side by side, each with the next seed")
    runner.add_argument("--nodes", type=int, default=5, help="the machines in each cluster: 2, or 4 or more")
    runner.add_argument("--large-machine", type=int, default=3, metavar="NODES", help="the nodes on the third machine")
    runner.add_argument("--zones", type=int, default=0, help="deal the machines out to so many zones, and lose some")
    runner.add_argument("--basic", action="store_true", help="only the basic load and faults: see PROMISES.md")
    runner.add_argument("--seconds", type=float, default=60, help="for how long faults are injected")
    runner.add_argument("--seed", type=int, default=1)
    runner.add_argument("--only", nargs="+", default=[], metavar="FAULT", help="inject only these: see PROMISES.md")
    runner.add_argument("--out", type=Path, help="where to keep the histories")
    judge = commands.add_parser("judge", help="judge histories that were recorded earlier")
    judge.add_argument("folders", type=Path, nargs="+")
    driver = commands.add_parser("drive", help="be one client of a running cluster, until SIGTERM")
    driver.add_argument("address")
    driver.add_argument("name")
    driver.add_argument("--flood", action="store_true", help="only overload the cluster; needs 1 GiB")
    driver.add_argument("--basic", action="store_true", help="run only the basic load")
    driver.add_argument("--patience", type=float, default=0, metavar="SECONDS", help="sit out transient errors")
    driver.add_argument("--target-host", metavar="HOST", help="expect that host to be partitioned at SIGUSR1")
    driver.add_argument("--via", metavar="HOST", help="the address is a forwarder's, which leads to that host alone")
    jobs = commands.add_parser("jobs", help="run short jobs for the job history, of which the last one fails")
    jobs.add_argument("address")
    jobs.add_argument("count", type=int)
    commands.add_parser("live", help="be one life of a submitted job").add_argument("name")
    racer = commands.add_parser("race", help="race other jobs for the name of a detached actor")
    racer.add_argument("address")
    racer.add_argument("seconds", type=float)
    racer.add_argument("--kills-per-round", type=float, default=0.03)
    hog = commands.add_parser("hog", help="run a task on this host that grows until it is killed")
    hog.add_argument("address")
    prober = commands.add_parser("probe", help="record when this host cannot reach each of the others")
    prober.add_argument("hosts", nargs="+", metavar="NAME[=ADDRESS]")
    options = parser.parse_args()
    if options.command == "drive":
        roles = {"floods": options.flood, "target_host": options.target_host, "via": options.via}
        drive(options.address, options.name, basic=options.basic, patience=options.patience, **roles)
    elif options.command == "jobs":
        run_short_jobs(options.address, options.count)
    elif options.command == "live":
        live(options.name)
    elif options.command == "race":
        race(options.address, options.seconds, options.kills_per_round)
    elif options.command == "hog":
        run_hog(options.address)
    elif options.command == "probe":
        asyncio.run(probe({host.split("=")[0]: host.split("=")[-1] for host in options.hosts}))
    elif not (run(options) if options.command == "run" else report(options.folders)):
        sys.exit(1)


if __name__ == "__main__":
    main()
