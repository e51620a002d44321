"""A running call of an async or threaded actor must not see a class's attribute, or a reload, from after its submission.

Cause: the actor's calls share its classes and modules, and a later call brings the change. With `--control`, the actor
runs one call at a time.
"""

import sys
import time

import treadle


class Model:
    rate = 1


@treadle.remote(max_concurrency=1 if "--control" in sys.argv else 2)
class Reader:
    def read(self, seconds):
        time.sleep(seconds)
        return Model.rate


with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    reader = Reader.remote()
    treadle.get(reader.read.remote(0))
    earlier = reader.read.remote(5)
    Model.rate = 2
    found = treadle.get([earlier, reader.read.remote(0)])
if found != [1, 2]:
    print(f"BUG: got {found}, where the calls were submitted with 1 and 2")
    sys.exit(1)
print(f"ok: got {found}")
