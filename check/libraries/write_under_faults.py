"""Writes a table with Modin or Daft while a node fails, and checks the output once the node has had time to wake.

The arguments are the library, the format, the fault and a folder.
"""

import contextlib
import sqlite3
import sys
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np
import pandas
import psutil

import treadle
from faultkit import Fleet

treadle.install_as_ray()

library, kind, fault, folder = sys.argv[1:]
source, output = Path(folder, "source"), Path(folder, "output")
FILES, ROWS = 6, 300_000 if kind == "sql" else 3_000_000
EMPTY_TABLE_BYTES = 100_000
# Daft submits a task again only when its node has been given up on.
PAUSE_S = 25 if library == "daft" else 8


def write(frame: Any) -> None:
    database = f"sqlite:///{output}?timeout=60"
    if library == "daft":
        getattr(frame, f"write_{kind}")(*("rows", database) if kind == "sql" else [str(output)])
    elif kind == "sql":
        frame.to_sql("rows", database, index=False)
    else:
        getattr(frame, f"to_{kind}")(str(output), index=False)


def files() -> list[Path]:
    return sorted(output.iterdir()) if output.is_dir() else [output]


def written() -> Any:
    if kind == "sql":
        return pandas.read_sql("select * from rows", sqlite3.connect(output))
    return pandas.concat(map(getattr(pandas, f"read_{kind}"), files()))


def fail_during_the_write(fleet: Fleet, nodes: list[Any], has_ended: threading.Event) -> None:
    """Fails the node of a worker that has the output open. If only the driver has, any node will do."""
    processes = [(node, worker) for node in nodes for worker in node.workers()] + [(nodes[0], psutil.Process())]
    while not has_ended.is_set():
        if kind == "sql" and not (output.exists() and output.stat().st_size > EMPTY_TABLE_BYTES):
            continue  # The driver makes the table, before any rows are written.
        for node, process in processes:
            with contextlib.suppress(psutil.Error):
                if any(file.path.startswith(str(output)) for file in process.open_files()):
                    if fault == "kill":
                        fleet.kill(node)
                    else:
                        node.freeze()
                        time.sleep(PAUSE_S)
                        node.thaw()
                    return


source.mkdir()
for number, ids in enumerate(np.array_split(np.arange(ROWS), FILES)):
    pandas.DataFrame({"id": ids, "text": ids.astype(str)}).to_parquet(source / f"{number}.parquet", index=False)

with Fleet(cpus=2) as fleet, treadle.init(fleet.start(1)[0].address):
    if library == "daft":
        import daft

        daft.set_runner_ray()
        daft.set_execution_config(scan_tasks_min_size_bytes=1)
        daft.from_pydict({"id": [1]}).sum("id").collect()  # Daft cannot lose its scheduler, so that starts first.
        others = fleet.start(2)
        while not all(node.workers() for node in others):
            frame = daft.read_parquet(str(source))
            frame.sum("id").collect()
    else:
        import modin.pandas

        others = fleet.start(2)
        frame = modin.pandas.read_parquet(source)
        frame["id"].sum()
    has_ended = threading.Event()
    failing = threading.Thread(target=fail_during_the_write, args=(fleet, others, has_ended))
    failing.start()
    try:
        write(frame)
        changed_at = [file.stat().st_mtime_ns for file in files()]
    finally:
        has_ended.set()
        failing.join()
    time.sleep(4)
    assert [file.stat().st_mtime_ns for file in files()] == changed_at, "the output changed after its writer returned"
    assert np.array_equal(np.sort(written()["id"]), np.arange(ROWS))
