"""A run-once set-up that changes both its module and an installed library is skipped in a pool's process, in silence.

Cause: the module's change and the flag come along, and the library's change does not. Running it again would repeat
the module's change. With `--control`, the driver does not call the function first.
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

has_registered, SUFFIXES = False, []
def register():
    global has_registered
    if not has_registered:
        for suffix, kind in own_types().items():
            mimetypes.add_type(kind, suffix)
            SUFFIXES.append(suffix)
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
