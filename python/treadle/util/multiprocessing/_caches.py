"""Carries what a function under `functools.lru_cache` has returned, since calling it again may give something else.

Such a function does not show its entries, except to the garbage collector, and takes new ones only by being called.
"""

from __future__ import annotations

import functools
import gc
import operator
import sys
from collections.abc import Iterator
from typing import Any

CACHED: Any = type(functools.cache(abs))
# A call's arguments, its keyword arguments and its result.
Entry = tuple[tuple[Any, ...], dict[str, Any], Any]

_OWN_ATTRIBUTES = frozenset({*functools.WRAPPER_ASSIGNMENTS, "__wrapped__", "cache_parameters"})
_unfilled: list[tuple[Any, list[Entry]]] = []
_answers: list[Any] = []


def is_importable(cached: Any) -> bool:
    try:
        found = operator.attrgetter(cached.__qualname__)(sys.modules.get(cached.__module__))
    except AttributeError:
        return False
    return found is cached and cached.__module__ != "__main__"


def entries_of(cached: Any) -> Iterator[Entry]:
    """Yields the least recently used first."""
    is_typed = cached.cache_parameters()["typed"]
    for key, result in _results(cached):
        parts = key if type(key) is tuple else (key,)
        # A key has the arguments, a mark and the keywords with their values if any, and perhaps all the types.
        if (mark := next((at for at, it in enumerate(parts) if it is _KEYWORDS), None)) is None:
            yield parts[: len(parts) // 2] if is_typed else parts, {}, result
        else:
            count = (len(parts) - 2 * mark - 1) // 3 if is_typed else (len(parts) - mark - 1) // 2
            named = parts[mark + 1 :][: 2 * count]
            yield parts[:mark], dict(zip(named[::2], named[1::2], strict=True)), result


def _results(cached: Any) -> list[tuple[Any, Any]]:
    attributes, held = vars(cached), gc.get_referents(cached)
    table = [it for it in held if type(it) is dict and it is not attributes][-1].copy()
    if cached.cache_parameters()["maxsize"] is None:
        return list(table.items())
    keys, rest = set(map(id, table)), iter(held)
    return [(it, next(rest)) for it in rest if id(it) in keys]  # A bounded cache shows each key before its result.


def _mark_of_keywords() -> object:
    (probe := functools.cache(lambda name: name))(name=0)
    return _results(probe)[0][0][0]


_KEYWORDS = _mark_of_keywords()


def reduce(cached: Any, function: object, entries: list[Entry]) -> Any:
    """Takes what is unpickled as the function that `cached` wraps."""
    attributes = {name: it for name, it in vars(cached).items() if name not in _OWN_ATTRIBUTES}
    return _make, (function, cached.cache_parameters(), bool(entries)), (attributes, entries), None, None, _set_state


def _make(function: Any, parameters: dict[str, Any], has_entries: bool) -> Any:
    def answer(*arguments: object, **keywords: object) -> object:
        return _answers.pop() if _answers and _answers[0] is cached else function(*arguments, **keywords)

    cached = functools.lru_cache(**parameters)(answer if has_entries else function)
    return functools.update_wrapper(cached, function)


def _set_state(cached: Any, state: tuple[dict[str, Any], list[Entry]]) -> None:
    vars(cached).update(state[0])
    _unfilled.append((cached, state[1]))


def fill() -> None:
    """Call this after unpickling, because only whole arguments can be hashed."""
    while _unfilled:
        cached, entries = _unfilled.pop()
        for arguments, keywords, result in entries:
            _answers[:] = cached, result
            try:
                cached(*arguments, **keywords)
            finally:
                _answers.clear()
