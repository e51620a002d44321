"""Runs Daft's queries while one of its workers is silent for long enough to be given up on.

The arguments are the name of a case below and a folder.
"""

import contextlib
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pandas

import treadle
from faultkit import Fleet

treadle.install_as_ray()

import daft  # noqa: E402

case, folder = sys.argv[1], Path(sys.argv[2])
FILES, ROWS, SILENCE_S = 12, 100, 20
held, resumed, is_open = (folder / name for name in ("held", "resumed", "open"))


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline, "the query made no progress"
        time.sleep(0.05)


def is_first(name: str) -> bool:
    with contextlib.suppress(FileExistsError):
        (folder / name).touch(exist_ok=False)
        return True
    return False


def source(victim: str, others_hold: int) -> Any:
    """The victim holds each file but its first until it has resumed. The others hold their first few until the end."""

    @daft.func.batch(return_dtype=daft.DataType.int64(), use_process=False)  # type: ignore[untyped-decorator]
    def hold(values: Any) -> Any:
        if treadle.get_runtime_context().get_node_id() == victim:
            if not is_first("victim"):
                held.touch()
                wait_until(resumed.exists)
        elif any(is_first(f"holder-{number}") for number in range(others_hold)):
            wait_until(is_open.exists)
        return values

    return daft.read_parquet(f"{folder}/*.parquet").where(hold(daft.col("v")) > 0)


def sums(_fleet: Fleet, victim: Any) -> None:
    """The other workers are full, so Daft has only the victim to give the victim's tasks to."""
    answer = ThreadPoolExecutor().submit(source(victim.node_id, FILES).groupby("k").sum("v").to_pydict)
    wait_until(held.exists)
    victim.freeze()
    resumed.touch()
    time.sleep(SILENCE_S)
    victim.thaw()
    time.sleep(4)
    is_open.touch()
    assert answer.result(60)["v"] == [ROWS] * FILES, answer.result()


def limit(fleet: Fleet, victim: Any) -> None:
    """The victim's claims on the limit arrive when its tasks have been run elsewhere, and one task has yet to claim."""
    answer = ThreadPoolExecutor().submit(source(victim.node_id, 1).limit(FILES * ROWS - 1).to_pydict)
    wait_until(held.exists)
    time.sleep(1)
    fleet.cut_off(victim)
    resumed.touch()
    time.sleep(SILENCE_S)
    fleet.heal()
    time.sleep(8)
    is_open.touch()
    assert len(answer.result(60)["v"]) == FILES * ROWS - 1, len(answer.result()["v"])


def deaths(fleet: Fleet, victim: Any) -> None:
    """Every node but the driver's dies: one in the middle of a query, and the others between two queries."""
    query = source(victim.node_id, FILES).groupby("k").sum("v")
    answer = ThreadPoolExecutor().submit(query.to_pydict)
    wait_until(held.exists)
    fleet.kill(victim)
    is_open.touch()
    assert answer.result(60)["v"] == [ROWS] * FILES, answer.result()
    fleet.kill(*(node for node in others if node is not victim))
    assert daft.read_parquet(f"{folder}/*.parquet").sum("v").to_pydict() == {"v": [ROWS * FILES]}


for number in range(FILES):
    pandas.DataFrame({"k": [number] * ROWS, "v": 1}).to_parquet(folder / f"{number}.parquet")
with Fleet(networked=case == "limit", cpus=2) as fleet, treadle.init(fleet.start(1)[0].address):
    daft.set_runner_ray()
    daft.set_execution_config(scan_tasks_min_size_bytes=1, scan_tasks_max_size_bytes=10)
    others = fleet.start(2)
    while not all(node.workers() for node in others):
        daft.read_parquet(f"{folder}/*.parquet").sum("v").collect()
    {"sums": sums, "limit": limit, "deaths": deaths}[case](fleet, others[1])
