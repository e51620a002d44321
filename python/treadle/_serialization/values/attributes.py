"""Reads and assigns an instance's attributes, in its dict and its slots, past any hook of its class."""

from __future__ import annotations

import contextlib
from types import MemberDescriptorType
from typing import Any

FORGETFUL = frozenset(
    {"collections", "datetime", "decimal", "fractions", "ipaddress", "numpy", "pathlib", "random", "uuid", "zoneinfo"}
)
"""The packages whose classes pickle their own contents and slots, and nothing of a subclass's."""


def package_of(kind: Any) -> str:
    return str(kind.__module__).partition(".")[0]


def of(value: object) -> dict[str, Any]:
    attributes = dict(object.__getattribute__(value, "__dict__")) if type(value).__dictoffset__ else {}
    for name, slot in _slots_of(type(value)).items():
        with contextlib.suppress(AttributeError):
            attributes[name] = slot.__get__(value)
    return attributes


def assign(value: object, attributes: dict[str, Any]) -> None:
    slots = _slots_of(type(value))
    for name, attribute in attributes.items():
        if name in slots:
            slots[name].__set__(value, attribute)
        else:
            vars(value)[name] = attribute


def _slots_of(kind: type) -> dict[str, MemberDescriptorType]:
    bases = [base for base in reversed(kind.__mro__) if "__slots__" in vars(base) and package_of(base) not in FORGETFUL]
    return {name: it for base in bases for name, it in vars(base).items() if type(it) is MemberDescriptorType}
