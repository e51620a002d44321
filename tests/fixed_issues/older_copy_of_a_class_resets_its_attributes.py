"""A task that gets an older instance of a script's class goes back to that class's older attributes.

Cause: a worker has one class for all copies, and takes the last that it reads. With `--control`, the `put` is later.
"""

import sys

import treadle


class Model:
    rate = 1


@treadle.remote
def rate_of(model, refs):
    treadle.get(refs)
    return model.rate


with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    older = treadle.put(Model())
    wanted = Model.rate = 2
    found = treadle.get(rate_of.remote(Model(), [treadle.put(Model()) if "--control" in sys.argv else older]))
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
