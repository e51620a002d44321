"""Makes nodes and their workers run at a tenth of their speed, by stopping them for 90 ms in every 100."""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

STOPPED_S, RUNNING_S = 0.09, 0.01
SPEED = RUNNING_S / (STOPPED_S + RUNNING_S)


def with_descendants(pids: Iterable[int]) -> list[int]:
    found = list(pids)
    for pid in found:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for children in Path(f"/proc/{pid}/task").glob("*/children"):
                found.extend(map(int, children.read_text().split()))
    return found


def send(pids: list[int], which: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, which)


@contextlib.contextmanager
def slowed(*nodes: int) -> Iterator[None]:
    """Slows the daemons with these process ids. Workers that they start meanwhile are slowed too."""
    done = threading.Event()

    def stutter() -> None:
        processes = with_descendants(nodes)
        while not done.is_set():
            send(processes, signal.SIGSTOP)
            resume_at = time.monotonic() + STOPPED_S
            # The list is refreshed while the processes are stopped, so that listing does not lengthen their running
            # time.
            stopped, processes = processes, with_descendants(nodes)
            time.sleep(max(0, resume_at - time.monotonic()))
            send(stopped, signal.SIGCONT)
            time.sleep(RUNNING_S)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
