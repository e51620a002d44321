"""A node has 512 MiB. A job records one histogram, with 20 bounds and a file's name as its tag, for 4,000 files, which is well within the limits. A client with
no key opens 100 connections from one address, asks each for `/metrics`, and does not read. The node keeps a whole page of 13 MB for each, and the
kernel kills it.

K5: "A connection flood shuts out only its own address." With `--control` the client reads each page before it asks for the next.

Cause: `scrape` in crates/treadle-node/src/daemon/http/metrics.rs renders a page of its own for each request, and `serve` in http/mod.rs lets each of 128
connections hold its response for ever. Nothing bounds the page's size.
"""

import contextlib
import socket
import subprocess
import sys
import time
import traceback
import urllib.request
from urllib.parse import urlsplit

from support.control_groups import MemoryGroups

import treadle
from treadle.util.metrics import Histogram


def main(groups):
    with groups.new(512 << 20):
        subprocess.run(["treadle", "up", "--cpus=1"], check=True, capture_output=True)
    treadle.init("auto")
    url, opener = treadle.nodes()[0]["MetricsUrl"], urllib.request.build_opener(urllib.request.ProxyHandler({}))
    seconds = Histogram("read_seconds", boundaries=[2**power / 1000 for power in range(20)], tag_keys=("file",))
    for number in range(4000):
        seconds.observe(1, {"file": f"s3://warehouse/sales/year=2027/month=01/part-{number:05}.parquet"})
    deadline = time.monotonic() + 60
    while b"part-03999" not in (page := opener.open(url, timeout=30).read()):
        assert time.monotonic() < deadline, "the metrics are not served"
    with contextlib.ExitStack() as connections, contextlib.suppress(OSError):
        for _ in range(100):
            client = connections.enter_context(
                socket.create_connection(("127.0.0.1", urlsplit(url).port), 60, ("127.0.0.2", 0))
            )
            client.sendall(b"GET /metrics HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")
            while "--control" in sys.argv and client.recv(1 << 20):
                pass
        opener.open(url, timeout=90).read()  # This is answered after the others.
    if subprocess.run(["treadle", "status", "--brief"], capture_output=True).returncode or groups.kills_by_kernel():
        return (
            1,
            f"BUG: 100 unread pages of {len(page) >> 20} MiB took the node down ({groups.kills_by_kernel()} killed by the kernel)",
        )
    return 0, f"ok: the node outlived 100 requests for a page of {len(page) >> 20} MiB"


with MemoryGroups() as memory_groups:
    try:
        status, verdict = main(memory_groups)
    except BaseException:
        traceback.print_exc()
        status, verdict = 2, "the set-up failed"
    finally:
        treadle.shutdown()
        subprocess.run(["treadle", "down"], capture_output=True)
print(verdict)
sys.exit(status)
