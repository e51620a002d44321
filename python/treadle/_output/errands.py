"""Runs a write's own small tasks, under the caller's umask.

They take no CPU and leave the caller's placement group, since the program's actors may hold all of either for good.
"""

from __future__ import annotations

import functools
import os
import re
import secrets
from collections.abc import Callable
from pathlib import Path
from typing import Any

from treadle._native import ObjectRef
from treadle._objects.operations import get
from treadle._remote import remote
from treadle._session.cluster_info import nodes
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


class Errands:
    def __init__(self) -> None:
        self._umask = current_umask()

    def ask_each_machine(self, question: Callable[..., bool], *arguments: Any) -> bool:
        """Whether every machine that has CPUs says yes. The task of a machine which has failed runs on another."""
        return all(get([self._start(_ASK, machine, question, *arguments) for machine in self._machines]))

    def ask(self, question: Callable[..., bool], *arguments: Any) -> bool:
        return bool(get(self._start(_ASK, secrets.choice(self._machines), question, *arguments)))

    def call_once(self, step: Callable[..., None], *arguments: Any) -> None:
        """The task is never run again, so the death of its node is an error."""
        get(self._start(_CALL_ONCE, secrets.choice(self._machines), step, *arguments))

    def start(self, step: Callable[..., Any], *arguments: Any, anywhere: bool = False) -> ObjectRef[Any]:
        """With `anywhere` the task runs near its arguments, even on a machine that has no CPUs."""
        return self._start(_CALL, "DEFAULT" if anywhere else secrets.choice(self._machines), step, *arguments)

    def _start(self, function: Any, strategy: Any, *call: Any) -> ObjectRef[Any]:
        task: ObjectRef[Any] = function.options(scheduling_strategy=strategy).remote(self._umask, *call)
        return task

    @functools.cached_property
    def _machines(self) -> list[Any]:
        alive = [node for node in nodes() if node["Alive"] and node["Resources"].get("CPU")]
        machines = {(node["NodeManagerHostname"], node["NodeManagerAddress"]): node["NodeID"] for node in alive}
        return [NodeAffinitySchedulingStrategy(node_id, soft=True) for node_id in machines.values()] or ["DEFAULT"]


def current_umask() -> int:
    """`os.umask` tells it only by changing it, for every thread."""
    return int(re.findall(rb"\nUmask:\s*(\d+)", Path("/proc/self/status").read_bytes())[0], 8)


def call_under(umask: int, step: Callable[..., Any], *arguments: Any) -> Any:
    own = os.umask(umask)
    try:
        return step(*arguments)
    finally:
        os.umask(own)


_ASK = remote(name="find-output", num_cpus=0, idempotent=True)(call_under)
_CALL = remote(name="commit-output", num_cpus=0)(call_under)
_CALL_ONCE = remote(name="change-output", num_cpus=0, max_retries=0)(call_under)
