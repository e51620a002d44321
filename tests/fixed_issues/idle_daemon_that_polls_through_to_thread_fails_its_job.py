"""A task keeps a log shipper: a daemon thread whose event loop polls a queue with `asyncio.to_thread(queue.get, timeout=...)`. The task
waits until all is shipped. Nothing is lost and Python would exit, yet the job fails with 75 (J1; docs/sharing.md: a daemon does not
count). With `--control` the daemon polls the queue itself.

Cause: `_works_for_a_finished_task` counts what an exempt daemon gives to any executor, even asyncio's hidden one.
"""

import os, sys, tempfile
from faultkit import Fleet
from support.command import attempt

SCRIPT = r"""
import os, sys, time, treadle
from pathlib import Path
folder, is_control = Path(sys.argv[1]), sys.argv[2] == "True"
def wait_for(name):
    while not (folder / name).exists():
        time.sleep(0.05)
import asyncio, queue, threading
def task():
    lines = queue.Queue()
    async def ship():
        while True:
            try:
                print(lines.get(timeout=0.5) if is_control else await asyncio.to_thread(lines.get, timeout=0.5))
                lines.task_done()
            except queue.Empty:
                pass
    threading.Thread(target=lambda: asyncio.run(ship()), daemon=True).start()
    lines.put("shipped"), lines.join()
treadle.get(treadle.remote(task).remote())
time.sleep(1.2)
"""
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start()
    done = attempt("submit", "--address", node.address, "python", "-c", SCRIPT, folder, str("--control" in sys.argv))
    status, files, said = done.returncode, sorted(os.listdir(folder)), done.stdout.strip().rpartition("\n")[2]
is_bug = status == 75
assert is_bug or status in (0, 75), done
print(f"{'BUG' if is_bug else 'ok'}: the job's status is {status}, and it said {said!r}")
sys.exit(int(is_bug))
