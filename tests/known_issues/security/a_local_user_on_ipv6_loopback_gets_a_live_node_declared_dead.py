"""Starts two nodes with `--advertise localhost`, where that name means both ::1 and 127.0.0.1, as it does on Debian. The nodes
listen only on 127.0.0.1. A program with no key then listens on their ports at ::1 and answers with an HTTP error, and a job
stores a large result. No node may be declared dead, because docs/cluster.md says that someone without the key can cause only
silence, and that nothing is deleted. With --control, nothing listens at ::1.
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv
SCRATCH = Path(tempfile.mkdtemp(prefix="t", dir="/tmp"))
os.environ.update(TREADLE_HOME=str(SCRATCH / "home"), XDG_STATE_HOME=str(SCRATCH / "state"))


def cli(*arguments, check=True, timeout=60, **options):
    done = subprocess.run(["treadle", *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    assert done.returncode == 0 or not check, f"treadle {arguments[0]} failed: {done.stderr}"
    return done


def nodes(address="auto"):
    return json.loads(cli("status", "--json", "--brief", "--address", address).stdout)["nodes"]


JOB = """
import os, treadle
treadle.init("auto")
treadle.wait([treadle.remote(os.urandom).remote(8 << 20) for _ in range(4)], num_returns=4, timeout=10)
"""


def answer(listener):
    while True:
        caller, _ = listener.accept()
        caller.recv(4096)
        caller.sendall(b"HTTP/1.1 400 Bad Request\r\n\r\n")


def main():
    (SCRATCH / "hosts").write_text("::1 localhost\n127.0.0.1 localhost\n")
    script = f'mount --bind {SCRATCH}/hosts /etc/hosts && exec "$@"'
    options = "--nodes=2", "--cpus=1", "--object-store-memory=64MiB", "--advertise=localhost", "--port=7400"
    subprocess.run(
        ["unshare", "--mount", "sh", "-c", script, "sh", "treadle", "up", *options], check=True, capture_output=True
    )
    for port in () if CONTROL else (7400, 7401):
        listener = socket.create_server(("::1", port), family=socket.AF_INET6)
        threading.Thread(target=answer, args=(listener,), daemon=True).start()
    subprocess.run([sys.executable, "-c", JOB], capture_output=True, timeout=60)
    time.sleep(2)
    for port in (7400, 7401):
        for node in nodes(f"localhost:{port}"):
            if node["state"] == "dead":
                return 1, f"BUG: the node at {node['address']} is running, and was declared dead for good"
    return 0, "ok: no node was declared dead"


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
