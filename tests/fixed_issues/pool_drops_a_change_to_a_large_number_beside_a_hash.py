"""A module's dict of settings gets one `hash` at import. The script changes a time in milliseconds in that dict, and the pool's process keeps the
default, with no error. With `--control` the dict holds no hash.

Cause: every integer of over 32 bits in such a table was taken for a hash.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

CASES = {
    "": {
        "lib": """
SETTINGS = {'since_ms': 1700000000000}
SETTINGS['salt'] = hash('job')
def work(): return SETTINGS['since_ms']
""",
        "plain": """
SETTINGS = {'since_ms': 1700000000000}
def work(): return SETTINGS['since_ms']
""",
        "main": """
if TRIGGER: import lib
else: import plain as lib
def configure(): lib.SETTINGS['since_ms'] = 1800000000000
configure()
with Pool(1, configure) as pool: print(pool.apply(lib.work))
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
