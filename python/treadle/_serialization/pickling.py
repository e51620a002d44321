"""Pickles the values that the extension has no faster encoding for.

The result is what cloudpickle would write, except for tables, for code, for state that it would leave out, and where a
serializer is registered. A task may return thousands of small values, so picklers are reused, and the common case (an
instance of an importable class) is decided here, before cloudpickle's slower checks. The extension collects the refs
inside a value, and lays out its buffers.

A task's result has a pickler of its own, because a rerun is accepted only if it gives the same bytes.
"""

from __future__ import annotations

import contextlib
import copyreg
import enum
import itertools
import pickle
import sys
import weakref
from collections.abc import Callable, Iterator
from functools import cached_property
from types import BuiltinMethodType, CellType, CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, TypeVar

import cloudpickle

from treadle._native import ObjectRef, Task, current_task
from treadle._serialization import tables
from treadle._serialization.definitions import (
    class_changes,
    class_copies,
    classes,
    code,
    early_members,
    enums,
    missing_members,
    type_hints,
)
from treadle._serialization.imports import import_module, loads
from treadle._serialization.repeatable import class_history, sets
from treadle._serialization.repeatable.rerun_notes import note_unrepeatable
from treadle._serialization.repeatable.twins import Twins
from treadle._serialization.values import exception_state, file_views, folders, instances
from treadle.exceptions import SerializationError

T = TypeVar("T")
S = TypeVar("S")

_PROTOCOL = 5
_HOOKS = ("__reduce_ex__", "__reduce__", "__getstate__", "__getnewargs__", "__getnewargs_ex__")
_SETS = (set, frozenset)
_NUMPY_MODULES = ("numpy", "numpy.rec")
# Cloudpickle's reducers for the types that pickle refuses, such as modules and code. Other libraries add to it.
_CLOUDPICKLE_REDUCERS: dict[type, Callable[[Any], Any]] = cloudpickle.Pickler.dispatch_table.maps[0]
_OWN_REDUCERS: dict[type, Callable[[Any], Any]] = {
    memoryview: instances.reduce_view,
    CellType: code.reduce_cell,
    cached_property: classes.reduce_cached_property,
}
# Each of these takes any object whose class is in that module, and returns None for those that need nothing special.
_REDUCERS_BY_MODULE = {"dataclasses": classes.reduce_marker, **dict.fromkeys(type_hints.MODULES, type_hints.reduce)}
_REDUCERS_BY_MODULE |= folders.REDUCERS
# What is done for one of these says nothing of the next one of its class.
_SPECIAL_MODULES = {*_REDUCERS_BY_MODULE, *code.GENERATOR_MODULES}
_SPECIAL_KINDS = (type, FunctionType, MethodType, BuiltinMethodType)

# The registered serializers, as reducers. The extension looks here before it encodes an array or a table by itself.
serializers: dict[type, Callable[[Any], Any]] = {}
# Reducers for the types of which a result must leave something out, because it differs from run to run. Each is also
# given a name that is unique to the object and is the same in every run, or None while the object's place is not known.
result_reducers: dict[type, Callable[[Any, str | None], Any]] = {}


def register_serializer(cls: type[T], *, serializer: Callable[[T], S], deserializer: Callable[[S], T]) -> None:
    """Makes this process send each instance of `cls` as `serializer(instance)`, which must itself be picklable.

    The reader calls `deserializer` on that. The deserializer travels with the value, so a reader registers nothing.
    As in Ray, the registration applies only to this process and only to `cls` itself, not to its subclasses: a task
    that returns such an instance must register the serializer too. A second registration replaces the first.
    """
    if not isinstance(cls, type):
        raise TypeError(f"A serializer is registered for a class, not for {cls!r}.")
    if not callable(serializer) or not callable(deserializer):
        raise TypeError(f"The serializer and the deserializer must be callable, not {serializer!r}, {deserializer!r}.")
    serializers[cls] = lambda value: (deserializer, (serializer(value),))


def deregister_serializer(cls: type) -> None:
    """Undoes `register_serializer` in this process. Does nothing if `cls` has no serializer."""
    serializers.pop(cls, None)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Pickles one value after another. Each pickle stands alone, and the pickler keeps nothing of a value."""

    # Cloudpickle's table is a ChainMap, in which a miss costs more than pickling a small object does.
    dispatch_table = copyreg.dispatch_table

    def __init__(self, out_of_band: bool) -> None:
        self._chunks: list[bytes] = []
        self._buffers: list[pickle.PickleBuffer] = []
        # The classes of the objects in the present value, apart from builtin ones and those of the table libraries.
        self._kinds: set[type] = set()
        # Those of them whose instances have been found to need nothing special.
        self._plain_kinds: set[type] = set()
        # This is set only while a value that could not be pickled is tried again.
        self._is_sendable: dict[int, tuple[bool, object]] | None = None
        self._unfinished = early_members.Unfinished()
        file = SimpleNamespace(write=self._chunks.append)
        super().__init__(file, _PROTOCOL, self._buffers.append if out_of_band else None)

    def parts(self, value: object, *, is_one_of_several: bool = False) -> list[Any]:
        """Returns the value's pickle, followed by its out-of-band buffers.

        The buffers of several values are all written after the last value has been pickled. A user's own reducer may
        fill the same array for each value, so the buffers of a value that has such a reducer are copied now.
        """
        try:
            self._dump_with_obj_if_possible(value)
            if is_one_of_several and self._buffers and any(map(has_python_reducer, self._kinds)):
                self._buffers[:] = [pickle.PickleBuffer(bytes(buffer.raw())) for buffer in self._buffers]
            return [b"".join(self._chunks), *self._buffers]
        except (TypeError, pickle.PicklingError) as error:
            raise SerializationError(
                f"Could not serialize a value of type {type(value).__name__}: {error}. Arguments, results and whatever "
                "a remote function or class refers to must be picklable: make locks, files and the like where they are "
                "used, or call treadle.util.register_serializer."
            ) from error
        finally:
            self._forget()

    def _dump_with_obj_if_possible(self, value: object) -> None:
        """What plain pickle leaves out must not make a value unpicklable, as the `obj` of an `AttributeError` could."""
        try:
            self.dump(value)
        except Exception as error:  # Pickling runs the value's own code, which may raise anything.
            if _is_too_deep(error) or not any(map(_has_optional_parts, self._kinds)):
                raise
            self._forget()
            self._is_sendable = {}
            try:
                self.dump(value)
            finally:
                self._is_sendable = None

    def _may_send(self, obj: object) -> bool:
        if self._is_sendable is None:
            return True
        if id(obj) not in self._is_sendable:
            self._is_sendable[id(obj)] = _Trial(out_of_band=True).can_pickle(obj), obj
        return self._is_sendable[id(obj)][0]

    def _forget(self) -> None:
        self.memo: Any = {}  # `clear_memo` would keep the memo at its largest size, and wipe all of it each time.
        self.globals_ref.clear()
        self._chunks.clear()
        self._buffers.clear()
        self._kinds.clear()
        self._plain_kinds.clear()

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) in self._plain_kinds and not self._unfinished:
            return NotImplemented
        return early_members.completed(obj, self._reduce_specially(obj), self._unfinished, self._written, _PROTOCOL)

    def _written(self) -> dict[int, tuple[int, object]]:
        """Returns the place in the pickle of each object so far, by its `id`."""
        return dict(self.memo.copy())

    def _reduce_specially(self, obj: Any) -> Any:
        kind = type(obj)
        if kind in self._plain_kinds:
            return NotImplemented
        if kind is FunctionType or issubclass(kind, type):
            if _is_importable(obj):
                return NotImplemented
            if (reduced := self._reduce_by_value(obj)) is not NotImplemented:
                return reduced
        if kind is CodeType:
            return code.reduce_code(obj)
        if (kind is MethodType or kind is BuiltinMethodType) and (reduced := code.reduce_random_function(obj)):
            return reduced
        if kind not in serializers and (reduced := code.reduce_watched_generator(obj)):
            return reduced
        module = str(kind.__module__)
        if (own := _REDUCERS_BY_MODULE.get(module)) and kind not in serializers and (reduced := own(obj)):
            return reduced
        if reducer := serializers.get(kind) or _OWN_REDUCERS.get(kind) or _CLOUDPICKLE_REDUCERS.get(kind):
            self._kinds.add(kind)
            return reducer(obj)
        if module == code.NUMPY_RANDOM and (reduced := code.reduce_random_state(obj)):
            # A task that seeds its own draws means nothing by that for the reader of its result.
            if not isinstance(self, _ResultPickler):
                code.warn_if_seeded(obj)
            return reduced
        if (may_be_a_view := file_views.may_be_a_view(kind)) and (reduced := file_views.reduce(obj)) is not None:
            return reduced
        if module.partition(".")[0] in tables.LIBRARIES and not issubclass(kind, BaseException):
            return tables.reduce(obj)
        if getattr(getattr(kind, "__getstate__", None), "__module__", None) in tables.POLARS_MODULES:
            tables.check_subclass(obj)
            self._kinds.add(kind)
            return (instances.may_lose_state(kind) and instances.reduce(obj, self._may_send)) or NotImplemented
        self._kinds.add(kind)
        if exception_state.is_needed_for(kind):
            return exception_state.reduce(obj, self._may_send)
        if instances.may_lose_state(kind):
            return instances.reduce(obj, self._may_send) or NotImplemented
        if not (may_be_a_view or module in _SPECIAL_MODULES or issubclass(kind, _SPECIAL_KINDS)):
            self._plain_kinds.add(kind)
        return NotImplemented

    def _reduce_by_value(self, definition: Any) -> Any:
        """Returns `NotImplemented` for a function or a class that cloudpickle sends by name after all."""
        if type(definition) is FunctionType:
            if type_hints.is_deferred_annotator(definition):
                return type_hints.reduce_annotator(definition)
            reduced = type_hints.reduce_function(definition, super().reducer_override)
            if reduced is NotImplemented:
                return reduced
            return code.with_own_cells(code.with_readers_variables(reduced))
        if code.is_new_class(definition):
            _name_classes_from(definition)
        if (reduced := super().reducer_override(definition)) is NotImplemented:
            return reduced
        if is_enum := issubclass(definition, enum.Enum):
            self._kinds.add(type(definition))
            make, *rest = enums.completed(
                definition, reduced, self._may_send, is_in_result=isinstance(self, _ResultPickler)
            )
            reduced = class_copies.make_enum if make is enums.make_enum else make, *rest
        reduced = class_copies.with_descendants(definition, reduced)
        reduced = missing_members.with_refusal(definition, reduced, self._written)
        if not isinstance(self, _ResultPickler):
            reduced = class_changes.with_stamps(definition, reduced)
        return code.with_slots(definition, classes.completed(definition, reduced, is_enum=is_enum))


class _Trial(_Pickler):
    """Tries a part that may be left out. Any such part inside it has a trial of its own."""

    def can_pickle(self, obj: object) -> bool:
        try:
            self.dump(obj)
        except Exception:  # Pickling runs the value's own code, which may raise anything.
            return False
        return True

    def _may_send(self, obj: object) -> bool:
        return False


class Copied:
    """Wraps a value so that it is unpickled as a private copy. Code written for executors expects writable arrays."""

    def __init__(self, value: object) -> None:
        self.value = value

    def __reduce__(self) -> tuple[Any, ...]:
        return loads, (dumps(self.value),)


class ValuePickler(_Pickler):
    """The base of picklers that treat some objects specially. Only `imports.loads` can read their output."""

    def __init__(self) -> None:
        super().__init__(out_of_band=True)


class Prefix(_Pickler):
    """The start of many pickles, which has the objects that their values share.

    `pickled`, followed by what `parts_after` gives, is one pickle of that value. So an object that is in both is still
    one object. `refs` are the refs in `pickled`, which must be sent along with it to be kept alive.
    """

    def __init__(self, shared: list[Any]) -> None:
        super().__init__(out_of_band=False)
        self.pickled: bytes = self.parts(shared)[0].removesuffix(pickle.STOP) + pickle.POP
        self.refs = [each for _, each in self._last_memo.values() if type(each) is ObjectRef]

    def dump(self, value: object) -> None:
        super().dump(value)
        self._last_memo, self._last_globals = self.memo.copy(), self.globals_ref.copy()

    def parts_after(self, value: object) -> list[Any]:
        return _Continuation(self._last_memo, self._last_globals).parts(value)


class _Continuation(ValuePickler):
    def __init__(self, memo: dict[int, Any], globals_ref: dict[int, Any]) -> None:
        super().__init__()
        self._first_memo, self._first_globals = memo, globals_ref

    def dump(self, value: object) -> None:
        self.memo = self._first_memo
        self.globals_ref.update(self._first_globals)
        super().dump(value)


class _OrderedSet:
    """Is unpickled as the set that it was made from."""

    def __init__(self, original: set[Any] | frozenset[Any], members: list[Any]) -> None:
        self._original, self._members = original, members

    def reduce(self) -> tuple[Any, ...]:
        # The members may refer back to the set. So a set is filled after it has been made, and the pickler finds its
        # way back to a frozen set through a new tuple.
        if type(self._original) is set:
            return set, (), tuple(self._members), None, None, set.update
        return frozenset, (tuple(self._members),)


class _ResultPickler(_Pickler):
    """Writes bytes that depend neither on addresses nor on what this process has done before.

    Only `imports.loads` can read them, because `persistent_id` is the one hook that is called for strings and sets.
    """

    def __init__(self, result_name: str = "", out_of_band: bool = True) -> None:
        self.result_name, self._out_of_band = result_name, out_of_band
        self._definitions = self._named = 0
        # This has the first of each group of equal strings or dtypes.
        self._firsts: dict[object, object] = {}
        self._sets: dict[int, _OrderedSet] = {}
        self._orderer: Any = None
        # Ordering a set looks at how objects will be pickled. A reducer may have side effects, so it runs only once.
        # Each object is kept beside its reduction, so that its id is not used again.
        self._reductions: dict[int, tuple[Any, object]] = {}
        self._begun: set[int] = set()
        # The objects of the members in whose place others have been written. None if that is not to be done.
        self._passed_over: dict[int, object] | None = {}
        self._twins: Twins | None = None
        super().__init__(out_of_band)

    def parts_at_any_depth(self, value: object, *, is_one_of_several: bool = False) -> list[Any]:
        """Ordered sets need a deeper stack than others. A result that may not be repeatable is better than none."""
        reductions = self._reductions
        try:
            return self.parts(value, is_one_of_several=is_one_of_several)
        except _SharedWithMembersError:
            self._passed_over = None
            self._reductions = {key: it for key, it in reductions.items() if not _is_definition(type(it[1]))}
            return self.parts_at_any_depth(value, is_one_of_several=is_one_of_several)
        except SerializationError as error:
            if not _is_too_deep(error):
                raise
            note_unrepeatable()
            return _SecondTry(reductions, self._out_of_band).parts(value, is_one_of_several=is_one_of_several)

    def dump(self, value: object) -> None:
        self._orderer = sets.Orderer(value, self._reduction_of)
        super().dump(value)

    def _forget(self) -> None:
        super()._forget()
        self._definitions = self._named = 0
        self._firsts.clear()
        self._sets.clear()
        self._reductions = {}
        self._begun.clear()
        self._passed_over, self._twins = {}, None
        self._orderer = None

    def continue_from(self, start: PickledClass) -> None:
        """Makes the next pickle begin with the class that `start` has pickled, and refer to that definition."""
        self.memo = start.memo
        self.globals_ref.update(start.globals_ref)
        self._firsts.update(start._firsts)
        self._sets.update(start._sets)
        self._reductions.update(start._reductions)
        self._passed_over, self._twins = dict(start._passed_over or {}), start._twins and start._twins.copy()
        self._chunks += [*start._chunks[:-1], start._chunks[-1].removesuffix(pickle.STOP) + pickle.POP]
        self._buffers += start._buffers

    def persistent_id(self, obj: Any) -> object:
        kind = type(obj)
        if kind is str:
            # A pickle records whether two equal strings are one object, which depends on interning and on caches.
            return self._firsts.setdefault(obj, obj)
        if self._twins and not self._twins.unite(self, obj):
            raise _SharedWithMembersError
        if self._passed_over and id(obj.__globals__ if kind is FunctionType else obj) in self._passed_over:
            raise _SharedWithMembersError
        if kind is set or kind is frozenset:
            if id(obj) not in self._sets:
                self._sets[id(obj)] = _OrderedSet(obj, self._orderer.in_order(obj))
            return self._sets[id(obj)]
        return _first_equal_dtype(obj, self._firsts) if type(kind) is not type else None

    def reducer_override(self, obj: Any) -> Any:
        return early_members.completed(obj, self._reduce_in_order(obj), self._unfinished, self._written, _PROTOCOL)

    def _written(self) -> dict[int, tuple[int, object]]:
        memo = super()._written()
        return memo | {key: memo[id(it)] for key, it in self._sets.items() if id(it) in memo}

    def _reduce_in_order(self, obj: Any) -> Any:
        kind: Any = type(obj)
        if kind is _OrderedSet:
            return obj.reduce()
        if reducer := result_reducers.get(kind):
            self._named += 1
            return reducer(obj, f"{self.result_name}.{self._named}")
        # A cycle may lead back to an object before its arguments are complete. It then needs new ones.
        reduced = self._reduce(obj) if id(obj) in self._begun else self._reduction_of(obj)
        self._begun.add(id(obj))
        if issubclass(kind, _SETS):
            match reduced:
                case (maker, (sets.Members() as members,), *state):
                    if sets.has_own_order(kind):
                        return maker, (sets.in_own_order(obj, members, self._orderer),), *state
                    return maker, (self._orderer.in_order(members),), *state
        return _with_items_as(iter, reduced)

    def _reduction_of(self, obj: Any) -> Any:
        if (known := self._reductions.get(id(obj))) is None:
            known = self._reductions[id(obj)] = self._reduce(obj), obj
        return known[0]

    def _reduce(self, obj: Any) -> Any:
        """Does what `__reduce_ex__` does, with lists for iterators. A definition that travels by name is left alone."""
        kind: Any = type(obj)
        if kind is Copied:
            return loads, (_ResultPickler(self.result_name, out_of_band=False).parts_at_any_depth(obj.value)[0],)
        if _is_definition(kind):
            return self._reduce_definition(obj)
        if reducer := result_reducers.get(kind):
            return reducer(obj, None)
        reduced = self._reduce_specially(obj)
        if reduced is NotImplemented and kind in copyreg.dispatch_table:
            reduced = copyreg.dispatch_table[kind](obj)
        if reduced is NotImplemented and kind.__module__ in _NUMPY_MODULES:
            reduced = import_module("treadle._serialization.repeatable.padding").reduce(obj)
        if reduced is NotImplemented:
            # As in pickle, an object that hides `__reduce_ex__` is asked for `__reduce__`.
            reduced = obj.__reduce_ex__(_PROTOCOL) if hasattr(obj, "__reduce_ex__") else obj.__reduce__()
            if issubclass(kind, _SETS) and _is_pickled_as_a_set(kind):
                maker, (members,), *state = reduced
                return maker, (sets.Members(members),), *state
        return _with_items_as(list, _without_address(kind, reduced))

    def _reduce_definition(self, definition: Any) -> Any:
        if _is_importable(definition):
            return NotImplemented
        if type(definition) is not FunctionType:
            self._definitions += 1
            code.name_if_new(definition, f"{self.result_name}.{self._definitions}.{definition.__name__}")
        reduced = self._reduce_specially(definition)
        code.remove_history(reduced)
        if type(definition) is not FunctionType:
            return self._without_history(definition, reduced)
        return reduced if type_hints.is_deferred_annotator(definition) else code.without_folder(definition, reduced)

    def _without_history(self, definition: Any, reduced: Any) -> Any:
        is_class = isinstance(definition, type) and reduced is not NotImplemented and len(reduced) > 2
        if is_class and self._passed_over is not None and (own := class_history.displaced_members(definition)):
            members = reduced[2][0]
            # A number or a string that a task has assigned shares nothing, and stays.
            own = {name: it for name, it in own.items() if type(members.get(name)) not in sets.SCALARS}
            passed_over, pairs = _only_in({name: members[name] for name in own}, own)
            if passed_over or pairs:
                memo, self._twins = self.memo.copy(), self._twins or Twins()
                is_written = any(key in passed_over for key in (*memo, *self._sets, *self.globals_ref))
                if is_written or not self._twins.add(pairs, memo):
                    raise _SharedWithMembersError
                members.update(own)
                self._passed_over |= passed_over
        return code.with_id(definition, reduced, class_history.id_in_result)


class _SharedWithMembersError(Exception):
    """A result holds an object of a class's present members that has no twin, so those must be written after all."""


class _MembersDescriber(_ResultPickler):
    """Writes the content of a class's members. Any class or ref among them is only named."""

    def persistent_id(self, obj: Any) -> object:
        if type(obj) is ObjectRef:
            return obj.hex()
        return id(obj) if type(obj) is TypeVar or isinstance(obj, type) else super().persistent_id(obj)

    def _reduce(self, obj: Any) -> Any:
        _refuse_foreign_reducer(type(obj))
        return super()._reduce(obj)

    def describe(self, members: object) -> tuple[list[bytes], dict[int, object]]:
        """Returns the pickle, and the objects and namespaces that are in it, in an order that depends only on it."""
        try:
            self.dump(members)
            in_order = sorted(self.memo.copy().items(), key=lambda it: it[1][0])
            objects = {key: each for key, (_, each) in in_order if type(each) not in sets.SCALARS}
            objects |= self._sets | self.globals_ref
            return [b"".join(self._chunks), *(bytes(buffer.raw()) for buffer in self._buffers)], objects
        finally:
            self._forget()  # This pickler is in a cycle, and would keep the members' refs until a collection.


def _only_in(present: object, own: object) -> tuple[dict[int, object], list[tuple[object, object]]]:
    """Finds the objects that `present` has and `own` lacks, or none unless the two have the same content.

    Returns those for which nothing can stand, and the others, each with its twin in `own`.
    """
    try:
        (content, objects), (own_content, own_objects) = (_MembersDescriber().describe(it) for it in (present, own))
    except Exception:  # Pickling the result itself will raise a more helpful error, if there is one.
        return {}, []
    if content != own_content:
        return {}, []
    twins = dict(zip(objects, own_objects.values(), strict=False))
    lacking = {key: each for key, each in objects.items() if key not in own_objects}
    # A set or a namespace is written through another object, so the pickler's memo does not know it.
    pairs = [(each, twins[key]) for key, each in lacking.items() if key == id(each)]
    return {key: each for key, each in lacking.items() if key != id(each)}, pairs


def digest_of_members(members: object) -> object:
    """Returns something that is equal to another digest only if the members have the same content."""
    import hashlib

    try:
        return [hashlib.blake2b(part).digest() for part in _MembersDescriber().describe(members)[0]]
    except Exception:  # Pickling runs the members' own code, which may raise anything.
        return object()


def _refuse_foreign_reducer(kind: type) -> None:
    if not _is_definition(kind) and _has_foreign_reducer(kind):
        raise pickle.PicklingError("a reducer may have side effects, so it runs only when its object is sent")


def _first_equal_dtype(obj: Any, firsts: dict[object, object]) -> object:
    """Returns None unless this is a dtype of NumPy's that cannot be changed in place.

    A pickle records whether two equal dtypes are one object, and pandas takes them from its caches.
    """
    if type(obj).__module__ != "numpy.dtypes" or obj.kind not in "biufcmMOSU" or obj.names is not None or obj.metadata:
        return None
    return firsts.setdefault((type(obj), obj.str, obj.metadata is None), obj)


class _SchemaPickler(_Pickler):
    def __init__(self) -> None:
        self._firsts: dict[object, object] = {}
        super().__init__(out_of_band=False)

    def persistent_id(self, obj: Any) -> object:
        if type(obj) is str:
            return self._firsts.setdefault(obj, obj)
        return _first_equal_dtype(obj, self._firsts) if type(type(obj)) is not type else None


def dump_schema(schema: object) -> bytes:
    """Returns a pickle for `imports.loads`, which does not say whether equal strings or dtypes were one object."""
    pickled: bytes = _SchemaPickler().parts(schema)[0]
    return pickled


class _ClassDescriber(_ResultPickler):
    """Writes what a class consists of, and lists the classes in it that have no id yet."""

    def __init__(self, name: str) -> None:
        super().__init__(name)
        self.new_classes: list[type] = []

    def _reduce(self, obj: Any) -> Any:
        _refuse_foreign_reducer(type(obj))
        return super()._reduce(obj)

    def _without_history(self, definition: Any, reduced: Any) -> Any:
        return reduced

    def _reduce_definition(self, definition: Any) -> Any:
        if not code.is_new_class(definition):
            return super()._reduce_definition(definition)
        self.new_classes.append(definition)
        return code.describe_class(definition)


# This counts the occasions on which each attempt has named classes.
_namings: weakref.WeakKeyDictionary[Task, Iterator[int]] = weakref.WeakKeyDictionary()


def _name_classes_from(kind: type) -> None:
    """Gives a class that a task sends for the first time, and the new classes in it, the ids that a rerun will give.

    The class may be in the task's result later. Its id has a digest in it, because two attempts may define it
    differently, and whoever hears from both must then have two classes.
    """
    if (task := current_task()) is None:
        return code.name_within_run(kind)
    if task.kind != "function":
        return
    import hashlib

    name = f"{task.original_id}.sent.{next(_namings.setdefault(task, itertools.count()))}"
    describer = _ClassDescriber(name)
    with contextlib.suppress(Exception):  # The ids are then drawn at random, if the class can be pickled at all.
        pickled, *buffers = describer.parts(kind)
        digest = hashlib.blake2b(pickled, digest_size=16)
        for buffer in buffers:
            digest.update(buffer.raw())
        for number, each in enumerate(describer.new_classes):
            code.name_if_new(each, f"{name}.{number}.{digest.hexdigest()}")


class _SecondTry(_Pickler):
    """Pickles a result that was too deep for its own pickler, without running a user's reducer again."""

    def __init__(self, reductions: dict[int, tuple[Any, object]], out_of_band: bool) -> None:
        self._reductions = reductions
        super().__init__(out_of_band)

    def reducer_override(self, obj: Any) -> Any:
        # Functions are reduced anew, since they share their globals only with those of the same pickler.
        if id(obj) in self._reductions and not _is_definition(type(obj)):
            self._kinds.add(type(obj))
            return _with_items_as(iter, self._reductions.pop(id(obj))[0])
        return super().reducer_override(obj)


class PickledClass(_ResultPickler):
    """A pickler that has written one class, such as a script's dataclass, and has kept its output and its memo."""

    def _forget(self) -> None:
        """Keeps everything, because other picklers continue from what this one has written."""

    def _dump_with_obj_if_possible(self, value: object) -> None:
        """A second try would follow the remains of the first. Each instance's own pickler makes that try."""
        self.dump(value)

    @staticmethod
    def of(kind: type, result_name: str) -> PickledClass | None:
        """Pickles the class, if it may travel by value and is sure to be in the pickle of each of its instances."""
        reduces_itself = any(
            getattr(kind, name) is not getattr(object, name) for name in ("__reduce__", "__reduce_ex__")
        )
        has_reducer = kind in serializers or kind in cloudpickle.Pickler.dispatch_table
        if reduces_itself or has_reducer or issubclass(kind, type | FunctionType) or _is_importable(kind):
            return None
        pickled = PickledClass(f"{result_name}.class")
        try:
            pickled.parts(kind)
        except _SharedWithMembersError:
            return None
        except SerializationError:
            return None  # Pickling the instance will raise a more helpful error.
        # The extension learns of the refs inside a value as they are pickled, so those must be pickled for each value.
        return None if any(type(each) is ObjectRef for _, each in pickled.memo.copy().values()) else pickled


class DefinitionPickler(_Pickler):
    """Pickles a function or a class, with its buffers inside, and notes the modules that unpickling it will import."""

    def __init__(self) -> None:
        super().__init__(out_of_band=False)
        self.modules: set[str] = set()

    def dumps(self, definition: object) -> bytes:
        pickled: bytes = self.parts(definition)[0]
        return pickled

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is CodeType:
            return code.reduce_code_with_source(obj)
        reduced = super().reducer_override(obj)
        if type(obj) is ModuleType:
            self.modules.add(obj.__name__)
        elif (
            reduced is NotImplemented and callable(obj) and isinstance(module := getattr(obj, "__module__", None), str)
        ):
            self.modules.add(module)  # This function or class travels by name. An instance's class is seen here too.
        return reduced


def has_python_reducer(kind: type, trusted_packages: tuple[str, ...] = ()) -> bool:
    """Whether pickling an instance of this class runs code that a user may have written."""
    is_registered = kind in serializers or kind in copyreg.dispatch_table
    hooks = (hook for name in _HOOKS if type(hook := getattr(kind, name, None)) is FunctionType)
    return is_registered or any(str(hook.__module__).partition(".")[0] not in trusted_packages for hook in hooks)


def _has_foreign_reducer(kind: type) -> bool:
    """Whether pickling an instance of this class runs Python code that is neither Python's own nor Treadle's."""
    reducers = [copyreg.dispatch_table.get(kind), *(getattr(kind, it, None) for it in _HOOKS)]
    packages = {str(it.__module__).partition(".")[0] for it in reducers if type(it) is FunctionType}
    return kind in serializers or bool(packages - sys.stdlib_module_names - {"treadle"})


def _with_items_as(convert: Callable[[Any], Any], reduced: Any) -> Any:
    """Converts the items with which a reduced list or dict is filled."""
    if type(reduced) is not tuple or len(reduced) < 4 or (len(reduced) == 5 and reduced[3] is reduced[4] is None):
        return reduced
    return *reduced[:3], *(None if items is None else convert(items) for items in reduced[3:5]), *reduced[5:]


def _without_address(kind: type, reduced: Any) -> Any:
    """A vectorizer of scikit-learn notes the `id` of the stop words that it has checked. It can check again."""
    if hasattr(kind, "_check_stop_words_consistency") and len(reduced) > 2 and type(reduced[2]) is dict:
        return *reduced[:2], {name: it for name, it in reduced[2].items() if name != "_stop_words_id"}, *reduced[3:]
    return reduced


def _has_optional_parts(kind: type) -> bool:
    return issubclass(kind, AttributeError | enum.EnumType) or instances.has_optional_parts(kind)


def _is_definition(kind: type) -> bool:
    return kind is FunctionType or kind is TypeVar or issubclass(kind, type)


def _is_too_deep(error: BaseException | None) -> bool:
    return error is not None and (isinstance(error, RecursionError) or _is_too_deep(error.__cause__))


def _is_pickled_as_a_set(kind: Any) -> bool:
    return kind.__reduce__ in (set.__reduce__, frozenset.__reduce__) and kind.__reduce_ex__ is object.__reduce_ex__


def _is_importable(definition: type | FunctionType) -> bool:
    """Whether cloudpickle is sure to pickle this class or function by its name. False leaves the choice to it."""
    module = getattr(definition, "__module__", None)
    if isinstance(module, str) and module not in sys.modules and code.is_imported_on_use(module):
        with contextlib.suppress(ImportError):
            import_module(module)  # Cloudpickle would otherwise send a copy of a class such as `numpy.rec.recarray`.
    return (
        isinstance(module, str)
        and module != "__main__"
        and getattr(sys.modules.get(module), getattr(definition, "__qualname__", ""), None) is definition
        and not cloudpickle.list_registry_pickle_by_value()
    )


# A pickler is taken out of its list while it works, since other threads and a value's own `__reduce__` pickle too.
_idle_picklers: dict[bool, list[_Pickler]] = {False: [], True: []}
_idle_result_picklers: list[_ResultPickler] = []


def pickle_parts(value: object, cache: dict[type, PickledClass | None] | None, result_name: str | None) -> list[Any]:
    """Returns the value's pickle as `bytes`, followed by a `PickleBuffer` for each out-of-band buffer.

    Results may share a `cache` if no class can change between them. A class that travels by value is
    then pickled once for all the values that are instances of it, or are lists or tuples that start with one. Each
    pickle still contains its own copy of the class.
    """
    if result_name is None:
        return _plain_parts(value, out_of_band=True)
    try:
        pickler = _idle_result_picklers.pop()
    except IndexError:
        pickler = _ResultPickler()
    pickler.result_name = result_name
    if cache is not None:
        kind = type(value[0] if (type(value) is list or type(value) is tuple) and value else value)
        if kind not in cache:
            cache[kind] = PickledClass.of(kind, result_name)
        if (start := cache[kind]) is not None:
            pickler.continue_from(start)
    parts = pickler.parts_at_any_depth(value, is_one_of_several=cache is not None)
    _idle_result_picklers.append(pickler)
    return parts


def _plain_parts(value: object, *, out_of_band: bool) -> list[Any]:
    idle = _idle_picklers[out_of_band]
    try:
        pickler = idle.pop()
    except IndexError:
        pickler = _Pickler(out_of_band)
    parts = pickler.parts(value)
    idle.append(pickler)
    return parts


def dumps(value: object) -> bytes:
    """Returns a pickle that has its buffers inside it."""
    pickled: bytes = _plain_parts(value, out_of_band=False)[0]
    return pickled
