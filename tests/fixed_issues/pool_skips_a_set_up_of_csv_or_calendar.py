# also: --calendar
# also: --decimal
"""A cached set-up sets `csv.excel.delimiter`, or with `--calendar` the names of the months, or with `--decimal` the precision of `ExtendedContext`.
The driver has called it once. The pool's process neither has the change nor makes it, and answers wrongly. With `--control` the driver has not called it.

Cause: any change to these modules was assumed to have come along.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

CASES = {
    "": {
        "lib": """
import csv, functools
@functools.cache
def set_up(): csv.excel.delimiter = ';'
def work():
    set_up()
    return list(csv.reader(['a;b'], csv.excel))
""",
        "main": """
import lib
if TRIGGER: lib.work()
with Pool(1) as pool: print(pool.apply(lib.work))
""",
    },
    "--calendar": {
        "lib": """
import calendar, functools
@functools.cache
def set_up(): calendar.month_name = ['', 'Januar']
def work():
    set_up()
    return calendar.month(2020, 1).split()[0]
""",
        "main": """
import lib
if TRIGGER: lib.work()
with Pool(1) as pool: print(pool.apply(lib.work))
""",
    },
    "--decimal": {
        "lib": """
import decimal, functools
@functools.cache
def set_up(): decimal.ExtendedContext.prec = 3
def work():
    set_up()
    return decimal.ExtendedContext.divide(1, 3)
""",
        "main": """
import lib
if TRIGGER: lib.work()
with Pool(1) as pool: print(pool.apply(lib.work))
""",
    },
}
START = f"""
import sys
TRIGGER = {"--control" not in sys.argv}
if sys.argv[1] == "standard":
    import multiprocessing
    Pool = multiprocessing.get_context("fork").Pool
else:
    import treadle
    from support.pools import advised_pool as Pool
    treadle.init(num_cpus=1, object_store_memory=64 << 20)
"""
with tempfile.TemporaryDirectory() as folder:
    for name, text in CASES[next((it for it in sys.argv if it in CASES), "")].items():
        Path(folder, f"{name}.py").write_text(START + text if name == "main" else text)
    wanted, found = (
        subprocess.run([sys.executable, "-B", "main.py", it], cwd=folder, capture_output=True, text=True, timeout=120)
        for it in ("standard", "treadle")
    )
if wanted.returncode:
    print(f"the set-up failed: {wanted.stderr}")
    sys.exit(2)
if found.stdout != wanted.stdout:
    got = (found.stdout or found.stderr).strip().splitlines()[-1]
    print(f"BUG: got {got}, where the standard pool gives {wanted.stdout.strip()}")
    sys.exit(1)
print(f"ok: got {found.stdout.strip()}")
