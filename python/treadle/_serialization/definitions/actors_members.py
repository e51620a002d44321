"""Has an actor's classes keep what the actor has changed, and show each running call the members that it was sent.

No copy of a class replaces a member that has changed, here or in its sender. Only a call's table does, by `replace`.
"""

from __future__ import annotations

import contextlib
import marshal
import threading
import weakref
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple, NoReturn

from cloudpickle import cloudpickle

from treadle._serialization.definitions import class_changes, running_calls
from treadle._serialization.definitions.class_changes import (
    ABSENT,
    Change,
    fingerprint,
    function_in,
    members_of,
    stamps,
)
from treadle.exceptions import UnsupportedError


@dataclass(eq=False)
class _Given:
    address: int
    member: Any  # This keeps other objects from that address. A method is not held: it may keep its class alive.
    contents: object  # `None` for a method, and until the pickle that has brought the member has been read.


class _Thread(threading.local):
    unread: list[_Given] | None = None


is_actor = False
by_call: list[_ByCall] = []
_given: weakref.WeakKeyDictionary[type, dict[str, _Given]] = weakref.WeakKeyDictionary()
_thread = _Thread()
lock = threading.RLock()
"""A copy is read, or a table is taken, while no other thread does either."""


class _Conflict(NamedTuple):
    """Stands for a member that has two sets of changes. Calls that do not use it go on."""

    name: str

    def __get__(self, *_: object) -> NoReturn:
        raise UnsupportedError(
            f"This actor has changed something inside {self.name}, and so has its caller, so either version would "
            "lose a change. Keep the actor's on self, and pass the caller's as an argument."
        )


class _ByCall:
    """Stands for a member while calls are running that were submitted before it changed."""

    def __init__(self, kind: type, name: str) -> None:
        self.kind, self.name = kind, name
        self.versions: dict[int, _Given] = {}
        self.assigned = 0  # The stamp of the caller's last assignment.
        self._alike = 0  # How many versions there were when they were last found to do the same.

    def add(self, stamp: int, member: object) -> None:
        if stamp not in self.versions:
            self.versions.setdefault(
                stamp, _Given(id(member), member, None) if function_in(member) else _as_given(member)
            )

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        member = self._of_this_call()
        if not hasattr(type(member), "__set__") and self.name in (own := _dict_of(instance)):
            return own[self.name]
        if member is ABSENT:
            return getattr(super(self.kind, owner if instance is None else instance), self.name)
        return type(member).__get__(member, instance, owner) if hasattr(type(member), "__get__") else member

    def __set__(self, instance: object, value: object) -> None:
        if hasattr(type(member := self._of_this_call()), "__set__"):
            member.__set__(instance, value)
        else:
            object.__getattribute__(instance, "__dict__")[self.name] = value

    def __delete__(self, instance: object) -> None:
        if hasattr(type(member := self._of_this_call()), "__delete__"):
            member.__delete__(instance)
        elif _dict_of(instance).pop(self.name, ABSENT) is ABSENT:
            raise AttributeError(self.name)

    def __reduce__(self) -> Any:
        member = self._of_this_call()
        return (property, ()) if member is ABSENT else (min, ([member],))  # `min` only takes it out of the list.

    def _of_this_call(self) -> Any:
        newest, view = max(self.versions), running_calls.own_view()
        if view is None:
            is_of_no_call = threading.current_thread() is threading.main_thread() or running_calls.is_on_a_loop()
            if is_of_no_call or not _has_older_calls(self.kind, self.name, newest) or self._are_alike():
                return self.versions[newest].member
        elif change := _change_in(view, self.kind, self.name):
            if change.stamp not in self.versions:
                self.add(change.stamp, class_changes.member_in(change, self.name))
            return self.versions[change.stamp].member
        elif 0 in self.versions:
            return self.versions[0].member
        raise UnsupportedError(
            f"{self.kind.__name__}.{self.name} has changed since one of this actor's running calls was submitted, and "
            "this thread cannot be given its own version. Pass the value as an argument, or wait for the calls first."
        )

    def _are_alike(self) -> bool:
        members = [it.member for it in list(self.versions.values())]
        if self._alike != len(members) and members[1:] and class_changes.are_one_method(members):
            self._alike = len(members)
        return self._alike == len(members)


def _dict_of(instance: object) -> Any:
    try:
        return object.__getattribute__(instance, "__dict__")
    except AttributeError:
        return {}


def _change_in(view: running_calls.View, kind: type, name: str) -> Change | None:
    return view.table.get(cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS.get(kind), {}).get(name)


def _has_older_calls(kind: type, name: str, stamp: int) -> bool:
    return any(_is_older(view, kind, name, stamp) for view in running_calls.views.copy().values())


def _as_given(member: object) -> _Given:
    if function_in(member) or type(member) is _ByCall:
        return _Given(id(member), None, None)
    if _thread.unread is None:
        return _Given(id(member), member, fingerprint(member))
    _thread.unread.append(given := _Given(id(member), member, None))
    return given


def read(load: Callable[[], Any]) -> Any:
    """Reads a pickle. A class in it may be given a member, such as a list, that is filled only afterwards."""
    outer, _thread.unread = _thread.unread, (unread := list[_Given]())
    try:
        return load()
    finally:
        _thread.unread = outer
        for it in unread:
            it.contents = fingerprint(it.member)


def _has_changed_inside(given: _Given | None) -> bool:
    return given is not None and given.contents is not None and fingerprint(given.member) != given.contents


def _assigned(kind: type) -> set[str]:
    present = {(name, id(it)) for name, it in members_of(kind).items()}
    given = {(name, it.address) for name, it in _given[kind].items()}
    return {name for name, _ in present ^ given} - {it.name for it in by_call if vars(kind).get(it.name) is it}


def has(kind: type) -> bool:
    return is_actor and kind in _given


@contextlib.contextmanager
def copying(kind: type, members: dict[str, Any], sent_stamps: dict[str, int]) -> Iterator[set[str]]:
    """The block gives the class a copy's members. It must leave out the names that it is given."""
    if not is_actor:
        yield set()
        return
    with lock:
        yield (kept := _kept(kind, members, sent_stamps) if kind in _given else set())
        given = {name: it for name, it in _given.get(kind, {}).items() if name in kept}
        _given[kind] = given | {name: _as_given(it) for name, it in members_of(kind).items() if name not in kept}


def _kept(kind: type, members: dict[str, Any], sent_stamps: dict[str, int]) -> set[str]:
    own, given = stamps.get(kind, {}), _given[kind]
    kept = _assigned(kind) | {name for name in own | sent_stamps if own.get(name, 0) != sent_stamps.get(name, 0)}
    for it in by_call:
        if it.kind is kind:
            kept.add(it.name)
            if (stamp := sent_stamps.get(it.name, 0)) < max(it.versions):
                it.add(stamp, members.get(it.name, ABSENT))
    if running_calls.others():
        return kept | given.keys()
    conflicts = {name for name, it in given.items() if type(it.member) is _Conflict}
    return kept | conflicts | {name for name in given.keys() - kept if _has_changed_inside(given[name])}


def wait_if_different(kind: type, members: dict[str, Any], sent_stamps: dict[str, int]) -> None:
    """What a task has changed before it first sent the class has no stamp, and is only in the copy."""
    if not has(kind) or not running_calls.others():
        return
    with lock:
        own, left_out = stamps.get(kind, {}), _assigned(kind) | {it.name for it in by_call if it.kind is kind}
        names = [name for name in _given[kind] if name in members and own.get(name, 0) == sent_stamps.get(name, 0)]
        names = [name for name in names if name not in left_out and _differs(members[name], _given[kind][name])]
    if names:
        running_calls.wait(f"a change to {kind.__name__}.{names[0]}")


def _differs(member: Any, given: _Given) -> bool:
    """Only plain data can be compared with its copy."""
    try:
        is_equal = given.contents is None or marshal.dumps(member, 2) == marshal.dumps(given.member, 2)
    except ValueError:
        return False
    return not is_equal and not _has_changed_inside(given)


def replace(kind: type, name: str, member: object, stamp: int, assigned: int) -> None:
    """Gives the class a member that a caller has changed.

    As in one process, an assignment does away with the old value, and so with what the actor has changed inside that.
    """
    with lock:
        if kind not in _given:  # The actor has made this class itself.
            _given[kind] = {name: _as_given(it) for name, it in members_of(kind).items()}
        if name in _assigned(kind):
            return
        present, given, old_stamp = vars(kind).get(name, ABSENT), _given[kind], stamps.get(kind, {}).get(name, 0)
        before = present.versions[max(present.versions)] if type(present) is _ByCall else given.get(name)
        if before and assigned <= old_stamp and before.member is not member and _is_in_conflict(before, member):
            member = _Conflict(f"{kind.__name__}.{name}")
        if type(present) is _ByCall:
            present.add(stamp, member)
            present.assigned = max(present.assigned, assigned)
            return
        if not _has_older_calls(kind, name, stamp):
            _store(kind, name, member)
            return
        split = _ByCall(kind, name)
        split.assigned = assigned
        split.add(stamp, member)
        split.add(old_stamp, present)
        by_call.append(split)
        type.__setattr__(kind, name, split)
        given.pop(name, None)
        if name in members_of(kind):
            given[name] = _as_given(split)


def _is_older(view: running_calls.View, kind: type, name: str, stamp: int) -> bool:
    return (change := _change_in(view, kind, name)) is None or change.stamp < stamp


def _is_in_conflict(before: _Given, member: object) -> bool:
    if type(before.member) is _Conflict:
        return True
    return _has_changed_inside(before) and fingerprint(before.member) != fingerprint(member)


def _store(kind: type, name: str, member: object) -> None:
    class_changes.set_member(kind, name, member)
    _given[kind].pop(name, None)
    if name in (members := members_of(kind)):
        _given[kind][name] = _as_given(members[name])


def settle() -> None:
    """Call this when a call has ended. It puts back each member that the running calls now agree on."""
    with lock:
        for it in list(by_call):
            if _has_older_calls(it.kind, it.name, stamp := max(it.versions)):
                continue
            if vars(it.kind).get(it.name) is it:
                newest = it.versions[stamp]
                older = [old for at, old in list(it.versions.items()) if it.assigned <= at < stamp]
                if any(_is_in_conflict(old, newest.member) for old in older):
                    _store(it.kind, it.name, _Conflict(f"{it.kind.__name__}.{it.name}"))
                else:
                    _store(it.kind, it.name, newest.member)
                    if not function_in(newest.member) and it.name in _given[it.kind]:
                        _given[it.kind][it.name] = newest
                class_changes.note_replaced(it.kind)
            by_call.remove(it)
