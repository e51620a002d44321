"""A container's `__setitem__` does not run in a reader, unlike with `pickle`, so what it tells a library is lost.

Cause: the contents are restored through the builtin base. With `--control`, the class defines its own pickling.
"""

import logging
import sys

import treadle


class Levels(dict):
    def __setitem__(self, level, name):
        logging.addLevelName(level, name)
        super().__setitem__(level, name)


if "--control" in sys.argv:
    Levels.__reduce__ = lambda self: (Levels, (), None, None, iter(self.items()))
levels = Levels()
wanted = levels[25] = "NOTICE"
with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    found = treadle.get(treadle.remote(lambda _: logging.getLevelName(25)).remote(levels))
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
