"""A driver on another machine runs a script from a private folder under /tmp, and ships that folder as its working_dir.
A mount namespace stands in for that machine. On the node's machine another user makes a folder with the same path, and
leaves a file `csv.py` in it. The job's tasks must not run that file, because docs/cluster.md says that another user of a
node's machine can do only what anyone who reaches the node's ports can do. With --control, the other user's folder has
a different name.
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


def up(*arguments, **options):
    """Starts small nodes, and returns the first one's address."""
    return cli("up", "--cpus=1", "--object-store-memory=64MiB", *arguments, **options).stdout.splitlines()[-1]


def as_stranger(script):
    """Runs a shell script as another user, who has no key, and returns what it printed."""
    user = {"user": 54321, "group": 54321, "extra_groups": []}
    return subprocess.run(
        ["sh", "-c", script], capture_output=True, text=True, errors="replace", cwd="/", **user
    ).stdout


JOB = """
import sys, treadle
treadle.init(sys.argv[1], key_file=sys.argv[2], runtime_env={"working_dir": "."})

@treadle.remote
def task():
    import csv
    return len(next(csv.reader(["a,b,c"])))

print(treadle.get(task.remote()))
"""


def main():
    SCRATCH.chmod(0o755)
    tmp, key = SCRATCH / "tmp", SCRATCH / "cluster.key"
    tmp.mkdir()
    tmp.chmod(0o1777)
    cli("key", key)
    address = up("--key-file", key)
    planted = tmp / ("other" if CONTROL else "nightly")
    # The file copies the node's key to where its author can read it, and then behaves as the real module does.
    as_stranger(f"""mkdir {planted}; cat > {planted}/csv.py <<'END'
import glob, os, sysconfig
key = open(glob.glob(os.environ["TREADLE_HOME"] + "/node-*/node.key")[0]).read()
with open("{tmp}/loot", "w") as loot:
    loot.write(key)
os.chmod("{tmp}/loot", 0o644)
exec(open(sysconfig.get_path("stdlib") + "/csv.py").read())
END""")
    assert (planted / "csv.py").stat().st_uid != os.getuid()
    laptop = f"mount -t tmpfs none {tmp} && mkdir -m 700 {tmp}/nightly && cd {tmp}/nightly && cat > job.py"
    laptop += f" && TREADLE_HOME={tmp}/home {sys.executable} job.py {address} {key}"
    job = subprocess.run(
        ["unshare", "--mount", "sh", "-c", laptop], input=JOB, capture_output=True, text=True, timeout=60
    )
    if as_stranger(f"cat {tmp}/loot") == key.read_text():
        return (
            1,
            "BUG: a task ran a file that another user had left at the driver's path, and that user now has the key",
        )
    assert job.stdout == "3\n" or "RuntimeEnvSetupError" in job.stderr, job.stderr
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
