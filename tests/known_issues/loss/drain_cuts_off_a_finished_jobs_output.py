"""`treadle submit --id export -- ... | slow-reader` prints 1.4 MB. Its node is being drained with `--timeout 3600`, so that the job may
finish, and it does. The reader takes 64 KiB every quarter of a second, and never stops reading. There is no fault.

The reader must get every byte (J1: "`submit` relays output byte for byte"; docs/sharing.md: "A job that prints faster than the output of
`submit` is read waits for the reader"), or the drain must not report a clean success (O5). Instead the node leaves as soon as the command has
exited, with the last 2 MiB of output still in its memory. `drain` exits with 0 and no warning. The reader gets a hole in the middle of the
data, `submit` exits with 75, and the job is listed as succeeded, so its `--id` will not run it again. With `--control` there is no drain.

Cause: `Supervisor::run` in crates/treadle-node/src/daemon/jobs/submitted.rs calls `report_running_count`, which lets the drain end, before
`await_submitter(0)`.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from faultkit import Fleet

TREADLE = Path(sys.executable).with_name("treadle")


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (outcome := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return outcome


def require(condition, what, seconds=60):
    if not comes_true(condition, seconds):
        print(f"set-up failed: {what}")
        sys.exit(2)


ROWS = 220_000
EXPECTED = "".join(f"{row}\n" for row in range(1, ROWS + 1)).encode()

with Fleet() as fleet:
    node, other, _ = fleet.start(3)
    variables = os.environ | {"TREADLE_ADDRESS": node.address, "TREADLE_KEY_FILE": str(fleet.key_file)}
    command = f"touch {fleet.folder}/started; until [ -e {fleet.folder}/go ]; do sleep 0.1; done; seq {ROWS}"
    submit = subprocess.Popen(
        [TREADLE, "submit", "--id=export", "--", "sh", "-c", command], env=variables, stdout=subprocess.PIPE
    )
    require((fleet.folder / "started").exists, "the job did not start")
    drain = None
    if "--control" not in sys.argv:
        drain = subprocess.Popen([TREADLE, "drain", "--timeout=3600", node.address], env=variables, stdout=sys.stderr)
        require(lambda: any(it["state"] == "draining" for it in other.membership()), "the drain did not begin")
    (fleet.folder / "go").touch()
    received = b""
    while chunk := submit.stdout.read(64 << 10):
        received += chunk
        time.sleep(0.25)
    statuses = submit.wait(60), drain and drain.wait(90)
if received != EXPECTED:
    print(
        f"BUG: the reader got {len(received)} of {len(EXPECTED)} bytes. `submit` exited with {statuses[0]}, and `drain` with {statuses[1]}"
    )
    sys.exit(1)
print("ok: the reader got every byte")
