"""Iterators that go on after an error that is not final. A generator would say that it had ended."""

from __future__ import annotations

from collections.abc import Callable, Generator
from typing import Any, NamedTuple, TypeVar

from treadle.exceptions import ObjectLostError

T = TypeVar("T")


def is_transient(error: BaseException) -> bool:
    return isinstance(error, ObjectLostError) and not error.is_final


class _Setback(NamedTuple):
    error: BaseException


def until_final(ask: Callable[[], T]) -> Generator[_Setback, None, T]:
    """For `yield from` in the steps of a `Resumable`, which raises each transient error and then asks again."""
    while True:
        try:
            return ask()
        except ObjectLostError as error:
            if error.is_final:
                raise
            yield _Setback(error)


class Resumable(Generator[Any, None, None]):
    def __init__(self, steps: Generator[Any, None, None]) -> None:
        self._steps = steps

    def send(self, value: None) -> Any:
        if type(item := self._steps.send(value)) is _Setback:
            raise item.error
        return item

    def throw(self, *error: Any) -> Any:
        return self._steps.throw(*error)
