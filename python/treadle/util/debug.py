"""`log_once`, which keeps a message that is logged in a loop from being repeated."""

__all__ = ["log_once", "reset_log_once"]

_seen: set[str] = set()


def log_once(key: str) -> bool:
    """Returns true only the first time that this process calls it with `key`."""
    is_new = key not in _seen
    _seen.add(key)
    return is_new


def reset_log_once(key: str) -> None:
    _seen.discard(key)
