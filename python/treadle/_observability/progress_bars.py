"""The progress bars: tqdm's own for a terminal or a file, and one for notebooks that needs no widget extension."""

from __future__ import annotations

import html
import io
import sys
from typing import Any

from tqdm import tqdm

from treadle._terminal import escape_for_terminal

# A file keeps every redraw, so a bar that is written to one is redrawn rarely.
_SECONDS_BETWEEN_LOGGED = 10.0


class _TextBar(tqdm):  # type: ignore[type-arg]  # Generic only in its stubs.
    # `progress` redraws the bar regularly, so tqdm's monitor thread is not needed.
    monitor_interval = 0


class _NotebookBar(_TextBar):
    _shown: Any = None

    def display(self, msg: str | None = None, pos: int | None = None) -> None:
        words = self.format_meter(
            **{**self.format_dict, "bar_format": "{n_fmt}/{total_fmt} [{elapsed}<{remaining}{postfix}]"}
        )
        bar = f'<progress value="{self.n}" max="{self.total}"></progress>'
        bundle = {"text/html": f"{html.escape(self.desc)} {bar} {html.escape(words)}", "text/plain": str(self)}
        if self._shown is None:
            self._shown = sys.modules["IPython.display"].display(bundle, raw=True, display_id=True)
        else:
            self._shown.update(bundle, raw=True)


def open_bar(total: int, description: str) -> _TextBar:
    options: dict[str, Any] = {"total": total, "desc": escape_for_terminal(description), "unit": "ref", "miniters": 0}
    if _in_notebook():
        return _NotebookBar(file=io.StringIO(), **options)
    return _TextBar(mininterval=0.1 if sys.stderr.isatty() else _SECONDS_BETWEEN_LOGGED, dynamic_ncols=True, **options)


def _in_notebook() -> bool:
    ipython = sys.modules.get("IPython")
    return ipython is not None and hasattr(ipython.get_ipython(), "kernel")
