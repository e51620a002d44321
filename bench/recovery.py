"""How soon lost work starts again, and what lost machines cost a job. It needs root.

python recovery.py task actor tenth    a node is killed, or a tenth fall silent, while a fifth are idle
python recovery.py jobs                forty jobs shuffle, and lose a tenth of the machines
python recovery.py churn --every 3     a chain of five shuffles, while one machine after another is replaced
python recovery.py last                the same chain loses a tenth of the machines in its last stage
python recovery.py waves --machines 30    a chain of 25 shuffles loses a tenth every 120 s
python recovery.py cold                Python takes 6 s to start on every node

Tasks sleep, so that a few cores can stand in for many machines. With --calm, `jobs` and the chains lose nothing.
"""

import argparse
import json
import math
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import treadle
from faultkit import Fleet
from faultkit.fleet import Member
from treadle.exceptions import ObjectLostError

Figures = dict[str, object]
JOBS, WAVE_AT_S, COLD_START_S = 40, 12, 6


def vanish(fleet: Fleet, nodes: list[Member]) -> None:
    for node in nodes:
        fleet.network.unplug(node.host)
    fleet.kill(*nodes)


def shuffle(stages: int, width: int, piece_bytes: int, task_s: float, *, idempotent: bool) -> Callable[[], None]:
    """Submits a chain of shuffles, and returns a function that waits for its answer and checks it."""

    def spread(row: int, *pieces: bytes) -> list[bytes]:
        time.sleep(task_s)
        seed = row + sum(piece[0] for piece in pieces if piece == piece[:1] * piece_bytes)
        return [bytes([(seed + row * column) % 251]) * piece_bytes for column in range(width)]

    def add_up(*pieces: bytes) -> int:
        time.sleep(task_s)
        return sum(piece[0] for piece in pieces)

    spreader = treadle.remote(num_returns=width, idempotent=idempotent)(spread)
    adder = treadle.remote(idempotent=idempotent)(add_up)
    columns: list[Any] = [()] * width
    expected = [0] * width
    for _ in range(stages):
        columns = list(zip(*(spreader.remote(row, *column) for row, column in enumerate(columns)), strict=True))
        expected = [sum((row + it + row * at) % 251 for row, it in enumerate(expected)) for at in range(width)]
    sums = [adder.remote(*column) for column in columns]

    def check() -> None:
        assert treadle.get(sums) == expected

    return check


def restart(case: str, options: argparse.Namespace) -> Figures:
    def note(log: Path) -> None:
        with log.open("a") as file:
            file.write(f"{treadle.get_runtime_context().get_node_id()}\n")

    @treadle.remote(num_cpus=1, max_restarts=1)
    class Shard:
        def __init__(self, log: Path) -> None:
            note(log)

    @treadle.remote
    def work(log: Path) -> None:
        note(log)
        time.sleep(3600)

    with Fleet(networked=case == "tenth", object_store_memory="16MiB") as fleet:
        home, *others = fleet.start(options.machines)
        (log := fleet.folder / "starts").touch()

        def await_starts(count: int) -> list[str]:
            while len(starts := log.read_text().split()) < count:
                time.sleep(0.05)
            return starts

        with treadle.init(home.address):
            kind: Any = Shard if case == "actor" else work
            held = [kind.remote(log) for _ in range(options.machines * 4 // 5)]
            busy = await_starts(len(held))
            count = options.machines // 10 if case == "tenth" else 1
            lost = random.sample([node for node in others if node.node_id in busy], count)
            began = time.monotonic()
            vanish(fleet, lost) if case == "tenth" else fleet.kill(*lost)
            await_starts(len(held) + count)
            return {"last_restart_s": round(time.monotonic() - began, 1)}


def run_one_job(address: str, begin_at: float) -> None:
    treadle.init(address)
    time.sleep(max(0, begin_at - time.time()))
    check, errors = shuffle(1, 10, 16384, 5, idempotent=False), 0
    while True:
        try:
            check()
            return print(json.dumps([time.time() - begin_at, errors]))
        except ObjectLostError as error:
            if error.is_final:
                raise
            errors += 1
            time.sleep(1)


def jobs(_case: str, options: argparse.Namespace) -> Figures:
    with Fleet(networked=True, object_store_memory="64MiB") as fleet:
        nodes, begin_at, drivers = fleet.start(options.machines), time.time() + 8, []
        for node in nodes[:JOBS]:
            code = f"import recovery; recovery.run_one_job({node.address!r}, {begin_at})"
            with node.host.entered():
                drivers += [
                    subprocess.Popen([sys.executable, "-c", code], cwd=Path(__file__).parent, stdout=subprocess.PIPE)
                ]
        time.sleep(begin_at + WAVE_AT_S - time.time())
        vanish(fleet, [] if options.calm else random.sample(nodes[JOBS:], options.machines // 10))
        seconds, errors = zip(*(json.loads(driver.communicate()[0]) for driver in drivers), strict=True)
        return {"last_job_s": round(max(seconds), 1), "jobs_with_an_error": sum(map(bool, errors))}


def chain(case: str, options: argparse.Namespace) -> Figures:
    machines, every = options.machines, options.every or {"churn": 3, "last": 33, "waves": 120}[case]
    stages, width, piece_bytes, task_s = (25, 4 * machines, 8192, 4) if case == "waves" else (5, 5 * machines, 2048, 1)
    count, replaced_after_s = (1, 10) if case == "churn" else (machines // 10, 30)
    with Fleet(networked=True, object_store_memory="16MiB" if case == "waves" else "8MiB") as fleet:
        home, *others = fleet.start(machines)
        is_done = threading.Event()

        def replace_machines() -> None:
            lose_at, replace_at = began + every, list[float]()
            while not options.calm and not is_done.wait(0.1):
                if time.monotonic() >= lose_at:
                    vanish(fleet, [others.pop(random.randrange(len(others))) for _ in range(count)])
                    replace_at += [lose_at + replaced_after_s] * count
                    lose_at += math.inf if case == "last" else every
                elif replace_at and time.monotonic() >= replace_at[0]:
                    others.append(fleet.start_on(fleet.network.add_host()))
                    del replace_at[0]

        with home.host.entered():
            treadle.init(home.address, patience=3600)
        began = time.monotonic()
        (nemesis := threading.Thread(target=replace_machines)).start()
        try:
            shuffle(stages, width, piece_bytes, task_s, idempotent=case == "churn")()
            return {"seconds": round(time.monotonic() - began, 1)}
        finally:
            is_done.set()
            nemesis.join()
            treadle.shutdown()


def cold(_case: str, _options: argparse.Namespace) -> Figures:
    with tempfile.TemporaryDirectory() as folder, Fleet() as fleet:
        Path(folder, "sitecustomize.py").write_text(f"import time; time.sleep({COLD_START_S})")
        environment, os.environ["PYTHONPATH"] = os.environ.copy(), folder
        nodes = fleet.start(8)
        os.environ.clear()
        os.environ.update(environment)
        with treadle.init(nodes[0].address):
            began, nap = time.monotonic(), treadle.remote(lambda: time.sleep(1))
            treadle.get([nap.remote() for _ in range(5 * len(nodes))])
            return {"seconds": round(time.monotonic() - began, 1)}


CASES = {"task": restart, "actor": restart, "tenth": restart, "jobs": jobs, "cold": cold}
CASES |= {"churn": chain, "last": chain, "waves": chain}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--machines", type=int, default=100)
    parser.add_argument("--every", type=float)
    parser.add_argument("--calm", action="store_true")
    arguments = parser.parse_args()
    for name in arguments.cases:
        figures = CASES[name](name, arguments)
        print(json.dumps({"case": name, **figures, "load": round(os.getloadavg()[0])}), flush=True)
