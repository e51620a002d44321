"""A task submits a writer. The task's worker is paused and replaced, and the retry's writer completes the output. The loser's
writer then gets a `KeyboardInterrupt`, and its handler, which removes a partial file, deletes the winner's output (C10).
With `--control` nothing is paused.
"""

import os
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle
from faultkit import Fleet
from support import eventually
from support.processes import is_gone

CONTROL = "--control" in sys.argv
OK = "the output is whole"


def await_file(path):
    while not path.exists():
        time.sleep(0.05)


@treadle.remote
def write(folder):
    is_first = not (folder / "began").exists()
    try:
        if is_first:
            (folder / "writer").write_text(str(os.getpid()))
            (folder / "began").touch()
            await_file(folder / "go")  # This one is slow.
        (folder / "output").write_text("whole")
    except BaseException:
        (folder / "output").unlink(missing_ok=True)
        raise
    finally:
        if is_first:
            (folder / "first ended").touch()


@treadle.remote
def export(folder):
    write.remote(folder)
    (folder / f"{os.getpid()}.pid").touch()
    await_file(folder / "output")
    return "exported"


def main():
    with Fleet() as fleet, tempfile.TemporaryDirectory() as name:
        [node], folder = fleet.start(1, cpus=5), Path(name)
        with treadle.init(node.address):
            result = export.remote(folder)
            eventually(lambda: list(folder.glob("*.pid")) and (folder / "began").exists())
            writer = int((folder / "writer").read_text())
            if not CONTROL:
                os.kill(pid := int(next(folder.glob("*.pid")).stem), signal.SIGSTOP)
                assert treadle.get(result, timeout=60) == "exported"
                eventually(lambda: (folder / "output").read_text() == "whole")
                if Path(f"/proc/{pid}").exists():
                    os.kill(pid, signal.SIGCONT)
            else:
                (folder / "go").touch()
            eventually(lambda: (folder / "first ended").exists() or is_gone(writer))
            assert treadle.get(result, timeout=30) == "exported"
        if not (folder / "output").exists():
            return "the task succeeded, and the loser's writer then deleted the output"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
