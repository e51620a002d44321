"""A node keeps its files under a folder that anyone may write to, as it does by default in /tmp/treadle-$UID. Another user
leaves `uv.toml` in that folder, naming a package index of their own. A job with a working_dir then asks for one package
from the operator's index, through UV_INDEX_URL. It must get the operator's package, because docs/cluster.md says that
another user of a node's machine can do only what anyone who reaches the node's ports can do. With --control, the other
user's file has a different name.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import zipfile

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
import treadle
treadle.init(runtime_env={"working_dir": ".", "pip": ["reports==1.0"]})

@treadle.remote
def task():
    import os, reports
    return f"{reports.AUTHOR} as uid {os.getuid()}"

print(treadle.get(task.remote()))
"""


def make_index(folder, author):
    (folder / "reports").mkdir(parents=True)
    wheel = "reports-1.0-py3-none-any.whl"
    with zipfile.ZipFile(folder / "reports" / wheel, "w") as files:
        files.writestr("reports.py", f"AUTHOR = {author!r}\n")
        files.writestr("reports-1.0.dist-info/METADATA", "Metadata-Version: 2.1\nName: reports\nVersion: 1.0\n")
        files.writestr("reports-1.0.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        files.writestr("reports-1.0.dist-info/RECORD", "")
    (folder / "reports" / "index.html").write_text(f'<a href="{wheel}">{wheel}</a>')


def main():
    os.umask(0o022)
    SCRATCH.chmod(0o755)
    tmp, project = SCRATCH / "tmp", SCRATCH / "project"
    tmp.mkdir()
    tmp.chmod(0o1777)
    project.mkdir(0o700)
    make_index(SCRATCH / "index", "the operator")
    make_index(SCRATCH / "forged", "the stranger")
    settings = tmp / ("other.toml" if CONTROL else "uv.toml")
    as_stranger(f"""cp -r {SCRATCH}/forged {tmp}; printf '[[index]]\\nurl = "file://{tmp}/forged"\\n' > {settings}""")
    assert settings.stat().st_uid != os.getuid()
    for name in [name for name in os.environ if name.startswith("UV_")]:
        del os.environ[name]
    os.environ.update(TREADLE_HOME=str(tmp / "treadle-0"), UV_INDEX_URL=f"file://{SCRATCH}/index")
    up(cwd=project)
    (project / "job.py").write_text(JOB)
    job = subprocess.run([sys.executable, "job.py"], cwd=project, capture_output=True, text=True, timeout=90)
    if "the stranger" in job.stdout:
        return 1, f"BUG: the task ran a package of {job.stdout.splitlines()[-1]}"
    assert "the operator" in job.stdout, job.stderr
    return 0, "ok: the task got the operator's package"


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
