"""What a pool's processes know of the script that made the pool.

`Pool()` takes a snapshot, as a fork does: the script's functions and classes, the globals that they name, and
the initializer with its arguments. From then on those functions and classes travel as references, and see the snapshot.
An object that one of the program's own modules holds is not copied: each process has it from its own import.

A lambda or a later definition, which the standard pool cannot run, is sent with each global that it leads to and that
has changed since. That is judged here, by comparing the driver's value with the driver's earlier one.
"""

from __future__ import annotations

import hashlib
import itertools
import multiprocessing
import os
import sys
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import treadle
from treadle._serialization.values import file_views
from treadle.exceptions import SerializationError
from treadle.util.multiprocessing import _parcels, _views
from treadle.util.multiprocessing._fingerprints import Home
from treadle.util.multiprocessing._modules import DriversModules, variable_of_module
from treadle.util.multiprocessing._parcels import Call, Catalog, Label, Message, Place, Slot, Summaries, Summary
from treadle.util.multiprocessing._routines import routines_of
from treadle.util.multiprocessing._run_once import Records
from treadle.util.multiprocessing._top_level import Script
from treadle.util.multiprocessing._unsent import Unsent

_order = itertools.count()


@dataclass(eq=False)
class _Parcel(_parcels.Contents):
    label: Label
    # The value, and each fixed definition in it, with its digest. While those stay the same, so has every object here.
    digests: list[tuple[object, object]]


@dataclass
class _Version:
    """What a slot held at some time. An attribute that was sent inside its class or function has no parcel."""

    value: object
    digest: object
    parcel: _Parcel | None


class Snapshot:
    def __init__(self, initializer: Any, initargs: tuple[Any, ...], modules: DriversModules) -> None:
        self._modules = modules
        self._copied_views: list[Any] = []
        self._places: dict[int, tuple[_Parcel, int]] = {}
        self._later_places: dict[int, tuple[_Parcel, int]] = {}
        self._first: dict[Slot, _Version] = {}
        self._latest: dict[Slot, _Version] = {}
        self._fixed: dict[int, Place] = {}
        self._parcels: dict[bytes, _Parcel] = {}
        summaries, start = Summaries(_is_top_level), (initializer, initargs)
        script, fresh = Script(), () if isinstance(modules.sent.fresh, bool) else modules.sent.fresh
        self._records = Records(script.literals(), fresh, script.routines(), routines_of(initializer), modules.has)
        for slot, (value, _) in _in_order(_globals_named_by(summaries, start, script.names_in_lambdas())):
            parcel = self._pack_global(slot, value, summaries, is_later=False)
            self._first[slot] = _Version(value, summaries.digest(value), parcel)
        start_id = self._pack(start, summaries, is_later=False).label.id
        for parcel, number in self._places.values():
            if _is_top_level(definition := parcel.objects[number]):
                place = self._fixed[id(definition)] = Place(parcel.label.id, number)
                for name, value in _parcels.attributes_of(definition).items():
                    self._first[place, name] = _Version(value, summaries.digest(value), None)
        labels = [parcel.label for parcel in self._parcels.values()]
        slots = {slot: version.parcel.label.id for slot, version in self._first.items() if version.parcel}
        self._shared = [
            (Place(parcel.label.id, number), memory, _digest_of(memory))
            for parcel, number in self._places.values()
            for memory in file_views.shared_memory_of(parcel.objects[number])
        ]
        writable = [place for place, memory, _ in self._shared if file_views.is_of_ctypes(memory)]
        fixed, authkey = list(self._fixed.values()), bytes(multiprocessing.current_process().authkey)
        parted = self._parted_arrays()
        used = frozenset(modules.used)
        self._first_records = {it for label in labels for it in label.records}
        top = script.top_level(fresh, has_records=bool(self._first_records))
        self.catalog: Any = treadle.put(
            Catalog(labels, slots, fixed, modules.sent, used, *parted, writable, start_id, sys.argv, authkey, top)
        )

    def _parted_arrays(self) -> tuple[list[Place], list[Home]]:
        copied, self._copied_views = self._copied_views, []
        if not copied:
            return [], []
        kind = sys.modules["numpy"].ndarray
        sent = [it for parcel, number in self._places.values() if issubclass(type(it := parcel.objects[number]), kind)]
        parted = _views.parted(copied, [*sent, *self._modules.arrays(kind)])
        places = [Place(known[0].label.id, known[1]) for it in parted if (known := self._places.get(id(it)))]
        return places, [home for it in parted if (home := self._modules.home_of(it, is_later=False))]

    def outdated(self) -> list[bytes]:
        return [place.parcel for place, memory, digest in self._shared if _digest_of(memory) != digest]

    def release(self) -> None:
        """The script's refs and handles must not outlive it because of a pool that has ended."""
        self.catalog, self._shared = None, []
        self._modules.release()
        self._records = Records({}, (), [], (), bool)
        for table in (self._places, self._later_places, self._first, self._latest, self._fixed, self._parcels):
            table.clear()

    def message_for(self, value: object, *, is_for_later_function: bool) -> Message:
        summaries = Summaries(lambda it: id(it) in self._fixed)
        self._modules.forget_the_present()
        self._records.forget()
        parcels: dict[bytes, _Parcel] = {}
        changes: dict[Slot, tuple[bytes, bool]] = {}
        fixed: list[Any] = []

        def add_changes_for(definition: Any) -> None:
            for slot, parcel, is_replaced in self._changes_for(definition, summaries):
                parcels[parcel.label.id], changes[slot] = parcel, (parcel.label.id, is_replaced)
            for record in self._records.of([definition]) if changes else ():
                if record not in self._first_records:
                    raise SerializationError(record.objection())

        def place_of(definition: Any) -> Place | None:
            if id(definition) in self._fixed:
                fixed.append(definition)
                return self._fixed[id(definition)]
            if not _parcels.travels_by_value(definition):
                return None
            add_changes_for(definition)
            known = self._unchanged_place(definition, summaries)
            parcel, number = known or (self._pack(definition, summaries, is_later=True), 0)
            parcels[parcel.label.id] = parcel
            return Place(parcel.label.id, number)

        pickled, *buffers = _parcels.PlacingPickler(place_of).parts(value)
        # A lambda may call a method of its argument, which must then see what the lambda does.
        is_later = is_for_later_function or bool(parcels)
        for definition in fixed if is_later else ():
            add_changes_for(definition)
        later: dict[bytes, Label] = {}
        pending = list(parcels.values())
        while pending:
            if (parcel := pending.pop()).label.id not in later and parcel.label.id not in self._parcels:
                later[parcel.label.id] = parcel.label
                pending += parcel.needs
        needs = [*(self._fixed[id(it)].parcel for it in fixed), *parcels]
        return Message(pickled, buffers, needs, list(later.values()), changes, is_later, [])

    def _changes_for(self, definition: Any, summaries: Summaries) -> Iterator[tuple[Slot, _Parcel, bool]]:
        reached = _reach(summaries, _own_global(definition), [definition], self._fixed)
        for slot, (value, _) in _in_order(reached):
            first, latest, digest = self._first.get(slot), self._latest.get(slot), summaries.digest(value)
            if first and first.value is value and first.digest == digest:
                continue
            if not (latest and latest.value is value and latest.digest == digest):
                if not (first or latest) and self._modules.is_unchanged((str(slot[0][0]), slot[1])):
                    self._first[slot] = _Version(value, digest, None)  # The process has it from its own import.
                    continue
                if latest and latest.parcel:
                    self._forget(latest.parcel)
                parcel = self._pack_global(slot, value, summaries, is_later=True)
                latest = self._latest[slot] = _Version(value, digest, parcel)
                self._note_places(parcel, self._later_places)
            assert latest.parcel
            yield slot, latest.parcel, bool(first and first.value is not value and first.digest != digest)

    def _forget(self, parcel: _Parcel) -> None:
        for each in parcel.objects:
            if self._later_places.get(id(each), (None,))[0] is parcel:
                self._later_places.pop(id(each), None)

    def _unchanged_place(self, value: object, summaries: Summaries) -> tuple[_Parcel, int] | None:
        if id(value) in self._fixed:
            return self._places[id(value)]
        for known in (self._later_places.get(id(value)), self._places.get(id(value))):
            if known and all(summaries.of(each).digest == digest for each, digest in known[0].digests):
                return known
        return None

    def _pack_global(self, slot: Slot, value: object, summaries: Summaries, *, is_later: bool) -> _Parcel:
        """A global that cannot be sent is an error only if it is used."""
        error = summaries.of(value).error
        if error is None or self._modules.home_of(value, is_later=is_later):
            try:
                return self._pack(value, summaries, is_later=is_later)
            except Exception as raised:  # Pickling runs the value's own code, which may raise anything.
                error = raised
        if path := self._modules.name_of(value):  # The script has imported it, and so does the process.
            return self._pack(Call(variable_of_module, path, type(value).__qualname__), summaries, is_later=is_later)
        reason = f"{slot[1]!r} could not be sent to the pool's process, so make it in the initializer. {error}"
        return self._pack(Call(Unsent, reason), summaries, is_later=is_later)

    def _pack(self, value: object, summaries: Summaries, *, is_later: bool) -> _Parcel:
        needs: dict[_Parcel, None] = {}
        places, later_places = self._places, self._later_places

        def place_of(obj: object) -> Place | None:
            if id(obj) not in places and id(obj) not in later_places:
                return None
            if known := self._unchanged_place(obj, summaries) if is_later else places[id(obj)]:
                needs[known[0]] = None
                return Place(known[0].label.id, known[1])
            return None

        packer = _parcels.Packer(value, summaries, place_of, lambda it: self._modules.home_of(it, is_later=is_later))
        ref, objects = treadle.put(packer), [value, *packer.objects.values()]
        names, records = frozenset(packer.names), self._records.of(packer.objects.values())
        label = Label(os.urandom(12), ref, next(_order), frozenset(packer.needs), names, packer.finds_any, records)
        guarded = [value, *(() if is_later else filter(_is_top_level, packer.objects.values()))]
        parcel = _Parcel(objects, list(needs), label, [(it, summaries.of(it).digest) for it in guarded])
        if not is_later:
            self._parcels[label.id] = _parcels.contents[label.id] = parcel
            self._note_places(parcel, places)
            self._copied_views += packer.views.copied
        return parcel

    def _note_places(self, parcel: _Parcel, places: dict[int, tuple[_Parcel, int]]) -> None:
        for number, each in enumerate(parcel.objects[1:], 1):
            places[id(each)] = parcel, number
        # A sentinel may be a string or a tuple.
        if type(value := parcel.objects[0]) in (str, bytes, float, tuple, frozenset) and value:
            places.setdefault(id(value), (parcel, 0))


class Outgoing:
    """Is unpickled as the message for a value. It is made only as it is sent, which keeps the refs in it alive."""

    def __init__(self, snapshot: Snapshot, value: object, function: Outgoing | None = None) -> None:
        self._snapshot, self._value, self._function = snapshot, value, function
        self._is_later = False

    def items(self, items: list[Any]) -> Outgoing:
        """Returns the arguments for this function, which must be pickled before they are."""
        return Outgoing(self._snapshot, items, self)

    def __reduce__(self) -> Any:
        is_for_later_function = self._function is not None and self._function._is_later
        message = self._snapshot.message_for(self._value, is_for_later_function=is_for_later_function)
        self._is_later = message.is_later
        return Message, tuple(message if self._function else message._replace(outdated=self._snapshot.outdated()))


def _digest_of(memory: Any) -> bytes:
    if file_views.may_be_a_view(type(memory)):  # A mapped file may be too large to copy.
        return hashlib.sha256(sys.modules["numpy"].asarray(memory).ravel("K").view("u1")).digest()
    return hashlib.sha256(bytes(memory)).digest()


def _is_top_level(value: Any) -> bool:
    return _parcels.travels_by_value(value) and _parcels.has_lasting_name(value)


# Each slot that was found, with its value and its namespace.
_Found = dict[Slot, tuple[object, dict[str, Any]]]


def _globals_named_by(summaries: Summaries, start: tuple[Any, tuple[Any, ...]], others: set[str]) -> _Found:
    scripts = [vars(sys.modules["__main__"])]
    if _parcels.travels_by_value(start[0]) and hasattr(start[0], "__globals__"):
        scripts.append(start[0].__globals__)
    definitions: dict[Slot, dict[str, Any]] = {
        (_parcels.module_of(namespace), name): namespace
        for namespace in scripts
        for name, value in namespace.copy().items()
        if _is_top_level(value) or name in others
    }
    return _reach(summaries, definitions, [start], {})


def _own_global(definition: Any) -> dict[Slot, dict[str, Any]]:
    """A later definition that is a global lasts from call to call, with its defaults and its attributes."""
    namespace = getattr(definition, "__globals__", vars(sys.modules["__main__"]))
    name = definition.__name__
    return {(_parcels.module_of(namespace), name): namespace} if namespace.get(name) is definition else {}


def _reach(
    summaries: Summaries, names: dict[Slot, dict[str, Any]], values: Iterable[object], fixed: dict[int, Place]
) -> _Found:
    """Finds the globals that these names and values lead to, and the attributes of each `fixed` definition."""
    found: _Found = {}
    seen: set[int] = set()
    pending = [Summary(None, names=names, definitions=list(values))]
    while pending:
        reached = (summary := pending.pop()).definitions.copy()
        for slot, namespace in summary.names.items():
            if slot not in found and slot[1] in namespace:
                found[slot] = namespace[slot[1]], namespace
                reached.append(namespace[slot[1]])
        for value in reached:
            if id(value) not in seen:
                seen.add(id(value))
                pending.append(summaries.of(value))
                if id(value) in fixed:
                    attributes = _parcels.attributes_of(value)
                    found.update(((fixed[id(value)], name), (it, attributes)) for name, it in attributes.items())
    return found


def _in_order(found: _Found) -> list[tuple[Slot, tuple[object, dict[str, Any]]]]:
    """Puts values in the order in which the script made them, so that each tends to need only what it is made of."""
    positions: dict[int, dict[str, int]] = {}

    def rank(slot: Slot) -> tuple[bool, int]:
        value, namespace = found[slot]
        if id(namespace) not in positions:
            positions[id(namespace)] = {name: position for position, name in enumerate(namespace.copy())}
        return type(value) not in (str, bytes, float), positions[id(namespace)].get(slot[1], 0)

    return [(slot, found[slot]) for slot in sorted(found, key=rank)]
