"""Known bug W2. A named run fails halfway. The user fixes a line of an installed package by hand, and starts the run again.

"A changed function, capture, argument, option, module, shipped file, environment, folder or package reruns the task" (R2), and the
outcome is never a mixture (R1). Instead the finished half is adopted with the old code, and the rest uses the new. With `--control`
the package's RECORD changes too, as when it is installed again.

Cause: a task's key has the hashes in each package's RECORD, and nothing of the files themselves, not even the size or time of
those that were imported (python/treadle/_resuming).
"""

import base64
import hashlib
import json
import os
import site
import subprocess
import sys
import traceback
import venv

from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "every task used the fixed package"
SCRIPT = """
import json, sys, taxrules, treadle

@treadle.remote(resume=True)
def taxed(part):
    return taxrules.rate(), bytes(100_000)

treadle.init(resume="taxes")
parts = [taxed.remote(part) for part in range(4)]
treadle.get(parts)
if sys.argv[1] == "first":
    sys.exit(3)
parts += [taxed.remote(part) for part in range(4, 8)]
print(json.dumps([rate for rate, _ in treadle.get(parts)]))
"""


def main():
    with Fleet() as fleet:
        venv.create(environment := fleet.folder / "environment", symlinks=True)
        [packages] = environment.glob("lib/python*/site-packages")
        (packages / "outer.pth").write_text(f"import site; site.addsitedir({site.getsitepackages()[0]!r})\n")
        (info := packages / "taxrules-1.0.dist-info").mkdir()
        (info / "METADATA").write_text("Metadata-Version: 2.1\nName: taxrules\nVersion: 1.0\n")
        (project := fleet.folder / "project").mkdir()
        (project / "night.py").write_text(SCRIPT)
        sys.executable = str(environment / "bin/python")  # The nodes use this environment too.
        node, _ = fleet.start(2)
        for life, rate, status in ("first", 2, 3), ("second", 20, 0):
            (packages / "taxrules.py").write_text(code := f"def rate():\n    return {rate}\n")
            if life == "first" or CONTROL:
                digest = base64.urlsafe_b64encode(hashlib.sha256(code.encode()).digest()).decode().rstrip("=")
                (info / "RECORD").write_text(f"taxrules.py,sha256={digest},{len(code)}\n")
            variables = os.environ | {"TREADLE_ADDRESS": node.address}
            done = subprocess.run(
                [sys.executable, "night.py", life],
                cwd=project,
                env=variables,
                capture_output=True,
                text=True,
                timeout=80,
            )
            assert done.returncode == status, done
    if (rates := json.loads(done.stdout)) != [20] * 8:
        return f"the package now says 20, and the resumed run used {rates}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
