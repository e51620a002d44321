"""A program's own metrics, which each node serves at `/metrics` for the processes that are attached to it.

As in Ray, each name gets the prefix `ray_`. A node adds up the counters and histograms of one job's processes, and
keeps the last value of a gauge. The label `treadle_job` has the job's id. Anyone who can reach the endpoint can read
the names and the tags. A process with no cluster records nothing.
"""

from __future__ import annotations

import itertools
import math
import re
from collections.abc import Mapping, Sequence
from typing import Any, ClassVar, Literal, Self

from treadle import _native

__all__ = ["Counter", "Gauge", "Histogram"]

_NAME = re.compile(r"[a-zA-Z_:][a-zA-Z0-9_:]{0,199}")
_TAG_KEY = re.compile(r"(?!__|le$|treadle_job$)[a-zA-Z_][a-zA-Z0-9_]{0,199}")
# These bound what one series can take of a node's memory. Longer texts are cut, since they often come from data.
_LONGEST_TEXT = 512
_MOST_TAGS = 32
_MOST_BOUNDARIES = 256


class Metric:
    """What the three kinds share. Every tag in `tag_keys` needs a value, from a call or from the defaults."""

    _KIND: ClassVar[Literal["counter", "gauge", "histogram"]]
    boundaries: Sequence[float] = ()

    def __init__(self, name: str, description: str = "", tag_keys: tuple[str, ...] | None = None) -> None:
        if not _NAME.fullmatch(name):
            raise ValueError(f"A metric's name must match {_NAME.pattern}, and {name!r} does not.")
        tag_keys = tag_keys or ()
        if not isinstance(tag_keys, tuple) or not all(isinstance(key, str) for key in tag_keys):
            raise TypeError(f"tag_keys must be a tuple of str, not {tag_keys!r}.")
        if len(tag_keys) > _MOST_TAGS or not all(map(_TAG_KEY.fullmatch, tag_keys)):
            raise ValueError(
                f"A metric takes up to {_MOST_TAGS} tags, each an identifier other than 'le' and 'treadle_job', and "
                f"not {tag_keys!r}."
            )
        self._name, self._description, self._tag_keys = name, description[:_LONGEST_TEXT], tag_keys
        self._sorted_keys = sorted(set(tag_keys))
        self._default_tags: dict[str, str] = {}

    def set_default_tags(self, default_tags: Mapping[str, str]) -> Self:
        if unknown := default_tags.keys() - self._tag_keys:
            raise ValueError(f"The metric {self._name} has no tags {sorted(unknown)}. Add them to its tag_keys.")
        self._default_tags = {key: _tag_value(value) for key, value in default_tags.items()}
        return self

    @property
    def info(self) -> dict[str, Any]:
        info = {"name": self._name, "description": self._description, "tag_keys": self._tag_keys}
        return {**info, "default_tags": self._default_tags}

    def _record(self, value: float, tags: Mapping[str, str] | None) -> None:
        given = {**self._default_tags, **(tags or {})}
        if missing := [key for key in self._sorted_keys if key not in given]:
            raise ValueError(f"The metric {self._name} needs a value for the tags {missing}.")
        pairs = [(key, _tag_value(given[key])) for key in self._sorted_keys]
        name = self._name.removesuffix("_total") if self._KIND == "counter" else self._name
        _native.record_metric(self._KIND, name, self._description, pairs, value, self.boundaries)


def _tag_value(value: object) -> str:
    if not isinstance(value, str):
        raise TypeError(f"A tag's value must be a str, not {type(value).__name__}.")
    return value[:_LONGEST_TEXT]


class Counter(Metric):
    """A total that only grows. Prometheus sees it with the suffix `_total`."""

    _KIND = "counter"

    def inc(self, value: float = 1.0, tags: Mapping[str, str] | None = None) -> None:
        if not value > 0:
            raise ValueError(f"A counter grows only by a positive amount, not by {value}. Use a Gauge.")
        self._record(value, tags)


class Gauge(Metric):
    """A value that may go up and down."""

    _KIND = "gauge"

    def set(self, value: float | None, tags: Mapping[str, str] | None = None) -> None:
        """Does nothing if `value` is `None`."""
        if value is not None:
            self._record(value, tags)


class Histogram(Metric):
    """Counts the observations that are at most each of the `boundaries`, and adds them all up."""

    _KIND = "histogram"

    def __init__(
        self,
        name: str,
        description: str = "",
        boundaries: Sequence[float] | None = None,
        tag_keys: tuple[str, ...] | None = None,
    ) -> None:
        super().__init__(name, description, tag_keys)
        self.boundaries = [] if boundaries is None else list(boundaries)
        rises = all(low < high for low, high in itertools.pairwise([0, *self.boundaries, math.inf]))
        if not rises or not 1 <= len(self.boundaries) <= _MOST_BOUNDARIES:
            raise ValueError(f"boundaries must be 1 to {_MOST_BOUNDARIES} rising positive numbers, not {boundaries!r}.")

    def observe(self, value: float, tags: Mapping[str, str] | None = None) -> None:
        if math.isnan(value):
            raise ValueError("A histogram has no bucket for NaN.")
        self._record(value, tags)

    @property
    def info(self) -> dict[str, Any]:
        return {**super().info, "boundaries": self.boundaries}
