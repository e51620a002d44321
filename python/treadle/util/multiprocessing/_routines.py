"""Reads from a function's code which variables it uses and changes, and which libraries it may set up.

No process can see all of a library's state. So every use of a library is taken to change it, unless that library is
known here, and the code does not name any of its settings.
"""

from __future__ import annotations

import dis
import functools
import inspect
import itertools
import os
import re
from collections.abc import Callable, Iterable, Iterator
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from treadle._serialization import own_modules
from treadle._serialization.values import attributes
from treadle.util.multiprocessing._caches import CACHED
from treadle.util.multiprocessing._fingerprints import installed_objects

# These keep no state but what the words below lead to, and what is assigned into them.
_KNOWN = frozenset(
    """abc argparse array asyncio base64 bisect builtins bz2 cmath collections concurrent configparser contextlib copy
    csv dataclasses datetime decimal enum fnmatch fractions functools genericpath getpass glob gzip hashlib heapq html
    http inspect io itertools json logging lzma math multiprocessing numbers operator os pathlib pickle platform posix
    posixpath pprint queue random re secrets shutil socket sqlite3 statistics string struct subprocess sys tarfile
    tempfile textwrap thread threading time tomllib traceback types typing unicodedata urllib uuid weakref zipfile
    zlib zoneinfo
    joblib numpy pandas pyarrow ray scipy sklearn treadle""".split()  # noqa: SIM905
)
_SETTING = re.compile(
    r"(re|un)?set(?!(default|_index|attr|timeout|_params|_defaults|_axis|_names|diff1d|flags)?$)"
    r"|(un)?register|add[A-Z]|remove[A-Z]|addaudit|install|enable|disable|seed$"
    r"|.*(Config|context|_option|_limit|_backend|_config)$|(options|putenv|reconfigure|umask|nice|tzset|stack_size)$"
    r"|(captureWarnings|propagate|handlers|level|filters|sched_setaffinity|__enter__)$"
)
_OPAQUE = frozenset({"exec", "eval", "__import__"})
_MUTATORS = frozenset(
    """add append appendleft clear discard extend insert pop popitem popleft put remove set setdefault update
    """.split()  # noqa: SIM905
)
_CHANGERS = frozenset({"setattr", "delattr", "next", "vars"})
_CONSTRUCTORS = ("__new__", "__init__", "__post_init__")
_LOADS = ("LOAD_GLOBAL", "LOAD_NAME", "LOAD_DEREF", "LOAD_FAST", "STORE_FAST_LOAD_FAST")
_JUMPS = re.compile("POP_JUMP|JUMP_IF|FOR_ITER")
_ATOMS = (object, type(None), bool, int, float, str, bytes, tuple)
ABSENT: Any = object()


class Use(NamedTuple):
    path: tuple[str, ...]  # A variable, and the attributes that are taken from it.
    is_change: bool
    is_tested: bool = False
    is_called: bool = False
    is_statement: bool = False  # A call whose result is dropped.
    constant: object = ABSENT  # What is assigned, if the code has it.
    is_binding: bool = False  # The variable itself is assigned or deleted.


def codes_in(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from codes_in(constant)


@functools.lru_cache(maxsize=4096)
def _read(code: CodeType) -> tuple[list[Use], set[str], set[str], set[str], bool]:
    codes = list(codes_in(code))
    uses = [use for it in codes for use in _uses_in(it)]
    steps = (step for it in codes for step in dis.get_instructions(it))
    return (
        uses,
        {name for it in codes for name in it.co_names},
        {name for it in codes for name in (*it.co_varnames, *it.co_cellvars)},
        {it.argval.partition(".")[0] for it in steps if it.opname == "IMPORT_NAME"},
        any(it.is_tested for it in uses) or any(it.co_exceptiontable for it in codes),
    )


def _uses_in(code: CodeType) -> list[Use]:
    """An expression's span begins at the variable from which it starts, which links a store or a call to that."""
    steps = [it for it in dis.get_instructions(code) if it.opname not in ("EXTENDED_ARG", "TO_BOOL", "NOT_TAKEN")]
    ends: dict[object, set[str]] = {}
    tested: set[int | None] = set()
    for before, step in itertools.pairwise(steps):
        ends.setdefault(_start_of(step), set()).add(step.opname)
        if step.opname == "POP_TOP" and "CALL" in before.opname:
            ends[_start_of(before)].add("statement")
        if _JUMPS.match(step.opname) and (span := before.positions) and span.lineno and span.end_lineno:
            tested.update(range(span.lineno, span.end_lineno + 1))
    changing = {_start_of(it)[0] for it in steps if it.opname.startswith(_LOADS) and it.argval in _CHANGERS}
    uses: list[Use] = []
    aliases: dict[str, tuple[str, ...]] = {}
    for at, step in enumerate(steps):
        if step.opname in ("STORE_GLOBAL", "DELETE_GLOBAL", "STORE_DEREF", "STORE_NAME"):
            uses.append(Use((step.argval,), True, constant=_constant_of(steps[at - 1]), is_binding=True))
        if not step.opname.startswith(_LOADS):
            continue
        names = step.argval if type(step.argval) is tuple else (step.argval,)
        path, end = aliases.get(names[-1], names[-1:]), at + 1
        while steps[end].opname in ("LOAD_ATTR", "LOAD_METHOD"):
            path, end = (*path, steps[end].argval), end + 1
        line, does = _start_of(step)[0], ends.get(_start_of(step), set())
        if steps[end].opname.startswith("STORE_FAST"):
            aliases[steps[end].argval if type(steps[end].argval) is str else steps[end].argval[0]] = path
        if steps[end].opname in ("STORE_ATTR", "DELETE_ATTR"):
            uses.append(Use((*path, steps[end].argval), True, constant=_constant_of(steps[at - 1])))
            continue
        is_mutated = len(path) > 1 and path[-1] in _MUTATORS
        is_stored = not does.isdisjoint({"STORE_ATTR", "STORE_SUBSCR", "DELETE_SUBSCR", "STORE_SLICE"})
        if is_mutated or is_stored or line in changing:
            uses.append(Use(path[:-1] if is_mutated else path, True))
        uses.append(Use(path, False, line in tested, any("CALL" in it for it in does), "statement" in does))
    return uses


def _start_of(step: dis.Instruction) -> tuple[int | None, int | None]:
    return (step.positions.lineno, step.positions.col_offset) if step.positions else (None, None)


def _constant_of(step: dis.Instruction) -> object:
    return step.argval if step.opname in ("LOAD_CONST", "LOAD_SMALL_INT", "LOAD_COMMON_CONSTANT") else ABSENT


class Routine:
    """Some of the program's own code, with the variables that it can see."""

    def __init__(self, code: CodeType, namespace: dict[str, Any], bound: dict[str, Any] | None = None) -> None:
        self.code, self.namespace, self.bound = code, namespace, bound or {}
        self.uses, self.words, self.locals, self._imported, self.has_branch = _read(code)
        self.origin: object = None  # The function, or the object whose method it is.
        self.cache: Any = None  # The wrapper that remembers what this has returned.

    @property
    def key(self) -> object:
        return self.code, id(self.namespace), id(self.cache), *map(id, self.bound.values())

    def value_of(self, path: tuple[str, ...]) -> Any:
        return [ABSENT, *self.values_along(path)][-1]

    def values_along(self, path: tuple[str, ...]) -> Iterator[Any]:
        value = self.bound.get(path[0], ABSENT if path[0] in self.locals else self.namespace.get(path[0], ABSENT))
        yield value
        for name in path[1:]:
            yield (value := ABSENT if value is ABSENT else inspect.getattr_static(value, name, ABSENT))

    def callees(self, uses: list[Use] | None = None) -> Iterator[Routine]:
        for path in {it.path for it in (self.uses if uses is None else uses) if not it.is_change}:
            for value in self.values_along(path):
                yield from routines_of(value, self.words)

    def libraries(self, installed_name_of: Callable[[object], tuple[str, str] | None]) -> set[str]:
        """Returns the libraries whose state this code may change, without what it calls of the program's own."""
        if not _is_own(self.namespace.get("__name__")):  # A library's decorator counts by what it wraps.
            return set()
        used, changed, words = set(self._imported), self.words & _OPAQUE, set(self.words)
        for use in self.uses:
            if use.is_binding:
                continue
            values = list(self.values_along(use.path))
            librarys = [it for it in values if _library_of(it)]
            used.update(map(_library_of, librarys))
            # A function may have another name here.
            words.update(getattr(it, "__name__", "") for it in librarys if _is_function(it))
            if any(it is os.environ for it in values):  # A process is given the driver's.
                continue
            if use.is_change:
                changed.update(_library_of(it) for it in librarys if _is_shared(it))
                is_global = use.path[0] not in self.locals and type(values[0]) not in _ATOMS
                if is_global and not librarys and (name := installed_name_of(values[0])):
                    changed.add(name[0].partition(".")[0])
                changed |= self._imported if use.path[0] in self.words & self.locals else set()
            elif type(values[-1]) is ModuleType and librarys:  # Nothing says what is done with it.
                changed.add(_library_of(librarys[-1]))
        return changed | (used if any(map(_SETTING.match, words)) else used - _KNOWN)


class Calls:
    """Who calls whom. Each routine is read once, so make a new one when the program has run on."""

    def __init__(self) -> None:
        self._callees: dict[object, list[Routine]] = {}
        self._libraries: dict[object, set[str]] = {}
        self._installed = functools.cache(installed_objects)

    def _installed_name_of(self, value: object) -> tuple[str, str] | None:
        return self._installed().get(id(value))

    def callees_of(self, routine: Routine) -> list[Routine]:
        if routine.key not in self._callees:
            self._callees[routine.key] = list(routine.callees())
        return self._callees[routine.key]

    def reached(self, routines: Iterable[Routine], is_wanted: Callable[[Routine], bool] = bool) -> list[Routine]:
        found: dict[object, Routine] = {}
        pending = list(routines)
        while pending:
            if (routine := pending.pop()).key not in found and is_wanted(routine):
                found[routine.key] = routine
                pending += self.callees_of(routine)
        return list(found.values())

    def libraries_of(self, routines: Iterable[Routine]) -> set[str]:
        reached = self.reached(routines)
        new = [it for it in reached if it.key not in self._libraries]
        self._libraries.update((it.key, it.libraries(self._installed_name_of)) for it in new)
        return {name for it in reached for name in self._libraries[it.key]}

    def is_setting(self, routine: Routine, use: Use) -> bool:
        """Whether this one statement may set up a library."""
        library = next(filter(None, map(_library_of, routine.values_along(use.path))), None)
        if use.is_change or not use.is_statement:
            return use.is_change and bool(library) and type(routine.value_of(use.path[:1])) is ModuleType
        if library:
            return library not in _KNOWN or any(map(_SETTING.match, use.path))
        return bool(self.libraries_of(routine.callees([use])))


def _is_shared(value: Any) -> bool:
    """An instance of a library's class is copied with the script, unless it is a handle on that library's state."""
    is_handle = type(value).__name__ in ("Context", "Logger", "RootLogger", "DictWrapper")
    return is_handle or issubclass(type(value), ModuleType | type)


def _is_function(value: Any) -> bool:
    kind = type(value)
    return kind in (FunctionType, BuiltinFunctionType, MethodType, CACHED) or "cython_function" in kind.__name__


def _library_of(value: Any) -> str:
    if issubclass(type(value), ModuleType):
        module = attributes.of(value).get("__name__")
    else:
        is_definition = issubclass(type(value), type) or _is_function(value)
        module = getattr(value, "__module__", None) if is_definition else type(value).__module__
        module = module or type(getattr(value, "__self__", None)).__module__  # A native method has none of its own.
        module = None if module in ("builtins", "types") else module
    if not isinstance(module, str) or _is_own(module):
        return ""
    return module.partition(".")[0].lstrip("_")  # The native half of a module counts as that module.


def _is_own(module: object) -> bool:
    return isinstance(module, str) and (module == "__main__" or own_modules.is_own(module))


def routines_of(value: Any, words: set[str] | None = None, owner: Any = ABSENT, depth: int = 0) -> Iterator[Routine]:
    """Yields the program's own code that a use of this value may run. Of methods, only those among the `words`."""
    kind = type(value)
    if kind is FunctionType and (_is_own(value.__globals__.get("__name__")) or _wraps_the_scripts(value)):
        routine = Routine(value.__code__, value.__globals__, _bound_in(value, owner))
        routine.origin = value if owner is ABSENT or owner is None else owner
        yield routine
    elif depth > 4:
        return
    elif kind is MethodType:
        yield from routines_of(value.__func__, words, value.__self__, depth + 1)
    elif kind in (FunctionType, CACHED, classmethod, staticmethod):
        for routine in routines_of(getattr(value, "__wrapped__", None), words, owner, depth + 1):
            routine.cache = value if kind is CACHED else routine.cache
            yield routine
    elif kind in (property, functools.cached_property, functools.partial):
        for routine in routines_of(value.fget if kind is property else value.func, words, owner, depth + 1):
            routine.cache = value if kind is functools.cached_property else routine.cache
            yield routine
    elif kind in (list, tuple, dict) and len(value) <= 100:
        for each in list(value.values() if kind is dict else value):
            yield from routines_of(each, words, ABSENT, depth + 4) if callable(each) else ()
    elif owner is ABSENT:
        for base in (it for it in (value if issubclass(kind, type) else kind).__mro__ if _is_own(it.__module__)):
            for name, member in vars(base).copy().items():
                is_implicit = name.startswith("__") and (issubclass(kind, type) or name not in _CONSTRUCTORS)
                if words is None or name in words or is_implicit:
                    given = base if type(member) is classmethod else value
                    yield from routines_of(member, words, None if type(member) is staticmethod else given, depth + 1)


def _wraps_the_scripts(function: FunctionType) -> bool:
    held = _bound_in(function, None).values() if function.__closure__ else ()
    return any(type(it) is FunctionType and it.__globals__.get("__name__") == "__main__" for it in held)


def _bound_in(function: FunctionType, owner: Any) -> dict[str, Any]:
    code = function.__code__
    parameters = code.co_varnames[: code.co_argcount]
    bound = dict(zip(reversed(parameters), reversed(function.__defaults__ or ()), strict=False))
    bound |= function.__kwdefaults__ or {}
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        try:
            bound[name] = cell.cell_contents
        except ValueError:  # It is empty.
            bound[name] = ABSENT
    return bound | ({parameters[0]: owner} if parameters and owner is not ABSENT and owner is not None else {})
