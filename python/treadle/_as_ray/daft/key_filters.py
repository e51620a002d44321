"""Lets the actors that hold the keys of `skip_existing`, or of a checkpoint, be replaced when their node fails.

The keys go to a ledger beside Daft's scheduler, which holds them as objects. Each life of an actor reads its own from
there when it is first asked to filter, by which time Daft has added them all.
"""

from __future__ import annotations

import functools
import threading
from collections import defaultdict
from types import SimpleNamespace
from typing import Any

import treadle
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# This is limited, since its keys may be what kills an actor.
_RESTARTS = 8


class _Ledger:
    def __init__(self) -> None:
        self._keys: defaultdict[int, list[treadle.ObjectRef[Any]]] = defaultdict(list)

    def add(self, number: int, keys: list[Any]) -> None:
        treadle.wait([saved := treadle.put(keys)])
        self._keys[number].append(saved)

    def keys_of(self, number: int) -> list[treadle.ObjectRef[Any]]:
        return self._keys[number]


class _Filter:
    def __init__(self, dafts_filter: Any, ledger: Any) -> None:
        self._filter, self._unread_ledger, self._reading = dafts_filter, ledger, threading.Lock()

    def filter(self, keys: Any) -> Any:
        with self._reading:
            if self._unread_ledger is not None:
                for saved in treadle.get(self._unread_ledger.keys_of.remote(self._filter.worker_id)):
                    self._filter.add_keys(treadle.get(saved))
                self._unread_ledger = None
        return self._filter.filter(keys)


class _Handle:
    """Stands for the handle of one of Daft's actors."""

    def __init__(self, actor: Any, ledger: Any, number: int) -> None:
        self.actor, self.ledger, self._number = actor, ledger, number

    @property
    def add_keys(self) -> Any:
        return SimpleNamespace(remote=functools.partial(self.ledger.add.remote, self._number))

    @property
    def filter(self) -> Any:
        return self.actor.filter


_LEDGER: Any = treadle.remote(num_cpus=0)(_Ledger)
# Like Daft's workers they reserve no CPU, so there is always room for a restart.
_FILTER: Any = treadle.remote(num_cpus=0, scheduling_strategy="SPREAD", max_restarts=_RESTARTS, max_task_retries=-1)(
    _Filter
)


def _adapt_actors(module: Any) -> None:
    def create(*, num_workers: int, max_concurrency_per_worker: int, **_options: Any) -> tuple[list[_Handle], None]:
        here = NodeAffinitySchedulingStrategy(treadle.get_runtime_context().get_node_id(), soft=False)
        ledger = _LEDGER.options(scheduling_strategy=here).remote()
        start = _FILTER.options(max_concurrency=max_concurrency_per_worker).remote
        return [_Handle(start(module.KeyFilterActor(it), ledger), ledger, it) for it in range(num_workers)], None

    def clean_up(handles: list[_Handle], _group: None) -> None:
        for handle in handles:
            treadle.kill(handle.actor)
            treadle.kill(handle.ledger)

    module.create_key_filter_actors, module.cleanup_key_filter_resources = create, clean_up


PATCHES = {"daft.execution.key_filtering_join.actors": _adapt_actors}
