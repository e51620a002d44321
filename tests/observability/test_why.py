"""`why` follows a pending future to its cause."""

import os
import re
import signal
import time

import pytest

import treadle
from support import eventually
from support.processes import freeze
from support.tasks import Keeper, after, echo, fail, on

pytestmark = [pytest.mark.treadle_only("why"), pytest.mark.usefixtures("job")]

RUNNING = r"has been running on 127\.0\.0\.1:\d+ for \d+\.\d s"


def says(ref, sentence):
    deadline = time.monotonic() + 25
    while not re.fullmatch(sentence, said := treadle.why(ref)):
        assert time.monotonic() < deadline, said
        time.sleep(0.02)
    return said


def test_what_is_ready_or_has_failed_says_so():
    assert treadle.why(treadle.put(1)) == "It is ready."
    says(fail.remote("no luck"), r"It has failed with .*Boom: no luck")
    with pytest.raises(TypeError):
        treadle.why([treadle.put(1)])


def test_a_running_task_says_where_and_for_how_long(shared_cluster, gate):
    ref = on("b", after).remote(gate)
    gate.wait_for()
    time.sleep(1.5)
    said = says(ref, rf"after\(\) {RUNNING}\.")
    assert shared_cluster.list_all_nodes()[1].address in said
    assert float(said.split()[-2]) >= 1.5


def test_an_input_is_followed_to_a_resource_that_no_node_has():
    ref = echo.options(name="report").remote(echo.options(name="train", num_gpus=1).remote(0))
    says(ref, r"report\(\) waits for its input from train\(\), which has waited for .* because no node has GPU=1\.")
    says(echo.options(num_cpus=5).remote(0), r"echo\(\) .* no node has CPU=5 \(the most is CPU=2\)\.")
    says(echo.options(resources={"a": 1, "b": 1}).remote(0), r".* has CPU=1 and a=1 and b=1 at once\.")


def test_tasks_that_wait_for_a_slot_say_so(gate):
    refs = [on("a", after).remote(gate) for _ in range(50)]
    gate.wait_for(2)
    says(refs[2], r"after\(\) has waited for .* on .* for CPU=1 and a=1 to come free\.")
    says(refs[-1], r"after\(\) waits in line because every node that has CPU=1 and a=1 is busy\.")


def test_a_long_chain_is_shortened(gate):
    ref = after.remote(gate)
    for _ in range(2000):
        ref = echo.remote(ref)
    assert len(says(ref, rf"echo\(\) waits .* a chain of 1,995 more.* after\(\), which {RUNNING}\.")) < 400


def test_a_borrowed_ref_is_followed_through_its_owner(gate):
    [borrowed] = treadle.get(on("b", treadle.remote(lambda: [echo.remote(on("c", after).remote(gate))])).remote())
    says(borrowed, rf"echo\(\) waits for its input from after\(\), which {RUNNING}\.")


def test_a_blocked_task_is_followed_to_what_it_waits_for(gate):
    @treadle.remote
    def parent():
        return treadle.get(after.remote(gate))

    says(parent.remote(), rf"parent\(\) {RUNNING} and is waiting for after\(\), which {RUNNING}\.")


def test_a_call_waits_for_its_actor_or_for_the_call_ahead(gate):
    unborn = Keeper.options(num_gpus=1).remote()
    says(unborn.pid.remote(), r"Keeper.pid\(\) waits for its actor to be started by Keeper.__init__\(\), .* GPU=1\.")
    keeper = Keeper.remote()
    keeper.hold.remote(gate)
    calls = [keeper.pid.remote() for _ in range(5000)]
    for call in (calls[0], calls[-1]):
        says(call, rf"Keeper.pid\(\) waits its turn behind Keeper.hold\(\), which {RUNNING}\.")


def test_an_actor_that_waits_for_itself_is_a_deadlock():
    keeper = Keeper.remote()
    stuck = keeper.call.remote(lambda _: treadle.get(keeper.pid.remote()))
    says(stuck, rf"Keeper.call\(\) {RUNNING} and is waiting for Keeper.pid\(\), .* this is a deadlock\.")


@pytest.mark.parametrize("through", ["a get", "a task's inputs"])
@pytest.mark.parametrize("others", [2, 100])
def test_a_deadlock_is_found_among_slow_tasks(gate, through, others):
    keeper = Keeper.remote()

    def wait_for_itself(_):
        slow = after.remote(gate)
        refs = [echo.remote(slow) for _ in range(others)]
        refs.insert(others // 2, keeper.pid.remote())
        return treadle.get(refs if through == "a get" else treadle.remote(lambda *_: None).remote(*refs))

    says(keeper.call.remote(wait_for_itself), r"Keeper.call\(\) .* Keeper.pid\(\), .* this is a deadlock\.")


@pytest.mark.parametrize("way_out", ["a timeout", "another ref"])
def test_a_wait_that_can_end_in_another_way_is_no_deadlock(gate, way_out):
    keeper = Keeper.remote()

    def wait_for_itself(_):
        if way_out == "a timeout":
            return treadle.wait([keeper.pid.remote()], timeout=100)
        # Which of the refs is followed is not fixed, so most of them lead back.
        return treadle.wait([*(keeper.pid.remote() for _ in range(200)), after.remote(gate)])

    waiting = keeper.call.remote(wait_for_itself)
    said = says(waiting, rf"Keeper.call\(\) {RUNNING} and is waiting for .*(again|after\(\)).*")
    gate.open()
    assert "deadlock" not in said


def test_a_frozen_worker_is_named_rather_than_waited_for(gate):
    ref = after.remote(gate)
    [pid] = gate.wait_for()
    freeze(pid)
    says(ref, r"after\(\) is held up because its worker on node .* does not answer\.")
    os.kill(pid, signal.SIGCONT)
    gate.open()
    eventually(lambda: treadle.why(ref) == "It is ready.")
