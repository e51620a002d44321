"""The note that an accepted result leaves for its task's later attempts. Each line has a key and a value."""

from __future__ import annotations

import json

from treadle._native import Task, current_task


def add(task: Task, key: int | str, value: str) -> None:
    task.add_to_rerun_note(json.dumps([key, value]).encode() + b"\n")


def read(task: Task) -> dict[int | str, str]:
    return dict(map(json.loads, task.rerun_note.splitlines()))


def note_unrepeatable() -> None:
    """No note would let a rerun pickle the running task's result in the same way."""
    if (task := current_task()) is not None:
        task.note_unrepeatable()
