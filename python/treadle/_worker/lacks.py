"""Tells which exceptions are due to the state of the machines, and not to the task that raised them."""

from __future__ import annotations

import errno
from typing import Any

from treadle import _native, exceptions
from treadle._objects.operations import awaited_by
from treadle._serialization.errors import with_causes

FAULTS_OF_A_MACHINE = (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS, errno.EMFILE, errno.ENFILE, errno.ENOMEM)
_LACKS = (
    MemoryError,
    exceptions.OutOfMemoryError,
    exceptions.ObjectStoreFullError,
    exceptions.RuntimeEnvSetupError,
    exceptions.BackpressureError,
    exceptions.PendingCallsLimitExceeded,
    exceptions.TaskTimeoutError,
    exceptions.WorkerCrashedError,
    exceptions.NodeDiedError,
    exceptions.ActorUnavailableError,
)


def judge_timeouts(task: _native.Task, error: BaseException) -> None:
    """Marks the timeouts behind this error whose `get` has no task left to wait for.

    A rerun first waits for those tasks. Otherwise each further try could leave one more that never ends.
    """
    limit = None if task.kind == "function" and task.restarted else 0
    for link in with_causes(error):
        if type(link) is exceptions.GetTimeoutError and link in awaited_by:
            link._lacked_only_time = all(_stops_running(ref, limit) for ref in awaited_by[link])


def _stops_running(ref: _native.ObjectRef[Any], limit: float | None) -> bool:
    try:
        return bool(_native.wait([ref], 1, limit)[0])
    except Exception as error:
        return isinstance(error, exceptions.ObjectLostError)


def is_a_rerun_out_of_time(task: _native.Task, error: BaseException) -> bool:
    """Whether a rerun has itself met any time limit, such as a future's, and has left nothing running."""
    if task.kind != "function" or not task.restarted or task.has_unfinished_children():
        return False
    return any(
        isinstance(it, TimeoutError) and not isinstance(it, exceptions.RayTaskError) for it in with_causes(error)
    )


def is_a_lack(error: BaseException) -> bool:
    """Whether the task lacked memory, disk space, packages, time or a process, which a later run may well have."""
    return any(map(_is_itself_a_lack, with_causes(error)))


def _is_itself_a_lack(error: BaseException) -> bool:
    if isinstance(error, exceptions.GetTimeoutError):
        return error._lacked_only_time
    if isinstance(error, exceptions.ActorDiedError):
        # A later run creates its own actors afresh, but would meet any other actor dead again.
        is_own = str(getattr(error, "actor_id", "")).startswith(_native.identity()["owner_id"])
        return is_own and (error.cause is None or is_a_lack(error.cause))
    return isinstance(error, _LACKS) or (isinstance(error, OSError) and error.errno in FAULTS_OF_A_MACHINE)
