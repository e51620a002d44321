"""A node's `--dir` and `TREADLE_HOME` are a user's scratch folder, which already has `environments/py3.11`. After the first job with a `pip` list, that
folder is gone with all its files, although the cache is far below its limit. Any subfolder whose name has a dot goes at once, and the others go when
they exceed 10 GiB together.

K7: "In --dir a node removes only its three folders, socket and logs"; docs/working.md: environments "are removed until the cache is under 10 GiB".
`--control` calls the folder `py311`.

Cause: `FolderCache.names` in python/treadle/_runtime_env/folder_cache.py lists every subfolder, and `is_unfinished` takes any name with a dot for an
interrupted build, which `Installer._evict_least_recently_used` removes.
"""

import os
import subprocess
import sys
import tempfile
import traceback
import zipfile
from pathlib import Path

import treadle


def main(scratch):
    own = scratch / "environments" / ("py311" if "--control" in sys.argv else "py3.11") / "notes.txt"
    own.parent.mkdir(parents=True)
    own.write_text("mine")
    with zipfile.ZipFile(wheel := scratch / "tiny-1.0-py3-none-any.whl", "w") as archive:
        archive.writestr("tiny.py", "")
        archive.writestr("tiny-1.0.dist-info/METADATA", "Metadata-Version: 2.1\nName: tiny\nVersion: 1.0\n")
        archive.writestr("tiny-1.0.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        archive.writestr("tiny-1.0.dist-info/RECORD", "")
    os.environ["TREADLE_HOME"] = str(scratch)
    command = ["treadle", "node", "--cpus=1", "--object-store-memory=64MiB", f"--dir={scratch}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as node:
        try:
            with treadle.init(node.stdout.readline().strip(), runtime_env={"pip": [str(wheel)]}, log_to_driver=False):
                treadle.get(treadle.remote(lambda: __import__("tiny").__name__).remote(), timeout=90)
        finally:
            node.terminate()
    return (
        (0, "ok: the user's folder is still there")
        if own.exists()
        else (1, f"BUG: the user's {own.relative_to(scratch)} was deleted")
    )


with tempfile.TemporaryDirectory() as name:
    try:
        status, verdict = main(Path(name))
    except Exception:
        traceback.print_exc()
        status, verdict = 2, "the set-up failed"
print(verdict)
sys.exit(status)
