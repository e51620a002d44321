"""Refuses, by name."""

from treadle.exceptions import UnsupportedError

raise UnsupportedError("Treadle does not support util.ActorPool. Keep the handles in a list, and use as_completed().")
