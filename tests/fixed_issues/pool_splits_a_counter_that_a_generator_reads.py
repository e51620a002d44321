"""A module makes names from another module's `itertools.count`, by a generator. In a pool's process the generator and the count give out the same
number. With `--control` the driver has drawn no number first.

Cause: the import was lent a copy of the iterator, and the generator kept it.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

CASES = {
    "": {
        "base": """
import itertools
IDS = itertools.count()
""",
        "lib": """
import base
NAMES = (f'n{it}' for it in base.IDS)
def work(): return next(NAMES), next(base.IDS)
""",
        "main": """
import base, lib
if TRIGGER: next(base.IDS)
def work():
    base.IDS
    import lib
    return lib.work()
with Pool(1) as pool: print(pool.apply(work))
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
    from treadle.util.multiprocessing import Pool
    if not TRIGGER: from support.pools import advised_pool as Pool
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
if (
    "UnsupportedError" in found.stderr
    and "base.IDS" in found.stderr
    and not found.stdout
    and "--control" not in sys.argv
):
    print("ok: the pool named the variable that differs")
    sys.exit(0)
if found.stdout != wanted.stdout:
    got = (found.stdout or found.stderr).strip().splitlines()[-1]
    print(f"BUG: got {got}, where the standard pool gives {wanted.stdout.strip()}")
    sys.exit(1)
print(f"ok: got {found.stdout.strip()}")
