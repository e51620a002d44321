"""The node's workers may use 300 MiB. An async actor starts a process that holds 900 MiB for ten seconds. docs/sharing.md
("Memory") says that a worker's use includes the processes that its tasks start, and that the node kills a worker at the
limit, so the call must fail. A task's thread pool and a threaded actor escape in the same way.
`--control` starts the process from an ordinary actor.
"""

import subprocess
import sys

import treadle

COMMAND = [sys.executable, "-c", "import time; data = b'x' * (900 << 20); time.sleep(10)"]


@treadle.remote
class Plain:
    def convert(self):
        return subprocess.run(COMMAND).returncode


@treadle.remote
class Async:
    async def convert(self):
        return subprocess.run(COMMAND).returncode


treadle.init(num_cpus=2, _memory=300 << 20, object_store_memory=100 << 20)
actor = (Plain if "--control" in sys.argv else Async).remote()
try:
    is_stopped = treadle.get(actor.convert.remote(), timeout=60) != 0
except (treadle.exceptions.RayActorError, treadle.exceptions.OutOfMemoryError):
    is_stopped = True
treadle.shutdown()
print(
    "ok: the node enforced its limit"
    if is_stopped
    else "BUG: an actor's process held 900 MiB for 10 s under a limit of 300 MiB"
)
sys.exit(int(not is_stopped))
