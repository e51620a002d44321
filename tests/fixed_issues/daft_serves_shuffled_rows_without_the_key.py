# needs: daft
# also: --files
"""Every worker of Daft's listens on the node's advertised address with an Arrow Flight server that asks for no key and does not
encrypt. Under `shuffle_algorithm="flight_shuffle"`, a client with no key reads a job's rows there, with a ticket that consists of small
counters. With `--files`, another user of the machine reads them from the shuffle's files, which have the modes 0755 and 0644, and
are in /tmp by default. The documents admit such a port for Ray Data's disk shuffle, and say nothing of Daft's.

K1: "Without the key ... Connections are encrypted, and they and heartbeats authenticated." K4: another user "can do only what anyone who
reaches the node's ports can do". `--control` uses Daft's default shuffle. A refusal of the setting is right too.

Cause: `_Executor.__init__` in python/treadle/_as_ray/daft/workers.py passes `is_flotilla_worker` and `ip` on to Daft's engine, and the
adapter neither replaces nor refuses that shuffle.
"""

import os
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

import treadle

STRANGER = 54321
CLIENT = """
import itertools, sys
import pyarrow.flight as flight
rows = 0
for port in sys.argv[1:]:
    client = flight.connect(f"grpc://127.0.0.1:{port}")
    for query, step, task, part in itertools.product(range(3), range(6), range(8), range(4)):
        try:
            table = client.do_get(flight.Ticket(f"{query << 32 | step}:{task << 32 | part}".encode())).read_all()
            rows += table["note"].to_pylist().count("confidential")
        except Exception:
            pass
print(rows)
"""


def main(folder):
    folder.chmod(0o1777)  # It stands for /tmp.
    treadle.install_as_ray()
    treadle.init(num_cpus=2, object_store_memory=128 << 20)
    import daft

    daft.set_runner_ray()

    @daft.func(return_dtype=daft.DataType.int64())
    def slow(key):
        (folder / "reducing").touch()
        while not (folder / "go").exists():
            time.sleep(0.05)
        return key

    def query():
        if "--control" not in sys.argv:
            daft.set_execution_config(shuffle_algorithm="flight_shuffle", flight_shuffle_dirs=[str(folder)])
        rows = daft.from_pydict({"key": list(range(1000)), "note": ["confidential"] * 1000})
        return rows.repartition(4, "key").with_column("same", slow(daft.col("key"))).to_pydict()

    running, deadline = ThreadPoolExecutor().submit(query), time.monotonic() + 90
    while not (folder / "reducing").exists():
        if running.done() and "Treadle does not support" in str(running.exception()):
            return 0, "ok: the setting is refused"
        assert time.monotonic() < deadline and not running.done(), running
        time.sleep(0.05)
    if "--files" in sys.argv:
        found = subprocess.run(
            ["grep", "-rls", "confidential", folder],
            user=STRANGER,
            group=STRANGER,
            extra_groups=[],
            cwd="/",
            env={"PATH": "/usr/bin:/bin"},
            capture_output=True,
            text=True,
        ).stdout.split()
        seen = found and f"another user read the rows in {os.path.relpath(found[0], folder)}"
    else:
        own = psutil.Process().children(recursive=True)
        ports = {
            str(it.laddr.port)
            for process in own
            for it in process.net_connections()
            if it.status == "LISTEN" and "python" in process.exe()
        }
        rows = int(subprocess.check_output([sys.executable, "-c", CLIENT, *ports], timeout=60))
        seen = rows and f"a client with no key read {rows} of the job's 1000 rows from a worker's port"
    (folder / "go").touch()
    assert len(running.result(60)["same"]) == 1000
    return (1, f"BUG: {seen}") if seen else (0, "ok: no row was read")


os.umask(0o022)
with tempfile.TemporaryDirectory(dir="/tmp") as name:
    try:
        status, verdict = main(Path(name))
    except Exception:
        traceback.print_exc()
        status, verdict = 2, "the set-up failed"
    treadle.shutdown()
print(verdict, flush=True)
os._exit(status)
