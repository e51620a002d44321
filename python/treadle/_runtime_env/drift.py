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

from treadle._runtime_env import task_environment, task_folder
from treadle._runtime_env.job_setup import current_folder

_variables: dict[str, str] = {}


def note_start() -> None:
    """Call this when a driver has started its job, or when a worker has applied its job's settings."""
    global _variables
    _variables = dict(os.environ)


class Drift(NamedTuple):
    folder: bytes
    variables: dict[str, str | None]  # A variable that has been removed has `None`.

    @staticmethod
    def of_this_process(ignored: Collection[str]) -> Drift:
        now = dict(os.environ)
        names = (now.keys() | _variables.keys()) - {*ignored, "CUDA_VISIBLE_DEVICES"}
        variables = {name: now.get(name) for name in sorted(names) if now.get(name) != _variables.get(name)}
        return Drift(task_folder.describe_folder(current_folder()), variables)

    def apply(self) -> None:
        task_folder.enter(self.folder)
        if self.variables:
            task_environment.setup_of_this_process().follow(self.variables)

    @contextlib.contextmanager
    def applied(self) -> Iterator[None]:
        """Sets the variables during the block only, for a worker that goes on to run other tasks."""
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
            if earlier_variables:
                time.tzset()
