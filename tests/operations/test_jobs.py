"""`treadle jobs` and `treadle stop`, and the failures that `treadle status` lists."""

import getpass
import os
import signal

import pytest

import treadle
from support import MIB, eventually, metrics
from support.command import alive, ask, attempt, refusal, run
from support.processes import driver, freeze, is_gone

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

WAITING_DRIVER = """
    import os, time, numpy
    treadle.init()
    kept = treadle.put(numpy.zeros(4 << 20))
    actor = treadle.remote(num_cpus=0)(type("Idle", (), {"pid": lambda self: os.getpid()})).remote()
    endless = [treadle.remote(lambda: time.sleep(600)).remote() for _ in range(5)]
    say(treadle.get_runtime_context().get_job_id(), treadle.get(actor.pid.remote()))
    for call in (lambda: treadle.get(endless), lambda: treadle.put(1), actor.pid.remote):
        try:
            call()
        except treadle.exceptions.JobStoppedError as error:
            say(error)
    treadle.shutdown()
    treadle.init()
    say(treadle.get(treadle.remote(lambda: "again").remote()))
"""


@pytest.fixture
def nodes(cluster):
    nodes = [cluster.add_node(num_cpus=2) for _ in range(2)]
    cluster.wait_for_nodes()
    return nodes


def jobs():
    return ask("jobs")["jobs"]


def scores():
    return [tuple(job["tasks"][name] for name in ("submitted", "succeeded", "failed")) for job in jobs()]


@treadle.remote(max_retries=0)
def divide(by):
    return 1 / by


def test_a_job_is_listed_from_its_start_to_its_end_with_its_progress_and_share(nodes, gate, monkeypatch):
    assert run("jobs") == "No job is running.\n"
    monkeypatch.setenv("TREADLE_JOB_NAME", "nightly")
    treadle.init(nodes[0].address)
    [job] = eventually(jobs)
    assert job["job_id"] == treadle.get_runtime_context().get_job_id()
    assert [job["driver"][key] for key in ("name", "user", "pid")] == ["nightly", getpass.getuser(), os.getpid()]

    treadle.wait([divide.remote(by) for by in range(10)], num_returns=10)
    held = [treadle.remote(lambda: gate.hold()).remote() for _ in range(3)]
    gate.wait_for(3)
    eventually(lambda: scores() == [(13, 9, 1)])
    assert [(job["tasks_running"], job["cpus"], job["share"]) for job in jobs()] == [(3, 3, 0.75)]
    assert all(words in run("jobs") for words in ("nightly", "10 of 13", "75%"))
    gate.open()
    treadle.get(held)
    treadle.shutdown()
    eventually(lambda: jobs() == [])


def test_what_workers_submit_counts_and_still_does_when_they_have_gone(nodes):
    @treadle.remote(num_cpus=0)
    class Parent:
        def work(self):
            return treadle.get([divide.remote(1) for _ in range(20)])

    treadle.init(nodes[0].address)
    parent = Parent.remote()
    treadle.get(parent.work.remote())
    eventually(lambda: scores() == [(22, 22, 0)])
    workers = jobs()[0]["workers"]
    treadle.kill(parent)
    eventually(lambda: jobs()[0]["workers"] < workers)
    assert scores() == [(22, 22, 0)]


def test_a_job_keeps_its_name_and_progress_when_its_driver_moves(cluster, nodes):
    treadle.init(nodes[0].address)
    treadle.get([divide.remote(1) for _ in range(5)])
    eventually(lambda: scores() == [(5, 5, 0)])
    cluster.remove_node(nodes[0], allow_graceful=False)
    eventually(lambda: scores() == [(5, 5, 0)] and jobs()[0]["driver"])
    eventually(lambda: any(nodes[0].address in failure["what"] for failure in ask("status")["failures"]))


@pytest.mark.parametrize("frozen", [False, True], ids=["waiting", "frozen"])
def test_stop_ends_one_job_frees_all_that_it_held_and_tells_its_driver(nodes, frozen):
    treadle.init(nodes[1].address)
    ours = treadle.put("untouched")
    with driver(WAITING_DRIVER) as other:
        job, actor_pid = other.hear().split()
        assert metrics.stored_bytes() > 32 * MIB
        if frozen:
            freeze(other.process.pid)
        assert ask("stop", job, "--address", nodes[0].address)["stopped"]["job_id"] == job
        assert job not in run("jobs")
        eventually(lambda: is_gone(int(actor_pid)) and metrics.workers() == 0 and metrics.stored_bytes() < MIB)
        other.process.send_signal(signal.SIGCONT)
        assert all("This job was stopped" in other.hear() for _ in range(3))
        assert other.hear() == "again"
    assert treadle.get([ours, divide.remote(2)]) == ["untouched", 0.5]
    assert ask("status")["failures"] == []
    assert "told to stop a job" in run("logs", "--job", job)


def test_stop_takes_a_name_only_if_it_is_one_jobs(nodes, monkeypatch):
    monkeypatch.setenv("TREADLE_JOB_NAME", "twin")
    treadle.init(nodes[0].address)
    with driver("treadle.init(); input()"):
        eventually(lambda: len(jobs()) == 2)
        assert "2 jobs are called twin" in refusal("stop", "twin")
        assert "treadle jobs" in refusal("stop", "nobody")
    eventually(lambda: len(jobs()) == 1)
    future = treadle.remote(resources={"absent": 1})(lambda: 0).remote().future()
    assert "Stopped job" in run("stop", "twin")
    assert isinstance(future.exception(timeout=20), treadle.exceptions.JobStoppedError)


def test_a_flood_of_failures_is_counted_and_not_repeated(nodes):
    treadle.init(nodes[0].address)
    treadle.wait([divide.remote(0) for _ in range(2000)], num_returns=2000)
    eventually(lambda: [failure["count"] for failure in ask("status")["failures"]] == [2000])
    assert "divide raised an exception" in run("status")
    assert len(run("logs", "--lines=5000").splitlines()) < 100


def test_names_cannot_send_commands_to_the_operators_terminal(nodes, monkeypatch):
    name = "\x1b[2J\nforged"
    monkeypatch.setenv("TREADLE_JOB_NAME", name)
    treadle.init(nodes[0].address)
    treadle.wait([divide.options(name=name).remote(0)])
    for command in ("jobs", "status", "logs"):
        eventually(lambda command=command: r"\u{1b}[2J\nforged" in run(command))
        assert "\x1b" not in run(command)


def test_a_job_stops_though_its_drivers_node_is_frozen_and_stays_stopped_when_that_wakes(nodes):
    program = f"""
        import time
        treadle.init({nodes[0].address!r})
        endless = [treadle.remote(lambda: time.sleep(600)).remote() for _ in range(4)]
        say(treadle.get_runtime_context().get_job_id())
        try:
            treadle.get(endless)
        except treadle.exceptions.JobStoppedError as error:
            say(error)
        input()
    """
    with driver(program) as other:
        job = other.hear()
        eventually(lambda: [job["tasks_running"] for job in jobs()] == [4])
        for pid in (other.process.pid, nodes[0].pid):
            freeze(pid)
        assert "1 node did not answer" in attempt("stop", job, "--address", nodes[1].address).stderr
        other.process.send_signal(signal.SIGCONT)
        assert "This job was stopped" in other.hear()
        os.kill(nodes[0].pid, signal.SIGCONT)
        eventually(lambda: [node["usage"] and node["usage"]["workers"] for node in alive()] == [0, 0])
        assert jobs() == []
