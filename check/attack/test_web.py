"""Checks that a page from another site gets no job names and no files from a node, even by DNS rebinding."""

import http.client
from urllib.parse import urlsplit

import pytest

import treadle
from faultkit import Fleet
from support import eventually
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


def test_only_a_token_with_details_shows_a_jobs_command_errors_or_output(fleet: Fleet) -> None:
    [node] = fleet.start()
    secrets = {"command": "hunter2", "output": "PRINTED", "task's error": "RAISED", "job's error": "FATAL"}
    program = """if True:
        import sys, time, treadle
        print("printed".upper())
        treadle.wait([treadle.remote(lambda: {}["raised".upper()]).remote()])
        time.sleep(600) if sys.argv[2] == "running" else {}["fatal".upper()]
    """
    submit = ["submit", f"--address={node.address}", "--no-wait", "--", "python", "-c", program, secrets["command"]]
    jobs = [_daemon.run(*submit, state).strip() for state in ("running", "failed")]
    plain, detailed, expired = (
        urlsplit(_daemon.run("dashboard", f"--address={node.address}", *options).strip())
        for options in ([], ["--details"], ["--details", "--hours=0"])
    )
    prometheus = _daemon.run("prometheus", f"--address={node.address}").partition("credentials: ")[2].partition("}")[0]
    pages = ["/", "/overview", "/metrics", "/targets", "/job", "/jobs", *(f"/jobs/{job}" for job in jobs)]

    def everything_shown_with(query: str) -> str:
        said = ""
        for page in pages:
            caller = http.client.HTTPConnection(plain.netloc, timeout=20)
            caller.request("GET", f"{page}?{query}")
            with caller.getresponse() as response:
                said += response.read().decode()
        return said

    def is_all_shown() -> bool:
        said = everything_shown_with(detailed.query)
        return all(secret in said for secret in secrets.values()) and said.count('"function":"') == 2

    eventually(is_all_shown)  # The control.
    for query in ("", plain.query, f"{plain.query}&details=1", expired.query, f"token={prometheus}"):
        said = everything_shown_with(query)
        assert [what for what, secret in secrets.items() if secret in said] == [], query
        assert (jobs[1] in said) == query.startswith(plain.query)
