"""A module's setting defaults to a library's table, `TEXTS = http.client.responses`, and another module binds that name to a new dict. In a pool's
process the library's own table is emptied and given the new dict's contents. With `--control` the name is not bound again.

Cause: the name's first object was given the driver's contents in place, although it was the library's.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

CASES = {
    "": {
        "lib": """
import http.client
TEXTS = http.client.responses
def work(): return http.client.responses.get(200), http.client.responses.get(404)
""",
        "app": """
import lib
def configure(): lib.TEXTS = {404: 'Nicht gefunden'}
""",
        "main": """
import app, lib
if TRIGGER: app.configure()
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
