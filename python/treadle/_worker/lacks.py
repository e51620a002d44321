"""Tells which exceptions are due to the state of the machines, and not to the task that raised them."""

from __future__ import annotations

import _socket
import errno

from treadle import _native, exceptions
from treadle._serialization.values.errors import with_causes

FAULTS_OF_A_MACHINE = (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS, errno.EMFILE, errno.ENFILE, errno.ENOMEM)
_OUTAGES = (
    *(errno.ENETDOWN, errno.ENETUNREACH, errno.ENETRESET, errno.EHOSTDOWN, errno.EHOSTUNREACH, errno.ENOTCONN),
    *(errno.ESTALE, errno.EADDRINUSE, errno.EADDRNOTAVAIL, errno.EBUSY, errno.ENOBUFS, errno.ENOLCK),
    _socket.EAI_AGAIN,
)
_STATUSES_OF_A_BUSY_SERVER = (408, 429, 500, 502, 503, 504)
_MOST_DOUBTFUL_ATTEMPTS = 8
_TAKEN_NAMES = (exceptions.ActorAlreadyExistsError, exceptions._GroupNameTakenError)
_LACKS = (
    ConnectionError,
    BlockingIOError,
    InterruptedError,
    *_TAKEN_NAMES,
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
    """Whether the task lacked memory, disk, packages, time, a process, a name or a server, as a later run may not."""
    return any(map(_is_itself_a_lack, with_causes(error)))


def may_be_a_reruns_lack(task: _native.Task, error: BaseException) -> bool:
    """Whether a rerun has met a death that may be of its own subtask's worker or actor. Only a retry can tell."""
    is_doubtful = any(
        isinstance(link, exceptions.OwnerDiedError)
        or (isinstance(link, exceptions.ActorDiedError) and isinstance(link, exceptions.RayTaskError))
        for link in with_causes(error)
    )
    return is_doubtful and task.kind == "function" and task.restarted and task.attempt < _MOST_DOUBTFUL_ATTEMPTS


def is_a_taken_name(error: BaseException) -> bool:
    """Whether the task lacked a name, which an earlier attempt or instance of its own may still have."""
    return any(isinstance(link, _TAKEN_NAMES) for link in with_causes(error))


def _is_itself_a_lack(error: BaseException) -> bool:
    if isinstance(error, exceptions.ActorDiedError):
        # A later run creates its own actors afresh, but would meet any other actor dead again.
        is_own = str(getattr(error, "actor_id", "")).startswith(_native.identity()["owner_id"])
        return is_own and (error.cause is None or is_a_lack(error.cause))
    return isinstance(error, _LACKS) or (isinstance(error, OSError) and _is_an_outage(error))


def _is_an_outage(error: OSError) -> bool:
    # The HTTP errors of urllib and of requests are OSErrors too.
    status = vars(error).get("code") or getattr(vars(error).get("response"), "status_code", None)
    return error.errno in FAULTS_OF_A_MACHINE + _OUTAGES or status in _STATUSES_OF_A_BUSY_SERVER
