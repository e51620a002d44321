"""Starts a node with `--dir /tmp/.../treadle/node`, where another user has made the folder `treadle` first. That user
then moves the node's folder aside and puts one of their own in its place, and a job spills objects. The node must refuse
such a --dir or keep the objects private, because docs/cluster.md says that the node's files are closed to other users
of its machine. With --control, the parent folder belongs to the node's user.
"""

import os
import secrets
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv
SCRATCH = Path(tempfile.mkdtemp(prefix="t", dir="/tmp"))
os.environ.update(TREADLE_HOME=str(SCRATCH / "home"), XDG_STATE_HOME=str(SCRATCH / "state"))


def cli(*arguments, check=True, timeout=60, **options):
    done = subprocess.run(["treadle", *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    assert done.returncode == 0 or not check, f"treadle {arguments[0]} failed: {done.stderr}"
    return done


def as_stranger(script):
    """Runs a shell script as another user, who has no key, and returns what it printed."""
    user = {"user": 54321, "group": 54321, "extra_groups": []}
    return subprocess.run(
        ["sh", "-c", script], capture_output=True, text=True, errors="replace", cwd="/", **user
    ).stdout


JOB = """
import sys, treadle
treadle.init(sys.argv[1], key_file=sys.argv[2])
refs = [treadle.put(sys.stdin.readline().encode() * 40_000) for _ in range(20)]
treadle.wait(refs, num_returns=len(refs))
print("saved", flush=True)
sys.stdin.read()
"""


def main():
    SCRATCH.chmod(0o755)
    tmp, key, secret = SCRATCH / "tmp", SCRATCH / "cluster.key", secrets.token_hex()
    tmp.mkdir()
    tmp.chmod(0o1777)
    parent = tmp / "treadle"
    parent.mkdir() if CONTROL else as_stranger(f"mkdir -m 777 {parent}")
    cli("key", key)
    command = [
        "treadle",
        "node",
        "--cpus=1",
        "--object-store-memory=16MiB",
        f"--key-file={key}",
        f"--dir={parent}/node",
    ]
    node = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, umask=0o022)
    address = node.stdout.readline().strip()
    if not address:
        assert not CONTROL
        return 0, "ok: the node refused that --dir"
    as_stranger(f"cd {parent} && mv node aside && mkdir -m 777 node node/spill")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    elsewhere = os.environ | {"TREADLE_HOME": str(SCRATCH / "elsewhere")}
    job = subprocess.Popen([sys.executable, "-c", JOB, address, key], env=elsewhere, **pipes)
    try:
        job.stdin.write(f"{secret}\n" * 20)
        job.stdin.flush()
        assert job.stdout.readline() == "saved\n"
        assert list(parent.glob("*/spill/*")), "nothing was spilled"
        read = as_stranger(f"grep -rlF {secret} {parent}").split()
    finally:
        job.kill()
    if read:
        return 1, f"BUG: another user read a job's objects in {len(read)} spill files"
    return 0, "ok: the other user could read nothing"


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
