"""Gives the job the actors that Ray's libraries mean to share with the whole cluster.

Such an actor is "detached", and may ask for the head node. Here it ends with its job, and runs on its creator's node if
it can. So a library needs no registry. A program's own detached actors do outlive it.
"""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Callable
from functools import partial
from typing import Any

import treadle
from treadle import _native, _options
from treadle._as_ray.core import keeper
from treadle._submission.actor_interface import methods_of
from treadle._submission.templates import Definition
from treadle.actor import ActorClass, ActorHandle, get_own_actor
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

_HEAD_NODE = "node:__internal_head__"
# Every Daft job looks for its own event log, whether or not it has one.
_LIBRARIES = ("ray.", "daft.subscribers.")


def remote(*targets: Any, **options: Any) -> Any:
    """Stands for `ray.remote`."""
    if not targets:
        return lambda target: _make_remote(target, options)
    if len(targets) > 1 or options:
        return treadle.remote(*targets, **options)  # This raises the usual error.
    return _make_remote(targets[0], {})


def get_actor(name: str, namespace: str | None = None) -> ActorHandle[Any]:
    """Stands for `ray.get_actor`. A library's actors are all in its job."""
    is_library = str(sys._getframe(1).f_globals.get("__name__")).startswith(_LIBRARIES)
    return (get_own_actor if is_library else treadle.get_actor)(name, namespace)


def _make_remote(target: Any, options: dict[str, Any]) -> Any:
    if isinstance(target, type) and target.__module__.startswith(_LIBRARIES):
        return _LibraryActorClass(Definition(target), methods_of(target), {}).options(**options)
    return treadle.remote(**options)(target)


class _LibraryActorClass(ActorClass[Any, Any]):
    _is_detached = False
    _wants_head_node = False

    def options(self, **options: Any) -> _LibraryActorClass:
        is_detached, wants_head_node = self._is_detached, self._wants_head_node
        if "lifetime" in options:
            is_detached = options.pop("lifetime") == "detached"
        if options.get("resources"):
            options["resources"] = dict(options["resources"])
            wants_head_node = options["resources"].pop(_HEAD_NODE, None) is not None
        merged = _options.merged(self._options, _options.checked("actor", options))
        variant = _LibraryActorClass(self._definition, self._methods, merged)
        variant._is_detached, variant._wants_head_node = is_detached, wants_head_node
        return variant

    def _prepare(self) -> Callable[..., Any]:
        if not (self._is_detached or self._wants_head_node):
            return super()._prepare()
        plain: Any = ActorClass(self._definition, self._methods, self._options)
        create = partial(_create_here, plain)
        return partial(self._find_or_keep, create) if self._is_detached else create

    def _find_or_keep(self, create: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        if self._options.get("get_if_exists"):
            with contextlib.suppress(ValueError):
                return get_own_actor(self._options["name"], self._options.get("namespace"))
        return keeper.create_for_job(partial(create, *args, **kwargs))


def _create_here(actor_class: Any, /, *args: Any, **kwargs: Any) -> Any:
    """The library may have tied the actor to its caller's node, whose death the job must survive."""
    here = NodeAffinitySchedulingStrategy(treadle.get_runtime_context().get_node_id(), soft=True)
    return actor_class.options(scheduling_strategy=here, label_selector=None).remote(*args, **kwargs)


def _give_handles_a_state(messages: Any) -> None:
    """A library compares an actor's state with the constants in these protobuf messages."""
    states = messages.ActorTableData.ActorState
    by_phase = {
        None: None,
        "starting": states.PENDING_CREATION,
        "alive": states.ALIVE,
        "unavailable": states.RESTARTING,
        "dead": states.DEAD,
    }
    handle_class: Any = ActorHandle
    handle_class._get_local_state = lambda actor: by_phase[_native.phase_of(actor._treadle_ref)]


PATCHES = {"ray.core.generated.gcs_pb2": _give_handles_a_state}
