"""Tells what an actor has assigned to a class. That is its state, which no other process's members replace."""

from __future__ import annotations

import contextlib
import threading
import weakref
from collections.abc import Iterator

from treadle._serialization.class_changes import function_in, members_of

is_actor = False
# The address of each member as the actor was given it, with the member, so that no other object takes that address.
_given: weakref.WeakKeyDictionary[type, dict[str, tuple[int, object]]] = weakref.WeakKeyDictionary()
_ASSIGNED = 0, None
_lock = threading.RLock()


def assigned(kind: type) -> set[str]:
    with _lock:
        if not is_actor or (given := _given.get(kind)) is None:
            return set()
        present = {(name, id(it)) for name, it in members_of(kind).items()}
        return {name for name, _ in present ^ {(name, address) for name, (address, _) in given.items()}}


@contextlib.contextmanager
def replacing(kind: type) -> Iterator[set[str]]:
    """The block gives the class another process's members. It must leave out the names that it is given."""
    if not is_actor:
        yield set()
        return
    with _lock:
        yield (kept := assigned(kind))
        # A method is not held, since it may keep its class alive.
        given = {name: (id(it), None if function_in(it) else it) for name, it in members_of(kind).items()}
        _given[kind] = given | dict.fromkeys(kept, _ASSIGNED)
