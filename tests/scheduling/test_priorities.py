"""Users and priorities reach the nodes, and `treadle jobs` shows what each job is due and what it waits for."""

import pytest

import treadle
from support import eventually
from support.command import ask, refusal, run
from support.processes import driver

pytestmark = pytest.mark.treadle_only("Ray has no priorities")

BLOCKED = """
import time, treadle
{init}
treadle.get([treadle.remote({needs})(lambda: time.sleep(600)).remote() for _ in range(2)])
"""


def listed():
    jobs = [job for job in ask("jobs")["jobs"] if job["driver"]]
    return sorted(
        (it["driver"]["user"], it["driver"]["priority"], it["fair_share"] or 0, it["waiting_for"]) for it in jobs
    )


def test_each_job_is_listed_with_its_due_and_what_it_waits_for(cluster, monkeypatch):
    cluster.add_node(num_cpus=1, resources={"licence": 1})
    monkeypatch.setenv("TREADLE_USER", "bob")
    for init, needs in [("pass", "num_cpus=1"), ("treadle.init(priority=0.5)", "num_cpus=2")]:
        run("submit", "--no-wait", "--priority=1.5", "--", "python", "-c", BLOCKED.format(init=init, needs=needs))
    monkeypatch.setenv("TREADLE_USER", "ann")
    with driver(BLOCKED.format(init="pass", needs="num_cpus=0, resources=dict(licence=1)")) as job:
        bobs = [("bob", 0.5, 0.125, ["inputs or a suitable node"]), ("bob", 1.5, 0.375, ["CPU"])]
        eventually(lambda: listed() == [("ann", 1, 0.5, ["licence"]), *bobs])
        assert all(words in run("jobs") for words in ("50%", "1.5", "licence"))
        job.process.kill()


def test_a_bad_priority_is_refused_before_a_job_starts(cluster, monkeypatch):
    cluster.add_node(num_cpus=1)
    for priority in (0, -1, 101, 10**400, float("nan")):
        with pytest.raises(ValueError, match=r"from 0\.01 to 100"):
            treadle.init(priority=priority)
    with pytest.raises(TypeError, match="number"):
        treadle.init(priority="high")
    assert "from 0.01 to 100" in refusal("submit", "--priority", "-1", "--", "true")
    monkeypatch.setenv("TREADLE_PRIORITY", "high")
    with pytest.raises(ValueError, match="TREADLE_PRIORITY"):
        treadle.init()
    assert ask("jobs", "--all")["jobs"] == []
