"""Finishes the files that native code has kept open, which Python does by freeing everything and calling C's `exit`.

A worker must outlive its program, so it goes only as far as it has to. The kernel says after each step whether any such
file is still open. What is open after the last has no buffer, or would stay unfinished in any Python program.
"""

from __future__ import annotations

import contextlib
import gc
import os
import sys
from collections import deque
from collections.abc import Callable, Iterator
from functools import lru_cache
from itertools import chain, compress, filterfalse
from types import CellType, FunctionType, GeneratorType, MemberDescriptorType
from typing import Any

from treadle import _native
from treadle._worker import doubted_writers, kept_files, writers

_CACHE = type(lru_cache(print))


def finish_native_files(changed: dict[int, str | None]) -> None:
    """Call this when Python's own files have been finished, with what `changed_by_others` said as the exit began."""
    outputs = _native.open_outputs()
    of_python = set(map(writers.descriptor_of, writers.writable_files())) if outputs else set()
    left = [it for it in outputs if it not in of_python and not kept_files.is_kept_whole(it)]
    _report_streams_of_arrow(may_be_on_disk=bool(left) or kept_files.had_files_at_a_failure())
    with contextlib.ExitStack() as stack:
        for descriptor in changed.keys() & left:
            stack.enter_context(_diverting(descriptor, changed[descriptor]))
        files = {it: _status(it) for it in left}
        for step in _close_known, _close_others, _run_finalizers, _free_native_objects, _exit_as_c_does:
            if any(_status(descriptor) == file for descriptor, file in files.items()):
                step()
                writers.flush_c_streams()


def _status(descriptor: int) -> tuple[int, int] | None:
    with contextlib.suppress(OSError):
        return (status := os.fstat(descriptor)).st_dev, status.st_ino
    return None


@contextlib.contextmanager
def _diverting(descriptor: int, owed_name: str | None) -> Iterator[None]:
    """A pipe spares the file, and shows whether its writer had more to write. A database's `pwrite` just fails."""
    reading, writing = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    os.dup2(writing, descriptor, inheritable=False)
    yield
    with contextlib.suppress(BlockingIOError):
        if owed_name and os.read(reading, 1):
            kept_files.report_stale(owed_name)


def _report_streams_of_arrow(may_be_on_disk: bool) -> None:
    """One to a bucket cannot be closed now: pyarrow has ended its client, and the stream may be a failed task's."""
    for stream in filterfalse(doubted_writers.is_given_up, writers.open_streams_of_arrow()):
        if writers.is_an_upload(stream) or not may_be_on_disk:
            writers.report_failed_write("an output stream of pyarrow's", RuntimeError("It has not been closed"))


def _exit_as_c_does() -> None:
    gc.disable()
    _native.run_c_exit_handlers()


def _close_known() -> None:
    """Unlike a destructor, `close` reports a write that fails."""
    for writer in writers.native_writers():
        writers.attempt(writer, writer.close)


def _close_others() -> None:
    for writer in writers.other_native_objects():
        writers.attempt(writer, writer.close)


def _run_finalizers() -> None:
    """These come first, since they may call any extension."""

    def has_one(kind: type) -> bool:
        members = (vars(base).get("__del__") for base in kind.__mro__ if not _is_ours_or_pythons(base))
        return any(type(it) is FunctionType for it in members)

    _free(has_one)


def _is_ours_or_pythons(kind: type) -> bool:
    return (package := str(kind.__module__).partition(".")[0]) in sys.stdlib_module_names or package == "treadle"


def _free_native_objects() -> None:
    def is_native(kind: type) -> bool:
        libraries = filter(None, map(_native.library_that_frees, kind.__mro__))
        is_code = issubclass(kind, type) or any("__get__" in vars(base) for base in kind.__mro__)
        return not is_code and any({"lib-dynload", "pyarrow"}.isdisjoint(it.parts) for it in libraries)

    _free(is_native)


def _free(is_wanted: Callable[[type], bool]) -> None:
    """Takes the objects from whatever holds them. A holder that cannot be changed, such as a tuple, goes with them."""
    gc.unfreeze()
    # Holding them meanwhile keeps their ids theirs, and their finalizers from finding the heap half changed.
    held = {id(it): it for it in writers.held_anywhere(is_wanted) if not doubted_writers.is_given_up(it)}
    wanted = set(held)
    while wanted:
        wanted = _take_from_holders(wanted, held)
    held.clear()
    gc.collect()


def _take_from_holders(wanted: set[int], held: dict[int, Any]) -> set[int]:
    everything = writers.all_holders()
    # Python caches a class's members without holding them, so its dictionary is changed only through the class.
    classes = {id(gc.get_referents(vars(it))[0]): it for it in _all_classes()}
    unchanged = set()
    for holder in compress(everything, (not wanted.isdisjoint(map(id, gc.get_referents(it))) for it in everything)):
        if holder is not held and holder is not everything and id(holder) not in held:
            with contextlib.suppress(Exception):
                if id(holder) in classes:
                    for name in [name for name, it in holder.items() if id(it) in wanted]:
                        type.__delattr__(classes[id(holder)], name)
                elif not _let_go(holder, wanted):
                    held[id(holder)] = holder
                    unchanged.add(id(holder))
    return unchanged


def _all_classes() -> list[type]:
    found: dict[int, type] = {}
    new: list[type] = [object]
    while new:
        found.update((id(it), it) for it in new)
        below: list[type] = list(chain.from_iterable(map(type.__subclasses__, new)))
        new = [it for it in below if id(it) not in found]
    return list(found.values())


def _let_go(holder: Any, wanted: set[int]) -> bool:
    """Returns whether the holder could be changed."""
    kind = type(holder)
    if issubclass(kind, dict):
        for key in [key for key, it in holder.items() if id(it) in wanted or id(key) in wanted]:
            del holder[key]
    elif issubclass(kind, list | set | deque) or kind is GeneratorType:
        holder.close() if kind is GeneratorType else holder.clear()
    elif kind is CellType:
        del holder.cell_contents
    elif kind is FunctionType:
        holder.__defaults__ = None
    elif kind is _CACHE:
        holder.cache_clear()
    else:
        slots = [it for base in kind.__mro__ for it in vars(base).values() if type(it) is MemberDescriptorType]
        for slot in slots:
            with contextlib.suppress(AttributeError):
                if "__slots__" in vars(slot.__objclass__) and id(slot.__get__(holder)) in wanted:
                    slot.__delete__(holder)
        with contextlib.suppress(AttributeError):
            _let_go(object.__getattribute__(holder, "__dict__"), wanted)
        return wanted.isdisjoint(map(id, gc.get_referents(holder)))
    return True
