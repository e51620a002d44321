"""Tells which exceptions are due to the state of the machines, and not to the task that raised them."""

from __future__ import annotations

import errno

from treadle.exceptions import ObjectStoreFullError, OutOfMemoryError, RuntimeEnvSetupError

FAULTS_OF_A_MACHINE = (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS, errno.EMFILE, errno.ENFILE, errno.ENOMEM)
_LACKS = (MemoryError, OutOfMemoryError, ObjectStoreFullError, RuntimeEnvSetupError)


def is_a_lack(error: BaseException) -> bool:
    """Whether the task lacked memory, disk space or packages, so that a later run may well not meet the error."""
    return isinstance(error, _LACKS) or (isinstance(error, OSError) and error.errno in FAULTS_OF_A_MACHINE)
