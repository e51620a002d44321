"""Helpers that Ray keeps under `ray.util`."""

from typing import NoReturn

from treadle.exceptions import UnsupportedError
from treadle.util import scheduling_strategies

__all__ = ["placement_group", "scheduling_strategies"]


def placement_group(*_args: object, **_kwargs: object) -> NoReturn:
    """Refuses, by name."""
    raise UnsupportedError(
        "Treadle does not support placement groups. Use custom resources or NodeAffinitySchedulingStrategy."
    )
