# also: --decimal
# also: --silent
"""A script imports its module, then calls `np.seterr(all="raise")`, and maps a function of that module. The call raises `FloatingPointError`
from a table that the module builds at import. With `--decimal`, a lower precision gives `InvalidOperation`. With `--silent`, it rounds
what the import puts in SQLite, without an error. With `--control` the script changes no setting.

Cause: the process took the settings as of `Pool()` before it imported the modules. The driver imported them under earlier ones.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

CASES = {
    "": {
        "lib": """
import numpy as np
LOGS = np.log(np.arange(4.0))
def work(): return float(LOGS[2])
""",
        "main": """
import lib, numpy as np
if TRIGGER: np.seterr(all='raise')
with Pool(1) as pool: print(pool.apply(lib.work))
""",
    },
    "--decimal": {
        "lib": """
from decimal import Decimal
LIMIT = Decimal(1000000).quantize(Decimal('0.01'))
def work(): return 5 < LIMIT
""",
        "main": """
import decimal, lib
if TRIGGER: decimal.getcontext().prec = 6
with Pool(1) as pool: print(pool.apply(lib.work))
""",
    },
    "--silent": {
        "lib": """
import decimal, sqlite3
DB = sqlite3.connect('', check_same_thread=False)
DB.execute('create table t(a)')
DB.execute('insert into t values(?)', [str(decimal.Decimal('1234.56') * 2)])
def work(): return DB.execute('select a from t').fetchone()[0]
""",
        "main": """
import decimal, lib
if TRIGGER: decimal.getcontext().prec = 3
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
