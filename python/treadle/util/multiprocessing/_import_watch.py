"""Tells a pool's process when it has imported certain modules, before whoever asked for them goes on."""

from __future__ import annotations

import contextlib
import sys
import threading
from collections.abc import Callable, Container, Iterator
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any


class ImportWatch(threading.local):
    """A finder for `sys.meta_path`. While one of the modules imports others, it waits for the outermost.

    That one runs in the context that `around` returns.
    """

    def __init__(
        self, names: Container[str], around: Callable[[], Any], on_imported: Callable[[list[str]], None]
    ) -> None:
        self._names, self._on_imported = names, on_imported
        self._depth, self._imported = 0, list[str]()
        self._around, self._is_running = around, False

    def find_spec(self, name: str, path: Any, target: ModuleType | None = None, /) -> ModuleSpec | None:
        if name not in self._names:
            return None
        others = sys.meta_path[sys.meta_path.index(self) + 1 :]
        spec: Any = next(filter(None, (it.find_spec(name, path, target) for it in others)), None)
        if spec and spec.loader:
            spec.loader = _Loader(spec.loader, self)
        return spec  # type: ignore[no-any-return]

    def run(self, loader: Any, module: Any) -> None:
        module.__loader__ = module.__spec__.loader = loader
        was_running = self._is_running
        with self.postponed(), contextlib.nullcontext() if was_running else self._around():
            self._is_running = True
            try:
                loader.exec_module(module)
            finally:
                self._is_running = was_running
            self._imported.append(module.__spec__.name)

    @contextlib.contextmanager
    def postponed(self) -> Iterator[None]:
        self._depth += 1
        try:
            yield
        finally:
            self._depth -= 1
            if self._imported and not self._depth:
                imported, self._imported = self._imported, []
                self._on_imported(imported)


class _Loader:
    def __init__(self, loader: Any, watch: ImportWatch) -> None:
        self._loader, self._watch = loader, watch

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def exec_module(self, module: ModuleType) -> None:
        self._watch.run(self._loader, module)
