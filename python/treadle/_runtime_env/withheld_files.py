"""Stands in, in a node's copy, for the ignored files for which a submitted job's archive had no room."""

from __future__ import annotations

import functools
import genericpath
import os
from collections.abc import Callable
from typing import Any

# A withheld file is a link to this. No name may be so long, so libraries raise, where they would skip a missing file.
# `kept_files.rs` knows the first sentence.
NOWHERE = "This ignored file was too large to send. Pass it with put() or through shared storage.".ljust(256, ".")


@functools.cache
def show_as_present() -> None:
    """`os.path.exists` and `os.path.isfile` take every error for a missing file."""
    for name in ("exists", "isfile"):
        test = _true_if_withheld(getattr(os.path, name))
        for module in (os.path, genericpath):  # Pickle looks the function up in the second.
            setattr(module, name, test)


def _true_if_withheld(test: Callable[[Any], bool]) -> Callable[[Any], bool]:
    @functools.wraps(test)
    def look(path: Any) -> bool:
        try:
            return test(path) or (not isinstance(path, int) and os.fsdecode(os.readlink(path)) == NOWHERE)
        except (OSError, ValueError):
            return False

    return look
