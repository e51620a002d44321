"""Ray's decorators that say how stable an API is, which libraries built on Ray put on their own classes."""

from __future__ import annotations

from typing import Any

__all__ = ["Deprecated", "DeveloperAPI", "PublicAPI", "RayDeprecationWarning"]


class RayDeprecationWarning(DeprecationWarning):
    """The category of Ray's deprecation warnings, for programs that filter them."""


def _annotation(*targets: Any, **_description: object) -> Any:
    """Works as `@annotation` and as `@annotation(...)`, and leaves the target as it is."""
    return targets[0] if targets and not isinstance(targets[0], str) else _annotation


PublicAPI = DeveloperAPI = Deprecated = _annotation
