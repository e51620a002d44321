"""Gives the program's own modules, in a pool's process, the state that they had in the driver.

The process imports a module anew when it first needs it. It then compares every variable with the driver's, and takes
the driver's where the two differ.
"""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Callable, Iterator
from multiprocessing.sharedctypes import SynchronizedBase
from types import FunctionType
from typing import Any

from treadle._serialization import attributes, class_hooks, file_views
from treadle._serialization.imports import import_module, loads
from treadle.exceptions import SerializationError
from treadle.util.multiprocessing import _imported, _refilling, _set_up
from treadle.util.multiprocessing._caches import CACHED, entries_of
from treadle.util.multiprocessing._imported import ABSENT, read, write
from treadle.util.multiprocessing._parcels import Catalog, Contents, Packer, Path, Place, Summaries, Variable, object_at
from treadle.util.multiprocessing._surroundings import (
    Surroundings,
    names_bound_again,
    names_from_addresses,
    names_from_runtime_env,
    source_of,
    tables_of_addresses,
)
from treadle.util.multiprocessing._unsent import Unsent, kind_of

# A module's name, and the way to one of its variables.
Home = tuple[str, Path]
# A smaller integer in a table is a count or the like, and not a hash or an address.
_LEAST_ADDRESS = 1 << 32


class Mirror:
    def __init__(self, catalog: Catalog, is_fixed: Callable[[object], bool]) -> None:
        self._modules, self._digests, self._is_fixed = catalog.modules, catalog.digests, is_fixed
        self._files, self._surroundings = catalog.files, Surroundings()
        self._settled, self._mappings = catalog.settled, catalog.mappings
        # The parcels for which a module has mapped the very file that the driver has, so that they are no copies.
        self.mapped: set[bytes] = set()
        # Where modules hold each parcel's value.
        self._homes: dict[bytes, list[Home]] = {}
        for module, variables in catalog.modules.items():
            for path, _, form, place in variables:
                if form == "placed" and place.number == 0:
                    self._homes.setdefault(place.parcel, []).append((module, path))
        # The modules' own objects that have been taken for the driver's. One must not stand for two.
        self._taken: set[int] = set()
        self._inside: set[int] = set()  # The objects in those.
        self._rebound: dict[str, set[str]] = {}  # Each module's names that are not `_is_bound_once`.
        # What each variable held before it was given the driver's value.
        self._replaced: dict[Home, Any] = {}
        # The variables that a function sets as it makes something that could not be sent.
        self._on_demand: set[Home] = set()
        # The variables whose integers may be hashes or addresses, and the parcels that the script may have changed.
        self._addresses, self._of_script = set[Home](), set(catalog.parcel_of.values())
        # Those into which the import puts such integers by a function, a loop or a method.
        self._tables: set[Home] = set()
        # What stands here for the driver's shared memory, each with the bytes that it began with.
        self.copies: list[tuple[Any, bytes]] = []

    def parcels_of(self, modules: list[str]) -> list[bytes]:
        return [it.detail.parcel for module in modules for it in self._modules[module] if it.form == "placed"]

    def unite(self, parcel: bytes, loaded: Contents, *, may_import: bool) -> None:
        """Takes a module's own object if that is as the driver's was, since anything in this process may hold it."""
        homes = self._homes.get(parcel, [])
        for module, path in homes[:1] if may_import and len(loaded.objects) > 1 else ():
            if len(path) == 1:
                with contextlib.suppress(Exception):  # A module that cannot be imported here has no second object.
                    import_module(module)
        own = next((it for home in homes if (it := read(*home)) is not ABSENT), ABSENT)
        if type(own) is not type(loaded.objects[0]) or own is ABSENT or id(own) in self._taken:
            return
        if parcel in self._mappings and file_views.mapping_of(own) == self._mappings[parcel]:
            loaded.objects = [own if it is loaded.objects[0] else it for it in loaded.objects]
            self.mapped.add(parcel)
            return
        for module in {module for module, _ in homes} & sys.modules.keys():
            self._surroundings.note(sys.modules[module], self._files[module])
        summary = (summaries := Summaries(self._is_fixed)).of(own)
        alike = (self._surroundings.summary_of(it, summaries).digest for it in (own, loaded.objects[0]))
        is_same = summary.digest == self._digests[parcel] or next(alike) == next(alike)
        if is_same and not summary.has_shared_memory and not summary.error:
            elsewhere = {id(it) for needed in loaded.needs for it in needed.objects}
            (packer := Packer(own, summaries, lambda it: Place(b"", 0) if id(it) in elsewhere else None)).pack()
            if len(packer.objects) == len(loaded.objects) - 1:
                loaded.objects = [own, *packer.objects.values()]
                self._taken.add(id(own))
                self._inside.update(packer.objects)
        elif not is_same and not summary.error and id(own) not in self._inside:
            self._refill(own, homes, loaded)

    def _refill(self, own: object, homes: list[Home], loaded: Contents) -> None:
        is_global = any(len(path) == 1 and read(module, path) is own for module, path in homes)
        if not is_global or any(own is it for it in vars(sys).values()) or not all(map(self._is_bound_once, homes)):
            return
        if (earlier := _refilling.refill(own, loaded.objects)) is not None:
            self._replaced |= {home: earlier for home in homes if read(*home) is own}
            self._taken.add(id(own))

    def _is_bound_once(self, home: Home) -> bool:
        """Whether the driver's value is the object that its import made, and this process is to have its contents."""
        module, path = home
        if module not in sys.modules:
            return True
        if module not in self._rebound:
            source = source_of(sys.modules[module])
            finders = names_from_runtime_env, names_from_addresses, tables_of_addresses, names_bound_again
            self._rebound[module] = {name for find in finders for name in find(source, self._settled)}
        return self._rebound[module].isdisjoint(path) and not _imported.is_part_of_a_library(
            sys.modules[module], read(*home)
        )

    def update(self, modules: list[str]) -> None:
        """The modules must have been imported, and their parcels loaded."""
        for module, functions in [(it, self._update_module(it)) for it in modules]:
            for home, own in [it for it in self._replaced.items() if it[0][0] == module]:
                if self._records_a_missing_set_up(home, own, functions):
                    write(*home, self._replaced.pop(home))

    def run_import(self, run: Callable[[], None]) -> None:
        """An import may need the driver's values, such as a setting. Or it may refuse them, as they show it already."""
        try:
            with self._kept():
                return run()
        except Exception as error:  # The module's own code may raise anything.
            if not self._replaced or isinstance(error, ImportError | OSError | SerializationError):
                raise
        with self._kept():
            for home, own in self._replaced.copy().items():
                # A setting stays the driver's, or the import might succeed with a default in its place.
                if _has_grown(own, read(*home)):
                    write(*home, own)
            return run()

    @contextlib.contextmanager
    def _kept(self) -> Iterator[None]:
        """Undoes what an import does to the driver's values, which show the driver's import of that module already."""
        bound = {home: it for home in self._replaced.copy() if type(it := read(*home)) is not Unsent}
        try:
            for home, value in bound.items():
                write(*home, class_hooks.spare(value))
            with class_hooks.undone([it for it in bound.values() if it is not ABSENT], lambda _: False):
                yield
        finally:
            for home, value in bound.items():
                write(*home, value)

    def _records_a_missing_set_up(self, home: Home, own: Any, functions: list[FunctionType]) -> bool:
        path, value = home[1], read(*home)
        is_flag, is_cache = own is False and value is True, type(own) is type(value) is CACHED
        if not (is_flag or is_cache):
            return False
        others = [it for it, old in self._replaced.items() if it != home and type(old) is not CACHED]
        changed = {it[1][-1] for it in others if type(read(*it)) is not Unsent}
        if is_flag:
            return home in self._on_demand or _set_up.guards_a_librarys_set_up(path[-1], functions, changed)
        is_for_effect = all(result is None or result is True for *_, result in entries_of(value))
        is_same = value.__wrapped__ is own.__wrapped__
        return is_same and is_for_effect and _set_up.works_only_on_a_library(own.__wrapped__, changed)

    def _update_module(self, module: str) -> list[FunctionType]:
        """Returns the module's own functions."""
        self._surroundings.note(sys.modules[module], self._files[module])
        given = names_from_runtime_env(source := source_of(sys.modules[module]), self._settled)
        self._addresses.update((module, (it,)) for it in names_from_addresses(source, self._settled))
        self._tables.update((module, (it,)) for it in tables_of_addresses(source, self._settled))
        variables = [it for it in self._modules[module] if given.isdisjoint(it.path)]
        functions = [it for each in variables if type(it := read(module, each.path)) is FunctionType]
        holders: set[Path] = {()}
        before = {it.path: read(module, it.path) for it in variables if it.form != "steps"}
        for variable in variables:
            if variable.form != "steps":
                if variable.path[:-1] in holders and self._update(module, variable, functions):
                    holders.add(variable.path)
            elif variable.path in holders:
                for step in reversed(_imported.parts_of(read(module, variable.path))):
                    if step not in variable.detail and step not in given:
                        write(module, (*variable.path, step), ABSENT)
        self._replaced |= {(module, path): own for path, own in before.items() if read(module, path) is not own}
        return functions

    def _update(self, module: str, variable: Variable, functions: list[FunctionType]) -> bool:
        """Returns whether the module keeps an object of its own there, whose parts are to be updated in turn."""
        path, kind, form, detail = variable
        own, value = read(module, path), detail
        if form == "defined":
            if own is not ABSENT and _imported.mark_of(own) == detail:
                return True
            form, detail = "unsent", "Importing the module does not define it as the driver has it."
        elif form in ("named", "placed"):
            try:
                value = loads(detail) if form == "named" else object_at(*detail)
            except Exception as error:  # Unpickling runs the value's own code, which may raise anything.
                form, detail = "unsent", str(error)
        if form == "unsent":
            if own is not ABSENT and kind_of(own) == kind and variable.form != "defined":
                memory = own.get_obj() if issubclass(type(own), SynchronizedBase) else own
                if file_views.is_of_ctypes(memory) and file_views.shared_memory_of(memory):
                    self.copies.append((memory, bytes(memory)))
                return True
            if (own is None or own is ABSENT) and (names := _set_up.made_on_demand(module, path, functions)):
                self._on_demand.update((module, (*path[:-1], it)) for it in names)
                return False
            name = ".".join(map(str, (module, *path)))
            value = Unsent(
                f"{name} could not be sent to the pool's process, so make it in the initializer. {detail}", kind
            )
        is_rival = form == "placed" and own is not value and own is not ABSENT and type(own) is type(value)
        if is_rival and _imported.is_part_of_a_library(sys.modules[module], own):
            return False
        has_addresses = (module, path) in self._addresses and not (
            form == "placed" and detail.parcel in self._of_script
        )
        if has_addresses and self._surroundings.differ_only_in_integers(own, value, Summaries(self._is_fixed)):
            return False
        if (module, path) in self._tables and not (form == "placed" and detail.parcel in self._of_script):
            summaries = Summaries(self._is_fixed)
            if self._surroundings.differ_only_in_integers(own, value, summaries, least=_LEAST_ADDRESS):
                return False
        if type(own) is str:
            own = self._surroundings.as_in_driver(own)
        if not (form == "plain" and _is_same(own, value)):
            write(module, path, value)
        return False


def _has_grown(own: Any, drivers: Any, depth: int = 3) -> bool:
    """Whether the driver's value is, or holds, a container with more entries than this process has put in its own."""
    if type(own) is not type(drivers) or own is drivers or not depth:
        return False
    if issubclass(type(own), dict | list | set) and len(own) < len(drivers):
        return True
    ours, theirs = (it if issubclass(type(it), dict) else attributes.of(it) for it in (own, drivers))
    return any(_has_grown(ours[name], theirs[name], depth - 1) for name in ours.keys() & theirs.keys())


def _is_same(own: Any, plain: object) -> bool:
    return type(own) is type(plain) and own == plain and repr(own) == repr(plain)
