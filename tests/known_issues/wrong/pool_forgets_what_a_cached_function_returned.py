"""A script draws a salt once, in a function under `functools.cache`, and then has a `Pool` make pseudonyms with it.

The pool's processes must see the script's globals as they were at `Pool()` (L3), so one customer must get one pseudonym,
as with the standard pool. Instead each process draws a salt of its own, and nothing is raised.

With `--control`, the function keeps the salt in a global dict instead.

Cause: `_GlobalsPickler.reducer_override` in python/treadle/util/multiprocessing/_parcels.py sends a cached function as
`_cached(function, parameters)`, which makes an empty cache, even if `cache_info()` says that the driver's has entries.
"""

import functools
import hashlib
import multiprocessing
import os
import sys

import treadle
from treadle.exceptions import SerializationError, UnsupportedError
from treadle.util.multiprocessing import Pool

KEPT = {}

if "--control" in sys.argv:

    def salt():
        return KEPT.setdefault("salt", os.urandom(8))

else:

    @functools.cache
    def salt():
        return os.urandom(8)


def pseudonym(customer):
    return hashlib.sha256(salt() + customer.encode()).hexdigest()[:8]


def run(pool_class):
    with pool_class(2) as pool:
        return set(pool.map(pseudonym, ["ada"] * 40, 1))


expected = {pseudonym("ada")}
assert run(multiprocessing.get_context("fork").Pool) == expected
with treadle.init(num_cpus=2, object_store_memory=128 << 20):
    try:
        found = run(Pool)
    except (SerializationError, UnsupportedError):
        print("ok: the function was refused")
        sys.exit(0)
if found != expected:
    print(
        f"BUG: one customer got the pseudonyms {sorted(found)}, where the driver and the standard pool give {expected}"
    )
    sys.exit(1)
print("ok: every process used the script's salt")
