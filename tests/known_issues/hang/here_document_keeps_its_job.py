"""A submitted script runs `python - <<EOF`, which leaves a process running. That has inherited the here-document's pipe, so it
is taken for a filter, and the job lasts ten minutes longer than its command. With `--control` the program is given with `-c`.
"""

import subprocess
import sys

from faultkit import Fleet
from support.command import COMMAND

PROGRAM = 'import subprocess; subprocess.Popen(["sleep", "700"])'
SCRIPT = f"python -c '{PROGRAM}'" if "--control" in sys.argv else f"python - <<EOF\n{PROGRAM}\nEOF"

with Fleet() as fleet:
    command = [COMMAND, "submit", f"--address={fleet.start()[0].address}", "--", "bash", "-c", SCRIPT]
    try:
        subprocess.run(command, timeout=15, check=True)
    except subprocess.TimeoutExpired:
        print("BUG: the job still runs after 15 s")
        sys.exit(1)
print("ok: the job has ended")
