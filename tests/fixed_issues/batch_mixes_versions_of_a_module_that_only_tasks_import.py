"""One batch must not run two versions of a module that only its tasks import, if the file is saved meanwhile.

Cause: a new worker has to learn what others have imported. With `--control`, the driver imports it too.
"""

import importlib
import sys
import tempfile
import time
from pathlib import Path

import treadle


@treadle.remote(max_calls=1)
def vat(*_):
    return importlib.import_module("rates").VAT


@treadle.remote(num_cpus=0)
def gate(go):
    while not go.exists():
        time.sleep(0.01)


sys.dont_write_bytecode = True
with tempfile.TemporaryDirectory() as folder:
    source, go = Path(folder, "rates.py"), Path(folder, "go")
    source.write_text("VAT = 19")
    sys.path.insert(0, folder)
    if "--control" in sys.argv:
        importlib.import_module("rates")
    with treadle.init(num_cpus=1, object_store_memory=64 << 20):
        first, second = vat.remote(), vat.remote(gate.remote(go))
        treadle.get(first)
        source.write_text("VAT = 7")
        time.sleep(1)
        go.touch()
        try:
            found = treadle.get([first, second])
        except treadle.exceptions.RuntimeEnvSetupError as error:
            print(f"ok: refused with {error}")
            sys.exit("--control" in sys.argv)
if found != [19, 19]:
    print(f"BUG: one batch gave {found}")
    sys.exit(1)
print(f"ok: got {found}")
