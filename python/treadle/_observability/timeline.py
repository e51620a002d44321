"""Collects a job's finished tasks from its nodes, and writes them in the Trace Event format that Perfetto opens."""

from __future__ import annotations

import json
import os
import time
from collections import defaultdict
from typing import TYPE_CHECKING, Any, NamedTuple

from treadle import _native

if TYPE_CHECKING:
    from treadle._native_types import MemberState

Event = dict[str, Any]

_EVERYTHING = 2**64 - 1
_NO_ANSWER = " (does not answer)"


class _Run(NamedTuple):
    """One finished attempt. Its times are microseconds, on this process's wall clock."""

    start: int
    took: int
    name: str
    failed: bool


def timeline(filename: str | os.PathLike[str] | None = None) -> list[Event] | None:
    """Writes a trace of this job's finished tasks and actor calls for <https://ui.perfetto.dev>, or returns its events.

    Each node is a process and each worker a track. A node remembers the job's last 4,096 tasks for each of its CPUs,
    up to 65,536. If it has forgotten some, does not answer or has gone, its title says so.
    """
    events: list[Event] = []
    # Tracks are numbered after the nodes, because Perfetto takes a track with its node's number for a main thread.
    nodes = _native.membership()
    track, running = len(nodes), _running(nodes)
    for process, node in enumerate(sorted(nodes, key=lambda node: node["address"]), start=1):
        by_worker: dict[int, list[_Run]] = {}
        remark = " (has gone, with its list of tasks)" if node["status"] == "dead" else _NO_ANSWER
        if node["node_id"] in running:
            by_worker, remark = finished_runs(node["node_id"])
            if remark == _NO_ANSWER:  # If this process is cut off, it must not wait for every node in turn.
                running = _running(_native.membership())
        events.append(_title("process_name", f"node {node['address']}{remark}", pid=process))
        for worker, runs in sorted(by_worker.items()):
            for lane in _non_overlapping_tracks(runs):
                track += 1
                events.append(_title("thread_name", f"worker {worker}", pid=process, tid=track))
                events += [_slice(run, pid=process, tid=track) for run in lane]
    if filename is None:
        return events
    with open(filename, "w") as file:
        file.write(json.dumps(events))
    return None


def _running(nodes: list[MemberState]) -> set[str]:
    return {node["node_id"] for node in nodes if node["is_running"]}


def finished_runs(node_id: str) -> tuple[dict[int, list[_Run]], str]:
    """Returns the runs of each of a node's workers, and a remark for the node's title if any are missing."""
    by_worker: dict[int, list[_Run]] = defaultdict(list)
    earlier = _EVERYTHING
    while earlier:
        asked_at = time.time_ns() // 1000
        if (page := _native.history(node_id, earlier)) is None:
            return by_worker, _NO_ANSWER
        runs, earlier = page
        if earlier and not runs:
            return by_worker, f" ({earlier:,} earlier tasks forgotten)"
        for name, worker, ended_ago, took, failed in runs:
            by_worker[worker].append(_Run(asked_at - ended_ago - took, took, name, failed))
    return by_worker, ""


def _non_overlapping_tracks(runs: list[_Run]) -> list[list[_Run]]:
    """Divides a worker's runs among tracks. An actor's calls may overlap, but the slices on one track may not."""
    lanes: list[list[_Run]] = []
    for run in sorted(runs):
        lane = next((lane for lane in lanes if lane[-1].start + lane[-1].took <= run.start), None)
        if lane is None:
            lanes.append([run])
        else:
            lane.append(run)
    return lanes


def _title(kind: str, title: str, **place: int) -> Event:
    return {"ph": "M", "name": kind, "args": {"name": title}, **place}


def _slice(run: _Run, **place: int) -> Event:
    category = "failed" if run.failed else "task"
    return {"ph": "X", "name": run.name, "cat": category, "ts": run.start, "dur": run.took, **place}
