"""Describes an actor's class for its handles: enough to check and submit calls, with none of the class's code."""

from __future__ import annotations

import functools
import inspect
import pickle
from collections.abc import Callable, Hashable
from typing import Any, NamedTuple

from treadle import _native, _options
from treadle._options import Options
from treadle._serialization.pickling import dumps
from treadle._session.current import ActorExit
from treadle._submission import templates
from treadle._submission.signature import Signature, is_async, yields

# The attribute in which `@method` stores its options on a function.
OPTIONS_ATTRIBUTE = "__treadle_options__"
_MOST_TEMPLATES = 1024


def _ready(_instance: object) -> bool:
    return True


def _terminate(_instance: object) -> None:
    raise ActorExit


def _call(instance: object, function: Callable[..., object], /, *args: object, **kwargs: object) -> object:
    return function(instance, *args, **kwargs)


BUILT_IN: dict[str, Callable[..., object]] = {
    "__ray_ready__": _ready,
    "__ray_terminate__": _terminate,
    "__ray_call__": _call,
}


class Method(NamedTuple):
    number: int
    signature: Signature
    options: Options
    yields: bool
    is_async: bool


def is_method(member: object) -> bool:
    return inspect.isfunction(member) or inspect.ismethod(member)


def methods_of(cls: type) -> dict[str, Method]:
    members = inspect.getmembers(cls, is_method)
    methods: dict[str, Method] = {}
    for name, function in (BUILT_IN | dict(members)).items():
        is_static = isinstance(inspect.getattr_static(cls, name, None), staticmethod)
        signature = Signature(name, function, skip_self=not is_static and not inspect.ismethod(function))
        options = getattr(function, OPTIONS_ATTRIBUTE, {})
        methods[name] = Method(len(methods), signature, options, yields(inspect.unwrap(function)), is_async(function))
    return methods


def group_number(method_options: Options, actor_options: Options) -> int:
    """Returns the number of a method's concurrency group. The default group is 0, and the declared groups follow."""
    group, declared = method_options.get("concurrency_group"), list(actor_options.get("concurrency_groups", ()))
    if group and group not in declared:
        raise ValueError(f"The actor has no concurrency group '{group}'. Its concurrency_groups are {declared}.")
    return 1 + declared.index(group) if group else 0


class Interface:
    """The methods of one actor class. All of a process's handles to such actors share it, and so share templates."""

    def __init__(self, class_name: str, class_id: bytes, methods: dict[str, Method], defaults: Options) -> None:
        self.class_name = class_name
        self.methods = methods
        self._class_id = class_id
        self._defaults = defaults
        self._templates: dict[Hashable, tuple[_native.Template, bool]] = {}

    def encode(self) -> bytes:
        return dumps((self.class_name, self._class_id, self.methods, self._defaults))

    @staticmethod
    @functools.lru_cache(maxsize=256)
    def decode(encoded: bytes) -> Interface:
        return Interface(*pickle.loads(encoded))

    def submitter(self, actor: _native.ObjectRef[Any], name: str, overrides: Options) -> Callable[..., Any]:
        key = (name, templates.as_cache_key(overrides))
        cached = self._templates.get(key)
        if cached is None:
            if len(self._templates) >= _MOST_TEMPLATES:
                self._templates.clear()
            cached = self._templates[key] = self._template(name, overrides)
        template, streaming = cached
        limit = self._defaults.get("max_pending_calls", -1)
        return templates.submitter(template.bind(actor, limit if limit > 0 else None), streaming)

    def _template(self, name: str, overrides: Options) -> tuple[_native.Template, bool]:
        method = self.methods[name]
        options = _options.merged(self._defaults | method.options, overrides)
        templates.check_returns(name, options, method.yields)
        group = group_number(options, self._defaults)
        limits = [options["max_concurrency"], *(self._defaults.get("concurrency_groups") or {}).values()]
        template = _native.Template(
            "method",
            self._class_id[:12] + method.number.to_bytes(4),
            options.get("name") or f"{self.class_name}.{name}",
            may_be_passed=options["allow_out_of_order_execution"],
            concurrency=limits[group],
            concurrency_group=group,
            check=method.signature.check,
            **templates.call_keywords(options, method.yields, options.get("max_task_retries", 0), name),
        )
        return template, templates.streams(options, method.yields)
