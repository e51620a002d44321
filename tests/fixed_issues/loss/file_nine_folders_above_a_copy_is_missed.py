"""A task writes nine folders above its copy of the job's folder. That is the node's cache, and the file must not go
with the node. With `--control` it writes eight folders above.
"""

import os
import sys
import tempfile
from pathlib import Path

from faultkit import Fleet
from support.command import attempt, run

PATH = "../" * (8 if "--control" in sys.argv else 9) + "result"
SCRIPT = f"import treadle; treadle.get(treadle.remote(lambda: open({PATH!r}, 'w').write('1')).remote())"
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start()
    Path(folder, "job.py").write_text(SCRIPT)
    done = attempt("submit", "--address", node.address, "--working-dir", folder, "python", "job.py")
    assert done.returncode in (0, 75), done
    run("down")
    kept = [it.read_text() for it in Path(os.environ["TREADLE_HOME"]).glob("treadle-kept/**/result")]
print("ok: the file is kept" if kept == ["1"] else "BUG: the file has gone with the node")
sys.exit(int(kept != ["1"]))
