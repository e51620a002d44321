"""A real MinIO on loopback. conda-forge has it as `minio-server`."""

import contextlib
import shutil
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from support import eventually
from support.needs import cannot_run
from support.ports import free_ports

_SECRET = "dummydummy"


@contextlib.contextmanager
def minio(folder: Path) -> Iterator[dict[str, str]]:
    """Gives the options for s3fs."""
    if (program := shutil.which("minio")) is None:
        cannot_run("it needs the program minio")
    address = f"127.0.0.1:{free_ports(1)}"
    settings = {
        "MINIO_ROOT_USER": _SECRET,
        "MINIO_ROOT_PASSWORD": _SECRET,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
    }

    def is_ready() -> bool:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), direct.open(f"http://{address}/minio/health/cluster"):
            return True
        return False

    command = [program, "server", "--quiet", "--address", address, str(folder / "data")]
    with subprocess.Popen(command, env=settings | {"HOME": str(folder), "PATH": "/usr/bin:/bin"}) as server:
        try:
            eventually(is_ready)
            yield {"endpoint_url": f"http://{address}", "key": _SECRET, "secret": _SECRET}
        finally:
            server.kill()
