"""A class's hook runs again in a task, and advances an iterator that shows its first run already.

With `--control`, the hook draws no number.
"""

import sys

import treadle

DRAWS = "--control" not in sys.argv


class Base:
    ids = iter(range(9))

    def __init_subclass__(cls):
        cls.number = next(cls.ids) if DRAWS else None


class Child(Base):
    pass


with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    found, wanted = treadle.get(treadle.remote(lambda kind: next(kind.ids)).remote(Child)), next(Child.ids)
if found != wanted:
    print(f"BUG: got {found}, and not {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
