"""The load: short programs that a driver runs over and over. None has more than a few seconds of work in it."""

import contextlib
import itertools
import threading
import time
from collections import deque
from collections.abc import Callable
from random import Random
from typing import Any

import treadle
from check import client, journal, remotes
from check.client import LARGE, SMALL, STORED, Named
from check.history import HEAL_S
from check.remotes import Handle

# Set when the run is over, to cut the long scenes short.
CURTAIN = threading.Event()
_LEAST_CARGO, _MOST_CARGO = 64 << 10, 24 << 20
# A worker that borrows from 16 owners or more asks after them less often.
CROWD = 20
_ARCHIVED_S = 60


def shuffle(name: str, chance: Random) -> None:
    size, width = chance.choice([(SMALL, 12), (STORED, 4)])
    pure = chance.random() < 0.7
    maps = [
        client.submit([f"{name}/map{row}.{column}" for column in range(width)], size, pure=pure, delay=0.05)
        for row in range(width)
    ]
    client.wait([pieces[0] for pieces in maps], width // 2)
    reduces = [
        client.submit([f"{name}/reduce{column}"], SMALL, pieces)[0]
        for column, pieces in enumerate(zip(*maps, strict=True))
    ]
    client.get(reduces)
    client.get(chance.choice(maps))


def chain(name: str, chance: Random) -> None:
    """Keeps only the last link, so that a loss takes the whole lineage to make good."""
    link: list[Named] = []
    copies = chance.choice([1, 2])
    for index in range(6):
        link = client.submit([f"{name}/{index}"], chance.choice([SMALL, STORED]), link, delay=0.05, copies=copies)
    client.wait(link, 1)
    time.sleep(0.5)
    client.get(link)


def nested(name: str, chance: Random) -> None:
    client.get([remotes.spawn(remotes.nest, name, chance.randint(1, 2))])


def gamble(name: str, chance: Random) -> None:
    """A result that differs from run to run, read as an argument, by borrowers and by its owner."""
    drawn = client.submit([f"{name}/drawn"], chance.choice([SMALL, STORED]), pure=False, delay=chance.random())
    readers = [client.submit([f"{name}/reader{index}"], SMALL, drawn)[0] for index in range(3)]
    readers.append(remotes.spawn(remotes.borrow, f"{name}/borrower", drawn, 1))
    client.get(drawn)
    client.get(readers)


def relay(name: str, chance: Random) -> None:
    """The owner drops its refs while they are still on their way through borrowers."""
    objects = client.put(f"{name}/put", chance.choice([SMALL, STORED, LARGE]))
    objects += client.submit([f"{name}/slow"], STORED, delay=1.0)
    borrower = remotes.spawn(remotes.borrow, f"{name}/borrower", objects, 2)
    del objects
    client.get([borrower])


def failure(name: str, chance: Random) -> None:
    failed = client.submit([f"{name}/failed"], SMALL, fails=True, delay=chance.random() / 4)
    dependent = client.submit([f"{name}/dependent"], SMALL, failed)
    client.wait(failed + dependent, 2)
    client.get(failed)
    client.get(dependent)


def wide(name: str, chance: Random) -> None:
    """Tasks that need a whole node, among tasks that need less."""
    needs = [chance.choice([0.5, 1, min(client.cpus_by_host().values())]) for _ in range(12)]
    client.get([client.submit([f"{name}/{at}"], SMALL, delay=0.1, cpus=cpus)[0] for at, cpus in enumerate(needs)])


def stream(name: str, chance: Random) -> None:
    client.stream([f"{name}/{index}" for index in range(10)], chance.choice([SMALL, STORED]), _after_a_rest)


def _after_a_rest() -> bool:
    return not CURTAIN.wait(3)


def verdicts(name: str, chance: Random) -> None:
    """Tasks that race a cancellation, a timeout, or a fault with no retry. All must hear of one winner, for ever."""
    size = chance.choice([SMALL, STORED])
    tasks = client.submit([f"{name}/cancelled"], size, delay=0.2)
    tasks += client.submit([f"{name}/timed"], size, delay=chance.uniform(0.1, 0.3), timeout=0.2)
    tasks += client.submit([f"{name}/once"], size, pure=False, once=True, delay=1.0)
    borrowers = [remotes.spawn(remotes.borrow, f"{each.name}/borrower", [each], 0) for each in tasks]
    time.sleep(chance.uniform(0, 0.4))
    client.cancel(tasks[0])
    for each in tasks + borrowers:
        client.get([each])
    # After a failure, for long enough that a cut may heal and an attempt that was given up on come back.
    CURTAIN.wait(0 if client.get(tasks[-1:]) else 20)
    for each in tasks:
        client.get([each])


def cargo(name: str, chance: Random) -> None:
    """Middling and large values by every road. The driver and an actor hold them, after their refs have gone."""
    keeper = Handle.create(f"{name}/keeper", restarts=True, retries=True)
    held: dict[str, Any] = {}
    for turn in range(8):
        size = round(_LEAST_CARGO * (_MOST_CARGO / _LEAST_CARGO) ** min(1, chance.uniform(0, 1.1)))
        item, array = f"{name}/{turn}", chance.random() < 0.7
        if chance.random() < 0.5:
            objects = client.put(item, size, array=array)
        else:
            objects = client.submit([item], size, pure=chance.random() < 0.5, array=array)
        if objects and (got := client.get(objects)):
            held |= got
            client.get([keeper.keep(f"{item}/kept", item, chance.choice([objects[0].ref, got[item]]))])
        del objects
        if CURTAIN.wait(0.7):
            return
        client.look(held)


def hoard(name: str, chance: Random) -> None:
    """Saves one of each kind of object, and reads them again and again while faults come and go."""
    actor = Handle.create(f"{name}/actor", restarts=True, retries=True)
    objects = client.put(f"{name}/only-copy", STORED, copies=1)
    for size in (SMALL, STORED, LARGE):
        objects += client.put(f"{name}/put{size}", size)
        objects += client.submit([f"{name}/drawn{size}"], size, pure=False)
        objects += client.submit([f"{name}/pure{size}"], size)
        objects.append(actor.count(size))
    saved = [each for each in objects if client.wait([each], 1)]
    # Reading makes copies, so some objects are left alone until late.
    until, turn = time.monotonic() + chance.choice([8, 15, 50]), 0
    while saved and time.monotonic() < until and not CURTAIN.wait(1):
        turn += 1
        each = chance.choice(saved[: turn // 2 + 1])
        client.poll([each])
        client.get([each])
    for index, each in enumerate(saved):
        client.get(client.submit([f"{name}/reader{index}"], SMALL, [each]))
        client.get([each])


def archive(name: str, chance: Random) -> None:
    """Saves what cannot be computed again, and reads it only a minute later, or when the last fault has healed."""
    batches: deque[tuple[float, list[Named]]] = deque()
    for turn in itertools.count():
        objects = client.put(f"{name}/{turn}/put", chance.choice([STORED, LARGE]))
        objects += client.put(f"{name}/{turn}/only-copy", STORED, copies=1)
        objects += client.submit([f"{name}/{turn}/drawn"], STORED, pure=False)
        objects += remotes.puts_of_a_task(f"{name}/{turn}/task", 0)
        client.wait(objects, len(objects))
        batches.append((time.monotonic() + _ARCHIVED_S, objects))
        is_over = CURTAIN.wait(4)
        while batches and (is_over or batches[0][0] < time.monotonic()):
            for each in batches.popleft()[1]:
                client.get([each])
        if is_over:
            return


def returned_puts(name: str, chance: Random) -> None:
    """Holds refs that a task put and returned while faults and timeouts kill workers, and reads them in every way."""
    if objects := remotes.puts_of_a_task(f"{name}/task", chance.randint(0, 1)):
        CURTAIN.wait(chance.choice([0, 2, 6]))
        readers = client.submit([f"{name}/dependent"], SMALL, objects)
        readers.append(remotes.spawn(remotes.borrow, f"{name}/borrower", objects, 0))
        for each in objects + readers:
            client.get([each])


def dependents(name: str, chance: Random) -> None:
    """Tasks that need their driver while they run. However long it is out of reach, they must end with a value."""
    actor = Handle.create(f"{name}/actor", restarts=True, retries=True)
    for turn in range(20):
        objects = client.put(f"{name}/{turn}/put", chance.choice([SMALL, STORED]))
        objects += client.submit([f"{name}/{turn}/slow"], SMALL, delay=0.6)
        tasks = [remotes.depend(f"{name}/{turn}/reader", objects, None)]
        tasks.append(remotes.depend(f"{name}/{turn}/caller", objects[:1], actor))
        # The actor has to outlive a task that is still waiting to run again.
        for task in tasks:
            for _ in range(20):
                if "ObjectLostError" not in client.error_of(task) or not _after_a_rest():
                    break
        if CURTAIN.is_set():
            return


def endless(name: str, _chance: Random) -> None:
    """The nemesis drains the nodes that this task runs on, which must not use up its one retry."""
    task = remotes.run_for_ever(name)
    while not CURTAIN.wait(1):
        with contextlib.suppress(treadle.exceptions.ObjectLostError):
            if treadle.wait([task.ref], timeout=0)[0]:
                break
    else:
        client.cancel(task)
    client.get([task])


def counter(name: str, chance: Random) -> None:
    restarts, retries = chance.choice([(False, False), (True, False), (True, True)])
    actor = Handle.create(name, restarts=restarts, retries=retries)
    failed: list[Named] = []
    for turn in range(15):
        other = remotes.spawn(remotes.call, f"{name}/caller{turn}", name, actor.actor)
        # The first call waits for its input, and the later ones must not overtake it.
        replies = [actor.count(SMALL, client.submit([f"{name}/input{turn}"], SMALL, delay=0.1))]
        replies += [actor.count(chance.choice([SMALL, SMALL, STORED])) for _ in range(5)]
        answered = [client.get([reply]) for reply in replies]
        client.get([other])
        # A call that failed stays failed, though the actor is back.
        failed += [reply for reply, value in zip(replies, answered, strict=True) if not value]
        for reply in failed[:3]:
            client.get([reply])
        if CURTAIN.wait(0.4) or not (restarts or any(answered)):
            return


def recruit(name: str, _chance: Random) -> None:
    """Now and then a fault catches it while it starts."""
    call_until_answered(Handle.create(name, restarts=False, retries=False))
    CURTAIN.wait(1.2)


def call_until_answered(actor: Handle) -> None:
    """Or until it is dead, or has failed once more when the faults are well over."""
    last = False
    while (error := client.error_of(actor.count(SMALL))) and "ActorDiedError" not in error and not last:
        if last := CURTAIN.wait(1):
            time.sleep(HEAL_S + 1)
    journal.note("awaited", actor=actor.name)


def loan(name: str, chance: Random) -> None:
    """Waits in every way on objects whose owner is an actor, which faults single out."""
    lender = Handle.create(name, restarts=False, retries=False)
    for turn in range(8):
        if CURTAIN.is_set() or not (objects := lender.lend(f"{name}/loan{turn}")):
            break
        waiters = client.submit([f"{name}/dependent{turn}"], SMALL, objects)
        waiters.append(remotes.spawn(remotes.borrow, f"{name}/borrower{turn}", objects, 0))
        client.wait(objects, chance.randint(1, len(objects)))
        for each in objects + waiters:
            client.get([each])
    journal.note("released", actor=name)


def errand(name: str, chance: Random) -> None:
    """Others read what the owner never does, so a cut between them and the copies has to be got round."""
    plan: dict[str, Any] = {"pure": chance.random() < 0.5, "copies": chance.choice([1, 2])}
    objects = [client.submit([f"{name}/{index}"], STORED, **plan)[0] for index in range(3)]
    if client.wait(objects, len(objects)):
        readers = [remotes.spawn(remotes.hold, f"{name}/borrower{index}", objects, 0) for index in range(2)]
        client.get(readers + client.submit([f"{name}/dependent"], SMALL, objects))
    CURTAIN.wait(0.5)


def crowd(name: str, chance: Random) -> None:
    """One task reads a `put` of each of many owners: as its inputs, at once, or after it has held them for a while."""
    lenders = [Handle.create(f"{name}/lender{index}", restarts=True, retries=True) for index in range(CROWD)]
    for turn in range(40):
        if CURTAIN.wait(0.5):
            break
        chance.shuffle(lenders)
        if objects := remotes.collect(f"{name}/loan{turn}", lenders, chance.choice([SMALL, SMALL, SMALL, STORED])):
            seconds = chance.choice([0, 0, 0, 2, 9])
            readers = client.submit([f"{name}/dependent{turn}"], SMALL, objects) if chance.random() < 0.5 else []
            readers.append(remotes.spawn(remotes.hold, f"{name}/borrower{turn}", objects, seconds))
            del objects
            time.sleep(seconds)  # Or the hold would count against this waiter's 30 s.
            client.get(readers)
    for lender in lenders:
        journal.note("released", actor=lender.name)


# A driver has a thread for each row.
THREADS: list[list[Callable[[str, Random], None]]] = [
    [shuffle, chain, failure],
    [gamble, relay, nested],
    [wide, stream, verdicts],
    [cargo],
    [hoard],
    [hoard],
    [counter],
    [loan],
    [errand],
    [recruit],
    [archive],
    [returned_puts],
    [dependents],
]
# The driver behind the forwarder has fewer, since all its bytes pass through the nemesis's own process.
FORWARDED_THREADS: list[list[Callable[[str, Random], None]]] = [[gamble, relay, stream], [archive], [dependents]]
