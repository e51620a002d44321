"""Writes the history. Each event is a line of JSON, and all the processes of one host share one file."""

import functools
import json
import os
import threading
import time
import uuid
from pathlib import Path
from typing import Any

from check.clock import now

FOLDER_VARIABLE = "CHECK_HISTORY"
HOST_VARIABLE = "CHECK_HOST"

_open_requests: dict[str, float] = {}


def append(folder: Path, host: str, event: str, **fields: Any) -> None:
    line = json.dumps({"event": event, "time": now(), "host": host, "pid": os.getpid()} | fields)
    with open(folder / f"{host}.jsonl", "ab", buffering=0) as file:  # One write, so lines never interleave.
        file.write(f"{line}\n".encode())


def note(event: str, **fields: Any) -> None:
    append(Path(os.environ[FOLDER_VARIABLE]), host(), event, **fields)


def host() -> str:
    return os.environ[HOST_VARIABLE]


def unique() -> str:
    return uuid.uuid4().hex[:10]


def ask(request: str, verb: str, names: list[str], **fields: Any) -> None:
    _start_wait_reporter()
    _open_requests[request] = now()
    note("ask", request=request, verb=verb, names=names, **fields)


def answer(request: str, **fields: Any) -> None:
    _open_requests.pop(request, None)
    note("answer", request=request, **fields)


@functools.cache
def _start_wait_reporter() -> None:
    threading.Thread(target=_report_waiting_requests, daemon=True).start()


def _report_waiting_requests() -> None:
    """Records each second which requests are still waiting, to tell a hang from the death of the process."""
    while True:
        time.sleep(1)
        for request, asked in _open_requests.copy().items():
            if now() - asked > 2:
                note("waiting", request=request)
