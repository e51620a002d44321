"""A module's run-once set-up never runs in a pool's process if the driver has run it, so the numbers differ in silence.

Promise: L3 (a program gets what the standard pool gives it, or a typed error; refuse no program that
works today).

Cause: the mirror brings the record that the set-up has run (an entry of `functools.cache`, a flag), but not its
work, which lies in a library. `guards_a_librarys_set_up` knows only a False/True flag in a function that names no
own module or function.

With `--control`, the driver does not call the function first.
"""

import multiprocessing
import sys
import tempfile
from pathlib import Path

import treadle
from support.pools import advised_pool as Pool

CONTROL = "--control" in sys.argv
MODULE = """
import decimal, functools, mimetypes

@functools.cache
def set_precision():
    decimal.getcontext().prec = 3

def own_types():
    return {".xyz9": "text/x-own"}

has_registered = False
def register():
    global has_registered
    if not has_registered:
        for suffix, kind in own_types().items():
            mimetypes.add_type(kind, suffix)
        has_registered = True

def work(case):
    if case == "cache":
        set_precision()
        return str(decimal.Decimal(1) / 3)
    register()
    return mimetypes.guess_type("a.xyz9")[0]
"""
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text(MODULE)
sys.path.insert(0, folder.name)
import helpers  # noqa: E402

ITEMS = ["cache", "flag"]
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
