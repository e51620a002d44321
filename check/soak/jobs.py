"""The soak's jobs. Each is short, checks all its answers, and must be right even if a worker or a node is killed."""

import asyncio
import os
import time
import uuid
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

import numpy as np

import treadle

_WIDTH, _PIECE = 60, 2000
# The sizes range from just over what is sent inline in a message to a large part of a node's store.
_SIZES = (65 << 10, 120 << 10, 900 << 10, 5 << 20, 24 << 20)


def expect(holds: object, what: str) -> None:
    if not holds:
        raise AssertionError(f"Wrong answer: {what}")


def pattern(seed: int, size: int) -> Any:
    return np.arange(seed, seed + size // 8, dtype=np.int64)


def _remote(function: Any, **options: Any) -> Any:
    return treadle.remote(function).options(**options)


def _piece(seed: int, row: int, column: int) -> bytes:
    return f"{seed}.{row}.{column};".encode().ljust(20) * (_PIECE // 20)


def _split(seed: int, row: int) -> list[bytes]:
    return [_piece(seed, row, column) for column in range(_WIDTH)]


def _gather(seed: int, column: int, *pieces: bytes) -> bool:
    return list(pieces) == [_piece(seed, row, column) for row in range(_WIDTH)]


def shuffle(seed: int) -> None:
    split, gather = _remote(_split, num_returns=_WIDTH), _remote(_gather)
    columns = zip(*(split.remote(seed, row) for row in range(_WIDTH)), strict=True)
    expect(all(treadle.get([gather.remote(seed, index, *each) for index, each in enumerate(columns)])), "a piece")


def _add(left: int, right: int) -> int:
    return left + right


def tiny(seed: int) -> None:
    add = _remote(_add)
    hot = treadle.put(seed)
    sums = [add.remote(add.remote(hot, number), 1) for number in range(1500)]
    expect(len(list(treadle.as_completed(sums))) == len(sums), "the count of results")
    expect(treadle.get(sums) == list(range(seed + 1, seed + 1501)), "a sum")


def _echo(value: Any) -> Any:
    return value


def large(seed: int) -> None:
    """Checks large arrays only after their refs are dropped, and other values have passed through the same buffers."""
    echo = _remote(_echo, scheduling_strategy="SPREAD")
    sizes = [Random(seed).randint(size * 7 // 8, size) for size in _SIZES]
    held = treadle.get([echo.remote(treadle.put(pattern(seed, size))) for size in sizes])
    for size in sizes:
        sent = pattern(-seed, size).tobytes()
        expect(treadle.get(echo.remote(sent)) == sent, f"{size} bytes")
    for size, array in zip(sizes, held, strict=True):
        expect(np.array_equal(array, pattern(seed, size)), f"a held array of {size} bytes")


def _branch(depth: int, borrowed: list[Any]) -> int:
    if not depth:
        return int(treadle.get(borrowed[0])[0])
    return sum(treadle.get([_remote(_branch).remote(depth - 1, borrowed) for _ in range(2)]))


def nested(seed: int) -> None:
    expect(treadle.get(_remote(_branch).remote(3, [treadle.put(pattern(seed, 200_000))])) == 8 * seed, "a tree")


class CallCounter:
    def __init__(self) -> None:
        self._instance, self._calls = uuid.uuid4().hex, 0

    def count(self, value: Any) -> tuple[str, int, Any]:
        self._calls += 1
        return self._instance, self._calls, value

    def pid(self) -> int:
        return os.getpid()


class _Sleeper:
    async def nap(self, value: int) -> int:
        await asyncio.sleep(0.001)
        return value


def actors(seed: int) -> None:
    sturdy = {"max_restarts": -1, "max_task_retries": -1}
    counter, sleeper = (
        _remote(CallCounter, name=f"tally{seed}", **sturdy).remote(),
        _remote(_Sleeper, **sturdy).remote(),
    )
    named: Any = treadle.get_actor(f"tally{seed}")
    replies = treadle.get([named.count.remote(sleeper.nap.remote(number)) for number in range(300)])
    expect([value for *_, value in replies] == list(range(300)), "a reply")
    expect(len({reply[:2] for reply in replies}) == len(replies), "a count was given twice")
    treadle.kill(counter)  # The other actor ends when its handle is dropped.


def _items(seed: int) -> Iterator[Any]:
    yield from (pattern(seed + index, 8 << index % 16) for index in range(100))


def stream(seed: int) -> None:
    items = _remote(_items)
    for ref, item in zip(items.remote(seed), _items(seed), strict=True):
        expect(np.array_equal(treadle.get(ref), item), "an item")
    next(items.remote(seed))  # The rest is never read.


def _fail(seed: int) -> None:
    print("about to fail", seed)
    raise KeyError(seed)


def failures(seed: int) -> None:
    fail, echo = _remote(_fail), _remote(_echo)
    outcomes: list[tuple[Any, type[Exception]]] = [(echo.remote(fail.remote(seed)), KeyError) for _ in range(20)]
    outcomes.append((_remote(time.sleep, timeout=0.1).remote(600), treadle.exceptions.TaskTimeoutError))
    for ref in _remote(time.sleep).remote(600), _remote(_echo, resources={"what no node has": 1}).remote(seed):
        treadle.cancel(ref)
        outcomes.append((ref, treadle.exceptions.TaskCancelledError))
    for ref, kind in outcomes:
        expect(isinstance(ref.future().exception(), kind), f"no {kind.__name__}")


def wide(seed: int) -> None:
    """Runs tasks that need a whole node among tasks that need less."""
    adders = [_remote(_add, num_cpus=cpus) for cpus in (1, 2, 0.5)]
    sums = treadle.get([adders[number % 3].remote(seed, number) for number in range(150)])
    expect(sums == list(range(seed, seed + 150)), "a sum")


def leave_work_behind(seed: int) -> list[Any]:
    """Creates what an exiting driver leaves behind: objects, an actor, and running and waiting tasks."""
    asleep = _remote(time.sleep).remote(600)
    saved = [treadle.put(pattern(seed, 1 << 20)), _remote(pattern).remote(seed, 1 << 20)]
    counter = _remote(CallCounter).remote()
    treadle.wait(saved, num_returns=len(saved))
    return [counter, *saved, *(_remote(_echo).remote(asleep) for _ in range(50))]


JOBS: list[Callable[[int], None]] = [shuffle, tiny, large, nested, actors, stream, failures, wide]
