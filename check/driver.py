"""One client program: runs the scenes side by side until it gets SIGTERM, then sees that every node still works."""

import itertools
import signal
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from functools import partial, update_wrapper
from random import Random

import treadle
from check import ambush, client, journal
from check.clock import now
from check.flood import flood
from check.rereads import Rereads
from check.scenes import CROWD, CURTAIN, FORWARDED_THREADS, THREADS, crowd, endless
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# Time for a scene to end, though one of its requests takes as long as it may.
FINISH_S = 45
# For the scenes, then for the last reads of what was lost, and then for a task on every node.
EXIT_S = 2 * FINISH_S + 40
_REST_S = 0.3
_Scene = Callable[[str, Random], None]


def drive(address: str, name: str, *, floods: bool, ambushed: str | None = None, via: str | None = None) -> None:
    """`ambushed` is a host that is about to be cut off. SIGUSR1 says that it has been.

    `via` is the host of the only node that this driver can reach, if `address` is that of a forwarder.
    """
    signal.signal(signal.SIGTERM, lambda *_: CURTAIN.set())
    signal.signal(signal.SIGUSR1, lambda *_: ambush.SPRUNG.set())
    treadle.init(address=address)
    journal.note("hello", job=name, floods=floods, cpus=client.cpus_by_host(), via=via)
    rows = [[flood]] if floods else [[_part_in_ambush(ambushed)]] if ambushed else _rows(via)
    threads = [
        threading.Thread(target=_play, args=(f"{name}/{index}", row), daemon=True) for index, row in enumerate(rows)
    ]
    rereads = Rereads()
    for thread in threads:
        thread.start()
    _watch_roster()
    deadline = time.monotonic() + FINISH_S
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    stuck = sum(thread.is_alive() for thread in threads) + (not rereads.finish(FINISH_S))
    journal.note("bye", stuck=stuck, working=_roll_call())


def _part_in_ambush(ambushed: str) -> _Scene:
    detour = update_wrapper(partial(ambush.detour, ambushed), ambush.detour)
    return ambush.muster if journal.host() == ambushed else detour


def _rows(via: str | None) -> Sequence[Sequence[_Scene]]:
    """A crowd takes many processes, so in a small cluster only the driver with no node of its own gathers one."""
    if via:
        return FORWARDED_THREADS
    hosts = client.cpus_by_host()
    gathers = len(hosts) >= CROWD or journal.host() not in hosts
    return [*THREADS, [crowd], [endless]] if gathers else THREADS


def _play(name: str, row: Sequence[_Scene]) -> None:
    chance = Random(name)
    for turn in itertools.count():
        if CURTAIN.wait(_REST_S):
            return
        scene = chance.choice(row)
        title = f"{name}.{scene.__name__}{turn}"
        try:
            scene(title, chance)
        except treadle.exceptions.BackpressureError:
            journal.note("refused", names=[title], start=now())
        except Exception:
            journal.note("surprise", message=traceback.format_exc()[-800:])


def _watch_roster() -> None:
    alive: dict[str, str] = {}
    attached = None
    while not CURTAIN.is_set():
        time.sleep(0.5)
        try:
            nodes, own = treadle.nodes(), treadle.get_runtime_context().get_node_id()
        except ConnectionError:
            continue
        for node in nodes:
            if not node["Alive"] and node["NodeID"] in alive:
                journal.note("given_up", node=alive[node["NodeID"]])
        alive = {node["NodeID"]: client.host_of(node) for node in nodes if node["Alive"]}
        if own != attached and own in alive:
            journal.note("attached", node=alive[own])
            attached = own


def _roll_call() -> list[str]:
    answers = [
        _echo.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node["NodeID"], soft=False)).remote()
        for node in treadle.nodes()
        if node["Alive"]
    ]
    ready, _ = treadle.wait(answers, num_returns=len(answers), timeout=30)
    return sorted(treadle.get(ready))


@treadle.remote
def _echo() -> str:
    return journal.host()
