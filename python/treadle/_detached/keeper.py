"""The program of a keeper, which owns one detached actor or group. It runs in the folder that has its order.

A keeper counts while the name's entry has its target. One that may be succeeded confirms that every second, and its
leases run from the last confirmation. Its successor first changes the entry, and then waits for one lease.
"""

from __future__ import annotations

import os
import pickle
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn, TypeVar

from treadle import _native
from treadle._detached import entries, names, orders
from treadle._detached.actors import Blueprint, Sealed, beside_keeper
from treadle._detached.entries import Entry
from treadle._detached.orders import Order
from treadle._runtime_env import task_environment
from treadle._serialization.pickling import DefinitionPickler, dumps
from treadle._session import lifecycle
from treadle.exceptions import ActorUnavailableError, ClusterUnreachableError, RegistryError

T = TypeVar("T")

_LOOK_EVERY_SECONDS = 0.05
_CONFIRM_EVERY_SECONDS = 1.0
# For this long after a constructor has failed, its creator can still learn why.
_SECONDS_TO_EXPLAIN = 10
# With this status a keeper asks to be started again on the same node.
_AGAIN = 75


def _persist(call: Callable[[], T]) -> T:
    """Repeats a call until the registry answers. A keeper has nobody to give the error to."""
    while True:
        try:
            return call()
        except (RegistryError, ActorUnavailableError):
            time.sleep(_CONFIRM_EVERY_SECONDS)


class _Tenure:
    """This keeper's hold on its entry."""

    def __init__(self, order: Order, target: str) -> None:
        self._order, self._target = order, target
        self._confirm_at = 0.0
        self.earlier: Entry | None = None  # What the entry was before this keeper took it.

    def take(self) -> Entry | None:
        """Returns `None` if the name has another holder by now, or a later keeper."""
        life = (int(os.environ["TREADLE_LIFE"]), os.environ["TREADLE_SUBMISSION"])

        def taken(entry: Entry) -> Entry | None:
            if entry.target == self._target:  # An earlier try has had its effect, and its answer was lost.
                return entry
            if entry.life > life or entry.state == "ended":
                return None
            self.earlier = entry
            if entry.state == "claimed":
                job = os.environ["TREADLE_RESUME"] if entry.may_move else life[1]
                entry = entry._replace(state="kept", job=job, user=os.environ["TREADLE_USER"])
            elif entry.restarts_left == 0:
                entry = entry._replace(state="ending")
            else:
                entry = entry._replace(restarts_left=max(entry.restarts_left - 1, -1))
            return entry._replace(target=self._target, life=life, node=None, has_stopped=False)

        return _persist(lambda: entries.update(self._order.key, self._order.id, taken))

    def holds(self) -> bool:
        if time.monotonic() < self._confirm_at:
            return True
        began, asked_at, entry = _persist(lambda: (time.monotonic(), _native.lease_clock(), self._read()))
        if entry is None or entry.state != "kept":
            return False
        if entry.may_move and not entry.is_group:
            _native.set_mandate(asked_at)
        self._confirm_at = began + _CONFIRM_EVERY_SECONDS
        return True

    def record(self, **fields: Any) -> None:
        def changed(entry: Entry) -> Entry | None:
            return entry._replace(**fields) if entry.target == self._target else None

        _persist(lambda: entries.update(self._order.key, self._order.id, changed))

    def free_name(self) -> None:
        while not _persist(lambda: (entry := self._read()) is None or entries.remove(entry)):
            pass

    def _read(self) -> Entry | None:
        entry = entries.read(self._order.key)
        return entry if entry and entry.target == self._target else None


def _keep_group(order: Order) -> int:
    _native.share_groups()
    group = _native.create_group(*order.what)
    tenure = _Tenure(order, group)
    if tenure.take():
        while tenure.holds() and _native.describe_groups(group)[0]["state"] != "REMOVED":
            time.sleep(_CONFIRM_EVERY_SECONDS / 4)
    _native.remove_group(group)
    tenure.free_name()
    return 0


class _ActorKeeper:
    def __init__(self, order: Order) -> None:
        self._blueprint: Blueprint = order.what
        self._actor = _native.announce_actor()
        self._tenure = _Tenure(order, self._actor.task_id().hex())
        self._group: str | None = None  # The id that the actor's detached group had when the actor was put in it.
        self._node = _native.identity()["node_id"]
        self._has_run = self._is_leaving = False

    def run(self) -> int:
        tenure = self._tenure
        if (entry := tenure.take()) is None or tenure.earlier is None:
            return 0
        is_successor = tenure.earlier.state != "claimed"
        if is_successor and not tenure.earlier.has_stopped:
            time.sleep(_native.lease_seconds())
        signal.signal(signal.SIGTERM, lambda _number, _frame: setattr(self, "_is_leaving", True))
        if tenure.holds():
            self._construct(entry.restarts_left, is_successor)
            self._watch(entry.restarts_left)
        has_died = _native.phase_of(self._actor) == "dead"
        is_wanted = tenure.holds()
        self._stop(has_died)
        if is_wanted and entry.may_move and (not has_died or self._has_group_moved()):
            tenure.record(has_stopped=True)
            return _AGAIN
        if is_wanted and has_died and not self._has_run:
            tenure.record(state="ended")
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            time.sleep(_SECONDS_TO_EXPLAIN)
        tenure.free_name()
        return 0

    def _construct(self, restarts: int, is_restart: bool) -> None:
        class_id, name, cls, args, kwargs, details, placement, _ = self._blueprint
        if group := self._find_group():
            self._group, placement = group, placement | {"bundle": (group, *placement["bundle"][1:])}
        template = _native.Template(
            "actor",
            class_id,
            f"{name}.__init__",
            function=_native.Function(Sealed(cls), DefinitionPickler().dumps),
            retries=restarts,
            details=dumps(details._replace(is_restart=is_restart)),
            **task_environment.template_keywords(None),
            **beside_keeper(placement),
        )
        template.construct(self._actor, tuple(map(Sealed, args)), {key: Sealed(it) for key, it in kwargs.items()})

    def _watch(self, restarts: int) -> None:
        """Returns when the actor has died, or must stop. Meanwhile it records each new instance."""
        recorded = None
        while not self._is_leaving and _native.phase_of(self._actor) != "dead" and self._tenure.holds():
            left = restarts if restarts < 0 else _native.restarts_left(self._actor)
            if not (running := _native.nodes_of_own_actors()):
                if self._is_group_in_doubt() and self._has_group_moved():
                    return
            elif left is not None and (running, left) != recorded:
                recorded, self._has_run = (running, left), True
                # A restart that comes of this node's leaving is counted by the next keeper.
                restarts = left if self._is_node_staying() else restarts
                self._tenure.record(node=running[0][1], restarts_left=restarts)
            time.sleep(_LOOK_EVERY_SECONDS)

    def _is_node_staying(self) -> bool:
        return any(
            it["node_id"] == self._node and it["status"] != "draining" and it["is_running"]
            for it in _native.membership()
        )

    def _stop(self, has_died: bool) -> None:
        if not has_died:
            _native.kill_actor(self._actor, False)
        while not _native.has_stopped_everywhere(self._actor):
            time.sleep(_LOOK_EVERY_SECONDS)

    def _find_group(self) -> str | None:
        group = self._blueprint.group
        entry = None if group is None else _persist(lambda: names.find(*group))
        return None if entry is None else entry.target

    def _is_group_in_doubt(self) -> bool:
        return self._group is not None and _native.ask_owner_about(self._group) in ("dead", "silent")

    def _has_group_moved(self) -> bool:
        return self._group is not None and self._find_group() not in (None, self._group)


def _keep() -> int:
    order: Order = pickle.loads(Path(orders.FILE_NAME).read_bytes())
    try:
        lifecycle.init_with(order.setup, order.code)
    except ClusterUnreachableError:
        return _AGAIN
    return _ActorKeeper(order).run() if isinstance(order.what, Blueprint) else _keep_group(order)


def main() -> NoReturn:
    """Runs the keeper in a child, and again if that is killed: standbys act only when the whole node is lost."""
    is_leaving: list[int] = []
    signal.signal(signal.SIGTERM, lambda number, _frame: is_leaving.append(number))
    while not is_leaving:
        if (child := os.fork()) == 0:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            sys.exit(_keep())
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        if status >= 0 and status != _AGAIN:
            sys.exit(status)
        time.sleep(0 if is_leaving else _CONFIRM_EVERY_SECONDS)
    sys.exit(128 + signal.SIGTERM)


if __name__ == "__main__":
    main()
