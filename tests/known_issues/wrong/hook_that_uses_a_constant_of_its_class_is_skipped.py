"""A constant of a script's class is built in a task without `__setstate__`, if that method itself uses the constant.

The same holds for `__hash__`, and if the method names a member that leads to an instance.

Promise: V1, "A class that defines its own pickling is obeyed" (docs/ray.md, "What a value keeps").

Cause: a method is unpickled together with its globals, so python/treadle/_serialization/early_members.py cannot send
it ahead of the instance.
"""

import sys

import treadle


class Limit:
    is_restored = False

    def __init__(self, most):
        self.most = most

    def __setstate__(self, state):
        self.most, self.is_restored = state.get("most") or DEFAULTS[0].most, True


DEFAULTS = [Limit(3)]
with treadle.init(num_cpus=1, object_store_memory=256 << 20):
    if not treadle.get(treadle.remote(lambda: Limit and DEFAULTS[0].is_restored).remote()):
        print("BUG: the constant was built without __setstate__")
        sys.exit(1)
print("ok: the constant was built with __setstate__")
