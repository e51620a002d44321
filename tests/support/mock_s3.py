"""A mock of S3 on loopback. As a script it serves, adding its argument's seconds to each request."""

import contextlib
import subprocess
import sys
import time
from collections.abc import Iterator
from importlib import import_module
from pathlib import Path
from typing import Any

# With these, no client looks for credentials or a region anywhere else.
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": "dummy",
    "AWS_DEFAULT_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}


@contextlib.contextmanager
def mock_s3(log: Path, delay_s: float = 0) -> Iterator[dict[str, str]]:
    """Gives the options for s3fs. The log gets a line for each request."""
    command = [sys.executable, "-P", __file__, str(delay_s)]
    with (
        log.open("w") as lines,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=lines, env=ENVIRONMENT) as server,
    ):
        try:
            assert server.stdout is not None
            port = int(server.stdout.readline())
            yield {"endpoint_url": f"http://127.0.0.1:{port}", "key": "dummy", "secret": "dummy"}
        finally:
            server.kill()


def _serve(delay_s: float) -> None:
    s3 = import_module("moto.server").create_backend_app("s3")

    def delayed(*request: Any) -> Any:
        time.sleep(delay_s)
        return s3(*request)

    server = import_module("werkzeug.serving").make_server("127.0.0.1", 0, delayed, threaded=True)
    print(server.port, flush=True)
    server.serve_forever()


if __name__ == "__main__":
    _serve(float(sys.argv[1]))
