"""Faults of a single running process."""

import contextlib
import resource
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
