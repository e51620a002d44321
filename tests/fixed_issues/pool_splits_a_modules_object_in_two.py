"""A module's object that the driver has changed becomes two objects in a pool's process, and the answers are wrong in
silence.

Promise: L3 (a program gets what the standard pool gives it, or a typed error; refuse no program that
works today). The first case loads its settings in the initializer, as the documentation of 9677b56d said to.

Cause: `Mirror._update` rebinds the module's name to the driver's copy. Whatever else took the object at import keeps
the process's own: a default of `__init__` (`_is_machinery` skips every dunder method), or a library's object, here a
logging handler.

With `--control`, the driver changes nothing before `Pool()`.
"""

import multiprocessing
import sys
import tempfile
from pathlib import Path

import treadle
from support.pools import advised_pool as Pool

CONTROL = "--control" in sys.argv
MODULE = """
import io, logging

CONFIG = {"rate": 1}
def load():
    CONFIG["rate"] = 2

class Pricer:
    def __init__(self, config=CONFIG):
        self.rate = config["rate"]

CAPTURED = io.StringIO()
log = logging.getLogger("helpers")
log.addHandler(logging.StreamHandler(CAPTURED))

def work(case):
    if case == "default":
        return 10 * Pricer().rate
    CAPTURED.seek(0), CAPTURED.truncate()
    log.warning("bad row")
    return CAPTURED.getvalue()
"""
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text(MODULE)
sys.path.insert(0, folder.name)
import helpers  # noqa: E402

ITEMS = ["default", "log"]
if not CONTROL:
    helpers.load()
    helpers.work("log")
with multiprocessing.get_context("fork").Pool(1, helpers.load) as standard:
    wanted = standard.map(helpers.work, ITEMS)
with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1, helpers.load) as pool:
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
