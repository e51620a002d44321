"""The node of a job with an `--id` is killed, and that id is stopped and submitted again. The old command's SIGTERM
handler must not delete the new job's output (J4). With `--control` there is no `stop`.
"""

import sys
from pathlib import Path

from faultkit import Fleet
from support import eventually
from support.command import past_job, run, submit

with Fleet() as fleet:
    home, other, _ = fleet.start(3)
    at, output, pid = f"--address={other.address}", fleet.folder / "output", fleet.folder / "pid"
    handler = f"sleep 2; rm {output}; exit 1"
    submit(
        "nightly",
        f"trap '{handler}' TERM; echo $$ >{pid}; echo partial >{output}; sleep 600 & wait",
        "--id=today",
        f"--address={home.address}",
    )
    eventually(output.exists)
    fleet.kill(home)
    eventually(lambda: past_job("today", at)["outcome"] == "lost")
    if "--control" not in sys.argv:
        run("stop", "today", at)
    run("submit", "--id=today", at, "--", "sh", "-c", f"echo whole >{output}")
    eventually(lambda: not Path("/proc", pid.read_text().strip()).exists())
    is_lost = not output.exists()
print(
    "BUG: the old command deleted the output of the job that succeeded"
    if is_lost
    else "ok: the new job waited for the old command"
)
sys.exit(int(is_lost))
