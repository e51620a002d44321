"""A task keeps a compressed file open for later tasks, and its worker is in another task as the job ends. With
`--slow-handler` the worker is idle, but an `atexit` function takes a minute. With `--full-disk` the last write fails.

`shutdown` must raise. With `--control` none of that happens, and the file must be whole.
"""

# also: --slow-handler
# also: --full-disk

import atexit
import gzip
import os
import resource
import sys
import tempfile
import time

import treadle
from treadle.exceptions import OutputCutShortError

flag = "--control" if "--control" in sys.argv else "".join(sys.argv[1:])


@treadle.remote
def write(path):
    sys.kept = gzip.open(path, "wb")
    sys.kept.write(b"row")
    if flag == "--slow-handler":
        atexit.register(time.sleep, 60)
    if flag == "--full-disk":
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))


@treadle.remote
def stay_busy(path):
    os.mkdir(path)
    time.sleep(600)


with tempfile.TemporaryDirectory() as folder:
    treadle.init(num_cpus=1)
    treadle.get(write.remote(f"{folder}/rows"))
    if not flag:
        busy = stay_busy.remote(f"{folder}/busy")
        while not os.path.exists(f"{folder}/busy"):
            time.sleep(0.05)
    try:
        treadle.shutdown()
    except OutputCutShortError as error:
        is_right = flag != "--control" and f"{folder}/rows" in str(error)
        print("ok:" if is_right else "BUG:", error)
        sys.exit(not is_right)
    try:
        with gzip.open(f"{folder}/rows") as file:
            is_whole = file.read() == b"row"
    except EOFError:
        is_whole = False
print("ok: the file is whole" if is_whole else "BUG: the job succeeded, and the file is incomplete")
sys.exit(not is_whole)
