# also: --fifo
# also: --slow
"""A submitted command succeeds, but its filter is ended before it has written its file, because a server holds the filter's
pipe open. With `--fifo` the filter reads a named pipe, and with `--slow` it outlasts the limit for filters, which is shortened here.
With `--control` it does none of these.
"""

import gzip
import json
import subprocess
import sys
import tempfile
from pathlib import Path

SCRIPTS = {
    "": "exec > >(gzip > out.gz); sleep 600 & echo saved",
    "--fifo": "mkfifo pipe; (sleep 5; gzip > out.gz) < pipe & echo saved > pipe",
    "--slow": "echo saved > >(sleep 9; gzip > out.gz)",
    "--control": "echo saved > >(sleep 4; gzip > out.gz)",
}
RUNNER = """
import json, sys
from treadle import _job_runner as runner

runner._MINUTES_FOR_FILTERS = 0.1
sys.exit(runner.run(sys.argv[1], runner.Submission(json.loads(sys.argv[2]), 0, sys.argv[1], None, None)))
"""

with tempfile.TemporaryDirectory() as folder:
    command = ["bash", "-c", f"cd {folder}; {SCRIPTS[''.join(sys.argv[1:])]}"]
    arguments = [sys.executable, "-c", RUNNER, f"{folder}/scratch", json.dumps(command)]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE) as runner:
        status = runner.wait(60)
    file = Path(folder, "out.gz")
    is_lost = status == 0 and not (file.exists() and gzip.decompress(file.read_bytes()) == b"saved\n")
print("BUG: the job succeeded without its output" if is_lost else f"ok: the job's status is {status}")
sys.exit(int(is_lost))
