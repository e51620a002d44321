"""Gives a class that travels by value its members before an instance that is inside that class is built.

Such a class is made empty, and filled once all its members have been read. A member may lead to an instance, as a
method that uses `ORIGIN = Point(0, 0)` does, and that would be built and hashed without the class's own methods. So the
first such instance is preceded by every member that does not need one, and by whatever they use that is still
empty. A member that is left out raises if it is used. No other pickle is changed.
"""

from __future__ import annotations

import copyreg
import enum
import gc
import math
import operator
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable
from functools import partial
from types import CellType, CodeType, FrameType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, cast

from cloudpickle import cloudpickle

from treadle._serialization.definitions import class_copies, missing_members
from treadle._serialization.repeatable.sets import SCALARS
from treadle._serialization.values import attributes, instances

_HOOKS = frozenset({"__hash__", "__new__", "__getattr__", "__setstate__", "__reduce__", "__reduce_ex__"})
_LOOKUPS = frozenset({"getattr", "__getattribute__", "attrgetter", "methodcaller"})
# No instance runs these, and they lead to all of a base class or to its registry.
_NEVER_RUN = frozenset({"__dict__", "__weakref__", "__orig_bases__", "__init_subclass__"})
# What filling a container early calls, and pickle does not.
_FILLERS = frozenset({"update", "pop", "__iadd__", "__len__"})
_Memo = dict[int, tuple[int, object]]
_NEW_OBJECT = copyreg.__newobj__  # type: ignore[attr-defined]


class Unfinished(dict[int, Any]):
    """The state of each class that a pickler is in the middle of, by its `id`."""

    def __init__(self) -> None:
        # The same for functions and the cells of closures, which are also made empty. Each comes with its setter.
        self.code: dict[int, tuple[Callable[..., object], Any]] = {}
        # The classes whose missing members raise in the reader by now.
        self.guarded: set[int] = set()


class _Sent(tuple[Any, ...]):
    """The state of a class whose early members have been written, or are being written."""


class _OpenReduction(tuple[Any, ...]):
    """A pickler has no hook for the end of an object, but that is when it lets go of the object's reduction."""

    unfinished: dict[int, Any]
    key: int

    def __del__(self) -> None:
        self.unfinished.pop(self.key, None)


class _Step:
    """Fills something as soon as it is unpickled, since the next step may hold an instance whose hook reads that."""

    def __init__(self, fill: Callable[..., object], holder: object, state: object) -> None:
        self._fill, self._holder, self._state = fill, holder, state

    def __reduce__(self) -> tuple[Any, ...]:
        return self._fill, (self._holder, self._state)


class _Maker:
    """Is unpickled as `make`, once the classes have their early members, and what those use is filled."""

    def __init__(self, make: Callable[..., Any], steps: list[_Step]) -> None:
        self._make, self._steps = make, steps

    def __call__(self, *arguments: Any) -> Any:
        return self._make(*arguments)

    def __reduce__(self) -> tuple[Any, ...]:
        return operator.getitem, ((*self._steps, self._make), -1)


def completed(obj: Any, reduced: Any, unfinished: Unfinished, memo: Callable[[], _Memo], protocol: int) -> Any:
    """Takes what a pickler is about to write for any object. The result must go to that pickler, and nowhere else."""
    kind: Any = type(obj)
    if kind is FunctionType or kind is CellType or issubclass(kind, type):
        return _followed(obj, reduced, unfinished)
    if not unfinished:
        return reduced
    empty = unfinished.keys() & map(id, kind.__mro__)
    if (not empty and (unfinished.keys() <= unfinished.guarded or _goes_by_name(kind))) or not _has_hooks(kind):
        return reduced
    if reduced is NotImplemented:
        reducer = copyreg.dispatch_table.get(kind)
        reduced = reducer(obj) if reducer else obj.__reduce_ex__(protocol)
    if not isinstance(reduced, tuple):
        return reduced
    reduced = _past_unready_hooks(kind, reduced) if empty else reduced
    is_ready = all(type(unfinished[it]) is _Sent for it in empty)
    if is_ready and unfinished.keys() <= unfinished.guarded:
        return reduced
    steps = _guards(unfinished, written := memo())
    return _Maker(reduced[0], steps if is_ready else steps + _early_steps(kind, empty, unfinished, written)), *reduced[
        1:
    ]


def _guards(unfinished: Unfinished, memo: _Memo) -> list[_Step]:
    """What follows only guesses which members a hook needs. With these steps, a wrong guess gives an error."""
    classes = [cast("type", it) for _, it in sorted(memo[key] for key in unfinished if key in memo)]
    unfinished.guarded.update(unfinished)
    return [
        _Step(class_copies.hold_places, it, missing_members.places_for(unfinished[id(it)][0]))
        for it in classes
        if not issubclass(it, type)
    ]


def _followed(obj: Any, reduced: Any, unfinished: Unfinished) -> Any:
    if type(reduced) is not tuple or len(reduced) < 3:
        return reduced
    notes: dict[int, Any]
    if type(obj) is CellType:
        notes, note = unfinished.code, (_fill_cell, reduced[2])
    elif reduced[-1] is cloudpickle._class_setstate:
        notes, note = unfinished, reduced[2]
        unfinished.guarded.discard(id(obj))
    elif reduced[-1] is cloudpickle._function_setstate:
        notes, note = unfinished.code, (reduced[-1], reduced[2])
    else:
        return reduced
    reduced = _OpenReduction(reduced)
    reduced.unfinished, reduced.key, notes[id(obj)] = notes, id(obj), note
    return reduced


def _has_hooks(kind: type) -> bool:
    """Whether building an instance, or using it as a key, may run code of its class."""
    hooks = frozenset({"__hash__"}) if issubclass(kind, enum.Enum) else _HOOKS
    return any(not hooks.isdisjoint(vars(it)) for it in kind.__mro__ if it.__module__ not in ("builtins", "enum"))


def _early_steps(kind: type, empty: set[int], unfinished: Unfinished, memo: _Memo) -> list[_Step]:
    """Fills the class and its bases, and then the other classes, functions, cells and containers that those use."""
    pending = [(it, unfinished[id(it)]) for it in reversed(kind.__mro__) if type(unfinished.get(id(it))) is tuple]
    unfinished.update((id(base), _Sent(state)) for base, state in pending)
    bases = [it for it in kind.__mro__ if it.__module__ != "builtins" and not any(it is base for base, _ in pending)]
    inherited = [it for base in bases for it in vars(base).items()]
    own = [it for _, state in pending for part in state for it in part.items()]
    # A class that still waits for its base has not been written, so whatever leads to it leads to all of it.
    written = {key: state for key, state in unfinished.items() if key in memo}
    graph = _Graph([it for _, it in own + inherited], empty, written)
    # A hook needs of another unfinished class only what it may use. The rest can wait, as that class's constants must.
    for_hooks = _used_by_hooks(own + inherited, graph)
    for key, members in graph.others.items():
        graph.link(key, [it for it in members.values() if id(it) in for_hooks])
    # A member may use what has led the pickler to its class, and that is as empty as the class.
    begun = graph.around_classes(memo)
    with_instances = graph.leading_to(graph.instances | graph.instances_of_others)
    unfillable = {key for key, it in begun.items() if not _is_fillable(it) or (key in with_instances and _has_keys(it))}
    late = graph.leading_to(graph.instances | unfillable)
    states = [
        (base, _copied((_independent(members, graph, late), extras)))
        for base, (members, extras) in pending
        if late.isdisjoint(map(id, extras.values()))
    ]
    waiting = (late | graph.leading_to({key for key, it in graph.objects.items() if _is_code(it)})) - for_hooks
    parts = {key: {name: it for name, it in its.items() if id(it) not in waiting} for key, its in graph.others.items()}
    for key, members in parts.items():
        graph.link(key, members.values())
    sent = [it for _, (members, _) in states for it in members.items()]
    behind = graph.behind({id(it) for _, it in sent})
    # A container's later items are pickled from here. In a registry of classes, each would be inside the one before.
    needed = _used_by_hooks(sent + inherited, graph) & (behind | graph.behind({id(it) for _, it in inherited} - late))
    used = {key: graph.objects[key] for key in behind | needed}
    others = [
        (class_copies.fill_early, used[key], _copied((parts[key], unfinished[key][1]))) for key in used.keys() & parts
    ]
    code = [(fill, used[key], _copied(state)) for key, (fill, state) in unfinished.code.items() if key in used]
    classes = sorted(memo[key] for key in written)
    tables = [_filling(it, classes, memo) for key, it in begun.items() if key in needed and not _is_code(it)]
    # The innermost goes first, as it would have been finished first. What has no place is written anew.
    rest = sorted((it for it in others + code + tables if id(it[1]) in memo), key=lambda it: -memo[id(it[1])][0])
    return [_Step(class_copies.fill_early, *it) for it in states] + [_Step(*it) for it in rest]


def _used_by_hooks(members: list[tuple[str, Any]], graph: _Graph) -> set[int]:
    """Returns what building or hashing an instance may use, by way of special members, and any that those name."""
    found, names, known = set[int](), set[str](), members
    while newest := {id(it) for name, it in known if _is_special(name) or name in names or names & _LOOKUPS} - found:
        found |= graph.behind(newest)
        functions = [it for key in found if type(it := graph.objects[key]) is FunctionType]
        names = {name for it in functions for name in _names_in(it.__code__)}
        known = members + [it for key in graph.others.keys() & found for it in graph.others[key].items()]
    return found


def _is_special(name: str) -> bool:
    return name.startswith("__") and name not in _NEVER_RUN


def _names_in(code: CodeType) -> set[str]:
    names = {*code.co_names, *(it for it in code.co_consts if type(it) is str)}
    return names.union(*(_names_in(it) for it in code.co_consts if type(it) is CodeType))


def _filling(
    holder: Any, classes: list[tuple[int, object]], memo: _Memo
) -> tuple[Callable[..., object], object, object]:
    """Returns the call that gives a container what the rest of the pickle will give it again."""
    if isinstance(holder, list | deque):
        outermost = next((it for place, it in classes if place > memo[id(holder)][0]), object)
        return class_copies.lend_items, holder, (outermost, list(holder))
    if isinstance(holder, dict | set):
        return type(holder).update, holder, dict(holder) if isinstance(holder, dict) else holder.copy()
    if type(holder) is partial:
        return _fill_partial, holder, (holder.func, holder.args, dict(holder.keywords), dict(vars(holder)))
    return attributes.assign, holder, attributes.of(holder)


def _is_fillable(value: object) -> bool:
    return _is_table(value) or _is_code(value) or _is_record(value) or type(value) is partial


def _has_keys(value: object) -> bool:
    """Whether filling it may hash an instance. If that were not ready, the pickle would later add it a second time."""
    return issubclass(type(value), dict | set) and not all(_is_plain(it) or _is_code(it) for it in cast("Any", value))


def _is_table(value: Any) -> bool:
    """Whether its pickle only adds items to it, and runs no code of the program's to do so."""
    if (kind := type(value)) in (dict, set, list, defaultdict, OrderedDict, deque):
        return True
    is_plain = issubclass(kind, dict | list) and _has_plain_state(kind) and not instances.may_lose_state(kind)
    own = (name for it in kind.__mro__ if it.__module__ != "builtins" for name in vars(it))
    return is_plain and _FILLERS.isdisjoint(own) and not attributes.of(value)


def _is_record(value: Any) -> bool:
    """Whether its pickle has its attributes and nothing else."""
    kind: Any = type(value)
    return kind is SimpleNamespace or (kind.__new__ is object.__new__ and _has_plain_state(kind))


def _copied(state: tuple[Any, ...]) -> tuple[Any, ...]:
    """The pickler is inside one of these dicts, so a reader would find that one empty too."""
    return tuple(it and it | ({"__globals__": dict(it["__globals__"])} if "__globals__" in it else {}) for it in state)


def _fill_cell(cell: CellType, state: tuple[None, dict[str, Any]]) -> None:
    cell.cell_contents = state[1]["cell_contents"]


def _fill_partial(holder: Any, state: tuple[Any, ...]) -> None:
    holder.__setstate__(state)


def _independent(members: dict[str, Any], graph: _Graph, late: set[int]) -> dict[str, Any]:
    """Leaves out the members that are `late`, and those that would fail for want of one that is left out."""
    while names := {name for name, it in members.items() if id(it) in late}:
        members = {name: it for name, it in members.items() if name not in names}
        late = graph.leading_to({id(it) for it in graph.functions if not names.isdisjoint(it.__code__.co_names)})
    return members


class _Graph:
    """What some values lead to, as far as the `empty` classes and their instances. Objects go by their `id`.

    The members of any other unfinished class are in the graph too, but it leads only to those that `link` is given.
    """

    def __init__(self, values: list[Any], empty: set[int], unfinished: dict[int, Any]) -> None:
        self.objects = {id(it): it for it in values}
        self.instances, self.functions = set[int](), list[FunctionType]()
        self.others, self.instances_of_others = dict[int, dict[str, Any]](), set[int]()
        self._empty, self._holders = empty, defaultdict[int, list[int]](list)
        self._parts = defaultdict[int, list[int]](list)
        pending = list(self.objects.values())
        while pending:
            if not empty.isdisjoint(map(id, type(each := pending.pop()).__mro__)):
                self.instances.add(id(each))
            elif id(each) not in empty and not _goes_by_name(each):
                if type(each) is FunctionType:
                    self.functions.append(each)
                elif not unfinished.keys().isdisjoint(map(id, type(each).__mro__)):
                    self.instances_of_others.add(id(each))
                if id(each) in unfinished:
                    self.others[id(each)], extras = unfinished[id(each)]
                    self.link(id(each), parts := [*each.__bases__, *extras.values()])
                    parts += self.others[id(each)].values()
                else:  # What is not tracked holds only numbers and the like.
                    self.link(id(each), parts := list(filter(gc.is_tracked, _parts_of(each))))
                for part in parts:
                    if id(part) not in self.objects:
                        self.objects[id(part)] = part
                        pending.append(part)

    def link(self, holder: int, parts: Iterable[object]) -> None:
        for part in parts:
            self._holders[id(part)].append(holder)
            self._parts[holder].append(id(part))

    def leading_to(self, targets: set[int]) -> set[int]:
        return _reached(targets, self._holders)

    def behind(self, sources: set[int]) -> set[int]:
        return _reached(sources, self._parts)

    def around_classes(self, memo: _Memo) -> dict[int, Any]:
        """Returns what the pickler is inside, in its order: whatever it began before an unfinished part."""
        classes = self._empty | self.others.keys()
        places: dict[int, float] = {key: memo[key][0] if key in memo else math.inf for key in classes}
        pending = list(places)
        while pending:
            limit = places[key := pending.pop()]
            for holder in self._holders.get(key, ()):
                # The pickler notes a tuple, or an object that is made from arguments, only after its parts.
                place = memo[holder][0] if holder in memo else limit
                if places.get(holder, -1) < place <= limit:
                    places[holder] = place
                    pending.append(holder)
        return {key: self.objects[key] for key in sorted((places.keys() & memo) - classes, key=places.__getitem__)}


def _reached(start: set[int], edges: dict[int, list[int]]) -> set[int]:
    found, newest = set(start), start
    while newest := {it for key in newest for it in edges.get(key, ()) if it not in found}:
        found |= newest
    return found


def _is_code(value: object) -> bool:
    return issubclass(type(value), CellType | FunctionType | type)


def _goes_by_name(value: Any) -> bool:
    if issubclass(kind := type(value), FunctionType | type):
        return bool(cloudpickle._should_pickle_by_reference(value))
    return issubclass(kind, ModuleType | FrameType)


def _parts_of(obj: Any) -> Iterable[object]:
    """Asks no reducer, since one may have side effects."""
    if type(obj) is FunctionType:
        variables = map(obj.__globals__.get, cloudpickle._extract_code_globals(obj.__code__))
        return *variables, obj.__closure__, obj.__defaults__, obj.__kwdefaults__, vars(obj)
    return (*obj.__bases__, *vars(obj).values()) if issubclass(type(obj), type) else gc.get_referents(obj)


def _past_unready_hooks(kind: Any, reduced: Any) -> Any:
    """A class's author never meant its constants to be pickled, so its hooks may not bear an empty instance."""
    make, arguments, *rest = reduced
    state, items, pairs, set_state = (*rest, None, None, None, None)[:4]
    if make is kind and any(_needs_more(it, len(arguments) + 1) for it in (kind.__new__, kind.__init__)):
        return _make_natively, (kind, *arguments), *rest  # A base such as `Exception` knows only its own arguments.
    if make is not _NEW_OBJECT:
        return reduced
    if _needs_more(kind.__new__, len(arguments)):
        make = _new_natively
    if state and set_state is None and _has_plain_state(kind):
        own = (state[0] or {}) | state[1] if type(state) is tuple else state
        # A cycle may use the instance as a key before it has its state. Its hash is likely to be of its plain values.
        plain = {name: it for name, it in own.items() if _is_plain(it)}
        if type(kind.__hash__) is FunctionType and 0 < len(plain) < len(own):
            make, arguments = _make_with, (plain, make, *arguments)
            state, set_state = own, _assign_in_order
    if set_state is None and hasattr(kind, "__getattr__"):
        set_state = instances.set_own_state  # Pickle would ask the empty instance for `__setstate__`.
    return make, arguments, state, items, pairs, set_state


def _needs_more(function: object, count: int) -> bool:
    if type(function) is not FunctionType:
        return False
    code, defaults, keywords = function.__code__, function.__defaults__ or (), function.__kwdefaults__ or {}
    return code.co_argcount - len(defaults) > count or code.co_kwonlyargcount > len(keywords)


def _has_plain_state(kind: Any) -> bool:
    names = "__getstate__", "__setstate__", "__reduce__", "__reduce_ex__"
    return kind not in copyreg.dispatch_table and all(getattr(kind, it, None) is vars(object).get(it) for it in names)


def _is_plain(value: object) -> bool:
    return type(value) in SCALARS or (type(value) is tuple and SCALARS.issuperset(map(type, value)))


def _new_natively(kind: Any, *arguments: Any) -> Any:
    base = next(it for it in kind.__mro__ if type(vars(it).get("__new__")) is type(object.__new__))
    return base.__new__(kind, *arguments)


def _make_natively(kind: Any, *arguments: Any) -> Any:
    base = next(it for it in kind.__mro__ if type(vars(it).get("__init__")) is type(object.__init__))
    base.__init__(value := _new_natively(kind, *arguments), *arguments)
    return value


def _make_with(plain: dict[str, Any], make: Callable[..., Any], *arguments: Any) -> Any:
    attributes.assign(value := make(*arguments), plain)
    return value


def _assign_in_order(value: object, own: dict[str, Any]) -> None:
    if type(value).__dictoffset__:
        variables = object.__getattribute__(value, "__dict__")
        for name in own:
            variables.pop(name, None)
    attributes.assign(value, own)
