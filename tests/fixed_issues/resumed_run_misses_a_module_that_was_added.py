"""A task imports `rules_<region>` if there is one, and the user adds it between two lives. The task is adopted all the same (R1).
With `--control` the script names the module.
"""

import sys
import tempfile
import traceback
from pathlib import Path

from faultkit import Fleet
from support.runs import named_run

CONTROL = "--control" in sys.argv
OK = "the task ran again"
SCRIPT = f"""
import importlib.util
look = lambda region: (bool(importlib.util.find_spec({"'rules_eu'" if CONTROL else "'rules_' + region"})), bytes(LARGE))
print(treadle.get(ref := treadle.remote(look).remote("eu"))[0])
crash_in(1)
"""


def main():
    with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
        [node] = fleet.start(1, cpus=1)
        Path(folder, "data").mkdir()
        with named_run(node.address, Path(folder)) as run:
            run.live(SCRIPT, -9)
            Path(folder, "rules_eu.py").touch()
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
