"""The driver's side of a named run: beginning a life, and describing calls so that a later life recognises them.

The extension decides what is adopted. `descriptions` hashes functions and values, and `modules` the program's own code.
"""

from __future__ import annotations

import contextlib
import os
import sys
import threading
import time
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

from treadle import _native
from treadle._process_names import start_of_process
from treadle._threads import DaemonThread
from treadle.exceptions import RayError

if TYPE_CHECKING:
    from treadle._resuming.descriptions import Describer

_LONGEST_NAME = 200
# A driver puts its pid and its run here. A child that took up `$TREADLE_RESUME` too would stop its parent's job.
_HELD = "TREADLE_RUN_OF_PARENT"
# This is set while the process is the driver of a named run.
_describer: Describer | None = None


def checked_name(name: object) -> str | None:
    if name is None:
        name = os.environ.get("TREADLE_RESUME", "")
        if name in ("", os.environ.get(_HELD, "").partition(" ")[2]):
            return None
    if not isinstance(name, str):
        raise TypeError(f"resume must be the name of a run, such as 'sales-2027-01-08', not {name!r}.")
    if not 0 < len(name) <= _LONGEST_NAME or min(name) < " " or any("\x7f" <= it <= "\x9f" for it in name):
        raise ValueError(
            f"The name of a run must have 1 to {_LONGEST_NAME} characters, and no control codes, unlike {name[:300]!r}."
        )
    return name


def begin_life(name: str, *, is_embedded: bool) -> None:
    global _describer
    from treadle._resuming.descriptions import Describer
    from treadle._serialization import code

    if is_embedded:
        return _say(f"The run {name!r} cannot be resumed, since its node ends with this process. Use `treadle up`.")
    describer = Describer()
    earlier_lives, finished_tasks = _native.open_run(name)
    code.name_classes_after(name)
    _describer = describer
    os.environ[_HELD] = f"{os.getpid()} {name}"
    if finished_tasks:
        is_ready = threading.Event()
        DaemonThread(lambda: _check_sightings(is_ready), "treadle-resume").start()
        is_ready.wait()
    if earlier_lives:
        _say(f"This is life {earlier_lives + 1} of the run {name!r}, with {finished_tasks} finished tasks on record.")


def _check_sightings(is_ready: threading.Event) -> None:
    with contextlib.suppress(RayError):  # The session has ended.
        _native.check_sightings(is_ready.set)


def end_life() -> None:
    global _describer
    if os.environ.get(_HELD, "").startswith(f"{os.getpid()} "):
        del os.environ[_HELD]
    if _describer is not None:
        from treadle._serialization import code

        code.name_classes_after(None)
        _describer = None


def describe_value(value: object, refs: list[_native.ObjectRef[Any]]) -> bytes | None:
    """Implements `Hooks.describe_value`."""
    return None if _describer is None else _describer.of_value(value, refs)


def describe_call(
    function: bytes | None, options: Mapping[str, Any], environment: bytes
) -> tuple[bytes | None, bool | None] | None:
    """Returns the `resume` of a `Template`, given the description of its function."""
    if _describer is None:
        return None
    return function and _describer.of_call(function, options, environment), options.get("resume")


def known_modules(environment: bytes) -> tuple[bytes, ...]:
    """Returns the marks of the program's modules that the call which was last described is known to depend on."""
    return () if _describer is None else _describer.known_modules(environment)


def start_of_script() -> float:
    """Returns when this process began, or its submitted command, in seconds since 1970.

    The script may write files long before `init`, and so may the command's earlier steps.
    """
    if began := os.environ.get("TREADLE_COMMAND_BEGAN"):
        return float(began)
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + start_of_process("self")


def _say(text: str) -> None:
    print(f"(treadle) {text}", file=sys.stderr, flush=True)
