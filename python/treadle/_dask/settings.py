"""Carries the driver's settings to a graph's tasks, which on Dask's own schedulers share the driver's process.

The settings are read when the graph is computed, and hold in a worker only while one of that graph's tasks runs. Of a
library's settings, only those that differ from its defaults are sent, so a worker imports no library without need.
"""

from __future__ import annotations

import contextlib
import contextvars
import copyreg
import csv
import decimal
import functools
import itertools
import locale
import os
import re
import runpy
import sys
import time
import warnings
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager
from typing import Any, NamedTuple

import dask

from treadle._serialization import imports, pickling
from treadle.exceptions import SerializationError, UnsupportedError

# These say where and how the driver's own process computes. A task that computes a graph of its own has its own.
_LOCAL_DASK_SETTINGS = re.compile(
    r"(scheduler|dataframe\.shuffle\.method|pool|cache|callbacks|num.workers|temporary.directory|distributed)(\.|$)"
)
_LOCALE_CATEGORIES = (locale.LC_COLLATE, locale.LC_MONETARY, locale.LC_NUMERIC, locale.LC_TIME)


class _Kind(NamedTuple):
    """One kind of setting."""

    module: str
    """The settings exist only in a process that has imported this module."""
    read: Callable[[Any], Any]
    """Given that module, returns what is to be sent, or something false if nothing is."""
    apply: Callable[[Any, Any], AbstractContextManager[Any]]
    """Given that module and what was sent, applies it for the length of a block."""


Captured = tuple[tuple[str, bytes], ...]
"""The name of each kind of setting that is sent, with its pickle."""


def capture() -> Captured:
    """Returns the settings of this thread."""
    captured = []
    for name, kind in _KINDS.items():
        if kind.module in sys.modules and (value := kind.read(imports.import_module(kind.module))):
            try:
                captured.append((name, pickling.dumps(value)))
            except Exception as error:
                raise SerializationError(
                    f"Dask's tasks run under this process's settings, and one for {name} cannot be sent ({error}). "
                    "Reset it while the graph is computed"
                ) from error
    return tuple(captured)


@contextlib.contextmanager
def applied(captured: Captured) -> Iterator[None]:
    with warnings.catch_warnings(), contextlib.ExitStack() as undoing:
        warnings.simplefilter("ignore")  # The driver has already been warned of each option that is deprecated.
        for name, pickled in captured:
            undoing.enter_context(_KINDS[name].apply(imports.import_module(_KINDS[name].module), _loaded(pickled)))
        yield


_loaded: Callable[[bytes], Any] = functools.lru_cache(maxsize=64)(imports.loads)


def _changes(values: Mapping[Any, Any], defaults: Mapping[Any, Any]) -> dict[Any, Any]:
    def is_default(name: Any, value: Any) -> bool:
        return name in defaults and type(value) is type(defaults[name]) and value == defaults[name]

    return {name: value for name, value in values.items() if not is_default(name, value)}


def _flat(nested: Mapping[Any, Any], prefix: str = "") -> dict[str, Any]:
    """Returns the values by their dotted names. A dict whose keys cannot be part of such a name is one value."""
    flat: dict[str, Any] = {}
    for name, value in nested.items():
        is_section = type(value) is dict and value and all(type(key) is str and "." not in key for key in value)
        flat |= _flat(value, f"{prefix}{name}.") if is_section else {f"{prefix}{name}": value}
    return flat


def _read_dask(_dask: Any) -> dict[str, Any]:
    changes = _changes(_flat(dask.config.config), _flat(dask.config.merge(*dask.config.defaults)))
    return {name: it for name, it in changes.items() if not _LOCAL_DASK_SETTINGS.match(name)}


def _read_pandas(pandas: Any) -> dict[str, Any]:
    config = pandas._config.config
    # `get_option` would warn of deprecated options. Choosing a library for plots imports it, and nodes may lack it.
    values = {name: it for name, it in _flat(config._global_config).items() if not name.startswith("plotting.")}
    defaults = {name: option.defval for name, option in config._registered_options.items()}
    return _changes(values, defaults | {"compute.use_numexpr": False})  # Importing Dask's frames sets this one.


@functools.cache
def _defaults_of_xarray(options: Any) -> dict[str, Any]:
    """xarray overwrites its defaults, so they are read from a fresh copy of their module."""
    defaults: dict[str, Any] = runpy.run_path(options.__file__)["OPTIONS"]
    return defaults


def _read_decimal(_decimal: Any) -> decimal.Context:
    context = decimal.getcontext().copy()
    context.clear_flags()  # These record what has happened, and decide nothing.
    return context


def _read_print_options(numpy: Any) -> dict[str, Any]:
    return _changes(numpy.get_printoptions(), contextvars.Context().run(numpy.get_printoptions))


def _read_error_handling(numpy: Any) -> dict[str, Any]:
    def read() -> dict[str, Any]:
        return {**numpy.geterr(), "call": numpy.geterrcall()}

    return _changes(read(), contextvars.Context().run(read))


@contextlib.contextmanager
def _swapped(get: Callable[[], Any], put: Callable[[Any], object], value: Any) -> Iterator[None]:
    own = get()
    put(value)
    try:
        yield
    finally:
        put(own)


def _single(get: Callable[[], Any], put: Callable[[Any], object], default: Any) -> _Kind:
    """Describes a setting of the standard library that is one value."""
    return _Kind("sys", lambda _: get() != default and [get()], lambda _, sent: _swapped(get, put, *sent))


def _put_time_zone(zone: str | None) -> None:
    if zone is None:
        os.environ.pop("TZ", None)
    else:
        os.environ["TZ"] = zone
    time.tzset()


def _get_locale() -> list[str]:
    return [locale.setlocale(category) for category in _LOCALE_CATEGORIES]


def _put_locale(names: list[str]) -> None:
    for category, name in zip(_LOCALE_CATEGORIES, names, strict=True):
        try:
            locale.setlocale(category, name)
        except locale.Error as error:
            raise UnsupportedError(f"The driver has set the locale {name}. Install it on every node.") from error


class _Category(type):
    """Each instance stands in for a class of warnings in a filter. It matches by name, so nothing is imported."""

    def __subclasscheck__(cls, category: type) -> bool:
        return any((base.__module__, base.__name__) == (cls.__module__, cls.__name__) for base in category.__mro__)


@functools.cache
def _category(module: str, name: str) -> _Category:
    """It must be a `Warning`, since libraries such as scikit-learn give each filter to `filterwarnings` again."""
    return _Category(name, (Warning,), {"__module__": module})


def _portable(category: Any) -> Any:
    if isinstance(category, tuple):
        return tuple(map(_portable, category))
    is_sent_by_name = isinstance(category, type) and category.__module__ != "builtins"
    return _CategoryName(category.__module__, category.__name__) if is_sent_by_name else category


class _CategoryName(NamedTuple):
    """Is unpickled as a `_Category`."""

    module: str
    name: str

    def __reduce__(self) -> tuple[Any, ...]:
        return _category, tuple(self)


copyreg.pickle(_Category, lambda category: (_category, (category.__module__, category.__name__)))


def _read_filters(_warnings: Any) -> list[Any]:
    # The outer list is sent even if there are no filters.
    return [[(action, text, _portable(category), *where) for action, text, category, *where in warnings.filters]]


@contextlib.contextmanager
def _apply_filters(_warnings: Any, sent: list[Any]) -> Iterator[None]:
    with warnings.catch_warnings():
        warnings.filters[:] = sent[0]  # type: ignore[index]
        yield


_KINDS = {
    "decimal": _Kind("decimal", _read_decimal, lambda _, context: decimal.localcontext(context)),
    "time zone": _single(lambda: os.environ.get("TZ"), _put_time_zone, None),
    "locale": _single(_get_locale, _put_locale, ["C"] * len(_LOCALE_CATEGORIES)),
    "recursion limit": _single(sys.getrecursionlimit, sys.setrecursionlimit, 1000),
    "digits of an int": _single(sys.get_int_max_str_digits, sys.set_int_max_str_digits, 4300),
    "size of a CSV field": _single(csv.field_size_limit, csv.field_size_limit, 128 << 10),
    "Dask": _Kind("dask", _read_dask, lambda _, changes: dask.config.set(changes)),
    "NumPy's errors": _Kind("numpy", _read_error_handling, lambda numpy, changes: numpy.errstate(**changes)),
    "NumPy's printing": _Kind("numpy", _read_print_options, lambda numpy, changes: numpy.printoptions(**changes)),
    "pandas": _Kind(
        "pandas", _read_pandas, lambda pandas, changes: pandas.option_context(*itertools.chain(*changes.items()))
    ),
    "scikit-learn": _Kind(
        "sklearn._config",
        lambda config: _changes(config.get_config(), config._global_config),
        lambda config, changes: config.config_context(**changes),
    ),
    "xarray": _Kind(
        "xarray.core.options",
        lambda options: _changes(options.OPTIONS, _defaults_of_xarray(options)),
        lambda options, changes: options.set_options(**changes),
    ),
    # The filters come last, so that applying the other settings raises no warning.
    "warnings": _Kind("warnings", _read_filters, _apply_filters),
}
