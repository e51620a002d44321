"""A constant that is an instance of a script's class, and that a method of that class uses (`ORIGIN = Point(0, 0)`), is
unpickled in a task without the class's `__setstate__`, `__new__` or `__init__`.

- `__setstate__` is skipped in silence, so the task answers wrongly.
- A `NamedTuple`, or a frozen dataclass with slots, fails every task that uses the class.

Promise: V1, "A class that defines its own pickling is obeyed" (docs/ray.md, "What a value keeps").

Cause: that of table_keyed_by_a_scripts_dataclass_finds_nothing_in_a_task.py. The class is empty until `_set_state_of_copy` in
python/treadle/_serialization/definitions/class_copies.py, and its methods' globals are unpickled before that.

With `--control` only the task's own code uses the constants, and all three pass.
"""

import re
import sys
from dataclasses import dataclass
from typing import NamedTuple

import treadle

CONTROL = "--control" in sys.argv


class Cleaner:
    compiled = None

    def __init__(self, pattern):
        self.pattern, self.compiled = pattern, re.compile(pattern)

    def __getstate__(self):
        return {"pattern": self.pattern}

    def __setstate__(self, state):
        self.__init__(state["pattern"])

    def clean(self, text):
        return self.compiled.sub("", text) if self.compiled else text

    if not CONTROL:

        def is_default(self):
            return self.pattern == DEFAULT.pattern


class Point(NamedTuple):
    x: int

    if not CONTROL:

        def distance(self):
            return self.x - ORIGIN.x


@dataclass(frozen=True, slots=True)
class Money:
    cents: int

    if not CONTROL:

        def is_zero(self):
            return self == ZERO


DEFAULT, ORIGIN, ZERO = Cleaner(r"\d"), Point(0), Money(0)
wrong = []
with treadle.init(num_cpus=1, object_store_memory=256 << 20):
    for function in (lambda: DEFAULT.clean("card 1234"), lambda: ORIGIN.x, lambda: ZERO.cents):
        try:
            found = treadle.get(treadle.remote(function).remote())
        except treadle.exceptions.RayTaskError as error:
            found = error.cause
        if found != function():
            wrong.append(f"{found!r} for {function()!r}")
if wrong:
    print(f"BUG: the tasks give {'; '.join(wrong)}")
    sys.exit(1)
print("ok: every constant arrives as it was")
