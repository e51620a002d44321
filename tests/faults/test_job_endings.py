"""The history says how a driver ended, even if its node was paused or cut off just then."""

import contextlib
import subprocess
import sys
import time

import pytest

from support import ON_RAY, eventually
from support.command import ask, run
from support.needs import need
from support.processes import driver, is_gone

pytestmark = pytest.mark.treadle_only("Treadle's own job history")

if not ON_RAY:
    from faultkit import Fleet

WITH_AN_ACTOR = """
    import os
    treadle.init({address!r})
    model = type("Model", (), {{"pid": lambda self: os.getpid()}})
    actor = treadle.remote(num_cpus=0, resources={{"licence": 1}})(model).options(name="model").remote()
    say(treadle.get(actor.pid.remote()))
    input()
"""
IN_A_CHILD = """
import multiprocessing, os, sys, time

def job():
    import treadle
    treadle.init(sys.argv[1])
    assert treadle.get(treadle.remote(lambda: 42).remote()) == 42
    exec(sys.argv[3])

if sys.argv[2] == "multiprocessing":
    child = multiprocessing.get_context("fork").Process(target=job)
    child.start()
    child.join()
elif os.fork() == 0:
    job()
    os._exit(0)
else:
    os.wait()
"""


def endings(node):
    return [(job["outcome"], job["exit_status"]) for job in ask("jobs", "--all", "--address", node.address)["jobs"]]


@pytest.mark.parametrize("nodes", [1, 3])
def test_an_exit_status_is_recorded_although_the_drivers_node_is_paused(nodes):
    with Fleet() as fleet:
        node = fleet.start(nodes)[0]
        with driver(f"treadle.init({node.address!r}); say('up'); input(); raise SystemExit(3)") as job:
            job.hear()
            node.freeze()
            job.resume()
            time.sleep(5)
            node.thaw()
            assert job.process.wait() == 3
        eventually(lambda: endings(node) != [("running", None)])
        assert endings(node) == [("failed", 3)]


def test_shutdown_returns_beside_a_frozen_node_and_the_exit_waits_for_the_outcome_to_be_recorded():
    with Fleet() as fleet:
        [node] = fleet.start()
        program = f"""
            import time
            treadle.init({node.address!r}); say("up"); input()
            began = time.monotonic()
            treadle.shutdown()
            say(time.monotonic() - began)
        """
        with driver(program) as job:
            job.hear()
            node.freeze()
            job.resume()
            # The promise is two seconds. The rest is for a busy machine.
            assert float(job.hear()) < 5
            node.thaw()
            assert job.process.wait() == 0
        assert endings(node) == [("succeeded", None)]


@pytest.mark.parametrize("lives_on", [True, False])
def test_a_job_that_shuts_down_in_a_long_partition_ends_at_the_heal_or_can_be_stopped(lives_on):
    """To the cluster, a driver that has exited looks like one that is still cut off."""
    need(networked=True)
    with Fleet(networked=True) as fleet:
        [node] = fleet.start(resources="licence=1")
        program = WITH_AN_ACTOR.format(address=node.address) + "    treadle.shutdown(); say('down'); input()"
        with driver(program, fleet.remote_environment()) as job:
            actor = int(job.hear())
            eventually(lambda: endings(node))
            fleet.cut_off(node)
            job.resume()
            job.hear()
            if not lives_on:
                job.resume()
                job.process.wait()
            eventually(lambda: endings(node) == [("lost", None)], 60)
            if lives_on:
                fleet.heal()
            else:
                run("stop", ask("jobs", "--address", node.address)["jobs"][0]["job_id"], "--address", node.address)
            outcome = "succeeded" if lives_on else "stopped"
            eventually(lambda: endings(node) == [(outcome, None)] and is_gone(actor), 60)


@pytest.mark.parametrize(
    ("fault", "status"), [("partition", 0), ("partition", 3), ("refusals", 0), ("its node dies", 0)]
)
def test_a_job_whose_driver_exits_in_a_partition_gets_its_outcome_at_the_heal(fault, status, tmp_path):
    """Whoever waits for the driver's pipes or for its lock does not wait for the heal."""
    need(networked=True)
    with Fleet(networked=True) as fleet:
        home, other = fleet.start(2)
        program = f"""
            import fcntl, os
            lock = os.open("{tmp_path}/lock", os.O_CREAT)
            os.set_inheritable(lock, True)
            fcntl.flock(lock, fcntl.LOCK_EX)
            treadle.init({home.address!r}); say("up"); input(); raise SystemExit({status})
        """
        with driver(program, fleet.remote_environment()) as job:
            job.hear()
            eventually(lambda: endings(other) == [("running", None)])
            if fault == "refusals":
                fleet.network.reset_tcp(fleet.outside)
            else:
                fleet.cut_off(*([home, other] if fault == "partition" else [other]))
            job.process.communicate("\n", timeout=40)
            assert job.process.returncode == status
        subprocess.run(["flock", "--timeout=20", tmp_path / "lock", "true"], check=True)
        if fault == "its node dies":
            fleet.power_off(home.host)
        fleet.heal()
        eventually(lambda: endings(other) == [("failed", 3) if status else ("succeeded", None)], 35)


def test_a_driver_whose_container_ends_in_a_partition_says_that_no_node_knows_its_outcome():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        [node] = fleet.start()
        program = f"import treadle; treadle.init({node.address!r}); input()"
        command = ["unshare", "--pid", "--fork", "--mount-proc", sys.executable, "-c", program]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stderr=pipe, env=fleet.remote_environment(), text=True) as job:
            eventually(lambda: endings(node) == [("running", None)])
            fleet.cut_off(node)
            _, warnings = job.communicate("\n", timeout=40)
        [listed] = ask("jobs", "--all", "--address", node.address)["jobs"]
        assert job.returncode == 0 and f"no node has heard how job {listed['job_id']} ended" in warnings
        eventually(lambda: "It may have succeeded" in run("jobs", listed["job_id"], "--address", node.address), 60)


@pytest.mark.parametrize(("status", "ending"), [(0, ("succeeded", None)), (3, ("failed", 3))])
@pytest.mark.parametrize("is_forked", [False, True])
def test_an_immediate_exit_is_listed_with_its_status_and_lets_no_other_thread_go_on(is_forked, status, ending):
    with Fleet() as fleet:
        [node] = fleet.start()
        program = f"""
            import os, pickle, threading
            if {is_forked} and os.fork():
                raise SystemExit(os.waitstatus_to_exitcode(os.wait()[1]))
            treadle.init({node.address!r})
            assert pickle.loads(pickle.dumps(os._exit)) is os._exit
            never = treadle.remote(resources={{"absent": 1}})(lambda: None).remote()
            threading.Timer(1, os._exit, [{status}]).start()
            try:
                treadle.get(never)
            finally:
                say("the main thread went on")
        """
        with driver(program) as job:
            assert (job.process.communicate()[0], job.process.returncode) == ("", status)
        eventually(lambda: endings(node) not in ([], [("running", None)]))
        assert endings(node) == [ending]


def test_a_driver_that_is_killed_after_it_has_shut_down_at_exit_is_never_listed_as_succeeded():
    program = (
        "import atexit, os, sys; atexit.register(os.kill, os.getpid(), 9); import treadle; treadle.init(sys.argv[1])"
    )
    with Fleet() as fleet:
        [node] = fleet.start()
        subprocess.run([sys.executable, "-c", program, node.address])
        eventually(lambda: endings(node) not in ([], [("running", None)]), 60)
        assert endings(node) == [("lost", None)]


def test_jobs_that_end_while_their_node_is_cut_off_have_ended_and_succeeded():
    need(networked=True)
    with Fleet(networked=True) as fleet, contextlib.ExitStack() as stack:
        [first, other], _ = fleet.start(2), fleet.start(resources="licence=8")
        programs = [WITH_AN_ACTOR.format(address=first.address) + end for end in ("", "    treadle.shutdown()")] * 4
        jobs = [stack.enter_context(driver(program, fleet.remote_environment())) for program in programs]
        actors = [int(job.hear()) for job in jobs]
        time.sleep(1)
        fleet.cut_off(first)
        # The jobs end at different moments before their drivers would have moved to another node.
        for job in jobs:
            time.sleep(0.125)
            job.resume()
        time.sleep(7)
        fleet.heal()
        assert [job.process.wait() for job in jobs] == [0] * len(jobs)
        eventually(lambda: endings(other) == [("succeeded", None)] * len(jobs) and all(map(is_gone, actors)), 40)


@pytest.mark.parametrize(
    ("how", "last_statement", "ending"),
    [
        ("multiprocessing", "pass", ("succeeded", None)),
        ("multiprocessing", "sys.exit(3)", ("failed", 3)),
        ("multiprocessing", "1 / 0", ("failed", 1)),
        ("fork", "pass", ("succeeded", None)),
        ("fork", "time.sleep(1); os.kill(os.getpid(), 9)", ("failed", None)),
    ],
)
def test_a_driver_in_a_forked_child_is_listed_with_the_childs_status(how, last_statement, ending):
    with Fleet() as fleet:
        [node] = fleet.start()
        subprocess.run([sys.executable, "-c", IN_A_CHILD, node.address, how, last_statement], check=True)
        eventually(lambda: endings(node) not in ([], [("running", None)]))
        assert endings(node) == [ending]


def test_the_history_has_what_tasks_printed_although_the_driver_did_not_show_it():
    with Fleet() as fleet:
        [node] = fleet.start()
        program = f"""
            treadle.init({node.address!r}, log_to_driver=False)
            treadle.get(treadle.remote(lambda: print("what the task found")).remote())
            say(treadle.get_runtime_context().get_job_id())
            input()
        """
        with driver(program) as job:
            options = ["--address", node.address, "--job", job.hear(), "--output"]
            eventually(lambda: endings(node) and "what the task found" in run("logs", *options))
            assert job.process.communicate("\n")[0] == ""


def test_a_driver_that_exits_at_once_is_not_told_that_the_cluster_has_ended_its_job():
    """The frozen node cannot copy the last report, so the exit waits while the driver's link is still in use."""
    with Fleet() as fleet:
        node, other = fleet.start(2)
        program = f"""if True:
            import os, time, treadle
            treadle.init({node.address!r})
            nap = treadle.remote(lambda: time.sleep(0.01))
            refs = [nap.remote() for _ in range(3000)]
            treadle.wait(refs)
            print(flush=True)
            input()
            os._exit(3)
        """
        pipe = subprocess.PIPE
        with subprocess.Popen(
            [sys.executable, "-c", program], env=fleet.remote_environment(), stdin=pipe, stdout=pipe, stderr=pipe
        ) as job:
            assert job.stdout
            job.stdout.readline()
            other.freeze()
            _, warnings = job.communicate(b"\n", timeout=60)
        other.thaw()
        assert b"ended its job" not in warnings
        eventually(lambda: endings(node) == [("failed", 3)])


def test_a_job_whose_driver_is_paused_while_its_node_restarts_is_listed_as_silent_and_then_as_stopped(monkeypatch):
    monkeypatch.setenv("TREADLE_JOB_NAME", "notebook")
    program = """
        import os, signal
        treadle.init({address!r})
        treadle.wait([ref := treadle.put(os.urandom(8 << 20))])
        say("saved")
        os.kill(os.getpid(), signal.SIGSTOP)
    """
    with Fleet() as fleet:
        nodes = fleet.start(3)
        at = f"--address={nodes[2].address}"
        with driver(program.format(address=nodes[0].address)) as paused:
            paused.hear()
            nodes[0].drain()
            fleet.restart(nodes[0])
            assert "(silent)" in eventually(lambda: "notebook" in (listed := run("jobs", at)) and listed)
            run("stop", "notebook", at)
            eventually(lambda: ask("jobs", "notebook", at)["outcome"] == "stopped")
            assert not ask("jobs", at)["jobs"]
