"""How a program has changed its current folder and its variables since its job's settings were fixed.

A standard pool's processes start with their parent's present folder and variables, and so do those of a `Pool`
and the calls of an `Executor`.
"""

from __future__ import annotations

import contextlib
import os
import time
from collections.abc import Collection, Iterator
from typing import NamedTuple

from treadle._runtime_env import task_environment
from treadle._runtime_env.places import Places

_folder: str | None = None
_variables: dict[str, str] = {}


def note_start() -> None:
    """Call this when a driver has started its job, or when a worker has applied its job's settings."""
    global _folder, _variables
    _folder, _variables = _current_folder(), dict(os.environ)


def _current_folder() -> str:
    try:
        return os.getcwd()
    except OSError:  # The folder has been removed.
        return "/"


class Drift(NamedTuple):
    folder: str | None
    places: Places
    variables: dict[str, str | None]  # A variable that has been removed has `None`.

    @staticmethod
    def of_this_process(ignored: Collection[str]) -> Drift:
        folder, now = _current_folder(), dict(os.environ)
        names = (now.keys() | _variables.keys()) - {*ignored, "CUDA_VISIBLE_DEVICES"}
        variables = {name: now.get(name) for name in sorted(names) if now.get(name) != _variables.get(name)}
        return Drift(None if folder == _folder else folder, Places.of_this_process([folder]), variables)

    def apply(self) -> None:
        task_environment.setup_of_this_process()._replace(places=self.places).follow(self.folder, self.variables)

    @contextlib.contextmanager
    def applied(self) -> Iterator[None]:
        """Applies the changes during the block only, for a worker that goes on to run other tasks."""
        if self.folder is None and not self.variables:
            yield
            return
        earlier_folder = None if self.folder is None else _current_folder()
        earlier_variables = {name: os.environ.get(name) for name in self.variables}
        try:
            self.apply()
            yield
        finally:
            for name, value in earlier_variables.items():
                if value is None:
                    os.environ.pop(name, None)
                else:
                    os.environ[name] = value
            time.tzset()
            if earlier_folder is not None:
                os.chdir(earlier_folder if os.path.isdir(earlier_folder) else "/")
