# program: minio
# venv: .venv-ray
"""Ray Data writes to MinIO. The request that would make its file appear is held up on the network, and the write is told that
it has failed. The rerun finds no file of that write, and must succeed. Then the held request arrives.

Each row must be there once. With `--control` the request is dropped.
"""

import contextlib
import os
import re
import socket
import sys
import tempfile
import threading
import traceback
from pathlib import Path

from pyarrow.fs import S3FileSystem

import treadle
from support.minio import minio
from support.mock_s3 import ENVIRONMENT

os.environ.update(ENVIRONMENT)
treadle.install_as_ray()
released, answered = threading.Event(), threading.Event()


def is_whole(request):
    head, gap, body = request.partition(b"\r\n\r\n")
    length = re.search(rb"(?i)\ncontent-length: (\d+)", head)
    return gap and (len(body) >= int(length[1]) if length else body.endswith(b"\r\n\r\n"))


def relay(listener, server, held):
    """Passes bytes on, but holds up the request that makes a file of rows appear."""

    def copy(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if re.match(rb"PUT \S*\.csv |POST \S*\.csv\?uploadId=", data):
                    hold(source, data)
                    return
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def hold(source, request):
        while not is_whole(request):
            request += source.recv(1 << 16)
        held.touch()
        source.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
        source.shutdown(socket.SHUT_RDWR)
        released.wait()
        with socket.create_connection(("127.0.0.1", server)) as late:
            late.sendall(request)
            late.recv(1)
        answered.set()

    while True:
        pair = listener.accept()[0], socket.create_connection(("127.0.0.1", server))
        for ends in pair, pair[::-1]:
            threading.Thread(target=copy, args=ends, daemon=True).start()


def main():
    import ray.data

    with tempfile.TemporaryDirectory() as top, minio(Path(top)) as server, ray.init(num_cpus=3):
        listener, held = socket.create_server(("127.0.0.1", 0)), Path(top, "held")
        port = int(server["endpoint_url"].rpartition(":")[2])
        threading.Thread(target=relay, args=(listener, port, held), daemon=True).start()
        options = {"access_key": server["key"], "secret_key": server["secret"], "allow_bucket_creation": True}
        direct, slow = (
            S3FileSystem(endpoint_override=f"http://127.0.0.1:{it}", region="us-east-1", **options)
            for it in (port, listener.getsockname()[1])
        )
        direct.create_dir("lake")
        rows = ray.data.range(2, override_num_blocks=1)
        with contextlib.suppress(OSError):
            rows.write_csv("lake/rows", filesystem=slow)
        assert held.exists()
        rows.write_csv("lake/rows", filesystem=direct)
        if "--control" not in sys.argv:
            released.set()
            assert answered.wait(60)
        ids = sorted(row["id"] for row in ray.data.read_csv("lake/rows", filesystem=direct).take_all())
        return ids != [0, 1] and f"after the rerun had succeeded, the rows became {ids}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: no row was doubled")
    sys.exit(1 if problem else 0)
