"""Checks that holders replace lost copies without the owner, and that restarts and drains wait for that.

`bench/repair.py` runs these drills at full size.
"""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import treadle
from faultkit import Fleet, Member
from support import MIB, eventually
from support.command import COMMAND
from support.processes import Driver, driver, paused
from support.signals import Log
from treadle import _daemon

# This driver holds objects that cannot be computed again: puts, and results of tasks that may not be retried.
_HOLDER = """
import hashlib, os
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy as On

def digest(value):
    return hashlib.blake2b(value).digest()

@treadle.remote(max_retries=0, num_returns=4, copies={copies})
def make():
    return tuple(os.urandom({size}) for _ in range(4))

treadle.init(address={address!r})
nodes, refs = [node["NodeID"] for node in treadle.nodes()], []
for nth in range({count} // 5):
    refs += make.options(scheduling_strategy=On(nodes[nth % len(nodes)], False)).remote()
    refs.append(treadle.put(os.urandom({size})))
digests = [digest(treadle.get(ref)) for ref in refs]
say(len(refs))
input()

def is_intact(ref, expected):
    try:
        return digest(treadle.get(ref, timeout=60)) == expected
    except treadle.exceptions.RayError:
        return False

say(len(refs) - sum(map(is_intact, refs, digests)))
input()
del refs
say("freed")
input()
"""


@contextlib.contextmanager
def holding(fleet: Fleet, count: int, size: int = MIB, copies: int = 2) -> Iterator[Driver]:
    """Starts a driver on the first node that holds `count` objects."""
    with driver(_HOLDER.format(address=fleet.members[0].address, count=count, size=size, copies=copies)) as holder:
        assert holder.hear() == str(count)
        yield holder


def count_lost(holder: Driver) -> int:
    holder.resume()
    return int(holder.hear())


def assert_nothing_leaks(holder: Driver, fleet: Fleet) -> None:
    """Has the driver drop its refs, and checks that every copy goes. Call this after `count_lost`.

    The driver stays alive, so the copies go only if it knows of every holder.
    """
    holder.resume()
    assert holder.hear() == "freed"
    eventually(lambda: fleet.total("stored_parts") == 0, within_s=5)


def status(node: Member) -> dict[str, dict[str, Any]]:
    """Returns the rows of `treadle status`, by node id."""
    rows = json.loads(_daemon.run("status", "--json", f"--address={node.address}"))["nodes"]
    return {row["node_id"]: row for row in rows}


def all_are_alive(fleet: Fleet) -> bool:
    rows = status(fleet.answering()[0])
    return all(rows.get(node.node_id, {}).get("state") == "alive" for node in fleet.answering())


def restart_each(fleet: Fleet, count: int, size: int, mbit_s: int, gap_s: float) -> dict[str, float]:
    """Kills and restarts each node in turn, `gap_s` after `status` lists all as alive."""
    waits = []
    with holding(fleet, count, size) as holder:
        for node in fleet.members:
            assert node.host
            fleet.network.throttle(node.host, mbit_s)
        for node in list(fleet.members):
            killed_at = time.monotonic()
            fleet.restart(node)
            eventually(lambda: all_are_alive(fleet), within_s=120)
            waits.append(time.monotonic() - killed_at)
            time.sleep(gap_s)
        fleet.network.heal()
        return {"lost": count_lost(holder), "longest_wait_s": round(max(waits), 1)}


def kill_behind_a_paused_driver(fleet: Fleet, count: int, size: int, kills: int, gap_s: float) -> dict[str, float]:
    """Kills nodes while the driver is paused. Its own node dies first, with any messages on their way to the driver."""
    with holding(fleet, count, size) as holder:
        with paused(holder.process):
            for node in fleet.members[:kills]:
                fleet.kill(node)
                time.sleep(gap_s)
        lost = count_lost(holder)
        if not lost:
            assert_nothing_leaks(holder, fleet)
        return {"lost": lost}


def drain(node: Member, *options: str, within_s: float = 100) -> subprocess.CompletedProcess[str]:
    command = [COMMAND, "drain", node.address, f"--address={node.address}", *options]
    done = subprocess.run(command, capture_output=True, text=True, timeout=within_s)
    if done.returncode == 0:
        eventually(lambda: not node.is_running())
    return done


def drain_behind_a_paused_driver(fleet: Fleet, count: int, size: int, drains: int) -> dict[str, float]:
    with holding(fleet, count, size, copies=1) as holder:
        started = time.monotonic()
        with paused(holder.process):
            for node in fleet.members[:drains]:
                done = drain(node, within_s=25)
                assert done.returncode == 0, done.stderr
        drained_s = time.monotonic() - started
        lost = count_lost(holder)
        if not lost:
            assert_nothing_leaks(holder, fleet)
        return {"lost": lost, "drained_s": round(drained_s, 1)}


@treadle.remote
def slow(log: Log, seconds: float) -> int:
    log.add(treadle.get_runtime_context().get_node_id())
    time.sleep(seconds)
    return 42


def drain_under_a_task(fleet: Fleet, folder: Path, task_s: float, *drain_options: str) -> dict[str, float]:
    """Drains the node that runs a task, four times, which is one more than the task's default retries.

    The calling process must be a driver on the fleet.
    """
    log = Log(folder / "attempts")
    ref, drains = slow.remote(log, task_s), []
    for attempt in range(4):
        node_id = log.wait_for(attempt + 1)[attempt]
        node = next(node for node in fleet.members if node.node_id == node_id)
        drains.append(drain(node, *drain_options))
    answer = treadle.get(ref)
    assert all(done.returncode == 0 and "ended 1 task that can run again" in done.stderr for done in drains), drains
    return {"answer": answer, "attempts": len(log.lines())}
