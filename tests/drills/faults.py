"""The faults that the main job, bench/shuffle.py, must survive, and how much time each may cost it."""

import contextlib
import math
import signal
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Literal

import psutil

from drills.main_job import Fault, FaultContext, FaultMissed
from drills.shuffle import Shuffle
from faultkit import flip_in_memory, flip_on_disk
from support import eventually

PAUSE_S = 10
# How long to wait after a pause, so that a node which mistook the pause for silence has time to act on that.
WAIT_AFTER_PAUSE_S = 1.5
SAMPLE_BYTES = 32
# How long the job runs between searches for a piece to corrupt. The gap grows after each search.
FIRST_GAP_S, GAP_GROWTH = 0.002, 1.3

Script = Iterator[None]


def twice(undisturbed_s: float) -> float:
    return 2 * undisturbed_s


def six_seconds_later(undisturbed_s: float) -> float:
    return undisturbed_s + 6


def in_one_step(inject: Callable[[FaultContext], object]) -> Callable[[FaultContext], Script]:
    def script(context: FaultContext) -> Script:
        yield
        inject(context)
        yield

    return script


@in_one_step
def kill(context: FaultContext) -> None:
    context.fleet.kill(context.victim)


@in_one_step
def kill_a_tenth(context: FaultContext) -> None:
    # At least two nodes are killed, or no stripe would lose both of its copies.
    count = max(2, math.ceil(len(context.fleet.members) / 10))
    context.fleet.kill(context.victim, *context.bystanders[: count - 1])


@in_one_step
def freeze(context: FaultContext) -> None:
    context.victim.freeze()


@in_one_step
def freeze_a_worker(context: FaultContext) -> None:
    signal_a_worker(context, signal.SIGSTOP)


@in_one_step
def kill_a_worker(context: FaultContext) -> None:
    signal_a_worker(context, signal.SIGKILL)


def victims_workers(context: FaultContext) -> Iterator[list[psutil.Process]]:
    """Yields the victim's current workers again and again, until the job ends.

    On a busy machine, inspecting every process takes longer than the job does. So only the processes that are younger
    than the driver are inspected, and each of them only once.
    """
    pid_max = int(Path("/proc/sys/kernel/pid_max").read_text())

    def is_younger(pid: int) -> bool:
        return 0 < (pid - context.run.process.pid) % pid_max < pid_max // 2  # Pids wrap round.

    seen: set[int] = set()
    workers: list[psutil.Process] = []
    while context.run.process.poll() is None:
        for pid in [pid for pid in psutil.pids() if is_younger(pid) and pid not in seen]:
            seen.add(pid)
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(pid)
                if process.ppid() and psutil.Process(process.ppid()).ppid() == context.victim.pid:
                    workers.append(process)
        workers = [worker for worker in workers if worker.is_running()]
        yield workers


def signal_a_worker(context: FaultContext, number: signal.Signals) -> None:
    """Signals a worker in the middle of a task.

    A worker also uses a CPU while it starts and while it cleans up. So a running worker is stopped first, and is
    signalled only if its node, which has one slot, then counts a task as running. Otherwise the worker is resumed.
    """
    for workers in victims_workers(context):
        with contextlib.suppress(psutil.NoSuchProcess):
            busy = [worker for worker in workers if worker.status() == psutil.STATUS_RUNNING]
            if len(busy) == 1:
                busy[0].suspend()
                if context.victim.metrics()["tasks_running"]:
                    busy[0].send_signal(number)
                    return
                busy[0].resume()
        time.sleep(0.001)
    context.run.finish()
    raise FaultMissed


def cut(way: Literal["both", "in", "out"]) -> Callable[[FaultContext], Script]:
    return in_one_step(lambda context: context.fleet.cut_off(context.victim, way=way))


def partition(shape: Literal["pair", "driver's pair", "node", "halves"], context: FaultContext) -> Script:
    """Partitions the victim from some other nodes. At least one node still reaches both sides."""
    [home] = set(context.fleet.members) - {context.victim, *context.bystanders}
    bridge, *rest = context.bystanders
    near, far = {
        "pair": ([], rest[:1]),
        "driver's pair": ([], [home]),
        "node": ([], [bridge, *rest]),
        "halves": (rest[::2], [home, *rest[1::2]]),
    }[shape]
    yield
    context.fleet.network.cut(*([node.host for node in side if node.host] for side in ([context.victim, *near], far)))
    yield


def pause(whom: Literal["victim", "nodes", "everyone"], context: FaultContext) -> Script:
    nodes = [context.victim] if whom == "victim" else context.fleet.members
    yield
    with contextlib.ExitStack() as paused:
        if whom == "everyone":
            paused.enter_context(context.run.paused())
        until = time.monotonic() + PAUSE_S
        for node in nodes:
            node.freeze()
            paused.callback(node.thaw)
        time.sleep(max(0, until - time.monotonic()))
    yield
    time.sleep(WAIT_AFTER_PAUSE_S)
    assert context.fleet.total("peers_given_up_total") == 0, "someone was given up on"


def restart(folder: Literal["old", "older", "none"], context: FaultContext) -> Script:
    victim, fleet = context.victim, context.fleet
    yield
    if folder == "older":
        restarted = fleet.restart(victim, victim.copy_folder(fleet.folder / "older"))
    else:
        restarted = fleet.restart(victim, folder)
    yield
    assert restarted.address == victim.address and restarted.node_id != victim.node_id
    eventually(lambda: restarted.metrics()["stored_parts"] == 0 and not any((restarted.folder / "spill").iterdir()))
    finished = restarted.metrics()["tasks_finished_total"]
    Shuffle(context.job.size // 2, context.job.seed + 1).run(restarted)
    assert restarted.metrics()["tasks_finished_total"] > finished, "the restarted node got no work"


def flip(where: Literal["memory", "disk"], context: FaultContext) -> Script:
    """Corrupts pieces all through the job, since the victim's copies are read only for the indices that it collects.

    Searching for a piece can take as long as a small job, so the driver is paused during each search. A match may be
    only left over from an earlier run, so the searches go on until the victim reports a corrupt copy.
    """
    victim, job = context.victim, context.job
    quarter_share = math.ceil(job.size / len(context.fleet.members) / 4)
    samples = [_sample_for(reducer, job) for reducer in range(0, job.size, quarter_share)]
    corrupt = partial(flip_in_memory, victim.pid) if where == "memory" else partial(flip_on_disk, victim.folder)
    yield
    gap_s = FIRST_GAP_S
    while context.run.process.poll() is None and not victim.metrics()["corrupt_copies_total"]:
        with context.run.paused():
            corrupt(*samples)
        time.sleep(gap_s)
        gap_s *= GAP_GROWTH
    yield
    if not victim.metrics()["corrupt_copies_total"]:
        raise FaultMissed


def _sample_for(reducer: int, job: Shuffle) -> bytes:
    pieces = (job.pieces_of(index)[reducer] for index in range(job.size))
    return next(piece for piece in pieces if len(piece) >= SAMPLE_BYTES)[:SAMPLE_BYTES]


@in_one_step
def fill_disk(context: FaultContext) -> None:
    assert context.disk
    context.disk.fill()


@in_one_step
def stall_disk(context: FaultContext) -> None:
    assert context.disk
    context.disk.stall()


def join(context: FaultContext) -> Script:
    yield
    [newcomer] = context.fleet.start()
    yield
    if not newcomer.metrics()["tasks_finished_total"]:
        raise FaultMissed


@in_one_step
def drain(context: FaultContext) -> None:
    context.victim.drain()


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
    "partition-a-pair": Fault(partial(partition, "pair"), six_seconds_later, networked=True),
    "partition-from-the-driver": Fault(partial(partition, "driver's pair"), six_seconds_later, networked=True),
    "partition-from-all-but-the-driver": Fault(partial(partition, "node"), networked=True),
    "partition-into-bridged-halves": Fault(partial(partition, "halves"), networked=True),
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
