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

from treadle._serialization import class_hooks, file_views
from treadle._serialization.imports import import_module, loads
from treadle.util.multiprocessing import _imported, _set_up
from treadle.util.multiprocessing._caches import CACHED, entries_of
from treadle.util.multiprocessing._imported import ABSENT, read, write
from treadle.util.multiprocessing._parcels import Catalog, Contents, Packer, Path, Place, Summaries, Variable, object_at
from treadle.util.multiprocessing._surroundings import (
    Surroundings,
    names_from_addresses,
    names_from_runtime_env,
    source_of,
)
from treadle.util.multiprocessing._unsent import Unsent, kind_of

# A module's name, and the way to one of its variables.
Home = tuple[str, Path]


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
        # What each variable held before it was given the driver's value.
        self._replaced: dict[Home, Any] = {}
        # The variables that a function sets as it makes something that could not be sent.
        self._on_demand: set[Home] = set()
        # The variables whose integers may be hashes or addresses, and the parcels that the script may have changed.
        self._addresses, self._of_script = set[Home](), set(catalog.parcel_of.values())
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

    def update(self, modules: list[str]) -> None:
        """The modules must have been imported, and their parcels loaded."""
        for module, functions in [(it, self._update_module(it)) for it in modules]:
            for home, own in [it for it in self._replaced.items() if it[0][0] == module]:
                if self._records_a_missing_set_up(home, own, functions):
                    write(*home, self._replaced.pop(home))

    @contextlib.contextmanager
    def kept(self) -> Iterator[None]:
        """Undoes what an import does to the driver's values, which show the driver's import of that module already."""
        bound = {home: it for home in self._replaced.copy() if type(it := read(*home)) is not Unsent}
        with class_hooks.undone([it for it in bound.values() if it is not ABSENT], lambda _: False):
            yield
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
        if type(own) is str:
            own = self._surroundings.as_in_driver(own)
        if not (form == "plain" and _is_same(own, value)):
            write(module, path, value)
        return False


def _is_same(own: Any, plain: object) -> bool:
    return type(own) is type(plain) and own == plain and repr(own) == repr(plain)
