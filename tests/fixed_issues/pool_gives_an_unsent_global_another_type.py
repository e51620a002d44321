"""In a pool's process, `type(x) is C` is false for a global that could not be sent, and nothing raises.

Cause: a stand-in cannot answer `type`. With `--control`, the function uses `isinstance`.
"""

import sqlite3
import sys

import treadle
from treadle.util.multiprocessing import Pool

CONTROL, DATABASE = "--control" in sys.argv, sqlite3.connect("")


def is_connected():
    return isinstance(DATABASE, sqlite3.Connection) if CONTROL else type(DATABASE) is sqlite3.Connection


with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1) as pool:
    try:
        found, wanted = pool.apply(is_connected), is_connected()
    except treadle.exceptions.SerializationError as error:
        assert "'DATABASE' could not be sent" in str(error)
        print("ok: the use was refused")
        sys.exit(0)
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
