"""Treadle's API, with every request and answer written down. Objects go by names that the history can follow."""

import contextlib
import random
import time
import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import treadle
from check import journal

SMALL, STORED, LARGE = 200, 200_000, 3_000_000
# Far past any promised bound. It only frees the thread for more work.
_PATIENCE_S = 150


class PlannedError(Exception):
    """What a task raises when it is told to fail."""


@dataclass(frozen=True)
class Named:
    name: str
    ref: Any


def digest(value: Any) -> str:
    return f"{len(value)}:{zlib.crc32(value):08x}"


def make(names: Sequence[str], size: int, salt: str) -> list[bytes]:
    """Values that differ for each name and salt."""
    blobs = [random.Random(name + salt).randbytes(size) for name in names]
    journal.note("made", digests=dict(zip(names, map(digest, blobs), strict=True)))
    return blobs


@treadle.remote
def _produce(
    names: list[str], size: int, pure: bool, fails: bool, delay: float, given: list[str], *inputs: Any, ballast: bytes
) -> Any:
    seen = dict(zip(given, map(digest, inputs), strict=True))
    journal.note("started", names=names, digests=seen)
    time.sleep(delay)
    if fails:
        raise PlannedError(names[0])
    values = make(names, size, "".join(seen.values()) if pure else journal.unique())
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
    ballast: int = 0,
) -> list[Named]:
    """One task, with a result for each name. Unless it is `pure`, each run of it gives other bytes."""
    given = [each.name for each in inputs]
    journal.note("declare", names=names, inputs=given, pure=pure, fails=fails, copies=copies)
    options: dict[str, Any] = {"copies": 1} if copies == 1 else {}
    task: Any = _produce.options(num_returns=len(names), scheduling_strategy="SPREAD", **options)
    asked = time.time()
    try:
        refs = task.remote(
            names, size, pure, fails, delay, given, *(each.ref for each in inputs), ballast=bytes(ballast)
        )
    except treadle.exceptions.BackpressureError:
        journal.note("refused", names=names, start=asked)
        raise
    return list(map(Named, names, refs if len(names) > 1 else [refs]))


def put(name: str, size: int, copies: int = 2) -> list[Named]:
    """Empty if it failed."""
    journal.note("declare", names=[name], copies=copies)
    [value] = make([name], size, journal.unique())
    with _request("put", [Named(name, None)]):
        return [Named(name, treadle.put(value, copies=1) if copies == 1 else treadle.put(value))]
    return []


def get(objects: Sequence[Named]) -> bool:
    with _request("get", objects) as reply:
        values = treadle.get([each.ref for each in objects], timeout=_PATIENCE_S)
        reply["digests"] = {each.name: digest(value) for each, value in zip(objects, values, strict=True)}
    return "error" not in reply


def wait(objects: Sequence[Named], count: int) -> list[Named]:
    """Waits, and then asks again about what was ready, which must still be."""
    ready = _wait("wait", objects, count, _PATIENCE_S)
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
def _request(verb: str, objects: Sequence[Named], **fields: Any) -> Iterator[dict[str, Any]]:
    request = journal.unique()
    reply: dict[str, Any] = {}
    try:
        journal.ask(request, verb, [each.name for each in objects], **fields)
        yield reply
    except Exception as error:
        listed = getattr(error, "object_refs", ())
        reply["error"] = [kind.__name__ for kind in type(error).__mro__]
        reply["message"] = str(error)[-400:]
        reply["blamed"] = [
            each.name
            for each in objects
            if each.ref is not None and (each.ref in listed or each.ref.hex() in str(error))
        ]
    except BaseException as interruption:  # How a task's attempt is stopped when nobody wants it any more.
        reply["interrupted"] = type(interruption).__name__
        raise
    finally:
        journal.answer(request, **reply)
