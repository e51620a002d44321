"""What a node serves over HTTP, to callers with a token and to callers without one."""

import contextlib
import json
import os
import socket
import time
from urllib.parse import urlsplit

import psutil
import pytest

import treadle
from support import eventually
from support.command import alive, refusal, run, up
from support.metrics import scrape
from support.ports import free_ports
from support.tools import fetch

pytestmark = [pytest.mark.treadle_only("Treadle's own HTTP server"), pytest.mark.usefixtures("down")]


def dashboard(*arguments):
    """Returns the dashboard's origin and its token."""
    origin, _, token = run("dashboard", *arguments).strip().partition("/?token=")
    return origin, token


def test_a_token_opens_every_node_of_its_cluster_and_nothing_else_does():
    _, foreign = dashboard("--address", up())
    port = free_ports(2)
    up("--nodes=2", "--http-port", port)
    (_, token), (_, expired) = dashboard(), dashboard("--hours=0")
    for_prometheus = run("prometheus").rpartition("credentials: ")[2].strip("}\n")
    for origin in (f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"):
        assert len(json.loads(fetch(f"{origin}/overview?token={token}")[1])["nodes"]) == 2
        for path in ("/", "/overview"):
            assert fetch(origin + path, headers={"Authorization": f"Bearer {token}"})[0] == 200
            for wrong in ("", "%00%ff%3Cb%3E", token[:-2], "f" + token, foreign, for_prometheus, expired):
                status, words = fetch(f"{origin}{path}?token={wrong}")
                assert (status, "treadle dashboard" in words, "expired" in words) == (401, True, wrong == expired)
        assert [fetch(f"{origin}/targets?token={it}")[0] for it in ("", token, for_prometheus)] == [401, 401, 200]
    assert "--http-port" in refusal("up", "--http-port", port)


def test_malformed_requests_are_refused_and_the_node_carries_on():
    address = up()
    origin, token = dashboard()
    requests = {
        b"\x00\xff" * 100: b"400",
        b"GET / HTTP/9.9\r\n\r\n": b"400",
        b"GET /../node.key HTTP/1.1\r\n\r\n": b"404",
        b"POST /metrics HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n": b"405",
        b"GET /overview HTTP/1.1\r\nAuthorization: Bearer \xff\xfe\r\n\r\n": b"401",
        b"GET /metrics HTTP/1.1\r\nPadding: ".ljust(16 << 10, b"x"): b"431",
    }
    for request, status in requests.items():
        with socket.create_connection(("127.0.0.1", urlsplit(origin).port), timeout=20) as caller:
            caller.sendall(request)
            assert caller.recv(64).split()[1] == status, request[:40]
    assert fetch(f"{origin}/overview?token={token}")[0] == 200
    with treadle.init(address):
        assert treadle.get(treadle.remote(lambda: 1).remote()) == 1


def test_callers_that_say_nothing_neither_keep_others_out_nor_use_up_descriptors():
    [node] = alive(up())
    with contextlib.ExitStack() as callers:
        for _ in range(600):
            callers.enter_context(socket.create_connection(("127.0.0.1", urlsplit(node["metrics_url"]).port)))
        assert fetch(node["metrics_url"])[0] == 200
        eventually(lambda: len(os.listdir(f"/proc/{node['pid']}/fd")) < 200, within_s=5)


@pytest.mark.parametrize("path", ["/metrics", "/ready"])
def test_requests_that_need_no_token_share_the_work_of_counting_a_busy_nodes_tasks(path):
    [node] = alive(up())

    def work_for_each(count):
        """Returns the node's CPU time for each of this many requests, which are made together."""
        with contextlib.ExitStack() as stack:
            address = ("127.0.0.1", urlsplit(node["metrics_url"]).port)
            callers = [stack.enter_context(socket.create_connection(address)) for _ in range(count)]
            before = time.clock_gettime(cpu_clock)
            for caller in callers:
                caller.sendall(f"GET {path} HTTP/1.1\r\n\r\n".encode())
            assert all(caller.recv(64).split()[1] == b"200" for caller in callers)
            return (time.clock_gettime(cpu_clock) - before) / count

    stages = ("queued", "running")
    cpu_clock = ~node["pid"] << 3 | 2  # This is what `clock_getcpuclockid` returns.
    with treadle.init(node["address"]):
        actor = treadle.remote(type("Busy", (), {"work": lambda _: time.sleep(600)})).remote()
        calls = [actor.work.remote() for _ in range(60_000)]
        eventually(lambda: sum(scrape(node["metrics_url"])[f"treadle_tasks_{it}"] for it in stages) == len(calls))
        alone = min(work_for_each(1) for _ in range(5))
        assert min(work_for_each(100) for _ in range(3)) < alone / 3
        treadle.kill(actor)


def test_a_node_keeps_links_to_all_the_others_only_while_someone_looks():
    nodes = alive(up("--nodes=60"))
    viewed = nodes[-1]
    origin, token = dashboard("--address", viewed["address"])

    def links():
        return sum(link.status == "ESTABLISHED" for link in psutil.Process(viewed["pid"]).net_connections("tcp"))

    fetch(f"{origin}/overview")
    before = links()
    overview = json.loads(fetch(f"{origin}/overview?token={token}")[1])
    assert all(node["usage"] for node in overview["nodes"])
    assert links() >= before + 59
    eventually(lambda: links() < before + 10)
