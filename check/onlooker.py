"""Follows a history while it is being written, so that the nemesis knows whom to hit, and when."""

import contextlib
import json
import time
from collections import defaultdict
from pathlib import Path

from check.history import BOUND_S, Event


class Onlooker:
    def __init__(self, history: Path) -> None:
        self._history = history
        self._read: dict[str, int] = {}
        # When each unanswered request was made, and last known to be waiting.
        self._open: dict[str, tuple[float, float]] = {}
        self._lenders: list[int] = []
        self._announced: dict[str, set[int]] = defaultdict(set)

    def lenders(self) -> list[int]:
        """The processes that have lent objects, the latest last."""
        self._catch_up()
        return self._lenders

    def await_waiters(self) -> None:
        """A new fault may start their 30 s anew, so it waits for those that the last one may have left hanging."""
        ended = time.time()
        while time.time() < ended + BOUND_S + 2:
            self._catch_up()
            if not any(asked < ended and heard > time.time() - 4 for asked, heard in self._open.values()):
                return
            time.sleep(0.2)
        self._open = {request: times for request, times in self._open.items() if times[0] >= ended}

    def await_all(self, event: str, pids: set[int]) -> None:
        """Until those drivers have said `hello` or `poised`, or those probes `probing`."""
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
                with contextlib.suppress(ValueError):  # Its writer was killed halfway.
                    self._learn(json.loads(line))

    def _learn(self, event: Event) -> None:
        match event["event"]:
            case "ask":
                self._open[event["request"]] = (event["time"], event["time"])
            case "waiting" if event["request"] in self._open:
                self._open[event["request"]] = (self._open[event["request"]][0], event["time"])
            case "answer":
                self._open.pop(event["request"], None)
            case "lending":
                self._lenders.append(event["pid"])
            case "hello" | "probing" | "poised":
                self._announced[event["event"]].add(event["pid"])
