"""Records the code that this process runs for each of the program's own modules, in the order in which it does.

The record is made in `SourceFileLoader.get_code`. That sees the very code that is run, even from an outdated `.pyc`
file, and leaves no frame of ours under a module's statements, where it would misplace their warnings.
"""

from __future__ import annotations

import functools
import sys
import traceback
import weakref
from collections.abc import Callable
from importlib.machinery import SourceFileLoader
from types import CodeType, ModuleType
from typing import Any, Literal, NamedTuple

from treadle import _native
from treadle._modules import earlier_imports
from treadle._runtime_env import namesakes
from treadle._serialization.own_modules import is_own

# IPython's `%autoreload` gives a module's old functions the new code, with or without a reload.
How = Literal["import", "reload", "reload and patch", "patch"]
_RELOADER, _PATCHER = "IPython.extensions.autoreload", "IPython.extensions.deduperreload.deduperreload"
_IMPORTER = "_call_with_frames_removed"
# This is given to the import system in place of code that has been run already.
NOTHING = compile("", "<treadle>", "exec")


class Load(NamedTuple):
    name: str
    file: str
    code: CodeType | None  # `None` if it cannot be known.
    how: How
    within: int = -1  # The place in the log of the load whose statements asked for this one.


log: list[Load] = []
# A worker sets this. It is given a module, its loader, and whether this is a reload, and returns the code to run.
choose_code: Callable[[ModuleType, SourceFileLoader, bool], CodeType | None] | None = None
read_code: Callable[[SourceFileLoader, str], CodeType | None] = SourceFileLoader.get_code

_modules: weakref.WeakValueDictionary[str, ModuleType] = weakref.WeakValueDictionary()
# The place in the log of each module's last load.
_places: dict[str, int] = {}


def members_of(module: object) -> dict[str, Any]:
    """Asking a lazy module would load it."""
    return object.__getattribute__(module, "__dict__") if issubclass(type(module), ModuleType) else {}


def last_of(name: str) -> int:
    """Returns the place in the log of a module's last load, or -1."""
    return _places.get(name, -1)


def start_recording() -> None:
    for name, module in list(sys.modules.items()):
        loader = getattr((members := members_of(module)).get("__spec__"), "loader", None)
        if type(loader) is SourceFileLoader and loader.name == name and "__builtins__" in members and is_own(name):
            _note(module, Load(name, loader.path, earlier_imports.code_of(loader, members), "import"))
    if _PATCHER in sys.modules:
        _record_patches()
    SourceFileLoader.get_code = _get_code  # type: ignore[method-assign,assignment]


def _get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
    caller, module = sys._getframe(1), sys.modules.get(name)
    if module is None or type(loader) is not SourceFileLoader or caller.f_code.co_name != "exec_module":
        return read_code(loader, name)
    if name == _PATCHER:
        exec(read_code(loader, name) or NOTHING, vars(module))
        _record_patches()
        return NOTHING
    is_recorded = is_own(name) or namesakes.is_sent(name)
    if not is_recorded or getattr(members_of(module).get("__spec__"), "loader", None) is not loader:
        return read_code(loader, name)
    is_reload = _modules.get(name) is module
    chosen = choose_code and choose_code(module, loader, is_reload)
    code = chosen or read_code(loader, name)
    load = Load(name, loader.path, None if code is NOTHING else code, _kind_of_reload() if is_reload else "import")
    _note(module, load, _running_load())
    return code


def note_compiled_namesakes() -> None:
    """Their code cannot be sent, so tasks must not import the modules that were sent under their names."""
    for name, file in namesakes.take_new():
        if name not in _places and not file.endswith(".py"):
            _note(sys.modules[name], Load(name, file, None, "import"))


def _running_load() -> int:
    """Returns the place of the innermost load whose statements this thread is in, or -1."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()) if frame.f_code.co_name == "<module>")
    names = (it.f_globals.get("__name__") for it in frames if it.f_back and it.f_back.f_code.co_name == _IMPORTER)
    return next((_places[it] for it in names if it in _places), -1)


def _kind_of_reload() -> How:
    callers = (frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(sys._getframe()))
    return "reload and patch" if _RELOADER in callers else "reload"


def _record_patches() -> None:
    patcher = sys.modules[_PATCHER].DeduperReloader
    try_to_patch = patcher.maybe_reload_module

    @functools.wraps(try_to_patch)
    def patch_and_note(self: Any, module: ModuleType) -> Any:
        if (is_patched := try_to_patch(self, module)) and (name := module.__name__) in _places:
            file = log[_places[name]].file
            code = compile(self.source_by_modname[name], file, "exec", dont_inherit=True)
            _note(module, Load(name, file, code, "patch"))
        return is_patched

    patcher.maybe_reload_module = patch_and_note


def _note(module: ModuleType, load: Load, within: int = -1) -> None:
    """A reload of the same code counts too, since that code may read a file which has changed."""
    _modules[load.name], _places[load.name] = module, len(log)
    log.append(load._replace(within=within))
    _native.note_code_change()
