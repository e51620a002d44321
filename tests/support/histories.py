"""Builds the events of a hand-written history, for the tests of the checker in check/."""

from typing import Any

from check.history import Event


def event(kind: str, time: float, host: str = "n0", pid: int = 1, /, **fields: Any) -> Event:
    """An event that the driver recorded, unless `host` and `pid` name another process."""
    return {"event": kind, "time": time, "host": host, "pid": pid} | fields


def fault(kind: str, start: float, end: float, *nodes: str, **fields: Any) -> Event:
    return event("fault", end, kind=kind, label=kind, start=start, nodes=nodes, **fields)
