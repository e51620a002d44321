"""The extension: this process's owner, its link to a node, and the encoding of values.

A process has at most one session, so everything here is a plain function. All of it may be called from any thread.
Calls that block release the GIL, can be interrupted by Ctrl-C, and give up a function task's slot while they wait.
Ids are lower-case hex. Timeouts are seconds; `None` is no limit, and a negative one is a `ValueError`.

The extension calls back into one module, `treadle._hooks`, which it imports on first use. See `Hooks`.
Warnings need no hook: they go straight to standard error, so they appear even while Python is busy.
"""

import asyncio
import concurrent.futures
import pickle
from collections.abc import Callable, Generator, Iterable, Mapping
from types import GenericAlias
from typing import Any, Generic, Literal, Protocol, TypeAlias, TypeVar, final, overload, type_check_only

from typing_extensions import Buffer

from treadle._native_types import Clue, Identity, NodeListing, NodeReport

_T = TypeVar("_T")
_T_co = TypeVar("_T_co", covariant=True)

# ---- What the extension needs from Python

_Problem: TypeAlias = Literal[
    "timeout",  # `get` ran out of time.
    "backpressure",  # The backlog stayed full for ten seconds. Nothing was submitted.
    "stale_ref",  # The ref is nil, or comes from another cluster, an ended session, or the parent of a fork.
    "disconnected",  # The session ended during the call.
    "stopped",  # The cluster has ended this job. Every call raises this, until `disconnect`.
    "corrupt",  # No copy of a value passes its checksum.
    "unreachable",  # `connect_driver` found no node, or could not reach it.
    "refused",  # The key is missing or wrong, or the node speaks another protocol version.
]

@type_check_only
class Hooks(Protocol):
    """The functions of `treadle._hooks`."""

    def ensure_connected(self) -> None:
        """Called when something that needs a session finds none. Connects, or raises."""

    def pickle_parts(self, value: object, classes: dict[type, Any] | None, /) -> list[bytes | pickle.PickleBuffer]:
        """Pickles a value that has no faster path: the pickle comes first, and then its out-of-band buffers.

        `classes` starts empty, and is the same dict for all the items of a list or a tuple that a task has returned.
        """

    def polars_frame_maker(self) -> Callable[[Any], Any]:
        """A function that makes a Polars frame from an object with `__arrow_c_stream__`."""

    def polars_survives_arrow(self, names: list[str], dtypes: list[Any], /) -> bool:
        """Whether Polars columns of these names and types may be encoded through Arrow's C data interface."""

    def polars_writes_to_foreign_memory(self) -> bool:
        """Whether the installed Polars must be given its own copy of a stored frame."""

    def problem_error(self, problem: _Problem, message: str, /) -> BaseException:
        """The exception for a problem that the extension found. The message says what to do."""

    def failure_error(self, failure: Failure, /) -> BaseException:
        """The exception that `get` raises for an object that has no value."""

    def lost_error(self, refs: list[ObjectRef[Any]], failure: Failure, /) -> BaseException:
        """The exception that `wait` raises when these listed refs are lost. `failure` is the first one's."""

    def encode_error(self, task: Task, error: BaseException, /) -> tuple[bytes, bool, bytes | None] | None:
        """A task raised `error`. Returns `Failure.payload`, whether to retry and the `Failure.interruption` behind it.

        Returns `None` to end the actor.

        Also called when the arguments cannot be decoded, or the results cannot be encoded or are the wrong number
        (a `ValueError`). Not called for the interruption of a cancelled task. What it raises comes out of `serve`,
        `Task.run`, `Task.finish` or `Task.fail`, and the task is left unfinished: the worker should then exit.
        """

    def ambient_task(self) -> Task | None:
        """The task of the running coroutine. Asked only in a worker, on a thread that is not inside `Task.run`."""

    def ref_future(self, ref: ObjectRef[_T], /) -> concurrent.futures.Future[_T]:
        """`ObjectRef.future`."""

    def ref_asyncio_future(self, ref: ObjectRef[_T], /) -> asyncio.Future[_T]:
        """`ObjectRef.as_future`, which `__await__` awaits."""

# ---- The session

def connect_driver(address: str, key_file: str | None, setup: bytes) -> None:
    """Starts a job through the node at `address`, or any local one for "auto". Workers get `setup` from `job_setup`.

    Without `key_file`, the key is the local node's own, or else `$TREADLE_KEY_FILE`. `RuntimeError` if connected.
    """

def connect_worker(socket: str, key_file: str, node_id: str, number: int) -> None:
    """Attaches as the worker that the node asked for. The process exits at once if the link ever ends."""

def flush() -> None:
    """Sends what is held back to share a packet, waiting at most two seconds. Harmless with no session."""

def disconnect() -> None:
    """Says goodbye, waiting at most two seconds, and fails blocked calls. Harmless with no session."""

def is_connected() -> bool:
    """False in a forked child, until it connects for itself."""

def identity() -> Identity: ...
def job_setup() -> bytes | None: ...
def set_job_setup(setup: bytes) -> None:
    """For a driver that has submitted nothing yet."""

# ---- Objects

@final
class ObjectRef(Generic[_T_co]):
    """A future. It keeps its object alive, and equals any other ref to that object.

    Pickled inside a value, an argument or a function, it is tracked. Pickled by any other means, it pins its object
    for as long as this process lives.
    """

    @staticmethod
    def nil() -> ObjectRef[Any]: ...
    def is_nil(self) -> bool: ...
    def hex(self) -> str: ...
    def binary(self) -> bytes: ...
    def task_id(self) -> bytes:
        """The task that makes the object, or for an actor's ref the actor. Bytes, for Ray's `task_id().hex()`."""

    def owner_id(self) -> str: ...
    def future(self) -> concurrent.futures.Future[_T_co]: ...
    def as_future(self) -> asyncio.Future[_T_co]: ...
    def __await__(self) -> Generator[Any, None, _T_co]: ...
    def __copy__(self) -> ObjectRef[_T_co]: ...
    def __deepcopy__(self, memo: object, /) -> ObjectRef[_T_co]: ...
    def __class_getitem__(cls, item: Any, /) -> GenericAlias: ...

@final
class Failure:
    """Why an object has no value. Fields that do not apply to the kind are `None`."""

    @property
    def kind(
        self,
    ) -> Literal[
        "raised",  # payload
        "worker_crashed",  # reason
        "node_died",  # node_id
        "cancelled",  # task_id
        "timed_out",  # seconds
        "unschedulable",  # reason, and actor_id for an actor
        "actor_died",  # actor_id, reason, and payload if the constructor raised
        "actor_unavailable",  # actor_id, reason
        "no_room",  # node_id
        "end_of_stream",
        "lost",  # loss, and object_id is what was lost: the object asked for, or an input of its task
    ]: ...
    @property
    def object_id(self) -> str: ...
    @property
    def payload(self) -> bytes | None:
        """What `encode_error` returned."""

    @property
    def reason(self) -> str | None: ...
    @property
    def node_id(self) -> str | None: ...
    @property
    def task_id(self) -> str | None: ...
    @property
    def actor_id(self) -> str | None: ...
    @property
    def seconds(self) -> float | None: ...
    @property
    def loss(
        self,
    ) -> (
        Literal[
            "owner_died",
            "owner_silent",
            "no_copy",
            "rerun_too_slow",
            "unreachable",
            "freed",
            "actor_silent",  # actor_id
            "actor_owner_silent",  # actor_id
        ]
        | None
    ): ...
    @property
    def interruption(self) -> bytes | None:
        """Only for a loss that is not final. A task that fails because of the loss hands this to its owner."""

def table_buffers(value: object) -> list[Buffer] | None:
    """A table or column of pyarrow or Polars, encoded. `None` for any other value, and for types left to pickle."""

def restore_table(*buffers: Buffer) -> Any:
    """The value that `table_buffers` encoded. Buffers that lie in a stored object are read in place."""

def put(value: _T, second_copy: bool = True) -> ObjectRef[_T]:
    """Returns once the value is saved, or raises why it could not be. `TypeError` if `value` is itself a ref."""

@overload
def get(refs: ObjectRef[_T], timeout: float | None = None) -> _T:
    """Takes a ref or a list of refs; anything else is a `ValueError`. Raises as soon as any of them fails."""

@overload
def get(refs: list[ObjectRef[_T]], timeout: float | None = None) -> list[_T]: ...
def wait(refs: list[_T], num_returns: int = 1, timeout: float | None = None) -> tuple[list[_T], list[_T]]:
    """Checks its arguments as Ray does. An item that is not a ref stands for what its `_ref_to_wait_on()` returns."""

def cancel(ref: ObjectRef[Any], force: bool, recursive: bool) -> None:
    """`ValueError` if `force` is used on an actor's method."""

def is_ready(ref: ObjectRef[Any]) -> bool:
    """Whether the object is saved or has failed, as far as is known here. Asks nobody."""

def failure_of(ref: ObjectRef[Any]) -> Failure | None:
    """`None` if the object is pending or saved. Asks nobody."""

def group_by_record(refs: Iterable[ObjectRef[_T]]) -> list[tuple[ObjectRef[_T], int]]:
    """One ref from each set that becomes ready together, and how many of `refs` are in that set."""

@final
class Feed:
    """Reports refs as they stop being pending, at a cost that does not grow with their number."""

    def __new__(cls) -> Feed: ...
    def follow(self, ref: ObjectRef[Any], token: int) -> None:
        """The caller keeps `ref` alive until it has taken `token`, an unsigned 64-bit number."""

    def take(self, most: int, timeout: float | None = None) -> list[int]:
        """Blocks until there is a token; empty if time ran out. Raises "disconnected" once the session has ended."""

@final
class Stream:
    """What calling a streaming template returns. Dropping it drops the items that were not taken."""

    @property
    def completed(self) -> ObjectRef[None]:
        """The task's own ref: ready when the task has ended. Cancel this one."""

    def is_decided(self, item: ObjectRef[Any]) -> bool:
        """Whether this item has been yielded, or the task has ended without it."""

    def next_ref(self) -> ObjectRef[Any]:
        """The next item, at once and perhaps pending. Past the last item it fails as "end_of_stream".

        If the task fails, the first item that it did not yield carries the failure, and the one after is the end.
        """

# ---- Submitting

@final
class Function:
    """A function or class, pickled now by `dumps`. It needs no session, and serves many unless it captured refs."""

    def __new__(cls, target: object, dumps: Callable[[object], bytes]) -> Function: ...
    @property
    def digest(self) -> bytes: ...  # 8 bytes.

@final
class Template:
    """Everything that calls with the same options share. Make one once, and call it often."""

    def __new__(
        cls,
        kind: Literal["function", "actor", "method"],
        function_id: bytes,  # 16 bytes. Workers cache what they unpickle under it. For a method, one per method.
        name: str,
        *,
        function: Function | None = None,  # For every kind but "method".
        num_returns: int | None = 1,  # None streams.
        resources: Mapping[str, float] | None = None,  # With "CPU" and "GPU". An actor holds them for life.
        spread: bool = False,
        node_id: str | None = None,  # Affinity. `ValueError` if it is not a node's id.
        soft: bool = False,
        retries: int = 0,  # For an actor, restarts. -1 is no limit.
        max_calls: int = 0,
        timeout: float | None = None,
        second_copy: bool = True,
        may_be_passed: bool = False,  # Later calls go ahead of one whose input has yet to be made.
        details: bytes = ...,  # Comes back as `Task.details`.
        preload: bytes = ...,  # Given to the zygote of a worker that is started for such a task.
        check: Callable[[tuple[Any, ...], dict[str, Any]], object] | None = None,
    ) -> Template:
        """`check` raises if arguments do not fit. It is skipped for positional calls of a length it last accepted."""

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        """Submits. Returns `None`, a ref, a list of refs or a `Stream`, for 0, 1, more or streamed returns."""

    def bind(self, actor: ObjectRef[Any]) -> Template:
        """A method's template for one actor, which it keeps alive. Only a bound method can be called. Cheap."""

    def create_actor(
        self, args: tuple[Any, ...], kwargs: dict[str, Any], name: str | None = None, description: bytes = ...
    ) -> tuple[ObjectRef[Any], bytes | None]:
        """Returns the new actor's ref and `None`. The actor ends when its last ref and call are gone.

        If `name` is taken, nothing is created: returns the holder's ref and the description it was created with.
        """

def find_actor(name: str) -> tuple[ObjectRef[Any], bytes] | None:
    """The ref and description of this job's actor of that name."""

def kill_actor(actor: ObjectRef[Any], restart: bool) -> None: ...

# ---- Running tasks

@final
class Task:
    """One attempt at a task, in a worker. End it exactly once: with `run`, `finish` or `fail`."""

    @property
    def id(self) -> str: ...
    @property
    def attempt(self) -> int: ...
    @property
    def kind(self) -> Literal["function", "actor", "method"]: ...
    @property
    def name(self) -> str: ...
    @property
    def function_id(self) -> bytes: ...
    @property
    def details(self) -> bytes: ...
    @property
    def streams(self) -> bool: ...
    @property
    def resources(self) -> dict[str, float]: ...
    @property
    def gpus(self) -> list[int]: ...
    @property
    def restarted(self) -> bool:
        """For a constructor, whether the actor has run before."""

    @property
    def cancelled(self) -> bool: ...
    def actor(self) -> ObjectRef[Any]:
        """For a constructor or a method, a new ref to its actor. An actor that keeps one never ends by itself."""

    def function(self) -> Any:
        """The function or class, unpickled once for each id unless it captured refs. Pass any error to `fail`."""

    def run(self, function: Callable[..., object]) -> None:
        """Does everything, on this thread: decodes the arguments, calls, iterates if the task streams, and finishes.

        If a function task is cancelled meanwhile, the call gets `KeyboardInterrupt`. A task that is already cancelled
        is not called. A constructor's result is ignored, so wrap the class in something that keeps the instance.
        """

    def arguments(self) -> tuple[tuple[Any, ...], dict[str, Any]]:
        """For a coroutine, in place of `run`. Once only. If this raises, pass the error to `fail`."""

    def yield_item(self, value: object) -> None:
        """Raises if the value cannot be encoded."""

    def finish(self, value: object) -> None:
        """`value` is split if there are several returns. Drop the arguments first, which saves messages."""

    def fail(self, error: BaseException) -> None:
        """If the task is `cancelled`, `KeyboardInterrupt` and `asyncio.CancelledError` count as its cancellation."""

def serve(dispatch: Callable[[Task], Callable[..., object] | None], on_cancel: Callable[[str], object]) -> None:
    """A worker's main loop, for its main thread. Returns when the worker should let go, `disconnect` and exit.

    `dispatch` may return a callable: the task is then `run` with it, and so are the tasks that follow with equal
    options (and the same GPUs), with no Python in between, until a task of another function or options needs
    dispatching. Methods' callables are remembered for good. Or it returns `None`, having ended the task or handed it
    to another thread. If it raises, the task fails with that error.

    `on_cancel` gets the id of each handed-over task that is cancelled.
    """

def exit_actor() -> None:
    """From any thread: ends this worker's actor for good. `serve` returns once the running calls have ended."""

def set_concurrency(tasks: int) -> None:
    """How many tasks `serve` may have handed over and not seen end. One, until this is called."""

def current_task() -> Task | None:
    """The task that this thread is inside `run` for, or else the ambient one, or else the main thread's."""

# ---- What tasks print

def relay_output(descriptors: tuple[int, int, int], label: str, to_driver: bool) -> None:
    """In a worker, once. Takes over the reading ends of its standard output and error, and the node's log."""

def label_output(label: str) -> None:
    """For lines that are printed from now on."""

def drain_output() -> None:
    """Returns once what has been printed so far has been passed on. The end of a task does this by itself."""

@final
class Printout:
    """In a driver, what its workers print."""

    def __new__(cls) -> Printout: ...
    def take(self) -> list[tuple[str, bool, list[str], int]]:
        """A label, whether it is standard error, lines, and how many more were left out. Empty after the session.

        Blocks, and cannot be interrupted: give it a thread of its own.
        """

# ---- Looking at the cluster

def membership() -> list[NodeListing]:
    """Every node that this process's node has heard of."""

def reports() -> list[NodeReport]:
    """From each node that is answering."""

def explain(ref: ObjectRef[Any]) -> list[Clue]:
    """The chain of causes that keeps `ref` pending, as far as 100,000 clues."""

def history(node_id: str, before: int) -> tuple[list[tuple[str, int, int, int, bool]], int] | None:
    """The latest of this job's first `before` attempts to end on a node, and how many ended earlier still.

    Each has a name, a worker's number, microseconds since it ended, microseconds that it took, and whether it failed.
    `None` if the node does not answer.
    """

def census() -> dict[str, int]:
    """The sizes of this owner's tables, and its totals, after taking in the refs dropped so far."""
