"""A task writes nine folders above its copy of the job's folder. That is the node's cache, which goes with the node, and
the submitted job succeeds. With `--control` it writes eight folders above.

Cause: only eight folders above a copy belong to its job.
"""

import sys
import tempfile
from pathlib import Path

from faultkit import Fleet
from support.command import attempt

PATH = "../" * (8 if "--control" in sys.argv else 9) + "result"
SCRIPT = f"import treadle; treadle.get(treadle.remote(lambda: open({PATH!r}, 'w').write('1')).remote())"
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start()
    Path(folder, "job.py").write_text(SCRIPT)
    done = attempt("submit", "--address", node.address, "--working-dir", folder, "python", "job.py")
assert done.returncode in (0, 75), done
print("ok: the job failed with 75" if done.returncode else "BUG: the job succeeded, and its file goes with the node")
sys.exit(int(not done.returncode))
