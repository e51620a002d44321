"""`init` and `shutdown`, which start and end this process's job.

`init` connects to a cluster, or starts an embedded node if there is none. `shutdown` also runs when the process exits,
so that an embedded node and its files never outlive the driver.
"""

from __future__ import annotations

import atexit
import contextlib
import os
import pickle
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import TYPE_CHECKING, Any, Protocol

from treadle import _native, _options, _resuming
from treadle._options import checks
from treadle._options.labels import check_node_labels
from treadle._runtime_env import drift, submitted_env, task_folder, variables
from treadle._runtime_env.job_setup import JobSetup
from treadle._runtime_env.task_environment import PackedRuntimeEnv
from treadle._serialization.definitions import class_changes
from treadle._session import job_ending
from treadle.exceptions import ClusterUnreachableError, OutputCutShortError, RayError, RaySystemError, UnsupportedError
from treadle.job_config import JobConfig

if TYPE_CHECKING:
    from treadle._daemon import Node
    from treadle._session.worker_output import OutputPrinter

# This is `_daemon.PROGRAM`. That module is slow to import, and cannot be imported while the interpreter is ending.
_PROGRAM = os.path.join(os.path.dirname(os.path.abspath(_native.__file__)), "bin", "treadle")
# These keywords configure Ray's Python logger. Treadle has none, so it accepts and ignores them.
_LOGGING = {"configure_logging", "logging_format", "logging_level"}
_WIND_DOWN_SECONDS = 25
_READ_SECONDS = 2
_STATUS_OF_LOST_WORK = 75
_UNSUPPORTED = {
    "_node_ip_address",
    "_system_config",
    "_temp_dir",
    "dashboard_host",
    "dashboard_port",
    "include_dashboard",
    "local_mode",
    "logging_config",
    "object_spilling_directory",
}


class SessionCache(Protocol):
    """An object that caches something which is valid for only one session. See `reset_at_shutdown`."""

    def _end_session(self) -> None: ...


class _Driver:
    """The state of this process as a driver. A forked child starts with none."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self.embedded: Node | None = None
        self.output_printer: OutputPrinter | None = None
        self.exiting = False
        self.failure_at_exit: str | None = None
        self.awaited: set[_native.ObjectRef[Any]] = set()
        self.readers: set[object] = set()
        # Whether the thread that holds the lock is in the middle of starting or ending a job.
        self.is_changing = False

    @contextlib.contextmanager
    def changing(self) -> Iterator[None]:
        was_changing = self.is_changing
        try:
            self.is_changing = True
            yield
        finally:
            self.is_changing = was_changing


_driver = _Driver()
# Whether the jobs that this process starts are to import Treadle as Ray.
_as_ray = False
# The package sets this. `ray` stands for the whole public API, so what installs it lies above this module.
load_ray_installer: Callable[[], Callable[[], None]] | None = None
# These are called in the driver whenever it has started a job.
after_init: list[Callable[[], object]] = []
_caches: weakref.WeakSet[SessionCache] = weakref.WeakSet()


class Context:
    """What `init` returns. Leaving a `with` block on it calls `shutdown`."""

    dashboard_url = None

    def __init__(self) -> None:
        identity = _native.identity()
        self.address_info = {"address": identity["address"], "node_id": identity["node_id"]}

    def __getitem__(self, key: str) -> str:
        return self.address_info[key]

    def __enter__(self) -> Context:
        return self

    def __exit__(self, *_exception: object) -> None:
        shutdown()

    def disconnect(self) -> None:
        shutdown()

    def __repr__(self) -> str:
        return f"Context({self.address_info})"


def init(
    address: str | None = None,
    *,
    num_cpus: float | None = None,
    num_gpus: float | None = None,
    resources: Mapping[str, float] | None = None,
    labels: Mapping[str, str] | None = None,
    object_store_memory: float | None = None,
    namespace: str | None = None,
    runtime_env: Mapping[str, Any] | None = None,
    job_config: JobConfig | None = None,
    key_file: str | os.PathLike[str] | None = None,
    priority: float | None = None,
    patience: float | None = None,
    resume: str | None = None,
    resume_tasks: Iterable[str] = (),
    log_to_driver: bool = True,
    ignore_reinit_error: bool = False,
    _memory: float | None = None,
    **ray_keywords: object,
) -> Context:
    """Makes this process the driver of a new job. The first call that needs a cluster does so by itself.

    `address` is any node's, or "auto" for `$TREADLE_ADDRESS` or else a cluster on this machine, or "local" for a new
    node that ends with this process. The default is "auto", or a new node if there is no such cluster. `num_cpus`,
    `num_gpus`, `resources`, `object_store_memory` and `_memory` size a new node. `_memory` is the number of bytes that
    the node's workers may use together. `labels` are the new node's labels.

    `runtime_env` may have `working_dir` (a folder or a zip archive, which becomes each worker's current folder),
    `py_modules` (packages, modules, their paths, or wheels), `excludes` (gitignore patterns), `env_vars`, and `pip`
    or `uv` (a list of packages to install, or a requirements file).
    What tasks print goes to their node's log and, if `log_to_driver`, here as well.

    Users get equal shares of a busy cluster. `priority`, from 0.01 to 100, is this job's weight within its user's
    share. The default is `$TREADLE_PRIORITY`, or else 1.

    With `patience`, the job's waiters sit out an error that is not final for that many seconds before they raise it.
    The default is `$TREADLE_PATIENCE`, or else 0.

    `resume`, or `$TREADLE_RESUME`, names a run. If its driver fails and the script is started again under that name,
    it adopts the stored results of its marked tasks. Those say `resume=True`, or `resume_tasks` or
    `$TREADLE_RESUME_TASKS` names their functions. Read docs/resume.md for what a mark vouches for.
    """
    _check_ray_keywords(ray_keywords)
    run = _resuming.checked_run(resume, resume_tasks)
    settings = _numbers_as_text(priority=priority, patience=patience)
    size = _checked_size(num_cpus, num_gpus, resources, object_store_memory, _memory)
    if labels is not None:
        check_node_labels(labels)
        size["labels"] = labels
    job_config = job_config or JobConfig()
    if not isinstance(job_config, JobConfig):
        raise TypeError(f"job_config must be a JobConfig, not {type(job_config).__name__}.")
    namespace = job_config.ray_namespace if namespace is None else namespace
    _options.checked("actor", {"namespace": namespace})
    runtime_env = runtime_env or job_config.runtime_env
    checks.runtime_env("runtime_env", runtime_env)
    runtime_env = submitted_env.laid_under(runtime_env)
    if not isinstance(address, str | None):
        raise TypeError(f"The address must be a str such as 'host:port', 'auto' or 'local', not {address!r}.")
    with _driver.lock:
        if _driver.is_changing:
            raise RaySystemError(
                "There is no job to use yet, because a finalizer or a signal handler has interrupted init() or "
                "shutdown(). Try again once that has returned."
            )
        with _driver.changing():
            if is_new := not _native.is_connected():
                packed = PackedRuntimeEnv.of(runtime_env)
                search_first = list(job_config.code_search_path)
                entries = variables.merged(submitted_env.inherited_variables(), packed.env_vars)
                setup = JobSetup.of_this_process(entries, namespace, bool(log_to_driver), _as_ray, search_first)
                setup = setup._replace(
                    is_submitted="TREADLE_SUBMISSION" in os.environ,
                    discards_files=os.environ.get(submitted_env.DISCARDS_FILES) == "1",
                    submitted_folder=submitted_env.commands_folder(runtime_env),
                )
                key_path = None if key_file is None else os.fspath(key_file)
                _connect(chosen_address(address), key_path, size, setup, settings)
                _begin_job(setup, packed, run)
            elif not ignore_reinit_error:
                raise RuntimeError("init() was called twice. Call shutdown() first, or pass ignore_reinit_error=True.")
        for hook in after_init if is_new else ():
            hook()
        return Context()


# This lets libraries that import Ray run on Treadle. It is off by default because it
# hides the real Ray from the whole process. Turn it on for Ray's own libraries, Modin or Daft.
# See journal/rays-libraries.md.
def install_as_ray() -> None:
    """Makes `import ray` give Treadle, here and in every worker, so that libraries written for Ray run unchanged.

    Call it before `init`, and before anything imports Ray. It lasts for as long as this process does.
    """
    global _as_ray
    assert load_ray_installer is not None
    install = load_ray_installer()
    with _driver.lock:
        if _native.is_connected() and not _native.identity()["is_worker"] and not _as_ray:
            raise RuntimeError("Call install_as_ray() before init(), which tells the workers about it.")
        install()
        _as_ray = True


def _begin_job(setup: JobSetup, packed: PackedRuntimeEnv, run: _resuming.Run | None) -> None:
    from treadle._session.worker_output import OutputPrinter

    try:
        # This also fetches the membership. Until it has that, a driver whose node dies knows of no other node.
        nodes = _native.membership()
        if not any(node["is_running"] for node in nodes):
            raise ClusterUnreachableError(
                "The node stopped answering as this driver connected to it. Try another node."
            )
        setup.check_nodes(nodes)
        task_folder.note_start(None)
        archives: dict[str, _native.ObjectRef[bytes]] = {}
        _native.set_job_setup(packed.laid_over(setup.with_hash_seed_of(nodes), archives, is_for_job=True).encode())
        pickle.dumps(archives)  # A ref that is pickled with plain `pickle` keeps its object until the job ends.
        _driver.output_printer = OutputPrinter(setup.log_to_driver)
        if run is not None:
            _resuming.begin_life(run, is_embedded=_driver.embedded is not None)
        drift.note_start()
        if _driver.embedded is None:
            job_ending.call_before_immediate_exit(_report_exit_status)
    except BaseException:
        shutdown()
        raise


def _check_ray_keywords(keywords: Mapping[str, object]) -> None:
    if unknown := keywords.keys() - _LOGGING - _UNSUPPORTED:
        raise RuntimeError(f"Unknown keyword argument(s) for init(): {', '.join(sorted(unknown))}")
    for name, value in keywords.items():
        if value and name in _UNSUPPORTED:
            raise UnsupportedError(f"Treadle does not support init({name}=...). Leave it out.")


def _numbers_as_text(**numbers: float | None) -> dict[str, str]:
    """The extension checks their ranges, as it does for the variables that stand for them."""
    for name, number in numbers.items():
        if isinstance(number, bool) or not isinstance(number, int | float | None):
            raise TypeError(f"{name} must be a number, not {number!r}.")
    return {name: str(number) for name, number in numbers.items() if number is not None}


def _checked_size(
    cpus: float | None,
    gpus: float | None,
    resources: Mapping[str, float] | None,
    store_bytes: float | None,
    memory: float | None,
) -> dict[str, Any]:
    size = _options.checked("task", {"num_cpus": cpus, "num_gpus": gpus, "resources": resources, "memory": memory})
    if store_bytes is not None:
        checks.amount("object_store_memory", store_bytes)
        size["object_store_memory"] = int(store_bytes)
    return _options.merged({}, size)


def chosen_address(given: str | None) -> str | None:
    """`$TREADLE_ADDRESS` decides what "auto" means too, which keeps a submitted job on its own cluster."""
    return (given if given != "auto" else None) or os.environ.get("TREADLE_ADDRESS") or given or None


def _connect(
    address: str | None, key_file: str | None, size: dict[str, Any], setup: JobSetup, settings: dict[str, str]
) -> None:
    if address == "local" or (address is None and size):
        _start_embedded_node(size, setup, settings)
    elif size:
        raise ValueError(f"{', '.join(size)} cannot be given when connecting to an existing cluster, at {address!r}.")
    elif address is not None:
        _native.connect_driver(address, key_file, setup.encode(), settings)
    elif not _join_local_cluster(key_file, setup.encode(), settings):
        _start_embedded_node(size, setup, settings)


def _join_local_cluster(key_file: str | None, setup: bytes, settings: dict[str, str]) -> bool:
    try:
        _native.connect_driver("auto", key_file, setup, settings)
    except ClusterUnreachableError:
        if _native.has_local_cluster():
            raise
        return False
    return True


def _start_embedded_node(size: dict[str, Any], setup: JobSetup, settings: dict[str, str]) -> None:
    """Starts a node and connects to it. The node and its files go away at `shutdown`, or when this process ends."""
    from treadle import _daemon

    node = _daemon.Node("driver", setup.start_up_variables(), **_daemon.capacity(**size))
    try:
        _native.connect_driver(node.address, None, setup.encode(), settings)
    except BaseException:
        node.stop()
        raise
    _driver.embedded = node


def ensure_connected() -> None:
    if not _native.is_connected():
        ensure_job()


def ensure_job() -> None:
    if _driver.exiting:
        raise RaySystemError("This process is exiting, and has already left its cluster.")
    init(ignore_reinit_error=True)


def is_initialized() -> bool:
    return _native.is_connected()


def shutdown(*, wait_for_processes: bool = False) -> None:
    """Ends this job, with its tasks, actors and objects, and stops the node that `init` started, if there is one.

    `init` may be called again afterwards. Inside a task or an actor, this does nothing. It always waits for the
    node that it stops, whatever `wait_for_processes` says. It first waits for the actors that have just ended
    to finish their files, until 25 s pass in which no further one begins to end, and for what tasks have left running.
    It raises `OutputCutShortError` if a file that a task had kept open, or a dropped actor's, could not be finished.
    """
    with _driver.lock, _driver.changing():
        if _native.is_connected() and _native.identity()["is_worker"]:
            return
        try:
            _await_reads()
            if awaited := [*_driver.awaited.copy()]:
                with contextlib.suppress(RayError):  # An actor that is out of reach is passed over.
                    _native.wait(awaited, len(awaited), _WIND_DOWN_SECONDS)
            failure, lost_output = _native.await_endings()
            if failure and not job_ending.fail_if_submitted(failure.splitlines()[0]):
                _fail_for(lost_output)
        finally:
            _end_job()


def _fail_for(lost_output: str | None) -> None:
    """A program that is failing already keeps its own error."""
    is_exiting = _driver.exiting or job_ending.is_in_exit_handler()
    if lost_output is not None and not any(job_ending.describe(is_exiting)):
        if not is_exiting:
            raise OutputCutShortError(lost_output)
        from treadle import _libc

        _driver.failure_at_exit = lost_output
        _libc.exit_in_the_end_with(_STATUS_OF_LOST_WORK)


def await_at_shutdown(ref: _native.ObjectRef[Any]) -> Callable[[], None]:
    """Has `shutdown` wait for a call in which an actor has begun to wind down. Returns a function that undoes this."""
    _driver.awaited.add(ref)
    return partial(_driver.awaited.discard, ref)


def note_read_begun(reader: object) -> None:
    """Has `shutdown` give `reader` a moment to read a value that is ready, on another thread."""
    _driver.readers.add(reader)


def note_read_over(reader: object) -> None:
    _driver.readers.discard(reader)


def _await_reads() -> None:
    """A value's node may be silent, so this waits only while reads keep ending."""
    left, progress_at = _driver.readers.copy(), time.monotonic()
    while left and time.monotonic() - progress_at < _READ_SECONDS:
        time.sleep(0.005)
        if not left <= _driver.readers:
            left, progress_at = left & _driver.readers, time.monotonic()


def _end_job() -> None:
    is_exiting = _driver.exiting or job_ending.is_in_exit_handler()
    error, exit_status = job_ending.describe(is_exiting)
    if _driver.failure_at_exit is not None:
        error, exit_status = _driver.failure_at_exit, _STATUS_OF_LOST_WORK
    _native.disconnect(error, exit_status, is_exiting, _program_for_last_report())
    _reset_caches()
    output_printer, _driver.output_printer = _driver.output_printer, None
    if output_printer is not None:
        output_printer.finish()
    node, _driver.embedded = _driver.embedded, None
    if node is not None:
        node.stop()


def reset_at_shutdown(cache: SessionCache) -> None:
    _caches.add(cache)


def _reset_caches() -> None:
    _resuming.end_life()
    class_changes.forget_all()
    while _caches:
        _caches.pop()._end_session()


@atexit.register
def _leave_at_exit() -> None:
    _driver.exiting = True
    shutdown()


def _report_exit_status(status: int) -> None:
    _native.report_exit_status(status, _program_for_last_report())


def _program_for_last_report() -> str | None:
    """An embedded node keeps no history, so it need not confirm how the job has ended."""
    return _PROGRAM if _driver.embedded is None else None


def _forget_parent() -> None:
    global _driver
    _driver = _Driver()
    _reset_caches()


os.register_at_fork(after_in_child=_forget_parent)
