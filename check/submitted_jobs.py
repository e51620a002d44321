"""Jobs that are submitted several times under one id, with retries, and the rules of PROMISES.md for them."""

import os
import time
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

from check import recorder
from check.history import BOUND_S, HEAL_S, Event, Fault, Findings, History

RETRIES = 20
# A job lasts for this many faults, so most machines have one when a fault strikes.
_TURNS_OF_A_JOB = 4


def take_turn(history: Path, turn: int) -> list[str]:
    """Call this after each fault. It lets the oldest job end, and returns a new id, a running one and an ended one."""
    (history / f"nightly-{turn - _TURNS_OF_A_JOB}.end").touch()
    return [f"nightly-{turn - age}" for age in (0, 1, _TURNS_OF_A_JOB + 1) if age <= turn]


def live(name: str) -> None:
    life = recorder.unique()
    while not Path(os.environ[recorder.FOLDER_VARIABLE], f"{name}.end").exists():
        recorder.note("living", name=name, life=life)
        time.sleep(1)


def _lives(history: History) -> dict[str, list[list[Event]]]:
    """Returns the events of each life of each id, in the order in which the lives began."""
    by_name: dict[str, dict[str, list[Event]]] = defaultdict(dict)
    for event in history.events["living"]:
        by_name[event["name"]].setdefault(event["life"], []).append(event)
    return {name: list(lives.values()) for name, lives in by_name.items()}


def ids_run_once(history: History) -> Findings:
    """A command starts again only if its node was lost, and never once it is known to have succeeded."""
    for name, lives in _lives(history).items():
        successes = [each["time"] for each in history.events["listed"] if each["outcomes"].get(name) == "succeeded"]
        for (earlier, *_), (later, *_) in pairwise(lives):
            was_lost = any(
                _may_silence(history, fault, earlier["host"])
                and fault.overlaps(earlier["time"], later["time"], lingering=HEAL_S)
                for fault in history.faults
                if not fault.harmless and not fault.of_disks
            )
            if not was_lost or any(success < later["time"] for success in successes):
                yield f"{name} began on {earlier['host']}, and needlessly again at {later['time']:.2f}"


def _may_silence(history: History, fault: Fault, host: str) -> bool:
    """Whether the fault hit the host, or cut off enough other nodes for those to start a life without it."""
    cut_off = sum(history.node_counts[each] for each in fault.nodes) if fault.breaks_links else 0
    return host in fault.nodes or 2 * cut_off >= history.node_counts.total()


def earlier_lives_end(history: History) -> Findings:
    """An earlier life does nothing once a later has begun, except in the instant at which its machine wakes."""
    for name, lives in _lives(history).items():
        for earlier, (later, *_) in pairwise(lives):
            host, late = earlier[0]["host"], [each["time"] for each in earlier if each["time"] > later["time"]]
            pauses = (fault for fault in history.faults if fault.kind == "freeze" and host in fault.nodes)
            if late and (late[1:] or not any(fault.overlaps(late[0], late[0], lingering=HEAL_S) for fault in pauses)):
                yield f"{name} was still running on {host} at {late[-1]:.2f}, beside a later life"


def lost_jobs_start_again(history: History) -> Findings:
    """No job is still lost at the end that was last seen well before the last fault."""
    last_fault_at = max((fault.start for fault in history.faults), default=0)
    for listing in history.events["listed"][-1:]:
        for name, lives in _lives(history).items():
            if listing["outcomes"].get(name) == "lost" and (seen := lives[-1][-1]["time"]) + BOUND_S < last_fault_at:
                yield f"{name} was lost at {seen:.2f}, and was never started again"
