"""Faults of a single running process."""

import contextlib
import resource
import time
from collections.abc import Iterator

import psutil

# Standard input, output and error hold the only descriptor numbers below this.
_NO_DESCRIPTORS = 3


def workers_of(node_pid: int) -> list[psutil.Process]:
    """A node's workers are the children of its zygotes."""
    workers = []
    for zygote in psutil.Process(node_pid).children():
        with contextlib.suppress(psutil.NoSuchProcess):
            workers += zygote.children()
    return workers


def suspend(process: psutil.Process) -> None:
    """Returns once no thread of the process runs. The others run on until the one that got SIGSTOP has a CPU."""
    process.suspend()
    for thread in process.threads():
        with contextlib.suppress(psutil.NoSuchProcess):
            while psutil.Process(thread.id).status() in (psutil.STATUS_RUNNING, psutil.STATUS_SLEEPING):
                time.sleep(0.001)
                process.suspend()  # A node continues the workers that it has paused itself.


@contextlib.contextmanager
def out_of_descriptors(pid: int) -> Iterator[None]:
    """During the block, the process can open no file or socket (EMFILE). Those that it has open still work."""
    soft, hard = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (_NO_DESCRIPTORS, hard))
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (soft, hard))
