# also: --also-held
"""The driver changes an object of one of its modules, and a pool's process has the old value, with no error.

Cause: an object of an installed class is compared by its pickle, which omits an attribute that was put on a frame. With
`--also-held`, the object is a global of an installed module too, and so counts only by its name. With `--control`, the
initializer makes the change too.
"""

import importlib
import sys
import tempfile
from pathlib import Path

import treadle
from treadle.exceptions import UnsupportedError
from treadle.util.multiprocessing import Pool

OMITTED = "import pandas\nPRICES = pandas.DataFrame()"
HELD = "import builtins, types\nbuiltins.PRICES = PRICES = types.SimpleNamespace()"
FUNCTIONS = "\nPRICES.rate = 1\ndef configure(): PRICES.rate = 2\ndef rate(): return PRICES.rate"

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "shop.py").write_text((HELD if "--also-held" in sys.argv else OMITTED) + FUNCTIONS)
    sys.path.insert(0, folder)
    shop = importlib.import_module("shop")
    shop.configure()
    initializer = shop.configure if "--control" in sys.argv else None
    try:
        with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1, initializer) as pool:
            found = pool.apply(shop.rate)
    except UnsupportedError:
        print("ok: the pool was refused")
        sys.exit(0)
if found != 2:
    print(f"BUG: got {found}, where a fork gives 2")
    sys.exit(1)
print(f"ok: got {found}")
