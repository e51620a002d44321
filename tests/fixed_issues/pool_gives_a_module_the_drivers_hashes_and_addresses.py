"""What a module computes at import for its own process is overwritten with the driver's, in a pool's process.

Tables by `hash(text)` or `id(object)` find nothing, in silence. A C library's handle kills the process with SIGSEGV.
(So too a descriptor from `os.open`, whose number means another file there.)

Promise: L3 (a program gets what the standard pool gives it, or a typed error; refuse no program that
works today).

Cause: `Mirror.update` takes the driver's value wherever the two differ, although the driver has changed nothing
since the import. A fork has the driver's hash seed, memory and descriptors too. This process does not.

With `--control`, the module makes them at each call.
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

STOP_WORDS, NAMES, HANDLE = make()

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

ITEMS = [(case, CONTROL) for case in ("hash", "id", "handle")]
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
