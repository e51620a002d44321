"""The faults that the main job must survive, and what each may cost it."""

import contextlib
import math
import signal
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import Literal

import psutil

from drills.main_job import Fault, Missed, Scene
from drills.shuffle import Shuffle
from faultkit import flip_in_memory, flip_on_disk
from support import eventually

PAUSE_S = 10
# After a pause, long enough for anyone who counted it as silence to act on that.
SECOND_THOUGHTS_S = 1.5
SAMPLE_BYTES = 32
# How long the job runs between searches for a piece to spoil.
FIRST_GAP_S, GAP_GROWTH = 0.002, 1.3

Script = Iterator[None]


def twice(undisturbed_s: float) -> float:
    return 2 * undisturbed_s


def six_seconds_later(undisturbed_s: float) -> float:
    return undisturbed_s + 6


def simply(strike: Callable[[Scene], object]) -> Callable[[Scene], Script]:
    def script(scene: Scene) -> Script:
        yield
        strike(scene)
        yield

    return script


@simply
def kill(scene: Scene) -> None:
    scene.fleet.kill(scene.victim)


@simply
def kill_a_tenth(scene: Scene) -> None:
    # At least two, or no stripe would lose both of its copies.
    count = max(2, math.ceil(len(scene.fleet.members) / 10))
    scene.fleet.kill(scene.victim, *scene.bystanders[: count - 1])


@simply
def freeze(scene: Scene) -> None:
    scene.victim.freeze()


@simply
def freeze_a_worker(scene: Scene) -> None:
    signal_a_worker(scene, signal.SIGSTOP)


@simply
def kill_a_worker(scene: Scene) -> None:
    signal_a_worker(scene, signal.SIGKILL)


def victims_workers(scene: Scene) -> Iterator[list[psutil.Process]]:
    """Lists them again and again until the job ends.

    On a crowded machine it takes longer than the job to look at every process, so each that is younger than the driver
    is looked at once.
    """
    seen: set[int] = set()
    workers: list[psutil.Process] = []
    while scene.run.process.poll() is None:
        for pid in [pid for pid in psutil.pids() if pid > scene.run.process.pid and pid not in seen]:
            seen.add(pid)
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(pid)
                if process.ppid() and psutil.Process(process.ppid()).ppid() == scene.victim.pid:
                    workers.append(process)
        workers = [worker for worker in workers if worker.is_running()]
        yield workers


def signal_a_worker(scene: Scene, number: signal.Signals) -> None:
    """Signals a worker in the middle of a task.

    A worker is also on a CPU while it starts and while it cleans up. So it is stopped first, and is let go again unless
    its node, which has one slot, then counts a task as running.
    """
    for workers in victims_workers(scene):
        with contextlib.suppress(psutil.NoSuchProcess):
            busy = [worker for worker in workers if worker.status() == psutil.STATUS_RUNNING]
            if len(busy) == 1:
                busy[0].suspend()
                if scene.victim.metrics()["tasks_running"]:
                    busy[0].send_signal(number)
                    return
                busy[0].resume()
        time.sleep(0.001)
    scene.run.finish()
    raise Missed


def cut(way: Literal["both", "in", "out"]) -> Callable[[Scene], Script]:
    return simply(lambda scene: scene.fleet.cut_off(scene.victim, way=way))


def pause(whom: Literal["victim", "nodes", "everyone"], scene: Scene) -> Script:
    nodes = [scene.victim] if whom == "victim" else scene.fleet.members
    yield
    with contextlib.ExitStack() as paused:
        if whom == "everyone":
            paused.enter_context(scene.run.paused())
        until = time.monotonic() + PAUSE_S
        for node in nodes:
            node.freeze()
            paused.callback(node.thaw)
        time.sleep(max(0, until - time.monotonic()))
    yield
    time.sleep(SECOND_THOUGHTS_S)
    assert scene.fleet.total("peers_given_up_total") == 0, "someone was given up on"


def restart(folder: Literal["old", "older", "none"], scene: Scene) -> Script:
    victim, fleet = scene.victim, scene.fleet
    yield
    if folder == "older":
        reborn = fleet.restart(victim, victim.copy_folder(fleet.folder / "older"))
    else:
        reborn = fleet.restart(victim, folder)
    yield
    assert reborn.address == victim.address and reborn.node_id != victim.node_id
    eventually(lambda: reborn.metrics()["stored_parts"] == 0 and not any((reborn.folder / "spill").iterdir()))
    finished = reborn.metrics()["tasks_finished_total"]
    Shuffle(scene.job.size // 2, scene.job.seed + 1).run(reborn)
    assert reborn.metrics()["tasks_finished_total"] > finished, "the restarted node got no work"


def flip(where: Literal["memory", "disk"], scene: Scene) -> Script:
    """Spoils pieces at both ends of the stripe that the victim gathers. That is the copy that gets read.

    A search can take as long as a small job, so the driver stands still for each. And a find may be only the remains of
    an earlier run, so the searches go on until the victim notices.
    """
    victim, job, row = scene.victim, scene.job, sorted(node.node_id for node in scene.fleet.members)
    start, end = (math.ceil((row.index(victim.node_id) + edge) * job.size / len(row)) for edge in (0, 1))
    samples = [_sample_for(reducer, job) for reducer in (start, end - 1)]
    spoil = partial(flip_in_memory, victim.pid) if where == "memory" else partial(flip_on_disk, victim.folder)
    yield
    gap_s = FIRST_GAP_S
    while scene.run.process.poll() is None and not victim.metrics()["corrupt_copies_total"]:
        with scene.run.paused():
            for sample in samples:
                spoil(sample)
        time.sleep(gap_s)
        gap_s *= GAP_GROWTH
    yield
    if not victim.metrics()["corrupt_copies_total"]:
        raise Missed


def _sample_for(reducer: int, job: Shuffle) -> bytes:
    pieces = (job.pieces_of(index)[reducer] for index in range(job.size))
    return next(piece for piece in pieces if len(piece) >= SAMPLE_BYTES)[:SAMPLE_BYTES]


@simply
def fill_disk(scene: Scene) -> None:
    assert scene.disk
    scene.disk.fill()


@simply
def stall_disk(scene: Scene) -> None:
    assert scene.disk
    scene.disk.stall()


def join(scene: Scene) -> Script:
    yield
    [newcomer] = scene.fleet.start()
    yield
    if not newcomer.metrics()["tasks_finished_total"]:
        raise Missed


@simply
def drain(scene: Scene) -> None:
    scene.victim.drain()


FAULTS = {
    "kill": Fault(kill, twice),
    "kill-first": Fault(kill, twice, victim="first"),
    "kill-on-a-network": Fault(kill, twice, networked=True),
    "kill-drivers-node": Fault(kill, twice, victim="driver's"),
    "kill-remote-drivers-node": Fault(kill, twice, victim="driver's", networked=True, remote_driver=True),
    "kill-a-tenth": Fault(kill_a_tenth),
    "kill-a-worker": Fault(kill_a_worker),
    "freeze": Fault(freeze, six_seconds_later),
    "freeze-drivers-node": Fault(freeze, six_seconds_later, victim="driver's"),
    "freeze-a-worker": Fault(freeze_a_worker, six_seconds_later),
    "cut": Fault(cut("both"), six_seconds_later, networked=True),
    "cut-in": Fault(cut("in"), six_seconds_later, networked=True),
    "cut-out": Fault(cut("out"), six_seconds_later, networked=True),
    "cut-remote-drivers-node": Fault(cut("both"), six_seconds_later, "driver's", networked=True, remote_driver=True),
    "pause-one": Fault(partial(pause, "victim")),
    "pause-all-nodes": Fault(partial(pause, "nodes")),
    "pause-all-and-driver": Fault(partial(pause, "everyone")),
    "restart-old-folder": Fault(partial(restart, "old"), spilling=True),
    "restart-older-folder": Fault(partial(restart, "older"), spilling=True),
    "restart-no-folder": Fault(partial(restart, "none")),
    "flip-in-memory": Fault(partial(flip, "memory")),
    "flip-on-disk": Fault(partial(flip, "disk"), spilling=True),
    "disk-full": Fault(fill_disk, spilling=True),
    "disk-stalled": Fault(stall_disk, spilling=True),
    "join": Fault(join),
    "drain": Fault(drain),
    "drain-drivers-node": Fault(drain, victim="driver's"),
}
