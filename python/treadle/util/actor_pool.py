"""Treadle has no `ActorPool`. Importing this module raises an error that says what to use instead."""

from treadle.exceptions import UnsupportedError

raise UnsupportedError("Treadle does not support util.ActorPool. Keep the handles in a list, and use as_completed().")
