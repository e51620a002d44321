"""From checked options to the extension's templates, which do the submitting."""

from __future__ import annotations

import os
import pickle
from collections.abc import Callable, Hashable, Mapping
from typing import Any, NamedTuple

from treadle import _native
from treadle._objects.generator import ObjectRefGenerator
from treadle._options import Options
from treadle._runtime_env import preloading
from treadle._serialization.pickling import DefinitionPickler, dumps
from treadle._session import lifecycle
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


class Definition:
    """A function or class. Each copy of it is pickled at its first call in a session, which binds its globals."""

    def __init__(self, target: Any) -> None:
        self.target = target
        self.id = os.urandom(16)
        self._pickled: tuple[bytes, _native.Function] | None = None
        self._ancestor: bytes | None = None
        self._imports_libraries = False  # Known once it has been pickled.

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_pickled": None, "_ancestor": self._recurring_id(), "_imports_libraries": False}

    def pickled(self) -> tuple[bytes, _native.Function]:
        """With the id under which nodes and workers keep it. Copies whose globals differ must not share one."""
        if self._pickled is None:
            pickler = DefinitionPickler()
            function = _native.Function(self.target, pickler.dumps)
            self._imports_libraries = preloading.imports_libraries(pickler.modules)
            self._pickled = self._recurring_id() or self.id[:8] + function.digest, function
            lifecycle.reset_at_shutdown(self)
        return self._pickled

    def preload(self, options: Options) -> bytes:
        """What a worker that is started for it should have imported already. Call `pickled` first."""
        return preloading.request(options.get("num_cpus", 1)) if self._imports_libraries else b""

    def _recurring_id(self) -> bytes | None:
        """A task that submits itself, directly or through others, would otherwise define itself anew at each level."""
        task = _native.current_task()
        if task is not None and task.kind == "function" and task.function_id.startswith(self.id[:8]):
            return task.function_id
        return self._ancestor

    def _end_session(self) -> None:
        self.id, self._pickled, self._ancestor = os.urandom(16), None, None


class CallDetails(NamedTuple):
    """What only the worker needs to know about a call of a function or a method."""

    method: str = ""
    retried: tuple[type[BaseException], ...] = ()


class ActorDetails(NamedTuple):
    """What only the worker needs to know about an actor."""

    name: str | None
    interface: bytes
    is_async: bool
    max_concurrency: int


def details_of(task: _native.Task) -> Any:
    return pickle.loads(task.details) if task.details else CallDetails()


def placement(options: Options, default_cpus: float) -> dict[str, Any]:
    """The keywords of a `Template` that say where it may run."""
    strategy = options.get("scheduling_strategy")
    demand = {"CPU": options.get("num_cpus", default_cpus), "GPU": options.get("num_gpus", 0)}
    keywords = {"resources": {**options.get("resources", {}), **demand}, "spread": strategy == "SPREAD"}
    if isinstance(strategy, NodeAffinitySchedulingStrategy):
        keywords |= {"node_id": strategy.node_id, "soft": strategy.soft}
    return keywords


def calling(options: Options, yields: bool, method: str = "") -> dict[str, Any]:
    """The keywords of a `Template` that functions and methods share."""
    retried = options.get("retry_exceptions", False)
    details = CallDetails(method, (Exception,) if retried is True else tuple(retried or ()))
    return {
        "num_returns": None if streams(options, yields) else options.get("num_returns", 1),
        "second_copy": options.get("copies") != 1,
        "details": b"" if details == CallDetails() else dumps(details),
    }


def streams(options: Options, yields: bool) -> bool:
    return bool(options.get("num_returns", "streaming" if yields else 1) == "streaming")


def submitter(template: _native.Template, streaming: bool) -> Callable[..., Any]:
    if streaming:
        return lambda *args, **kwargs: ObjectRefGenerator(template(*args, **kwargs))
    return template


def frozen(value: Any) -> Hashable:
    """Checked options, as a key."""
    if isinstance(value, Mapping):
        return tuple([(name, frozen(item)) for name, item in value.items()])
    if isinstance(value, NodeAffinitySchedulingStrategy):
        return value.node_id, value.soft
    return tuple(value) if isinstance(value, list) else value
