"""Runs a function in each of several drivers, which begin together."""

import multiprocessing
import os
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from typing import Any, NamedTuple

import treadle


class Job(NamedTuple):
    work: Callable[..., Any]
    arguments: tuple = ()
    user: str = "analyst"
    priority: float = 1


def together() -> None:
    """Returns once every job has called this."""
    _barrier.wait(timeout=300)


def _drive(job: Job) -> Any:
    os.environ.update(TREADLE_USER=job.user, TREADLE_PRIORITY=str(job.priority))
    with treadle.init():
        together()
        return job.work(*job.arguments)


def run(jobs: Iterable[Job]) -> list[Any]:
    """Returns what each job's function returned. The drivers join the cluster that `init()` finds."""
    global _barrier
    jobs, context = list(jobs), multiprocessing.get_context("fork")
    _barrier = context.Barrier(len(jobs))
    with ProcessPoolExecutor(len(jobs), context) as pool:
        return list(pool.map(_drive, jobs))
