"""One client program. It runs the workloads in parallel until SIGTERM, and then checks that every node still works."""

import itertools
import os
import signal
import threading
import time
import traceback
import zlib
from collections.abc import Callable, Sequence
from functools import partial, update_wrapper
from random import Random

import treadle
from check import (
    client,
    groups,
    observing,
    ownership,
    queues,
    recorder,
    results,
    resumed_runs,
    settings,
    sizes,
    targeted_partition,
)
from check.clock import now
from check.flood import flood
from check.rereads import Rereads
from check.workloads import FORWARDED_THREADS, MANY_OWNERS, PATIENT_THREADS, STOPPING, THREADS, endless, many_owners
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# The time that a workload has to end, even if one of its requests takes as long as it is allowed to.
FINISH_S = 45
# The time that a driver has to exit. It ends its workloads, rereads what was lost, and runs a task on every node.
EXIT_S = 2 * FINISH_S + 40
_REST_S = 0.3
_Workload = Callable[[str, Random], None]


def drive(
    address: str,
    name: str,
    *,
    floods: bool,
    basic: bool,
    patience: float,
    target_host: str | None = None,
    via: str | None = None,
) -> None:
    """Runs the driver until SIGTERM. A `basic` driver runs only what `workloads` has.

    `target_host` is a host that is about to be partitioned, and SIGUSR1 says when it has been. If `address` is a
    forwarder's, `via` is the host of the only node that this driver can reach.
    """
    signal.signal(signal.SIGTERM, lambda *_: STOPPING.set())
    signal.signal(signal.SIGUSR1, lambda *_: targeted_partition.PARTITION_MADE.set())
    # About half of the jobs are idempotent, so that both ways of surviving a silence meet every fault.
    is_idempotent = zlib.crc32(name.encode()) % 2 == 1
    os.environ["TREADLE_IDEMPOTENT"] = str(int(is_idempotent))
    os.environ["TREADLE_JOB_NAME"] = name
    os.environ["TREADLE_USER"] = f"user-{zlib.crc32(name.encode()) // 2 % 2}"
    treadle.init(address=address, patience=patience, priority=[0.5, 1, 2][zlib.crc32(name.encode()) % 3])
    recorder.note(
        "hello",
        job=name,
        idempotent=is_idempotent,
        floods=floods,
        patience=patience,
        cpus=client.cpus_by_host(),
        via=via,
    )
    rows = [[flood]] if floods else [[_targeted_workload(target_host)]] if target_host else _rows(via, basic)
    rows = PATIENT_THREADS if patience else rows
    threads = [
        threading.Thread(target=_run_workloads, args=(f"{name}/{index}", row), daemon=True)
        for index, row in enumerate(rows)
    ]
    rereads = Rereads()
    for thread in threads:
        thread.start()
    _watch_membership()
    deadline = time.monotonic() + FINISH_S
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    stuck = sum(thread.is_alive() for thread in threads) + (not rereads.finish(FINISH_S))
    recorder.note("bye", stuck=stuck, working=_run_on_every_node())


def _targeted_workload(target_host: str) -> _Workload:
    read_across_partition = update_wrapper(
        partial(targeted_partition.read_across_partition, target_host), targeted_partition.read_across_partition
    )
    return targeted_partition.start_actors if recorder.host() == target_host else read_across_partition


def _rows(via: str | None, basic: bool) -> Sequence[Sequence[_Workload]]:
    """Returns the workloads for each thread.

    `many_owners` needs many processes, so in a small cluster only the driver with no node of its own runs it.
    """
    if via:
        return FORWARDED_THREADS
    hosts = client.cpus_by_host()
    runs_many_owners = len(hosts) >= MANY_OWNERS or recorder.host() not in hosts
    rows: list[Sequence[_Workload]] = [*THREADS, [many_owners], [endless]] if runs_many_owners else [*THREADS]
    if not basic:
        rows += [[ownership.kept_refs], [ownership.idle_owners], [ownership.replaced_owners]]
        rows += [[ownership.further_copies], [results.varying_stream], [results.files]]
        rows += [[results.ended_stream, settings.environments, settings.placement]]
        rows += [[queues.shared_queue], [sizes.broadcast], [groups.gang], [observing.listed_actor]]
    # These fill the disks and the history, so only one driver runs them.
    if not basic and recorder.host() == min(hosts):
        rows += [[ownership.cut_lineage], [sizes.wide_task], [sizes.spilled_shuffle], [sizes.bulk_inputs]]
        rows += [[sizes.stage], [sizes.stepped_output]]
    # These workloads need large or many workers, so only the driver with no node of its own runs them.
    if not basic and recorder.host() not in hosts:
        rows += [[results.table, results.table_shuffle], [results.dask_files], [settings.children]]
        rows += [[ownership.long_calls], [ownership.large_reads], [resumed_runs.resumed_shuffle]]
    return rows


def _run_workloads(name: str, row: Sequence[_Workload]) -> None:
    rng = Random(name)
    for turn in itertools.count():
        if STOPPING.wait(_REST_S):
            return
        workload = rng.choice(row)
        title = f"{name}.{workload.__name__}{turn}"
        try:
            workload(title, rng)
        except treadle.exceptions.BackpressureError:
            recorder.note("refused", names=[title], start=now())
        except Exception:
            recorder.note("surprise", message=traceback.format_exc()[-800:])


def _watch_membership() -> None:
    alive: dict[str, str] = {}
    attached = None
    while not STOPPING.is_set():
        time.sleep(0.5)
        try:
            nodes, own = treadle.nodes(), treadle.get_runtime_context().get_node_id()
        except ConnectionError:
            continue
        for node in nodes:
            if not node["Alive"] and node["NodeID"] in alive:
                recorder.note("given_up", node=alive[node["NodeID"]])
        alive = {node["NodeID"]: client.host_of(node) for node in nodes if node["Alive"]}
        # A driver may use a node that is still catching up, and so is not listed as alive.
        running = {node["NodeID"]: node for node in nodes if node["Resources"]}
        if own != attached and own in running:
            recorder.note("attached", node=client.host_of(running[own]))
            attached = own


def _run_on_every_node() -> list[str]:
    answers = [
        _echo.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node["NodeID"], soft=False)).remote()
        for node in treadle.nodes()
        if node["Alive"]
    ]
    ready, _ = treadle.wait(answers, num_returns=len(answers), timeout=30)
    return sorted(treadle.get(ready))


@treadle.remote
def _echo() -> str:
    return recorder.host()
