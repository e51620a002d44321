"""A module reads a file as it is imported. After that file is edited and the module reloaded, old workers keep the old data.

Cause: a reload of the same code was taken to have changed nothing. With `--control`, the module's code changes too.
"""

import importlib
import sys
import tempfile
from pathlib import Path

import treadle

sys.dont_write_bytecode = True
with tempfile.TemporaryDirectory() as folder:
    data, source = Path(folder, "rate.txt"), Path(folder, "rates.py")
    data.write_text("19")
    source.write_text(f"import pathlib\nVAT = pathlib.Path({str(data)!r}).read_text()\n")
    sys.path.insert(0, folder)
    rates = importlib.import_module("rates")
    with treadle.init(num_cpus=1, object_store_memory=64 << 20):
        vat = treadle.remote(lambda: rates.VAT)
        treadle.get(vat.remote())
        data.write_text("7")
        if "--control" in sys.argv:
            source.write_text(source.read_text() + "VERSION = 2\n")
        importlib.reload(rates)
        found = treadle.get(vat.remote())
if found != rates.VAT:
    print(f"BUG: got {found}, where the driver has {rates.VAT}")
    sys.exit(1)
print(f"ok: got {found}")
