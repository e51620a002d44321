# also: --also-held
"""The driver puts an attribute on its module's frame, which no pickle has. A pool must have it, or be refused.

With `--also-held`, the object is a global of an installed module too. With `--control`, the initializer makes the
change too.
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
    except UnsupportedError as error:
        assert "shop.PRICES" in str(error) and "--control" not in sys.argv, error
        print("ok: the pool was refused")
        sys.exit(0)
if found != 2:
    print(f"BUG: got {found}, where a fork gives 2")
    sys.exit(1)
print(f"ok: got {found}")
