"""A command is submitted from a folder that its node lacks, and writes a file by a relative path. The job succeeds without a
warning, and the file is deleted. With `--control` the node has the folder.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from faultkit import Fleet
from support.command import COMMAND

HIDDEN = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && mkdir "$0/own" && cd "$0/own" && exec "$@"']

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    command = [COMMAND, "submit", f"--address={fleet.start()[0].address}", "--", "sh", "-c", "echo 1 > result; pwd"]
    prefix = [] if "--control" in sys.argv else [*HIDDEN, folder]
    done = subprocess.run([*prefix, *command], cwd=folder, stdout=subprocess.PIPE, text=True, check=False)
    if not done.stdout.startswith(os.sep):
        sys.exit(2)
    is_lost = done.returncode == 0 and not Path(done.stdout.strip(), "result").exists()
print("BUG: the job succeeded, and its file is gone" if is_lost else "ok: the file was kept")
sys.exit(int(is_lost))
