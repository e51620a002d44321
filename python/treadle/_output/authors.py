"""Names the process that makes a write, so that a later write can tell whether it has ended."""

from __future__ import annotations

import hashlib
import os
import time
from pathlib import Path
from typing import NamedTuple

import treadle
from treadle import _native

# By then a silent node has answered, or no longer counts as running.
_SECONDS_FOR_A_SILENT_NODE = 20


class Author(NamedTuple):
    process_table: str
    """It is equal for two processes that see each other, and by the same ids."""
    pid: str
    start: str
    node_id: str
    job_id: str

    def has_ended(self) -> bool:
        """It is false where that cannot be known, as for a driver on another machine and of another cluster."""
        if self.process_table == _process_table() and _start_of(self.pid) != self.start:
            return True
        deadline = time.monotonic() + _SECONDS_FOR_A_SILENT_NODE
        while (answer := self._is_gone_from_the_cluster()) is None and time.monotonic() < deadline:
            time.sleep(0.2)
        return bool(answer)

    def _is_gone_from_the_cluster(self) -> bool | None:
        """Returns nothing if only a node that has not answered could say."""
        is_running = {node["node_id"]: node["is_running"] for node in _native.membership()}
        if self.node_id not in is_running or self.job_id == treadle.get_runtime_context().get_job_id():
            return False
        has_the_job = {report["node_id"]: self.job_id in report["jobs"] for report in _native.reports()}
        answers = {has_the_job.get(node) for node in is_running if is_running[node]}
        return False if True in answers else None if None in answers else True


def this_process() -> Author:
    context, pid = treadle.get_runtime_context(), os.readlink("/proc/self")
    return Author(_process_table(), pid, _start_of(pid), context.get_node_id(), context.get_job_id())


def _process_table() -> str:
    boot = Path("/proc/sys/kernel/random/boot_id").read_text()
    view = boot, os.readlink("/proc/self/ns/pid"), os.stat("/proc/self").st_dev, os.geteuid()
    return hashlib.blake2b(repr(view).encode(), digest_size=8).hexdigest()


def _start_of(pid: str) -> str:
    """Returns nothing for a process that has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode().split()
    except (FileNotFoundError, ProcessLookupError):
        return ""
    return "" if fields[0] == "Z" else fields[19]
