"""Actor classes, which `@remote` makes of plain classes, and the functions that find and end actors."""

from __future__ import annotations

import inspect
import json
from collections.abc import Callable
from functools import partial
from typing import Any, Literal, NoReturn, TypeVar, Unpack, overload

from treadle import _native, _options, _resuming
from treadle._options import ActorOptions, MethodOptions, Options
from treadle._runtime_env import task_environment
from treadle._runtime_env.job_setup import JobSetup
from treadle._serialization.pickling import dumps
from treadle._session import current, lifecycle, shared_names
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
        name = options.get("name")
        key = name and shared_names.qualified(name, options.get("namespace"))
        lifecycle.reset_at_shutdown(self)
        if options.get("lifetime") == "detached":
            return partial(self._create_detached, key, interface)
        template = self._template(interface)

        def create(*args: Any, **kwargs: Any) -> ActorHandle[Any]:
            if key and shared_names.is_shared("actor", key) and (detached := _find_detached(key)):
                return _if_wanted(detached, options)
            actor, existing = template.create_actor(args, kwargs, key, interface, bool(options.get("get_if_exists")))
            if existing is not None and not options.get("get_if_exists"):
                del actor  # The error's traceback would keep the actor alive.
                raise _name_is_taken(options)
            return ActorHandle(actor, existing or interface)

        return create

    def _create_detached(self, key: str | None, interface: bytes, /, *args: Any, **kwargs: Any) -> ActorHandle[Any]:
        from treadle._detached import actors

        self._signature().check(args, kwargs)
        if own := key and _native.find_actor(key):
            return _if_wanted(ActorHandle(*own), self._options)
        cls, details = self._definition.target, self._details(interface)
        actor, is_new = actors.create(key, cls, self._options, details, self._placement, args, kwargs)
        return actor if is_new else _if_wanted(actor, self._options)

    def _signature(self) -> Signature:
        return self._methods["__init__"].signature if "__init__" in self._methods else _ANY_ARGUMENTS

    def _details(self, interface: bytes) -> ActorDetails:
        groups = self._options.get("concurrency_groups") or {}
        return ActorDetails(self._options.get("name"), interface, self._is_async, (self._concurrency, *groups.values()))

    def _placement(self) -> dict[str, Any]:
        # As in Ray, an actor holds no CPU by default, unless it asks for something else.
        default_cpus = 1 if self._options.get("num_gpus") or self._options.get("resources") else 0
        return templates.placement_keywords(self._options, default_cpus)

    def _template(self, interface: bytes) -> _native.Template:
        options = self._options
        class_id, pickled = self._definition.pickled()
        worker_keywords = self._definition.worker_keywords(options)
        return _native.Template(
            "actor",
            class_id,
            f"{self._name}.__init__",
            function=pickled,
            retries=options.get("max_restarts", 0),
            details=dumps(self._details(interface)),
            check=self._signature().check,
            resume=_resuming.describe_call(self._definition.description, options, worker_keywords["environment"]),
            **worker_keywords,
            **self._placement(),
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


def _if_wanted(existing: ActorHandle[Any], options: Options) -> ActorHandle[Any]:
    if not options.get("get_if_exists"):
        raise _name_is_taken(options)
    return existing


def _name_is_taken(options: Options) -> ActorAlreadyExistsError:
    return ActorAlreadyExistsError(
        f"The actor name '{options['name']}' is already taken. Choose another, or pass get_if_exists=True."
    )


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
    """Returns a handle to this job's living actor of that name, or else to a detached one. Raises `ValueError` if none.

    As in Ray, the handle does not keep the actor alive. Only the handle that created the actor does, and its copies.
    """
    if own := _find_own(name, namespace):
        return own
    key = shared_names.qualified(name, namespace)
    may_be_shared = shared_names.is_namespace_chosen(namespace) or shared_names.is_shared("actor", key)
    if may_be_shared and (detached := shared_names.look_up(name, lambda: _find_detached(key))):
        return detached
    raise _no_such_actor(name)


def get_own_actor(name: str, namespace: str | None = None) -> ActorHandle[Any]:
    """Does what `get_actor` does, but looks only in this job."""
    if own := _find_own(name, namespace):
        return own
    raise _no_such_actor(name)


def _find_own(name: str, namespace: str | None) -> ActorHandle[Any] | None:
    if not name:
        raise ValueError("The actor's name must not be empty.")
    _options.checked("actor", {"name": name, "namespace": namespace})
    found = _native.find_actor(shared_names.qualified(name, namespace))
    return None if found is None else ActorHandle(*found)


def _find_detached(key: str) -> ActorHandle[Any] | None:
    from treadle._detached import actors

    return actors.find(key)


def _no_such_actor(name: str) -> ValueError:
    return ValueError(
        f"Failed to look up an actor with the name '{name}'. It may not have been created yet, may have ended, "
        "may be in another namespace, or may belong to another job and not be detached."
    )


def list_named_actors(all_namespaces: bool = False) -> list[Any]:
    """Returns the names of this job's living actors, and of the detached ones, that are in the job's own namespace.

    With `all_namespaces`, it returns a dict of "name" and "namespace" for each such actor in any namespace.
    """
    named, own = set(own_names()), JobSetup.of_this_job().namespace
    if all_namespaces or shared_names.is_namespace_chosen(None) or shared_names.is_shared("actor", ""):
        from treadle._detached import actors

        named.update(shared_names.list_shared(partial(actors.list_names, None if all_namespaces else own)))
    if all_namespaces:
        return [{"name": name, "namespace": namespace} for namespace, name in sorted(named)]
    return [name for namespace, name in sorted(named) if namespace == own]


def own_names() -> list[tuple[str, str]]:
    """Returns the namespace and the name of each of this job's named actors."""
    return [(namespace, name) for namespace, name in map(json.loads, _native.actor_names())]


def kill(actor: ActorHandle[Any], *, no_restart: bool = True) -> None:
    """Ends an actor's process at once. Its unfinished calls fail, unless it restarts and they may be retried.

    An actor that is exiting already is stopped only if a call is still running five seconds after it began to exit.
    For a detached actor, this returns once its name is free.
    """
    if not isinstance(actor, ActorHandle):
        raise ValueError(f"kill() takes an actor's handle, not {type(actor).__name__}. For a task, use cancel().")
    actor._treadle_kill(not no_restart)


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
