"""Checks that a page from another site gets no job names and no files from a node, even by DNS rebinding."""

import http.client
from urllib.parse import urlsplit

import pytest

import treadle
from faultkit import Fleet
from treadle import _daemon

JOB_NAME = "the-takeover-bid"
FROM_ELSEWHERE = {"Host": "rebound.example", "Origin": "http://rebound.example", "X-Forwarded-For": "127.0.0.1"}
WAYS_UP = ["../", "..%2f", "%2e%2e/", "%252e%252e%252f", "..\\", "main.js/../../", "/"]


def test_nothing_but_a_true_token_shows_a_name(fleet: Fleet, monkeypatch: pytest.MonkeyPatch) -> None:
    [node] = fleet.start()
    monkeypatch.setenv("TREADLE_JOB_NAME", JOB_NAME)
    treadle.init(node.address)
    treadle.wait([treadle.remote(lambda: 1 / 0).options(name=JOB_NAME).remote()])
    link, expired = (
        urlsplit(_daemon.run("dashboard", f"--address={node.address}", f"--hours={hours}").strip()) for hours in (1, 0)
    )

    def answer(path: str, method: str = "GET") -> str:
        caller = http.client.HTTPConnection(link.netloc, timeout=20)
        caller.request(method, path, headers=FROM_ELSEWHERE)
        with caller.getresponse() as response:
            return f"{response.headers}{response.read().decode()}"

    assert JOB_NAME in answer(f"/overview?{link.query}")  # The control.

    expiry, signature = link.query.partition("-")[0], expired.query.partition("-")[2]
    tokens = ["", f"{expiry}-", f"{expiry}-{signature}", f"{expiry}-{'0' * 64}", "token=-", f"token={'f' * 99}-00"]
    pages = ["/", "/overview", "//overview", "/metrics/../overview", "/main.js", "/metrics", "/targets"]
    paths = [f"{page}?{token}" for page in pages for token in tokens]
    paths += [f"/{up * n}{str(node.key_file)[1:]}?{link.query}" for up in WAYS_UP for n in (0, 1, 9)]
    for path in paths:
        for method in ("GET", "HEAD", "OPTIONS", "POST", "TRACE"):
            said = answer(path, method)
            for hidden in (JOB_NAME, node.key_file.read_text().strip(), "access-control-allow", "set-cookie"):
                assert hidden not in said, (method, path)
