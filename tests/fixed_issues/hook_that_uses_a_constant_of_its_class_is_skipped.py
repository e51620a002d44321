"""A constant of a script's class is built in a task without `__setstate__`, if that method itself uses the constant.

The same holds for `__hash__`, and if the method names a member that leads to an instance.

Promise: V1, "A class that defines its own pickling is obeyed" (docs/ray.md, "What a value keeps").

The hook cannot be sent ahead of the instance, so the task now raises (docs/values.md).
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
    try:
        is_right = treadle.get(treadle.remote(lambda: Limit and DEFAULTS[0].is_restored).remote())
    except treadle.exceptions.SerializationError as error:
        is_right = "in a module" in str(error)
print("ok: the task was right, or was refused" if is_right else "BUG: the constant was built without __setstate__")
sys.exit(not is_right)
