"""A script sets a rate in its own module `settings`, and then has a `Pool` price some items with a function of that module.

docs/ray.md (L3) says that a pool's processes do see the changes "to the objects that the script has imported by name, and to what its
file assigns, as in `settings.RATE = 2`". In three cases they silently use the module's default instead, unlike the standard pool:

- `from settings import Config`, and then `Config.rate = 2`;
- `settings.RATE = 2` in a function that imports `settings` itself;
- a plain `settings.RATE = 2`, if the project lies in a folder such as `python-packages`.

`--control` has the plain assignment in an ordinary folder.

Cause, in python/treadle/util/multiprocessing: `Snapshot` gives an imported class no home, since it travels by name.
`_stores_to_modules` in _imported.py finds assignments in bytecode, and follows only global names. `_is_own` there takes any path with
"-packages/" for an installed module.
"""

import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

SETTINGS = """
RATE = 1

class Config:
    rate = 1

def price(amount):
    return amount * RATE * Config.rate
"""
SCRIPT = """
import multiprocessing, treadle
from treadle.exceptions import SerializationError, UnsupportedError
from treadle.util.multiprocessing import Pool
from settings import price

CHANGE

def priced(amount):
    return BODY

def total(pool_class):
    with pool_class(2) as pool:
        return sum(pool.map(priced, [10] * 4))

assert total(multiprocessing.get_context("fork").Pool) == 80
with treadle.init(num_cpus=2, object_store_memory=128 << 20):
    try:
        print(total(Pool))
    except (SerializationError, UnsupportedError):
        print("refused")
"""
PLAIN = "import settings\nsettings.RATE = 2"
CASES = {
    "an imported class": ("project", "from settings import Config\nConfig.rate = 2", "amount * Config.rate"),
    "a local import": (
        "project",
        "def configure():\n    import settings\n    settings.RATE = 2\nconfigure()",
        "price(amount)",
    ),
    "python-packages/": ("python-packages", PLAIN, "price(amount)"),
}


def main():
    cases, wrong = {"plain": ("project", PLAIN, "price(amount)")} if "--control" in sys.argv else CASES, {}
    for name, (subfolder, change, body) in cases.items():
        with tempfile.TemporaryDirectory() as top:
            (folder := Path(top, subfolder)).mkdir()
            (folder / "settings.py").write_text(SETTINGS)
            (folder / "night.py").write_text(SCRIPT.replace("CHANGE", change).replace("BODY", body))
            done = subprocess.run([sys.executable, "night.py"], cwd=folder, capture_output=True, text=True, timeout=55)
        assert done.returncode == 0, done
        if done.stdout.strip() not in ("80", "refused"):
            wrong[name] = done.stdout.strip()
    return wrong and f"the standard pool's total is 80, and Treadle's is {wrong}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the pool saw every assignment, or refused")
    sys.exit(1 if problem else 0)
