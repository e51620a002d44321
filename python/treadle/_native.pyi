"""The Rust extension, which holds this process's owner and its link to a node, and encodes and decodes values.

A process has at most one session, so the calls here take no session argument. Any thread may make any call. A call that
blocks releases the GIL, can be interrupted by Ctrl-C, and releases a function task's slot while it waits. Ids are
lower-case hex. Timeouts are in seconds: `None` means no limit, and a negative one is a `ValueError`.

The extension calls back into `treadle._hooks`, which it imports on first use. `Hooks` lists those functions. Warnings
go straight to standard error, so they appear even while Python is busy.
"""

import asyncio
import concurrent.futures
import pickle
from collections.abc import AsyncIterator, Callable, Generator, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from types import GenericAlias
from typing import Any, Generic, Literal, Protocol, Self, TypeAlias, TypeVar, final, overload, type_check_only

from typing_extensions import Buffer, disjoint_base

from treadle._native_types import ExplanationStep, Identity, Listed, MemberState, NodeReport

_T = TypeVar("_T")
_T_co = TypeVar("_T_co", covariant=True)

VERSION: str

# ---- What the extension needs from Python

_Problem: TypeAlias = Literal[
    "timeout",  # `get` ran out of time.
    "backpressure",  # The backlog stayed full for ten seconds. Nothing was submitted.
    "pending_calls",  # This process has as many unfinished calls to the actor as it may. Nothing was submitted.
    "stale_ref",  # The ref is nil, or comes from another cluster, an ended session, or the parent of a fork.
    "disconnected",  # The session ended during the call.
    "stopped",  # The cluster has ended this job. Every call raises this, until `disconnect`.
    "corrupt",  # No copy of a value passes its checksum.
    "unreachable",  # `connect_driver` found no node, or could not reach it.
    "refused",  # The key is missing or wrong, or the node runs another version of Treadle.
    "out_of_memory",  # This process can map no more large values.
]

@type_check_only
class Hooks(Protocol):
    """The functions of `treadle._hooks`."""

    def ref_list(self, refs: LazyRefs, /) -> Sequence[Any]:
        """Wraps the refs in what a program can use as a list."""

    def iterate_asynchronously(self, values: InputStream, /) -> AsyncIterator[Any]:
        """Reads the stream without blocking the event loop."""

    def ensure_connected(self) -> None:
        """Connects to a cluster, or raises. This is called when a call that needs a session finds none."""

    def ensure_job(self) -> None:
        """Does the same, and also waits for an `init` that another thread has not finished."""

    def pickle_parts(
        self, value: object, classes: dict[type, Any] | None, result_name: str | None, /
    ) -> list[bytes | pickle.PickleBuffer]:
        """Pickles a value that has no faster path: the pickle comes first, and then its out-of-band buffers.

        `classes` starts empty, and is the same dict for all the items of a list or a tuple that a task has returned.
        `result_name` is given for a task's result, whose bytes must be the same in every run, as the name itself is.
        """

    def take_class_copies(self, has_captured: bool, /) -> dict[type, dict[str, Any]]:
        """Returns the members of each class that the running task has read so far, which is only its function."""

    def put_members_back(self, copies: dict[type, Any], /) -> None:
        """Takes what `take_class_copies` gave for a function that has captured refs, before each of its tasks."""

    def refs_inside(
        self, functions: list[object], is_quick: bool, /
    ) -> tuple[list[ObjectRef[Any]], list[ObjectRef[Any]]]:
        """Returns the refs that only these cached functions lead to, and those that something else leads to as well.

        A quick search may miss some refs, and may put some of the first kind among the second.
        """

    def join_pyarrow(self, tables: list[Any], /) -> tuple[Any, list[int | None]] | None:
        """Returns one table with the rows of the small ones, and the length of each that it holds."""

    def join_polars(self, frames: list[Any], /) -> tuple[Any, list[int | None]] | None:
        """Does the same for frames of Polars."""

    def polars_reader(self, is_frame: bool, has_categories: bool, /) -> Callable[[Any], Any]:
        """Returns a function that makes a Polars value from an object with `__arrow_c_stream__`, or refuses to."""

    def polars_survives_arrow(self, names: list[str], dtypes: list[Any], /) -> bool:
        """Whether Polars columns of these names and types may be encoded through Arrow's C data interface."""

    def problem_error(self, problem: _Problem, message: str, /) -> BaseException:
        """Returns the exception for a problem that the extension found. The message tells the user what to do."""

    def failure_error(self, failure: Failure, timeout: float | None = None, /) -> BaseException:
        """Returns the exception that `get` raises for an object that has no value."""

    def lost_error(self, refs: list[ObjectRef[Any]], failure: Failure, /) -> BaseException:
        """Returns the exception that `wait` raises when these refs are lost. `failure` is that of the first ref."""

    def encode_error(self, task: Task, error: BaseException, /) -> tuple[bytes, bool, bytes | None, bool, bool] | None:
        """Encodes the error that a task raised.

        Returns the `Failure.payload`, whether to retry the task, the `Failure.interruption` that caused the error, if
        one did, and whether the attempt lacked memory, disk space or packages.
        Returns `None` to end the actor for good.

        This is also called when the arguments cannot be decoded, when the results cannot be encoded, and when there are
        too few or too many results. It is not called for the interruption of a cancelled task. If this hook raises, the
        error comes out of `serve`, `Task.run`, `Task.finish` or `Task.fail`, and the task is left unfinished. The
        worker should then exit.
        """

    def coroutine_task(self) -> Task | None:
        """Returns the task of the running coroutine. Only a worker calls this, on a thread outside `Task.run`."""

    def describe_folder(self, path: str, /) -> bytes:
        """Returns the `Task.folder` of what this process submits from `path`, which is "" if it has been removed."""

    def describe_code(self, environment: bytes | None, /) -> tuple[bytes, bytes, list[ObjectRef[Any]], bool]:
        """Takes a template's environment, or `None` for a method.

        Returns the `Task.environment` and `Task.modules` of what is submitted now, the refs that those name, and
        whether any code or any member of a class has been replaced.
        """

    def prepare_task(self, classes_of_function: dict[type, dict[str, Any]], /) -> None:
        """Is called before each function's task, from `prepare_each_task` on."""

    def describe_value(self, value: object, refs: list[ObjectRef[Any]], /) -> bytes | None:
        """Returns 16 bytes that stand for an argument in each life of a named run, or `None` if nothing can."""

    def left_work(
        self, has_descendants: bool, is_alone: bool, excuses: bool, may_wait: bool, /
    ) -> tuple[str | None, bool, bool]:
        """Names what is at work in this worker. Also says whether it has descendants, and whether it has anything that
        could begin work by itself.

        `is_alone` says that no task is running but one that has just ended. With `excuses`, that was cut short, and
        what is at work now never counts. With `may_wait`, a thread that is about to end is given a moment.
        """

    def log_files(self) -> list[tuple[int, int]]:
        """The device and the inode of each file that a handler of `logging` has open."""

    def review_kept_files(
        self, descriptors: list[int], has_returned: bool, is_between_results: bool
    ) -> tuple[str | None, bool, bool]:
        """Takes the files that are open for writing, and names one that needs an exit.

        Also says whether any is followed, and whether the program lacks every library that makes uploads.
        """

    def guard_kept_files(self, may_be_a_repeat: bool) -> None:
        """Keeps the task that is about to start from finishing a kept file over what has been written there since."""

    def settle_files(self) -> None:
        """Flushes the files on disk, closes those that only a failed task had, and holds the other writers in doubt."""

    def follow_threads(self) -> None:
        """Makes threads know the call that they work for. This is called before each call that may be retried."""

    def call_of_thread(self) -> Task | None:
        """Returns the call that started this thread, or that gave it its work through a pool or an event loop."""

    def follow_thread_pools(self) -> None:
        """Makes thread pools pass a `Submitter` on with their work. This is called when a function leaves a thread."""

    def ref_future(self, ref: ObjectRef[_T], /) -> concurrent.futures.Future[_T]:
        """Implements `ObjectRef.future`."""

    def ref_asyncio_future(self, ref: ObjectRef[_T], /) -> asyncio.Future[_T]:
        """Implements `ObjectRef.as_future`, whose result `ObjectRef.__await__` awaits."""

# ---- The session

def connect_driver(address: str, key_file: str | None, setup: bytes, settings: dict[str, str]) -> None:
    """Starts a job through the node at `address`, or through any local node if that is "auto".

    The job's workers get `setup` from `job_setup`. Without `key_file`, the key is the local node's own, or else the one
    in `$TREADLE_KEY_FILE`. Raises `RuntimeError` if this process is connected already.
    """

def connect_worker(socket: str, key_file: str, node_id: str, number: int) -> None:
    """Connects as the worker that the node asked for. The process exits at once if the link ever ends."""

def flush() -> None:
    """Sends the messages that are waiting to share a packet, in at most two seconds.

    With no session it does nothing.
    """

def await_endings() -> tuple[str | None, str | None]:
    """Waits while ended actors, and workers with anything left, end as programs do, and report their unread errors.

    Returns what became of the job's first last call that did not succeed, and the first output that was cut short.
    With no session it does nothing.
    """

def disconnect(
    error: str | None = None, exit_status: int | None = None, is_exiting: bool = False, program: str | None = None
) -> None:
    """Leaves the cluster within two seconds, and makes blocked calls raise. With no session it does nothing.

    A driver's `error` and `exit_status` go into the job history. If `program` is given, a thread goes on trying to
    have a node confirm that. If the process `is_exiting` and has neither, that is done once its status is known.
    `program` is the path of the `treadle` program, which takes over if the process exits first.
    """

def report_exit_status(status: int, program: str | None) -> None:
    """Gives the job history the status of a process that is about to end without running its exit handlers.

    It waits up to twelve seconds for nodes to confirm the process's jobs' endings, and lets no other thread run.
    """

def has_local_cluster() -> bool:
    """Whether a node runs on this machine that the address "auto" could mean, even if that node does not answer."""

def is_connected() -> bool:
    """Whether this process has a session. A forked child has none until it connects for itself."""

def identity() -> Identity: ...
def job_setup() -> bytes | None: ...
def set_job_setup(setup: bytes) -> None:
    """Replaces the job's setup. A driver calls this once, and can submit nothing until it has."""

# ---- Objects

@final
class ObjectRef(Generic[_T_co]):
    """A future for one object. It keeps the object alive, and equals any other ref to that object.

    A ref inside a value, an argument or a remote function is tracked. A ref that is pickled by any other means keeps
    its object for as long as this process lives.
    """

    @staticmethod
    def nil() -> ObjectRef[Any]: ...
    def is_nil(self) -> bool: ...
    def hex(self) -> str: ...
    def binary(self) -> bytes: ...
    def task_id(self) -> bytes:
        """Returns the id of the task that makes the object, or of the actor if this is an actor's ref.

        The id is bytes, so that Ray's `task_id().hex()` works.
        """

    def owner_id(self) -> str: ...
    def future(self) -> concurrent.futures.Future[_T_co]: ...
    def as_future(self) -> asyncio.Future[_T_co]: ...
    def __await__(self) -> Generator[Any, None, _T_co]: ...
    def __copy__(self) -> ObjectRef[_T_co]: ...
    def __deepcopy__(self, memo: object, /) -> ObjectRef[_T_co]: ...
    def __class_getitem__(cls, item: Any, /) -> GenericAlias: ...

@final
class Failure:
    """Says why an object has no value. The comment on each kind lists its fields, and the other fields are `None`."""

    @property
    def kind(
        self,
    ) -> Literal[
        "raised",  # payload
        "worker_crashed",  # reason
        "out_of_memory",  # reason
        "node_died",  # node_id
        "cancelled",  # task_id
        "cancelled_while_running",  # task_id
        "timed_out",  # seconds
        "unschedulable",  # reason, and actor_id for an actor
        "group_removed",  # reason, and actor_id for an actor
        "actor_died",  # actor_id, reason, and payload if the constructor raised
        "actor_unavailable",  # actor_id, reason
        "no_room",  # node_id
        "room_refused",  # reason
        "stream_diverged",
        "resume_diverged",  # reason is the function's name
        "end_of_stream",
        "lost",  # loss, and object_id is what was lost: the object asked for, or an input of its task
    ]: ...
    @property
    def object_id(self) -> str: ...
    @property
    def payload(self) -> bytes | None:
        """The encoded exception, as `encode_error` returned it."""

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
        """Set only for a loss that is not final. A task that fails because of the loss hands this to its owner."""

def table_buffers(value: object) -> list[Buffer] | None:
    """Encodes a table or a column of pyarrow or Polars. Returns `None` for any value that must be pickled instead."""

def restore_table(*buffers: Buffer) -> Any:
    """Rebuilds the value that `table_buffers` encoded. Buffers that lie in a stored object are read in place."""

def writable_view(array: object) -> Buffer | None:
    """Returns the items of a contiguous NumPy array as writable memory, if the array was decoded in place.

    The memory is private to the decoded value, so a write changes nothing else.
    """

def name_of_ref(ref: ObjectRef[Any]) -> bytes:
    """Returns a name for the object. Unlike a pickle of the ref, it does not keep the object alive."""

def ref_named(name: bytes) -> ObjectRef[Any]:
    """Returns a ref to an object that something else is known to keep alive just now."""

def own_ref_if_alive(name: bytes) -> ObjectRef[Any] | None:
    """Returns a ref to an object that this process has put, if it is saved and some process still refers to it."""

def put(value: _T, second_copy: bool = True) -> ObjectRef[_T]:
    """Returns once the value is saved, or raises if it cannot be. Raises `TypeError` if `value` is itself a ref."""

def put_in_memory(value: bytes) -> ObjectRef[bytes]:
    """Saves the value in this process's memory, and in no store. Each reader's node asks this process for it."""

@overload
def get(refs: ObjectRef[_T], timeout: float | None = None) -> _T:
    """Returns the value of a ref or of each ref in a list, and raises as soon as any of them fails.

    Any other argument is a `ValueError`, and any other item in the list is a `TypeError`.
    """

@overload
def get(refs: list[ObjectRef[_T]], timeout: float | None = None) -> list[_T]: ...
def wait(refs: list[_T], num_returns: int = 1, timeout: float | None = None) -> tuple[list[_T], list[_T]]:
    """Implements `treadle.wait`. An item that is not a ref stands for the ref that its `_ref_to_wait_on()` returns."""

def cancel(ref: ObjectRef[Any], force: bool, recursive: bool) -> None:
    """Cancels the task that makes the object. Raises `ValueError` if `force` is used on an actor's method."""

def is_in_memory(ref: ObjectRef[Any]) -> bool:
    """Whether this process has the object's value or error, so that reading it would wait for no node."""

def cancel_if_unstarted(ref: ObjectRef[Any]) -> None:
    """Cancels the task unless it has started. If it has, it runs to its end, but is not retried."""

def runs_on(ref: ObjectRef[Any]) -> bool:
    """Whether an unfinished task is known to have started before `cancel_if_unstarted` reached it."""

def is_ready(ref: ObjectRef[Any]) -> bool:
    """Whether the object is saved or has failed, as far as this process knows. No message is sent."""

def open_run(name: str) -> tuple[int, int]:
    """Makes this driver a run's latest life. Returns how many lives came before, and how many tasks those recorded."""

def hash_installed_code(folder: str, hash_file: Callable[[Any], str]) -> int:
    """Hashes the files in a `site-packages` folder. `hash_file` is given those that no `RECORD` can speak for."""

def adoption_of(ref: ObjectRef[Any]) -> tuple[bool, str] | None:
    """In the driver of a named run, whether the ref's task was adopted, and a sentence that explains that."""

def failure_of(ref: ObjectRef[Any]) -> Failure | None:
    """Returns why the object failed, or `None` if it is pending or saved. No message is sent."""

def size_with_contents(put: ObjectRef[Any]) -> tuple[int, list[ObjectRef[Any]]]:
    """Returns the size of a put and of the objects whose refs are inside it, with those that this process has yet to
    see ready, and so has not counted. No message is sent.
    """

def place_of(ref: ObjectRef[Any]) -> tuple[int, list[str]] | None:
    """Returns a saved object's size and the nodes that hold it, if this process knows them. No message is sent.

    The size of one of a task's several stored results is their mean.
    """

def phase_of(actor: ObjectRef[Any]) -> Literal["starting", "alive", "unavailable", "dead"] | None:
    """Returns `None` unless this process has created the actor."""

def nodes_of_own_actors() -> list[tuple[str, str]]:
    """Returns the id and the node of each running actor that this process has created."""

@final
class FreedObjects:
    """Finds the objects of one session that nothing refers to any more, and does not keep them alive."""

    def __new__(cls) -> FreedObjects: ...
    def watch(self, ref: ObjectRef[Any], token: int) -> None: ...
    def take(self) -> list[int]:
        """Looks at every watched object, and returns the tokens of those that were freed since the last call."""

def lineage_store_budget() -> int:
    """Returns how many bytes a process may keep in the stores only so that tasks can be run again."""

def group_by_record(refs: Iterable[ObjectRef[_T]]) -> list[tuple[ObjectRef[_T], int]]:
    """Groups refs that become ready together. Returns one ref from each group, with the size of the group."""

@final
class CompletionQueue:
    """Reports refs as they stop being pending. The cost for each ref does not grow with their number."""

    def __new__(cls) -> CompletionQueue: ...
    def watch(self, ref: ObjectRef[Any], token: int, *, needs_value: bool = True) -> None:
        """Queues `token`, an unsigned 64-bit number, once `ref` is no longer pending.

        The caller must keep `ref` alive until it has taken the token. Without `needs_value`, a result that an earlier
        life of the run has freed counts as ready, and is not made again.
        """

    def unwatch(self, ref: ObjectRef[Any], token: int) -> None:
        """Undoes `watch`. The token may still come, if `ref` is no longer pending."""

    def take(self, most: int, timeout: float | None = None) -> list[int]:
        """Blocks until there are tokens, and returns them. Returns an empty list if the time runs out.

        Raises the "disconnected" problem once the session has ended.
        """

@final
class LazyRefs:
    """The refs to all of a task's returns, which are made on demand."""

    def __len__(self) -> int: ...
    def __iter__(self) -> Iterator[Any]: ...
    def at(self, position: int) -> Any: ...
    def become_list(self) -> list[Any]:
        """Makes all the refs, once. From then on, that list is what the other methods and every iterator see."""

@final
class Streamed:
    """An argument that the task receives as an `InputStream` of the refs' values, or as `reader(that_stream)`."""

    def __new__(
        cls,
        refs: Iterable[ObjectRef[Any] | LazyRefs],
        reader: Callable[[InputStream], Any] | None = None,
        index: int = 0,
    ) -> Streamed: ...

@final
class InputStream:
    """The values of a `Streamed` argument. Only the extension makes one."""

    def __new__(cls, unread: object) -> InputStream: ...
    def __iter__(self) -> InputStream: ...
    def __next__(self) -> Any: ...
    def __aiter__(self) -> AsyncIterator[Any]: ...
    def __length_hint__(self) -> int:
        """Returns exactly how many values are left."""

    def would_block(self) -> bool: ...
    def wait(self) -> None:
        """Blocks until the next value can be taken without blocking."""

@final
class Stream:
    """The result of calling a streaming template. Dropping it drops the items that were not taken."""

    @property
    def completed(self) -> ObjectRef[None]:
        """The task's own ref, which is ready when the task has ended. Pass this ref to `cancel`."""

    def is_decided(self, item: ObjectRef[Any]) -> bool:
        """Whether this item has been yielded, or the task has ended without it."""

    def take(self, item: ObjectRef[Any]) -> bool:
        """Counts the upcoming item as read, and moves on. Returns false if another reader has taken this item."""

    def upcoming(self) -> ObjectRef[Any]:
        """Returns the next item's ref at once, even if it is pending. A ref past the end fails as "end_of_stream".

        If the task fails, the first item that it did not yield carries the failure, and the item after that is the end.
        """

# ---- Submitting

@final
class Function:
    """A function or a class, which `dumps` pickles at once.

    It needs no session, and can be used in many sessions unless it has captured refs.
    """

    def __new__(cls, target: object, dumps: Callable[[object], bytes]) -> Function: ...
    @property
    def captured(self) -> list[ObjectRef[Any]]: ...
    @property
    def digest(self) -> bytes: ...  # The digest has 8 bytes.

@final
class Template:
    """Holds everything that calls with the same function and options share. Make it once, and call it often."""

    def __new__(
        cls,
        kind: Literal["function", "actor", "method"],
        function_id: bytes,  # 16 bytes, under which workers cache the function. Each method has its own id.
        name: str,
        *,
        function: Function | None = None,  # Required for every kind but "method".
        num_returns: int | None = 1,  # None makes the task stream its results.
        resources: Mapping[str, float] | None = None,  # Includes "CPU" and "GPU". An actor holds them for life.
        spread: bool = False,
        node_id: str | None = None,  # The node to run on. A string that is not a node's id is a `ValueError`.
        soft: bool = False,
        retries: int = 0,  # For an actor, this counts restarts. -1 means no limit.
        idempotent: bool | None = ...,  # False by default. None leaves it to the job's TREADLE_IDEMPOTENT.
        max_calls: int = 0,
        timeout: float | None = None,
        second_copy: bool = True,
        may_be_passed: bool = False,  # Whether later calls may overtake a call whose input has yet to be made.
        concurrency: int = 1,  # For a method, how many calls of its group the actor runs at once.
        concurrency_group: int = 0,  # For a method, the position of its group in the list of `set_concurrency`.
        details: bytes = ...,  # The worker gets these bytes as `Task.details`.
        preload: bytes = ...,  # The request for the zygote from which the task's worker is forked.
        environment: bytes = ...,  # The worker gets this as `Task.environment`. A worker serves one environment.
        installs_packages: bool = False,  # Whether a node must have a worker install the environment's packages first.
        archives: Sequence[ObjectRef[bytes]] = ...,  # Each task keeps these alive for its environment.
        # A node must meet every (key, values, is_negated) of one of these lists. The most preferred list comes first.
        label_selector: Sequence[Sequence[tuple[str, Sequence[str], bool]]] = ...,
        check: Callable[[tuple[Any, ...], dict[str, Any]], object] | None = None,
        collects_items: bool = False,  # Whether the task yields items, and its one result lists their refs.
        # In the driver of a named run, the 16 bytes that describe a function and its options, and its `resume`.
        resume: tuple[bytes | None, bool | None] | None = None,
        bundle: tuple[str, int | None, bool] | None = None,  # The group, the index, and whether it captures children.
        may_be_captured: bool = False,
        # Is asked for the function's id and pickle anew after a driver has reloaded a module.
        pickled: Callable[[], tuple[bytes, Function]] | None = None,
    ) -> Template:
        """`check` must raise if a call's arguments do not fit the function.

        It is skipped for a call with no keywords that has as many arguments as the last such call that it accepted.
        """

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        """Submits a task.

        Returns `None` for no returns, a ref for one, a list for more, and a `Stream` if it streams.
        """

    def bind(self, actor: ObjectRef[Any], max_pending_calls: int | None = None) -> Template:
        """Returns a method's template for one actor, which it keeps alive. A method can be called only once bound."""

    def call_lazily(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> LazyRefs:
        """Submits a task that has a fixed number of returns, and makes none of their refs."""

    def create_actor(
        self,
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        name: str | None = None,
        description: bytes = ...,
        get_if_exists: bool = False,
    ) -> tuple[ObjectRef[Any], bytes | None]:
        """Creates an actor, and returns its ref and `None`. The actor ends when its last ref and call are gone.

        If `name` is taken, this creates nothing, and returns a ref to the actor that has it, and its description.
        With `get_if_exists`, it first waits for that actor's owner, even a paused one, to say that the actor lives.
        """

def create_group(
    bundles: Sequence[tuple[dict[str, float], Sequence[Sequence[tuple[str, Sequence[str], bool]]]]],
    strategy: str,
    name: str,
    preferred_node: str | None,
    domain_label: str | None,
) -> str:
    """Begins to place a group, and returns its id. The group can be found by its name only after `find_group`."""

def find_group(name: str, claimant: str | None = None) -> dict[str, Any] | None:
    """Describes the group that has this name. If there is none, `claimant` gets the name."""

def describe_groups(group: str | None = None) -> list[dict[str, Any]]: ...
def when_group_is_ready(group: str, value: object) -> ObjectRef[Any]: ...
def remove_group(group: str, handles: list[ObjectRef[Any]]) -> None:
    """Takes the refs of all the actors' handles that the program has."""

def current_group() -> tuple[str, bool] | None:
    """Returns the group of this worker's actor or task, and whether that captures its children."""

def find_actor(name: str) -> tuple[ObjectRef[Any], bytes] | None:
    """Returns a weak ref to this job's actor of that name, and the actor's description, if there is such an actor.

    A weak ref can be used like the ref that `create_actor` gave, but does not keep the actor alive.
    """

def actor_names() -> list[str]:
    """Returns the names of this job's living actors."""

def mark_actor(actor: ObjectRef[Any]) -> None: ...
def kill_actor(actor: ObjectRef[Any], restart: bool) -> None: ...

# ---- Partitioned tables

def hash_partitions(keys: object, count: int, seed: int) -> bytearray | tuple[int, str]:
    """Returns each row's partition as a `uint32`, or the position and the type of a column that cannot be hashed.

    `keys` has an `__arrow_c_stream__` of the key columns.
    """

def hash_rows(keys: object) -> bytearray | tuple[int, str]:
    """Like `hash_partitions`, but gives each row's whole hash as a `uint64`."""

@final
class RowOrder:
    """A stable order of rows by their partitions, each of which is a `uint32` below `count`."""

    def __new__(cls, partitions: Buffer, count: int) -> Self: ...
    def bounds(self) -> list[int]: ...
    def rows(self) -> bytearray:
        """Returns the numbers of the rows in that order, each as a `uint32`."""

    def apply(self, table: object) -> object:
        """Sorts a table whose chunks have been combined. It and the result each have an `__arrow_c_stream__`."""

@disjoint_base
class Partitioned:
    """A task that returns this has a result for each pair of adjacent bounds, which holds those rows of the table.

    A `note` is one more result, after those.
    """

    def __new__(cls, table: Any, bounds: Sequence[int], note: object = None) -> Self: ...
    def __len__(self) -> int: ...
    @property
    def table(self) -> Any: ...
    @property
    def bounds(self) -> list[int]: ...
    @property
    def note(self) -> Any: ...

@final
class Merged:
    """A whole argument, which the task is given as one table. A `LazyRefs` stands for its ref at `index`.

    With `as_runs`, the task is given a list of the values, in which consecutive tables of one schema may be merged.
    """

    def __new__(cls, refs: tuple[ObjectRef[Any] | LazyRefs, ...], index: int, as_runs: bool = False) -> Self: ...

@final
class TableBatches:
    """Merges the pieces of a stream, about 16 MiB at a time."""

    def __new__(cls, stream: InputStream) -> Self: ...
    def __iter__(self) -> Self: ...
    def __next__(self) -> Any: ...

# ---- Running tasks

def note_own_descriptor(descriptor: int) -> None:
    """Says that Treadle keeps this file open for writing until the process ends, so that it counts against no task."""

@final
class Task:
    """One attempt at a task, in a worker. End it exactly once, with `run`, `finish` or `fail`."""

    @property
    def id(self) -> str: ...
    @property
    def original_id(self) -> str:
        """The same as `id`, unless the driver is running a gone worker's task again as one of its own."""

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
    def folder(self) -> bytes: ...
    @property
    def environment(self) -> bytes: ...
    @property
    def modules(self) -> bytes: ...
    @property
    def streams(self) -> bool: ...
    @property
    def concurrency_group(self) -> int: ...
    @property
    def resources(self) -> dict[str, float]: ...
    @property
    def gpus(self) -> list[int]: ...
    @property
    def restarted(self) -> bool:
        """Whether a constructor's actor has run before, or a function is run again because its result was lost."""

    @property
    def cancelled(self) -> bool: ...
    def actor(self) -> ObjectRef[Any]:
        """Returns a weak ref to this constructor's actor. This works after the constructor has ended too."""

    def function(self) -> Any:
        """Returns the function or class, which is loaded once in a worker. Pass any error to `fail`."""

    def run(self, function: Callable[..., object]) -> None:
        """Runs the whole task on this thread: decodes the arguments, calls `function`, streams its items and finishes.

        If a function task is cancelled meanwhile, the call gets `KeyboardInterrupt`. A task that is already cancelled
        is not called. A constructor's result is ignored, so `function` must itself keep the new instance.
        """

    def arguments(self) -> tuple[tuple[Any, ...], dict[str, Any]]:
        """Decodes the arguments for a caller that does not use `run`.

        Call it only once, and pass any error to `fail`.
        """

    def reserve_item(
        self,
        task_limit: int | None,
        actor_limit: int | None,
        holds_up_started_calls: bool,
        block: bool,
        until_silence: bool = False,
    ) -> bool:
        """Takes room for this stream's next item, and returns whether there was room. With `block`, waits for room.

        The limits are on the items that have not been read: this task's, and those of all of this worker's tasks.
        With `until_silence`, the wait also ends when the stream's reader is given up on.
        Raises `KeyboardInterrupt` if the task is cancelled.
        """

    def keep_pace_with_node(self, block: bool) -> bool:
        """Returns whether the node has stored enough of this stream's items for it to go on. With `block`, waits.

        Raises `KeyboardInterrupt` if the task is cancelled.
        """

    def yield_item(self, value: object) -> None:
        """Sends the next item of a streaming task. Raises if the value cannot be encoded."""

    def finish(self, value: object) -> None:
        """Ends the task with `value`, which is split if the task has several returns.

        Drop the arguments first, so that the refs among them need not be registered with their owners.
        """

    def is_superseded(self) -> bool:
        """Asks a function's owner whether it has stopped waiting for this attempt. An owner that is silent has not."""

    def note_error_item(self, is_a_lack: bool) -> None:
        """Says that the last item will be an exception, so that the result waits for any other attempt in flight."""

    def fail_on_this_node(self, error: bytes) -> None:
        """Ends a task that this machine could not prepare for. The error counts only if no other node can run it."""

    @property
    def rerun_note(self) -> bytes:
        """What earlier attempts have added with `add_to_rerun_note`, as far as their results were accepted."""

    def note_unrepeatable(self) -> None:
        """Says that a rerun may pickle the same result differently, so that the result needs a second copy."""

    def add_to_rerun_note(self, more: bytes) -> None:
        """Leaves something for the task's later attempts, if the result or item that is being encoded is accepted."""

    def classes_of_function(self) -> dict[type, dict[str, Any]]:
        """Returns what `Hooks.take_class_copies` gave when this worker loaded the task's function."""

    def with_stored_cause(self, error: bytes, cause: ObjectRef[Any]) -> bytes:
        """Returns an encoded error that keeps `cause`, which this process has put, alive while it is wanted."""

    def wait_for_environment(self, error: bytes, interruption: bytes) -> None:
        """Ends an attempt whose shipped code is out of reach. The task runs when that is back, and needs no retry."""

    def fail(self, error: BaseException) -> None:
        """Ends the task with an error.

        If the task is `cancelled`, a `KeyboardInterrupt` or an `asyncio.CancelledError` counts as its cancellation.
        """

def hand_over() -> None:
    """Returns when no process needs this worker any more. Call it after `serve`. No Python code runs meanwhile."""

def serve(
    dispatch: Callable[[Task], Callable[..., object] | None],
    on_cancel: Callable[[str], object],
    install_packages: Callable[[bytes], bytes | None],
    run_hook: Callable[[], object],
) -> bool:
    """Runs a worker's main loop, on its main thread. When this returns, the worker should `disconnect` and exit.

    It returns whether the reason is that the job is ending.

    `dispatch` is called with a task, and may do one of three things:

    - It returns a callable. The task is `run` with that callable, and so are the following tasks that have equal
      options and the same GPUs, with no Python code in between. A method's callable is cached for good, and a
      function's until a different task is dispatched.
    - It returns `None`, having ended the task or handed it to another thread.
    - It raises, and the task fails with that error.

    `on_cancel` is called with the id of each task that is cancelled after it was handed to another thread.

    `install_packages` is called with an environment, before any task, if the node has started this worker to install
    that environment's packages. It returns `None`, or an error that is encoded as `encode_error` would encode it.
    """

def watch_mapped_files(copies: str) -> None:
    """Shows the node, ahead of each result, the files in this folder that were written through mappings."""

def run_exit_handlers(run: Callable[[], object]) -> None:
    """Makes the call. If it is slow, the job fails unless it returns."""

def report_lost_output(what: str) -> None:
    """Fails the job, for a file that this worker could not finish."""

def declare_last_debts() -> None:
    """Tells the driver what this worker's program has left at its end."""

def announce_hook() -> None:
    """Says that this worker's actor has a `__ray_shutdown__`."""

def report_failed_ending(what: str) -> None:
    """Tells the driver that a last call may be lost. `what` completes a sentence that begins with the actor's name."""

def serves_last_call() -> bool:
    """Whether the running task was started, directly or not, by a program that was ending."""

def keep_family() -> None:
    """Has the named actors of this worker's ending actor wait for their turns to end, even if their handles go."""

def exit_actor() -> None:
    """Ends this worker's actor for good, from any thread. `serve` returns once the running calls have ended."""

def zero_new_arrays(array_api: object) -> None:
    """Makes NumPy fill each array that it allocates in this process with zeros. The argument is its `_ARRAY_API`."""

def set_concurrency(limits: Sequence[int]) -> None:
    """Sets, for each concurrency group, how many tasks `serve` may have dispatched that have not ended.

    The default is one group with a limit of one.
    """

def own_task() -> Task | None: ...
def current_task() -> Task | None:
    """Returns the task that this thread is running, or else its coroutine's task, or else the main thread's task."""

def ancestry() -> list[tuple[str, bytes, bytes, bool, bool]]:
    """Returns the attempts that this thread works for, outermost first.

    Each is its task, its owner, itself, whether it is a function that may be retried after an exception, and whether
    it is an actor's call or constructor.
    """

def bystanders() -> list[tuple[str, bytes, bytes, bool, bool]]:
    """Returns the attempts that this thread may work for: the calls that were running beside code of no call's."""

def fail_call(task: str, error: BaseException) -> bool:
    """Has a call end with this error, whatever it returns. Returns false unless the call is running here."""

def this_process() -> bytes:
    """Returns the name of this process for `ask_about_attempts`."""

def ask_about_attempts(process: bytes, attempts: Sequence[bytes]) -> tuple[str, list[tuple[str, str]]]:
    """Waits to learn whether a process is "alive", "dead" or "silent", which means that it has been given up on.

    If it is alive, this also returns the `Fate` of each of these attempts at its tasks, and that task's `Prospect`.
    """

def check_before_tasks(check: Callable[[], object] | None) -> None:
    """Has this worker call `check` just before each task's own code, until it is given another or `None`."""

def note_code_change() -> None:
    """Has each template call `Hooks.describe_code` again before it next submits."""

def watch_class(kind: type) -> None:
    """Counts it as such a change if any member of the class is from now on assigned or deleted."""

def take_changed_classes() -> list[type]: ...
def unwatch_classes() -> None: ...
def prepare_each_task() -> None: ...
def call_for_no_task(submit: Callable[[], Any]) -> Any:
    """Calls `submit`. What that submits is no task's child, and so is not cancelled with one."""

@final
class Submitter:
    """The task on whose behalf this thread submits. What any thread submits inside `with` is a child of that task."""

    def __new__(cls) -> Submitter: ...
    def __enter__(self) -> None: ...
    def __exit__(self, kind: object, error: object, traceback: object, /) -> None: ...

# ---- What tasks print

def relay_output(descriptors: tuple[int, int, int], label: str) -> None:
    """Starts relaying a worker's output. Call it only once.

    It takes over three descriptors: the reading ends of the standard output and error pipes, and the node's log.
    """

def label_output(label: str) -> None:
    """Sets the label of the lines that are printed from now on."""

def print_at_driver(label: str, line: str) -> None:
    """Sends a line to the driver's standard error, whatever `log_to_driver` says. A forked child sends nothing."""

def flush_c_streams() -> None:
    """Writes out what C code has buffered in its open files."""

def run_c_exit_handlers() -> None:
    """Does what C's `exit` does first, such as running C++'s static destructors. Use no extension afterwards."""

def open_outputs() -> list[int]:
    """Lists the descriptors of the named files that a worker's program has open for writing."""

def library_that_frees(kind: type) -> Path | None:
    """Names the library with the class's own destructor, unless that is the interpreter or Treadle."""

def drain_output() -> None:
    """Returns once what has been printed so far has been passed on. The end of a task does this by itself."""

@final
class PrintedLinesReceiver:
    """Receives, in a driver, the lines that its workers print."""

    def __new__(cls) -> PrintedLinesReceiver: ...
    def take(self) -> list[tuple[str, bool, list[str], int]]:
        """Blocks until there are lines, and returns an empty list once the session has ended.

        Each entry has a label, whether the lines are from standard error, the lines, and how many more were left out.
        This call cannot be interrupted, so give it a thread of its own.
        """

# ---- Other users of this machine

def unpacked_time(path_in_copy: str, size: int) -> int:
    """Returns the time to give a file as it is unpacked, by which `clear_copy` knows it."""

def copy_within(enclosure: str) -> str:
    """Returns where a copy of a job's folder belongs. The enclosure catches what the job writes beside the copy."""

def seal_copy(enclosure: str) -> None:
    """Notes the contents of a copy that is complete, for `clear_copy`."""

def discard_files_of(enclosure: str) -> None:
    """Lets whoever clears this enclosure delete what the job has written in it."""

def has_files_to_keep(enclosure: str) -> bool: ...
def clear_copy(enclosure: str, job: str) -> tuple[str, str | None] | None:
    """Removes an enclosure. If the job wrote in it, returns where that is kept, and a file unless it is all links."""

def weak_spot(path: str, job_user: str | None, *, trust_owners: bool = False) -> str | None:
    """Returns the first place on the way to `path` through which an untrusted user could change what is there.

    Root, this process's user and `job_user` are trusted. With `trust_owners`, so are the owners and groups of the
    places on the way, except where anyone could have been first to make them.
    """

def this_user() -> str | None:
    """Describes this process's user, for `weak_spot` on another machine."""

def path_identity(path: str) -> str | None:
    """Returns a text that is equal in two processes if `path` leads both to the very same file or folder."""

# ---- Looking at the cluster

def membership() -> list[MemberState]:
    """Returns every node that this process's node has heard of."""

def check_label(key: str, value: str) -> None:
    """Raises `ValueError` unless a node could have this label."""

def reports() -> list[NodeReport]:
    """Returns a report from each node that answers."""

def explain(ref: ObjectRef[Any]) -> list[ExplanationStep]:
    """Returns the chain of causes that keeps `ref` pending, up to 100,000 steps."""

def history(node_id: str, before: int) -> tuple[list[tuple[str, int, int, int, bool]], int] | None:
    """Returns one page of this job's finished attempts on a node, or `None` if the node does not answer.

    The page has the latest of the first `before` attempts that ended there, and the number that ended earlier still.
    Each attempt is a name, a worker's number, the microseconds since it ended, the microseconds that it took, and
    whether it failed.
    """

def listing(node_id: str, of_actors: bool) -> tuple[list[Listed], bool] | None:
    """Returns this job's unfinished attempts or its actors on a node, and whether those are all of them.

    Returns `None` if the node does not answer.
    """

def record_metric(
    kind: Literal["counter", "gauge", "histogram"],
    name: str,
    description: str,
    tags: Sequence[tuple[str, str]],
    value: float,
    bounds: Sequence[float],
) -> None:
    """Sends a change to this process's node. The caller sorts the tags. With no session it does nothing."""

def census() -> dict[str, int]:
    """Returns the sizes of this owner's tables and its counters, after applying the drops of refs so far."""
