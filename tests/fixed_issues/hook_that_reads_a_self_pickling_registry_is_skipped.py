"""A set of a script's constants finds nothing in a task, if `__hash__` reads an object in which the task finds the class,
and that object has its own way of being pickled.

Promise: V1, "A class that defines its own pickling is obeyed" (docs/ray.md, "What a value keeps").

The hook cannot be sent ahead of the instance, so the task now raises (docs/values.md).
"""

import sys

import treadle


class Registry:
    def __setstate__(self, state):
        self.kinds = state["kinds"]


class Unit:
    def __hash__(self):
        return len(REGISTRY.kinds)

    def __eq__(self, other):
        return isinstance(other, Unit)

    def is_metric(self):
        return self in METRIC


REGISTRY = Registry()
REGISTRY.kinds = [Unit]
METRIC = {Unit()}


def check():
    return REGISTRY.kinds[0]().is_metric()


with treadle.init(num_cpus=1, object_store_memory=256 << 20):
    try:
        is_right = treadle.get(treadle.remote(check).remote())
    except treadle.exceptions.SerializationError as error:
        is_right = "in a module" in str(error)
print("ok: the task was right, or was refused" if is_right else "BUG: the constant was hashed without __hash__")
sys.exit(not is_right)
