"""The script adds a region to a list of settings, and imports a plug-in that registers once and loads those regions into SQLite. In a pool's
process the plug-in has only the default region, with no error. With `--control` it may register twice.

Cause: a failed import was tried again with every container that had grown set back to its default, and not only the registry.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

CASES = {
    "": {
        "base": """
STRICT = False
PLUGINS, REGIONS = {}, ['eu']
def register(name):
    if name in PLUGINS and STRICT: raise ValueError(name)
    PLUGINS[name] = 1
""",
        "lib": """
import base, sqlite3
base.register('x')
DB = sqlite3.connect('', check_same_thread=False)
DB.execute('create table t(a)')
DB.executemany('insert into t values(?)', [[it] for it in base.REGIONS])
def work(): return DB.execute('select * from t').fetchall()
""",
        "main": """
import base
base.STRICT = TRIGGER
base.REGIONS.append('us')
import lib
def work():
    base.PLUGINS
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
if "UnsupportedError" in found.stderr and "base.REGIONS" in found.stderr and not found.stdout:
    print("ok: the pool named the variable that differs")
    sys.exit(0)
if found.stdout != wanted.stdout:
    got = (found.stdout or found.stderr).strip().splitlines()[-1]
    print(f"BUG: got {got}, where the standard pool gives {wanted.stdout.strip()}")
    sys.exit(1)
print(f"ok: got {found.stdout.strip()}")
