"""docs/cluster.md says that another user of a node's machine can do only what anyone who reaches its ports can do, and
those ports give no names. But a worker's title, which docs/ray.md promises, shows its function's name to every user,
unless /proc is mounted with `hidepid`. `--control` looks before the actor has started.
"""

import sys

import treadle
from support.strangers import as_stranger


@treadle.remote
class PlanTheMerger:
    def look(self):
        return look()


def look():
    return as_stranger("cat /proc/[0-9]*/cmdline")


with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    seen = look() if "--control" in sys.argv else treadle.get(PlanTheMerger.remote().look.remote())
is_seen = "PlanTheMerger" in seen
print("BUG: another user sees the name PlanTheMerger" if is_seen else "ok: another user sees no name")
sys.exit(int(is_seen))
