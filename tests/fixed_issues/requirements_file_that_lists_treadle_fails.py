# also: --bom
# also: --utf-16
"""A `runtime_env` names a requirements file that pip and uv both read, and every task fails:

- by default, a lock file as `pip-compile --generate-hashes`, `uv export` and `poetry export` write it, of a project that needs Treadle. Only
  the first line of Treadle's entry is dropped, and uv stops at the `--hash` that is left: "Unexpected '-' ... -:4:5";
- with `--bom`, a file with a byte order mark whose first line is `treadle`. That line is not dropped, so uv looks for Treadle in the index;
- with `--utf-16`, what `pip freeze >` writes in Windows PowerShell. The error is a bare `UnicodeDecodeError` that names no file.

E4, and docs/working.md: "Each takes a list of requirements, the path of a requirements file ... Treadle and cloudpickle are always the node's."
`--control` has `treadle` on one line, in plain UTF-8.

Cause: `Requirements.of` in python/treadle/_runtime_env/requirements.py matches `_TREADLE_ITSELF` against physical lines, and `_read_lines`
knows no byte order mark.
"""

import hashlib
import os
import sys
import tempfile
import zipfile
from pathlib import Path

import treadle

with tempfile.TemporaryDirectory() as folder:
    wheel = Path(folder, "tiny-1.0-py3-none-any.whl")
    with zipfile.ZipFile(wheel, "w") as archive:
        archive.writestr("tiny.py", "VERSION = '1.0'")
        archive.writestr("tiny-1.0.dist-info/METADATA", "Metadata-Version: 2.1\nName: tiny\nVersion: 1.0\n")
        archive.writestr("tiny-1.0.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        archive.writestr("tiny-1.0.dist-info/RECORD", "")
    text, encoding = "treadle\r\ntiny==1.0\r\n", "utf-8"
    if "--control" in sys.argv:
        pass
    elif "--bom" in sys.argv or "--utf-16" in sys.argv:
        encoding = "utf-8-sig" if "--bom" in sys.argv else "utf-16"
    else:
        pins = {
            "tiny==1.0": hashlib.sha256(wheel.read_bytes()).hexdigest(),
            f"treadle=={treadle.__version__}": "a" * 64,
        }
        text = "".join(f"{pin} \\\n    --hash=sha256:{digest}\n    # via reports\n" for pin, digest in pins.items())
    (file := Path(folder, "requirements.txt")).write_bytes(text.encode(encoding))
    os.environ.update(UV_OFFLINE="1", UV_FIND_LINKS=folder)
    with treadle.init(num_cpus=1, object_store_memory=64 << 20, log_to_driver=False):
        try:
            task = treadle.remote(lambda: __import__("tiny").VERSION).options(runtime_env={"pip": str(file)})
            verdict = f"ok: the task has tiny {treadle.get(task.remote(), timeout=90)}"
        except (treadle.exceptions.RuntimeEnvSetupError, ValueError) as error:
            is_explained = encoding == "utf-16" and file.name in str(error)
            verdict = f"{'ok' if is_explained else 'BUG'}: {type(error).__name__}: {' '.join(str(error).rpartition('uv said:')[2].split())}"
print(verdict)
sys.exit(verdict.startswith("BUG"))
