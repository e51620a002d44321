"""Creates and finds detached actors."""

from __future__ import annotations

import base64
import pickle
import zlib
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from treadle import _native
from treadle._detached import entries, names, orders
from treadle._detached.entries import Entry
from treadle._detached.handles import DetachedHandle, Identity, proxy_for
from treadle._options import Options
from treadle._options.groups import fits_a_bundle
from treadle._runtime_env import task_environment, task_folder
from treadle._runtime_env.job_setup import JobSetup
from treadle._runtime_env.task_environment import PackedRuntimeEnv
from treadle._serialization.pickling import dumps
from treadle._submission.templates import ActorDetails


class Sealed:
    """A pickle that only the actor's worker opens, since the keeper has neither the job's modules nor its packages."""

    def __init__(self, pickled: bytes) -> None:
        self.pickled = pickled

    def __reduce__(self) -> tuple[Any, ...]:
        return pickle.loads, (self.pickled,)


class Blueprint(NamedTuple):
    class_id: bytes
    class_name: str
    cls: bytes
    args: list[bytes]
    kwargs: dict[str, bytes]
    details: ActorDetails
    placement: dict[str, Any]  # Keywords of a `Template`.
    group: tuple[str, str] | None  # The key and the holder of the detached group that the actor is in.


def find(qualified_name: str) -> DetachedHandle | None:
    entry = names.find(entries.key_of("actor", qualified_name))
    return None if entry is None else handle_of(entry)


def list_names(in_namespace: str | None) -> list[tuple[str, str]]:
    listed = (it for it in entries.read_all("actor") if in_namespace in (None, entries.namespace_and_name(it)[0]))
    living = (entry for entry in listed if entry.state == "kept" and names.find(entry.key, entry.id))
    return [(namespace, name) for namespace, name in map(entries.namespace_and_name, living) if name]


def handle_of(entry: Entry) -> DetachedHandle:
    _native.note_name(entry.key, True)
    proxy = proxy_for(Identity(entry.key, entry.id, entry.may_move), entry.target)
    return DetachedHandle(proxy, zlib.decompress(base64.b64decode(entry.interface)))


def create(
    qualified_name: str | None,
    cls: type,
    options: Options,
    details: ActorDetails,
    placement: Callable[[], dict[str, Any]],
    args: tuple[Any, ...],
    kwargs: Mapping[str, Any],
) -> tuple[DetachedHandle, bool]:
    """Returns a handle to the name's holder, and whether that is new."""
    if existing := qualified_name and find(qualified_name):
        return existing, False
    claim = orders.new_claim("actor", qualified_name, cls.__name__, options.get("max_restarts", 0))
    claim = claim._replace(interface=base64.b64encode(zlib.compress(details.interface)).decode())
    keywords = placement()
    blueprint = Blueprint(
        bytes.fromhex(claim.id)[4:20],
        cls.__name__,
        dumps(cls),
        [_pickled(value) for value in args],
        {name: _pickled(value) for name, value in kwargs.items()},
        details._replace(detached=(claim.key, claim.id, claim.may_move)),
        keywords,
        _detached_group(keywords["bundle"][0]) if "bundle" in keywords else None,
    )
    packed = orders.pack(orders.Order(claim.key, claim.id, *_environment(options), blueprint))
    entry = names.claim(claim, lambda: orders.submit(claim, packed, _nodes_for(blueprint.placement)))
    return handle_of(entry), entry.id == claim.id


def _detached_group(group_id: str) -> tuple[str, str]:
    for entry in entries.read_all("group"):
        if entry.target == group_id:
            return entry.key, entry.id
    raise ValueError(
        "A detached actor's placement group must be detached too, and must not have been removed. "
        "Create the group with lifetime='detached'."
    )


def _pickled(argument: object) -> bytes:
    """A ref would go with its job, and a restart needs its value."""
    return dumps(_native.get(argument) if isinstance(argument, _native.ObjectRef) else argument)


def _environment(options: Options) -> tuple[JobSetup, PackedRuntimeEnv]:
    """Returns the settings and the code that an ordinary actor with these options would get."""
    from treadle._runtime_env import packages

    keywords = task_environment.template_keywords(options.get("runtime_env"))
    setup = task_folder.moved_here(JobSetup.of_this_job().with_environment(keywords["environment"]))
    code = PackedRuntimeEnv({}, [packages.repack(package) for package in setup.code_packages], None)
    return setup._replace(code_packages=[], log_to_driver=True, life_began=None), code


def _nodes_for(placement: dict[str, Any]) -> list[str]:
    """A keeper is best on its actor's node, since the actor would otherwise end with either of two."""
    if "node_id" in placement:
        return [placement["node_id"]]
    if "bundle" in placement:
        group, index, _ = placement["bundle"]
        hosts = _native.describe_groups(group)[0]["bundles_to_node_id"]
        return [node for bundle, node in hosts.items() if index in (None, bundle)]
    if not any(placement["resources"].values()):
        return [node["node_id"] for node in _native.membership() if node["resources"].get("CPU")]
    return [node["node_id"] for node in _native.reports() if fits_a_bundle(placement["resources"], [node["available"]])]


def beside_keeper(placement: dict[str, Any]) -> dict[str, Any]:
    """Prefers this process's node, if that has room and the program has not said where the actor should run."""
    here = _native.identity()["node_id"]
    is_free = not placement["spread"] and placement.keys().isdisjoint(["node_id", "bundle", "label_selector"])
    return placement | {"node_id": here, "soft": True} if is_free and here in _nodes_for(placement) else placement
