"""Finds the functions that a copy of the script's state could keep from setting up a library.

A *record* is a variable or a cache that a function both consults and changes, where that function may also set up a
library. Once the driver has changed a record, a process would have the record without the set-up, so using the
function raises there.
"""

from __future__ import annotations

import functools
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Set
from itertools import takewhile
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from treadle._serialization.values import attributes
from treadle.util.multiprocessing._caches import CACHED, entries_of
from treadle.util.multiprocessing._fingerprints import digest_of
from treadle.util.multiprocessing._routines import ABSENT, Calls, Routine, Use, routines_of


class Record(NamedTuple):
    function: str
    name: str
    libraries: tuple[str, ...]
    digest: bytes

    @property
    def state(self) -> tuple[str, str, bytes]:
        return self.function, self.name, self.digest

    def objection(self) -> str:
        libraries = ", ".join(map(repr, self.libraries))
        return (
            f"The driver has changed {self.name}, so {self.function}() may skip a set-up of {libraries} that a pool's "
            f"process lacks. Reset {self.name} before Pool(), so that each process runs the set-up. If there is none, "
            f"or the initializer makes it, list {libraries} in the pool's fresh_imports."
        )


class Records:
    def __init__(
        self,
        literals: dict[str, Any],
        fresh: Iterable[str],
        driving: list[Routine],
        initializer: Iterable[Routine],
        is_imported: Callable[[object], bool],
    ) -> None:
        """`literals` has the globals' first values, where the source shows them. `driving` is the script's own code."""
        self._literals, self._fresh, self._driving, self._is_imported = literals, set(fresh), driving, is_imported
        # A process never sees the driver's value of a global that the initializer assigns before all else.
        firsts = (takewhile(lambda use: use.is_binding, it.uses) for it in initializer)
        self._reset = {use.path for uses in firsts for use in uses if use.constant is not ABSENT}
        self.forget()

    def forget(self) -> None:
        self._calls, self._known = Calls(), dict[object, list[Record]]()

    def of(self, values: Iterable[Any]) -> list[Record]:
        """Returns the changed records to which the functions and classes among these values lead."""
        definitions = (it for it in values if type(it) in (FunctionType, CACHED) or issubclass(type(it), type))
        reached = self._calls.reached((routine for it in definitions for routine in routines_of(it)), self._is_copied)
        self._known.update((it.key, list(self._of(it))) for it in reached if it.key not in self._known)
        return [*dict.fromkeys(record for it in reached for record in self._known[it.key])]

    def _is_copied(self, routine: Routine) -> bool:
        return _is_scripts(routine) or (bool(routine.bound) and not self._is_imported(routine.origin))

    def _of(self, routine: Routine) -> Iterator[Record]:
        if found := dict(self._changed(routine)):
            libraries = self._calls.libraries_of([routine]) - self._fresh
            for name, value in found.items() if libraries else ():
                yield Record(routine.code.co_qualname, name, tuple(sorted(libraries)), digest_of(value))

    def _changed(self, routine: Routine) -> Iterator[tuple[str, Any]]:
        if type(cache := routine.cache) is CACHED and cache.cache_info().currsize:
            yield f"the cache of {routine.code.co_qualname}", [*entries_of(cache)]
        elif type(cache) is functools.cached_property:
            held = attributes.of(routine.value_of(routine.code.co_varnames[:1])).get(cache.attrname or "", cache)
            if held is not cache:
                yield routine.code.co_qualname, held
        # A helper decides for its caller if its answer is tested, or if it calls what it is given.
        tested = [it for it in routine.uses if it.is_tested]
        helpers = [*routine.callees(tested), *filter(_calls_an_argument, self._calls.callees_of(routine))]
        deciders = [it for it in (routine, *helpers) if it is not routine or it.has_branch]
        consulted = {_key(it, use) for it in deciders for use in it.uses if not use.is_change}
        writers = self._calls.reached([routine], self._is_copied) if deciders else []
        changes = [(it, use) for it in writers for use in it.uses if use.is_change and _key(it, use) in consulted]
        changes += [(routine, use) for use in tested if _is_changed_by_helper(routine, use, helpers)]
        changes += [(routine, use) for use in tested if self._is_set_up_elsewhere(routine, use, writers)]
        for writer, use in changes:
            assigned = [it.constant for each, it in changes if it.path == use.path]
            if (_is_scripts(writer) or use.path[0] in writer.bound) and not self._is_fresh(writer, use.path, assigned):
                yield ".".join(use.path), _state_of(writer.value_of(use.path))

    def _is_set_up_elsewhere(self, routine: Routine, use: Use, reached: list[Routine]) -> bool:
        """Whether the code that changes this global has a statement in common with the function that tests it."""
        if use.path[0] not in self._literals or self._is_fresh(routine, use.path[:1], []):
            return False
        own = {it.path for each in reached for it in each.uses if self._calls.is_setting(each, it)}
        writers = (it for it in self._driving if any(u.is_change and u.path[0] == use.path[0] for u in it.uses))
        return any(it.path in own and (it.is_statement or it.is_change) for writer in writers for it in writer.uses)

    def _is_fresh(self, routine: Routine, path: tuple[str, ...], assigned: list[object]) -> bool:
        value = _state_of(routine.value_of(path))
        if value is ABSENT or path in self._reset or type(routine.value_of(path[:1])) is ModuleType:
            return True
        if len(path) == 1 and path[0] in self._literals and path[0] not in routine.bound:
            return digest_of(value) == digest_of(self._literals[path[0]])
        if any(type(it) is type(value) and it == value for it in assigned):
            return value is None
        if all(it is not ABSENT for it in assigned):
            return True
        return value is None or (type(value) in (bool, int, float) and not value) or _is_empty(value)


def _key(routine: Routine, use: Use) -> object:
    """Says which variable this is, in whichever function it is used."""
    if (name := use.path[0]) in routine.bound:
        return name, id(routine.bound[name])
    return (name, id(routine.code)) if name in routine.locals else name


def _calls_an_argument(routine: Routine) -> bool:
    given = {*routine.code.co_varnames[: routine.code.co_argcount + routine.code.co_kwonlyargcount]} - {*routine.bound}
    return routine.has_branch and any(it.is_called and len(it.path) == 1 and it.path[0] in given for it in routine.uses)


def _is_changed_by_helper(routine: Routine, use: Use, helpers: list[Routine]) -> bool:
    """Whether this is a container, and a helper changes an argument, which that may be."""
    changed = (it.path[0] in helper.locals for helper in helpers for it in helper.uses if it.is_change)
    return type(routine.value_of(use.path)) in (list, set, dict) and any(changed)


def _is_scripts(routine: Routine) -> bool:
    return routine.namespace.get("__name__") == "__main__"


def _state_of(value: Any) -> Any:
    """What a function keeps on itself, as through `setattr`, is its state."""
    return vars(value) if type(value) is FunctionType else value


def _is_empty(value: Any) -> bool:
    if type(value) is threading.Event:
        return not value.is_set()
    return issubclass(type(value), str | bytes | Mapping | Sequence | Set) and len(value) == 0
