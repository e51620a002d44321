"""The overload workload. It submits tasks until it is refused, and then every accepted task must give its result."""

import contextlib
from random import Random
from typing import Any

import treadle
from check import client, recorder, remotes
from check.client import SMALL, Named
from check.history import BACKLOG_BYTES
from check.workloads import STOPPING

# An argument of this size is just small enough to stay in the backlog with its task, and not go to a store.
_PADDING = 90 << 10
_BATCH, _REST_S = 200, 20


def flood(name: str, _rng: Random) -> None:
    blocker = _never.remote()
    recorder.note("declare", names=[f"{name}/gate"], pure=True)
    gate = Named(f"{name}/gate", _gate.remote(f"{name}/gate", [blocker]))
    taken: list[Named] = []
    borrowers: list[Named] = []
    try:
        with contextlib.suppress(treadle.exceptions.BackpressureError):
            while len(taken) * _PADDING < 1.25 * BACKLOG_BYTES:
                taken += client.submit([f"{name}/{len(taken)}"], SMALL, [gate], padding=_PADDING)
                if len(taken) == _BATCH:
                    borrowers.append(remotes.spawn(remotes.borrow, f"{name}/borrower", list(taken), 0))
        recorder.note("flooded", gate=gate.name, bytes=len(taken) * _PADDING)
    finally:
        treadle.cancel(blocker)
    # The tasks are read in order and in small batches, so that no request has more than a moment's work to wait for.
    for start in range(0, len(taken), _BATCH):
        batch = taken[start : start + _BATCH]
        client.wait(batch, len(batch))
        client.get(batch)
    client.get(borrowers)
    STOPPING.wait(_REST_S)


@treadle.remote(resources={"what no node has": 1})
def _never() -> None:
    """No node can run this task, so it is pending until it is cancelled."""


@treadle.remote(num_cpus=0, max_retries=-1)
def _gate(name: str, blocker: list[Any]) -> Any:
    with contextlib.suppress(treadle.exceptions.ObjectLostError):
        treadle.wait(blocker)
    return client.make([name], SMALL, "")[0]
