"""A subclass of a library's class that connects on demand (`_cache = None` in the class) is refused once it has been
used.

Promise: V1 (refuse no program that works today and is right). Plain pickle sends it.

Cause: `instances._with_added_attributes` raises for an attribute that cannot be sent whenever the class has a
default, even None.

With `--control`, the driver has not used it.
"""

import sys

import treadle

CONTROL = "--control" in sys.argv
import sqlite3  # noqa: E402

import requests  # noqa: E402


class Client(requests.Session):
    _cache = None

    def look_up(self):
        if self._cache is None:
            self._cache = sqlite3.connect(":memory:")
        return self._cache.execute("select 1").fetchone()[0]


client, wanted = Client(), 1
if not CONTROL:
    client.look_up()
with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    try:
        found = treadle.get(treadle.remote(lambda it: it.look_up()).remote(client))
    except treadle.exceptions.SerializationError as error:
        found = str(error).splitlines()[-1]
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
