"""Gives the program's own modules, in a pool's process, the state that they had in the driver.

The process imports a module anew when it first needs it. It then compares every variable with the driver's, and takes
the driver's where the two differ.
"""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Callable
from types import FunctionType
from typing import Any

from treadle._serialization.imports import import_module, loads
from treadle.util.multiprocessing import _imported
from treadle.util.multiprocessing._imported import ABSENT, read, write
from treadle.util.multiprocessing._parcels import Catalog, Contents, Packer, Path, Place, Summaries, Variable, object_at
from treadle.util.multiprocessing._surroundings import Surroundings, names_from_runtime_env
from treadle.util.multiprocessing._unsent import Unsent, kind_of


class Mirror:
    def __init__(self, catalog: Catalog, is_fixed: Callable[[object], bool]) -> None:
        self._modules, self._digests, self._is_fixed = catalog.modules, catalog.digests, is_fixed
        self._files, self._surroundings = catalog.files, Surroundings()
        self._settled = catalog.settled
        # Where modules hold each parcel's value.
        self._homes: dict[bytes, list[tuple[str, Path]]] = {}
        for module, variables in catalog.modules.items():
            for path, _, form, place in variables:
                if form == "placed" and place.number == 0:
                    self._homes.setdefault(place.parcel, []).append((module, path))
        # The modules' own objects that have been taken for the driver's. One must not stand for two.
        self._taken: set[int] = set()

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

    def update(self, module: str) -> None:
        """The module must have been imported, and its parcels loaded."""
        self._surroundings.note(sys.modules[module], self._files[module])
        given = names_from_runtime_env(sys.modules[module], self._settled)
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
        after = {path: it for path, own in before.items() if (it := read(module, path)) is not own}
        for flag in [path for path, it in after.items() if it is True and before[path] is False]:
            changed = {path[-1] for path, it in after.items() if path != flag and type(it) is not Unsent}
            if _imported.guards_a_librarys_set_up(sys.modules[module], flag[-1], functions, changed):
                write(module, flag, False)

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
                return True
            if (own is None or own is ABSENT) and _imported.is_made_on_demand(sys.modules[module], path, functions):
                return False
            name = ".".join(map(str, (module, *path)))
            value = Unsent(
                f"{name} could not be sent to the pool's process, so make it in the initializer. {detail}", kind
            )
        if type(own) is str:
            own = self._surroundings.as_in_driver(own)
        if not (form == "plain" and _is_same(own, value)):
            write(module, path, value)
        return False


def _is_same(own: Any, plain: object) -> bool:
    return type(own) is type(plain) and own == plain and repr(own) == repr(plain)
