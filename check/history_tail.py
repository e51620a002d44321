"""Reads a history while it is being written, so that the nemesis can choose its victims and its moments."""

import contextlib
import json
import time
from collections import defaultdict
from pathlib import Path

from check.history import BOUND_S, Event


class HistoryTail:
    def __init__(self, history: Path) -> None:
        self._history = history
        self._read: dict[str, int] = {}
        # When each unanswered request was made, and last known to be waiting.
        self._open: dict[str, tuple[float, float]] = {}
        self._lenders: list[int] = []
        self._long_callees: list[int] = []
        self._endless_host: str | None = None
        self._endless_since = 0.0
        self._attached: dict[str, str] = {}
        self._announced: dict[str, set[int]] = defaultdict(set)

    def lenders(self) -> list[int]:
        """Returns the pids of the workers that have lent their objects to other processes, with the latest last."""
        self._catch_up()
        return self._lenders

    def long_callees(self) -> list[int]:
        """Returns the pids of the actors that have begun a long call, with the latest last."""
        self._catch_up()
        return self._long_callees

    def endless_host(self) -> str | None:
        """Returns the host on which an endless task last started."""
        self._catch_up()
        return self._endless_host

    def node_of_driver_on(self, host: str) -> str | None:
        self._catch_up()
        return self._attached.get(host)

    def await_waiters(self) -> None:
        """Waits for the requests that the last fault left open, so that the next fault cannot be what ends them."""
        ended = time.time()
        while time.time() < ended + BOUND_S + 2:
            self._catch_up()
            if not any(asked < ended and heard > time.time() - 4 for asked, heard in self._open.values()):
                return
            time.sleep(0.2)
        self._open = {request: times for request, times in self._open.items() if times[0] >= ended}

    def await_all(self, event: str, pids: set[int]) -> None:
        """Waits until each of these processes has recorded `event`, which is `hello`, `poised` or `probing`."""
        deadline = time.time() + 60
        while not pids <= self._announced[event]:
            if time.time() > deadline:
                raise TimeoutError(f"A process never noted `{event}`: see the logs in {self._history}")
            time.sleep(0.2)
            self._catch_up()

    def _catch_up(self) -> None:
        for path in self._history.glob("*.jsonl"):
            with open(path, "rb") as file:
                file.seek(self._read.get(path.name, 0))
                whole, _, partial_line = file.read().rpartition(b"\n")
                self._read[path.name] = file.tell() - len(partial_line)
            for line in whole.splitlines():
                with contextlib.suppress(ValueError):  # The line's writer was killed halfway through it.
                    self._learn(json.loads(line))

    def _learn(self, event: Event) -> None:
        match event["event"]:
            case "ask":
                self._open[event["request"]] = (event["time"], event["time"])
            case "waiting" if event["request"] in self._open:
                self._open[event["request"]] = (self._open[event["request"]][0], event["time"])
            case "answer":
                self._open.pop(event["request"], None)
            case "started" if event.get("endless") and event["time"] > self._endless_since:
                self._endless_host, self._endless_since = event["host"], event["time"]
            case "attached":
                self._attached[event["host"]] = event["node"]
            case "lending":
                self._lenders.append(event["pid"])
            case "long_call":
                self._long_callees.append(event["pid"])
            case "hello" | "probing" | "poised":
                self._announced[event["event"]].add(event["pid"])
