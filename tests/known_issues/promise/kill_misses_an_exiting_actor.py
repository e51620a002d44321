"""One call of a threaded actor calls `exit_actor` while another is running, and the driver then kills the actor. The running call goes
on for 25 s. With `--control` the actor is only killed.
"""

import sys
import time

import treadle
from support.fleets import connected_fleet


@treadle.remote(num_cpus=0, max_concurrency=2)
class Writer:
    def write(self, file):
        while True:
            file.touch()
            time.sleep(0.1)

    def leave(self):
        treadle.actor.exit_actor()


with connected_fleet(1) as fleet:
    writer, file = Writer.remote(), fleet.folder / "file"
    call = writer.write.remote(file)
    time.sleep(2)
    if "--control" not in sys.argv:
        writer.leave.remote()
    time.sleep(1)
    treadle.kill(writer)
    killed_at = time.time()
    treadle.wait([call], timeout=40)
    time.sleep(1)
    late = file.stat().st_mtime - killed_at
print(f"{'BUG' if late > 8 else 'ok'}: the actor last wrote {late:.0f} s after it was killed")
sys.exit(int(late > 8))
