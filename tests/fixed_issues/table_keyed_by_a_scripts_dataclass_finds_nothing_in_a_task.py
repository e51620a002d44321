"""A script's dict or set whose keys are its own frozen dataclass finds nothing in a task, in silence, if a method of that
class uses the table, or if the table is an attribute of the class. `RATES.get(self, 1.0)` gives the default, and `in` is false.
The same holds for any class of the script with `__eq__` and `__hash__`, an `Enum` among them. No fault is needed.
If an instance is an argument too, only each worker's first task is wrong, so equal calls give different answers.

Promise: V1, values arrive as they were sent (docs/ray.md, "What a value keeps").

Cause: a class that travels by value is first made empty (`_make_unless_known` in python/treadle/_serialization/definitions/class_copies.py),
and gets `__hash__` and `__eq__` only in `_set_state_of_copy`, after all its members and their globals have been unpickled.
So the table is filled while its keys still hash by address, and is never hashed again.

`--control` looks the keys up in the task's own code instead of in methods, and passes.
"""

import sys
from dataclasses import dataclass

import treadle

CONTROL = "--control" in sys.argv


@dataclass(frozen=True)
class Currency:
    code: str

    if not CONTROL:

        def rate(self):
            return RATES.get(self, 1.0)

        def is_blocked(self):
            return self in BLOCKED


RATES = {Currency("EUR"): 1.25, Currency("GBP"): 1.5}
BLOCKED = {Currency("GBP")}


def convert(code, amount):
    currency = Currency(code)
    if CONTROL:
        return amount * RATES.get(currency, 1.0), currency in BLOCKED
    return amount * currency.rate(), currency.is_blocked()


codes = ["EUR", "GBP", "USD"] * 2
expected = [convert(code, 100) for code in codes]
with treadle.init(num_cpus=2, object_store_memory=256 << 20):
    task = treadle.remote(convert)
    found = treadle.get([task.remote(code, 100) for code in codes])
if found != expected:
    print(f"BUG: the tasks give {found}, and the driver {expected}")
    sys.exit(1)
print("ok: the tasks find every key")
