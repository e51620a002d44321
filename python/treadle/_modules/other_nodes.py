"""Tells other nodes which version of a file this one has imported, and asks whether they have imported another."""

from __future__ import annotations

import contextlib
import operator
import os
import pickle
from collections.abc import Callable, Iterator
from importlib.machinery import SourceFileLoader
from typing import TYPE_CHECKING, TypeVar

from treadle import _native
from treadle._modules import loads, manifests, sightings
from treadle._modules.sightings import Opinion, Sighting
from treadle.exceptions import RayError

if TYPE_CHECKING:
    from treadle._native_types import MemberState

_Answer = TypeVar("_Answer")

_FUNCTION_ID = b"check-own-module"
_RETRIES = 3
# One node that vouches is enough, so a few are asked first, and then this many times as many.
_GROWTH = 4
_MOST_TOLD = 3
_TELL_SECONDS = 2

_slow: set[str] = set()
# The nodes that have failed to keep a sighting, as one does that lacks the program's files.
_passed_over: set[str] = set()


def ask(sighting: Sighting) -> Iterator[Opinion]:
    """If a node is lost meanwhile, another answers in its place."""
    left, count = [it["node_id"] for it in _members()[1:]], _GROWTH
    while left:
        asked = [_submit(it, _answer, sighting) for it in left[:count]]
        left, count = left[count:], count * _GROWTH
        for answer in asked:
            with contextlib.suppress(RayError):
                yield _native.get(answer)


def tell(sighting: Sighting) -> None:
    """Has one other machine keep a sighting. A slow one gets it in the end, and is not waited for again."""
    members = _members()
    machines = {it["host"]: it["node_id"] for it in members if it["is_alive"] and it["host"] != members[0]["host"]}
    for node in [it for it in machines.values() if it not in _passed_over][:_MOST_TOLD]:
        with contextlib.suppress(RayError):
            answer = _submit(node, sightings.hear, sighting)
            if not _native.wait([answer], 1, 0 if node in _slow else _TELL_SECONDS)[0]:
                _slow.add(node)
                answer.future()  # This reads any error, so none is printed.
                return
            if _native.get(answer):
                return
        _passed_over.add(node)


def _members() -> list[MemberState]:
    """Returns this node and then the others, in a ring. A process that a task has forked can reach none."""
    if not _native.is_connected():
        return []
    own = _native.identity()["node_id"]
    members = (
        it
        for it in _native.membership()
        if it["node_id"] == own or (it["status"] not in ("silent", "dead") and it["python"])
    )
    return sorted(members, key=lambda it: (it["node_id"] < own, it["node_id"]))


def _submit(node: str, question: Callable[[Sighting], _Answer], sighting: Sighting) -> _native.ObjectRef[_Answer]:
    function = _native.Function(operator.call, pickle.dumps)
    template = _native.Template(
        "function",
        _FUNCTION_ID,
        "check-module",
        function=function,
        node_id=node,
        soft=True,
        retries=_RETRIES,
        idempotent=True,
    )
    answer: _native.ObjectRef[_Answer] = _native.call_for_no_task(lambda: template(question, sighting))
    return answer


def _answer(sighting: Sighting) -> Opinion:
    code, name = None, os.path.basename(sighting.file)
    with contextlib.suppress(OSError, SyntaxError, ValueError):
        code = loads.read_code(SourceFileLoader(name, sighting.file), name)
    return sightings.opinion_of(sighting, manifests.digest_of(code) == sighting.digest)
