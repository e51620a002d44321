"""Workloads that check where and how a task runs: its environment, its node, and the processes that it starts."""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

import psutil

import treadle
from check import client, recorder, remotes
from check.workloads import STOPPING, revisit
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

_VARIABLE = "CHECK_WHOM"
_WAIT_S = 5
# A child ends by itself after this long, so that a run which fails leaves nothing behind.
_CHILD_S = 180


def environments(name: str, _rng: Random) -> None:
    """Runs a task with a variable that its child must inherit, beside a task that must not see it."""
    whom = name.partition("/")[0]
    tasks = [remotes.spawn(_read_variable, f"{name}/set", whom, 1, runtime_env={"env_vars": {_VARIABLE: whom}})]
    client.get([*tasks, remotes.spawn(_read_variable, f"{name}/unset", None, 0)])
    STOPPING.wait(2)


def _read_variable(name: str, expected: str | None, depth: int) -> None:
    client.compare("a task's environment", name, expected, os.environ.get(_VARIABLE))
    if depth:
        client.get([remotes.spawn(_read_variable, name, expected, depth - 1)])


def placement(name: str, rng: Random) -> None:
    """Sends tasks to one host in every way. They may wait for it without limit, but must run nowhere else."""
    try:
        node = rng.choice([each for each in treadle.nodes() if each["Alive"]])
    except (ConnectionError, IndexError):
        return
    host, affinity = client.host_of(node), NodeAffinitySchedulingStrategy(node["NodeID"], soft=False)
    ways: list[dict[str, Any]] = [client.pinned(host), {"label_selector": {"host": host}}]
    ways.append({"scheduling_strategy": affinity})
    tasks = [_report_host.options(**way).remote(name, host) for way in ways]
    with contextlib.suppress(treadle.exceptions.ObjectLostError):
        treadle.wait(tasks, num_returns=len(tasks), timeout=_WAIT_S)
    for task in tasks:
        treadle.cancel(task)


@treadle.remote
def _report_host(name: str, expected: str) -> None:
    client.compare("the host of a task that asked for one", name, expected, recorder.host())


@treadle.remote(num_cpus=0, scheduling_strategy="SPREAD")
class _Parent:
    def start_child(self) -> tuple[int, int]:
        return os.getpid(), subprocess.Popen(["sleep", str(_CHILD_S)]).pid


def children(name: str, rng: Random) -> None:
    """Has actors start processes, which must end with their workers. It needs all hosts to share their process ids."""

    def start(turn: int) -> Callable[[], None]:
        parent = _Parent.remote()  # type: ignore[attr-defined]
        try:
            worker, child = map(psutil.Process, treadle.get(parent.start_child.remote(), timeout=_WAIT_S))
        except (treadle.exceptions.RayError, psutil.NoSuchProcess):
            return lambda: None
        STOPPING.wait(4)
        if rng.random() < 0.5:
            treadle.kill(parent)
        return partial(_look_for_child, f"{name}/{turn}", worker, child)

    revisit(start, every_s=1, after_s=20)


def _look_for_child(name: str, worker: psutil.Process, child: psutil.Process) -> None:
    if not worker.is_running():
        if _is_alive(child):
            time.sleep(_WAIT_S)
        client.compare("whether a child outlived its worker", name, False, _is_alive(child))
    with contextlib.suppress(psutil.NoSuchProcess):
        child.kill()


def _is_alive(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False
