# also: --subclass
"""Each cell of a NumPy grid of objects keeps a slice of the grid, its neighbours. In a pool's process those slices are `int8` arrays over memory
that is not theirs, so a cell counts 0 neighbours for 9, with no error. With `--subclass`, an array that keeps its own column as an attribute
raises `SerializationError`. With `--control` the slices are copies.

Cause: in a cycle, a view was made before its base had its state, when that was still an empty `int8` array.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

CASES = {
    "": {
        "main": """
import numpy as np
class Cell: pass
GRID = np.array([[Cell() for _ in range(3)] for _ in range(3)])
for (i, j), cell in np.ndenumerate(GRID):
    near = GRID[max(i - 1, 0) : i + 2, max(j - 1, 0) : j + 2]
    cell.near = near if TRIGGER else near.copy()
def work(): return sum(isinstance(it, Cell) for it in GRID[1, 1].near.flat), str(GRID[1, 1].near.dtype)
with Pool(1) as pool: print(pool.apply(work))
""",
    },
    "--subclass": {
        "main": """
import numpy as np
class Points(np.ndarray): pass
POINTS = np.arange(6.0).reshape(3, 2).view(Points).copy()
POINTS.x = POINTS[:, 0] if TRIGGER else POINTS[:, 0].copy()
def work(): return POINTS.x.tolist()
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
