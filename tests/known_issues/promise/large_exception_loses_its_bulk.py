"""A task raises an exception with an argument of 9 MiB, on a node whose store has 64 MiB. As on Ray, the reader must get that argument.
With `--control` it has 2 MiB.
"""

import sys

import treadle

SIZE = (2 if "--control" in sys.argv else 9) << 20


class BadBatchError(Exception):
    def __str__(self):
        return "a bad batch"


@treadle.remote
def fail():
    raise BadBatchError(bytes(SIZE))


with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    try:
        treadle.get(fail.remote())
    except BadBatchError as error:
        [batch] = error.cause.args
is_whole = batch == bytes(SIZE)
print("ok: the argument arrived" if is_whole else f"BUG: the argument was replaced by {batch[:100]!r}")
sys.exit(int(not is_whole))
