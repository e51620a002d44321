# also: --path
"""A job is submitted through `JobSubmissionClient` with `"env_vars": {"PYTHONPATH": "/tmp/.../lib"}`, or with `--path` such a `PATH`. On the node's
machine, another user has made that folder. The node runs that user's code as its own user, with the cluster's key at hand, and gives no
warning. The same `runtime_env` in `init`, which is what `--control` does, has the folder left out.

K4: "Other users cannot ... supply its code"; docs/cluster.md: "A node loads code and configuration only from places that its own user, root or
the job controls."

Cause: `apply` in python/treadle/_runtime_env/submitted_env.py puts `env_vars` into the environment as they are. Only
`JobSetup._set_variables`, which workers use, takes the unsafe entries out.
"""

import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle
from treadle.job_submission import JobSubmissionClient

STRANGER = 54321
PLANT = """
mkdir lib
echo "import os; open('$PWD/ran', 'w').write(str(os.getuid()))" > lib/sitecustomize.py
printf '#!/bin/sh\\nid -u > %s/ran\\n' "$PWD" > lib/python && chmod 755 lib/python
"""


def main(folder):
    folder.chmod(0o1777)  # It stands for /tmp.
    subprocess.run(
        ["sh", "-c", PLANT],
        user=STRANGER,
        group=STRANGER,
        extra_groups=[],
        cwd=folder,
        env={"PATH": "/usr/bin:/bin"},
        check=True,
    )
    address = subprocess.check_output(["treadle", "up", "--cpus=1", "--object-store-memory=64MiB"], text=True).split()[
        -1
    ]
    runtime_env = {
        "env_vars": {"PATH": f"{folder}/lib:${{PATH}}"} if "--path" in sys.argv else {"PYTHONPATH": f"{folder}/lib"}
    }
    if "--control" in sys.argv:
        with treadle.init(address, runtime_env=runtime_env):
            assert treadle.get(treadle.remote(lambda: os.system("python -c pass")).remote(), timeout=60) == 0
    else:
        client = JobSubmissionClient(address)
        job, deadline = client.submit_job(entrypoint="python -c pass", runtime_env=runtime_env), time.monotonic() + 60
        while not client.get_job_status(job).is_terminal():
            assert time.monotonic() < deadline, "the job did not end"
            time.sleep(0.1)
    if (folder / "ran").exists():
        return 1, f"BUG: the code of user {STRANGER} ran as the node's user, {(folder / 'ran').read_text().strip()}"
    return 0, "ok: the other user's code did not run"


os.umask(0o022)
with tempfile.TemporaryDirectory(dir="/tmp") as name:
    try:
        status, verdict = main(Path(name))
    except Exception:
        traceback.print_exc()
        status, verdict = 2, "the set-up failed"
    finally:
        subprocess.run(["treadle", "down"], capture_output=True)
print(verdict)
sys.exit(status)
