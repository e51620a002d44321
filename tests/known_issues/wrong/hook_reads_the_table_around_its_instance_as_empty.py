"""A script's `__hash__` or `__setstate__` finds a global table empty in a task, if the instance is inside that table.

Promise: V1, "A class that defines its own pickling is obeyed" (docs/ray.md, "What a value keeps").

Cause: the table travels with the class, and pickle fills it only after it has built the items. The class is complete by
then, so python/treadle/_serialization/early_members.py takes no part.
"""

import sys

import treadle


class Unit:
    def __hash__(self):
        return len(SETTINGS)

    def __eq__(self, other):
        return isinstance(other, Unit)


SETTINGS = {"kind": Unit, "metric": set()}
SETTINGS["metric"].add(Unit())


def check():
    return SETTINGS["kind"]() in SETTINGS["metric"]


with treadle.init(num_cpus=1, object_store_memory=256 << 20):
    if not treadle.get(treadle.remote(check).remote()):
        print("BUG: the constant was hashed while the table was empty")
        sys.exit(1)
print("ok: the set finds its member")
