"""How a program has changed its current folder and its variables since its job's settings were fixed.

A standard pool's processes start with their parent's present folder and variables, and so do those of a `Pool`.
"""

from __future__ import annotations

import os
from collections.abc import Collection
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
