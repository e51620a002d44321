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

_last_told: list[_native.ObjectRef[None]] = []


def ask(sighting: Sighting) -> Iterator[Opinion]:
    """If a node is lost meanwhile, another answers in its place. A file that is this node's alone needs few answers."""
    left, count = [it["node_id"] for it in _members()[1:]], _GROWTH
    while left:
        asked, opinions = [_submit(it, _answer, sighting) for it in left[:count]], list[Opinion]()
        for answer in asked:
            with contextlib.suppress(RayError):
                opinions.append(_native.get(answer))
        yield from opinions
        left, count = [] if {*opinions} == {"has another file"} else left[count:], count * _GROWTH
    if _has_lost_an_only_record():
        yield "objects"


def tell(sighting: Sighting) -> None:
    """Has one other machine keep a sighting. No import waits for that, and a package's many modules need one worker."""
    members = _members()
    others = [it for it in members[1:] if it["is_alive"]]
    if elsewhere := [it["node_id"] for it in others if it["host"] != members[0]["host"]]:
        with contextlib.suppress(RayError):
            earlier = [it for it in _last_told if not _native.is_ready(it)]
            _last_told[:] = [told := _submit(elsewhere[0], sightings.hear, sighting, *earlier)]
            told.future()  # This reads any error, so none is printed.


def _has_lost_an_only_record() -> bool:
    """A cluster of one machine tells nobody, since that would start a worker on every node of every small job."""
    members = _native.membership() if _native.is_connected() else []
    return len({it["host"] for it in members}) == 1 and any(it["status"] in ("silent", "dead") for it in members)


def _members() -> list[MemberState]:
    """Returns this node and then the others, in a ring. A worker that has left its node can reach none."""
    if not _native.is_connected():
        return []
    own = _native.identity()["node_id"]
    members = (
        it
        for it in _native.membership()
        if it["node_id"] == own or (it["status"] not in ("silent", "dead") and it["python"])
    )
    return sorted(members, key=lambda it: (it["node_id"] < own, it["node_id"]))


def _submit(node: str, question: Callable[..., _Answer], *arguments: object) -> _native.ObjectRef[_Answer]:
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
    answer: _native.ObjectRef[_Answer] = _native.call_for_no_task(lambda: template(question, *arguments))
    return answer


def _answer(sighting: Sighting) -> Opinion:
    code, name = None, os.path.basename(sighting.file)
    with contextlib.suppress(OSError, SyntaxError, ValueError):
        code = loads.read_code(SourceFileLoader(name, sighting.file), name)
    return sightings.opinion_of(sighting, manifests.digest_of(code) == sighting.digest)
