"""A task looks for data below some folder named `site-packages`, and the file is added between two lives. The task is adopted
all the same (R1). So it is with `__pycache__`. With `--control` the folder has another name.

Cause: crates/treadle-py/src/worker/effects/excuses.rs knows a job's packages by that name alone.
"""

import sys
import tempfile
import traceback
from pathlib import Path

from faultkit import Fleet
from support.runs import named_run

CONTROL = "--control" in sys.argv
FOLDER = "data" if CONTROL else "site-packages"
OK = "the task ran again"
SCRIPT = f"""
look = lambda: (os.path.exists("{FOLDER}/chunk"), bytes(LARGE))
print(treadle.get(ref := treadle.remote(look).remote())[0])
crash_in(1)
"""


def main():
    with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
        [node] = fleet.start(1, cpus=1)
        Path(folder, FOLDER).mkdir()
        with named_run(node.address, Path(folder)) as run:
            run.live(SCRIPT, -9)
            Path(folder, FOLDER, "chunk").touch()
            if run.live(SCRIPT).stdout != "True\n":
                return "the second life adopted a task that had found nothing"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
