"""A wheel that a node downloads requires a git URL with a token in it. uv puts that URL on git's command line, where
another user of the machine reads it. With `--control` the job lists the URL itself.
"""

import functools
import http.server
import secrets
import sys
import tempfile
import threading
from pathlib import Path

import treadle
from support import wheels
from support.git_server import private_repository

token = secrets.token_hex()
with tempfile.TemporaryDirectory() as folder, private_repository(Path(folder, "weft"), f"{token}:") as (place, seen):
    line = f"weft @ git+http://{token}@{place}"
    app = Path(wheels.wheel(Path(folder), "app", "1.0", requires=line))
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=folder)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    required = line if "--control" in sys.argv else f"app @ http://127.0.0.1:{server.server_port}/{app.name}"
    runtime_env = {"pip": ["--no-index", required], "env_vars": {"no_proxy": "127.0.0.1"}}
    with treadle.init(num_cpus=1, object_store_memory=64 << 20, runtime_env=runtime_env):
        assert treadle.get(treadle.remote(lambda: __import__("weft").__version__).remote()) == "1.0"
is_seen = token in "".join(seen)
print("BUG: another user sees the token" if is_seen else "ok: another user sees no token")
sys.exit(int(is_seen))
