"""Keeps the metrics of Ray's libraries off `/metrics`, unless the job has asked for them.

With them, Ray's dashboards for Data and Train have something to show. They are off by default, since the endpoint needs
no key, and their tags name datasets, functions and runs. Turn them on if all who can reach it may know those names. See
journal/bugs/libraries-published-names-without-being-asked.md.
"""

from __future__ import annotations

from collections.abc import Mapping
from functools import cached_property
from typing import Any

from treadle import _native
from treadle._runtime_env.job_setup import JobSetup
from treadle.util import metrics


class _OnRequest(metrics.Metric):
    @cached_property
    def _is_asked_for(self) -> bool:
        return JobSetup.of_this_job().env_vars.get("TREADLE_LIBRARY_METRICS") == "1"

    def _record(self, value: float, tags: Mapping[str, str] | None) -> None:
        if _native.is_connected() and self._is_asked_for:
            super()._record(value, tags)


class Counter(_OnRequest, metrics.Counter):
    pass


class Gauge(_OnRequest, metrics.Gauge):
    pass


class Histogram(_OnRequest, metrics.Histogram):
    pass


def replace_in(module: Any) -> None:
    """This is for each module of Ray's wheel."""
    for kind in (Counter, Gauge, Histogram):
        if vars(module).get(kind.__name__) is getattr(metrics, kind.__name__):
            setattr(module, kind.__name__, kind)
