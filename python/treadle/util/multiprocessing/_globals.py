"""Gives the functions and classes of a script one set of globals in a pool's process, as they have after a fork.

Such a function travels by value, with a copy of the globals that it uses, and cloudpickle gives each copy a namespace
of its own. What an initializer sets would then be seen by nothing else. Here the copies share one namespace for each
module. A name that this process may have changed keeps its value, and any other takes the value that the driver
has sent. An assignment of the value that a name already has leaves no trace, so every name that came with the
initializer counts as changed.
"""

from __future__ import annotations

import functools
import hashlib
import pickle
from collections.abc import Callable, Mapping
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

from cloudpickle import cloudpickle

from treadle._native import ObjectRef
from treadle.actor import ActorHandle


def keep_globals_between_calls() -> Callable[[], None]:
    """Changes how this process unpickles functions and classes. Call it once, in a process that is the pool's own.

    Returns a function that makes every name received so far keep its value.
    """
    make_function, set_function_state = cloudpickle._make_function, cloudpickle._function_setstate
    set_class_state = cloudpickle._class_setstate
    modules: dict[tuple[Any, Any], dict[str, Any]] = {}
    received: dict[object, _Received] = {}

    @functools.wraps(make_function)
    def make_in_shared_namespace(code: Any, namespace: dict[str, Any], *rest: Any) -> Any:
        # Code that a library has generated, such as a named tuple's, has a private namespace with no `__package__`.
        if "__package__" in namespace or namespace.get("__name__") == "__main__":
            namespace = modules.setdefault((namespace.get("__name__"), namespace.get("__file__")), namespace)
        return make_function(code, namespace, *rest)

    @functools.wraps(set_function_state)
    def set_unchanged_globals(function: Any, state: Any) -> None:
        namespace = function.__globals__
        if any(namespace is shared for shared in modules.values()):
            sent = state[1]["__globals__"]
            state[1]["__globals__"] = received.setdefault(id(namespace), _Received()).accept(namespace, sent)
        set_function_state(function, state)

    @functools.wraps(set_class_state)
    def set_unchanged_attributes(kind: type, state: Any) -> Any:
        present = vars(kind) if kind in received else {}
        return set_class_state(kind, (received.setdefault(kind, _Received()).accept(present, state[0]), state[1]))

    def keep_all() -> None:
        for names in received.values():
            names.keep_all()

    cloudpickle._make_function, cloudpickle._function_setstate = make_in_shared_namespace, set_unchanged_globals
    cloudpickle._class_setstate = set_unchanged_attributes
    return keep_all


class _Received:
    """Remembers the values that one namespace was given, to tell which of them this process has changed since."""

    def __init__(self) -> None:
        self._digests: dict[str, object] = {}
        self._changed: set[str] = set()

    def accept(self, namespace: Mapping[str, Any], sent: Mapping[str, Any]) -> dict[str, Any]:
        """Returns those of the sent values that may replace the namespace's."""
        for name in sent.keys() - self._changed:
            if name in namespace and (name not in self._digests or self._digests[name] != _digest(namespace[name])):
                self._changed.add(name)
        accepted = {name: value for name, value in sent.items() if name not in self._changed}
        self._digests.update((name, _digest(value)) for name, value in accepted.items())
        return accepted

    def keep_all(self) -> None:
        self._changed.update(self._digests)


class _DigestPickler(pickle.Pickler):
    def reducer_override(self, obj: Any) -> Any:
        is_known_by_identity = isinstance(obj, FunctionType | ModuleType | type | ObjectRef | ActorHandle)
        return (int, (id(obj),)) if is_known_by_identity and obj is not int else NotImplemented


def _digest(value: object) -> object:
    digest = hashlib.blake2b()
    try:
        _DigestPickler(SimpleNamespace(write=digest.update), pickle.HIGHEST_PROTOCOL).dump(value)
    except Exception:
        return id(value)
    return id(value), digest.digest()
