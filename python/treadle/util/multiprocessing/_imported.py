"""Finds, reads and writes the variables of the program's own modules.

Those are a module's globals, and the attributes, defaults and closures of its classes and functions. Installed modules
are left alone, since what they keep, such as `sys.path`, often belongs to one process.
"""

from __future__ import annotations

import contextlib
import enum
import gc
import logging
import sys
from collections.abc import Iterator
from functools import cached_property
from types import CellType, FunctionType, ModuleType
from typing import Any, Literal

from treadle._serialization import attributes, own_modules
from treadle.util.multiprocessing._caches import CACHED
from treadle.util.multiprocessing._parcels import Path, Summaries, travels_by_value

Role = Literal["value", "defined", "steps"]

# A chain of objects may be unsendable only because it is too long, and each link would be pickled in vain.
_DEEPEST = 12
ABSENT: Any = object()
_SCALARS = frozenset({str, bytes, int, float, complex, bool, type(None)})
_WRAPPERS: dict[type, str] = {
    classmethod: "__func__",
    staticmethod: "__func__",
    property: "fget",
    cached_property: "func",
}


def own_ones() -> dict[str, ModuleType]:
    modules = {name: it for name, it in sys.modules.copy().items() if name != "__main__" and own_modules.is_own(name)}
    return {name: it for name, it in modules.items() if attributes.of(it).get("__name__") == name}


def parts_of(holder: Any) -> dict[Any, Any]:
    """Returns the variables of a module, of a definition, or of an object that cannot be sent whole."""
    kind = type(holder)
    if issubclass(kind, dict):
        return {key: it for key, it in dict.copy(holder).items() if type(key) in _SCALARS}
    if kind is list:
        return dict(enumerate(holder))
    if kind in _WRAPPERS:
        return {_WRAPPERS[kind]: getattr(holder, _WRAPPERS[kind])}
    if kind is CellType:
        with contextlib.suppress(ValueError):  # It is empty.
            return {"cell_contents": holder.cell_contents}
    found = dict(vars(holder)) if issubclass(kind, type) else attributes.of(holder)
    parts: dict[Any, Any] = {name: it for name, it in found.items() if not _is_machinery(holder, name, it)}
    if kind is FunctionType:
        parts |= {"__defaults__": holder.__defaults__, "__kwdefaults__": holder.__kwdefaults__}
        parts |= enumerate(holder.__closure__ or ())
    return parts


def _is_machinery(holder: Any, name: object, value: object) -> bool:
    """Whether Python or a library has put this here, as it will again in each process."""
    if issubclass(type(holder), type) and _is_written_in(holder, name, value):
        return False
    if not isinstance(name, str) or not name.isidentifier() or name[:2] == name[-2:] == "__" or name == "_abc_impl":
        return True
    if type(holder) is type(value) is ModuleType and getattr(value, "__name__", "") == f"{holder.__name__}.{name}":
        return True
    if issubclass(type(holder), enum.EnumType | enum.Enum):
        return name[0] == name[-1] == "_"
    return issubclass(type(holder), type) and _is_librarys(type(holder)) and _is_librarys(type(value))


def _is_written_in(kind: type, name: object, member: Any) -> bool:
    """Whether this is a method from the class's own source, and not one that a decorator has generated."""
    method = member.__func__ if type(member) in (classmethod, staticmethod) else member
    return type(method) is FunctionType and method.__code__.co_qualname == f"{kind.__qualname__}.{name}"


def is_part_of_a_library(module: ModuleType, value: object) -> bool:
    """Whether a library works with this very object, as with a handler's stream or a table of a mapped class."""
    handlers = (it() for it in logging._handlerList.copy())  # type: ignore[attr-defined]
    if any(vars(it).get("stream", ABSENT) is value for it in handlers if it):
        return True
    if not _is_librarys(type(value)):
        return False
    classes = [base for it in vars(module).copy().values() if issubclass(type(it), type) for base in it.__mro__]
    members = [it for kind in classes if _is_librarys(type(kind)) for it in vars(kind).values()]
    near = _near(value) if members else {}
    return any(id(it) in near and _is_librarys(type(it)) and id(value) in _near(it) for it in members)


def _near(value: object) -> dict[int, object]:
    """Returns the data that a value holds, within a few references."""
    found, last = dict[int, object](), [value]
    for _ in range(6):
        held = {id(it): it for it in gc.get_referents(*last) if id(it) not in found}
        last = [it for it in held.values() if not issubclass(type(it), type | ModuleType | FunctionType)]
        found |= held
    return found


def _is_librarys(kind: type) -> bool:
    return attributes.package_of(kind) not in sys.stdlib_module_names and not own_modules.is_own(kind.__module__)


def variables_of(module: ModuleType, summaries: Summaries) -> Iterator[tuple[Path, object, Role]]:
    """Yields each variable's path and value. The parts of a definition, or of what cannot be sent whole, follow it."""
    seen: set[int] = set()

    def walk(holder: object, path: Path) -> Iterator[tuple[Path, object, Role]]:
        for step, value in (parts := parts_of(holder)).items():
            if not path and _is_pythons(step, value):
                continue
            is_definition = _is_defined_here(module, (*path, step), value)
            yield (*path, step), value, "defined" if is_definition else "value"
            if id(value) not in seen and (is_definition or (_has_parts(value) and not summaries.is_sendable(value))):
                seen.add(id(value))
                if len(path) < _DEEPEST:
                    yield from walk(value, (*path, step))
        yield path, frozenset(parts), "steps"

    return walk(module, ())


def _is_pythons(name: str, value: object) -> bool:
    """Whether this has been imported as in `from sys import path`, and so belongs to the process."""
    return not is_plain(value) and vars(sys).get(name, ABSENT) is value


def _is_defined_here(module: ModuleType, path: Path, value: Any) -> bool:
    kind = type(value)
    if kind is CellType:  # A function's cell cannot be replaced.
        return True
    if kind in _WRAPPERS:
        return _is_defined_here(module, path, getattr(value, _WRAPPERS[kind]))
    if issubclass(kind, enum.Enum):
        return path[-1] == value._name_ and _is_defined_here(module, path[:-1], kind)
    if kind is CACHED:
        return not value.cache_info().currsize and _is_defined_here(module, path, value.__wrapped__)
    if kind is FunctionType or issubclass(kind, type):
        # The function that a decorator has wrapped is in a cell of the wrapper, under the same name.
        name = ".".join(it for it in path if type(it) is str and it not in ("cell_contents", *_WRAPPERS.values()))
        is_scripts = kind is FunctionType and value.__globals__.get("__name__") == "__main__"
        return (value.__module__, value.__qualname__) == (module.__name__, name) and not is_scripts
    return False


def mark_of(definition: Any) -> object:
    """Tells a function from another of the same name."""
    if type(definition) is CACHED:
        return mark_of(definition.__wrapped__)
    return definition.__code__.co_qualname if type(definition) is FunctionType else None


def _has_parts(value: object) -> bool:
    kind = type(value)
    if kind is FunctionType:
        return travels_by_value(value)
    is_record = kind.__module__ in ("types", "argparse") or own_modules.is_own(kind.__module__)
    return is_record or issubclass(kind, dict) or kind is list


def is_plain(value: object) -> bool:
    """Whether any equal value would do as well, and the value is small."""
    return type(value) in _SCALARS and sys.getsizeof(value) < 1000


def read(module: str, path: Path) -> Any:
    value: Any = sys.modules.get(module, ABSENT)
    for step in path:
        value = ABSENT if value is ABSENT else _part(value, step)
    return value


def _part(holder: Any, step: Any) -> Any:
    if type(holder) is ModuleType or type(holder) is dict:
        return (holder if type(holder) is dict else vars(holder)).get(step, ABSENT)
    return parts_of(holder).get(step, ABSENT)


def write(module: str, path: Path, value: object) -> None:
    holder, step = read(module, path[:-1]), path[-1]
    if holder is ABSENT or _part(holder, step) is value:
        return
    if issubclass(kind := type(holder), dict):
        holder.pop(step) if value is ABSENT else holder.__setitem__(step, value)
    elif kind is list:
        holder[step : step + 1] = [] if value is ABSENT else [value]
    elif issubclass(kind, type):
        type.__delattr__(holder, step) if value is ABSENT else type.__setattr__(holder, step, value)
    elif value is ABSENT:
        delattr(holder, step)
    elif kind in (FunctionType, CellType):
        setattr(holder, step, value)
    else:
        attributes.assign(holder, {step: value})
