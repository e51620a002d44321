"""Notes what this process has changed in a class since it first sent that class by value.

Stored values and cached functions keep the copy that they were pickled with. So each task also carries a table of the
members that its submitter has changed, and `class_updates` has those prevail. A change has a *stamp*, which the later
copies of the class have too, so that a worker knows which copies lack it.

The extension notices an assignment at the next submission. A change inside a member, or in the globals of a method,
is noticed when the class is next pickled.
"""

from __future__ import annotations

import contextlib
import enum
import marshal
import pickle
import threading
import time
import weakref
import zlib
from collections.abc import Iterable, Iterator
from types import FunctionType, GetSetDescriptorType, MemberDescriptorType, ModuleType, SimpleNamespace
from typing import Any, Literal, NamedTuple

from cloudpickle import cloudpickle

from treadle import _native
from treadle._native import ObjectRef
from treadle._serialization import own_modules
from treadle._serialization.repeatable.sets import SCALARS
from treadle._serialization.values import attributes
from treadle.exceptions import RayError, SerializationError

STAMPS = "the stamps of the changed members"
"""Their key beside the members of a copy."""
ABSENT: Any = object()
_LONGEST_INLINE = 100
_WRAPPERS = (classmethod, staticmethod)
_HOOKS = ("__reduce_ex__", "__reduce__", "__getstate__", "__getnewargs__", "__getnewargs_ex__")


class Change(NamedTuple):
    stamp: int
    # A method whose globals have changed replaces only a stored value's, since a function's own shares its globals.
    form: Literal["inline", "deleted", "stored", "globals"]
    content: Any  # The member itself, or a ref to a dict that has it.
    assigned: int  # The stamp of the last assignment, or 0. Any later change has been inside the member.


Table = dict[str, dict[str, Change]]


def member_in(change: Change, name: str) -> Any:
    if type(change.content) is ObjectRef:
        return _native.get(change.content)[name]
    return ABSENT if change.form == "deleted" else change.content


def set_member(kind: type, name: str, member: object) -> None:
    if member is not ABSENT:
        setattr(kind, name, member)
    else:
        with contextlib.suppress(AttributeError):
            delattr(kind, name)


class _Watched:
    def __init__(self, kind: type) -> None:
        # Each task may make a class of its own, and a submission cannot look at thousands.
        if kind not in _of_tasks or kind in stamps:
            _native.watch_class(kind)
        members = members_of(kind)
        self.addresses = {name: id(it) for name, it in members.items()}
        self.methods = {name for name, it in members.items() if function_in(it)}
        # No other object can take their addresses. A closure is left out, since it would keep its class alive.
        self.kept = [it for it in members.values() if not getattr(function_in(it), "__closure__", None)]
        self.contents: dict[str, object] = {}
        self.globals: list[object] | None = None

    def look_inside(self, kind: type) -> _Watched:
        members = members_of(kind)
        self.contents = {name: fingerprint(it) for name, it in members.items() if name not in self.methods}
        self.globals = _globals_of(members)
        return self


_watched: weakref.WeakKeyDictionary[type, _Watched] = weakref.WeakKeyDictionary()
# The stamp of each changed member that the class now has, whether this process or a task's submitter has changed it.
stamps: weakref.WeakKeyDictionary[type, dict[str, int]] = weakref.WeakKeyDictionary()
_changes: weakref.WeakKeyDictionary[type, dict[str, Change]] = weakref.WeakKeyDictionary()
# The changes that have a stamp, and have yet to be stored. Each says whether it is only in a method's globals.
_unstored: weakref.WeakKeyDictionary[type, dict[str, bool]] = weakref.WeakKeyDictionary()
# The stamp of each member's last assignment. A member that has none has changed only inside.
_rebound: weakref.WeakKeyDictionary[type, dict[str, int]] = weakref.WeakKeyDictionary()
# In a driver, the classes that tasks have made.
_of_tasks: weakref.WeakSet[type] = weakref.WeakSet()
_lock = threading.RLock()
_last_stamp = 0


def with_stamps(kind: type, reduced: Any) -> Any:
    """Takes the pickle of a class that travels by value, unless that is in a task's result."""
    if len(reduced) < 3:
        return reduced
    _compare(kind, is_deep=True)
    if not (own := {name: it for name, it in stamps.get(kind, {}).items() if it > 0}):
        return reduced
    make, arguments, (members, extras), *rest = reduced
    return make, arguments, (members, extras | {STAMPS: own}), *rest


def note_replaced(kind: type) -> None:
    """Call this when the class has been given another process's members, which are no change of this one's."""
    if kind in _watched or stamps.get(kind):
        _watched[kind] = _Watched(kind).look_inside(kind)
        if any([_changes.pop(kind, None), _unstored.pop(kind, None)]):
            _native.note_code_change()


@contextlib.contextmanager
def own_changes_kept(kind: type) -> Iterator[None]:
    """Keeps what a driver has assigned to a class that a task has made, while that is given a copy's members."""
    _of_tasks.add(kind)
    if kind in _watched:
        _compare(kind, is_deep=False)
    members, names = dict(vars(kind)), _assigned(kind)
    yield
    for name in names:
        if name in members:
            setattr(kind, name, members[name])
        elif name in vars(kind):
            delattr(kind, name)
    _watched[kind] = _Watched(kind)


def _assigned(kind: type) -> set[str]:
    stored = {name for name, it in _changes.get(kind, {}).items() if it.form != "globals"}
    return stored | {name for name, is_in_globals in _unstored.get(kind, {}).items() if not is_in_globals}


def changed_here(kind: type) -> set[str]:
    return {*_changes.get(kind, ()), *_unstored.get(kind, ())}


def table() -> Table:
    """Returns this process's own changes, by the ids of their classes."""
    with _lock:
        for kind in _native.take_changed_classes():
            _compare(kind, is_deep=False)
        while _unstored:
            _store(*next(iter(_unstored.items())))
        ids = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS
        return {ids[kind]: dict(changes) for kind, changes in _changes.items() if kind in ids}


def forget_all() -> None:
    """Call this when a job ends, and its copies with it."""
    for notes in (_watched, stamps, _changes, _unstored, _rebound):
        notes.clear()
    _native.unwatch_classes()


def _compare(kind: type, *, is_deep: bool) -> None:
    global _last_stamp
    before = _watched.get(kind)
    _watched[kind] = now = _Watched(kind).look_inside(kind) if is_deep else _Watched(kind)
    if before is None:
        return
    names = {name for name, _ in before.addresses.items() ^ now.addresses.items()}
    rebound = set(names)
    if not is_deep:
        now.contents, now.globals = (
            {name: it for name, it in before.contents.items() if name not in names},
            before.globals,
        )
    # A member that has not been looked into since it was assigned may have changed since it was stored.
    known = dict.fromkeys(_assigned(kind)) | before.contents
    names |= {name for name, it in now.contents.items() if known.get(name, it) != it}
    changed = dict.fromkeys(sorted(names), False)
    if before.globals not in (None, now.globals):  # All the methods go together, since they share their globals.
        assigned = _assigned(kind)
        changed = {name: name not in assigned for name in sorted(now.methods)} | changed
    if changed:
        _last_stamp = max(_last_stamp + 1, time.time_ns())
        stamps.setdefault(kind, {}).update(dict.fromkeys(changed, _last_stamp))
        _rebound.setdefault(kind, {}).update(dict.fromkeys(rebound, _last_stamp))
        _unstored.setdefault(kind, {}).update(changed)
        _native.note_code_change()


def _store(kind: type, names: dict[str, bool]) -> None:
    members, pending = dict(vars(kind)), dict(names)
    own, changes = {name: stamps[kind][name] for name in pending}, _changes.setdefault(kind, {})
    large = {name: members[name] for name in pending if name in members and not _is_small(members[name])}
    if kind in _watched:  # Otherwise the next look inside would take each of these for changed again.
        taken = {name: members[name] for name in pending if name in members and not function_in(members[name])}
        _watched[kind].contents |= {name: fingerprint(it) for name, it in taken.items()}
    refs = _put_together_or_apart(large)
    for name, is_in_globals in pending.items():
        assigned = _rebound.get(kind, {}).get(name, 0)
        if name in refs:
            changes[name] = Change(own[name], "globals" if is_in_globals else "stored", refs[name], assigned)
        elif name not in large:
            changes[name] = Change(own[name], "inline" if name in members else "deleted", members.get(name), assigned)
        if stamps[kind][name] == own[name]:
            names.pop(name, None)
    if not names:
        _unstored.pop(kind, None)


def _put_together_or_apart(members: dict[str, Any]) -> dict[str, ObjectRef[Any]]:
    """Leaves out what cannot be pickled, such as a connection that the class opens in each process at its first use."""
    try:
        return dict.fromkeys(members, _native.put(members)) if members else {}
    except Exception as error:  # Pickling runs the members' own code, which may raise anything.
        if isinstance(error, RayError) and not isinstance(error, SerializationError):
            raise
    parts = [{name: it} for name, it in members.items()] if len(members) > 1 else []
    return {name: ref for part in parts for name, ref in _put_together_or_apart(part).items()}


def _is_small(member: Any) -> bool:
    kind = type(member)
    return kind in SCALARS and (kind not in (str, bytes) or len(member) <= _LONGEST_INLINE)


def members_of(kind: type) -> dict[str, Any]:
    """Leaves out what Python and libraries keep there for themselves, and may fill in at any time."""
    members = dict(vars(kind))
    if issubclass(kind, enum.Enum):
        members = {name: it for name, it in members.items() if name not in kind.__members__ and name[-1] != "_"}
    return {
        name: it
        for name, it in members.items()
        if (function_in(it) or not (name.startswith("__") or name == "_abc_impl"))
        and type(it) not in (MemberDescriptorType, GetSetDescriptorType)
    }


def function_in(member: Any) -> FunctionType | None:
    inner = member.__func__ if type(member) in _WRAPPERS else member.fget if type(member) is property else member
    return inner if type(inner) is FunctionType else None


def _globals_of(members: dict[str, Any]) -> list[object]:
    """Returns what stands for each global that the methods use, by themselves or through the script's functions."""
    return [fingerprint(it) for _, values in _reached_from(members.values()) for it in values]


def _reached_from(members: Iterable[Any]) -> Iterator[tuple[FunctionType, list[Any]]]:
    """Yields each of the script's functions that these methods may call, with the values of its globals."""
    pending, seen = [it for it in map(function_in, members) if it], set()
    for function in pending:
        if function in seen or not _is_of_the_script(function):
            continue
        seen.add(function)
        values = list(map(function.__globals__.get, cloudpickle._extract_code_globals(function.__code__)))
        pending += [it for it in values if type(it) is FunctionType]
        yield function, values


def _is_of_the_script(value: Any) -> bool:
    return type(value) is FunctionType and value.__globals__.get("__name__") == "__main__"


def are_one_method(members: Iterable[Any]) -> bool:
    """Whether these are copies of a method that has changed only because another method's globals have."""

    def traits(member: Any) -> Iterator[object]:
        yield type(member), _is_of_the_script(function_in(member)) or function_in(member)
        accessors = [member.fset, member.fdel] if type(member) is property else []
        for it, values in _reached_from([member, *accessors]):
            yield it.__code__, fingerprint((it.__defaults__, it.__kwdefaults__, vars(it)))
            yield [fingerprint(cloudpickle._get_cell_contents(cell)) for cell in it.__closure__ or ()]
            yield [value.__code__ if _is_of_the_script(value) else fingerprint(value) for value in values]

    first, *others = members
    return all(map(function_in, (first, *others))) and all([*traits(it)] == [*traits(first)] for it in others)


class _Fingerprinter(pickle.Pickler):
    """Looks into data as fast as `pickle`. It only names code and handles, and runs none of the program's hooks."""

    def __init__(self) -> None:
        self.checksum = 0
        super().__init__(SimpleNamespace(write=self._add), 5, buffer_callback=lambda it: self._add(it.raw()))

    def _add(self, data: Any) -> None:
        self.checksum = zlib.crc32(data, self.checksum)

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if obj is int or obj is list:
            return NotImplemented
        if attributes.package_of(kind) == "treadle" or issubclass(kind, type | FunctionType | ModuleType):
            return int, (id(obj),)
        hooks = [str(it.__module__) for name in _HOOKS if type(it := getattr(kind, name, None)) is FunctionType]
        if any(it == "__main__" or own_modules.is_own(it) for it in hooks):
            return list, (), None, iter(attributes.of(obj).items())
        return NotImplemented


def fingerprint(value: Any) -> object:
    if type(value) in SCALARS:
        return hash(value) if type(value) in (str, bytes) else marshal.dumps(value, 2)
    if issubclass(type(value), type | FunctionType | ModuleType):
        return id(value)
    fingerprinter = _Fingerprinter()
    try:
        fingerprinter.dump(value)
    except Exception:  # A library's reducer may raise anything.
        return id(value)
    return fingerprinter.checksum
