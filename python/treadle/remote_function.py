"""Remote functions, which `@remote` makes of plain functions."""

from __future__ import annotations

from collections.abc import Callable, Hashable
from typing import Any, Literal, Unpack, overload

from treadle import _native, _options, _resuming
from treadle._native import ObjectRef
from treadle._objects.generator import DynamicObjectRefGenerator, ObjectRefGenerator
from treadle._options import Options, TaskOptions
from treadle._runtime_env import task_environment
from treadle._session import lifecycle
from treadle._submission import templates
from treadle._submission.signature import Signature, is_async, yields
from treadle._submission.submitter import Out_co, Submitter, Target_co
from treadle._submission.templates import Definition

_DEFAULT_RETRIES = 3
_MOST_VARIANTS = 1024


class RemoteFunction(Submitter[Target_co, Out_co]):
    """A function whose `.remote(...)` runs it as a task, and returns at once."""

    def __init__(self, definition: Definition, options: Options, signature: Signature | None = None) -> None:
        function = definition.target
        self._name = self.__name__ = getattr(function, "__name__", type(function).__name__)
        self.__doc__ = function.__doc__
        if is_async(function):
            raise ValueError(f"'async def' is for actors' methods. In a task, call asyncio.run({self._name}(...)).")
        templates.check_returns(self._name, options, yields(function))
        self._definition = definition
        self._options = options
        self._signature = signature or Signature(self._name, function)
        self._variants: dict[Hashable, RemoteFunction[Any, Any]] = {}

    @overload
    def options(self, **options: Unpack[TaskOptions]) -> RemoteFunction[Target_co, Out_co]: ...
    @overload
    def options(
        self, *, num_returns: Literal["streaming"], **options: Unpack[TaskOptions]
    ) -> RemoteFunction[Target_co, ObjectRefGenerator[Any]]: ...
    @overload
    def options(
        self, *, num_returns: Literal[1], **options: Unpack[TaskOptions]
    ) -> RemoteFunction[Target_co, ObjectRef[Any]]: ...
    @overload
    def options(
        self, *, num_returns: Literal["dynamic"], **options: Unpack[TaskOptions]
    ) -> RemoteFunction[Target_co, ObjectRef[DynamicObjectRefGenerator]]: ...
    @overload
    def options(self, *, num_returns: int, **options: Unpack[TaskOptions]) -> RemoteFunction[Target_co, Any]: ...
    def options(self, **options: Any) -> RemoteFunction[Any, Any]:
        """Returns the same function, with these options in place of its own."""
        if "max_calls" in _options.checked("task", options):
            raise ValueError("Setting 'max_calls' is not supported in .options(). Give it to @remote.")
        # The same paths may lead to other files by now, so options that name files are never cached.
        if task_environment.names_files(options.get("runtime_env", self._options.get("runtime_env"))):
            return RemoteFunction(self._definition, _options.merged(self._options, options), self._signature)
        key = templates.as_cache_key(options)
        variant = self._variants.get(key)
        if variant is None:
            if len(self._variants) >= _MOST_VARIANTS:
                self._variants.clear()
            merged = _options.merged(self._options, options)
            variant = self._variants[key] = RemoteFunction(self._definition, merged, self._signature)
        return variant

    def _prepare(self) -> Callable[..., Any]:
        options, function = self._options, self._definition.target
        function_id, pickled = self._definition.pickled()
        retries = options.get("max_retries", _DEFAULT_RETRIES)
        worker_keywords = self._definition.worker_keywords(options)
        resume = _resuming.describe_call(
            self._definition.description, options, worker_keywords["environment"], function
        )
        template = _native.Template(
            "function",
            function_id,
            options.get("name") or self._name,
            function=pickled,
            pickled=self._definition.pickled,
            # A GPU task's worker is not reused by default, since libraries rarely free GPU memory before they exit.
            max_calls=options.get("max_calls", 1 if options.get("num_gpus") else 0),
            idempotent=options.get("idempotent"),
            timeout=options.get("timeout"),
            check=self._signature.check,
            resume=resume,
            **worker_keywords,
            **templates.placement_keywords(options, default_cpus=1),
            **templates.call_keywords(options, yields(function), retries),
        )
        lifecycle.reset_at_shutdown(self)
        return templates.submitter(template, templates.streams(options, yields(function)))

    def __getstate__(self) -> dict[str, Any]:
        return super().__getstate__() | {"_variants": {}, "_options": task_environment.portable(self._options)}

    def __repr__(self) -> str:
        return f"RemoteFunction({self._name})"
