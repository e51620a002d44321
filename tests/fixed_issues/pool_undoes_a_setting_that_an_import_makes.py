# also: --reload
"""A module has NumPy report floating-point errors to its handler, by `seterr(all="call")` at import. In a pool's process the handler is never called.
With `--reload`, an initializer reloads the module that sets the decimal precision, to no effect. With `--control` the initializer sets each directly.

Cause: the settings were put back after any run of a module's code, even a mode that the driver had not sent, and after a reload.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

CASES = {
    "": {
        "lib": """
import numpy as np
ERRORS = []
def note(kind, flag): ERRORS.append(kind)
def set_up(): np.seterrcall(note); np.seterr(all='call')
set_up()
def work():
    np.ones(1) / 0
    return ERRORS
""",
        "main": """
import numpy as np, lib
def first(): return np.pi
with Pool(1, None if TRIGGER else lib.set_up) as pool:
    pool.apply(first)
    print(pool.apply(lib.work))
""",
    },
    "--reload": {
        "lib": """
import decimal
decimal.getcontext().prec = 9
""",
        "main": """
import decimal, importlib, lib
decimal.getcontext().prec = 5
def start():
    if TRIGGER: importlib.reload(lib)
    else: decimal.getcontext().prec = 9
def work(): return decimal.getcontext().prec
with Pool(1, start) as pool: print(pool.apply(work))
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
