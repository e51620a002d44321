"""Actor classes, which `@remote` makes of plain classes, and the functions that find and end actors."""

from __future__ import annotations

import inspect
import json
from collections.abc import Callable
from typing import Any, Literal, NoReturn, TypeVar, Unpack, overload

from treadle import _native, _options, _resuming
from treadle._options import ActorOptions, MethodOptions, Options
from treadle._runtime_env import task_environment
from treadle._runtime_env.job_setup import JobSetup
from treadle._serialization.pickling import dumps
from treadle._session import current, lifecycle
from treadle._submission import templates
from treadle._submission.actor_handle import ActorHandle, ActorMethod
from treadle._submission.actor_interface import OPTIONS_ATTRIBUTE, Interface, Method, group_number
from treadle._submission.signature import Signature, yields
from treadle._submission.submitter import Out_co, Submitter, Target_co
from treadle._submission.templates import ActorDetails, Definition
from treadle.exceptions import ActorAlreadyExistsError

__all__ = [
    "ActorClass",
    "ActorClassInheritanceException",
    "ActorHandle",
    "ActorMethod",
    "exit_actor",
    "get_actor",
    "kill",
    "method",
]

F = TypeVar("F", bound=Callable[..., Any])

_DEFAULT_ASYNC_CONCURRENCY = 1000
_OUT_OF_ORDER = "allow_out_of_order_execution"
# The options of an actor that its handles need in order to submit calls.
_OPTIONS_OF_CALLS = {
    "_actor_generator_backpressure_num_objects",
    "concurrency_groups",
    "copies",
    "max_pending_calls",
    "max_task_retries",
}
_ANY_ARGUMENTS = Signature("__init__", lambda *_args, **_kwargs: None)


class ActorClassInheritanceException(TypeError):
    """A class was derived from an actor class."""


class ActorClass(Submitter[Target_co, Out_co]):
    """A remote class. `.remote(...)` starts an instance in a process of its own, and returns a handle at once."""

    def __init__(self, definition: Definition, methods: dict[str, Method], options: Options) -> None:
        self._name = self.__name__ = definition.target.__name__
        self.__doc__ = definition.target.__doc__
        if options.get("get_if_exists") and "name" not in options:
            raise ValueError("The actor's name must be given to use 'get_if_exists'.")
        for each in methods.values():
            group_number(each.options, options)  # This raises if the method's group is not declared.
        self._definition = definition
        self._methods = methods
        self._options = options
        self._is_async = any(each.is_async for each in methods.values())
        self._concurrency = options.get("max_concurrency", _DEFAULT_ASYNC_CONCURRENCY if self._is_async else 1)

    def options(self, **options: Unpack[ActorOptions]) -> ActorClass[Target_co, Out_co]:
        """Returns the same class, with these options in place of its own."""
        if "concurrency_groups" in options:
            raise ValueError("Setting 'concurrency_groups' is not supported in '.options()'. Give it to @remote.")
        merged = _options.merged(self._options, _options.checked("actor", options))
        return ActorClass(self._definition, self._methods, merged)

    def _prepare(self) -> Callable[..., Any]:
        options = self._options
        inherited = {option: value for option, value in options.items() if option in _OPTIONS_OF_CALLS}
        inherited[_OUT_OF_ORDER] = options.get(_OUT_OF_ORDER, self._is_async or self._concurrency > 1)
        inherited["max_concurrency"] = self._concurrency
        interface = Interface(self._name, self._definition.id, self._methods, inherited).encode()
        template = self._template(interface)
        name = options.get("name")
        key = name and _qualified(name, options.get("namespace"))

        def create(*args: Any, **kwargs: Any) -> ActorHandle[Any]:
            actor, existing = template.create_actor(args, kwargs, key, interface, bool(options.get("get_if_exists")))
            if existing is not None and not options.get("get_if_exists"):
                del actor  # The error's traceback would keep the actor alive.
                raise ActorAlreadyExistsError(
                    f"The actor name '{name}' is already taken. Choose another, or pass get_if_exists=True."
                )
            return ActorHandle(actor, existing or interface)

        lifecycle.reset_at_shutdown(self)
        return create

    def _template(self, interface: bytes) -> _native.Template:
        options = self._options
        constructor, groups = self._methods.get("__init__"), options.get("concurrency_groups") or {}
        # As in Ray, an actor holds no CPU by default, unless it asks for something else.
        default_cpus = 1 if options.get("num_gpus") or options.get("resources") else 0
        class_id, pickled = self._definition.pickled()
        worker_keywords = self._definition.worker_keywords(options)
        return _native.Template(
            "actor",
            class_id,
            f"{self._name}.__init__",
            function=pickled,
            pickled=self._definition.pickled,
            retries=options.get("max_restarts", 0),
            details=dumps(
                ActorDetails(options.get("name"), interface, self._is_async, (self._concurrency, *groups.values()))
            ),
            check=(constructor.signature if constructor else _ANY_ARGUMENTS).check,
            resume=_resuming.describe_call(self._definition.description, options, worker_keywords["environment"]),
            **worker_keywords,
            **templates.placement_keywords(options, default_cpus),
        )

    def __getstate__(self) -> dict[str, Any]:
        return super().__getstate__() | {"_options": task_environment.portable(self._options)}

    def __getattr__(self, name: str) -> Any:
        """Keeps the class's constants and static methods usable through its name."""
        if name.startswith("__") or "_definition" not in vars(self):
            raise AttributeError(name)
        return getattr(self._definition.target, name)

    def __mro_entries__(self, _bases: object) -> NoReturn:
        raise ActorClassInheritanceException(
            f"Cannot inherit from the actor class {self._name}. Inherit from a plain class instead."
        )

    def __repr__(self) -> str:
        return f"ActorClass({self._name})"


@overload
def method(function: F, /) -> F: ...
@overload
def method(
    *, num_returns: int | Literal["streaming", "dynamic"] | None = None, **options: Unpack[MethodOptions]
) -> Callable[[F], F]: ...
def method(function: Any = None, /, *, num_returns: Any = None, **options: Any) -> Any:
    """Sets the options of one method of an actor class."""
    given = _options.merged({}, _options.checked("method", {"num_returns": num_returns, **options}))

    def annotate(function: F) -> F:
        templates.check_returns(function.__name__, given, yields(inspect.unwrap(function)))
        setattr(getattr(function, "__func__", function), OPTIONS_ATTRIBUTE, given)
        return function

    return annotate if function is None else annotate(function)


def get_actor(name: str, namespace: str | None = None) -> ActorHandle[Any]:
    """Returns a handle to this job's living actor of that name. Raises `ValueError` if there is none.

    As in Ray, the handle does not keep the actor alive. Only the handle that created the actor does, and its copies.
    """
    if not name:
        raise ValueError("The actor's name must not be empty.")
    _options.checked("actor", {"name": name, "namespace": namespace})
    found = _native.find_actor(_qualified(name, namespace))
    if found is None:
        raise ValueError(
            f"Failed to look up an actor with the name '{name}'. It may not have been created yet, may have ended, "
            "or may be in another namespace or job."
        )
    return ActorHandle(*found)


def list_named_actors(all_namespaces: bool = False) -> list[Any]:
    """Returns the names of this job's living actors that are in the job's own namespace.

    With `all_namespaces`, it returns a dict of "name" and "namespace" for each of the job's named actors.
    """
    named = sorted(map(json.loads, _native.actor_names()))
    if all_namespaces:
        return [{"name": name, "namespace": namespace} for namespace, name in named]
    own = JobSetup.of_this_job().namespace
    return [name for namespace, name in named if namespace == own]


def _qualified(name: str, namespace: str | None) -> str:
    lifecycle.ensure_connected()
    return json.dumps([namespace or JobSetup.of_this_job().namespace, name])


def kill(actor: ActorHandle[Any], *, no_restart: bool = True) -> None:
    """Ends an actor's process at once. Its unfinished calls fail, unless it restarts and they may be retried.

    An actor that is exiting already is stopped only if a call is still running five seconds after it began to exit.
    """
    if not isinstance(actor, ActorHandle):
        raise ValueError(f"kill() takes an actor's handle, not {type(actor).__name__}. For a task, use cancel().")
    _native.kill_actor(actor._treadle_ref, not no_restart)


def exit_actor() -> NoReturn:
    """Ends the calling actor normally, and for good: it is not restarted.

    Any of the actor's threads or asyncio tasks may call this. The current call and any queued calls fail. Other calls
    that are running get a few seconds to finish. The actor ends even if it catches the exception that this raises.
    """
    if current.actor is None:
        raise TypeError("exit_actor() was called outside an actor.")
    current.actor_is_exiting = True
    _native.exit_actor()
    raise current.ActorExit
