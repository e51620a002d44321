"""Three common ways for a module to connect on demand fail in a pool's process, once the driver has used them.

Promise: L3 (a program gets what the standard pool gives it, or a typed error; refuse no program that
works today). The third is not even a typed error.

Cause: `is_made_on_demand` looks for a store in the bytecode of plain functions. It sees neither `cached_property`
nor `__new__`. Where it does leave the connection as None, the instance's flag `is_open` is still copied as True.

With `--control`, the driver does not use them first.
"""

import multiprocessing
import sys
import tempfile
from pathlib import Path

import treadle
from support.pools import advised_pool as Pool

CONTROL = "--control" in sys.argv
MODULE = """
import functools, sqlite3

class Singleton:
    instance = None
    def __new__(cls):
        if cls.instance is None:
            cls.instance = super().__new__(cls)
            cls.instance.connection = sqlite3.connect(":memory:")
        return cls.instance

class Flagged:
    def __init__(self):
        self.connection, self.is_open = None, False
    def open(self):
        self.connection, self.is_open = sqlite3.connect(":memory:"), True
    def opened(self):
        if not self.is_open:
            self.open()
        return self.connection

class Store:
    @functools.cached_property
    def database(self):
        return sqlite3.connect(":memory:")

STORE, FLAGGED = Store(), Flagged()

def work(case):
    connection = STORE.database if case == 0 else Singleton().connection if case == 1 else FLAGGED.opened()
    return connection.execute("select 1").fetchone()[0]
"""
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text(MODULE)
sys.path.insert(0, folder.name)
import helpers  # noqa: E402

ITEMS = [0, 1, 2]
if not CONTROL:
    list(map(helpers.work, ITEMS))
with multiprocessing.get_context("fork").Pool(1) as standard:
    wanted = standard.map(helpers.work, ITEMS)
with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1) as pool:
    found = []
    for item in ITEMS:
        try:
            found.append(pool.apply(helpers.work, (item,)))
        except Exception as error:
            found.append(f"{type(error).__name__}: {str(error).splitlines()[-1][:140]}")
if found != wanted:
    print(f"BUG: got {found}, where the standard pool gives {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
