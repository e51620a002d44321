"""Wraps Treadle's API so that every request and its answer are recorded in the history.

Each object has a name that the check chooses, so that the rules can follow it from process to process.
"""

import contextlib
import functools
import itertools
import random
import subprocess
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

import treadle
from check import recorder, tables
from check.clock import now

SMALL, STORED, LARGE = 200, 200_000, 3_000_000
# This is far beyond any promised limit. Its only purpose is to free the thread for more work.
_TIMEOUT_S = 150


class PlannedError(Exception):
    """What a task raises when it is told to fail."""


class _BytesWithRef(bytes):
    """A value that no rerun gives again, since the ref would be another."""

    ref: Any


@dataclass(frozen=True)
class Named:
    name: str
    ref: Any


# Each of these functions is called with every object that this process is told is lost.
LOSS_LISTENERS: list[Callable[[Named], None]] = []


def digest(value: Any) -> str:
    if not isinstance(value, bytes | np.ndarray):
        # The documents do not say how large a table is when it is stored, so none may count as a small value.
        value = tables.describe(value).encode().ljust(STORED)
    return f"{len(value)}:{zlib.crc32(value):08x}"


def host_of(node: Mapping[str, Any]) -> str:
    """Returns the name of a node's host. The check gives each node a resource called `host:NAME`."""
    return next(str(key).removeprefix("host:") for key in node["Resources"] if key.startswith("host:"))


def pinned(host: str | None) -> dict[str, Any]:
    """Returns the options that pin a task or an actor to a host, or none if no host is given."""
    return {"resources": {f"host:{host}": 0.01}} if host else {}


@functools.cache
def cpus_by_host() -> dict[str, float]:
    return {host_of(node): node["Resources"]["CPU"] for node in treadle.nodes() if node["Alive"]}


def make(names: Sequence[str], size: int, salt: str, *, array: bool = False) -> list[Any]:
    """Makes a value for each name, which depends on the name and the salt, and records its digest."""
    blobs = [random.Random(name + salt).randbytes(size) for name in names]
    recorder.note("made", digests=dict(zip(names, map(digest, blobs), strict=True)))
    return [np.frombuffer(blob, np.uint8).copy() for blob in blobs] if array else blobs


def compare(about: str, name: str, expected: Any, seen: Any) -> None:
    """Records an answer that is not an object's value, beside the only right one."""
    recorder.note("compared", about=about, name=name, expected=expected, seen=seen)


@contextlib.contextmanager
def attempting(name: str) -> Iterator[None]:
    """Records a timeout or an error of Treadle's that ends some work whose objects are not in the history."""
    start = now()
    try:
        yield
    except (treadle.exceptions.RayError, subprocess.TimeoutExpired) as error:
        recorder.note("gave_up", name=name, start=start, error=type(error).__name__, message=str(error)[-400:])


def look(held: Mapping[str, Any]) -> None:
    """Records the current digests of values that this process got earlier, to show that they have not changed."""
    writable = [name for name, value in held.items() if isinstance(value, np.ndarray) and value.flags.writeable]
    recorder.note("looked", digests={name: digest(value) for name, value in held.items()}, writable=writable)


def _timed(values: Iterable[Any], waits: list[tuple[float, float]]) -> Iterator[Any]:
    """Yields the values, and notes when each was asked for and when it came."""
    asked = now()
    for value in values:
        waits.append((asked, now()))
        yield value
        asked = now()


@treadle.remote
def _produce(plan: dict[str, Any], size: int, delay: float, *inputs: Any, rest: Any, padding: bytes) -> Any:
    names, start = plan["names"], now()
    waits: list[tuple[float, float]] = []
    seen = dict(zip(plan["inputs"], map(digest, itertools.chain(inputs, _timed(rest, waits))), strict=True))
    recorder.note("started", names=names, digests=seen)
    time.sleep(delay)
    if plan["fails"]:
        raise PlannedError(names[0])
    values = make(names, size, "".join(seen.values()) if plan["pure"] else recorder.unique(), array=plan["array"])
    if plan["holds_ref"]:
        values[0] = _BytesWithRef(values[0])
        values[0].ref = treadle.put(0)
    node = treadle.get_runtime_context().get_node_id()
    recorder.note("ran", name=names[0], start=start, cpus=plan["cpus"], node=node, waits=waits)
    return values if len(names) > 1 else values[0]


def submit(
    names: list[str],
    size: int,
    inputs: Sequence[Named] = (),
    *,
    pure: bool = True,
    fails: bool = False,
    delay: float = 0.0,
    copies: int = 2,
    padding: int = 0,
    array: bool = False,
    cpus: float = 1,
    once: bool = False,
    timeout: float | None = None,
    host: str | None = None,
    streams: bool = False,
    may_be_cut: bool = False,
    holds_ref: bool = False,
) -> list[Named]:
    """Submits one task with a result for each name. Unless the task is `pure`, each run gives different bytes.

    A task `may_be_cut` if its owner's lineage outgrows its budget. Its results must then have a further copy.
    So must one that `holds_ref`, which its task makes.
    """
    given = [each.name for each in inputs]
    plan = {"names": names, "inputs": given, "pure": pure, "fails": fails, "array": array, "cpus": cpus}
    plan["holds_ref"] = holds_ref
    recorder.note("declare", **plan, copies=copies + may_be_cut, once=once, timeout=timeout, may_be_cut=may_be_cut)
    options: dict[str, Any] = {"copies": 1} if copies == 1 else {}
    options |= ({"max_retries": 0} if once else {}) | ({"timeout": timeout} if timeout else {}) | pinned(host)
    task: Any = _produce.options(num_returns=len(names), num_cpus=cpus, scheduling_strategy="SPREAD", **options)
    asked = now()
    try:
        arguments = [each.ref for each in inputs]
        arguments, rest = ([], treadle.stream(arguments)) if streams else (arguments, ())
        refs = task.remote(plan, size, delay, *arguments, rest=rest, padding=bytes(padding))
    except treadle.exceptions.BackpressureError:
        recorder.note("refused", names=names, start=asked)
        raise
    if now() - asked > 1:
        recorder.note("blocked", start=asked)
    return list(map(Named, names, refs if len(names) > 1 else [refs]))


def cancel(target: Named) -> None:
    recorder.note("cancelled", name=target.name)
    treadle.cancel(target.ref)


@treadle.remote
def _generate(names: list[str], size: int) -> Iterator[Any]:
    for name in names:
        time.sleep(0.1)
        yield make([name], size, "")[0]


def stream(names: list[str], size: int, keep_trying: Callable[[], bool]) -> None:
    """Reads a generator. Each item is recorded under the expected name, so a skip or a repeat shows as wrong bytes."""
    recorder.note("declare", names=names, pure=True, streamed=True)
    items: Any = _generate.options(scheduling_strategy="SPREAD").remote(names, size)
    all(get([item]) for item in items_of(items, names, keep_trying))


def items_of(items: Any, names: Sequence[str], keep_trying: Callable[[], bool]) -> Iterator[Named]:
    for name in names:
        # A lost error from the generator itself is not final, so the same item is asked for until it comes.
        while not (item := _next(items, name)):
            if not keep_trying():
                return
        yield item[0]


def _next(items: Any, name: str) -> list[Named]:
    with _request("next", [Named(name, None)]):
        return [Named(name, next(items))]
    return []


def put(name: str, size: int, copies: int = 2, *, array: bool = False) -> list[Named]:
    """Puts a new value, and returns a list with its ref. The list is empty if the put failed."""
    recorder.note("declare", names=[name], copies=copies)
    [value] = make([name], size, recorder.unique(), array=array)
    with _request("put", [Named(name, None)]):
        return [Named(name, treadle.put(value, copies=1) if copies == 1 else treadle.put(value))]
    return []


def get(objects: Sequence[Named], *, raises: bool = False, **fields: Any) -> dict[str, Any]:
    """Returns the values by name. On an error it returns nothing, unless `raises` is set.

    The `fields` are recorded in the history with the request.
    """
    with _request("get", objects, raises=raises, **fields) as reply:
        values = treadle.get([each.ref for each in objects], timeout=_TIMEOUT_S)
        named = {each.name: value for each, value in zip(objects, values, strict=True)}
        reply["digests"] = {name: digest(value) for name, value in named.items()}
        return named
    return {}


def error_of(target: Named) -> list[str]:
    """Gets the object, and returns the names of the error's class and its bases. The list is empty on success."""
    with _request("get", [target]) as reply:
        reply["digests"] = {target.name: digest(treadle.get(target.ref, timeout=_TIMEOUT_S))}
    return list(reply.get("error", []))


def wait(objects: Sequence[Named], count: int) -> list[Named]:
    """Waits for `count` objects, and then polls those that were ready, which must still be ready."""
    ready = _wait("wait", objects, count, _TIMEOUT_S)
    poll(ready)
    return ready


def poll(objects: Sequence[Named]) -> None:
    if objects:
        _wait("poll", objects, len(objects), 0)


def _wait(verb: str, objects: Sequence[Named], count: int, timeout: float) -> list[Named]:
    with _request(verb, objects, count=count) as reply:
        refs, _ = treadle.wait([each.ref for each in objects], num_returns=count, timeout=timeout)
        ready = [each for each in objects if each.ref in refs]
        reply["ready"] = [each.name for each in ready]
        return ready
    return []


@contextlib.contextmanager
def _request(verb: str, objects: Sequence[Named], *, raises: bool = False, **fields: Any) -> Iterator[dict[str, Any]]:
    request = recorder.unique()
    reply: dict[str, Any] = {}
    try:
        recorder.ask(request, verb, [each.name for each in objects], **fields)
        yield reply
    except Exception as error:
        listed = getattr(error, "object_refs", ())
        reply["error"] = [kind.__name__ for kind in type(error).__mro__]
        reply["is_final"] = getattr(error, "is_final", None)
        reply["message"] = str(error)[-400:]
        reply["blamed"] = [
            each.name
            for each in objects
            if each.ref is not None and (each.ref in listed or each.ref.hex() in str(error))
        ]
        if isinstance(error, treadle.exceptions.ObjectLostError):
            _tell_listeners([each for each in objects if each.name in reply["blamed"]] or objects)
        if raises:
            raise
    except BaseException as interruption:  # The runtime stops an attempt that is no longer wanted in this way.
        reply["interrupted"] = type(interruption).__name__
        raise
    finally:
        recorder.answer(request, **reply)


def _tell_listeners(lost: Sequence[Named]) -> None:
    for listener in LOSS_LISTENERS:
        for each in lost:
            if each.ref is not None:
                listener(each)
