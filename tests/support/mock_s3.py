"""A mock of S3 on loopback. As a script it serves, adding its first argument's seconds to each request."""

import contextlib
import subprocess
import sys
import time
from collections.abc import Iterator
from importlib import import_module
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl

# With these, no client looks for credentials or a region anywhere else.
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": "dummy",
    "AWS_DEFAULT_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}


@contextlib.contextmanager
def mock_s3(log: Path, delay_s: float = 0, *, has_directory_buckets: bool = False) -> Iterator[dict[str, str]]:
    """Gives the options for s3fs. The log gets a line for each request."""
    command = [sys.executable, "-P", __file__, str(delay_s), *["directory"] * has_directory_buckets]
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


def _serve(delay_s: float, *, has_directory_buckets: bool) -> None:
    s3 = import_module("moto.server").create_backend_app("s3")

    def delayed(request: Any, respond: Any) -> Any:
        time.sleep(delay_s)
        query = dict(parse_qsl(request["QUERY_STRING"], keep_blank_values=True))
        # AWS's reference says that a directory bucket takes neither of these.
        is_refused = "upload-id-marker" in query or not (query.get("prefix") or "/").endswith("/")
        if has_directory_buckets and is_refused:
            respond("400 Bad Request", [])
            return [b"<Error><Code>InvalidRequest</Code></Error>"]
        return s3(request, respond)

    server = import_module("werkzeug.serving").make_server("127.0.0.1", 0, delayed, threaded=True)
    print(server.port, flush=True)
    server.serve_forever()


if __name__ == "__main__":
    _serve(float(sys.argv[1]), has_directory_buckets="directory" in sys.argv)
