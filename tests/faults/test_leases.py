"""A life runs only under its lease, so two never run at once."""

import os
import signal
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


@pytest.fixture(autouse=True)
def in_a_folder_with_ticks(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "ticks").touch()


def submit(node, *options):
    run("submit", "--no-wait", "--id=job", "--address", node.address, *options, "setsid", "-w", "sh", "-c", WRITER)


def turns():
    """Returns the pid of the writer of each unbroken series of ticks."""
    with open("ticks") as ticks:
        return [int(pid) for pid, _ in groupby(ticks.read().split())]


def await_writer(number):
    return eventually(lambda: turns()[number - 1 :], WITHIN_S)[0]


def await_suspension(pid):
    eventually(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED, WITHIN_S)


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
        assert psutil.Process(first).status() == psutil.STATUS_STOPPED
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
