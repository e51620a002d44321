"""Under a `working_dir`, a relative path would lead a task to the job's copy, which lacks what has been written."""

from __future__ import annotations

import os
import re
from types import SimpleNamespace
from typing import Any

from fsspec.utils import glob_translate

import treadle

# The folders that this process has written. Paths to those are made absolute.
local_outputs: set[str] = set()
# The files that it has added to them or removed. A pattern that matches one of these is made absolute too.
changed_files: set[str] = set()


def _adapt_readers(module: Any) -> None:
    scan = module.ScanOperatorHandle.glob_scan

    def as_written(path: str) -> str:
        if "://" in path or path.startswith(("/", "~")) or not local_outputs or not _has_working_dir():
            return path
        return os.path.join(escaped(os.getcwd()), path) if _reaches_output(path) else path

    module.ScanOperatorHandle = SimpleNamespace(
        glob_scan=lambda paths, *arguments, **options: scan([*map(as_written, paths)], *arguments, **options)
    )


def _reaches_output(path: str) -> bool:
    fixed = re.split(r"[^/]*[*?[{]", path)[0]
    start = os.path.join(os.path.realpath(fixed), "")
    if any(start.startswith(os.path.join(output, "")) for output in [*local_outputs]):
        return True
    # A path may name a folder, and then stands for all that is in it.
    patterns = [
        glob_translate(it.rstrip("/") + end) for it in _choices(path[len(fixed) :] or "*") for end in ("", "/**")
    ]
    matches = re.compile("|".join(patterns)).match
    return any(file.startswith(start) and matches(file[len(start) :]) for file in [*changed_files])


def _choices(pattern: str) -> list[str]:
    """Spells out each `{a,b}`, which Daft knows and fsspec does not."""
    if not (found := re.fullmatch(r"(.*)\{([^{}]*)\}(.*)", pattern)):
        return [pattern]
    return [it for choice in found[2].split(",") for it in _choices(found[1] + choice + found[3])]


def _has_working_dir() -> bool:
    return treadle.is_initialized() and "working_dir" in treadle.get_runtime_context().runtime_env


def escaped(path: str) -> str:
    return re.sub(r"[*?[{}\\]", r"[\g<0>]", path)


PATCHES = {"daft.io.common": _adapt_readers}
