"""Asks the other nodes whether their workers have imported another version of a file."""

from __future__ import annotations

import contextlib
import functools
import os
import pickle
from collections.abc import Iterator
from importlib.machinery import SourceFileLoader

from treadle import _native
from treadle._modules import loads, manifests, sightings
from treadle._modules.sightings import Opinion, Sighting
from treadle.exceptions import RayError

_FUNCTION_ID = b"check-own-module"
_RETRIES = 3
# One node that vouches is enough, so a few are asked first, and then this many times as many.
_GROWTH = 4


def ask(sighting: Sighting) -> Iterator[Opinion]:
    """A process that a task has forked can ask nobody, and a node that is lost meanwhile gives no answer."""
    if not _native.is_connected():
        return
    own = _native.identity()["node_id"]
    members = (it for it in _native.membership() if it["status"] != "dead" and it["python"])
    left, count = [it["node_id"] for it in members if it["node_id"] != own], _GROWTH
    while left:
        asked = [_native.call_for_no_task(functools.partial(_submit, it, sighting)) for it in left[:count]]
        left, count = left[count:], count * _GROWTH
        for answer in asked:
            with contextlib.suppress(RayError):
                yield _native.get(answer)


def _submit(node: str, sighting: Sighting) -> _native.ObjectRef[Opinion]:
    function = _native.Function(_answer, pickle.dumps)
    template = _native.Template(
        "function", _FUNCTION_ID, "check-module", function=function, node_id=node, retries=_RETRIES, idempotent=True
    )
    answer: _native.ObjectRef[Opinion] = template(sighting)
    return answer


def _answer(sighting: Sighting) -> Opinion:
    code, name = None, os.path.basename(sighting.file)
    with contextlib.suppress(OSError, SyntaxError, ValueError):
        code = loads.read_code(SourceFileLoader(name, sighting.file), name)
    return sightings.opinion_of(sighting, manifests.digest_of(code) == sighting.digest)
