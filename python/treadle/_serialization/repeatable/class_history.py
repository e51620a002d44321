"""Keeps a worker's history out of the classes in a task's result, whose bytes must be the same in every run.

History gets in by two ways. A class's *id* is given by whichever task first sends the class, which may be a subtask or
an earlier task, and so differs between runs. The task's owner is told the ids that the first run wrote, and a rerun
writes those. So two classes stay two however alike they are, and one class stays one across a rerun.

A class's *members* are those of the last copy that the worker has read, perhaps for an earlier task. They then share
nothing with the function's other classes, and a pickle records that. `pickling` writes the members that came with the
function instead, if they have the same content.
"""

from __future__ import annotations

import weakref
from typing import Any

from treadle._native import Task, current_task
from treadle._serialization.repeatable import rerun_notes

Members = dict[str, Any]


class _Attempt:
    def __init__(self) -> None:
        # The members of each class that this attempt has read a copy of.
        self.copies: dict[type, Members] = {}
        # The id that is written for each id that this process uses.
        self.ids: dict[str, str] = {}
        # The ids that an earlier attempt wrote, by the order in which it met them.
        self.noted_ids: dict[int | str, str] | None = None


_attempts: weakref.WeakKeyDictionary[Task, _Attempt] = weakref.WeakKeyDictionary()


def _running() -> tuple[Task, _Attempt] | None:
    """Only a function is ever run again."""
    if (task := current_task()) is None or task.kind != "function":
        return None
    return task, _attempts.get(task) or _attempts.setdefault(task, _Attempt())


def note_copy(kind: type, members: Members) -> None:
    if running := _running():
        running[1].copies[kind] = members


def take_copies() -> dict[type, Members]:
    """Returns the members of each class that the running task has read so far."""
    if (running := _running()) is None:
        return {}
    copies, running[1].copies = running[1].copies, {}
    return copies


def members_as_read(kind: type) -> Members:
    """Returns the members that came with the running task or with its function, if any did."""
    if (running := _running()) is None:
        return {}
    return running[1].copies.get(kind) or running[0].classes_of_function().get(kind, {})


def displaced_members(kind: type) -> Members:
    """Returns the members that came with the running function, of those that an earlier task has since replaced."""
    if (running := _running()) is None or kind in running[1].copies:
        return {}
    own, present = running[0].classes_of_function().get(kind, {}), vars(kind)
    replaced = {name: it for name, it in own.items() if present.get(name, it) is not it and name != "_abc_impl"}
    return replaced and replaced | {name: own[name] for name in own.keys() & {"__annotations__"}}


def id_in_result(definition: object, class_id: str) -> str:
    """Takes the id of a class or a `TypeVar` that is being written into the running task's result."""
    if (running := _running()) is None:
        return class_id
    task, attempt = running
    if class_id not in attempt.ids and definition not in task.classes_of_function():
        position = len(attempt.ids)
        attempt.ids[class_id] = written = _noted_ids(task, attempt).get(position, class_id)
        rerun_notes.add(task, position, written)
    return attempt.ids.get(class_id, class_id)


def _noted_ids(task: Task, attempt: _Attempt) -> dict[int | str, str]:
    if attempt.noted_ids is None:
        attempt.noted_ids = rerun_notes.read(task)
    return attempt.noted_ids
