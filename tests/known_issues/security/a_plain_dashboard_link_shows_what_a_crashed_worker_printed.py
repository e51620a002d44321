"""A task prints a secret and its worker then crashes. The script reads /overview with the token of a plain
`treadle dashboard` link. The secret must not be there, because docs/cluster.md says that only a link from
`treadle dashboard --details` shows jobs' error messages and output. With --control, the task raises an exception after
printing, and its worker does not crash.
"""

import json
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

CONTROL = "--control" in sys.argv
SCRATCH = Path(tempfile.mkdtemp(prefix="t", dir="/tmp"))
os.environ.update(TREADLE_HOME=str(SCRATCH / "home"), XDG_STATE_HOME=str(SCRATCH / "state"))


def cli(*arguments, check=True, timeout=60, **options):
    done = subprocess.run(["treadle", *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    assert done.returncode == 0 or not check, f"treadle {arguments[0]} failed: {done.stderr}"
    return done


def up(*arguments, **options):
    """Starts small nodes, and returns the first one's address."""
    return cli("up", "--cpus=1", "--object-store-memory=64MiB", *arguments, **options).stdout.splitlines()[-1]


JOB = """
import ctypes, os, sys, treadle

@treadle.remote(max_retries=0)
def load(secret, crash):
    if crash:  # As a C library does when it logs a fatal error and aborts.
        libc = ctypes.PyDLL(None)
        line = f"FATAL: cannot connect with password={secret}\\n".encode()
        libc.write(2, line, len(line))
        libc.abort()
    print(f"cannot connect with password={secret}")
    raise ConnectionError(secret)

treadle.wait([load.remote(sys.argv[1], sys.argv[2] == "False") for _ in range(10)], num_returns=10)
"""


def main():
    secret = secrets.token_hex(8)
    up()
    subprocess.run(
        [sys.executable, "-c", JOB, secret, str(CONTROL)], check=True, capture_output=True, timeout=60, cwd=SCRATCH
    )
    time.sleep(2)
    link = cli("dashboard").stdout.strip().replace("/?", "/overview?")
    overview = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(link, timeout=20).read().decode()
    failures = [row["what"] for row in json.loads(overview)["failures"]]
    assert failures, "the failure is not listed at all"
    if secret in overview:
        return 1, f"BUG: a link without --details shows: {next(text for text in failures if secret in text)}"
    return 0, "ok: the plain link shows no output"


if __name__ == "__main__":
    try:
        status, verdict = main()
    except Exception:
        traceback.print_exc()
        status, verdict = 2, "the set-up failed"
    finally:
        cli("down", check=False)
        shutil.rmtree(SCRATCH, ignore_errors=True)
    print(verdict)
    sys.exit(status)
