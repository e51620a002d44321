"""Gives a worker's classes the members that the running task's submitter had changed, whichever copies it reads."""

from __future__ import annotations

import contextlib
import marshal
import weakref
from collections.abc import Iterator
from typing import Any

from cloudpickle import cloudpickle

from treadle import _native
from treadle._native import ObjectRef
from treadle._serialization.definitions import actors_members, class_changes, running_calls
from treadle._serialization.definitions.class_changes import ABSENT, STAMPS, Change, Table, stamps

AS_SENT = "the members as they were sent"
"""Their key in a function's copy of a class, if that also keeps what tasks have assigned."""
# The stamps of a member that is as it was before any change, and of one that must be set again before it is used.
_UNCHANGED, _UNKNOWN = 0, -1

_table: Table = {}
_encoded = b""
_is_loading_function = False
has_changes = False
"""Until some class has been changed, no task needs `prepare`."""
unfilled: weakref.WeakSet[type] = weakref.WeakSet()
"""The copies whose first pickle has not been read to the end."""


@contextlib.contextmanager
def loading_function() -> Iterator[None]:
    global _is_loading_function
    _is_loading_function = True
    try:
        yield
    finally:
        _is_loading_function = False


def describe(of_call: Table | None) -> tuple[bytes, list[ObjectRef[Any]]]:
    """Returns the table of what this process submits, and the refs that its tasks must keep alive."""
    own, received = class_changes.table(), _table if of_call is None else of_call
    table = {key: received.get(key, {}) | own.get(key, {}) for key in (*received, *own)}
    refs = [it.content for changes in table.values() for it in changes.values() if type(it.content) is ObjectRef]

    def plain(change: Change) -> tuple[Any, ...]:
        is_ref = type(change.content) is ObjectRef
        return tuple(change._replace(content=_native.name_of_ref(change.content)) if is_ref else change)

    encoded = {key: {name: plain(it) for name, it in changes.items()} for key, changes in table.items() if changes}
    return marshal.dumps(encoded) if encoded else b"", refs


def enter(encoded: bytes, *, is_actor: bool) -> None:
    """Takes the table of a task that is about to start. An actor's classes are its state, and never go back."""
    global _table, _encoded
    actors_members.is_actor = is_actor
    if encoded == _encoded:
        return
    table: Table = {key: dict(changes) for key, changes in _table.items()} if is_actor else {}
    for key, changes in marshal.loads(encoded).items() if encoded else ():
        for name, (stamp, form, content, assigned) in changes.items():
            if name not in table.setdefault(key, {}) or stamp > table[key][name].stamp:
                is_ref = form in ("stored", "globals")
                table[key][name] = Change(stamp, form, _native.ref_named(content) if is_ref else content, assigned)
    with actors_members.lock:
        _table = table
        _native.note_code_change()
        _note_changes()
        for key, changes in table.items() if is_actor else ():
            if (kind := cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.get(key)) and kind not in unfilled:
                own = stamps.get(kind, {})
                _apply(kind, {name: it for name, it in changes.items() if it.stamp > own.get(name, _UNCHANGED)}, {})
    _encoded = encoded


def present_table() -> Table:
    return _table


def end_call(task: _native.Task) -> None:
    running_calls.views.pop(task, None)
    if actors_members.by_call:
        actors_members.settle()


def _note_changes() -> None:
    global has_changes
    has_changes = True
    _native.prepare_each_task()


def prepare(copies: dict[type, dict[str, Any]]) -> None:
    """Takes the copies that came with a function, just before one of its tasks."""
    for kind, copy in copies.items():
        changes = {name: it for name, it in _changes_of(kind).items() if it.form != "globals"}
        if not changes and kind not in stamps:
            continue
        own, sent = stamps.setdefault(kind, {}), copy.get(AS_SENT, copy)
        # What earlier tasks have assigned stays, as any global does.
        for name in (own.keys() - class_changes.changed_here(kind)) | changes.keys():
            sent_stamp = sent.get(STAMPS, {}).get(name, _UNCHANGED)
            wanted = changes[name].stamp if name in changes else sent_stamp
            if wanted == sent_stamp != own.get(name, _UNCHANGED):
                _set(kind, name, sent.get(name, ABSENT), wanted)
                class_changes.note_replaced(kind)
        _apply(kind, {name: it for name, it in changes.items() if it.stamp != own.get(name)}, {})


def note_swapped(kind: type) -> None:
    """Call this when a function's own copy has been put back, with whatever it had been given."""
    if own := stamps.get(kind):
        own.update(dict.fromkeys(own, _UNKNOWN))
    class_changes.note_replaced(kind)


@contextlib.contextmanager
def corrected(kind: type, members: dict[str, Any], sent_stamps: dict[str, int]) -> Iterator[None]:
    """The block gives the class a copy's members. This then replaces those that the copy has out of date."""
    actors_members.wait_if_different(kind, members, sent_stamps)
    with actors_members.lock if actors_members.is_actor else contextlib.nullcontext():
        yield from (_brought_forward if actors_members.has(kind) else _replaced)(kind, members, sent_stamps)


def _brought_forward(kind: type, members: dict[str, Any], sent_stamps: dict[str, int]) -> Iterator[None]:
    """An actor has taken from the copy no member that has changed."""
    yield
    own = stamps.get(kind, {})
    due = {name: it for name, it in _changes_of(kind).items() if it.stamp > own.get(name, _UNCHANGED)}
    brought = {name: members.get(name, ABSENT) for name, it in due.items() if it.stamp == sent_stamps.get(name)}
    _apply(kind, due, brought, is_for_a_value=True)
    class_changes.note_replaced(kind)


def _replaced(kind: type, members: dict[str, Any], sent_stamps: dict[str, int]) -> Iterator[None]:
    outdated = {name: it for name, it in _changes_of(kind).items() if it.stamp != sent_stamps.get(name)}
    present = stamps.get(kind, {})
    newer = {name: vars(kind).get(name, ABSENT) for name, it in outdated.items() if present.get(name) == it.stamp}
    yield
    if sent_stamps or kind in stamps:
        own = stamps.setdefault(kind, {})
        # A copy removes no member, not even one that was added for another task, or that its sender has deleted.
        changed = {name for name, it in own.items() if it} | (sent_stamps.keys() & vars(kind).keys())
        for name in changed - members.keys() - class_changes.changed_here(kind):
            _set(kind, name, ABSENT, _UNCHANGED)
        own.update(dict.fromkeys(own, _UNCHANGED) | sent_stamps)
        _note_changes()
    _apply(kind, outdated, newer, is_for_a_value=not _is_loading_function)
    for name, it in _changes_of(kind).items() if running_calls.views else ():
        if name not in outdated:  # Calls may be running that were submitted before this change.
            _set(kind, name, vars(kind).get(name, ABSENT), it.stamp, it.assigned)
    class_changes.note_replaced(kind)


def _changes_of(kind: type) -> dict[str, Change]:
    return _table.get(cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS.get(kind), {}) if _table else {}


def _apply(kind: type, changes: dict[str, Change], known: dict[str, Any], *, is_for_a_value: bool = False) -> None:
    changes = {name: it for name, it in changes.items() if is_for_a_value or it.form != "globals"}
    if not changes:
        return
    refs = {it.content for name, it in changes.items() if name not in known and type(it.content) is ObjectRef}
    stored = {ref: _native.get(ref) for ref in refs}
    for name, it in changes.items():
        if name in known:
            member = known[name]
        else:
            member = it.content if it.form == "inline" else ABSENT if it.form == "deleted" else stored[it.content][name]
        _set(kind, name, member, it.stamp, it.assigned)
    class_changes.note_replaced(kind)


def _set(kind: type, name: str, member: object, stamp: int, assigned: int = 0) -> None:
    if actors_members.is_actor:
        actors_members.replace(kind, name, member, stamp, assigned)
    else:
        class_changes.set_member(kind, name, member)
    stamps.setdefault(kind, {})[name] = stamp
