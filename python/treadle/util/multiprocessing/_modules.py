"""The program's own modules in a pool: a process imports them afresh, and refuses to work if they then differ.

A variable that differs is let off in two cases. The pool was told so by `fresh_imports`. Or the initializer assigns it
the driver's value without having read it, so that a fork would have ended up the same.
"""

from __future__ import annotations

import contextlib
import importlib
import logging
import os
import sys
import sysconfig
import traceback
from collections.abc import Collection, Iterable, Iterator
from pathlib import PurePath
from typing import Any, NamedTuple

from treadle._modules import loads
from treadle._serialization import own_modules
from treadle._serialization.imports import import_module
from treadle._serialization.values import attributes
from treadle.exceptions import SerializationError, UnsupportedError
from treadle.util.multiprocessing._fingerprints import (
    ORDER,
    Fingerprint,
    Home,
    Path,
    Survey,
    has_plain_loader,
    installed_objects,
    parts_of,
)
from treadle.util.multiprocessing._unsent import Unsent

_MOST_NAMED = 12
_ABSENT = object()


class Modules(NamedTuple):
    """What the driver had at `Pool()`."""

    files: dict[str, str]  # In the order in which their imports ended.
    first: list[str]  # Those that a process imports as it starts. It compares any other if it comes to import that.
    rewritten: set[str]  # Those whose code an import hook has changed.
    fingerprints: dict[Path, Fingerprint]
    installed_names: set[tuple[str, str]]
    fresh: bool | frozenset[str]
    loggers: dict[str, tuple[int, bool, bool]]  # The `level`, `propagate` and `disabled` of those that they hold.

    def unlike(self, differing: Iterable[Path]) -> set[Path]:
        """Returns the variables whose objects cannot travel by name. A part that is not let off is mended in place."""
        return {it[:at] for it in differing for at in range(2 if self.may_differ(it) else len(it), len(it) + 1)}

    def may_differ(self, path: Path) -> bool:
        if isinstance(self.fresh, bool):
            return self.fresh
        parts = [*path[0].split("."), path[1]]
        return any(".".join(parts[: at + 1]) in self.fresh for at in range(len(parts)))


class DriversModules:
    """Also says which objects a process has by itself. Those travel by name, so that none is split in two."""

    def __init__(self, fresh: bool | Collection[str]) -> None:
        if not isinstance(fresh, bool):
            if isinstance(fresh, str) or not isinstance(fresh, Collection) or {*map(type, fresh)} - {str}:
                raise TypeError(
                    f"fresh_imports must be a bool, or a list of modules' or globals' names, not {fresh!r}."
                )
            fresh = frozenset(fresh)
        found = {name: it for name, it in sys.modules.copy().items() if own_modules.is_own(name)}
        found = {name: it for name, it in found.items() if attributes.of(it).get("__name__") == name != "__main__"}
        self._modules, self._rewritten = found, {name for name, it in found.items() if not has_plain_loader(it)}
        self._installed = installed_objects() if found else {}
        self._survey = survey = self._look()
        files = {name: str(attributes.of(it)["__file__"]) for name, it in self._modules.items()}
        held = (it for it in (logging.root, *logging.root.manager.loggerDict.values()) if id(it) in survey.loggers)
        loggers = {it.name: (it.level, it.propagate, it.disabled) for it in held if isinstance(it, logging.Logger)}
        self.sent = Modules(
            files, _first_imports(found), self._rewritten, survey.fingerprints, survey.installed_names, fresh, loggers
        )
        # The variables whose objects are sent as copies, because the processes have others there.
        self._unlike: set[Path] = set()
        self._present: dict[Path, Fingerprint] | None = None
        self.used: set[Path] = set()
        self._missing: set[str] = set()

    def _look(self) -> Survey:
        survey = Survey(self._installed, self._rewritten, {})
        for module in self._modules.values():
            survey.add(module)
        return survey

    def learn(self, findings: Iterable[tuple[list[Path], set[str]]]) -> bool:
        """Takes the variables that differ in each process, and the modules that it has not imported.

        Returns whether an object has been sent by a name that means another there.
        """
        for differing, missing in findings:
            self._unlike |= self.sent.unlike(differing)
            self._missing |= missing
        self._unlike.update(it for it in self.sent.fingerprints if it[0] in self._missing)
        is_wrong = not self.used.isdisjoint(self._unlike)
        self.used -= self._unlike
        return is_wrong

    def home_of(self, value: object, *, is_later: bool) -> Home | None:
        home = self._survey.homes.get(id(value)) or self._survey.constants.get(id(value))
        if home is None or home[0] in self._unlike:
            return None
        if self.sent.fingerprints[home[0]].obstacle or (is_later and not self.is_unchanged(home[0])):
            return None
        self.used.add(home[0])
        return home

    def has(self, value: object) -> bool:
        return id(value) in self._survey.homes

    def name_of(self, value: object) -> Path | None:
        """Returns the variable whose value this is, although a process may have an unequal one there."""
        home = self._survey.homes.get(id(value))
        return home[0] if home and home[1] == 0 else None

    def arrays(self, kind: type) -> list[Any]:
        return [it for objects in self._survey.objects.values() for it in objects if issubclass(type(it), kind)]

    def release(self) -> None:
        self._survey, self._installed, self._modules = Survey({}, set(), {}), {}, {}

    def forget_the_present(self) -> None:
        self._present = None

    def is_unchanged(self, path: Path) -> bool:
        """Whether the processes import this variable, and the driver has it as at `Pool()`."""
        if (first := self.sent.fingerprints).get(path) is None or path[0] in self._missing:
            return False
        present = self._present = self._present or self._look().fingerprints
        return all(first.get(it) == present.get(it) for it in {*first, *present} if it[: len(path)] == path)


def _first_imports(modules: dict[str, Any]) -> list[str]:
    """As under `spawn`, a script brings all its modules. Another program, such as pytest, brings only the caller's."""
    callers = [str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(sys._getframe())]
    if file := getattr(sys.modules["__main__"], "__file__", None):
        has_script = own_modules.is_own("__main__") and os.path.dirname(file) != sysconfig.get_path("scripts")
    else:  # A notebook's cell leads here by the program's own code. A runner that has no file does so by a library's.
        ours = {"treadle", *sys.stdlib_module_names}
        others = (it for it in callers if it.partition(".")[0] not in ours and not own_modules.is_own(it))
        has_script = next(others, "__main__") == "__main__"
    # A module that is making this pool as it is imported would make another in each process.
    names = [name for name, it in modules.items() if (has_script or name in callers) and not _is_being_imported(it)]
    began = {load.name: place for place, load in reversed(list(enumerate(loads.log)))}
    return sorted(names, key=lambda name: began.get(name, len(loads.log)))


def _is_being_imported(module: Any) -> bool:
    return bool(getattr(attributes.of(module).get("__spec__"), "_initializing", False))


class FreshModules:
    """A process's side. It is made before any of the script's globals is loaded."""

    def __init__(self, drivers: Modules) -> None:
        global _in_this_process
        _in_this_process = self
        self._drivers, self._awaited = drivers, dict(drivers.files)
        for name in drivers.first:
            # A module in a circle may work only from its other end, which comes later. One that this node lacks, or
            # that fails here, raises its error for the call that needs it.
            with contextlib.suppress(Exception, SystemExit):
                import_module(name)
        self.survey = Survey({}, drivers.rewritten, {})
        self.differing = self._compare_new_ones()
        self.missing = set(self._awaited)
        self._late: list[Path] = []

    def lacks_any(self, used: Iterable[Path]) -> bool:
        unlike = self._drivers.unlike(self.differing)
        return any(it in unlike or it[0] in self.missing for it in used)

    def _compare_new_ones(self) -> list[Path]:
        new = [name for name in self._awaited if name in sys.modules]
        if not new:
            return []
        known = set(self.survey.loggers)
        self.survey.installed |= installed_objects(self._drivers.installed_names)
        for name in new:
            self._note_folder(attributes.of(sys.modules[name]).get("__file__") or "", self._awaited.pop(name))
        for name in new:
            self.survey.add(sys.modules[name])
        for name, (level, propagates, is_disabled) in self._drivers.loggers.items():
            if id(logger := logging.getLogger(name)) in self.survey.loggers - known:
                logger.setLevel(level)
                logger.propagate, logger.disabled = propagates, is_disabled
        own, theirs, modules = self.survey.fingerprints, self._drivers.fingerprints, set(new)
        paths = [it for it in theirs | own if it[0] in modules]
        return self._differing_in(self.survey, paths)

    def _differing_in(self, survey: Survey, paths: list[Path]) -> list[Path]:
        own, theirs = survey.fingerprints, self._drivers.fingerprints
        return [it for it in paths if own.get(it) != theirs.get(it) or (it in own and own[it].obstacle)]

    def _look_again(self) -> Survey:
        again = Survey(installed_objects(self._drivers.installed_names), self._drivers.rewritten, self.survey.folders)
        for name in (it for it in self._drivers.files if it not in self._awaited and it in sys.modules):
            again.add(sys.modules[name])
        return again

    def watch_imports(self) -> None:
        """A module that a call imports is compared at once, because the call may go on to change it."""
        machinery: Any = vars(importlib)["_bootstrap"]
        find_and_load = machinery._find_and_load

        def load_and_compare(name: str, *arguments: object, **options: object) -> object:
            module = find_and_load(name, *arguments, **options)
            if name in self._awaited and not any(_is_being_imported(sys.modules.get(it)) for it in [*self._awaited]):
                self._late += self._compare_new_ones()
                if self._late:  # This may be a plug-in, whose import has filled an earlier module's table.
                    self._late = self._differing_in(self._look_again(), self._late)
            return module

        if self._awaited:
            machinery._find_and_load = load_and_compare

    def _note_folder(self, own_file: str, drivers_file: str) -> None:
        here, there = PurePath(own_file), PurePath(drivers_file)
        while here.name == there.name and here != there:
            here, there = here.parent, there.parent
        if here != there and here.is_absolute():
            self.survey.folders[str(here)] = str(there)

    def check_new_ones(self) -> None:
        """Compares the modules that have been imported since the last check."""
        if self._awaited and not sys.modules.keys().isdisjoint(self._awaited):
            self._late += self._compare_new_ones()
        self._refuse(self._late)

    def check(self) -> None:
        self._refuse(self.differing)

    @contextlib.contextmanager
    def initializing(self, used: Iterable[Path]) -> Iterator[None]:
        """Hides what differs from the initializer, and compares it again. The script has objects from `used`."""
        paths = {it: None for it in self.differing if not self._drivers.may_differ(it)}
        if not paths:
            yield
            return
        for path in paths:
            if path[-1] != ORDER and not any(path[:at] in paths for at in range(2, len(path))):
                try:
                    _assign(self.survey.objects[path[:-1]][0] if path[2:] else sys.modules[path[0]], path[-1])
                except Exception:  # Its holder lets nothing be assigned, so the initializer cannot mend it.
                    self.check()
        try:
            yield
        except Exception as error:
            raise self._error(paths, f" Meanwhile the initializer raised {error!r}.") from error
        holders = {path[:at] for path in paths for at in range(2, len(path) + 1)}
        sharers = [it for it, uses in self.survey.uses.items() if not uses.isdisjoint(holders)]
        again = self._look_again()
        wrong = [it for it in (*paths, *sharers) if again.fingerprints.get(it) != self._drivers.fingerprints.get(it)]
        left_behind = [it for it in holders.intersection(used) if value_at(it) is not self.survey.objects[it][0]]
        self._refuse([*wrong, *left_behind])

    def _refuse(self, paths: Iterable[Path]) -> None:
        if paths := [it for it in paths if not self._drivers.may_differ(it)]:
            raise self._error(paths)

    def _error(self, paths: Iterable[Path], remark: str = "") -> UnsupportedError:
        firsts: dict[str, Path] = {}
        for path in sorted(paths, key=lambda it: it[-1] == ORDER):
            firsts.setdefault(".".join(path[:2]), path)
        named = list(map(self._describe, list(firsts.values())[:_MOST_NAMED]))
        more = f" and {len(firsts) - len(named)} more" if len(firsts) > len(named) else ""
        names = list(dict.fromkeys(it[0] for it in firsts.values()) if more else firsts)
        return UnsupportedError(
            f"A pool's process imports your modules afresh, and these then differ from the driver's: {', '.join(named)}"
            f"{more}. If the calls need the driver's value, have the initializer assign it. If each process may keep "
            f"what its own import and initializer make, pass fresh_imports={names!r} to Pool.{remark}"
        )

    def _describe(self, path: Path) -> str:
        found = filter(None, (it.get(path) for it in (self._drivers.fingerprints, self.survey.fingerprints)))
        obstacle = next((it.obstacle for it in found if it.obstacle), None)
        return ".".join(path) + (f" (its {obstacle} cannot be compared)" if obstacle else "")


_in_this_process: FreshModules | None = None


def _assign(holder: Any, name: str) -> None:
    """Puts something in a variable that raises if it is used."""
    hidden = Unsent(f"It has read {name!r} before assigning it.")
    if type(holder) is dict:
        holder[name] = hidden
    elif issubclass(type(holder), type):
        type.__setattr__(holder, name, hidden)
    else:
        attributes.assign(holder, {name: hidden})


def value_at(path: Path) -> Any:
    value = sys.modules.get(path[0], _ABSENT)
    for step in path[1:]:
        value = parts_of(value).get(step, _ABSENT)
    return value


def object_of_module(path: Path, number: int) -> Any:
    """Returns this process's counterpart of an object that the driver has found in a module."""
    assert _in_this_process
    if path in _in_this_process.differing or path not in _in_this_process.survey.objects:
        raise SerializationError(f"{'.'.join(path)} is not in this process as it is in the driver.")
    return _in_this_process.survey.objects[path][number]


def variable_of_module(path: Path, kind: str) -> Any:
    if type(value := value_at(path)).__qualname__ != kind:
        raise SerializationError(f"It cannot be sent, and importing {path[0]} does not make it.")
    return value
