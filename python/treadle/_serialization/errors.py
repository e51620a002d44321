"""Pickles a task's exception in the worker, and builds the exception that a reader gets for any failed object."""

from __future__ import annotations

import contextlib
import os
import pickle
import sys
import traceback
from collections.abc import Iterator, Sequence
from types import FunctionType
from typing import TYPE_CHECKING, Any

from treadle import _native, exceptions
from treadle._serialization import exception_state
from treadle._serialization.imports import loads
from treadle._serialization.pickling import dumps
from treadle.exceptions import ObjectLostError, RayError, RayTaskError

if TYPE_CHECKING:
    from treadle._native import Failure, ObjectRef

_PACKAGE_FOLDER = os.path.dirname(exceptions.__file__) + os.sep
_REFS_NAMED = 10
_ITEM_DIGITS = 8
# An exception travels in one message, which no node can refuse or spill. So it may be only this large, or this share of
# the smallest node's store. A larger one gets the first of `_CUTS` that is enough.
_BYTES_ALWAYS_SENT = 8 << 20
_STORE_DIVISOR = 16
_BULKY_BYTES = 1 << 20
# Each cut gives the size of the largest part that is kept, and how many arguments, attributes or members are kept.
_CUTS = ((_BULKY_BYTES, sys.maxsize), (1 << 10, sys.maxsize), (1 << 10, 1000), (1 << 10, 16), (1 << 10, 2))
_LEFT_OUT = "<left out, because the exception is too large for the cluster's smallest node>"
_NOT_FINAL = (
    "This error is not final: tasks and calls that are waiting stay queued, and go on when the fault has passed. "
    "Call get() or wait() again with the same ref, or cancel() the task."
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


def encode(task_name: str, error: BaseException) -> bytes:
    """Encodes a task's error as text, which the Rust side can show, followed by a zero byte and a pickle.

    The cause is pickled separately, so the traceback arrives even if the cause cannot.
    """
    cause = error.cause if isinstance(error, RayTaskError) else error
    host = _native.identity()["address"].rpartition(":")[0]
    text = f"{repr(task_name)[1:-1]}() failed (pid={os.getpid()}, ip={host})\n{_format(error)}".replace("\0", "\\0")
    pickles = _pickle_cause(cause)
    if _is_too_large(max(len(text), *map(len, pickles))):
        text = _shortened(text, _BULKY_BYTES)
        text += f"Each bulky part of this exception is replaced by {_LEFT_OUT}.\n"
        pickles = [_pickle_without_bulk(cause)]
    fields = (task_name, pickles, os.getpid(), host, interruption_behind(error))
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
    return pickles or [
        pickle.dumps(RayError(f"The task raised a {type(cause).__qualname__}, which cannot be pickled."))
    ]


def _is_too_large(size: int) -> bool:
    if size <= _BYTES_ALWAYS_SENT:
        return False
    return any(node["is_running"] and size > node["store_bytes"] // _STORE_DIVISOR for node in _native.membership())


def _pickle_without_bulk(cause: BaseException) -> bytes:
    for part_bytes, most_parts in _CUTS:
        with contextlib.suppress(Exception):  # Pickling runs the class's own code, which may raise anything.
            pickled = dumps(_CutDown(cause, part_bytes, most_parts, set()))
            if len(pickled) <= _BYTES_ALWAYS_SENT:
                return pickled
    return pickle.dumps(RayError(f"The task raised a {type(cause).__qualname__}, which is too large to be sent."))


def _shortened(text: str, most_characters: int) -> str:
    kept = most_characters // 2
    return text if len(text) <= most_characters else text[:kept] + _LEFT_OUT + text[-kept:]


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


class _CutDown(_WithoutInit):
    """Pickles an exception with a note in place of each large part. Of very many parts, it keeps the outermost."""

    def __init__(self, error: BaseException, part_bytes: int, most_parts: int, seen: set[int]) -> None:
        super().__init__(error)
        self._seen = seen | {id(error)}  # These are the exceptions that this one is inside, and may refer back to.
        self._part_bytes, self._most_parts = part_bytes, most_parts

    def __reduce__(self) -> tuple[Any, ...]:
        args, fields, slots = exception_state.state_of(self._error)
        args = tuple(map(self._reduced, self._few(args, _LEFT_OUT)))
        fields = {name: self._reduced(part) for name, part in self._few(list(fields.items()))}
        slots = {name: self._reduced(part) for name, part in slots.items()}
        texts = {}
        for name in ("__str__", "__repr__"):
            if isinstance(method := getattr(type(self._error), name), FunctionType):
                with contextlib.suppress(Exception):
                    texts[name] = _shortened(method(self._error), self._part_bytes)
        return _rebuild_with_texts, (texts, type(self._error), (args, fields, slots))

    def _few(self, parts: Sequence[Any], *gap: object) -> Sequence[Any]:
        kept = self._most_parts // 2
        return parts if len(parts) <= self._most_parts else [*parts[:kept], *gap, *parts[len(parts) - kept :]]

    def _reduced(self, value: Any) -> object:
        with contextlib.suppress(Exception):  # A class's own pickle may have left out a part that cannot be pickled.
            if len(dumps(value)) <= self._part_bytes:
                return value
        if isinstance(value, BaseException) and id(value) not in self._seen:
            return _CutDown(value, self._part_bytes, self._most_parts, self._seen)
        if type(value) in (list, tuple) and all(isinstance(member, BaseException) for member in value):
            return type(value)(map(self._reduced, self._few(value)))
        return _LEFT_OUT.encode() if isinstance(value, bytes) else _LEFT_OUT


def _rebuild_with_texts(
    texts: dict[str, str], kind: type[BaseException], state: exception_state.State
) -> BaseException:
    """If the class's `__str__` or `__repr__` needs a part that is missing, a subclass gives the original text."""
    error = exception_state.rebuild(kind, state)
    with contextlib.suppress(Exception):
        if all(getattr(kind, name)(error) == text for name, text in texts.items()):
            return error
    members: dict[str, Any] = {name: lambda _self, text=text: text for name, text in texts.items()}
    members |= {"__module__": kind.__module__, "__qualname__": kind.__qualname__, "__slots__": ()}
    with contextlib.suppress(Exception):  # The class is free to refuse subclasses, in any way it likes.
        return exception_state.rebuild(type(kind.__name__, (kind,), members), state)
    return error


def decode(payload: bytes) -> RayTaskError:
    text, _, fields = payload.partition(b"\0")
    remote_traceback = text.decode(errors="surrogatepass").partition("\n")[2]
    task_name, pickles, pid, host, interruption = pickle.loads(fields)
    for pickled in pickles:
        try:
            cause = loads(pickled)
            break
        except Exception as error:
            cause = RayError(f"The task's exception cannot be unpickled here: {error!r}")
    task_error = RayTaskError(task_name, remote_traceback, cause, pid, host).as_instanceof_cause()
    task_error._interruption = interruption
    return task_error


def failure_error(failure: Failure) -> RayError:
    match failure.kind:
        case "raised":
            assert failure.payload is not None
            return decode(failure.payload)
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
        case "unschedulable":
            advice = f"cannot be scheduled: {failure.reason}. Choose another node, or pass soft=True."
            if failure.actor_id is None:
                return exceptions.TaskUnschedulableError(f"The task {advice}")
            return exceptions.ActorUnschedulableError(f"Actor {failure.actor_id} {advice}")
        case "actor_died":
            return _actor_died(failure)
        case "actor_unavailable":
            return exceptions.ActorUnavailableError(
                f"Actor {failure.actor_id} is unavailable: {failure.reason}. The call may or may not have run. "
                "If it is safe to repeat, call again, or set max_task_retries.",
                failure.actor_id,
            )
        case "no_room":
            return exceptions.OutOfDiskError(
                f"Node {failure.node_id} found no room for the copies of object {failure.object_id}: too many stores "
                "and disks are full. Drop refs that are no longer needed, give the nodes more space or a higher "
                "--spill-limit, or replace a disk that has failed."
            )
        case "stream_diverged":
            return exceptions.GeneratorDivergedError(
                f"The generator for object {failure.object_id} was run again after a fault, and did not repeat the "
                "items that it had yielded. Submit it again and read it from the start, or make it deterministic."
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


def _actor_died(failure: Failure) -> RayError:
    cause = None if failure.payload is None else decode(failure.payload)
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
