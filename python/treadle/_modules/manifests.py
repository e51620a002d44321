"""What a task carries of its driver's modules, and the code that the driver keeps for the workers that lack it."""

from __future__ import annotations

import contextlib
import functools
import marshal
import os
import sys
import threading
import time
from collections import Counter
from types import CodeType
from typing import Any, NamedTuple

from treadle import _native
from treadle._modules import loads, paths
from treadle._modules.loads import Load
from treadle._runtime_env.job_setup import JobSetup
from treadle._serialization.definitions import class_updates, running_calls

_DIGEST_BYTES = 6
# A file's times lag behind the clock by a tick of the kernel's.
_TICK_SECONDS = 0.01


class Manifest(NamedTuple):
    job: str | None = ""
    length: int = 0  # How much of the driver's log it covers.
    edition: int = 0
    has_reloads: bool = False
    optimize: int = 0
    last_part: bytes = b""  # The name of the object that has the end of the log, and the names of the earlier ones.
    digests: bytes = b""  # That of each module's name, followed by that of its code.
    began: float = 0  # When the edition's first task was submitted.
    folders: frozenset[bytes] = frozenset()  # The marks of the driver's module path at that time.

    def encode(self) -> bytes:
        return marshal.dumps(tuple(self))

    @staticmethod
    def decode(encoded: bytes) -> Manifest:
        return Manifest(*marshal.loads(encoded)) if encoded else Manifest()

    def digest_for(self, name: str) -> bytes | None:
        """Returns `None` if the driver has no such module."""
        return _table(self.digests).get(_digest(name.encode()))

    def fetch_log(self) -> list[Load]:
        """Has `length` loads. Those of the modules that the driver has dropped are among them."""
        earlier, last = _fetch(self.last_part)
        return [load for name in earlier for load in _fetch(name)[1]] + last


@functools.lru_cache(maxsize=1)
def _table(digests: bytes) -> dict[bytes, bytes]:
    parts = [digests[at : at + _DIGEST_BYTES] for at in range(0, len(digests), _DIGEST_BYTES)]
    return dict(zip(parts[::2], parts[1::2], strict=True))


@functools.cache
def _fetch(name: bytes) -> tuple[list[bytes], list[Load]]:
    earlier, part = marshal.loads(_native.get(_native.ref_named(name)))
    return earlier, list(map(Load._make, part))


def _digest(content: bytes) -> bytes:
    import hashlib

    return hashlib.blake2b(content, digest_size=_DIGEST_BYTES).digest()


def digest_of(code: CodeType | None) -> bytes:
    # Later versions of the format record which objects are shared, and that depends on a process's history.
    return _digest(marshal.dumps(_in_old_format(code), 2))


def _in_old_format(constant: Any) -> Any:
    """Leaves out the names of files, and spells out slices, which are constants from Python 3.14."""
    if type(constant) is CodeType:
        return constant.replace(co_filename="", co_consts=_in_old_format(constant.co_consts))
    if type(constant) is slice:
        return ("slice", constant.start, constant.stop, constant.step)
    return tuple(map(_in_old_format, constant)) if type(constant) is tuple else constant


def in_file(code: CodeType, file: str) -> CodeType:
    constants = tuple(in_file(it, file) if type(it) is CodeType else it for it in code.co_consts)
    return code.replace(co_filename=file, co_consts=constants)


class _Publisher:
    """A driver's account of its log to one job."""

    def __init__(self, job: str | None) -> None:
        self.manifest = Manifest(job, optimize=sys.flags.optimize, began=time.time(), folders=paths.marks_of(sys.path))
        self.reloads = 0  # How often code has been replaced since the job's first task.
        self._began: float | None = None
        self._parts: list[_native.ObjectRef[bytes]] = []
        self._digests: dict[str, bytes] = {}
        self._reloaded: set[str] = set()
        self._lock = threading.RLock()

    def update(self) -> Manifest:
        with self._lock:
            loads.note_compiled_namesakes()
            if new := loads.log[self.manifest.length :]:
                self._publish(new)
            self._began = self._began or time.time() - _TICK_SECONDS
            present = [it for name, it in self._digests.items() if name in sys.modules]
            has_reloads = any(name in sys.modules for name in self._reloaded)
            return self.manifest._replace(digests=b"".join(present), has_reloads=has_reloads)

    def _publish(self, new: list[Load]) -> None:
        old, parts = self.manifest, self._parts
        is_reload = any(load.name in self._digests for load in new)
        digests = self._digests | {load.name: _digest(load.name.encode()) + digest_of(load.code) for load in new}
        part = _native.put_in_memory(marshal.dumps(([*map(_native.name_of_ref, parts)], [*map(tuple, new)])))
        is_new_edition = is_reload or any(self._may_differ_in_workers(load.file) for load in new)
        self._parts, self._digests, self.reloads = [*parts, part], digests, self.reloads + is_reload
        counts = Counter(load.name for load in loads.log[: old.length + len(new)])
        self._reloaded = {name for name, count in counts.items() if count > 1}
        self.manifest = old._replace(
            length=old.length + len(new),
            edition=old.edition + is_new_edition,
            began=time.time() if is_new_edition else old.began,
            folders=paths.marks_of(sys.path) if is_new_edition else old.folders,
            last_part=_native.name_of_ref(part),
        )

    def _may_differ_in_workers(self, file: str) -> bool:
        """Whether a task may have imported this file before the driver did, and before it was edited."""
        with contextlib.suppress(OSError):
            return self._began is not None and os.stat(file).st_ctime >= self._began
        return False


# In a worker, this is the latest that a task has brought.
received = Manifest()


@functools.lru_cache(maxsize=1)
def _publisher(job: str | None) -> _Publisher:
    return _Publisher(job)


def reloads() -> int:
    """Returns how often this process, if it is a driver, has replaced code that its job's tasks may have run."""
    identity = _native.identity()
    if identity["is_worker"]:
        return 0
    publisher = _publisher(identity["job_id"])
    if publisher.manifest.length < len(loads.log):
        publisher.update()
    return publisher.reloads


def describe_code(environment: bytes | None) -> tuple[bytes, bytes, list[_native.ObjectRef[Any]], bool]:
    """Implements `Hooks.describe_code`."""
    identity = _native.identity()
    manifest, table = received if identity["is_worker"] else _publisher(identity["job_id"]).update(), None
    present = running_calls.View(manifest, class_updates.present_table())
    if any(it != present for it in running_calls.views.copy().values()):
        _native.note_code_change()  # The answer depends on the call, so no template may keep it.
        manifest, table = running_calls.own_view() or present
    if manifest.edition and environment is not None:
        setup = JobSetup.of_this_job().with_environment(environment)
        environment = setup._replace(edition=manifest.edition).encode_environment()
    classes, refs = class_updates.describe(table)
    return environment or b"", marshal.dumps((manifest.encode(), classes)), refs, reloads() > 0 or bool(classes)
