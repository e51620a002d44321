"""The script's globals in one of a pool's processes.

They begin as the snapshot has them, and this process's own changes last. What the driver has changed since is laid over
them only for the chunks that are to see it, and never over what the initializer has loaded.
"""

from __future__ import annotations

import builtins
import contextlib
import dis
import functools
import inspect
import multiprocessing
import sys
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

import treadle
from treadle import _native
from treadle._objects.resumable import is_transient
from treadle._serialization.imports import loads
from treadle.exceptions import ObjectLostError, SerializationError, UnsupportedError
from treadle.util.multiprocessing import _caches, _parcels, _top_level
from treadle.util.multiprocessing._modules import FreshModules, object_of_module
from treadle.util.multiprocessing._parcels import (
    Catalog,
    Contents,
    Label,
    Message,
    Module,
    Place,
    Slot,
    Summaries,
    contents,
)
from treadle.util.multiprocessing._unsent import Unsent, reason_of

_ONLY_A_COPY = (
    "A pool's process may be on another machine, so it has only a copy of shared memory or of a mapped file. Pass the "
    "data as arguments, and return the results."
)
_PARTED = (
    "Some of the script's arrays share memory, but a pool's process has separate copies of them, which are read-only. "
    "Make such a view in the initializer or in the call, or give it memory of its own with `copy()`."
)
_UNSET = object()


class Globals:
    def __init__(self, catalog: Catalog) -> None:
        labels, self._parcel_of, definitions = catalog[:3]
        self._shared, self._start, sys.argv = catalog.shared, catalog.start, catalog.argv
        multiprocessing.current_process().authkey = catalog.authkey
        self._catalog = catalog
        _parcels.own.update(catalog.modules.files)
        # What stands here for the driver's shared memory, each with the bytes that it began with.
        self._copies: list[tuple[Any, bytes]] = []
        self._has_parted_arrays = bool(catalog.parted_in_modules)
        # The globals that have not arrived. They are left unbound, since no stand-in can answer `type`.
        self._unsent: dict[Slot, Unsent] = {}
        self._may_find_any = False
        self._labels = {label.id: label for label in labels}
        self._slot_of = {parcel: slot for slot, parcel in self._parcel_of.items()}
        self._definitions_in: dict[bytes, list[Place]] = {}
        for place in definitions:
            self._definitions_in.setdefault(place.parcel, []).append(place)
        self._snapshot: dict[bytes, Contents] = {}
        self._fixed: dict[int, Place] = {}
        # The slots to which the initializer has assigned, and those whose objects it has changed.
        self._assigned: set[Slot] = set()
        self._filled: set[Slot] = set()
        # The driver's latest parcel for each slot that it has changed, and what this process has made of that.
        self._later: dict[Slot, tuple[Contents, object]] = {}
        self._covered: dict[Slot, object] = {}
        self._in_use: list[Contents] = []
        self._keep_classes()
        self._stand_for_script(sys.modules["__main__"])
        self._rerun = _top_level.Rerun()
        if top := catalog.top_level:
            self._rerun.run(top, _namespace(Module("__main__", top.file)))
        self.modules = FreshModules(catalog.modules)

    def initialize(self) -> None:
        if self._rerun.refusal:
            raise self._rerun.refusal
        self._load([parcel for slot, parcel in self._parcel_of.items() if self._rerun.needs(*slot)], [])
        for home in self._catalog.parted_in_modules:
            object_of_module(*home).flags.writeable = False
        self._load([self._start], [])
        initializer, initargs = _parcels.object_at(self._start, 0)
        self.modules.check_new_ones()
        if initializer is None:
            self.modules.check()
            return
        stores = list(_stores_of(initializer))
        # An imported initializer works on its module itself, whereas a lambda from that module has the namespace here.
        imported = [(namespace, name) for namespace, _, name in stores if not _is_sent(namespace)]
        before, summaries = self._variables(imported), Summaries(self._is_fixed)
        digests = {slot: summaries.digest(value) for slot, value in before.items()}
        with self.modules.initializing(self._catalog.used):
            try:
                initializer(*initargs)
            except (NameError, ValueError) as error:
                if (explained := self.explained(error)) is error:
                    raise
                raise explained from error
        after, summaries = self._variables(imported), Summaries(self._is_fixed)
        # An assignment of the value that a slot has already leaves no trace.
        named = {(_parcels.module_of(namespace), name) for namespace, kind, name in stores if kind == "STORE_GLOBAL"}
        attributes = {name for _, kind, name in stores if kind == "STORE_ATTR"}
        for slot, value in after.items():
            is_given = slot[1] in attributes and any(value is it for it in initargs)
            if value is not before.get(slot, _UNSET) or slot in named or is_given:
                self._assigned.add(slot)
            elif summaries.digest(value) != digests[slot]:
                self._filled.add(slot)
        for namespace, name in imported:
            if (slot := (_parcels.module_of(namespace), name)) in self._assigned | self._filled:
                _write(slot, after[slot])

    def open(self, *messages: Message) -> list[Any]:
        """Returns the messages' values, and gives the globals the values that those are to see."""
        for slot, covered in self._covered.items():
            self._later[slot] = self._later[slot][0], _read(slot)
            _write(slot, covered)
        self._covered.clear()
        needs = [parcel for message in messages for parcel in message.needs]
        self._in_use = self._load(needs, [label for message in messages for label in message.labels])
        changes = {slot: change for message in reversed(messages) for slot, change in message.changes.items()}
        for slot, (parcel, is_replaced) in changes.items():
            if slot in self._assigned or (slot in self._filled and not is_replaced):
                continue
            if slot not in self._later or self._later[slot][0] is not contents[parcel]:
                self._later[slot] = contents[parcel], contents[parcel].objects[0]
            covered = _read(slot)
            if type(value := self._later[slot][1]) is Unsent and isinstance(slot[0], Module):
                self._unsent[slot] = value
                value = value if self._may_find_any or hasattr(builtins, slot[1]) else _UNSET
            _write(slot, value)
            self._covered[slot] = covered
        values = [message.value() for message in messages]
        self.modules.check_new_ones()
        outdated = (parcel for message in messages for parcel in message.outdated if parcel in self._snapshot)
        if any(self._slot_of.get(parcel) not in self._covered for parcel in outdated):
            raise UnsupportedError(f"Shared memory has been written to since Pool() was called. {_ONLY_A_COPY}")
        return values

    def outgoing(self, value: object) -> object:
        """Returns what is unpickled as the value, with the driver's own functions and classes in it."""
        self.modules.check_new_ones()
        if any(bytes(copy) != first for copy, first in self._copies):
            raise UnsupportedError(f"A call has written to shared memory. {_ONLY_A_COPY}")
        return _Outgoing(value, lambda definition: self._fixed.get(id(definition)))

    def explained(self, error: Exception) -> Exception:
        """Returns an error that says what to do, if this one comes from what the process lacks."""
        reasons = [
            reason_of(it) for slot, it in self._unsent.items() if type(error) is NameError and slot[1] == error.name
        ]
        is_parted = self._has_parted_arrays and type(error) is ValueError and "read-only" in str(error)
        if not reasons and not is_parted:
            return error
        explained = SerializationError(reasons[0]) if reasons else UnsupportedError(_PARTED)
        explained.__cause__ = error
        return explained.with_traceback(error.__traceback__)

    def _stand_for_script(self, main: ModuleType) -> None:
        """Makes the attributes of this process's `__main__` the script's globals."""
        modules = (holder for holder, _ in self._parcel_of if isinstance(holder, Module))
        if script := next((module for module in modules if module.name == "__main__"), None):
            main.__class__ = type(
                "Script", (ModuleType,), {"__setattr__": lambda _, name, it: _write((script, name), it)}
            )
        vars(main)["__getattr__"] = self._look_up

    def _look_up(self, name: str) -> object:
        """Lets `pickle` find the script's classes in `__main__`, as when a call reads a file that the script wrote."""
        for slot, parcel in self._parcel_of.items():
            if slot[1] == name and slot[0][0] == "__main__" and not name.startswith("__"):
                self._load([parcel], [])
        for script, namespace in _parcels.namespaces.copy().items():
            if script.name == "__main__" and name in namespace and not name.startswith("__"):
                return namespace[name]
        for (module, unsent_name), unsent in self._unsent.items():
            if module[0] == "__main__" and unsent_name == name:
                raise SerializationError(reason_of(unsent))
        raise AttributeError(f"module '__main__' has no attribute {name!r}")

    def _is_fixed(self, value: object) -> bool:
        return id(value) in self._fixed

    def _load(self, wanted: list[bytes], later: list[Label]) -> list[Contents]:
        """Loads these parcels, those that they refer to, and the snapshot's globals that their functions name."""
        labels = {label.id: label for label in later}
        kept: dict[bytes, Contents] = {}
        missing: dict[bytes, Label] = {}
        pending = wanted.copy()
        while pending:
            if (known := contents.get(parcel := pending.pop())) is not None:
                kept[parcel] = known
            elif parcel not in missing:
                label = missing[parcel] = labels.get(parcel) or self._labels[parcel]
                pending += [*label.needs, *(self._parcel_of[it] for it in label.names if it in self._parcel_of)]
        ordered = sorted(missing.values(), key=lambda label: label.order)
        for label, (pickled, buffers) in zip(ordered, _get([label.ref for label in ordered]), strict=True):
            kept[label.id] = contents[label.id] = loaded = self._unpack(label, pickled, buffers)
            self._may_find_any |= label.finds_any
            if label.id in self._labels:
                self._add_to_snapshot(label.id, loaded)
        for slot, unsent in self._unsent.items() if ordered else ():
            # Here an unbound name would raise nothing.
            if (self._may_find_any or hasattr(builtins, slot[1])) and _read(slot) is _UNSET:
                _write(slot, unsent)
        return list(kept.values())

    def _unpack(self, label: Label, pickled: bytes, buffers: list[Any]) -> Contents:
        needs = [contents[parcel] for parcel in label.needs]
        if records := [it for it in label.records if it.state not in self._rerun.records]:
            return Contents([Unsent(failure := records[0].objection())], needs, failure=failure)
        try:
            value, objects = loads(pickled, [_writable(it) for it in buffers])
            _caches.fill()
        except Exception as error:  # Unpickling runs the value's own code, which may raise anything.
            what = repr(self._slot_of[label.id][1]) if label.id in self._slot_of else "A value"
            failure = f"{what} could not be loaded in the pool's process: {type(error).__name__}: {error}"
            return Contents([Unsent(failure)], needs, failure=failure)
        if split := self._rerun.objection_to(self._slot_of.get(label.id, ("", ""))[1], value, objects):
            return Contents([Unsent(split)], needs, failure=split)
        return Contents([value, *objects], needs)

    def _add_to_snapshot(self, parcel: bytes, loaded: Contents) -> None:
        self._snapshot[parcel] = loaded
        if not loaded.failure:
            copies = [loaded.objects[place.number] for place in self._shared if place.parcel == parcel]
            self._copies += [(it, bytes(it)) for it in copies]
            for place in (it for it in self._catalog.parted if it.parcel == parcel):
                loaded.objects[place.number].flags.writeable, self._has_parted_arrays = False, True
        if (slot := self._slot_of.get(parcel)) and _read(slot) is _UNSET:
            if type(value := loaded.objects[0]) is Unsent:
                self._unsent[slot] = value
            else:
                _write(slot, value)
        for place in () if loaded.failure else self._definitions_in.get(parcel, ()):
            self._fixed[id(loaded.objects[place.number])] = place

    def _variables(self, imported: list[tuple[dict[str, Any], str]]) -> dict[Slot, object]:
        holders: dict[Module | Place, dict[str, Any]] = dict(_parcels.namespaces.items())
        holders.update((it, _parcels.attributes_of(_parcels.object_at(*it))) for it in self._fixed.values())
        found = {(holder, name): it for holder, variables in holders.items() for name, it in variables.copy().items()}
        found.update(((_parcels.module_of(it), name), it[name]) for it, name in imported if name in it)
        return {slot: value for slot, value in found.items() if slot[1] != "__builtins__"}

    def _keep_classes(self) -> None:
        """A class may also arrive in a value that a call gets. Cloudpickle would then reset all of its members."""
        set_state = cloudpickle._class_setstate

        @functools.wraps(set_state)
        def set_state_unless_fixed(kind: type, state: Any) -> Any:
            return kind if self._is_fixed(kind) else set_state(kind, state)

        cloudpickle._class_setstate = set_state_unless_fixed


class _Outgoing:
    def __init__(self, value: object, place_of: Callable[[object], Place | None]) -> None:
        self._value, self._place_of = value, place_of

    def __reduce__(self) -> Any:
        pickled, *buffers = _parcels.PlacingPickler(self._place_of).parts(self._value)
        return loads, (pickled, buffers)


def _writable(buffer: Any) -> Any:
    """A large buffer is read in place, and its pages are copied only as they are written to."""
    view: Any = _native.writable_view(buffer)
    return bytearray(buffer) if view is None else memoryview(view)


def _get(refs: list[Any]) -> list[Any]:
    while refs:
        try:
            return list(treadle.get(refs))
        except ObjectLostError as error:
            if not is_transient(error):
                raise
    return []


def _namespace(module: Module) -> dict[str, Any]:
    return _parcels.namespace_of(module, {"__name__": module.name})


def _is_sent(namespace: dict[str, Any]) -> bool:
    return _parcels.namespaces.get(_parcels.module_of(namespace)) is namespace


def _read(slot: Slot) -> object:
    holder, name = slot
    if isinstance(holder, Module):
        return _namespace(holder).get(name, _UNSET)
    definition = _parcels.object_at(*holder)
    return vars(definition).get(name, _UNSET) if isinstance(definition, type) else getattr(definition, name, _UNSET)


def _write(slot: Slot, value: object) -> None:
    holder, name = slot
    if isinstance(holder, Module):
        _namespace(holder)[name] = value
        if value is _UNSET:
            del _namespace(holder)[name]
    elif value is not _UNSET:
        setattr(_parcels.object_at(*holder), name, value)
    else:
        with contextlib.suppress(AttributeError):
            delattr(_parcels.object_at(*holder), name)


def _stores_of(initializer: Any) -> Iterator[tuple[dict[str, Any], str, str]]:
    """Yields each use of a name by the initializer and the functions of its module that it names."""
    function = inspect.unwrap(getattr(initializer, "func", initializer))
    function = getattr(function, "__func__", function)
    pending, seen = [function.__code__] if type(function) is FunctionType else [], set[CodeType]()
    while pending:
        seen.add(code := pending.pop())
        reached: Iterable[object] = code.co_consts
        for step in dis.get_instructions(code):
            if step.opname in ("LOAD_GLOBAL", "STORE_GLOBAL", "STORE_ATTR"):
                yield function.__globals__, step.opname, step.argval
                named = function.__globals__.get(step.argval)
                if type(named) is FunctionType and named.__globals__ is function.__globals__:
                    reached = [*reached, named.__code__]
        pending += [it for it in reached if type(it) is CodeType and it not in seen]
