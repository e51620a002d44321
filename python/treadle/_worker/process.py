"""A worker process, which applies its job's settings, and then either runs functions or hosts one actor."""

from __future__ import annotations

import contextlib
import os
import sys
from collections.abc import Callable
from typing import TYPE_CHECKING, NoReturn

from treadle import _native
from treadle._modules import children, pinning
from treadle._runtime_env import drift, task_environment, task_folder
from treadle._runtime_env.code_cache import CodeCache
from treadle._runtime_env.job_setup import JobSetup
from treadle._serialization.definitions import class_updates
from treadle._serialization.values import errors
from treadle._session import current
from treadle._session.lifecycle import install_as_ray
from treadle._submission.templates import ActorDetails, details_of
from treadle._worker import generators, waking, zeroed_arrays
from treadle._worker.actor_host import ActorHost, ThreadedHost
from treadle._worker.lacks import FAULTS_OF_A_MACHINE, is_a_lack, is_a_taken_name, may_be_a_reruns_lack
from treadle._worker.wind_down import wind_down
from treadle._worker.writers import note_start

if TYPE_CHECKING:
    from treadle._native import Task

_LONGEST_LABEL = 100
_SETUP_NAME = "runtime_env"
# Arrow and the BLAS libraries size their thread pools by the first of these. Polars reads only its own.
_THREAD_COUNTS = ("OMP_NUM_THREADS", "POLARS_MAX_THREADS")


class _ResourceVariables:
    """Tells native libraries, through the environment, which GPUs and how many cores the running task holds."""

    def __init__(self, setup: JobSetup, node_gpus: str) -> None:
        # If the job sets CUDA_VISIBLE_DEVICES itself, the tasks that ask for no GPU keep the job's value.
        self._gpus_by_default = os.environ["CUDA_VISIBLE_DEVICES"] if "CUDA_VISIBLE_DEVICES" in setup.env_vars else ""
        self._node_gpus = [name.strip() for name in node_gpus.split(",")] if node_gpus else []
        self._thread_counts = [name for name in _THREAD_COUNTS if name not in os.environ]
        self._last_set: tuple[list[int], int] | None = None

    def set_for(self, task: Task) -> None:
        gpus, threads = task.gpus, max(1, int(task.resources.get("CPU", 0)))
        if (gpus, threads) == self._last_set:
            return
        self._last_set = gpus, threads
        current.gpu_ids = [self._name_of(gpu) for gpu in gpus]
        os.environ["CUDA_VISIBLE_DEVICES"] = ",".join(map(str, current.gpu_ids)) or self._gpus_by_default
        os.environ.update(dict.fromkeys(self._thread_counts, str(threads)))

    def _name_of(self, gpu: int) -> int | str:
        """A node that was told of more GPUs than its list has gives the rest numbers that are not in the list."""
        if gpu < (listed := len(self._node_gpus)):
            return self._node_gpus[gpu]
        return [each for each in range(listed, listed + gpu + 1) if str(each) not in self._node_gpus][gpu - listed]


class _Worker:
    def __init__(self, code_cache: CodeCache, output: tuple[int, int, int]) -> None:
        self._code_cache = code_cache
        self._unrelayed: tuple[int, int, int] | None = output
        self._label = f"pid={os.getpid()}, node={_native.identity()['address']}"
        self._node_gpus = os.environ.get("CUDA_VISIBLE_DEVICES", "")  # A job's variables may replace this one.
        self._resource_variables: _ResourceVariables | None = None
        self._host: ActorHost | None = None

    def dispatch(self, task: Task) -> Callable[..., object] | None:
        if self._host is not None:
            try:
                pinning.follow(task, is_concurrent=self._host.has_threads)
                return self._host.dispatch(task)
            except BaseException:
                class_updates.end_call(task)
                raise
        self._label_output(task.name)
        try:
            resource_variables = self._resource_variables or self._set_up(task.environment)
        except Exception as error:
            if (interruption := errors.interruption_behind(error)) is not None:
                task.wait_for_environment(errors.encode(task.name, error), interruption)
            elif _is_fault_of_this_machine(error):
                task.fail_on_this_node(errors.encode(task.name, error))
            else:
                raise
            return None
        # This must come before the function is unpickled, which imports the libraries that read these settings.
        resource_variables.set_for(task)
        task_folder.enter(task.folder)
        pinning.follow(task)
        with class_updates.loading_function():
            target: Callable[..., object] = task.function()
        task_folder.enter(task.folder)  # A module may change the folder as it is imported.
        if task.kind == "function":
            return generators.adapted(target, details_of(task))
        details: ActorDetails = details_of(task)
        current.actor = current.Actor(
            task,
            task.id,
            details.name,
            details.interface,
            task.resources,
            task.restarted,
            f"{target.__module__}.{target.__name__}",
            details.is_async,
        )
        self._host = _host_for(details, target)
        _native.set_concurrency(details.concurrency)
        if hasattr(target, "__ray_shutdown__"):
            _native.announce_hook()
        return self._host.construct

    def install_packages(self, environment: bytes) -> bytes | None:
        """Sets this worker up before it has a task. Returns the error with which the waiting tasks fail, if any."""
        self._label_output(_SETUP_NAME)
        try:
            self._set_up(environment)
        except Exception as error:
            # Neither a transient loss of shipped code nor this machine's fault is an outcome. Each task meets the error
            # for itself, and then waits or moves.
            if errors.interruption_behind(error) is None and not _is_fault_of_this_machine(error):
                return errors.encode(_SETUP_NAME, error.with_traceback(None))
        return None

    def _set_up(self, environment: bytes) -> _ResourceVariables:
        task_environment.adopt(environment)
        setup = task_environment.setup_of_this_process()
        pinning.start(setup, setup.apply(self._code_cache), self._code_cache.notes_of_this_job())
        drift.note_start()
        task_folder.note_start(self._code_cache)
        if setup.is_submitted and setup.code_packages:
            _native.watch_mapped_files(os.path.realpath(self._code_cache.path))
        if setup.as_ray:
            install_as_ray()
        self._resource_variables = _ResourceVariables(setup, self._node_gpus)
        return self._resource_variables

    def _label_output(self, task_name: str) -> None:
        name = task_name.removesuffix(".__init__")[:_LONGEST_LABEL]
        label = f"{name if name.isprintable() else ascii(name)} {self._label}"
        if self._unrelayed is None:
            _native.label_output(label)
        else:
            output, self._unrelayed = self._unrelayed, None
            _native.relay_output(output, label)

    def cancel(self, task_id: str) -> None:
        if self._host is not None:
            self._host.cancel(task_id)

    def run_hook(self) -> None:
        if self._host is not None:
            self._host.run_hook()

    def close(self) -> None:
        if self._host is not None:
            self._host.close()


def _is_fault_of_this_machine(error: Exception) -> bool:
    """Goes by the error's text, because an installer that runs in another process gives nothing else."""
    return any(os.strerror(number) in str(error) for number in FAULTS_OF_A_MACHINE)


def _host_for(details: ActorDetails, cls: Callable[..., object]) -> ActorHost:
    if details.is_async:
        from treadle._worker.async_actor_host import AsyncHost

        return AsyncHost(cls, len(details.concurrency))
    return ActorHost(cls) if details.concurrency == (1,) else ThreadedHost(cls, details.concurrency)


def encode_error(task: Task, error: BaseException) -> tuple[bytes, bool, bytes | None, bool, bool] | None:
    """Implements `Hooks.encode_error`."""
    if _ends_actor(task, error):
        current.actor_is_exiting = True
        return None
    if isinstance(error, SystemExit):
        _crash(error)
    retry = task.kind != "actor" and isinstance(error, details_of(task).retried)
    retry = retry or may_be_a_reruns_lack(task, error)
    encoded = errors.encode(task.name, error, task)
    return encoded, retry, errors.interruption_behind(error), is_a_lack(error), is_a_taken_name(error)


def _ends_actor(task: Task, error: BaseException) -> bool:
    if isinstance(error, BaseExceptionGroup):
        return error.subgroup(current.ActorExit) is not None
    if isinstance(error, SystemExit):
        return task.kind != "function" and error.code == 0
    return isinstance(error, current.ActorExit)


def _crash(request: SystemExit) -> NoReturn:
    """Ends the process for a `sys.exit` on any thread. The node treats that like any other crash of a worker."""
    if not isinstance(request.code, int | None):
        print(request.code, file=sys.stderr)
    _flush_output()
    _native.flush()
    os._exit(request.code if isinstance(request.code, int) else int(request.code is not None))


def _flush_output() -> None:
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(OSError, ValueError):  # The pipe has no reader, or a task has closed the stream.
            stream.flush()
    _native.drain_output()


def main(
    socket: str, key_file: str, node_id: str, number: int, code_cache: CodeCache, output: tuple[int, int, int]
) -> None:
    """Runs a worker in a new child of the zygote. Python has already reseeded `random`, as it does after any fork."""
    zeroed_arrays.install()
    _native.connect_worker(socket, key_file, node_id, number)
    worker = _Worker(code_cache, output)
    waking.hold_functions_that_wake()
    children.serve()
    note_start()
    try:
        is_job_ending = _native.serve(worker.dispatch, worker.cancel, worker.install_packages, worker.run_hook)
        wind_down(None if is_job_ending and current.actor is not None else worker.close)
    finally:
        _flush_output()
    _native.hand_over()
    _native.disconnect()
