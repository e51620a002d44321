"""A global is a slice of an array whose class takes an attribute from its parent in `__array_finalize__`. A pool's call raises
`SerializationError`. With `--control` the slice is a copy.

Cause: the view was made by casting a plain array to the class, which the program never does.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

CASES = {
    "": {
        "main": """
import numpy as np
class Lengths(np.ndarray):
    def __array_finalize__(self, parent):
        self.unit = 'm' if parent is None else parent.unit
ALL = Lengths(3)
ALL[:] = 1
SOME = ALL[1:] if TRIGGER else ALL[1:].copy()
def work(): return SOME.tolist(), SOME.unit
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
