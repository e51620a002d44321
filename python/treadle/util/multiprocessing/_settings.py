"""Gives a pool's process the settings that the driver has in Python's modules, NumPy and pandas.

A library's variables cannot all be copied, since many are native or belong to one process. So each setting is read
and written by its library's own means. A process takes a library's settings when it imports that library.
"""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from treadle._serialization import own_modules

# The values of each module's settings. They are plain data, so reading them imports nothing.
Values = dict[str, dict[int, Any]]


class _Setting(NamedTuple):
    module: str
    read: Callable[[Any], Any]
    write: Callable[[Any, Any], object]


def _by_functions(module: str, getter: str, setter: str) -> _Setting:
    return _Setting(module, lambda it: getattr(it, getter)(), lambda it, value: getattr(it, setter)(value))


def _plain(values: dict[str, Any]) -> dict[str, Any]:
    return {name: it for name, it in values.items() if type(it) in (str, int, float, bool, type(None))}


def _read_context(context: Any) -> Any:
    numbers = {name: getattr(context, name) for name in ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")}
    return numbers, {signal.__name__: bool(is_set) for signal, is_set in context.traps.items()}


def _write_context(context: Any, value: Any) -> None:
    for name, number in value[0].items():
        setattr(context, name, number)
    for signal in list(context.traps):
        context.traps[signal] = value[1][signal.__name__]


def _read_dialects(csv: Any) -> Any:
    parts = (
        "delimiter",
        "doublequote",
        "escapechar",
        "lineterminator",
        "quotechar",
        "quoting",
        "skipinitialspace",
        "strict",
    )
    return {name: {it: getattr(csv.get_dialect(name), it) for it in parts} for name in csv.list_dialects()}


def _write_dialects(csv: Any, dialects: Any) -> None:
    for name, parts in dialects.items():
        csv.register_dialect(name, **parts)


def _read_types(mimetypes: Any) -> Any:
    names = ("types_map", "common_types", "suffix_map", "encodings_map") if mimetypes.inited else ()
    return {name: getattr(mimetypes, name).copy() for name in names}


def _write_types(mimetypes: Any, tables: Any) -> None:
    if not mimetypes.inited:
        mimetypes.init()
    for name, table in tables.items():
        for suffix, kind in table.items() if "types" in name else ():
            mimetypes.add_type(kind, suffix, strict=name == "types_map")
        getattr(mimetypes, name).update(table)


def _read_options(pandas: Any) -> Any:
    """A default is left out, since another release may have another."""
    config = pandas._config.config
    options = {name: it for name, it in config._registered_options.items() if name not in config._deprecated_options}
    values = _plain({name: pandas.get_option(name) for name in options})
    return {name: it for name, it in values.items() if it != options[name].defval}


def _write_options(pandas: Any, options: Any) -> None:
    for name in _read_options(pandas).keys() - options.keys():
        pandas.reset_option(name)
    for name in options.keys() & pandas._config.config._registered_options.keys():
        with contextlib.suppress(ValueError, ImportError):  # It names a backend that this process lacks.
            pandas.set_option(name, options[name])


def _write_print_options(numpy: Any, options: Any) -> None:
    numpy.set_printoptions(**{name: options[name] for name in options.keys() & numpy.get_printoptions().keys()})


_SETTINGS = (
    _by_functions("sys", "get_int_max_str_digits", "set_int_max_str_digits"),
    _Setting(
        "sys",
        lambda it: it.getrecursionlimit(),
        lambda it, limit: it.setrecursionlimit(max(limit, it.getrecursionlimit())),
    ),
    _by_functions("calendar", "firstweekday", "setfirstweekday"),
    _by_functions("csv", "field_size_limit", "field_size_limit"),
    _Setting("csv", _read_dialects, _write_dialects),
    _Setting(
        "decimal", lambda it: _read_context(it.DefaultContext), lambda it, to: _write_context(it.DefaultContext, to)
    ),
    _Setting("decimal", lambda it: _read_context(it.getcontext()), lambda it, to: _write_context(it.getcontext(), to)),
    _Setting("mimetypes", _read_types, _write_types),
    # The other modes need a handler, which is not plain data.
    _Setting(
        "numpy",
        lambda it: {name: mode for name, mode in it.geterr().items() if mode not in ("call", "log")},
        lambda it, modes: it.seterr(**modes),
    ),
    _Setting("numpy", lambda it: _plain(it.get_printoptions()), _write_print_options),
    _Setting("pandas", _read_options, _write_options),
)
WHOLLY_SENT = frozenset({"calendar", "csv", "_csv", "decimal"})
"""A set-up that changes only these modules must not run again, since all of its work has come along."""


def _imported(name: str) -> Any:
    """Returns None also while the module is being imported."""
    spec = getattr(module := sys.modules.get(name), "__spec__", None)
    return module if spec and not getattr(spec, "_initializing", False) else None


def of_this_process() -> Values:
    values: Values = {}
    for number, setting in enumerate(_SETTINGS):
        if (module := _imported(setting.module)) and not own_modules.is_own(setting.module):
            values.setdefault(setting.module, {})[number] = setting.read(module)
    return values


def apply(values: Values, modules: Iterable[str]) -> None:
    for name in modules:
        for number, value in values.get(name, {}).items():
            if (setting := _SETTINGS[number]).read(sys.modules[name]) != value:
                setting.write(sys.modules[name], value)


@contextlib.contextmanager
def kept(drivers: Values) -> Iterator[None]:
    """Undoes what an import does to the settings, which show the driver's import of that module already."""
    before = drivers | {name: it for name, it in of_this_process().items() if name in drivers}
    try:
        yield
    finally:
        apply(before, filter(_imported, before))
