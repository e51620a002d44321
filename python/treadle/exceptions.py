"""The exceptions that Treadle raises. The names and the hierarchy are Ray's, so `except` clauses carry over.

Where Ray raises a bare builtin exception, the class here derives from that builtin as well.
"""

from __future__ import annotations

from operator import attrgetter
from types import MemberDescriptorType
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from collections.abc import Sequence

    from treadle._native import ObjectRef


# A class may hide its exceptions' `args` behind a property of its own.
_ARGS: Any = vars(BaseException)["args"]


class RayError(Exception):
    """The base of every error that Treadle defines."""

    # The non-final loss that caused this error, if one did. A task that fails with such an error spends no retry.
    _interruption: bytes | None = None


TreadleError = RayError


class RayTaskError(RayError):
    """A task raised `cause`. What `get` raises is an instance of the cause's class too, where that is possible."""

    function_name: str
    traceback_str: str
    cause: BaseException
    pid: int
    ip: str
    __fields: tuple[str, str, BaseException, int, str]

    def __init__(self, function_name: str, traceback_str: str, cause: BaseException, pid: int = 0, ip: str = ""):
        # A private copy is kept, because `as_instanceof_cause` lets the cause's attributes overwrite the public ones.
        # They are not assigned in the usual way, because the cause's class may have a property of the same name.
        vars(self).update(function_name=function_name, traceback_str=traceback_str, cause=cause, pid=pid, ip=ip)
        vars(self)["_RayTaskError__fields"] = (function_name, traceback_str, cause, pid, ip)

    def __str__(self) -> str:
        function_name, traceback_str, _, pid, ip = self.__fields
        return f"{function_name}() failed (pid={pid}, ip={ip})\n{traceback_str.rstrip()}"

    def __reduce__(self) -> tuple[Any, ...]:
        return (RayTaskError if type(self) is RayTaskError else _as_instanceof_cause), self.__fields

    def as_instanceof_cause(self) -> RayTaskError:
        """Returns this error as one that `except` also catches under the cause's class."""
        cause = self.cause
        # As an `ObjectLostError` it would say either that the object is lost for good, or that asking again can help.
        if isinstance(cause, ObjectLostError) and not cause.is_final:
            return TaskInterruptedError(*self.__fields)
        # A remote SystemExit or KeyboardInterrupt must not end the process that reads it.
        if isinstance(self, type(cause)) or isinstance(cause, SystemExit | KeyboardInterrupt):
            return self
        try:
            combined = _new_combined_error(cause)
            RayTaskError.__init__(combined, *self.__fields)
        except Exception:  # The cause's class is free to refuse subclasses, in any way it likes.
            return self
        vars(combined).update(vars(cause), cause=cause)
        return combined


def _as_instanceof_cause(*fields: Any) -> RayTaskError:
    return RayTaskError(*fields).as_instanceof_cause()


def _new_combined_error(cause: BaseException) -> RayTaskError:
    """Returns an uninitialised instance of a new class that derives from both `RayTaskError` and the cause's class.

    The instance forwards the attributes that it lacks to the cause.
    """
    kind: Any = type(cause)
    members: dict[str, Any] = {
        "__module__": __name__,
        "__getattr__": lambda _self, name: getattr(cause, name),
        # Python and Treadle set attributes on an error as it is raised, even if its class is a frozen dataclass.
        "__setattr__": BaseException.__setattr__,
        "__bool__": lambda _self: True,  # A future whose error was false would return `None`.
        "cause": cause,
    }
    # Slots such as `errno` exist, empty, on the new instance, so `__getattr__` would never be asked for them.
    names = {slot.__name__ for slot in _slots_of(kind)} - {"cause"}
    members |= {name: property(attrgetter(f"cause.{name}")) for name in names}
    combined: Any = type(f"RayTaskError({kind.__name__})", (RayTaskError, kind), members)
    if isinstance(cause, BaseExceptionGroup):
        error: RayTaskError = ExceptionGroup.__new__(combined, cause.message, _as_exceptions(cause))
    else:
        # The cause's own `__new__` may need arguments, so this uses that of the builtin whose layout the class has.
        layout = combined
        while layout.__module__ != "builtins":
            layout = layout.__base__
        error = layout.__new__(combined)
    _ARGS.__set__(error, _ARGS.__get__(cause))
    return error


def _as_exceptions(group: BaseExceptionGroup[Any]) -> list[Exception]:
    """Returns the group's members. A group that is a `RayTaskError` is an `Exception`, so each must be one too."""
    return [
        member if isinstance(member, Exception) else _as_instanceof_cause("task", repr(member), member)
        for member in group.exceptions
    ]


def _slots_of(kind: type[BaseException]) -> list[MemberDescriptorType]:
    members = (member for base in reversed(kind.__mro__[:-2]) for member in vars(base).items())
    return [it for name, it in members if isinstance(it, MemberDescriptorType) and not name.startswith("__")]


# ---- A task's outcome


class TaskCancelledError(RayError):
    """The task was cancelled."""


class TaskInterruptedError(RayTaskError):
    """A task or a call that may not be retried let `cause` escape, which is an `ObjectLostError` that is not final.

    Nothing has been lost. This ref keeps the error, but the same work can succeed if you submit it again.
    """

    is_final = False


class TaskTimeoutError(RayError, TimeoutError):
    """The task ran for longer than its `timeout` option allows, and was stopped."""


class WorkerCrashedError(RayError):
    """The process that ran the task ended before the task did, and no retries were left."""


class OutOfMemoryError(RayError):
    """The task's node ran out of memory and killed the task, which did not fit alone or was not allowed a retry.

    A task whose inputs do not fit together can take them as `treadle.stream(refs)`.
    """


class NodeDiedError(RayError):
    """The node that ran the task was lost, and no retries were left."""


class TaskUnschedulableError(RayError):
    """The task is tied to a node that is gone, or that can never run it."""


class TaskPlacementGroupRemoved(TaskUnschedulableError):
    """The placement group was removed before the task had finished, or before the group was ready."""


class GeneratorDivergedError(RayError):
    """The generator was retried after it had yielded items, and yielded other ones, so its stream cannot go on."""


class ResumeError(RayError):
    """A resumed run needed a freed result again, and its task gave another. The run's next start adopts nothing."""


class DuplicateAttemptError(RayError):
    """A `Queue` was read for an attempt that has failed or been given up on. Its task's retry gets the items.

    The rerun of a task whose result was lost also gets this if it waits for more items than the task took. So does any
    further attempt at a task that took more items than the queue can keep, or at a call whose items another thread of
    its actor may have read.
    """


class AmbiguousPutError(RayError):
    """A `Queue` went out of reach in the last step of a put. The put goes on, so do not repeat it.

    The item is added once the queue can be reached. If this process ends before then, it may or may not be added.
    """


class ObjectRefStreamEndOfStreamError(RayError):
    """The generator ended before it yielded this item."""


# ---- Actors


class RayActorError(RayError):
    """The actor could not answer."""

    preempted = False  # Ray sets this when its own autoscaler has heard that the machine will be taken away.

    def __init__(self, message: str = "The actor died.", actor_id: str | None = None):
        super().__init__(message)
        self.actor_id = actor_id


class ActorDiedError(RayActorError):
    """The actor is gone for good. If its constructor raised, `cause` is that error."""

    cause: RayTaskError | None = None

    @property
    def actor_init_failed(self) -> bool:
        return self.cause is not None

    @property
    def is_final(self) -> bool:
        """False if only a fault that may pass has failed the constructor, so that creating the actor again can help."""
        return self.cause.is_final if isinstance(self.cause, TaskInterruptedError | ActorDiedError) else True


class ActorUnavailableError(RayActorError):
    """The call was interrupted, and may or may not have run. The actor may take later calls."""


class ActorUnschedulableError(RayError):
    """The actor is tied to a node that is gone, or that can never run it."""


class ActorPlacementGroupRemoved(ActorUnschedulableError):
    """The placement group was removed before the actor had started."""


class PendingCallsLimitExceeded(RayError):
    """This process already has `max_pending_calls` unfinished calls to the actor. The refused call will never run."""


class ActorAlreadyExistsError(RayError, ValueError):
    """A living actor has that name."""


class _GroupNameTakenError(ValueError):
    """A placement group that has not been removed has that name."""


# ---- Losses


class ObjectLostError(RayError):
    """No copy of the object `object_ref_hex` can be reached.

    When `wait` raises it, `object_refs` has every listed ref that is lost, so that the caller can wait for the rest.
    Check `is_final` to see whether asking again can help.
    """

    object_refs: Sequence[ObjectRef[Any]] = ()

    def __init__(self, message: str, object_ref_hex: str = ""):
        super().__init__(message)
        self.object_ref_hex = object_ref_hex

    @property
    def is_final(self) -> bool:
        """False if the cause is a partition, a pause, a stalled disk or a slow rerun, so that asking again can help.

        A task that lets a non-final error escape is run again when the fault has passed, and spends no retry. With
        `max_retries=0` it cannot be, so it fails with `TaskInterruptedError`.
        """
        return self._interruption is None or isinstance(self, RayTaskError)


class OwnerDiedError(ObjectLostError):
    """The process that created the ref has died, or, if the error is not final, is not answering.

    A saved object outlives its creator if a task or a method has returned a ref to it, and the caller is still alive.
    """


class ObjectReconstructionFailedError(ObjectLostError):
    """No copy can be reached, and the object is still being computed again."""


class ObjectFetchTimedOutError(ObjectLostError):
    """A copy may still exist, but cannot be reached from here."""


class ActorUnreachableError(ActorUnavailableError, ObjectLostError):
    """The actor's node or its creator is not answering. The call stays queued, in order, until it does."""


class ObjectFreedError(ObjectLostError):
    """The object's owner knew of no remaining ref to it, and freed it."""


class StaleReferenceError(RayError, ValueError):
    """The ref or handle was made before the last `shutdown()`, or belongs to another cluster."""


# ---- Limits


class GetTimeoutError(RayError, TimeoutError):
    """The object was not ready in time. Its task carries on."""


class BackpressureError(RayError):
    """This process has too many unfinished tasks. The refused task will never run."""


class ObjectStoreFullError(RayError):
    """There is no room for the object."""


class OutOfDiskError(ObjectStoreFullError):
    """The store is full, and so is the disk that it spills to."""


# ---- Mistakes and set-up


class SerializationError(RayError, TypeError):
    """A function, an argument or a result cannot be pickled."""


class RaySystemError(RayError):
    """Treadle itself could not do what was asked."""


class JobStoppedError(RaySystemError):
    """Someone ended this job with `treadle stop`."""


class OutputCutShortError(RayError):
    """A task's kept file or a dropped actor's was not finished, or a worker's `atexit` functions were cut short."""


class RuntimeEnvSetupError(RayError):
    """A `runtime_env` could not be packed, its packages could not be installed, or a worker could not apply it."""


class UnfinishedWriteError(RayError):
    """An output has the marker of a write that did not finish, so adding to it could double rows.

    `files` has what that write has left, and `markers` its markers. A write also gets this, with neither, if another
    has taken its place.
    """

    files: Sequence[str] = ()
    markers: Sequence[str] = ()


class ClusterUnreachableError(RayError, ConnectionError):
    """No node answers at that address."""


class AuthenticationError(RayError, ConnectionError):
    """The cluster's key is missing, or is not the one that the node has, or the node runs another version."""


class UnsupportedError(RayError, NotImplementedError, ValueError):
    """The program used a feature of Ray that Treadle does not have."""


# ---- Ray's errors that have no cause in Treadle. They exist so that `except` clauses which name them still work.


class LocalRayletDiedError(RayError):
    """Never raised. A driver whose node dies moves to another node."""


class ReferenceCountingAssertionError(ObjectLostError, AssertionError):
    """Never raised. See `ObjectFreedError`."""


class ActorHandleNotFoundError(RayError, ValueError):
    """Never raised. See `StaleReferenceError`."""


class UnserializableException(RayError):
    """Never raised. A task's exception that cannot be pickled arrives as a `RayTaskError` with its traceback."""


class UserCodeException(RayError):
    """Never raised. See `RayTaskError`."""


class AsyncioActorExit(RayError):
    """Never raised. `exit_actor` raises an exception that `except Exception` does not catch."""


class RpcError(RayError):
    """Never raised. Treadle sends a message again until it arrives, or until its receiver is known to be dead."""


class CrossLanguageError(RayError):
    """Never raised, because every worker runs Python."""
