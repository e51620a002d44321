"""Keeps a class as it is in the driver that defined it.

Cloudpickle recognises a class that comes back, and assigns all the members of the copy to it. Its methods would then
use a stale copy of their globals, and its attributes would lose whatever has changed since the class was sent.

A worker does take the members of the copy, because a task's arguments must not depend on which worker runs it.
`class_updates` then corrects those that the task's submitter has changed since.
"""

from __future__ import annotations

import functools
import weakref
from collections.abc import Callable
from types import MemberDescriptorType
from typing import Any

from cloudpickle import cloudpickle

from treadle import _native
from treadle._serialization.definitions import (
    actors_members,
    class_changes,
    class_hooks,
    class_updates,
    enums,
    missing_members,
    own_members,
)
from treadle._serialization.definitions.class_changes import STAMPS
from treadle._serialization.definitions.class_updates import unfilled
from treadle._serialization.repeatable import class_history
from treadle.exceptions import SerializationError

# The classes that this process has made from pickles, whoever read those.
_copies: weakref.WeakSet[type] = weakref.WeakSet()
# Those of them that have no members yet, but for what a hook that came by value has given them.
_hooked: weakref.WeakSet[type] = weakref.WeakSet()
# For each unfilled class, the lists around it that have been lent their later items, each with its own length.
_lent: weakref.WeakKeyDictionary[type, list[tuple[list[Any], int]]] = weakref.WeakKeyDictionary()
# The names of the subclasses that each had in the sender.
_descendants: weakref.WeakKeyDictionary[type, set[str]] = weakref.WeakKeyDictionary()
_look_up, _make_class = cloudpickle._lookup_class_or_track, cloudpickle._make_skeleton_class


@functools.wraps(_look_up)
def _note_and_look_up(class_id: str | None, skeleton: type) -> Any:
    _copies.add(skeleton)
    unfilled.add(skeleton)
    return _look_up(class_id, skeleton)


cloudpickle._lookup_class_or_track = _note_and_look_up


def _make_unless_known(make: Callable[..., type], *arguments: Any) -> type:
    """Cloudpickle makes an empty class before it looks for a known one, and `__init_subclass__` may register that."""
    *_, class_id, extra = arguments
    known: type | None = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.get(class_id)
    if known is not None:
        return known
    is_enum = make is not _make_class
    meta, bases = (extra or type(arguments[0][-1]), arguments[0]) if is_enum else (arguments[0], arguments[2])
    # A subclass is given all its members later, so what its making misses in its bases does no harm.
    with missing_members.without_places(it for base in bases for it in getattr(base, "__mro__", ())):
        return _make_new(make, arguments, meta, bases)


def _make_new(make: Callable[..., type], arguments: tuple[Any, ...], meta: type, bases: tuple[type, ...]) -> type:
    if not (hooked := class_hooks.with_hooks(meta, bases, _copies.__contains__)):
        return make(*arguments)
    ancestors = [it for base in bases for it in getattr(base, "__mro__", ()) if it in _descendants]
    is_news = any(arguments[1] not in _descendants[it] for it in ancestors)
    with class_hooks.undone([] if is_news else hooked, _copies.__contains__):
        try:
            made = make(*arguments)
        except Exception:  # A hook may need the keywords of the class statement, or members that are yet to come.
            with class_hooks.passed_over(hooked):
                made = make(*arguments)
    if make is _make_class:
        _hooked.add(made)
    return made


def _remove_strays(kind: type, members: dict[str, Any]) -> None:
    """A hook saw an empty class, and may have filled in what the original inherits or does without."""
    _hooked.discard(kind)
    for name, member in dict(vars(kind)).items():
        if name not in members and not name.startswith("__") and type(member) is not MemberDescriptorType:
            delattr(kind, name)


def _is_own(kind: type) -> bool:
    return kind not in _copies and not _is_worker()


def _is_worker() -> bool:
    return _native.is_connected() and _native.identity()["is_worker"]


@functools.wraps(_set_state := cloudpickle._class_setstate)
def _set_state_unless_own(kind: type, state: Any) -> Any:
    """A library such as Ray Data unpickles what workers have written without Treadle's unpickler."""
    missing_members.finish(kind)
    unfilled.discard(kind)
    for holder, length in _lent.pop(kind, ()):
        while len(holder) > length:  # It may be a `deque`, which has no slices.
            holder.pop()
    if _native.is_connected() and _is_own(kind):
        return kind
    members, extras = state
    with actors_members.copying(kind, members, extras.get(STAMPS, {})) as kept:
        return _set_state(kind, ({name: it for name, it in members.items() if name not in kept}, extras))


cloudpickle._class_setstate = _set_state_unless_own


def _set_state_of_copy(kind: type, state: Any) -> Any:
    if not _is_own(kind):
        members, extras = state
        if missing_members.REFUSAL in extras:
            raise SerializationError(extras[missing_members.REFUSAL])
        own_members.set_aside(kind)
        stamps = extras.get(STAMPS, {})
        if kind in _hooked:
            _remove_strays(kind, members)
        with class_updates.corrected(kind, members, stamps) if _is_worker() else class_changes.own_changes_kept(kind):
            cloudpickle._class_setstate(kind, state)
        _descendants.pop(kind, None)
        if class_hooks.DESCENDANTS in extras:
            _descendants[kind] = set(extras[class_hooks.DESCENDANTS].splitlines())
        if enums.GAINED in extras:
            enums.set_extras(kind, extras)
            members = members | {enums.GAINED: extras[enums.GAINED]}
        class_history.note_copy(kind, members | {STAMPS: stamps} if stamps else members)
    return kind


def fill_early(kind: type, state: tuple[dict[str, Any], dict[str, Any]]) -> None:
    """Gives a new copy the members that `early_members` has chosen. Any other class has all of its own."""
    if kind in unfilled:
        _set_state(kind, state)
        if enums.GAINED in state[1]:
            enums.set_extras(kind, state[1])


def hold_places(kind: type, places: dict[str, bool]) -> None:
    if kind in unfilled:
        missing_members.hold_places(kind, places)


def lend_items(holder: list[Any], loan: tuple[type, list[Any]]) -> None:
    """Completes a list until a class inside it has been read. The rest of the pickle then appends those items."""
    kind, items = loan
    if kind in unfilled:
        _lent.setdefault(kind, []).append((holder, len(holder)))
        holder += items[len(holder) :]


def with_descendants(kind: type, reduced: Any) -> Any:
    """Only the driver that defined a class has all of its subclasses, and has them whatever tasks have run."""
    return (
        missing_members.with_subclasses(kind, class_hooks.with_descendants(kind, reduced)) if _is_own(kind) else reduced
    )


def make_enum(*arguments: Any) -> type:
    return _make_unless_known(enums.make_enum, *arguments)


# What Treadle's unpickler calls in place of these functions of cloudpickle.
STAND_INS: dict[str, Callable[..., Any]] = {
    "_make_skeleton_class": functools.partial(_make_unless_known, cloudpickle._make_skeleton_class),
    "_make_skeleton_enum": functools.partial(_make_unless_known, cloudpickle._make_skeleton_enum),
    "_class_setstate": _set_state_of_copy,
}
