"""Finds, claims and frees shared names. A name is free only once no instance of its last holder can start a call.

A keeper frees its own name. If the keeper has gone, whoever next uses the name does so.
"""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable

from treadle import _native
from treadle._detached import entries, orders
from treadle._detached.entries import Entry
from treadle.exceptions import ActorUnavailableError, RegistryError

_MOST_SECONDS = 25
# A claim that no keeper has taken up in this time is withdrawn by whoever waits for it.
_CLAIM_SECONDS = 20
# A keeper may outlive its node by this long.
_SECONDS_TO_STOP = 4
_SECONDS_BETWEEN_CENSUSES = 2
_SHORTEST_PAUSE, _LONGEST_PAUSE = 0.005, 0.25


def find(key: str, holder: str | None = None) -> Entry | None:
    """Returns the entry of the name's living holder, after waiting for one that is being created or ended.

    If `holder` is given, any other counts as none.
    """
    began, watch = time.monotonic(), None
    while (entry := entries.read(key)) and entry.state != "ended" and holder in (None, entry.id):
        if watch is None or watch.entry != entry:
            watch = _Watch(entry)
        if watch.is_usable():
            return entry
        if (waited := time.monotonic() - began) > _MOST_SECONDS:
            raise ActorUnavailableError(
                f"The detached {entry.title} is being created, moved or ended, and a node that takes part does not "
                "answer. Its name stays taken meanwhile. Try again, or use `treadle forget` if that node is gone."
            )
        time.sleep(min(_SHORTEST_PAUSE + waited / 20, _LONGEST_PAUSE))
    return None


class _Watch:
    """Watches one version of an entry, and moves it on if the process that should do so has gone."""

    def __init__(self, entry: Entry) -> None:
        self.entry = entry
        self._since = self._next_census_at = time.monotonic()
        self._leases_end_at: float | None = None

    def is_usable(self) -> bool:
        entry = self.entry
        owner = _native.ask_owner_about(entry.target)
        if entry.state == "claimed":
            if owner == "dead" or time.monotonic() - self._since > _CLAIM_SECONDS:
                entries.remove(entry)
        elif owner in ("has it", "lacks it"):
            return entry.state == "kept" and (entry.is_group or owner == "has it")
        elif entry.state == "ending":
            if self._has_stopped(owner == "dead"):
                entries.remove(entry)
        elif self._is_abandoned(owner == "dead"):
            entries.write(entry._replace(state="ending"))
        else:
            return not entry.is_group  # An actor's calls wait for its next keeper.
        return False

    def _is_abandoned(self, is_keeper_dead: bool) -> bool:
        if is_keeper_dead and not self.entry.may_move:
            return True
        if time.monotonic() < self._next_census_at:
            return False
        self._next_census_at = time.monotonic() + _SECONDS_BETWEEN_CENSUSES
        return orders.has_job_ended(self.entry.job)

    def _has_stopped(self, is_keeper_dead: bool) -> bool:
        entry = self.entry
        if entry.is_group or entry.has_stopped:
            return True
        if self._leases_end_at is None and entry.may_move:  # The mandate has ended with the state "kept".
            self._leases_end_at = self._since + _native.lease_seconds()
        elif self._leases_end_at is None and self._is_abandoned(is_keeper_dead):
            self._leases_end_at = time.monotonic() + _SECONDS_TO_STOP + _native.lease_seconds()
        if self._leases_end_at is not None and time.monotonic() > self._leases_end_at:
            return True
        dead = {node["node_id"] for node in _native.membership() if node["status"] == "dead"}
        return not entry.may_move and entry.node in dead


def claim(wanted: Entry, start_keeper: Callable[[], None]) -> Entry:
    """Returns the name's holder. If that is `wanted`, a keeper has taken it up, or else its state is "ended"."""
    while not (claimed := _write_if_free(wanted)):
        if holder := find(wanted.key):
            return holder
    try:
        start_keeper()
        if holder := find(wanted.key, wanted.id):
            return holder
    except RegistryError as error:
        raise RegistryError(
            f"The registry stopped answering, so the detached {wanted.title} may or may not be created. Look for it "
            "again later, or see `treadle status`.",
            is_outcome_unknown=True,
        ) from error
    except BaseException:
        with contextlib.suppress(RegistryError):
            entries.remove(claimed)
        raise
    last = entries.read(wanted.key)
    return last if last and last.id == wanted.id else wanted._replace(state="ended", target="")


def _write_if_free(wanted: Entry) -> Entry | None:
    if (last := entries.read(wanted.key)) is None:
        return entries.write(wanted)
    return entries.write(wanted._replace(version=last.version)) if last.state == "ended" else None


def end(key: str, holder: str) -> None:
    """Returns once this holder has stopped for good, and its name is free."""
    entries.update(key, holder, lambda entry: entry._replace(state="ending") if entry.state == "kept" else None)
    find(key, holder)
