"""The tasks and actors that are themselves clients: they borrow objects, lend them, submit tasks and call actors."""

import contextlib
import time
from collections.abc import Sequence
from typing import Any

import treadle
from check import client, recorder
from check.client import SMALL, STORED, Named


def spawn(body: Any, name: str, *arguments: Any, **options: Any) -> Named:
    """Runs `body` in a task, with a new name and `arguments`. The task's result does not depend on what `body` saw."""
    recorder.note("declare", names=[name], pure=True)
    return Named(name, _run.options(scheduling_strategy="SPREAD", **options).remote(name, body, arguments))


@treadle.remote
def _run(name: str, body: Any, arguments: Sequence[Any]) -> Any:
    recorder.note("started", names=[name])
    body(f"{name}/{recorder.unique()}", *arguments)
    return client.make([name], SMALL, "")[0]


def borrow(name: str, objects: list[Named], hops: int) -> None:
    """Passes borrowed objects on to `hops` further tasks, and then reads them."""
    further = [spawn(borrow, name, objects, hops - 1)] if hops else []
    client.wait(objects, 1)
    client.get(objects)
    if further:
        client.get(further)


def hold(name: str, objects: list[Named], seconds: float) -> None:
    """Keeps borrowed refs for `seconds` before it first reads them."""
    time.sleep(seconds)
    client.get(objects)


def nest(name: str, depth: int) -> None:
    leaves = client.submit([f"{name}/a", f"{name}/b"], STORED)
    client.get([*leaves, spawn(nest, name, depth - 1)] if depth else leaves)


def depend(name: str, objects: list[Named], actor: "Handle | None") -> Named:
    """Submits a task that reads `objects`, calls `actor` and catches no error. No lost error may cost its one retry."""
    needs = [each.name for each in objects]
    recorder.note("declare", names=[name], pure=True, retries=1, needs=needs, calls=actor and actor.name)
    task = _depend.options(scheduling_strategy="SPREAD")
    return Named(name, task.remote(name, objects, actor and (actor.name, actor.actor)))


@treadle.remote(max_retries=1)
def _depend(name: str, objects: list[Named], actor: tuple[str, Any] | None) -> Any:
    recorder.note("started", names=[name])
    time.sleep(0.3)
    client.get(objects, raises=True)
    if actor:
        client.get([Handle(*actor, f"{name}/{recorder.unique()}").count(SMALL)], raises=True)
    return client.make([name], SMALL, "")[0]


def run_for_ever(name: str) -> Named:
    """Submits a task with one retry that ends only when it is cancelled, so that each drain has to move it."""
    recorder.note("declare", names=[name], pure=True, retries=1)
    return Named(name, _run_for_ever.options(scheduling_strategy="SPREAD").remote(name))


@treadle.remote(max_retries=1, num_cpus=0)
def _run_for_ever(name: str) -> None:
    recorder.note("started", names=[name], endless=True)
    while True:
        time.sleep(0.1)


def puts_of_a_task(name: str, depth: int) -> list[Named]:
    """Returns objects that a task put and returned through `depth` other tasks, or an empty list on failure."""
    recorder.note("declare", names=[name], pure=True)
    receipt, puts = _put_and_return.options(scheduling_strategy="SPREAD").remote(name, depth)
    return open_loans([Named(name, receipt)], [puts])


@treadle.remote(num_returns=2)
def _put_and_return(name: str, depth: int) -> Any:
    recorder.note("started", names=[name])
    mine = f"{name}/{recorder.unique()}"
    if depth:
        puts = puts_of_a_task(mine, depth - 1)
    else:
        recorder.note("lending")
        puts = client.put(f"{mine}/small", SMALL) + client.put(f"{mine}/stored", STORED)
        puts = puts and client.wait(puts, len(puts))
    return client.make([name], SMALL, "")[0], puts


class Handle:
    """A handle to an actor, with the count of this caller's calls to it."""

    def __init__(self, name: str, actor: Any, caller: str) -> None:
        self.name, self.actor, self._caller, self._calls = name, actor, caller, 0

    @classmethod
    def create(cls, name: str, *, restarts: bool, retries: bool, host: str | None = None, delay: float = 0) -> "Handle":
        """Creates an actor whose constructor takes `delay` seconds."""
        recorder.note("actor", actor=name, restarts=restarts, retries=retries)
        options = {"max_restarts": -restarts, "max_task_retries": -retries, "scheduling_strategy": "SPREAD"}
        actor: Any = treadle.remote(_Counter)
        return cls(name, actor.options(**options, **client.pinned(host)).remote(name, delay), name)

    def count(self, size: int, inputs: Sequence[Named] = ()) -> Named:
        self._calls += 1
        name, given = f"{self._caller}/call{self._calls}", [each.name for each in inputs]
        recorder.note("declare", names=[name], actor=self.name, inputs=given)
        refs = (each.ref for each in inputs)
        return Named(name, self.actor.count.remote(name, self._caller, self._calls, size, given, *refs))

    def keep(self, name: str, given: str, value: Any) -> Named:
        """Has the actor keep `value`, which is the object called `given` or a ref to that object."""
        recorder.note("declare", names=[name], actor=self.name, inputs=[given])
        return Named(name, self.actor.keep.remote(name, given, value))

    def run(self, body: Any, name: str, *arguments: Any) -> Named:
        """Has the actor run `body(*arguments)`."""
        recorder.note("declare", names=[name], actor=self.name)
        return Named(name, self.actor.run.remote(name, body, arguments))

    def lend(self, name: str) -> list[Named]:
        """Returns objects that the actor owns, one of them still pending. The list is empty if the call failed."""
        recorder.note("declare", names=[name], actor=self.name)
        receipt, loan = self.actor.lend.options(num_returns=2).remote(name)
        return open_loans([Named(name, receipt)], [loan])


def collect(name: str, lenders: Sequence[Handle], size: int) -> list[Named]:
    """Returns one object from each actor, which that actor put and owns. The list is empty if a call failed."""
    names = [f"{name}/{index}" for index in range(len(lenders))]
    receipts, loans = [], []
    for each, lender in zip(names, lenders, strict=True):
        recorder.note("declare", names=[each], actor=lender.name)
        receipt, loan = lender.actor.offer.options(num_returns=2).remote(each, size, exposed=lender is lenders[0])
        receipts.append(Named(each, receipt))
        loans.append(loan)
    return open_loans(receipts, loans)


def open_loans(receipts: list[Named], loans: list[Any]) -> list[Named]:
    """Returns the objects in `loans`. Only the receipts are recorded, since a list of refs has no digest."""
    if not client.get(receipts):
        return []
    with contextlib.suppress(treadle.exceptions.RayError):
        objects = [each for loan in treadle.get(loans, timeout=30) for each in loan]
        recorder.note("received", names=[each.name for each in objects])
        return objects
    return []


def call(name: str, actor_name: str, actor: Any) -> None:
    """Calls an actor through a borrowed handle, as a second caller."""
    handle = Handle(actor_name, actor, name)
    for reply in [handle.count(SMALL) for _ in range(4)]:
        client.get([reply])


class _Counter:
    def __init__(self, name: str, delay: float) -> None:
        self._identity = {"actor": name, "instance": recorder.unique()}
        self._count = 0
        self._kept: dict[str, Any] = {}
        recorder.note("born", **self._identity)
        time.sleep(delay)

    def count(self, name: str, caller: str, number: int, size: int, given: list[str], *inputs: Any) -> Any:
        """The reply depends on the instance and on its count, so no two runs of a call give the same one."""
        self._count += 1
        recorder.note("called", name=name, caller=caller, number=number, **self._identity)
        recorder.note("started", names=[name], digests=dict(zip(given, map(client.digest, inputs), strict=True)))
        return client.make([name], size, f"{self._identity}{self._count}")[0]

    def keep(self, name: str, given: str, value: Any) -> Any:
        """Keeps an argument, and records the digests of all the values that the actor has kept."""
        recorder.note("started", names=[name], digests={given: client.digest(value)})
        self._kept[given] = value
        client.look(self._kept)
        return client.make([name], SMALL, "")[0]

    def run(self, name: str, body: Any, arguments: Sequence[Any]) -> Any:
        body(*arguments)
        return client.make([name], SMALL, "")[0]

    def lend(self, name: str) -> tuple[Any, list[Named]]:
        recorder.note("lending")
        mine = f"{name}/{recorder.unique()}"
        loan = client.put(f"{mine}/small", SMALL) + client.put(f"{mine}/stored", STORED)
        loan += client.submit([f"{mine}/slow"], STORED, delay=1.0)
        return client.make([name], SMALL, mine)[0], loan

    def offer(self, name: str, size: int, *, exposed: bool) -> tuple[Any, list[Named]]:
        """Puts an object and returns its ref.

        Only one of the many owners is `exposed` to the faults that target an owner, or those faults would hit no other
        workload.
        """
        if exposed:
            recorder.note("lending")
        mine = f"{name}/{recorder.unique()}"
        loan = client.put(mine, size)
        return client.make([name], SMALL, mine)[0], loan
