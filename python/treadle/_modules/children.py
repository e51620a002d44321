"""Has a worker deal with the other nodes for the processes that its tasks have forked, which can reach none.

A child leaves its request in the job's folder and signals the worker, which answers by renaming it. So a worker needs
no thread and no descriptor for this, and a fork costs nothing more.
"""

from __future__ import annotations

import contextlib
import marshal
import os
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from treadle._modules import other_nodes, sightings
from treadle._modules.sightings import Opinion, Sighting
from treadle.exceptions import RayError, RuntimeEnvSetupError

# A process that does not expect this signal ignores it, and a worker has no terminal to send one.
_SIGNAL = signal.SIGWINCH
# The worker's main thread may be in native code that waits for the child.
_ANSWERED_WITHIN_S = 60
_LONGEST_BETWEEN_LOOKS_S = 0.25
_ANSWERS: tuple[Opinion, ...] = "vouches", "objects"

_worker = 0
_unserved_signals = 0


def serve() -> None:
    """Call this on a worker's main thread."""
    global _worker
    _worker = os.getpid()
    signal.signal(_SIGNAL, _on_signal)


def is_child() -> bool:
    return os.getpid() != _worker


def ask(sighting: Sighting) -> Iterator[Opinion]:
    began = time.monotonic()
    with contextlib.suppress(OSError):
        request = _leave(sighting, ".ask")
        while (waited := time.monotonic() - began) < _ANSWERED_WITHIN_S:
            time.sleep(min(waited, _LONGEST_BETWEEN_LOOKS_S))
            for opinion in _ANSWERS:
                if request.with_suffix(f".{opinion}").exists():
                    request.with_suffix(f".{opinion}").unlink()
                    yield opinion
                    return
            os.kill(_worker, _SIGNAL)
    raise RuntimeEnvSetupError(
        f"{sighting.file} may have been replaced since other tasks imported it, and this child process has not been "
        "able to ask its worker. Import the module in the driver, or in the task before it starts the child."
    )


def tell(sighting: Sighting) -> None:
    with contextlib.suppress(OSError):
        _leave(sighting, ".tell")


def _requests() -> Path:
    return Path(sightings.folder, f"requests-to-{_worker}")


def _leave(sighting: Sighting, suffix: str) -> Path:
    _requests().mkdir(exist_ok=True)
    (draft := _requests() / os.urandom(8).hex()).write_bytes(marshal.dumps(tuple(sighting)))
    request = draft.rename(draft.with_suffix(suffix))
    os.kill(_worker, _SIGNAL)
    return request


def _on_signal(_number: int, _frame: object) -> None:
    """Handlers nest, and a pool may have hundreds of children, so only the outermost does the work."""
    global _unserved_signals
    if is_child() or not sightings.folder or (_unserved_signals := _unserved_signals + 1) > 1:
        return
    try:
        while served := _unserved_signals:
            with contextlib.suppress(OSError, RayError):  # The interrupted task is not to blame. A child asks again.
                for request in list(_requests().iterdir()):
                    _carry_out(request)
            _unserved_signals -= served
    finally:
        _unserved_signals = 0


def _carry_out(request: Path) -> None:
    if request.suffix not in (".ask", ".tell"):
        return
    sighting = Sighting._make(marshal.loads(request.read_bytes()))
    if request.suffix == ".ask":
        is_first = sightings.is_first_version(sighting, other_nodes)
        request.rename(request.with_suffix(".vouches" if is_first else ".objects"))
    else:
        request.unlink()
        other_nodes.tell(sighting)
