"""Small tasks and actors that many tests need."""

import os
from typing import Any

import treadle
from support.signals import Gate


class Boom(Exception):
    pass


@treadle.remote
def echo(value: Any) -> Any:
    return value


@treadle.remote
def fail(message: str = "boom") -> None:
    raise Boom(message)


@treadle.remote
def after(gate: Gate, value: Any = None) -> Any:
    gate.hold()
    return value


@treadle.remote
def where() -> str:
    return str(treadle.get_runtime_context().get_node_id())


@treadle.remote
class Keeper:
    """An actor that keeps a list of whatever it is given. `call` runs any function on that list, inside the actor."""

    def __init__(self, *items: Any) -> None:
        self.items = list(items)

    def add(self, item: Any) -> int:
        self.items.append(item)
        return len(self.items)

    def all(self) -> list[Any]:
        return self.items

    def clear(self) -> None:
        self.items.clear()

    def call(self, function: Any) -> Any:
        return function(self.items)

    def hold(self, gate: Gate) -> None:
        gate.hold()

    def pid(self) -> int:
        return os.getpid()


def on(node: str, remote: Any, **options: Any) -> Any:
    """Ties a function or class to node "a", "b" or "c" of the shared cluster."""
    return remote.options(resources={node: 1}, **options)


def stays_pending(*refs: Any) -> bool:
    """Whether none of these refs becomes ready in half a second. Polling cannot show that something never happens."""
    ready, _ = treadle.wait(list(refs), timeout=0.5)
    return not ready
