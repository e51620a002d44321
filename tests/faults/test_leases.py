"""A life runs only under its lease, so two never run at once."""

import contextlib
import os
import signal
import sys
import time
from itertools import groupby

import psutil
import pytest

from support import ON_RAY, eventually
from support.command import attempt, past_job, run
from support.needs import need
from support.processes import is_gone

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

if not ON_RAY:
    from faultkit import Fleet

WITHIN_S = 90
# The writer has a session of its own, as a daemon would.
WRITER = "until [ -e go ]; do echo $$ >> ticks; sleep 0.02; done"
# The same writer, which an actor on the node with the resource `far` has started. It is still that actor at the end.
PROGRAM = f"""
import os, subprocess, sys, treadle

@treadle.remote(resources={{"far": 1}}, num_cpus=0)
class Writer:
    def start(self, folder):
        self.process = subprocess.Popen(["sh", "-c", {WRITER!r}], cwd=folder, start_new_session=True)

    def wait(self):
        return self.process.wait()

os.environ.update(zip(["TREADLE_ADDRESS", "TREADLE_KEY_FILE"], sys.argv[1:]))
treadle.init()
writer = Writer.remote()
treadle.get(writer.start.remote(os.getcwd()))
assert treadle.get(writer.wait.remote()) == 0
"""


@pytest.fixture(autouse=True)
def in_a_folder_with_ticks(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "ticks").touch()


def submit(node, *options):
    run("submit", "--no-wait", "--id=job", "--address", node.address, *options, "setsid", "-w", "sh", "-c", WRITER)


def submit_program(node, *options, arguments=()):
    program = [sys.executable, "-c", PROGRAM, *arguments]
    run("submit", "--no-wait", "--id=job", "--address", node.address, *options, "--", *program)


def turns():
    """Returns the pid of the writer of each unbroken series of ticks."""
    with open("ticks") as ticks:
        return [int(pid) for pid, _ in groupby(ticks.read().split())]


def await_writer(number):
    return eventually(lambda: turns()[number - 1 :], WITHIN_S)[0]


def is_suspended(pid):
    """A shell whose child was stopped between `vfork` and `exec` waits for that child, and is not shown as stopped."""
    writer = psutil.Process(pid)
    waits_for_child = writer.status() == psutil.STATUS_DISK_SLEEP
    return any(it.status() == psutil.STATUS_STOPPED for it in (writer.children() if waits_for_child else [writer]))


def await_suspension(pid):
    eventually(lambda: is_suspended(pid), WITHIN_S)


def finish(node):
    open("go", "w").close()
    eventually(lambda: past_job("job", "--address", node.address)["outcome"] == "succeeded", WITHIN_S)


def silent_at(node):
    return sum(row["state"] == "silent" for row in node.membership())


@pytest.mark.parametrize("fault", ["partition", "paused daemon"])
def test_a_life_is_suspended_before_the_next_begins_and_never_goes_on(fault):
    need(networked=fault == "partition")
    with Fleet(networked=fault == "partition") as fleet:
        own, other, _ = fleet.start(3)
        submit(own, "--retries=1")
        first = await_writer(1)
        fleet.cut_off(own) if fault == "partition" else os.kill(own.pid, signal.SIGSTOP)
        second = await_writer(2)
        assert is_suspended(first)
        fleet.heal() if fault == "partition" else os.kill(own.pid, signal.SIGCONT)
        eventually(lambda: is_gone(first), WITHIN_S)
        finish(other)
    assert turns() == [first, second]


@pytest.mark.parametrize("cure", ["thaw", "forget"])
def test_a_life_that_nothing_has_replaced_goes_on_when_its_node_is_in_touch_again(cure):
    with Fleet() as fleet:
        own, *others = fleet.start(3)
        submit(own)
        first = await_writer(1)
        for node in others:
            node.freeze()
        await_suspension(first)
        if cure == "forget":
            run("forget", "--address", own.address, *(node.address for node in others))
        else:
            for node in others:
                node.thaw()
        finish(own)
    assert turns() == [first]


@pytest.mark.parametrize("fault", ["partition", "paused daemon", "paused group"])
def test_the_work_of_a_life_on_a_node_that_is_out_of_reach_is_suspended_before_the_next_begins(fault):
    need(networked=fault == "partition")
    with Fleet(networked=fault == "partition") as fleet:
        own, other, _ = fleet.start(3)
        [far] = fleet.start(resources="far=1")
        submit_program(own, "--retries=1")
        first = await_writer(1)
        fleet.start(resources="far=1")
        send = os.killpg if fault == "paused group" else os.kill
        fleet.cut_off(far) if fault == "partition" else send(far.pid, signal.SIGSTOP)
        fleet.kill(own)
        second = await_writer(2)
        assert is_suspended(first)
        fleet.heal() if fault == "partition" else send(far.pid, signal.SIGCONT)
        eventually(lambda: is_gone(first), WITHIN_S)
        finish(other)
    assert turns() == [first, second]


def test_an_actor_of_a_life_that_nothing_has_replaced_goes_on_with_its_state_and_its_call():
    with Fleet() as fleet:
        (own, _), _ = fleet.start(2), fleet.start(resources="far=1")
        submit_program(own)
        first = await_writer(1)
        os.kill(own.pid, signal.SIGSTOP)
        await_suspension(first)
        time.sleep(20)  # That is long enough to give up on a worker.
        os.kill(own.pid, signal.SIGCONT)
        finish(own)
    assert turns() == [first]


def test_a_life_whose_whole_machine_was_paused_is_suspended_as_it_wakes_with_no_word_from_its_node():
    with Fleet() as fleet:
        (own, _), [far] = fleet.start(2), fleet.start(resources="far=1")
        submit_program(own)
        first = await_writer(1)
        far.freeze()
        eventually(lambda: silent_at(own), WITHIN_S)
        for process in psutil.Process(far.pid).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()
        await_suspension(first)


def test_a_life_can_use_another_cluster():
    with Fleet() as fleet, Fleet() as other:
        [own], [far] = fleet.start(), other.start(resources="far=1")
        submit_program(own, arguments=[far.address, other.key_file])
        await_writer(1)
        finish(own)


def test_half_of_the_nodes_keep_a_life_going():
    with Fleet() as fleet:
        own, other = fleet.start(2)
        submit(own, "--retries=1")
        first = await_writer(1)
        other.freeze()
        eventually(lambda: silent_at(own), WITHIN_S)
        finish(own)
    assert turns() == [first]


def test_half_of_the_nodes_start_no_life_until_the_others_are_forgotten():
    with Fleet() as fleet:
        own, other = fleet.start(2)
        submit(own, "--retries=1")
        first = await_writer(1)
        own.freeze()
        eventually(lambda: "cannot start the job again" in (other.folder / "node.log").read_text(), WITHIN_S)
        assert turns() == [first]
        run("forget", "--address", other.address, own.address)
        await_writer(2)
        finish(other)


def test_the_smaller_side_of_a_partition_starts_nothing_although_it_has_grown():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        own, _, lone = fleet.start(3)
        hosts = [fleet.network.add_host() for _ in range(2)]
        submit(own, "--retries=1")
        first = await_writer(1)
        fleet.cut_off(lone, also=hosts)
        eventually(lambda: silent_at(lone) == 2, WITHIN_S)
        for host in hosts:
            fleet.start_on(host, seeds=lone.address)
        refused = attempt("submit", "--id=new", "--address", lone.address, "true")
        assert refused.returncode == 75 and "half of the nodes" in refused.stderr
        fleet.heal()
        finish(own)
        eventually(lambda: attempt("submit", "--id=new", "--address", lone.address, "true").returncode == 0, WITHIN_S)
    assert turns() == [first]


def test_the_smaller_side_of_a_large_new_cluster_starts_nothing_although_it_has_grown_at_once():
    def tick(node):
        return attempt("submit", "--id=job", "--address", node.address, "sh", "-c", "echo $$ >> ticks")

    need(networked=True)
    with Fleet(networked=True) as fleet:
        nodes = fleet.start(17)
        hosts = [fleet.network.add_host() for _ in range(3)]
        eventually(lambda: all(len(node.membership()) == 17 for node in nodes), WITHIN_S)
        time.sleep(2)  # All get their votes.
        fleet.cut_off(*nodes[9:], also=hosts)
        for host in hosts:
            fleet.start_on(host, seeds=nodes[-1].address)
        eventually(lambda: (silent_at(nodes[0]), silent_at(nodes[-1])) == (8, 9), WITHIN_S)
        assert tick(nodes[0]).returncode == 0
        refused = tick(nodes[-1])
        assert refused.returncode == 75 and "half of the nodes" in refused.stderr
    assert len(turns()) == 1


def test_a_stop_sends_sigterm_to_a_command_with_retries_while_the_other_of_two_nodes_is_silent(tmp_path):
    program = "trap 'touch told; exit' TERM; echo $$ > ticks; sleep 600 & wait"
    with Fleet() as fleet:
        node, other = fleet.start(2)
        run("submit", "--no-wait", "--id=job", "--retries=1", "--address", node.address, "sh", "-c", program)
        pid = await_writer(1)
        other.freeze()
        eventually(lambda: silent_at(node), WITHIN_S)
        attempt("stop", "job", "--address", node.address)
        eventually(lambda: is_gone(pid), WITHIN_S)
    assert (tmp_path / "told").exists()
