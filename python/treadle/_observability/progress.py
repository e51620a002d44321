"""`progress`, which shows a progress bar while it waits for refs."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

from treadle import _native
from treadle._native import ObjectRef

_BATCH = 4096
_REDRAW_SECONDS = 0.5


def progress(refs: Iterable[ObjectRef[Any]], description: str = "") -> None:
    """Draws a bar, in a terminal or a notebook, until every ref is ready.

    Failed tasks are counted, and their errors are not raised. Ctrl-C ends the bar, but not the tasks.
    """
    from treadle._observability.progress_bars import open_bar

    groups, completions = (
        _native.group_by_record([refs] if isinstance(refs, ObjectRef) else refs),
        _native.CompletionQueue(),
    )
    for token, (ref, _) in enumerate(groups):
        completions.watch(ref, token)
    total, done, failed = sum(count for _, count in groups), 0, 0
    with open_bar(total, description) as bar:
        while done < total:
            ready = [groups[token] for token in completions.take(_BATCH, _REDRAW_SECONDS)]
            failed += sum(count for ref, count in ready if _native.failure_of(ref))
            if failed:
                bar.set_postfix_str(f"{failed:,} failed", refresh=False)
            done += (step := sum(count for _, count in ready))
            bar.update(step)
