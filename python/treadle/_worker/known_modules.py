"""Checks a named run's worker for modules of the program that its driver has not hashed.

The driver cannot find every module that a task will import. A later life would not notice a change to such a module.
"""

from __future__ import annotations

import functools
import sys

from treadle._submission.templates import decode_details

# These are the node's own modules, and those that are in `_marks`.
_looked_at: set[str] = set()
_marks: set[bytes] = set()
# A key covers all the files that were shipped, which lie under this.
_code_cache = ""


def note_start(code_cache: str) -> None:
    global _code_cache
    _code_cache = code_cache
    _looked_at.update(sys.modules)


def has_unknown_module(details: bytes) -> bool:
    """Implements `Hooks.has_unknown_module`."""
    return _has_unknown_module(details, len(sys.modules))


@functools.lru_cache(maxsize=64)
def _has_unknown_module(details: bytes, _modules: int) -> bool:
    from treadle._resuming.own_modules import mark_of, own_spec

    for name in sys.modules.copy().keys() - _looked_at:
        if (
            (spec := own_spec(name, None)) is not None
            and spec.has_location
            and not str(spec.origin).startswith(_code_cache)
        ):
            _marks.add(mark_of(name, spec)[0])
        _looked_at.add(name)
    return not _marks.issubset(decode_details(details).modules)
