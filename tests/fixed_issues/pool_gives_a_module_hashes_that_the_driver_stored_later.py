"""A module's table by `hash` or `id` finds nothing in a pool's process, if a function or a loop has filled it.

Cause: `names_from_addresses` knows only plain assignments at the module's top level. Any other table is the driver's.
With `--control`, the module makes its tables at each call.
"""

import multiprocessing
import sys
import tempfile
from pathlib import Path

import treadle
from support.pools import advised_pool as Pool

CONTROL = "--control" in sys.argv
MODULE = """
import ctypes

libc = ctypes.CDLL(None)
libc.strdup.restype, libc.strlen.argtypes = ctypes.c_void_p, [ctypes.c_void_p]
MISSING = object()

def make():
    return {hash(word) for word in ("a", "the")}, {id(MISSING): "missing"}, libc.strdup(b"hello")

def load():
    global STOP_WORDS, NAMES, HANDLE
    STOP_WORDS, NAMES, HANDLE = make()

load()

def work(item):
    case, is_fresh = item
    stop_words, names, handle = make() if is_fresh else (STOP_WORDS, NAMES, HANDLE)
    if case == "hash":
        return [word for word in ("the", "cat") if hash(word) not in stop_words]
    return names.get(id(MISSING)) if case == "id" else libc.strlen(handle)
"""
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text(MODULE)
sys.path.insert(0, folder.name)
import helpers  # noqa: E402

ITEMS = [(case, CONTROL) for case in ("hash", "id")]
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
