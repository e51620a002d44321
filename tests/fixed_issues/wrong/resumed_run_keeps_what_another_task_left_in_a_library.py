"""One task is given a salt and leaves it in a library's global, and a later task of the same worker reads it there.

The next life has another salt. An undisturbed run would give that, or None from another worker. Instead the reader is
adopted with the old salt. With `--control` the reader is given the salt too.

Cause: a result is tied to its worker's files, children and calls, and to the globals of only the program's own modules.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from faultkit import Fleet

SCRIPT = """
import sys, treadle, string as settings

salt = sys.argv[1]
treadle.init(resume="salted")
treadle.get(treadle.remote(lambda salt: setattr(settings, "SALT", salt)).remote(salt))
ref = treadle.remote(lambda _: (getattr(settings, "SALT", None), bytes(100_000))).remote("--control" in sys.argv and salt)
print(treadle.get(ref)[0])
sys.exit(3 if salt == "old" else 0)
"""

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start(cpus=1)
    Path(folder, "night.py").write_text(SCRIPT)
    variables = os.environ | {"TREADLE_ADDRESS": node.address}
    for salt, status in ("old", 3), ("new", 0):
        command = [sys.executable, "night.py", salt, *sys.argv[1:]]
        done = subprocess.run(command, cwd=folder, env=variables, capture_output=True, text=True, timeout=80)
        assert done.returncode == status, done
if done.stdout == "old\n":
    print("BUG: the resumed run has the earlier life's salt")
    sys.exit(1)
print("ok: the resumed run has no old salt")
