"""The workloads, which are short programs that a driver runs over and over. Each has only a few seconds of work."""

import contextlib
import itertools
import threading
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

import treadle
from check import client, recorder, remotes
from check.client import LARGE, SMALL, STORED, Named
from check.history import HEAL_S
from check.remotes import Handle

# This is set when the run is over, so that the long workloads end early.
STOPPING = threading.Event()
_LEAST_HELD_BYTES, _MOST_HELD_BYTES = 64 << 10, 24 << 20
# A worker that borrows from 16 owners or more probes them less often, so `many_owners` uses more than that.
MANY_OWNERS = 20
_ARCHIVED_S = 60
_PART_BYTES = 3 << 20


def shuffle(name: str, rng: Random) -> None:
    """Runs a small all-to-all shuffle, whose maps are sometimes not deterministic."""
    size, width = rng.choice([(SMALL, 12), (STORED, 4)])
    pure = rng.random() < 0.7
    maps = [
        client.submit([f"{name}/map{row}.{column}" for column in range(width)], size, pure=pure, delay=0.05)
        for row in range(width)
    ]
    client.wait([pieces[0] for pieces in maps], width // 2)
    reduces = [
        client.submit([f"{name}/reduce{column}"], SMALL, pieces, streams=column % 2 == 1)[0]
        for column, pieces in enumerate(zip(*maps, strict=True))
    ]
    client.get(reduces)
    client.get(rng.choice(maps))


def streamed_inputs(name: str, rng: Random) -> None:
    """Streams several batches of inputs, which only the reader keeps alive."""
    copies = rng.choice([1, 2])
    parts = [client.submit([f"{name}/part{index}"], _PART_BYTES, copies=copies)[0] for index in range(3)]
    reader = client.submit([f"{name}/reader"], SMALL, parts, streams=True)
    del parts
    client.get(reader)


def chain(name: str, rng: Random) -> None:
    """Runs a chain of tasks and keeps only the last ref, so that recovering from a loss needs the whole lineage."""
    link: list[Named] = []
    copies = rng.choice([1, 2])
    for index in range(6):
        link = client.submit([f"{name}/{index}"], rng.choice([SMALL, STORED]), link, delay=0.05, copies=copies)
    client.wait(link, 1)
    time.sleep(0.5)
    client.get(link)


def nested(name: str, rng: Random) -> None:
    client.get([remotes.spawn(remotes.nest, name, rng.randint(1, 2))])


def nondeterministic(name: str, rng: Random) -> None:
    """Makes a result that differs from run to run, and has tasks, borrowers and its owner all read it."""
    drawn = client.submit([f"{name}/drawn"], rng.choice([SMALL, STORED]), pure=False, delay=rng.random())
    readers = [client.submit([f"{name}/reader{index}"], SMALL, drawn)[0] for index in range(3)]
    readers.append(remotes.spawn(remotes.borrow, f"{name}/borrower", drawn, 1))
    client.get(drawn)
    client.get(readers)


def forwarded_refs(name: str, rng: Random) -> None:
    """Drops the owner's refs while they are still being passed from borrower to borrower."""
    objects = client.put(f"{name}/put", rng.choice([SMALL, STORED, LARGE]))
    objects += client.submit([f"{name}/slow"], STORED, delay=1.0)
    borrower = remotes.spawn(remotes.borrow, f"{name}/borrower", objects, 2)
    del objects
    client.get([borrower])


def failure(name: str, rng: Random) -> None:
    failed = client.submit([f"{name}/failed"], SMALL, fails=True, delay=rng.random() / 4)
    dependent = client.submit([f"{name}/dependent"], SMALL, failed)
    client.wait(failed + dependent, 2)
    client.get(failed)
    client.get(dependent)


def mixed_cpus(name: str, rng: Random) -> None:
    """Runs tasks that need a whole node among tasks that need less."""
    needs = [rng.choice([0.5, 1, min(client.cpus_by_host().values())]) for _ in range(12)]
    client.get([client.submit([f"{name}/{at}"], SMALL, delay=0.1, cpus=cpus)[0] for at, cpus in enumerate(needs)])


def stream(name: str, rng: Random) -> None:
    client.stream([f"{name}/{index}" for index in range(10)], rng.choice([SMALL, STORED]), after_a_rest)


def after_a_rest() -> bool:
    return not STOPPING.wait(3)


def racing_outcomes(name: str, rng: Random) -> None:
    """Runs tasks that race a cancellation, a timeout, or a fault with no retry. All readers must see one outcome."""
    size = rng.choice([SMALL, STORED])
    tasks = client.submit([f"{name}/cancelled"], size, delay=0.2)
    tasks += client.submit([f"{name}/timed"], size, delay=rng.uniform(0.1, 0.3), timeout=0.2)
    tasks += client.submit([f"{name}/once"], size, pure=False, once=True, delay=1.0)
    borrowers = [remotes.spawn(remotes.borrow, f"{each.name}/borrower", [each], 0) for each in tasks]
    time.sleep(rng.uniform(0, 0.4))
    client.cancel(tasks[0])
    for each in tasks + borrowers:
        client.get([each])
    # After a failure, this waits long enough for a partition to heal and an abandoned attempt to report back.
    STOPPING.wait(0 if client.get(tasks[-1:]) else 20)
    for each in tasks:
        client.get([each])


def held_values(name: str, rng: Random) -> None:
    """Passes medium and large values in every way. The driver and an actor keep them after their refs are dropped."""
    keeper = Handle.create(f"{name}/keeper", restarts=True, retries=True)
    held: dict[str, Any] = {}
    for turn in range(8):
        size = round(_LEAST_HELD_BYTES * (_MOST_HELD_BYTES / _LEAST_HELD_BYTES) ** min(1, rng.uniform(0, 1.1)))
        item, array = f"{name}/{turn}", rng.random() < 0.7
        if rng.random() < 0.5:
            objects = client.put(item, size, array=array)
        else:
            objects = client.submit([item], size, pure=rng.random() < 0.5, array=array)
        if objects and (got := client.get(objects)):
            held |= got
            client.get([keeper.keep(f"{item}/kept", item, rng.choice([objects[0].ref, got[item]]))])
        del objects
        if STOPPING.wait(0.7):
            return
        client.look(held)


def repeated_reads(name: str, rng: Random) -> None:
    """Saves one object of each kind, and reads them repeatedly while faults come and go."""
    actor = Handle.create(f"{name}/actor", restarts=True, retries=True)
    objects = client.put(f"{name}/only-copy", STORED, copies=1)
    for size in (SMALL, STORED, LARGE):
        objects += client.put(f"{name}/put{size}", size)
        objects += client.submit([f"{name}/drawn{size}"], size, pure=False)
        objects += client.submit([f"{name}/pure{size}"], size)
        objects.append(actor.count(size))
    saved = [each for each in objects if client.wait([each], 1)]
    # Reading an object makes more copies of it, so some objects are not read until late.
    until, turn = time.monotonic() + rng.choice([8, 15, 50]), 0
    while saved and time.monotonic() < until and not STOPPING.wait(1):
        turn += 1
        each = rng.choice(saved[: turn // 2 + 1])
        client.poll([each])
        client.get([each])
    for index, each in enumerate(saved):
        client.get(client.submit([f"{name}/reader{index}"], SMALL, [each]))
        client.get([each])


def archive(name: str, rng: Random) -> None:
    """Saves what cannot be computed again, and reads it only a minute later, or when the last fault has healed."""

    def save(turn: int) -> Callable[[], None]:
        objects = client.put(f"{name}/{turn}/put", rng.choice([STORED, LARGE]))
        objects += client.put(f"{name}/{turn}/only-copy", STORED, copies=1)
        objects += client.submit([f"{name}/{turn}/drawn"], STORED, pure=False)
        objects += remotes.puts_of_a_task(f"{name}/{turn}/task", 0)
        client.wait(objects, len(objects))
        return partial(read_each, objects)

    revisit(save, every_s=4, after_s=_ARCHIVED_S)


def revisit(begin: Callable[[int], Callable[[], None]], *, every_s: float, after_s: float) -> None:
    """Calls `begin` for turn after turn, and calls what it returned later, or when the last fault has healed."""
    visits: deque[tuple[float, Callable[[], None]]] = deque()
    for turn in itertools.count():
        visit = begin(turn)
        visits.append((time.monotonic() + after_s, visit))
        is_over = STOPPING.wait(every_s)
        while visits and (is_over or visits[0][0] < time.monotonic()):
            visits.popleft()[1]()
        if is_over:
            return


def read_each(objects: list[Named]) -> None:
    for each in objects:
        client.get([each])


def returned_puts(name: str, rng: Random) -> None:
    """Holds refs that a task put and returned while faults and timeouts kill workers, and reads them in every way."""
    if objects := remotes.puts_of_a_task(f"{name}/task", rng.randint(0, 1)):
        STOPPING.wait(rng.choice([0, 2, 6]))
        readers = client.submit([f"{name}/dependent"], SMALL, objects)
        readers.append(remotes.spawn(remotes.borrow, f"{name}/borrower", objects, 0))
        for each in objects + readers:
            client.get([each])


def dependents(name: str, rng: Random) -> None:
    """Runs tasks that need their driver. However long the driver is unreachable, they must end with a value."""
    actor = Handle.create(f"{name}/actor", restarts=True, retries=True)
    for turn in range(20):
        objects = client.put(f"{name}/{turn}/put", rng.choice([SMALL, STORED]))
        objects += client.submit([f"{name}/{turn}/slow"], SMALL, delay=0.6)
        tasks = [remotes.depend(f"{name}/{turn}/reader", objects, None)]
        tasks.append(remotes.depend(f"{name}/{turn}/caller", objects[:1], actor))
        # The actor has to outlive a task that is still waiting to run again.
        for task in tasks:
            for _ in range(20):
                if "ObjectLostError" not in client.error_of(task) or not after_a_rest():
                    break
        if STOPPING.is_set():
            return


def endless(name: str, _rng: Random) -> None:
    """Runs a task that never ends. The nemesis drains its nodes, which must not use up the task's one retry."""
    task = remotes.run_for_ever(name)
    while not STOPPING.wait(1):
        with contextlib.suppress(treadle.exceptions.ObjectLostError):
            if treadle.wait([task.ref], timeout=0)[0]:
                break
    else:
        client.cancel(task)
    client.get([task])


def counter(name: str, rng: Random) -> None:
    """Calls an actor from two callers, to check the order of calls and what happens to them at a restart."""
    restarts, retries = rng.choice([(False, False), (True, False), (True, True)])
    actor = Handle.create(name, restarts=restarts, retries=retries)
    failed: list[Named] = []
    for turn in range(15):
        other = remotes.spawn(remotes.call, f"{name}/caller{turn}", name, actor.actor)
        # The first call waits for its input, and the later ones must not overtake it.
        replies = [actor.count(SMALL, client.submit([f"{name}/input{turn}"], SMALL, delay=0.1))]
        replies += [actor.count(rng.choice([SMALL, SMALL, STORED])) for _ in range(5)]
        answered = [client.get([reply]) for reply in replies]
        client.get([other])
        # A call that failed must stay failed, even after the actor has restarted.
        failed += [reply for reply, value in zip(replies, answered, strict=True) if not value]
        for reply in failed[:3]:
            client.get([reply])
        if STOPPING.wait(0.4) or not (restarts or any(answered)):
            return


def starting_actor(name: str, _rng: Random) -> None:
    """Starts an actor and calls it. Now and then a fault hits the actor while it is starting."""
    call_until_answered(Handle.create(name, restarts=False, retries=False))
    STOPPING.wait(1.2)


def call_until_answered(actor: Handle) -> None:
    """Calls an actor until it answers, is dead, or has failed once more after the faults are well over."""
    last = False
    while (error := client.error_of(actor.count(SMALL))) and "ActorDiedError" not in error and not last:
        if last := STOPPING.wait(1):
            time.sleep(HEAL_S + 1)
    recorder.note("awaited", actor=actor.name)


def actor_as_owner(name: str, rng: Random) -> None:
    """Waits in every way on objects whose owner is an actor. Some faults target such owners."""
    lender = Handle.create(name, restarts=False, retries=False)
    for turn in range(8):
        if STOPPING.is_set() or not (objects := lender.lend(f"{name}/loan{turn}")):
            break
        waiters = client.submit([f"{name}/dependent{turn}"], SMALL, objects)
        waiters.append(remotes.spawn(remotes.borrow, f"{name}/borrower{turn}", objects, 0))
        client.wait(objects, rng.randint(1, len(objects)))
        for each in objects + waiters:
            client.get([each])
    recorder.note("released", actor=name)


def borrowed_reads(name: str, rng: Random) -> None:
    """Has tasks read objects that their owner never reads, so that a partition from the copies needs a relay."""
    plan: dict[str, Any] = {"pure": rng.random() < 0.5, "copies": rng.choice([1, 2])}
    objects = [client.submit([f"{name}/{index}"], STORED, **plan)[0] for index in range(3)]
    if client.wait(objects, len(objects)):
        readers = [remotes.spawn(remotes.hold, f"{name}/borrower{index}", objects, 0) for index in range(2)]
        client.get(readers + client.submit([f"{name}/dependent"], SMALL, objects))
    STOPPING.wait(0.5)


def many_owners(name: str, rng: Random) -> None:
    """Has one task read a `put` of each of many owners: as its inputs, at once, or after holding them for a while."""
    lenders = [Handle.create(f"{name}/lender{index}", restarts=True, retries=True) for index in range(MANY_OWNERS)]
    for turn in range(40):
        if STOPPING.wait(0.5):
            break
        rng.shuffle(lenders)
        if objects := remotes.collect(f"{name}/loan{turn}", lenders, rng.choice([SMALL, SMALL, SMALL, STORED])):
            seconds = rng.choice([0, 0, 0, 2, 9])
            readers = client.submit([f"{name}/dependent{turn}"], SMALL, objects) if rng.random() < 0.5 else []
            readers.append(remotes.spawn(remotes.hold, f"{name}/borrower{turn}", objects, seconds))
            del objects
            time.sleep(seconds)  # Otherwise the task's sleep would count against this waiter's 30 s.
            client.get(readers)
    for lender in lenders:
        recorder.note("released", actor=lender.name)


# A driver has one thread for each row, which repeatedly runs a random workload of that row.
THREADS: list[list[Callable[[str, Random], None]]] = [
    [shuffle, chain, failure, streamed_inputs],
    [nondeterministic, forwarded_refs, nested],
    [mixed_cpus, stream, racing_outcomes],
    [held_values],
    [repeated_reads],
    [repeated_reads],
    [counter],
    [actor_as_owner],
    [borrowed_reads],
    [starting_actor],
    [archive],
    [returned_puts],
    [dependents],
]
# The driver behind the forwarder has fewer threads, since all its bytes pass through the nemesis's own process.
FORWARDED_THREADS: list[list[Callable[[str, Random], None]]] = [
    [nondeterministic, forwarded_refs, stream],
    [archive],
    [dependents],
]
# The patient driver has every kind of waiter, on few threads, so that it adds little to the load.
PATIENT_THREADS: list[list[Callable[[str, Random], None]]] = [
    [shuffle, chain, failure, streamed_inputs, stream],
    [nondeterministic, nested, borrowed_reads, returned_puts],
    [counter, actor_as_owner, dependents],
    [repeated_reads],
    [archive],
]
