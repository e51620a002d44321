"""Keeps a script's global the same object as that of the module from which it was imported.

After `from tables import RATES`, an initializer in `tables` may fill what the script reads. A pool's process imports
the module anew, and would otherwise have two objects. It would also lack what the script has assigned, as in
`tables.RATE = 2`. Installed modules are left alone, since what they keep, such as
`sys.path`, often belongs to one process.
"""

from __future__ import annotations

import contextlib
import dis
import sys
import sysconfig
import traceback
from collections.abc import Iterator, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any

from treadle._serialization.imports import import_module
from treadle.util.multiprocessing._parcels import Contents, Packer, Summaries, codes_in

# A module's name, and that of one of its globals.
Home = tuple[str, str]

_STANDARD = sysconfig.get_path("stdlib")


def homes_of(parcels: Mapping[int, bytes]) -> dict[bytes, list[Home]]:
    """Finds the program's own modules that hold the objects with these ids."""
    homes: dict[bytes, list[Home]] = {}
    for module, loaded in sys.modules.copy().items() if parcels else ():
        if is_own(members := getattr(loaded, "__dict__", {})):
            for name, value in members.copy().items():
                if id(value) in parcels:
                    homes.setdefault(parcels[id(value)], []).append((module, name))
    return homes


def assigned_by_script() -> dict[Home, object]:
    """Finds the globals of the program's own modules to which the script's code assigns, with their present values."""
    script = vars(sys.modules["__main__"])
    codes = [frame.f_code for frame, _ in traceback.walk_stack(sys._getframe()) if frame.f_globals is script]
    codes += [it.__code__ for it in script.copy().values() if type(it) is FunctionType and it.__globals__ is script]
    return {
        (members["__name__"], name): members[name]
        for code in {inner for code in codes for inner in codes_in(code)}
        for members, name in _stores_to_modules(code, script)
        if name in members and is_own(members)
    }


def _stores_to_modules(code: CodeType, script: dict[str, Any]) -> Iterator[tuple[dict[str, Any], str]]:
    top: object = None  # What is on top of the stack, if a dotted name has put it there.
    is_augmented = False
    for step in dis.get_instructions(code):
        members = vars(top) if type(top) is ModuleType else {}
        if step.opname == "STORE_ATTR" or (step.opname == "LOAD_ATTR" and is_augmented):
            yield members, step.argval
        if step.opname in ("LOAD_NAME", "LOAD_GLOBAL", "LOAD_ATTR"):
            top, is_augmented = (members if step.opname == "LOAD_ATTR" else script).get(step.argval), False
        elif step.opname == "COPY":  # `module.name += 1` copies the module before it loads the name.
            is_augmented = True
        elif step.opname != "EXTENDED_ARG":
            top = None


def is_own(members: Mapping[str, Any]) -> bool:
    file = members.get("__file__")
    is_installed = not isinstance(file, str) or file.startswith(_STANDARD) or "-packages/" in file
    return not is_installed and members.get("__name__") != "__main__"


def unite(loaded: Contents, homes: list[Home], summaries: Summaries) -> None:
    """Takes the module's object if that is as the driver's was, since its functions may hold it. Else replaces it."""
    found: list[tuple[dict[str, Any], str]] = []
    for module, name in homes:
        with contextlib.suppress(Exception):  # A module that cannot be imported here has no second object.
            found.append((vars(import_module(module)), name))
    digest = summaries.of(loaded.objects[0]).digest
    for own in (members[name] for members, name in found if name in members):
        if summaries.of(own).digest == digest:
            (packer := Packer(own, summaries, lambda _: None)).pack()
            has_same_parts = len(packer.objects) == len(loaded.objects) - 1
            if has_same_parts:
                loaded.objects = [own, *packer.objects.values()]
            break
    for members, name in found:
        members[name] = loaded.objects[0]
