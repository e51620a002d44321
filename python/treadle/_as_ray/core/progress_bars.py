"""Stands in for `ray.experimental.tqdm_ray`."""

from typing import Any

from tqdm import std

from treadle._as_ray.core import worker

safe_print = print


class tqdm(std.tqdm):  # type: ignore[type-arg]
    """A worker's bar is disabled, since its output reaches its driver as whole lines, which cannot be redrawn."""

    def __init__(self, *args: Any, flush_interval_s: float | None = None, **keywords: Any) -> None:
        if worker.global_worker.mode == worker.WORKER_MODE:
            keywords["disable"] = True
        super().__init__(*args, **keywords)

    def __bool__(self) -> bool:
        """A plain bar raises here if it has no total."""
        return True
