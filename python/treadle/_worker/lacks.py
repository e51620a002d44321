"""Tells which exceptions are due to the state of the machines, and not to the task that raised them."""

from __future__ import annotations

import errno

from treadle import _native, exceptions
from treadle._serialization.errors import with_causes

FAULTS_OF_A_MACHINE = (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS, errno.EMFILE, errno.ENFILE, errno.ENOMEM)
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


def is_a_lack(error: BaseException) -> bool:
    """Whether the task lacked memory, disk space, packages, time or a process, which a later run may well have."""
    return any(map(_is_itself_a_lack, with_causes(error)))


def _is_itself_a_lack(error: BaseException) -> bool:
    if isinstance(error, exceptions.ActorDiedError):
        # A later run creates its own actors afresh, but would meet any other actor dead again.
        is_own = str(getattr(error, "actor_id", "")).startswith(_native.identity()["owner_id"])
        return is_own and (error.cause is None or is_a_lack(error.cause))
    return isinstance(error, _LACKS) or (isinstance(error, OSError) and error.errno in FAULTS_OF_A_MACHINE)
