"""Pickles code objects so that a traceback or a profile in a worker names the right file, and can quote its lines.

Cloudpickle 3.1.3 replaces each code object's file name with a placeholder. A worker also lacks the source of a
notebook's cells, and that of any script which is only on the driver's machine.

Cloudpickle also writes things that depend on a process's history, or on chance, beside a class or a function. Those are
left out of a task's result, whose bytes must be the same in every run.
"""

from __future__ import annotations

import collections
import contextlib
import itertools
import linecache
import os
import sys
import warnings
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from types import CellType, CodeType, FunctionType, MemberDescriptorType
from typing import Any

import cloudpickle

from treadle._serialization.definitions import type_hints
from treadle._serialization.imports import import_module

_PLACEHOLDER = "<dynamic-code>"
NUMPY_RANDOM = "numpy.random.mtrand"
# These are the classes whose objects are changed by a draw or by `spawn`.
GENERATOR_MODULES = {
    "random": ("Random",),
    NUMPY_RANDOM: ("RandomState",),
    "numpy.random._generator": ("Generator",),
    "numpy.random._mt19937": ("MT19937",),
    "numpy.random._pcg64": ("PCG64", "PCG64DXSM"),
    "numpy.random._philox": ("Philox",),
    "numpy.random._sfc64": ("SFC64",),
    "numpy.random.bit_generator": ("SeedSequence",),
}
generator_watcher: ContextVar[Any] = ContextVar("generator_watcher", default=None)
_SEED_IS_NOT_SENT = (
    "numpy.random.seed() was called in this process, but does not reach the object that is being sent, such as a SciPy "
    "distribution: that will draw from the global generator of whichever process reads it. For repeatable numbers, "
    "give each call a generator of its own, as in rvs(random_state=seed), or seed inside the task."
)
# The run of which this process is the driver, and how many classes of each name it has given an id.
_run: str | None = None
_namesakes: dict[str, Iterator[int]] = collections.defaultdict(itertools.count)


def reduce_code(code: CodeType) -> tuple[Callable[..., CodeType], tuple[Any, ...]]:
    """Returns what cloudpickle's reducer returns, but with the code's real file name."""
    constructor, fields = cloudpickle.Pickler.dispatch_table[CodeType](code)
    return constructor, tuple(code.co_filename if field == _PLACEHOLDER else field for field in fields)


def reduce_code_with_source(code: CodeType) -> tuple[Callable[..., CodeType], tuple[Any, ...]]:
    """Like `reduce_code`, and also sends the lines of source that the code was compiled from."""
    last = max((number for _, _, number in code.co_lines() if number is not None), default=0)
    lines = linecache.getlines(code.co_filename)[code.co_firstlineno - 1 : last]
    return _restore_with_source, (reduce_code(code)[1], lines)


def _restore_with_source(fields: tuple[Any, ...], lines: list[str]) -> CodeType:
    code = CodeType(*fields)
    name, start = code.co_filename, code.co_firstlineno - 1
    if lines and not os.path.exists(name):
        known = linecache.getlines(name)
        known = known + ["\n"] * (start - len(known))
        known[start : start + len(lines)] = lines
        # `linecache` never checks an entry against the disk if the entry has no modification time.
        linecache.cache[name] = (0, None, known, name)
    return code


def reduce_random_function(method: Any) -> Any:
    """Sends a function such as `random.choice` by name. Returns None for any other method.

    It is a method of its module's hidden generator. With a copy of that, every reader would draw the same numbers.
    """
    name = getattr(method, "__name__", None)
    for module in ("random", "numpy.random"):
        if isinstance(name, str) and getattr(sys.modules.get(module), name, None) is method:
            return _member_of, (module, name)
    return None


def reduce_random_state(generator: object) -> Any:
    """Sends NumPy's hidden generator by name, for the same reason. Returns None for any other generator."""
    is_hidden = generator is getattr(sys.modules.get(NUMPY_RANDOM), "_rand", None)
    return (_member_of, (NUMPY_RANDOM, "_rand")) if is_hidden else None


def reduce_watched_generator(generator: object) -> Any:
    """Lets whoever is sending the value reduce any generator but a hidden one. Returns None if nobody asks to."""
    watcher, kind = generator_watcher.get(), type(generator)
    is_generator = watcher and (
        kind.__name__ in GENERATOR_MODULES.get(kind.__module__, ()) or is_foreign_generator(kind)
    )
    return watcher(generator) if is_generator and not reduce_random_state(generator) else None


def is_foreign_generator(kind: type) -> bool:
    """Whether this is a program's or another library's kind of `Random`, or of NumPy's `BitGenerator`."""
    bases = (("random", "Random"), ("numpy.random.bit_generator", "BitGenerator"))
    is_generator = any(issubclass(kind, getattr(sys.modules.get(module), name, ())) for module, name in bases)
    return is_generator and kind.__module__ not in GENERATOR_MODULES


def warn_if_seeded(generator: Any) -> None:
    """No way of sending NumPy's hidden generator obeys every seed: see journal/bugs/argument-loses-its-seed.md."""
    # Seeding makes the generator forget the entropy that it began with.
    if generator._bit_generator._seed_seq is None:
        warnings.warn(_SEED_IS_NOT_SENT, RuntimeWarning, stacklevel=1)


def _member_of(module: str, name: str) -> Any:
    return getattr(import_module(module), name)


class _ReadersVariables:
    def __reduce__(self) -> Any:
        return _member_of, ("os", "environ")


def with_readers_variables(reduced: Any) -> Any:
    """Makes a function's global `environ` be its reader's. Cloudpickle would send a copy of this process's."""
    names = reduced[2][1]["__globals__"]
    names.update({name: _ReadersVariables() for name, value in names.items() if value is os.environ})
    return reduced


def with_own_cells(reduced: Any) -> Any:
    """Keeps the closures of one variable together. Cloudpickle would give each function cells of its own."""
    make, (code, *arguments, empty_cells), (members, slots), *rest = reduced
    if not empty_cells:
        return reduced
    # The cell that `super` uses never changes, and a class's methods may have come here in different pickles.
    pairs = [
        (empty, cell) if name == "__class__" else (cell, empty)
        for name, cell, empty in zip(code.co_freevars, slots["__closure__"], empty_cells, strict=True)
    ]
    cells, slots["__closure__"] = zip(*pairs, strict=True)
    return make, (code, *arguments, cells), (members, slots), *rest


def reduce_cell(cell: CellType) -> Any:
    """The cell is filled after it has been made, since its contents may lead back to it."""
    make = cloudpickle.cloudpickle._make_empty_cell
    try:
        return make, (), (None, {"cell_contents": cell.cell_contents})
    except ValueError:
        return make, ()


def with_slots(definition: Any, reduced: Any) -> Any:
    """Makes the copy of a class have its slots. Cloudpickle's has a dict, so its instances could not be sent back."""
    if reduced[0] is not cloudpickle.cloudpickle._make_skeleton_class or "__slots__" not in vars(definition):
        return reduced
    members, slots = vars(definition), definition.__slots__
    # A class that plain cloudpickle has copied names slots that it lacks, and has a dict instead. Empty slots count,
    # since a subclass may have a slot for a dict or for weak references only if its bases have none.
    has_only_its_slots = all((name in members) == (name in slots) for name in ("__dict__", "__weakref__"))
    if has_only_its_slots or any(type(member) is MemberDescriptorType for member in members.values()):
        return _make_class, (reduced[0], slots, *reduced[1]), *reduced[2:]
    return reduced


def _make_class(make: Any, slots: Any, meta: Any, name: str, bases: Any, namespace: dict[str, Any], *rest: Any) -> Any:
    # A metaclass that makes the slots itself may refuse to be given any, in any way it likes, as `NamedTuple` does.
    with contextlib.suppress(Exception):
        return make(meta, name, bases, namespace | {"__slots__": slots}, *rest)
    return make(meta, name, bases, namespace, *rest)


def name_if_new(definition: object, name: str) -> None:
    """Gives a class that has never travelled the id by which readers recognise it. Cloudpickle would draw one."""
    tracking = cloudpickle.cloudpickle
    with tracking._DYNAMIC_CLASS_TRACKER_LOCK:
        if definition not in tracking._DYNAMIC_CLASS_TRACKER_BY_CLASS:
            tracking._DYNAMIC_CLASS_TRACKER_BY_CLASS[definition] = name
            tracking._DYNAMIC_CLASS_TRACKER_BY_ID[name] = definition


def name_classes_after(run: str | None) -> None:
    global _run
    _run = run


def name_within_run(definition: Any) -> None:
    """Gives a class of a named run's driver the id that it had in earlier lives, which adopted results name it by."""
    if _run is not None and definition not in cloudpickle.cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS:
        name = f"{_run}/{definition.__module__}.{getattr(definition, '__qualname__', definition.__name__)}"
        name_if_new(definition, f"{name}/{next(_namesakes[name])}")


def with_id(definition: object, reduced: Any, choose: Callable[[object, str], str]) -> Any:
    """Lets `choose` replace the id in the reduction of a class or a `TypeVar`, if that travels by value."""
    class_id = cloudpickle.cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS.get(definition)
    if class_id is None or reduced is NotImplemented:
        return reduced
    make, arguments, *rest = reduced
    return make, tuple(choose(definition, class_id) if each is class_id else each for each in arguments), *rest


def is_new_class(definition: object) -> bool:
    """Whether this is a class that travels by value, and has not done so yet."""
    tracking = cloudpickle.cloudpickle
    return (
        issubclass(type(definition), type)
        and definition not in tracking._DYNAMIC_CLASS_TRACKER_BY_CLASS
        and definition.__module__ != "builtins"
        and not tracking._should_pickle_by_reference(definition)
    )


def describe_class(kind: type) -> tuple[Any, ...]:
    """Returns a reduction that holds all of the class but gives it no id. It serves only for a digest."""
    reduced = type, (type(kind), kind.__name__, kind.__bases__), cloudpickle.cloudpickle._class_getstate(kind)
    type_hints.add_annotations(kind, reduced[2][0])
    remove_history(reduced)
    return reduced


def remove_history(reduced: Any) -> None:
    """Takes what cloudpickle returned for a class or a function that travels by value."""
    match reduced:
        case (_, _, (dict(members), dict(slots)), *_):
            # A class's module is given earlier, and is here only if it is a separate string.
            if "__globals__" not in slots:
                members.pop("__module__", None)
            members.pop("__slotnames__", None)  # Python adds this when it first pickles or copies an instance.
            members.pop("__subclasses__", None)  # A later copy may have brought this.
            if submodules := slots.get("_cloudpickle_submodules"):
                needed = {module.__name__: module for module in submodules if not is_imported_on_use(module.__name__)}
                submodules[:] = [needed[name] for name in sorted(needed)]


def without_folder(function: FunctionType, reduced: Any) -> Any:
    """Leaves out where this process found a function's module, since each node keeps a job's code in its own folder.

    The file is named from the top of its package, which `linecache` looks for on the reader's module path. A function
    that came here as a copy is the same on every node already.
    """
    namespace = function.__globals__
    name, path = namespace.get("__name__"), namespace.get("__file__")
    is_from_here = isinstance(name, str) and getattr(sys.modules.get(name), "__dict__", None) is namespace
    if reduced is NotImplemented or not is_from_here or not isinstance(path, str):
        return reduced
    make, (code, copied_namespace, *arguments), *rest = reduced
    copied_namespace.pop("__file__", None)
    copied_namespace.pop("__path__", None)
    depth = str(name).count(".") + (2 if "__path__" in namespace else 1)
    code = _renamed(code, path, os.sep.join(path.split(os.sep)[-depth:]))
    return make, (code, copied_namespace, *arguments), *rest


def _renamed(code: CodeType, old: str, new: str) -> CodeType:
    if code.co_filename != old:
        return code
    constants = tuple(_renamed(each, old, new) if type(each) is CodeType else each for each in code.co_consts)
    return code.replace(co_filename=new, co_consts=constants)


def is_imported_on_use(module: str) -> bool:
    """Whether the module's package imports it when it is first used, as NumPy does `numpy.random`."""
    package, _, name = module.rpartition(".")
    members = getattr(sys.modules.get(package), "__dict__", {})
    return "__getattr__" in members and name in members.get("__all__", ())
