"""The driver's side of a named run: beginning a life, and describing calls so that a later life recognises them.

The extension decides what is adopted. `marks` finds the functions that the user has named, `descriptions` hashes
functions and values, and `modules` the program's own code.
"""

from __future__ import annotations

import os
import sys
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, NamedTuple

from treadle import _native
from treadle._resuming.marks import Marks

if TYPE_CHECKING:
    from treadle._resuming.descriptions import Describer

_LONGEST_NAME = 200
# A driver puts its pid and its run here. A child that took up `$TREADLE_RESUME` too would stop its parent's job.
_HELD = "TREADLE_RUN_OF_PARENT"


class Run(NamedTuple):
    name: str
    marks: Marks


class _Life(NamedTuple):
    marks: Marks
    describer: Describer


# This is set while the process is the driver of a named run.
_life: _Life | None = None


def checked_run(name: object, tasks: object) -> Run | None:
    marks = Marks(tasks)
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
    marks.add_those_of_the_environment()
    return Run(name, marks)


def begin_life(run: Run, *, is_embedded: bool) -> None:
    global _life
    from treadle._resuming.descriptions import Describer
    from treadle._serialization.definitions import code

    name = run.name
    if is_embedded:
        return _say(f"The run {name!r} cannot be resumed, since its node ends with this process. Use `treadle up`.")
    describer = Describer()
    earlier_lives, finished_tasks = _native.open_run(name)
    code.name_classes_after(name)
    _life = _Life(run.marks, describer)
    os.environ[_HELD] = f"{os.getpid()} {name}"
    if earlier_lives:
        _say(f"This is life {earlier_lives + 1} of the run {name!r}, with {finished_tasks} marked tasks on record.")


def end_life() -> None:
    global _life
    if os.environ.get(_HELD, "").startswith(f"{os.getpid()} "):
        del os.environ[_HELD]
    if _life is not None:
        from treadle._serialization.definitions import code

        code.name_classes_after(None)
        if unmatched := _life.marks.unmatched():
            _say(f"No remote function has these names, so they marked nothing: {', '.join(map(repr, unmatched))}.")
        _life = None


def describe_value(value: object, refs: list[_native.ObjectRef[Any]]) -> bytes | None:
    """Implements `Hooks.describe_value`."""
    return None if _life is None else _life.describer.of_value(value, refs)


def describe_call(
    description: bytes | None, options: Mapping[str, Any], environment: bytes, function: object = None
) -> tuple[bytes | None, bool | None] | None:
    """Returns the `resume` of a `Template`, given the description of its function or class."""
    if _life is None:
        return None
    mark = options.get("resume")
    if mark is None and _life.marks.has(function):
        mark = True
    return description and _life.describer.of_call(description, options, environment), mark


def _say(text: str) -> None:
    print(f"(treadle) {text}", file=sys.stderr, flush=True)
