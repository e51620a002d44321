# also: --control
"""A container arrives with its contents, and its `__setitem__` does not run a second time (docs/values.md).

With `--control`, the class defines its own pickling, as that page advises, and the method does run in the reader.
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
levels[25] = "NOTICE"
wanted = {25: "NOTICE"}, "NOTICE" if "--control" in sys.argv else "Level 25"
with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    found = treadle.get(treadle.remote(lambda it: (dict(it), logging.getLevelName(25))).remote(levels))
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
