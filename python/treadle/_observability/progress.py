"""`progress`, which shows a progress bar while it waits for refs."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

from treadle import _native
from treadle._native import ObjectRef
from treadle._serialization.values import errors

_BATCH = 4096
_REDRAW_SECONDS = 0.5


def progress(refs: Iterable[ObjectRef[Any]], description: str = "") -> None:
    """Draws a bar, in a terminal or a notebook, until every ref is ready.

    Failed tasks are counted, and their errors are not raised. A ref that is only held up, by a pause or a partition, is
    neither ready nor failed, so its error is raised as `wait` would raise it. Ctrl-C ends the bar, but not the tasks.
    """
    from treadle._observability.progress_bars import open_bar

    groups, completions = (
        _native.group_by_record([refs] if isinstance(refs, ObjectRef) else refs),
        _native.CompletionQueue(),
    )
    for token, (ref, _) in enumerate(groups):
        completions.watch(ref, token, needs_value=False)
    total, done, failed = sum(count for _, count in groups), 0, 0
    with open_bar(total, description) as bar:
        while done < total:
            step = 0
            for token in completions.take(_BATCH, _REDRAW_SECONDS):
                ref, count = groups[token]
                is_adopted, _ = _native.adoption_of(ref) or (False, "")
                if not is_adopted and not _native.is_ready(ref):  # It was held up for a moment, and is pending again.
                    completions.watch(ref, token, needs_value=False)
                elif (failure := _native.failure_of(ref)) is not None and failure.interruption is not None:
                    raise errors.failure_error(failure)
                else:
                    step, failed = step + count, failed + (count if failure else 0)
            if failed:
                bar.set_postfix_str(f"{failed:,} failed", refresh=False)
            done += step
            bar.update(step)
