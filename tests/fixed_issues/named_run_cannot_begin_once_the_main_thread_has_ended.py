"""A script does its work in an ordinary thread, and lets its main thread end. `init(resume=...)` then raises
"RuntimeError: can't register atexit after shutdown". docs/resume.md: "leave the script as it is, and set `TREADLE_RESUME`".
With `--control` the run has no name.
"""

import subprocess
import sys
import traceback

from faultkit import Fleet

OK = "the thread ran its task"
SCRIPT = """
import threading, treadle
def work():
    threading.main_thread().join()
    treadle.init({address!r}, resume={name!r})
    print(treadle.get(treadle.remote(lambda: "ran").remote()))
threading.Thread(target=work).start()
"""


def main():
    with Fleet() as fleet:
        [node] = fleet.start(1)
        script = SCRIPT.format(address=node.address, name=None if "--control" in sys.argv else "nightly")
        done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=60)
    if "ran" not in done.stdout:
        return f"the script exited with {done.returncode}, having done nothing: {done.stderr.splitlines()[-1]}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
