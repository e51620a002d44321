"""A script's `__hash__` or `__setstate__` finds a global table empty in a task, if the instance is inside that table.

Promise: V1, "A class that defines its own pickling is obeyed" (docs/ray.md, "What a value keeps").

Pickle fills a table only after it has built the items, so the task now raises (docs/values.md).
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
    try:
        is_right = treadle.get(treadle.remote(check).remote())
    except treadle.exceptions.SerializationError as error:
        is_right = "in a module" in str(error)
print(
    "ok: the task was right, or was refused" if is_right else "BUG: the constant was hashed while the table was empty"
)
sys.exit(not is_right)
