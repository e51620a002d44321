"""A job's packages are installed with `--no-build-isolation-package`, which is a valid option of uv. The installation must succeed.
With `--control` that option is left out.
"""

import sys
import tempfile
from pathlib import Path

import treadle
from support import wheels
from treadle.exceptions import RuntimeEnvSetupError

options = [] if "--control" in sys.argv else ["--no-build-isolation-package", "weft"]
with tempfile.TemporaryDirectory() as folder:
    uv = {"packages": ["--no-index", wheels.wheel(Path(folder), "weft", "1.0")], "uv_pip_install_options": options}
    try:
        with treadle.init(num_cpus=1, object_store_memory=64 << 20, runtime_env={"uv": uv}):
            assert treadle.get(treadle.remote(lambda: __import__("weft").__version__).remote()) == "1.0"
    except RuntimeEnvSetupError as error:
        if "would see the value" not in str(error):
            raise
        print(f"BUG: {error}")
        sys.exit(1)
print("ok: the package was installed")
