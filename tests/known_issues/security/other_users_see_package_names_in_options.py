"""docs/cluster.md says that another user of a node's machine can do only what anyone who reaches its ports can do. But
the package names in some `pip_install_options`, such as `--reinstall-package`, are on uv's command line while it
builds an environment. `--control` gives the secret in `env_vars`.
"""

import secrets
import sys
import tempfile
from pathlib import Path

import treadle
from support import wheels
from support.signals import Gate
from support.strangers import as_stranger

secret, is_control = secrets.token_hex(), "--control" in sys.argv
with tempfile.TemporaryDirectory() as folder:
    gate = Gate(Path(folder, "gate"))
    pip = {
        "packages": [wheels.slow_project(Path(folder, "project"), "warp", gate)],
        "pip_install_options": [] if is_control else [f"--reinstall-package={secret}"],
    }
    runtime_env = {"pip": pip, "env_vars": {"LICENCE": secret}}
    with treadle.init(num_cpus=1, object_store_memory=64 << 20, runtime_env=runtime_env):
        ref = treadle.remote(lambda: 1).remote()
        gate.wait_for(1)
        is_seen = secret in as_stranger("cat /proc/[0-9]*/cmdline")
        gate.open()
        treadle.get(ref)
print("BUG: another user sees a package's name" if is_seen else "ok: another user sees no name")
sys.exit(int(is_seen))
