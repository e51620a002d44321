"""Runs a flow's tasks through Prefect's `RayTaskRunner`. Prefect starts a server of its own on the loopback address."""

import os
from typing import Any

import treadle

treadle.install_as_ray()

import prefect  # noqa: E402
from prefect.futures import as_completed  # noqa: E402
from prefect_ray import RayTaskRunner  # noqa: E402
from prefect_ray.context import remote_options  # noqa: E402


def square(number: int) -> int:
    assert os.getpid() != DRIVER
    return number * number


def add(numbers: list[int]) -> tuple[int, float]:
    return sum(numbers), treadle.get_runtime_context().get_assigned_resources()["CPU"]


def fail() -> None:
    raise KeyError("lost")


def flow() -> Any:
    squares = prefect.task(square).map(range(6))
    with remote_options(num_cpus=2):
        total = prefect.task(add).submit(squares)
    error = prefect.task(fail).submit().result(raise_on_failure=False)
    late = [future.result() for future in as_completed([prefect.task(square).submit(7)])]
    return total.result(), type(error), late


DRIVER = os.getpid()
assert prefect.flow(task_runner=RayTaskRunner())(flow)() == ((55, 2), KeyError, [49])
assert not treadle.is_initialized()
