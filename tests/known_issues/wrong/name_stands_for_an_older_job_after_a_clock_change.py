"""A job succeeds, the machine's clock is set back by a minute, and a job of the same name fails. The name must stand
for the job that ran last, which failed. With `--driver`, only the second driver's clock is slow. The control leaves the
clocks alone.
"""

# also: --driver

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from check.clock import Clock
from faultkit import Fleet
from support.command import past_job

CONTROL, DRIVER = "--control" in sys.argv, "--driver" in sys.argv


def main():
    with tempfile.TemporaryDirectory() as folder, Fleet() as fleet:
        clock = Clock(Path(folder, "clock"))
        os.environ.update({} if DRIVER else clock.environment)
        [node] = fleet.start()
        environment = os.environ | clock.environment | {"TREADLE_JOB_NAME": "nightly"}
        for ending in ("", "1 / 0"):
            program = f"import treadle; treadle.init({node.address!r}); {ending}"
            subprocess.run([sys.executable, "-c", program], env=environment, capture_output=True)
            clock.set_wrong_by(0 if CONTROL else -60)
        outcome = past_job("nightly", f"--address={node.address}")["outcome"]
    return outcome != "failed" and f"`treadle jobs nightly` says {outcome}, but the last job of that name failed"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the name stands for the last job")
    sys.exit(1 if problem else 0)
