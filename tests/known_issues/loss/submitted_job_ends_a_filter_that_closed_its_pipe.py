"""A submitted command succeeds, but its filter is ended before it has written its file, because the filter has read a named
pipe to its end and closed it. With `--control` the filter keeps the pipe open.
"""

import sys
import tempfile
from pathlib import Path

from faultkit import Fleet
from support.command import attempt

WORK = "sleep 8; echo $line > out"
FILTER = f"(read line; {WORK}) < pipe" if "--control" in sys.argv else f"(read line < pipe; {WORK})"

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    script = f"cd {folder}; mkfifo pipe; {FILTER} & echo saved > pipe"
    status = attempt("submit", f"--address={fleet.start()[0].address}", "--", "bash", "-c", script).returncode
    is_lost = status == 0 and not Path(folder, "out").exists()
print("BUG: the job succeeded without its output" if is_lost else f"ok: the job's status is {status}")
sys.exit(int(is_lost))
