"""docs/security.md says another user of a node's machine can do only what anyone who reaches its ports can do. But
the URL of a git requirement, without its login, is on git's command line. `--control` installs a wheel.
"""

import sys
import tempfile
from pathlib import Path

import treadle
from support import wheels
from support.git_server import private_repository

with tempfile.TemporaryDirectory() as folder, private_repository(Path(folder, "weft"), "token:") as (place, seen):
    line = wheels.wheel(Path(folder), "weft", "1.0") if "--control" in sys.argv else f"weft @ git+http://token@{place}"
    runtime_env = {"pip": ["--no-index", line], "env_vars": {"no_proxy": "127.0.0.1"}}
    with treadle.init(num_cpus=1, object_store_memory=64 << 20, runtime_env=runtime_env):
        assert treadle.get(treadle.remote(lambda: __import__("weft").__version__).remote()) == "1.0"
is_seen = place in "".join(seen)
print("BUG: another user sees the repository's name" if is_seen else "ok: another user sees no name")
sys.exit(int(is_seen))
