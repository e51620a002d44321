"""A set of a script's constants finds nothing in a task, if `__hash__` reads a table that holds other classes, and
methods of those use the set.

Promise: V1, "A class that defines its own pickling is obeyed" (docs/ray.md, "What a value keeps").

The hook cannot be sent ahead of the instance, so the task now raises (docs/values.md).
"""

import sys

import treadle


class Recipe:
    def units(self):
        return METRIC


class Shop:
    def units(self):
        return METRIC


class Unit:
    def is_metric(self):
        return self in METRIC

    def __hash__(self):
        return len(KINDS)

    def __eq__(self, other):
        return isinstance(other, Unit)


KINDS = [Recipe, Shop]
METRIC = {Unit()}


def check():
    return Unit().is_metric()


with treadle.init(num_cpus=1, object_store_memory=256 << 20):
    try:
        is_right = treadle.get(treadle.remote(check).remote())
    except treadle.exceptions.SerializationError as error:
        is_right = "in a module" in str(error)
print("ok: the task was right, or was refused" if is_right else "BUG: the constant was hashed without __hash__")
sys.exit(not is_right)
