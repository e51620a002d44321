"""Raises for what a class that travels by value lacks in its reader, where Python would silently do without it."""

from __future__ import annotations

import contextlib
import enum
import functools
import gc
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any, NoReturn

from cloudpickle import cloudpickle

from treadle._serialization.repeatable.sets import SCALARS
from treadle.exceptions import SerializationError

REFUSAL = "why no instance can be built"
"""Its key beside the members of a copy."""
# No instance runs these, apart from `__new__`, all of whose work is in the instance's state.
_NEEDLESS = frozenset({"__new__", "__init_subclass__", "__class_getitem__", "__subclasshook__", "__subclasses__"})
_HASHING, _RESTORING = ("__hash__", "__eq__"), ("__setstate__",)

# The classes in which places are held, each with its error if it has been asked for one. A hook may have caught that.
_errors: weakref.WeakKeyDictionary[type, str] = weakref.WeakKeyDictionary()


class _NotYet:
    """Holds the place of a member that has yet to be read."""

    def __init__(self, kind: type, name: str) -> None:
        self._kind, self._name = kind, name

    def __get__(self, instance: object, _owner: type | None = None) -> Any:
        # Python takes any error in looking `__hash__` up for a class that has none.
        return self._refuse if self._name in _HASHING else self._refuse()

    def _refuse(self, *_arguments: object) -> NoReturn:
        _errors[self._kind] = message = (
            f"{self._kind.__name__}.{self._name} is needed while its class is still being read, since the class leads "
            "to the instance that is being built, as by a global that a method uses. Define the class in a module."
        )
        raise SerializationError(message)


class _NotYetAssignable(_NotYet):
    __set__ = __delete__ = _NotYet._refuse


def places_for(members: dict[str, Any]) -> dict[str, bool]:
    """Returns the members that an instance could miss, each with whether it would hear of an assignment."""

    def is_needed(name: str, member: object) -> bool:
        is_data_of_pythons = name.startswith("__") and not hasattr(type(member), "__get__")
        return name not in _NEEDLESS and name != "_abc_impl" and not is_data_of_pythons

    return {name: hasattr(type(it), "__set__") for name, it in members.items() if is_needed(name, it)}


def hold_places(kind: type, places: dict[str, bool]) -> None:
    _errors.setdefault(kind, "")
    for name, is_assignable in places.items():
        if name not in vars(kind) or (name == "__hash__" and vars(kind)[name] is None):
            type.__setattr__(kind, name, (_NotYetAssignable if is_assignable else _NotYet)(kind, name))


def finish(kind: type) -> None:
    """Call this just before a class is given all its members."""
    if kind in _errors:
        _take_places(kind)
        if message := _errors.pop(kind):
            raise SerializationError(message)


@contextlib.contextmanager
def without_places(kinds: Iterable[type]) -> Iterator[None]:
    taken = [(kind, _take_places(kind)) for kind in kinds if kind in _errors]
    try:
        yield
    finally:
        for kind, places in taken:
            hold_places(kind, places)


def _take_places(kind: type) -> dict[str, bool]:
    places = {name: type(it) is _NotYetAssignable for name, it in vars(kind).items() if issubclass(type(it), _NotYet)}
    for name in places:
        type.__delattr__(kind, name)
    return places


def with_refusal(kind: type, reduced: Any, written: Callable[[], dict[int, Any]]) -> Any:
    """Takes the pickle of a class, and refuses it if a hook would read a table that the pickler is in the middle of.

    A table that has been begun, and holds an instance of a class that has not, is not finished.
    """
    for hooks in (_HASHING, _RESTORING) if len(reduced) > 2 else ():
        tables = _data_used_by(kind, hooks)
        memo = written() if tables else {}
        for name, table in tables:
            if _has_instance(kind, table, memo, only_as_key=hooks is _HASHING):
                make, arguments, (members, extras), *rest = reduced
                message = (
                    f"{kind.__name__}.{hooks[0]} uses {name}, which is not complete until the instance of "
                    f"{kind.__name__} that is inside it has been built. Define the class and {name} in a module."
                )
                return make, arguments, (members, extras | {REFUSAL: message}), *rest
    return reduced


def _data_used_by(kind: type, hooks: Iterable[str]) -> list[tuple[str, object]]:
    """Returns the variables that these methods use, or any that they name, apart from numbers, modules and code."""
    found, seen = [], set()
    pending: list[Any] = [vars(base)[name] for name in hooks for base in kind.__mro__ if name in vars(base)]
    for member in pending:
        function = member.__func__ if type(member) in (classmethod, staticmethod) else member
        function = function.fget if type(function) is property else function
        if type(function) is not FunctionType or function in seen or cloudpickle._should_pickle_by_reference(function):
            continue
        seen.add(function)
        code = function.__code__
        used = [(name, function.__globals__.get(name)) for name in cloudpickle._extract_code_globals(code)]
        cells = zip(code.co_freevars, function.__closure__ or (), strict=True)
        used += [(name, it) for name, cell in cells for it in gc.get_referents(cell)]
        used += [(name, vars(base)[name]) for name in _names_in(code) for base in kind.__mro__ if name in vars(base)]
        pending += [it for _, it in used]
        found += [(name, it) for name, it in used if _is_data(it)]
    return found


def _names_in(code: CodeType) -> list[str]:
    return [*code.co_names, *(name for it in code.co_consts if type(it) is CodeType for name in _names_in(it))]


def _is_data(value: object) -> bool:
    kind = type(value)
    return kind not in SCALARS and not issubclass(kind, type | ModuleType) and not hasattr(kind, "__get__")


def _has_instance(kind: type, table: object, memo: dict[int, Any], *, only_as_key: bool) -> bool:
    if id(table) not in memo:
        return False
    pending: list[tuple[Any, bool]] = [(table, False)]
    seen = set()
    for value, is_key in pending:
        if kind in type(value).__mro__ and (is_key or not only_as_key):
            return True
        if (id(value), is_key) not in seen:
            seen.add((id(value), is_key))
            keys = list(dict.keys(value)) if issubclass(type(value), dict) else []
            has_keys = issubclass(type(value), set | frozenset) or (is_key and issubclass(type(value), tuple))
            pending += [(it, has_keys) for it in gc.get_referents(value) if gc.is_tracked(it) and _is_data(it)]
            pending += [(it, True) for it in keys if gc.is_tracked(it) and _is_data(it)]
    return False


class _Subclasses:
    """Is a copy's `__subclasses__`. A class's pickle has its bases, but nothing leads from it to its subclasses."""

    def __init__(self, holder: str, names: list[str]) -> None:
        self._holder, self._names = holder, names

    def __get__(self, _instance: object, owner: type) -> Callable[[], list[type]]:
        return functools.partial(
            self._list if vars(owner).get("__subclasses__") is self else type.__subclasses__, owner
        )

    def _list(self, owner: type) -> list[type]:
        present: list[type] = type.__subclasses__(owner)
        places = {name: place for place, name in enumerate(self._names)}
        missing = places.keys() - {it.__name__ for it in present}
        # `isinstance` and `singledispatch` ask too, but only about a class that is here.
        caller = sys._getframe(1)
        is_pythons = str(caller.f_globals.get("__name__")).partition(".")[0] in sys.stdlib_module_names
        if missing and "__subclasses__" in caller.f_code.co_names and not is_pythons:
            raise SerializationError(
                f"{self._holder}.__subclasses__() lacks {', '.join(sorted(missing))}, which this process has not been "
                "sent. Name the subclasses in a list that the task uses, or define them in a module."
            )
        return sorted(present, key=lambda it: places.get(it.__name__, len(places)))


def with_subclasses(kind: type, reduced: Any) -> Any:
    """Takes the pickle of a class from the process that has defined it."""
    children: list[type] = type.__subclasses__(kind)
    is_special = issubclass(kind, type | enum.Enum) or vars(kind).get("_is_protocol") or "__subclasses__" in vars(kind)
    if not children or is_special or len(reduced) < 3:
        return reduced
    make, arguments, (members, extras), *rest = reduced
    guard = _Subclasses(kind.__name__, list(dict.fromkeys(it.__name__ for it in children)))
    return make, arguments, (members | {"__subclasses__": guard}, extras), *rest
