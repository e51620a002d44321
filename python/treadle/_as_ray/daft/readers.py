"""Under a `working_dir`, a relative path would lead a task to the job's copy, which lacks what has been written."""

from __future__ import annotations

import os
import re
from types import SimpleNamespace
from typing import Any

import treadle

# The folders that this process has written. Paths to those are made absolute.
local_outputs: set[str] = set()


def _adapt_readers(module: Any) -> None:
    scan = module.ScanOperatorHandle.glob_scan

    def as_written(path: str) -> str:
        if "://" in path or path.startswith(("/", "~")) or not local_outputs or not _has_working_dir():
            return path
        start = os.path.realpath(re.split(r"[^/]*[*?[{]", path)[0])
        is_written = any(os.path.commonpath([start, output]) in (start, output) for output in [*local_outputs])
        return os.path.join(escaped(os.getcwd()), path) if is_written else path

    module.ScanOperatorHandle = SimpleNamespace(
        glob_scan=lambda paths, *arguments, **options: scan([*map(as_written, paths)], *arguments, **options)
    )


def _has_working_dir() -> bool:
    return treadle.is_initialized() and "working_dir" in treadle.get_runtime_context().runtime_env


def escaped(path: str) -> str:
    return re.sub(r"[*?[{}\\]", r"[\g<0>]", path)


PATCHES = {"daft.io.common": _adapt_readers}
