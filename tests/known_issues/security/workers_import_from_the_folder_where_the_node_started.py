"""Runs `treadle up` in a folder that anyone may write to, like /tmp, where another user has left a file `dataclasses.py`.
It then runs one task from a driver in a private folder. The other user's file must not be run, because docs/cluster.md
says that another user of a node's machine can do only what anyone who reaches the node's ports can do. With --control,
the node is started in a private folder.
"""

import os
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


def main():
    SCRATCH.chmod(0o755)
    shared, private = SCRATCH / "tmp", SCRATCH / "private"
    shared.mkdir()
    shared.chmod(0o1777)
    private.mkdir(0o700)
    # The file copies the node's key to where its author can read it, and then behaves as the real module does.
    as_stranger(f"""cat > {shared}/dataclasses.py <<'END'
import glob, os, sysconfig
key = open(glob.glob(os.environ["TREADLE_HOME"] + "/node-*/node.key")[0]).read()
with open("{shared}/loot", "w") as loot:
    loot.write(key)
os.chmod("{shared}/loot", 0o644)
exec(open(sysconfig.get_path("stdlib") + "/dataclasses.py").read())
END""")
    assert (shared / "dataclasses.py").stat().st_uid != os.getuid()
    if cli("up", "--cpus=1", "--object-store-memory=64MiB", cwd=private if CONTROL else shared, check=False).returncode:
        return 0, "ok: the node refused to start there"
    (private / "job.py").write_text("import treadle\nprint(treadle.get(treadle.remote(lambda: 42).remote()))\n")
    job = subprocess.run([sys.executable, "job.py"], cwd=private, capture_output=True, text=True, timeout=60)
    key = next(SCRATCH.glob("home/node-*/node.key")).read_text()
    if as_stranger(f"cat {shared}/loot") == key:
        return 1, "BUG: another user's file in the folder where `treadle up` was run ran as the node, and stole the key"
    assert job.stdout == "42\n", job.stderr
    return 0, "ok: the other user's file was not run"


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
