"""Packs what a keeper needs in order to create an actor or a group with no help from its creator, and submits it."""

from __future__ import annotations

import io
import json
import os
import pickle
from typing import Any, NamedTuple

from treadle import _native
from treadle._detached import entries
from treadle._detached.entries import Entry, Kind
from treadle._runtime_env.job_setup import JobSetup
from treadle._runtime_env.task_environment import PackedRuntimeEnv
from treadle._session import current
from treadle.exceptions import RaySystemError

FILE_NAME = "order.pickle"


class Order(NamedTuple):
    key: str
    id: str
    setup: JobSetup
    code: PackedRuntimeEnv
    what: Any  # An `actors.Blueprint`, or the arguments of `_native.create_group`.


def new_claim(kind: Kind, qualified_name: str | None, title: str, restarts: int) -> Entry:
    """Returns the entry with which this process would claim a name. Something that has no name gets one of its own."""
    holder = f"{_native.identity()['owner_id']}ff{os.urandom(7).hex()}00000000"
    key = entries.key_of(kind, qualified_name or json.dumps([JobSetup.of_this_job().namespace, "", holder]))
    return Entry(key, holder, "claimed", holder, restarts != 0, restarts, title, "")


def pack(order: Order) -> bytes:
    import zipfile

    from treadle._runtime_env import archives

    pickled, packed = pickle.dumps(order), io.BytesIO()
    if len(pickled) > archives.MOST_BYTES:
        raise ValueError(
            f"A detached actor's class, arguments and code may take {archives.MOST_BYTES >> 20} MiB, and these take "
            f"{len(pickled) >> 20} MiB. Have the constructor load the data, or pass it to a method."
        )
    with zipfile.ZipFile(packed, "w") as archive:
        archive.writestr(FILE_NAME, pickled)
    return packed.getvalue()


def submit(entry: Entry, packed: bytes, preferred_nodes: list[str]) -> None:
    header = {"metadata": {}, "retries_for_ever": entry.may_move, "preferred_nodes": preferred_nodes}
    options = ["--no-wait", "--from-client", "--kill-leftovers", f"--name=detached {entry.title}"]
    command = ["python", "-P", "-m", "treadle._detached.keeper"]
    _run("submit", *options, "--", *command, given=f"{json.dumps(header)}\n".encode() + packed)


def has_job_ended(job: str) -> bool:
    """Whether a keeper's job is known to have ended, with nobody left to start it again."""
    try:
        return _run("has-ended", job).strip() == "true"
    except RaySystemError:
        return False


def _run(command: str, *arguments: str, given: bytes = b"") -> str:
    from treadle import _daemon

    cluster = [f"--address={_native.identity()['address']}"]
    cluster += [f"--key-file={current.key_file}"] if current.key_file else []
    return _daemon.run(command, *cluster, *arguments, given=given, variables=_native.variables_of_job())
