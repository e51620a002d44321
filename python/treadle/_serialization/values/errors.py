"""Pickles a task's exception in the worker, and builds the exception that a reader gets for any failed object."""

from __future__ import annotations

import contextlib
import itertools
import os
import pickle
import traceback
from collections.abc import Iterator
from types import FunctionType
from typing import TYPE_CHECKING, Any, NamedTuple

from treadle import _native, exceptions
from treadle._serialization.imports import loads
from treadle._serialization.pickling import dumps
from treadle._serialization.values import exception_state
from treadle.exceptions import ObjectLostError, RayError, RayTaskError

if TYPE_CHECKING:
    from treadle._native import Failure, ObjectRef, Task

_PACKAGE_FOLDER = os.path.dirname(exceptions.__file__) + os.sep
_CAUSE = vars(BaseException)["__cause__"]  # This can be set even on a frozen dataclass.
_REFS_NAMED = 10
_ITEM_DIGITS = 8
# A failure travels in one message, which no node can refuse or spill. So a larger exception is stored as any value is.
_MOST_BYTES_SENT = 8 << 20
_MOST_CHARACTERS_SHOWN = 1 << 16
_NOT_FINAL = (
    "This error is not final: tasks and calls that are waiting stay queued, and go on when the fault has passed. "
    "Call get() or wait() again with the same ref, or cancel() the task. To have the whole job wait instead, use "
    "init(patience=SECONDS), TREADLE_PATIENCE or `treadle submit --patience`."
)
_LOSSES: dict[str | None, tuple[type[ObjectLostError], str]] = {
    "owner_died": (
        exceptions.OwnerDiedError,
        "the process that created it died before any living caller had been returned the saved object. Return such "
        "refs from the task or method that creates them, or create them in the driver",
    ),
    "owner_silent": (exceptions.OwnerDiedError, "the process that created it is not answering"),
    "no_copy": (
        ObjectLostError,
        "every copy was destroyed, and it cannot be computed again. That is so if no deterministic task with retries "
        "made it, or if that task was forgotten because the disks were full. Make it anew",
    ),
    "rerun_too_slow": (
        exceptions.ObjectReconstructionFailedError,
        "no copy can be reached, and computing it again is taking long",
    ),
    "unreachable": (
        exceptions.ObjectFetchTimedOutError,
        "no copy can be reached from here. Check the network, and the nodes that hold it and their disks",
    ),
    "actor_silent": (exceptions.ActorUnreachableError, "its process or its node is not answering"),
    "actor_owner_silent": (exceptions.ActorUnreachableError, "the process that created it is not answering"),
    "freed": (
        exceptions.ObjectFreedError,
        "it was freed when its last known ref went. Pass refs in arguments and results, not in files or messages",
    ),
}


class _Raised(NamedTuple):
    """The parts of an error that may be large."""

    traceback: str
    pickles: list[list[bytes]]
    """The pickles of the exception, then those of its `__cause__`, and so on."""


def encode(task_name: str, error: BaseException, task: Task | None = None) -> bytes:
    """Encodes a task's error as text, which the Rust side can show, followed by a zero byte and a pickle.

    The cause is pickled separately, so the traceback arrives even if the cause cannot. A large one is put. It is kept
    for as long as the outcome of `task` is, or until the job ends if that is no function or call.
    """
    raised = _take_apart(error)
    if not _is_large(len(raised.traceback), sum(max(map(len, link)) for link in raised.pickles)):
        return _encoded(task_name, error, raised.traceback, raised.pickles)
    shown = _shortened(raised.traceback)
    try:
        stored = _put(raised)
    except (RayError, MemoryError) as refusal:
        refusal.add_note(f"The task raised a {type(error).__qualname__}, which could not be stored.")
        return _encoded(task_name, error if interruption_behind(error) else refusal, shown, [_pickle_cause(refusal)])
    if task is None or task.kind == "actor":
        pickle.dumps(stored)  # This keeps the object until the job ends.
        return _encoded(task_name, error, shown, _native.name_of_ref(stored))
    return task.with_stored_cause(_encoded(task_name, error, shown, _native.name_of_ref(stored)), stored)


def _put(raised: _Raised) -> ObjectRef[_Raised]:
    """The task will not be run again for lack of room, so one copy is better than none."""
    try:
        return _native.put(raised)
    except exceptions.OutOfDiskError:
        return _native.put(raised, second_copy=False)


def encode_whole(task_name: str, error: BaseException) -> bytes:
    """Encodes an error that will be part of a value, and so may be of any size."""
    return _encoded(task_name, error, *_take_apart(error))


def _take_apart(error: BaseException) -> _Raised:
    link: BaseException | None = error.cause if isinstance(error, RayTaskError) else error
    chain: dict[int, BaseException] = {}
    while link is not None and id(link) not in chain:
        chain[id(link)], link = link, link.__cause__
    return _Raised(_format(error).replace("\0", "\\0"), list(map(_pickle_cause, chain.values())))


def _encoded(task_name: str, error: BaseException, shown: str, cause: list[list[bytes]] | bytes) -> bytes:
    """`cause` is either its pickles, or the name of the object that holds them."""
    host = _native.identity()["address"].rpartition(":")[0]
    text = f"{repr(task_name)[1:-1]}() failed (pid={os.getpid()}, ip={host})\n{shown}"
    fields = (task_name, cause, os.getpid(), host, interruption_behind(error))
    return text.encode(errors="surrogatepass") + b"\0" + pickle.dumps(fields)


def interruption_behind(error: BaseException) -> bytes | None:
    """Returns the non-final loss that this error is, wraps or was raised while handling, if there is one."""
    losses = (link._interruption for link in with_causes(error) if isinstance(link, RayError))
    return next((loss for loss in losses if loss is not None), None)


def with_causes(error: BaseException) -> Iterator[BaseException]:
    """Yields this error, and all that it wraps or was raised while handling. `raise ... from None` hides those."""
    pending: list[BaseException | None] = [error]
    seen = set()
    while pending:
        link = pending.pop()
        if link is None or id(link) in seen:
            continue
        seen.add(id(link))
        yield link
        pending.append(link.__cause__ if link.__suppress_context__ else link.__context__)
        if isinstance(link, BaseExceptionGroup):
            pending.extend(link.exceptions)


def _format(error: BaseException) -> str:
    """Formats the traceback, without the leading frames that belong to Treadle itself."""
    frames = error.__traceback__
    while frames and frames.tb_frame.f_code.co_filename.startswith(_PACKAGE_FOLDER):
        frames = frames.tb_next
    return "".join(traceback.format_exception(type(error), error, frames))


def _pickle_cause(cause: BaseException) -> list[bytes]:
    """Pickles the exception in each way that works, best first. The reader uses the first that it can unpickle.

    The pickles are not test-loaded here, because that would give the worker's own classes copies of their globals.
    """
    pickles = []
    other_way = _WithInit if exception_state.is_needed_for(type(cause)) else _WithoutInit
    for candidate in (cause, other_way(cause)):
        with contextlib.suppress(Exception):  # Pickling runs the class's own code, which may raise anything.
            pickles.append(dumps(candidate))
            if _pickles_itself(type(cause)):  # What the class's own pickle leaves out may be large, or secret.
                break
            if _is_large(len(pickles[0])) and _is_sure_to_be_rebuilt(type(cause)):
                break
    return pickles or [
        pickle.dumps(RayError(f"The task raised a {type(cause).__qualname__}, which cannot be pickled."))
    ]


def _is_large(*sizes: int) -> bool:
    return max(sizes) > _MOST_BYTES_SENT


def _is_sure_to_be_rebuilt(kind: type[BaseException]) -> bool:
    return exception_state.is_needed_for(kind) or not isinstance(kind.__init__, FunctionType)


def _shortened(text: str) -> str:
    """Returns what logs and lists of failures show of a traceback. A reader of the error gets all of it."""
    kept = _MOST_CHARACTERS_SHOWN // 2
    return text if len(text) <= _MOST_CHARACTERS_SHOWN else f"{text[:kept]} [...] {text[-kept:]}"


def _pickles_itself(kind: type[BaseException]) -> bool:
    """Whether the class has a `__reduce__` that was written to match its `__init__`."""
    author = next(base for base in kind.__mro__ if vars(base).keys() & {"__init__", "__reduce__"})
    return "__reduce__" in vars(author) and author.__module__ != "builtins"


class _WithoutInit:
    """Pickles an exception so that unpickling does not call its `__init__`."""

    def __init__(self, error: BaseException) -> None:
        self._error = error

    def __reduce__(self) -> Any:
        return exception_state.rebuild, (type(self._error), exception_state.state_of(self._error))


class _WithInit(_WithoutInit):
    """Pickles an exception as plain pickle does, which works even if one of its slots cannot be pickled."""

    def __reduce__(self) -> Any:
        return self._error.__reduce__()


def decode(payload: bytes, timeout: float | None = None) -> RayTaskError:
    text, _, fields = payload.partition(b"\0")
    remote_traceback = text.decode(errors="surrogatepass").partition("\n")[2]
    task_name, pickles, pid, host, interruption = pickle.loads(fields)
    if isinstance(pickles, bytes):
        remote_traceback, pickles = _read_stored(pickles, remote_traceback, timeout)
    chain = list(map(_unpickle_cause, pickles))
    for link, its_cause in itertools.pairwise(chain):
        with contextlib.suppress(TypeError):  # A class's own `__reduce__` may have made something else.
            _CAUSE.__set__(link, its_cause)
    task_error = RayTaskError(task_name, remote_traceback, chain[0], pid, host).as_instanceof_cause()
    task_error._interruption = interruption
    return task_error


def _unpickle_cause(pickles: list[bytes]) -> BaseException:
    cause: BaseException
    for pickled in pickles:
        try:
            cause = loads(pickled)
            break
        except Exception as error:
            cause = RayError(f"The task's exception cannot be unpickled here: {error!r}")
    return cause


def _read_stored(name: bytes, shown: str, timeout: float | None) -> _Raised:
    """If the exception cannot be read for good, the error that says why takes its place, beside its traceback."""
    try:
        raised: _Raised = _native.get(_native.ref_named(name), timeout)
        return raised
    except (RayError, MemoryError) as error:
        if isinstance(error, exceptions.GetTimeoutError) or interruption_behind(error) is not None:
            raise
        return _Raised(
            f"{shown}This exception was stored because it is large, and cannot be read: {error}", [_pickle_cause(error)]
        )


def failure_error(failure: Failure, timeout: float | None = None) -> RayError:
    """`timeout` limits the fetch of a large exception."""
    match failure.kind:
        case "raised":
            assert failure.payload is not None
            return decode(failure.payload, timeout)
        case "worker_crashed":
            return exceptions.WorkerCrashedError(
                f"The worker died while running the task for object {failure.object_id}: {failure.reason}. "
                "Look in its node's log, or allow more attempts with max_retries."
            )
        case "out_of_memory":
            return exceptions.OutOfMemoryError(f"Memory ran out: {failure.reason}.")
        case "node_died":
            return exceptions.NodeDiedError(
                f"Node {failure.node_id} was lost while running the task for object {failure.object_id}. "
                "Allow more attempts with max_retries."
            )
        case "cancelled" | "cancelled_while_running":
            return _cancelled(failure)
        case "timed_out":
            return exceptions.TaskTimeoutError(
                f"The task for object {failure.object_id} was stopped at its timeout of {failure.seconds:g} s."
            )
        case "group_removed":
            if failure.actor_id is None:
                return exceptions.TaskPlacementGroupRemoved(f"The task cannot run: {failure.reason}.")
            return exceptions.ActorPlacementGroupRemoved(f"Actor {failure.actor_id} cannot start: {failure.reason}.")
        case "unschedulable":
            advice = f"cannot be scheduled: {failure.reason}. Choose another node, or pass soft=True."
            if failure.actor_id is None:
                return exceptions.TaskUnschedulableError(f"The task {advice}")
            return exceptions.ActorUnschedulableError(f"Actor {failure.actor_id} {advice}")
        case "actor_died":
            return _actor_died(failure, timeout)
        case "actor_unavailable":
            return exceptions.ActorUnavailableError(
                f"Actor {failure.actor_id} is unavailable: {failure.reason}. The call may or may not have run. "
                "If it is safe to repeat, call again, or set max_task_retries.",
                failure.actor_id,
            )
        case "no_room":
            return exceptions.OutOfDiskError(
                f"Node {failure.node_id} found no room for the copies of object {failure.object_id}: too many stores "
                "and disks are full, or this job has used up its share of them. Drop refs that are no longer needed, "
                "give the nodes more space or a higher --spill-limit, or replace a disk that has failed."
            )
        case "room_refused":
            return exceptions.OutOfDiskError(failure.reason)
        case "stream_diverged":
            return exceptions.GeneratorDivergedError(
                f"The generator for object {failure.object_id} was run again after a fault, and did not repeat the "
                "items that it had yielded. Submit it again and read it from the start, or make it deterministic."
            )
        case "resume_diverged":
            return exceptions.ResumeError(
                f"{failure.reason}() had to run again, and did not repeat the result from which adopted results were "
                "made. The next start of the script runs from the beginning. Seed its random numbers to avoid this."
            )
        case "end_of_stream":
            return exceptions.ObjectRefStreamEndOfStreamError("The generator ended before this item.")
        case "lost":
            return _loss(failure)


def _cancelled(failure: Failure) -> RayError:
    """As in Ray, the error is also a `RayTaskError` if the task was running, or if it is one of the task's inputs."""
    assert failure.task_id is not None
    error = exceptions.TaskCancelledError(f"Task {failure.task_id} was cancelled.")
    # An item of a stream has the id of its task, apart from the digits that number the item.
    is_own_task = failure.object_id.startswith(failure.task_id[:-_ITEM_DIGITS])
    if failure.kind == "cancelled" and is_own_task:
        return error
    return RayTaskError("task", f"TaskCancelledError: {error}", error).as_instanceof_cause()


def _actor_died(failure: Failure, timeout: float | None) -> RayError:
    cause = None if failure.payload is None else decode(failure.payload, timeout)
    if isinstance(cause, exceptions.RuntimeEnvSetupError):
        return cause
    detail = "" if cause is None else f"\n{cause}"
    error = exceptions.ActorDiedError(f"Actor {failure.actor_id} died: {failure.reason}.{detail}", failure.actor_id)
    error.cause = cause
    error._interruption = None if cause is None else cause._interruption
    return error


def _loss(failure: Failure, preamble: str = "") -> ObjectLostError:
    kind, explanation = _LOSSES[failure.loss]
    if failure.interruption is None:
        message = f"Object {failure.object_id} is lost: {explanation}."
    elif failure.actor_id is not None:
        message = f"Actor {failure.actor_id} is unavailable: {explanation}. "
        message += f"Object {failure.object_id} waits for it. {_NOT_FINAL}"
    else:
        message = f"Object {failure.object_id} is lost for now: {explanation}. {_NOT_FINAL}"
    error = kind(preamble + message)
    error.object_ref_hex, error._interruption = failure.object_id, failure.interruption
    if isinstance(error, exceptions.RayActorError):
        error.actor_id = failure.actor_id
    return error


def lost_error(refs: list[ObjectRef[Any]], failure: Failure) -> ObjectLostError:
    named = ", ".join(ref.hex() for ref in refs[:_REFS_NAMED]) + (", ..." if len(refs) > _REFS_NAMED else "")
    error = _loss(
        failure,
        f"wait() cannot return enough refs, because {len(refs)} of them depend on what is lost: {named}. "
        "All are in this error's `object_refs`. ",
    )
    error.object_refs = refs
    return error
