"""Workloads around the end of an owner.

The main one keeps refs for long, so that drains, timeouts and idleness end the processes that made them. None of
those is a death, so every object must stay readable. The calls that only carry refs are not recorded, since a list of
refs has no digest. If one of them fails, the workload has fewer objects to read.
"""

import contextlib
import itertools
import time
from collections.abc import Callable, Iterator
from functools import partial
from random import Random
from typing import Any

import treadle
from check import client, recorder, remotes
from check.client import LARGE, SMALL, STORED, Named, PlannedError
from check.remotes import Handle
from check.workloads import STOPPING, after_a_rest, read_each, revisit

# An idle worker is ended after a minute.
_KEPT_S = 75
_CARRY_S = 10
_LONG_CALL_S = 12
# This takes over 30 s to cross the nemesis's slow link.
_LARGE_READ_BYTES = 12_000_000
# An argument of this size is stored, and not sent with its task.
_LARGE_ARGUMENT_BYTES = 150_000


def kept_refs(name: str, _rng: Random) -> None:
    keeper = _Keeper.remote()  # type: ignore[attr-defined]
    ways: list[Callable[[str], Callable[[], None]]] = [
        partial(_passed_on_by_a_task, keeper),
        partial(_passed_on_by_an_actor, keeper, False),
        partial(_passed_on_by_an_actor, keeper, True),
        *(partial(_kept_by_the_driver, save) for save in (_raised, _returned_results, _only_copies)),
    ]

    def begin(turn: int) -> Callable[[], None]:
        read = ways[turn % len(ways)](f"{name}/{turn}")
        # This task overruns its timeout, which must cost nothing that its worker owns for others.
        client.get(client.submit([f"{name}/{turn}/overrun"], SMALL, delay=2, timeout=0.2))
        return read

    revisit(begin, every_s=1.5, after_s=_KEPT_S)


def idle_owners(name: str, _rng: Random) -> None:
    """Keeps the refs that tasks passed on, while their workers stay idle until they are retired.

    Each task has an environment of its own, so no later task can use its worker.
    """
    keeper = _Keeper.remote()  # type: ignore[attr-defined]

    def begin(turn: int) -> Callable[[], None]:
        key = f"{name}/{turn}"
        environment = {"env_vars": {"CHECK_TURN": key}}
        client.get([remotes.spawn(_pass_on_and_idle, f"{key}/task", keeper, key, runtime_env=environment)])
        return lambda: _await(keeper.read.remote(key))

    revisit(begin, every_s=5, after_s=_KEPT_S)


def replaced_owners(name: str, _rng: Random) -> None:
    """Keeps the refs that actors passed on, while silences get those actors restarted elsewhere."""
    keeper = _Keeper.remote()  # type: ignore[attr-defined]
    owners = [Handle.create(f"{name}/actor{index}", restarts=True, retries=True) for index in range(3)]

    def begin(turn: int) -> Callable[[], None]:
        key = f"{name}/{turn}"
        client.get([owners[turn % len(owners)].run(_pass_on, f"{key}/call", key, keeper, key)])
        return lambda: _await(keeper.read.remote(key))

    revisit(begin, every_s=2, after_s=_KEPT_S)


def cut_lineage(name: str, _rng: Random) -> None:
    """Keeps only copies whose tasks read dropped puts. Each must be computed again, or have got a further copy.

    A budget is a process's own, so an actor submits these tasks, and no other workload's lineage is cut.
    """
    keeper = _Keeper.remote()  # type: ignore[attr-defined]
    owner = Handle.create(f"{name}/actor", restarts=True, retries=True)

    def begin(turn: int) -> Callable[[], None]:
        key = f"{name}/{turn}"
        client.get([owner.run(_pass_on_a_chain, f"{key}/call", key, keeper)])
        return lambda: _await(keeper.read.remote(key))

    revisit(begin, every_s=0.7, after_s=_KEPT_S)


def _pass_on_a_chain(name: str, keeper: Any) -> None:
    mine = f"{name}/{recorder.unique()}"
    link: list[Named] = []
    for index in range(2):
        dropped = client.put(f"{mine}/put{index}", LARGE)
        link = client.submit([f"{mine}/link{index}"], STORED, link + dropped, copies=1, may_be_cut=True)
    _await(keeper.keep.remote(name, client.wait(link, 1)))


def further_copies(name: str, _rng: Random) -> None:
    """Keeps results that no rerun gives again. Each must outlast any two machines."""

    def begin(turn: int) -> Callable[[], None]:
        result = client.submit([f"{name}/{turn}"], STORED, holds_ref=True)
        client.wait(result, 1)
        return lambda: read_each(result)

    revisit(begin, every_s=1, after_s=_KEPT_S)


def long_calls(name: str, _rng: Random) -> None:
    """Waits for one long call after another, so that the nemesis can kill an actor that its driver is waiting for."""
    actor = Handle.create(name, restarts=False, retries=False)
    for turn in itertools.count():
        if STOPPING.is_set() or not client.get([actor.run(_take_long, f"{name}/call{turn}")]):
            return


def large_reads(name: str, _rng: Random) -> None:
    """Reads a large value again and again, so that on a slow link the news of a loss has something to queue behind."""
    objects = client.submit([name], _LARGE_READ_BYTES)
    # It keeps to one value through errors too. `Rereads` holds each that is lost, and hundreds would fill the disks.
    for _ in range(30):
        client.get(objects)
        if STOPPING.wait(1):
            return


def _take_long() -> None:
    recorder.note("long_call")
    time.sleep(_LONG_CALL_S)


@treadle.remote(num_cpus=0, max_restarts=-1, max_concurrency=4)
class _Keeper:
    """Keeps refs that were never returned to anyone, so that they have no heir until their owner hands them over."""

    def __init__(self) -> None:
        self._objects: dict[str, list[Named]] = {}

    def keep(self, name: str, objects: list[Named]) -> None:
        self._objects[name] = objects

    def read(self, name: str) -> None:
        read_each(self._objects.pop(name, []))


def _await(call: Any) -> None:
    with contextlib.suppress(treadle.exceptions.RayError):
        treadle.get(call, timeout=_CARRY_S)


def _saved_puts(name: str) -> list[Named]:
    recorder.note("lending")
    mine = f"{name}/{recorder.unique()}"
    puts = client.put(f"{mine}/small", SMALL) + client.put(f"{mine}/stored", STORED)
    return puts and client.wait(puts, len(puts))


def _pass_on(name: str, keeper: Any, key: str) -> None:
    _await(keeper.keep.remote(key, _saved_puts(name)))


def _pass_on_and_idle(name: str, keeper: Any, key: str) -> None:
    _pass_on(name, keeper, key)
    recorder.note("idle")


def _passed_on_by_a_task(keeper: Any, name: str) -> Callable[[], None]:
    client.get([remotes.spawn(_pass_on, f"{name}/task", keeper, name)])
    return lambda: _await(keeper.read.remote(name))


def _passed_on_by_an_actor(keeper: Any, is_dropped: bool, name: str) -> Callable[[], None]:
    owner = Handle.create(f"{name}/actor", restarts=False, retries=False)
    client.get([owner.run(_pass_on, f"{name}/call", name, keeper, name)])
    if is_dropped:
        recorder.note("released", actor=owner.name)
    return partial(_read_while_holding, keeper, name, None if is_dropped else owner)


def _read_while_holding(keeper: Any, name: str, _owner: Handle | None) -> None:
    _await(keeper.read.remote(name))


def _kept_by_the_driver(save: Callable[[str], list[Named]], name: str) -> Callable[[], None]:
    with contextlib.suppress(treadle.exceptions.RayError):
        return partial(read_each, save(name))
    return lambda: None


@treadle.remote(scheduling_strategy="SPREAD")
def _raise_with_refs(name: str, given: list[Named]) -> None:
    raise PlannedError(given + _saved_puts(name))


def _raised(name: str) -> list[Named]:
    """Returns the refs in a task's exception: one that the driver gave to the task, and two that the task put."""
    try:
        treadle.get(_raise_with_refs.remote(name, client.put(f"{name}/given", STORED)), timeout=_CARRY_S)
    except PlannedError as error:
        return list(error.args[0])
    return []


@treadle.remote(num_returns=2, scheduling_strategy="SPREAD")
def _return_results(name: str) -> Any:
    recorder.note("started", names=[name])
    mine = f"{name}/{recorder.unique()}"
    results = [client.submit([f"{mine}/{index}"], STORED, copies=1)[0] for index in range(6)]
    return client.make([name], SMALL, "")[0], client.wait(results, len(results))


def _returned_results(name: str) -> list[Named]:
    """Returns results with one copy of tasks that another task submitted. Their heir must compute them again."""
    recorder.note("declare", names=[name], pure=True)
    receipt, results = _return_results.remote(name)
    return remotes.open_loans([Named(name, receipt)], [results])


@treadle.remote(copies=1, scheduling_strategy="SPREAD")
def _generate(names: list[str]) -> Iterator[Any]:
    for name in names:
        yield client.make([name], STORED, "")[0]


def _only_copies(name: str) -> list[Named]:
    """Returns a generator's items and the result of a task with a large argument, which must be computed again."""
    objects = client.submit([f"{name}/padded"], STORED, copies=1, padding=_LARGE_ARGUMENT_BYTES)
    names = [f"{name}/item{index}" for index in range(2)]
    recorder.note("declare", names=names, pure=True, streamed=True, copies=1)
    objects += client.items_of(_generate.remote(names), names, after_a_rest)
    client.wait(objects, len(objects))
    return objects
