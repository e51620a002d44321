"""A submitted command starts the reader of a named pipe and then its producer, and waits for neither. The producer is ended before
it has written anything, the reader commits an empty file, and the job succeeds. With `--control` the command waits.
"""

import sys
import tempfile
from pathlib import Path

from faultkit import Fleet
from support.command import attempt

ENDING = "wait" if "--control" in sys.argv else ""

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    script = f"cd {folder}; mkfifo data; (cat > new; mv new out) < data & (sleep 8; echo 1; echo 2) > data & {ENDING}"
    status = attempt("submit", f"--address={fleet.start()[0].address}", "--", "bash", "-c", script).returncode
    is_part = status == 0 and Path(folder, "out").exists() and Path(folder, "out").read_text() != "1\n2\n"
print("BUG: the job succeeded with a part of its output" if is_part else f"ok: the job's status is {status}")
sys.exit(int(is_part))
