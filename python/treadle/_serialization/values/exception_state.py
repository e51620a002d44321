"""Takes an exception apart, and puts it together again without calling its `__init__`.

Plain pickling calls `__init__` with the exception's `args`. That fails, or gives another exception, if `__init__` takes
other arguments than those that it passes on. It also leaves out the exception's slots.
"""

from __future__ import annotations

import copyreg
from collections.abc import Callable
from types import CodeType, FunctionType, MemberDescriptorType
from typing import Any

from treadle.exceptions import _ARGS, _slots_of

# An exception's `args`, its `__dict__` and its slots.
State = tuple[tuple[Any, ...], dict[str, Any], dict[str, Any]]

_HOOKS = ("__reduce__", "__reduce_ex__", "__setstate__")
_CONSTRUCTORS = ("__new__", "__init__")
_UNSET = object()
# The builtin exceptions that have attributes which may be set apart from their `args`.
_WITH_SLOTS = (AttributeError, NameError, OSError, StopIteration, SyntaxError, SystemExit, UnicodeError)
_AUTOMATIC_OBJ = vars(AttributeError)["obj"]


def is_needed_for(kind: type) -> bool:
    """Whether Python code constructs this exception or it has slots, and nothing says how to pickle it."""
    if not issubclass(kind, BaseException) or kind in copyreg.dispatch_table:
        return False
    bases = [base for base in kind.__mro__ if base.__module__ != "builtins"]
    if any(name in vars(base) for base in bases for name in _HOOKS):
        return False
    constructors = [getattr(base, name) for base in bases for name in _CONSTRUCTORS if name in vars(base)]
    # An extension's constructor may set state that Python cannot see.
    is_visible = all(isinstance(constructor, FunctionType) for constructor in constructors)
    has_slots = issubclass(kind, _WITH_SLOTS) or any(vars(base).get("__slots__") for base in bases)
    # The count of characters that a `BlockingIOError` has is in no slot, and only its own constructor sets it.
    return is_visible and (bool(constructors) or (has_slots and not issubclass(kind, BlockingIOError)))


def reduce(error: BaseException, may_send: Callable[[object], bool]) -> tuple[Any, ...]:
    """The state is set last, because it may refer back to the exception."""
    state = state_of(error, may_send)
    return _blank, (type(error), *_group_arguments(type(error), state)), state, None, None, _set_state


def state_of(error: BaseException, may_send: Callable[[object], bool] = lambda _obj: True) -> State:
    args, members = _ARGS.__get__(error), _slots_by_name(type(error))
    slots = {name: value for name, member in members.items() if (value := _read(member, error)) is not _UNSET}
    if members.get("obj") is _AUTOMATIC_OBJ and not (
        _is_from_constructor(slots["obj"], error) and may_send(slots["obj"])
    ):
        del slots["obj"]  # Python puts the object that lacked the attribute here, which is often a whole actor.
    return args, dict(vars(error)), slots


def _slots_by_name(kind: type[BaseException]) -> dict[str, MemberDescriptorType]:
    """A slot that hides a base's gets a longer name. Both are needed, since a builtin goes on using its own."""
    slots: dict[str, MemberDescriptorType] = {}
    for slot in _slots_of(kind):
        slots[f"{slot.__name__}.{len(slots)}" if slot.__name__ in slots else slot.__name__] = slot
    return slots


def _is_from_constructor(obj: object, error: BaseException) -> bool:
    """Whether an `AttributeError`'s `obj` is one of its `args`, a name, or something that its own `__init__` names."""
    inits = [init for base in type(error).__mro__ if isinstance(init := vars(base).get("__init__"), FunctionType)]
    is_an_argument = any(obj is argument for argument in _ARGS.__get__(error))
    return is_an_argument or any(type(obj) is str or _names_obj(init.__code__) for init in inits)


def _names_obj(code: CodeType) -> bool:
    """The names of a call's keyword arguments are among the constants, in a tuple or one by one."""
    return any("obj" in names for names in (code.co_names, code.co_consts, *code.co_consts) if type(names) is tuple)


def _read(slot: MemberDescriptorType, error: BaseException) -> Any:
    """Reads the slot itself, and so runs no property or `__getattr__` of the class."""
    try:
        return slot.__get__(error)
    except AttributeError:
        return _UNSET


def rebuild(kind: type[BaseException], state: State) -> BaseException:
    _set_state(error := _blank(kind, *_group_arguments(kind, state)), state)
    return error


def _group_arguments(kind: type[BaseException], state: State) -> tuple[Any, ...]:
    return (state[2]["message"], state[2]["exceptions"]) if issubclass(kind, BaseExceptionGroup) else ()


def _blank(kind: type[BaseException], *arguments: Any) -> BaseException:
    layout: Any = kind
    while isinstance(layout.__new__, FunctionType):
        layout = layout.__base__
    error: BaseException = layout.__new__(kind, *arguments)
    return error


def _set_state(error: BaseException, state: State) -> None:
    args, fields, slots = state
    _ARGS.__set__(error, args)
    vars(error).update(fields)
    members = _slots_by_name(type(error))
    for name, value in slots.items():
        is_set_already = isinstance(error, BaseExceptionGroup) and name in ("message", "exceptions")
        if not is_set_already and value is not _read(members[name], error):
            members[name].__set__(error, value)
