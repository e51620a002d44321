# also: --outsider
"""A coordinator has a named writer that holds a resource, and a producer whose `__ray_shutdown__` finds the writer by name. With
`--outsider` the writer holds nothing, and the producer has one of the driver's actors look for it. The coordinator is dropped, and the
last batch must be written. In the control the producer itself looks for a writer that holds nothing.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle
from support.tasks import Keeper

CONTROL = "--control" in sys.argv
OUTSIDER = "--outsider" in sys.argv and not CONTROL
LICENCE = not (OUTSIDER or CONTROL)


def write(path):
    treadle.get(treadle.get_actor("writer").call.remote(lambda _: path.write_text("data")))


@treadle.remote(num_cpus=0)
class Producer:
    def __init__(self, path, outsider):
        self.path, self.outsider = path, outsider

    def __ray_shutdown__(self):
        time.sleep(2)
        path = self.path
        treadle.get(self.outsider.call.remote(lambda _: write(path))) if OUTSIDER else write(path)


def main():
    def employ(items):
        writers = Keeper.options(name="writer", num_cpus=0, resources={"licence": 1} if LICENCE else {})
        items += [writers.remote(), Producer.remote(path, outsider)]
        treadle.get([actor.__ray_ready__.remote() for actor in items])

    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "output")
        with treadle.init(address="local", num_cpus=2, resources={"licence": 1}, log_to_driver=False):
            outsider = Keeper.remote()
            treadle.get(Keeper.remote().call.remote(employ), timeout=60)
        return not path.exists() and "the last batch was never written"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the last batch was written")
    sys.exit(1 if problem else 0)
