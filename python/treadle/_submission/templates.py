"""Turns a function or a class, and its checked options, into the extension's templates, which submit the tasks."""

from __future__ import annotations

import functools
import os
import pickle
from collections.abc import Callable, Hashable, Mapping
from typing import Any, NamedTuple

from treadle import _native, _resuming
from treadle._modules import manifests
from treadle._objects.generator import ObjectRefGenerator
from treadle._options import Options, groups, labels
from treadle._runtime_env import preloading, task_environment
from treadle._serialization.pickling import DefinitionPickler, dumps, result_reducers
from treadle._session import lifecycle
from treadle.util.scheduling_strategies import (
    NodeAffinitySchedulingStrategy,
    NodeLabelSchedulingStrategy,
    PlacementGroupSchedulingStrategy,
)

# A node offers one unit of the resource that names its accelerator, and a task takes this share of it, as in Ray.
_ACCELERATOR_SHARE = 0.001
_LABEL_OPTIONS = frozenset({"label_selector", "fallback_strategy"})


class Definition:
    """The function or class behind `@remote`.

    Each copy of a definition is pickled at its first call in a session, which fixes the values of its globals. It is
    pickled again after the driver has reloaded a module, since what it names may then be other code.
    """

    def __init__(self, target: Any) -> None:
        self.target = target
        self.id = os.urandom(16)
        self._pickled: tuple[bytes, _native.Function] | None = None
        self._reloads = 0
        self._ancestor_id: bytes | None = None
        self._imports_libraries = False  # This is set when the definition is pickled.
        self.description: bytes | None = None  # So is this, in the driver of a named run.
        # These are cached for the session, because a program may give every call options of its own.
        self._inherited_keywords: dict[str, Any] = {}

    def __getstate__(self) -> dict[str, Any]:
        forgotten: dict[str, Any] = {
            "_pickled": None,
            "_reloads": 0,
            "_imports_libraries": False,
            "_inherited_keywords": {},
        }
        return vars(self) | forgotten | {"_ancestor_id": self._id_in_recursion()}

    def pickled(self) -> tuple[bytes, _native.Function]:
        """Returns the id under which nodes and workers cache the definition, and its pickle.

        The id includes the pickle's digest, because copies whose globals differ must not share an id.
        """
        lifecycle.ensure_connected()  # A named run gives its own ids to the classes in the pickle.
        reloads = manifests.reloads()
        if self._pickled is None or self._reloads != reloads:
            pickler, self._reloads = DefinitionPickler(), reloads
            function = _native.Function(self.target, pickler.dumps)
            self.description = _resuming.describe_value(self.target, function.captured)
            self._imports_libraries = preloading.imports_libraries(pickler.modules)
            self._pickled = self._id_in_recursion() or self.id[:8] + function.digest, function
            lifecycle.reset_at_shutdown(self)
        return self._pickled

    def worker_keywords(self, options: Options) -> dict[str, Any]:
        """Returns the keywords of a `Template` that say which workers may run the definition. Call `pickled` first."""
        if runtime_env := options.get("runtime_env"):
            keywords = task_environment.template_keywords(runtime_env)
        else:
            keywords = self._inherited_keywords = self._inherited_keywords or task_environment.template_keywords(None)
        # A zygote imports the node's own libraries, under the job's variables.
        if self._imports_libraries and not keywords["environment"] and not keywords["installs_packages"]:
            keywords = keywords | {"preload": preloading.encode_request(options.get("num_cpus", 1))}
        # A timeout must not run while the worker fetches and unpacks code, so that is done first, as packages are.
        if options.get("timeout") is not None and task_environment.has_code(keywords["environment"]):
            keywords = keywords | {"installs_packages": True}
        return keywords

    def _id_in_recursion(self) -> bytes | None:
        """Returns the id under which this function is already running further up the chain of tasks, if it is.

        Without this, a function that submits itself, directly or through others, would get a new id at each level.
        """
        task = _native.current_task()
        if task is not None and task.kind == "function" and task.function_id.startswith(self.id[:8]):
            return task.function_id
        return self._ancestor_id

    def _end_session(self) -> None:
        self.id, self._pickled, self._ancestor_id, self._inherited_keywords = os.urandom(16), None, None, {}


def _reduce_in_result(definition: Definition, name: str | None) -> tuple[Any, ...]:
    """Replaces the random id with one that every run gives and every reader shares."""
    state = {"target": definition.target}  # This is no argument, because the target may refer to its definition.
    if name is not None:
        import hashlib

        state["id"] = hashlib.blake2b(name.encode(), digest_size=16).digest()
    return Definition, (None,), state


result_reducers[Definition] = _reduce_in_result


class UnreadLimits(NamedTuple):
    """How many items may have been yielded and not read: by one generator, and by all of an actor's generators."""

    of_task: int | None
    of_actor: int | None


class CallDetails(NamedTuple):
    """What only the worker needs to know about a call of a function or a method."""

    method: str = ""
    retried: tuple[type[BaseException], ...] = ()
    is_dynamic: bool = False
    unread_limits: UnreadLimits | None = None


class ActorDetails(NamedTuple):
    """What only the worker needs to know about an actor."""

    name: str | None
    interface: bytes
    is_async: bool
    concurrency: tuple[int, ...]  # The limit of each concurrency group. The first group is the default one.


def details_of(task: _native.Task) -> Any:
    return decode_details(task.details)


@functools.lru_cache(maxsize=1024)
def decode_details(encoded: bytes) -> Any:
    return pickle.loads(encoded) if encoded else CallDetails()


def placement_keywords(options: Options, default_cpus: float) -> dict[str, Any]:
    """Returns the keywords of a `Template` that say where its tasks may run."""
    strategy = options.get("scheduling_strategy")
    built_in = {"CPU": options.get("num_cpus", default_cpus), "GPU": options.get("num_gpus", 0)}
    if "memory" in options:
        built_in["memory"] = int(options["memory"])
    if "accelerator_type" in options:
        built_in[f"accelerator_type:{options['accelerator_type']}"] = _ACCELERATOR_SHARE
    keywords: dict[str, Any] = {
        "resources": {**options.get("resources", {}), **built_in},
        "spread": strategy == "SPREAD",
    }
    if isinstance(strategy, NodeAffinitySchedulingStrategy):
        keywords |= {"node_id": strategy.node_id, "soft": strategy.soft}
    if isinstance(strategy, NodeLabelSchedulingStrategy) or not _LABEL_OPTIONS.isdisjoint(options):
        keywords["label_selector"] = labels.alternatives(options)
    return keywords | groups.template_keywords(options, keywords["resources"])


def call_keywords(options: Options, yields: bool, retries: int, method: str = "") -> dict[str, Any]:
    """Returns the keywords of a `Template` that functions and methods have in common."""
    retried = options.get("retry_exceptions", False)
    returns, copies = options.get("num_returns", 1), options.get("copies", 2)
    details = CallDetails(
        method,
        (Exception,) if retried is True else tuple(retried or ()),
        returns == "dynamic",
        _unread_limits(options) if streams(options, yields) else None,
    )
    return {
        "num_returns": None if streams(options, yields) else 1 if returns == "dynamic" else returns,
        "collects_items": returns == "dynamic",
        "retries": retries,
        "second_copy": copies > 1,
        "details": b"" if details == CallDetails() else dumps(details),
    }


def _unread_limits(options: Options) -> UnreadLimits | None:
    names = "_generator_backpressure_num_objects", "_actor_generator_backpressure_num_objects"
    limits = UnreadLimits(*(None if options.get(name, -1) == -1 else options[name] for name in names))
    return limits if any(limits) else None


def check_returns(name: str, options: Options, yields: bool) -> None:
    if isinstance(returns := options.get("num_returns"), str) and not yields:
        raise ValueError(f"num_returns='{returns}' can only be used with generator functions, and {name} is not one.")


def streams(options: Options, yields: bool) -> bool:
    return bool(options.get("num_returns", "streaming" if yields else 1) == "streaming")


def submitter(template: _native.Template, streaming: bool) -> Callable[..., Any]:
    if streaming:
        return lambda *args, **kwargs: ObjectRefGenerator(template(*args, **kwargs))
    return template


def as_cache_key(value: Any) -> Hashable:
    """Turns checked options into a hashable value, for use as a cache's key."""
    if isinstance(value, Mapping):
        return tuple([(name, as_cache_key(item)) for name, item in value.items()])
    if isinstance(value, NodeAffinitySchedulingStrategy):
        return value.node_id, value.soft
    if isinstance(value, PlacementGroupSchedulingStrategy):
        return tuple(vars(value).values())
    if isinstance(value, NodeLabelSchedulingStrategy):
        return value.hard, value.soft
    return tuple(map(as_cache_key, value)) if isinstance(value, list | tuple) else value
