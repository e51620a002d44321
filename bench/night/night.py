"""Runs this host's part of the night. Every host runs the same command except for --me, on the same timetable.

    python night.py --hosts A B C --me N --key-file FILE --out FOLDER up
    python night.py --hosts A B C --me N --key-file FILE --out FOLDER --start TIME headline cut many=150

Each run has a fixed number of seconds, which NAME=SECONDS changes, so that the hosts need not talk to each other. Its
lines go to FOLDER/NAME.jsonl. Jobs start from the first hosts, and faults hit the last. `up` starts the nodes at
once, and `down` ends them after the last run.
"""

import argparse
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from floor import ROUNDS
from machine import FIRST_PORT, Machine
from plans import plan
from timetable import BENCH, parser, record, sleep_until

import treadle

# Programs are started this long before their run, and must have ended this long before the next run's programs start.
LEAD_S = 3
ANALYSTS = 40
JOIN_PATIENCE_S = 150
OUTAGE_S = 10
# A fault that outlasts the jobs ends this long before their run does, so that the next run has every host.
REJOIN_S = 5
HALVES_APART_S = 60
MIXED_SIZES = [1.0, 0.7, 0.5, 0.35, 0.2]
ARRIVALS_OVER_S = 12
FLOOR_GROUP = 10
REPLACED_AFTER_S = 30


@dataclass
class Run:
    args: argparse.Namespace
    machine: Machine
    start: float
    seconds: float
    programs: list[subprocess.Popen] = field(default_factory=list)

    def launch(self, program: str, *words: object) -> None:
        self.programs.append(subprocess.Popen([sys.executable, BENCH / program, *map(str, words)]))

    def at(self, seconds: float) -> None:
        sleep_until(self.start + seconds)

    def last(self, count: int) -> range:
        return range(len(self.machine.hosts))[-count:]

    def jobs(self, *options: object, hosts: int = 1, count: int = 1, after: float = 0) -> None:
        if self.machine.me < hosts:
            start = self.start + after
            seeds = [int(start) % 100_000 * 1000 + self.machine.me * count + nth for nth in range(count)]
            timing = ["--start", start, "--seconds", self.seconds - after, "--seeds", *seeds]
            self.launch("night/jobs.py", *timing, "--address", self.machine.address, "--size", self.args.size, *options)

    def small_tasks(self, first_host: int) -> None:
        *hosts, _harmed = range(len(self.machine.hosts))
        if self.machine.me in {hosts[(first_host + nth) % len(hosts)] for nth in range(ANALYSTS - 1)}:
            timing = ["--start", self.start, "--seconds", self.seconds]
            self.launch("night/small_tasks.py", *timing, "--address", self.machine.address)

    def storm(self, name: str, *words: object) -> None:
        if self.machine.me == 0:
            self.at(0)
            self.launch(f"storms/{name}.py", "--address", self.machine.address, "--scrape=1", *words)

    def cut(self, side: range, seconds: float) -> None:
        self.machine.cut(side)
        time.sleep(seconds)
        self.machine.heal()

    def lose(self, victims: Collection[int], silent_for: float, down_for: float) -> None:
        """Kills the victims' nodes behind a partition, so that no peer is told, and later starts new nodes there."""
        self.machine.cut(victims)
        if self.machine.me in victims:
            time.sleep(0.2)  # The others' firewalls must be up, or they would hear its links close.
            record("harm", what="killed", at=round(time.time(), 2))
            self.machine.kill_nodes()
        time.sleep(silent_for)
        self.machine.heal()
        if self.machine.me in victims:
            time.sleep(down_for - silent_for)
            self.machine.start_nodes()

    def job_in_trouble(self) -> float:
        """Starts a baseline job and then a second job. Returns during the second, with how long a fault may last."""
        self.jobs()
        self.jobs(after=self.seconds * 0.3)
        self.at(self.seconds * 0.3 + self.args.mid_job)
        return self.seconds * 0.5


def floor(run: Run, *exchanges: tuple[str, float, float]) -> None:
    """Runs floor.py. Each exchange has a start and a time for each round, which are scaled to fill the run."""
    _, last_start, last_gap = exchanges[-1]
    machine, step = run.machine, run.seconds / (last_start + ROUNDS * last_gap)
    if machine.me == 0:
        run.launch("night/floor.py", "refs")
        run.programs[-1].wait()
    for part, start_at, gap in exchanges:
        timing = ["--start", run.start + start_at * step, "--gap", gap * step, "--size", run.args.size]
        run.launch("night/floor.py", part, *timing, "--me", machine.me, "--hosts", *machine.hosts)
        run.at((start_at + ROUNDS * gap) * step)


def headline(run: Run) -> None:
    run.jobs(count=5)
    run.small_tasks(first_host=1)


def many(run: Run) -> None:
    run.jobs(hosts=run.args.jobs)


def mixed(run: Run) -> None:
    """Twice as many jobs, of mixed sizes, arrive over a while. The plan is the same in every run."""
    arrivals = random.Random(run.machine.me)
    size = int(run.args.size * MIXED_SIZES[run.machine.me % len(MIXED_SIZES)])
    run.jobs("--size", size, hosts=2 * run.args.jobs, after=arrivals.uniform(0, ARRIVALS_OVER_S))


def uneven(night: str, run: Run, *options: object) -> None:
    """Beside the night's own jobs there are small tasks, and one more ordinary job that starts midway."""
    jobs, me = plan(night, run.args.size), run.machine.me
    if len(run.machine.hosts) <= len(jobs):
        sys.exit(f"the {night} night needs more than {len(jobs)} hosts")
    if me < len(jobs):
        run.jobs("--size", jobs[me].size, "--mean-bytes", jobs[me].mean_bytes, *options, hosts=len(jobs))
    elif me == len(jobs):
        run.jobs(*options, hosts=me + 1, after=run.args.midway)
    run.small_tasks(first_host=len(jobs) + 1)


def wave(night: str, run: Run, *options: object) -> None:
    """A tenth of the hosts, drawn from those with no driver, vanish with their disks, and are replaced later."""
    uneven(night, run, "--patient", *options)
    hosts = range(len(run.machine.hosts))
    driverless = hosts[len(plan(night, run.args.size)) + ANALYSTS :] or run.last(1)
    victims = random.Random(run.start).sample(driverless, min(len(hosts) // 10, len(driverless)))
    run.at(run.args.wave)
    run.lose(victims, REPLACED_AFTER_S, REPLACED_AFTER_S)


def stormy(night: str, run: Run) -> None:
    """The wave also takes the largest job's driver, whose script is started again."""
    wave(night, run, *(["--kill-after", run.args.wave] if run.machine.me == 0 else []))


def uneven_floor(night: str, run: Run) -> None:
    """Each host exchanges its share of the night's bytes in a group of ten, and then runs its share of the Python."""
    hosts, me, size = run.machine.hosts, run.machine.me, run.args.size
    group = hosts[me - me % FLOOR_GROUP :][:FLOOR_GROUP]
    of_group = sum(job.size**2 * job.mean_bytes for job in plan(night, size)) * len(group) // len(hosts)
    timing = ["--start", run.start + run.seconds * 0.05, "--gap", run.seconds * 0.7, "--rounds", 1]
    share = ["--size", 1, "--mean-bytes", of_group, "--me", me % FLOOR_GROUP, "--hosts", *group]
    run.launch("night/floor.py", "exchange", *timing, *share)
    run.programs[-1].wait()
    run.launch("night/floor.py", "own_python", "--night", night, "--size", size, "--me", me, "--hosts", *hosts)


def troubled(run: Run) -> None:
    run.jobs(hosts=run.args.jobs)
    run.small_tasks(first_host=run.args.jobs)
    run.at(run.args.peak)
    run.cut(run.last(1), 3 * OUTAGE_S)


def many_death(run: Run) -> None:
    many(run)
    run.at(run.args.peak)
    down_for = run.seconds - run.args.peak - REJOIN_S
    run.lose(run.last(1), down_for, down_for)


def many_slow(run: Run) -> None:
    many(run)
    if run.machine.me in run.last(1):
        run.at(run.args.peak)
        run.machine.slow_nodes(run.seconds - run.args.peak - REJOIN_S)


def cut(run: Run) -> None:
    run.cut(run.last(1), run.job_in_trouble())


def power(run: Run) -> None:
    down_for = run.job_in_trouble()
    run.lose(run.last(1), 1, down_for)


def ten(run: Run) -> None:
    down_for = run.job_in_trouble()
    run.lose(run.last(min(10, len(run.machine.hosts) // 4)), down_for, down_for)


def halves(run: Run) -> None:
    half, ready = run.last(len(run.machine.hosts) // 2), 25
    if run.machine.me in (0, half.start):
        timing = ["--start", run.start + ready, "--seconds", HALVES_APART_S]
        run.launch("night/halves.py", *timing, "--address", run.machine.address)
    run.at(ready)
    run.cut(half, HALVES_APART_S)


def death(run: Run) -> None:
    run.storm("node_death", "--victim", f"{run.machine.hosts[-1]}:{FIRST_PORT}", "owner")
    run.at(run.seconds - 45)
    run.lose(run.last(1), 35, 35)


RUNS: dict[str, tuple[Callable[[Run], None], float]] = {
    "headline": (headline, 60),
    "cut": (cut, 40),
    "power": (power, 40),
    "ten": (ten, 45),
    "many": (many, 120),
    "mixed": (mixed, 60),
    "heavy": (partial(uneven, "heavy"), 300),
    "quarter": (partial(uneven, "quarter"), 300),
    "heavy_wave": (partial(wave, "heavy"), 300),
    "quarter_wave": (partial(wave, "quarter"), 300),
    "heavy_stormy": (partial(stormy, "heavy"), 300),
    "quarter_stormy": (partial(stormy, "quarter"), 300),
    "heavy_floor": (partial(uneven_floor, "heavy"), 100),
    "quarter_floor": (partial(uneven_floor, "quarter"), 100),
    "troubled": (troubled, 140),
    "many_death": (many_death, 60),
    "many_slow": (many_slow, 60),
    "idle": (lambda _run: None, 30),
    "large": (lambda run: run.jobs("--size", run.args.size * 5 // 2), 60),
    "largest": (lambda run: run.jobs("--size", run.args.size * 5, "--mean-bytes", 10_240), 200),
    "puts": (lambda run: run.jobs("--form", "puts"), 70),
    "flood": (lambda run: run.storm("flood"), 110),
    "fan_out": (lambda run: run.storm("fan_out"), 55),
    "death": (death, 65),
    "halves": (halves, 115),
    # The direct exchange comes last, as it is the one that may harm the network.
    "floor": (lambda run: floor(run, ("grid_exchange", 7, 3.5), ("exchange", 36.5, 4.5)), 50),
    "direct_floor": (lambda run: floor(run, ("exchange", 5, 8)), 29),
    "grid_floor": (lambda run: floor(run, ("grid_exchange", 13, 4)), 25),
}


def play(run: Run, part: Callable[[Run], None]) -> None:
    run.launch("night/host.py", "--start", run.start, "--seconds", run.seconds, "--metrics", *run.machine.metrics)
    part(run)
    for program in run.programs:
        try:
            program.wait(run.start + run.seconds + LEAD_S - time.time())
        except subprocess.TimeoutExpired:
            program.kill()
            record("overran", program=program.args[1].name)


def up(machine: Machine) -> None:
    started = time.time()
    machine.start_nodes()
    if machine.me == 0:
        with treadle.init(address=machine.address):
            while (alive := sum(node["Alive"] for node in treadle.nodes())) < len(machine.hosts) * machine.nodes:
                if time.time() > started + JOIN_PATIENCE_S:
                    break
                time.sleep(0.5)
        record("up", nodes=alive, seconds=round(time.time() - started, 1), at=round(time.time()))


def main() -> None:
    options = parser(__doc__)
    options.add_argument("runs", nargs="+", metavar="RUN", help=f"up, any of {', '.join(RUNS)}, and down")
    options.add_argument("--hosts", nargs="+", required=True)
    options.add_argument("--me", type=int, required=True)
    options.add_argument("--nodes", type=int, default=1, help="on each host")
    options.add_argument("--key-file", required=True)
    options.add_argument("--out", type=Path, required=True)
    options.add_argument("--size", type=int, default=2000)
    options.add_argument("--jobs", type=int, default=ANALYSTS, help="how many are many")
    options.add_argument("--mid-job", type=float, default=1.5, help="seconds into one job at which harm comes")
    options.add_argument("--peak", type=float, default=15, help="the same, for many jobs")
    options.add_argument("--midway", type=float, default=50, help="seconds into an uneven night for its late job")
    options.add_argument("--wave", type=float, default=60, help="seconds into an uneven night at which hosts vanish")
    options.add_argument("--groups-of", type=int, help="divides the hosts into separate clusters of this many")
    args = options.parse_args()
    group_size = args.groups_of or len(args.hosts)
    first = args.me - args.me % group_size
    machine, start = (
        Machine(args.hosts[first : first + group_size], args.me - first, args.nodes, args.key_file),
        args.start,
    )
    if "up" in args.runs:
        up(machine)
    for name, _, seconds in (run.partition("=") for run in args.runs if run not in ("up", "down")):
        part, usual = RUNS[name]
        run = Run(args, machine, start, float(seconds or usual))
        sleep_until(start - LEAD_S)
        with (args.out / f"{name}.jsonl").open("a") as lines:
            os.dup2(lines.fileno(), sys.stdout.fileno())
        if time.time() > start:
            record("late", seconds=round(time.time() - start, 1))
        play(run, part)
        start += run.seconds + 2 * LEAD_S
    if "down" in args.runs:
        sleep_until(start - LEAD_S)
        machine.kill_nodes()


if __name__ == "__main__":
    main()
