"""Tells which exceptions are due to the state of the machines, and not to the task that raised them."""

from __future__ import annotations

import errno
import time

from treadle import _native, exceptions
from treadle._serialization.errors import with_causes

FAULTS_OF_A_MACHINE = (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS, errno.EMFILE, errno.ENFILE, errno.ENOMEM)
# A subtask may be meant to run for ever, and must not keep its parent's result from being computed again.
_LONGEST_WAIT_FOR_SUBTASKS_S = 300
_LACKS = (
    MemoryError,
    TimeoutError,
    exceptions.OutOfMemoryError,
    exceptions.ObjectStoreFullError,
    exceptions.RuntimeEnvSetupError,
    exceptions.BackpressureError,
    exceptions.PendingCallsLimitExceeded,
    exceptions.WorkerCrashedError,
    exceptions.NodeDiedError,
    exceptions.ActorUnavailableError,
)


def wait_for_subtasks_after_a_timeout(task: _native.Task, error: BaseException) -> None:
    """Holds up a rerun that has timed out until its subtasks have ended, or each further try could leave more of them.

    Only CPUs can be lent, so a rerun that holds anything else does not wait, since its subtasks may need that.
    """
    is_rerun = task.kind == "function" and task.restarted
    has_timed_out = is_rerun and any(isinstance(link, TimeoutError) for link in with_causes(error))
    if has_timed_out and task.resources.keys() <= {"CPU"} and task.has_unfinished_children():
        task.lend_cpus()
        deadline = time.monotonic() + _LONGEST_WAIT_FOR_SUBTASKS_S
        while task.has_unfinished_children() and not task.cancelled and time.monotonic() < deadline:
            time.sleep(0.1)


def is_a_lack(error: BaseException) -> bool:
    """Whether the task lacked memory, disk space, packages, time or a process, which a later run may well have."""
    return any(map(_is_itself_a_lack, with_causes(error)))


def _is_itself_a_lack(error: BaseException) -> bool:
    if isinstance(error, exceptions.ActorDiedError):
        # A later run creates its own actors afresh, but would meet any other actor dead again.
        is_own = str(getattr(error, "actor_id", "")).startswith(_native.identity()["owner_id"])
        return is_own and (error.cause is None or is_a_lack(error.cause))
    return isinstance(error, _LACKS) or (isinstance(error, OSError) and error.errno in FAULTS_OF_A_MACHINE)
