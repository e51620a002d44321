"""Runs a script's top level again in a pool's process, as `spawn` does, for what it does to libraries.

Only a script that makes its pool under a main guard says that it may be run so. The run is a rehearsal: its output is
dropped, it may not write files, start programs, connect or submit work, and its globals give way to the driver's.
"""

from __future__ import annotations
import __future__

import ast
import builtins
import contextlib
import copy
import gc
import io
import linecache
import logging
import os
import re
import sys
import sysconfig
import threading
import traceback
import typing
import weakref
from collections import deque
from collections.abc import Collection, Iterator
from functools import partial
from itertools import takewhile
from pathlib import PurePath
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import treadle
from treadle import _native
from treadle._serialization import own_modules
from treadle._session import lifecycle
from treadle.exceptions import UnsupportedError
from treadle.util.multiprocessing._fingerprints import installed_objects
from treadle.util.multiprocessing._routines import Calls, Routine, codes_in, routines_of
from treadle.util.multiprocessing._run_once import Records
from treadle.util.multiprocessing._sealed import first_failure

_EFFECTS = frozenset(
    """os.chmod os.chown os.exec os.fork os.forkpty os.kill os.killpg os.link os.mkdir os.posix_spawn os.remove
    os.rename os.rmdir os.symlink os.system os.truncate os.utime shutil.rmtree socket.bind socket.connect socket.sendmsg
    socket.sendto sqlite3.connect subprocess.Popen _thread.start_new_thread _thread.start_joinable_thread
    treadle.remote""".split()  # noqa: SIM905
)
_CONTAINERS = (list, dict, set, deque, bytearray, io.StringIO, io.BytesIO)
_SEEDS = re.compile("seed|set_?state")
# A process has the driver's folder already. What it does as it ends, or at a signal, is Treadle's to say.
_IGNORED = {"os": "chdir", "atexit": "register", "signal": "signal"}


def _source_of_script() -> tuple[str, str]:
    file = getattr(sys.modules["__main__"], "__file__", None) or ""
    is_own = own_modules.is_own("__main__") and os.path.dirname(file) != sysconfig.get_path("scripts")
    return file, "".join(linecache.getlines(file)) if is_own else ""


_source_of_script()  # The cache then has the text as it was when the script began, though it be edited.


class TopLevel(NamedTuple):
    file: str
    source: str
    package: str | None
    # The number of each statement to run, and the libraries that it may set up. One with none may fail.
    statements: dict[int, list[str]]
    has_records: bool
    imported: list[str]  # The modules that those statements have imported in the driver.
    logs: list[str]  # The files of the driver's log handlers, oldest first.


class _NotMain(ast.NodeTransformer):
    """Only comparisons see another `__name__`, so that loggers and classes are called as in the driver."""

    def visit_Compare(self, node: ast.Compare) -> ast.AST:
        node.left, *node.comparators = (
            ast.copy_location(ast.Constant("__mp_main__"), it) if _is_name(it) else it
            for it in (node.left, *node.comparators)
        )
        return self.generic_visit(node)


class _Executed(ast.NodeTransformer):
    """Leaves what a statement runs by itself, apart from imports."""

    def visit_FunctionDef(self, node: ast.FunctionDef | ast.AsyncFunctionDef) -> ast.AST:
        node.body, node.returns = [ast.copy_location(ast.Pass(), node)], None
        return self.generic_visit(node)

    def visit_arg(self, node: ast.arg) -> ast.AST:
        node.annotation = None
        return node

    def visit_Import(self, node: ast.AST) -> ast.AST:
        return ast.copy_location(ast.Pass(), node)

    visit_AsyncFunctionDef, visit_ImportFrom = visit_FunctionDef, visit_Import


def _is_name(node: ast.AST) -> bool:
    return isinstance(node, ast.Name) and node.id == "__name__"


def _assigns_a_literal(statement: ast.stmt) -> bool:
    is_plain = not any(isinstance(it, ast.Call | ast.Attribute | ast.Subscript) for it in ast.walk(statement))
    return isinstance(statement, ast.Assign | ast.AnnAssign) and is_plain


class Script:
    """The driver's side."""

    def __init__(self) -> None:
        self._namespace = vars(sys.modules["__main__"])
        self._file, self._source = _source_of_script()
        self._calls = Calls()
        try:
            self._body = ast.parse(self._source).body
        except SyntaxError:  # It is being edited.
            self._body = []
        stack = traceback.walk_stack(sys._current_frames().get(threading.main_thread().ident or 0))
        self._frames = [it for it in stack if it[0].f_globals is self._namespace and it[0].f_code.co_name == "<module>"]
        line = self._frames[-1][1] if self._frames else sys.maxsize
        begun = [it for it in self._body if it.lineno <= line]
        is_guarded = bool(begun) and self._is_guard(begun[-1])
        self._before = begun if is_guarded else []

    def _is_guard(self, statement: ast.stmt) -> bool:
        """It may test a global that was made from `__name__`."""
        flags = {name for name, value in self._assignments() if any(map(_is_name, ast.walk(value)))}
        flags = {"__name__", *(it for it in flags if self._namespace.get(it) is True)}
        tested = ast.walk(statement.test) if isinstance(statement, ast.If) else ()
        return any(isinstance(it, ast.Name) and it.id in flags for it in tested)

    def _assignments(self) -> Iterator[tuple[str, ast.expr]]:
        for statement in self._body:
            if isinstance(statement, ast.Assign | ast.AnnAssign) and (value := statement.value):
                for target in statement.targets if isinstance(statement, ast.Assign) else [statement.target]:
                    pairs = [(target, value)]
                    if isinstance(target, ast.Tuple) and isinstance(value, ast.Tuple):
                        pairs = list(zip(target.elts, value.elts, strict=False))
                    yield from ((name.id, it) for name, it in pairs if isinstance(name, ast.Name))

    def literals(self) -> dict[str, Any]:
        found = {}
        for name, value in dict(reversed([*self._assignments()])).items():
            with contextlib.suppress(ValueError, TypeError):
                found[name] = ast.literal_eval(value)
        return found

    def routines(self) -> list[Routine]:
        """Returns the script's functions, and its statements other than assignments of literals."""
        functions = (it for it in self._namespace.copy().values() if type(it) is FunctionType)
        rest = [it for it in ast.parse(self._source if self._body else "").body if not _assigns_a_literal(it)]
        code = compile(_Executed().visit(ast.Module(rest, [])), self._file, "exec", dont_inherit=True)
        return [Routine(code, self._namespace), *(routine for it in functions for routine in routines_of(it))]

    def names_in_lambdas(self) -> set[str]:
        """A library may keep one, which then needs the driver's globals."""
        outside = (it for it in self._before[:-1] if not isinstance(it, ast.FunctionDef | ast.ClassDef))
        lambdas = (it for statement in outside for it in ast.walk(statement) if isinstance(it, ast.Lambda))
        return {it.id for each in lambdas for it in ast.walk(each) if isinstance(it, ast.Name)}

    def top_level(self, fresh: Collection[str], *, has_records: bool) -> TopLevel | None:
        """Chooses the imports, the statements that may set up a library, and those that make what these use."""
        firsts = [self._routine_of(it) for it in self._before]
        reached = [self._calls.reached([it]) for it in firsts]
        uses = [[use for it in each if it.namespace is self._namespace for use in it.uses] for each in reached]
        sets_up = [sorted((self._lost_names(it) | self._calls.libraries_of([it])).difference(fresh)) for it in firsts]
        statements = {at: sets_up[at] for at, it in enumerate(self._before[:-1]) if _imports(it)}
        # A library may have kept an object that a later statement changes. And whatever follows a seed may draw.
        given: set[str] = set()
        is_seeded = False
        for at, each in enumerate(uses):
            is_seeded |= any(_SEEDS.search(word) for it in reached[at] for word in it.words)
            changed = {it.path[0] for it in each if not it.is_binding and (it.is_change or it.is_statement)}
            if (
                sets_up[at]
                or changed & given
                or is_seeded
                or has_records
                or any(map(self._changes_a_module, reached[at]))
            ):
                statements[at] = sets_up[at]
                given.update(it.path[0] for it in each if self._may_change(it.path[0]))
        needed: set[str] = set()
        for at, each in reversed(list(enumerate(uses))):
            touched = {it.path[0] for it in each if it.is_change or self._may_change(it.path[0])}
            if at in statements or touched & needed:
                statements[at] = sets_up[at]
                needed.update(_names_in_signatures(self._before[at]), (it.path[0] for it in each if not it.is_binding))
        chosen, package = dict(sorted(statements.items())), self._namespace.get("__package__")
        imported = [name for it in self._before[:-1] for name in _modules_in(it) if name in sys.modules]
        return (
            TopLevel(self._file, self._source, package, chosen, has_records, imported, _log_files()) if chosen else None
        )

    def _routine_of(self, statement: ast.stmt) -> Routine:
        body = statement.orelse if statement is self._before[-1] and isinstance(statement, ast.If) else [statement]
        executed = _Executed().visit(_NotMain().visit(ast.Module(copy.deepcopy(body), [])))
        return Routine(compile(executed, self._file, "exec", dont_inherit=True), self._namespace)

    def _changes_a_module(self, routine: Routine) -> bool:
        """A later set-up may depend on what one of the program's own modules then holds."""
        changed = [it.path for it in routine.uses if it.is_change]
        if routine.namespace is not self._namespace:
            return any(path[0] not in routine.locals for path in changed)
        return any(len(path) > 1 and type(routine.value_of(path[:1])) is ModuleType for path in changed)

    def _may_change(self, name: str) -> bool:
        value = self._namespace.get(name)
        is_fixed = type(value) in (ModuleType, FunctionType, str, bytes, int, float, bool, tuple, type(None))
        return not is_fixed and not issubclass(type(value), PurePath | type)

    def _lost_names(self, routine: Routine) -> set[str]:
        """A name that has been deleted since may have stood for anything."""
        bound = {it.path[0] for it in routine.uses if it.is_binding}
        known = {*self._namespace, *vars(builtins), *routine.locals, *bound, "__annotations__"}
        return {it.path[0] for it in routine.uses} - known


def _log_files() -> list[str]:
    handlers = (it() for it in vars(logging)["_handlerList"])
    return [*dict.fromkeys(it.baseFilename for it in handlers if isinstance(it, logging.FileHandler))]


def _imports(statement: ast.stmt) -> bool:
    is_leaf = isinstance(statement, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef)
    return not is_leaf and any(isinstance(it, ast.Import | ast.ImportFrom) for it in ast.walk(statement))


def _modules_in(statement: ast.stmt) -> Iterator[str]:
    for node in ast.walk(statement) if _imports(statement) else ():
        if isinstance(node, ast.Import):
            yield from (it.name for it in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
            yield from (node.module, *(f"{node.module}.{it.name}" for it in node.names))


def _names_in_signatures(statement: ast.stmt) -> set[str]:
    notes = (getattr(it, "returns", None) or getattr(it, "annotation", None) for it in ast.walk(statement))
    return {it.id for note in notes if note for it in ast.walk(note) if isinstance(it, ast.Name)}


class _Effect(BaseException):
    """The script's own handlers of errors are not to hide this."""


class Rerun:
    """A process's side."""

    def __init__(self) -> None:
        self.refusal: UnsupportedError | None = None
        # The records that this run has left changed, together with their set-ups.
        self.records: set[tuple[Any, ...]] = set()
        # The classes and containers that a library has kept, and the globals of the functions that one has.
        self._kept: dict[str, object] = {}
        self._needed: set[str] = set()
        self._thread: int | None = None

    def run(self, top: TopLevel, namespace: dict[str, Any]) -> None:
        body = _NotMain().visit(ast.parse(top.source)).body
        namespace.update(__file__=top.file, __package__=top.package)
        futures = {it.name for each in body if getattr(each, "module", "") == "__future__" for it in each.names}
        flags = __future__.annotations.compiler_flag if "annotations" in futures else 0

        def attempt(at: int) -> str | None:
            return _attempt(body[at], top.file, flags, namespace)

        failures: list[str] = []

        def is_fatal(at: int, outcome: str | None) -> bool:
            if outcome:
                failures.append(f"line {body[at].lineno} of {top.file} then {outcome}")
                if top.statements[at]:  # A name that is missing is the fault of an earlier statement.
                    self.refusal = _refusal(failures[0 if "raises NameError" in outcome else -1], top.statements[at])
            return self.refusal is not None

        imports = [*takewhile(lambda at: isinstance(body[at], ast.Import | ast.ImportFrom), top.statements)]
        rest = [*top.statements][len(imports) :]
        with self._rehearsing(top.logs):
            for at in imports:
                is_fatal(at, attempt(at))
            # Python cannot hold back what an extension does, so only statements that have passed a trial are run.
            while rest and (
                failed := first_failure(partial(_before_trial, top), [partial(attempt, it) for it in rest])
            ):
                if is_fatal(rest.pop(failed[0]), failed[1]):
                    rest.clear()
            any(is_fatal(at, attempt(at)) for at in rest)
        if top.has_records:
            self.records = {it.state for it in Records({}, (), [], (), lambda _: False).of(namespace.copy().values())}
        self._give_way(namespace, may_be_kept=any(it or not _imports(body[at]) for at, it in top.statements.items()))

    def _give_way(self, namespace: dict[str, Any], *, may_be_kept: bool) -> None:
        installed = installed_objects() if may_be_kept else {}
        held = {name: it for name, it in namespace.items() if type(it) in _CONTAINERS and id(it) not in installed}
        classes = [weakref.ref(it) for it in namespace.values() if _is_scripts_class(it)]
        for name in [it for it in namespace if it not in ("__name__", "__file__", "__package__", "__builtins__")]:
            del namespace[name]
        if not may_be_kept:
            return
        for clear in vars(typing).get("_cleanups", ()):  # Its caches hold the classes of annotations.
            clear()
        while True:
            gc.collect()
            names_of: dict[int, list[str]] = {}
            for name in held:
                names_of.setdefault(id(held[name]), []).append(name)
            free = [name for it in names_of.values() if sys.getrefcount(held[it[0]]) <= len(it) + 1 for name in it]
            if not free:
                break
            for name in free:
                del held[name]
        self._kept = held | {kind.__qualname__: kind for it in classes if (kind := it())}
        functions = (it for it in gc.get_objects() if type(it) is FunctionType and it.__globals__ is namespace)
        self._needed = {name for it in functions for code in codes_in(it.__code__) for name in code.co_names}
        namespace.update((name, it) for name, it in self._kept.items() if name in self._needed)

    def needs(self, holder: Any, name: str) -> bool:
        return holder[0] == "__main__" and name in self._needed and name not in self._kept

    def objection_to(self, name: str, value: object, objects: list[Any]) -> str | None:
        """Says why the driver's copy of a global must not be used, if a library has kept another in its place."""
        if not self._kept:
            return None
        copies = [(name, value), *((it.__qualname__, it) for it in objects if _is_scripts_class(it))]
        if split := next((name for name, it in copies if self._kept.get(name, it) is not it), None):
            return (
                f"The script's top level gives {split!r} to a library or a module, which in a pool's process then has "
                f"another than the calls do. Move that under the main guard and into the initializer, or move "
                f"{split!r} and its set-up into a module."
            )
        return None

    @contextlib.contextmanager
    def _rehearsing(self, logs: list[str]) -> Iterator[None]:
        def template(*arguments: Any, **options: Any) -> Any:
            self._audit("treadle.remote", ())
            return real_template(*arguments, **options)

        def unless_importing(function: Any, instead: Any) -> Any:
            return lambda *given, **options: (instead if self._is_rehearsing() else function)(*given, **options)

        def open_log(handler: logging.FileHandler) -> Any:
            # As after a fork, the process adds to the driver's file, even if that is named after the time.
            if self._is_rehearsing() and handler.baseFilename not in logs:
                place = len(_log_files()) - (handler.baseFilename in _log_files())
                handler.baseFilename = logs[place] if place < len(logs) else os.devnull
            if not os.path.isdir(os.path.dirname(handler.baseFilename)):  # This node lacks the driver's folder.
                return open(2, "w", closefd=False)
            handler.mode = "a"
            return real_open_log(handler)

        real_template, real_open_log = _native.Template, logging.FileHandler._open
        stand_ins: list[tuple[Any, str, Any]] = [(_native, "Template", template)]
        stand_ins += [(logging.FileHandler, "_open", open_log)]
        stand_ins += [(logging.Handler, "handle", unless_importing(logging.Handler.handle, lambda *_: True))]
        stand_ins += [(treadle, "init", unless_importing(treadle.init, lambda *_, **__: lifecycle.Context()))]
        for module, name in ((__import__(module), name) for module, name in _IGNORED.items()):
            stand_ins += [(module, name, unless_importing(getattr(module, name), lambda first, *_, **__: first))]
        sys.addaudithook(self._audit)
        self._thread = threading.get_ident()
        with contextlib.ExitStack() as undoing:
            undoing.callback(setattr, self, "_thread", None)
            undoing.callback(_restore_variables, os.environ.copy())
            for holder, name, stand_in in stand_ins:
                undoing.callback(setattr, holder, name, getattr(holder, name))
                setattr(holder, name, stand_in)
            # A library may keep the streams, so it is their files that are replaced.
            for number, stream in ((1, sys.stdout), (2, sys.stderr)):
                stream.flush()
                undoing.callback(os.close, saved := os.dup(number))
                undoing.callback(os.dup2, saved, number)
                undoing.callback(stream.flush)
                with open(os.devnull, "r+b") as nowhere:
                    os.dup2(nowhere.fileno(), number)
            yield

    def _is_rehearsing(self) -> bool:
        """An import does what it does in any process."""
        if self._thread != threading.get_ident():
            return False
        for frame, _ in traceback.walk_stack(sys._getframe()):
            if frame.f_code is _attempt.__code__ or frame.f_code.co_name == "_find_and_load":
                return frame.f_code is _attempt.__code__
        return False

    def _audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        is_watched = self._thread is not None and (event in _EFFECTS or event == "open")
        if is_watched and _is_effect(event, arguments) and self._is_rehearsing():
            raise _Effect(event)


def _attempt(statement: ast.stmt, file: str, flags: int, namespace: dict[str, Any]) -> str | None:
    try:
        exec(compile(ast.Module([statement], []), file, "exec", flags, dont_inherit=True), namespace)
    except (Exception, SystemExit, _Effect) as error:
        return f"would repeat an effect ({error})" if type(error) is _Effect else f"raises {error!r}"
    return None


def _before_trial(top: TopLevel) -> None:
    """The kernel cannot tell an import's effects, a log or a folder that exists from what must not be repeated."""
    for name in top.imported:
        with contextlib.suppress(Exception):
            __import__(name)

    def make_folder(path: Any, *arguments: Any, **options: Any) -> None:
        if os.path.isdir(path):
            raise FileExistsError(path)
        real_mkdir(path, *arguments, **options)

    real_mkdir, os.mkdir = os.mkdir, make_folder
    logging.FileHandler._open = lambda _: open(1, "w", closefd=False)  # type: ignore[method-assign, assignment]  # noqa: SIM115
    sys.dont_write_bytecode = True


def _restore_variables(drivers: dict[str, str]) -> None:
    for name in os.environ.keys() - drivers.keys():
        del os.environ[name]
    os.environ.update(drivers)


def _is_effect(event: str, arguments: tuple[Any, ...]) -> bool:
    if event == "open":
        is_log = arguments[2] & os.O_APPEND and sys._getframe(2).f_globals.get("__name__") == "logging"
        return bool(arguments[2] & (os.O_WRONLY | os.O_RDWR)) and not is_log and arguments[0] not in (os.devnull, 1, 2)
    if event == "os.mkdir":
        return not os.path.isdir(arguments[0])
    return event != "sqlite3.connect" or arguments[0] not in ("", ":memory:")


def _is_scripts_class(value: Any) -> bool:
    return issubclass(type(value), type) and value.__module__ == "__main__"


def _refusal(failure: str, libraries: list[str]) -> UnsupportedError:
    names = ", ".join(map(repr, libraries))
    return UnsupportedError(
        f"A pool's process runs the script's top level again, since that may set up {names}, but {failure}. Move it "
        "under the main guard, and make any setting that the calls need in the initializer. If they need none, you may "
        f"instead list {names} in the pool's fresh_imports."
    )
