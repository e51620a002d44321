"""A bag counts two instances that have no `__eq__`. The counts must be those that Dask's own scheduler gives. With `--control` the keys
are strings.
"""

import sys

import dask.bag

from support.fleets import connected_fleet
from treadle.exceptions import UnsupportedError
from treadle.util.dask import enable_dask_on_treadle


class Key:
    pass


keys = ["a", "b"] if "--control" in sys.argv else [Key(), Key()]


def counts(**options):
    return sorted(
        count for _, count in dask.bag.from_sequence(keys * 4, npartitions=2).frequencies().compute(**options)
    )


assert counts(scheduler="sync") == [4, 4]
with connected_fleet(1), enable_dask_on_treadle():
    try:
        assert counts() == [4, 4]
    except UnsupportedError as error:
        print(f"BUG: {type(error).__name__}, where Dask's own scheduler gives the counts")
        sys.exit(1)
print("ok: the counts are the same")
