"""The folder in which a task or an actor starts, which is the one that its submitter was in.

A folder travels in the task's template. Its description is empty if it is the one in which the job began.
"""

from __future__ import annotations

import json
import os
from typing import TYPE_CHECKING

from treadle._runtime_env import task_environment
from treadle._runtime_env.job_setup import current_folder
from treadle._runtime_env.places import Places

if TYPE_CHECKING:
    from treadle._runtime_env.code_cache import CodeCache

# The folder that this process was last put in, and its path here. In a worker that may be a copy or a stand-in.
_entered, _path = b"", ""
_code_cache: CodeCache | None = None


def note_start(code_cache: CodeCache | None) -> None:
    """Call this when a driver has started its job, or when a worker has applied its job's settings."""
    global _entered, _path, _code_cache
    _entered, _path, _code_cache = b"", current_folder(), code_cache


def scratch_folder() -> str | None:
    """Returns a folder that the job's workers on this node share, and that the node removes. A driver has none."""
    return None if _code_cache is None else _code_cache.copy_for_this_job("scratch", "shared", os.mkdir)


def trials_folder() -> str | None:
    """The same for a library that runs the user's code there, so the node keeps whatever is left in it."""
    return None if _code_cache is None else _code_cache.copy_for_this_job("trials", "shared", os.mkdir)


def describe_folder(path: str) -> bytes:
    """Implements `Hooks.describe_folder`."""
    return _entered if path in (_path, "") else json.dumps([path, Places.of_this_process([path])]).encode()


def enter(folder: bytes) -> None:
    """Puts this worker in a folder, wherever an earlier task has left it."""
    global _entered, _path
    if (folder, current_folder()) == (_entered, _path):
        return
    assert _code_cache is not None, "only a worker follows another process"
    setup = task_environment.setup_of_this_process()
    if folder:
        path, places = json.loads(folder)
        setup.enter_other_folder(path, Places(*places), _code_cache)
    else:
        setup.enter_folder(_code_cache)
    _entered, _path = folder, current_folder()
