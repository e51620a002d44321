"""A saved object outlives the worker that made it, once a task or a method has returned a ref to it."""

import contextlib
import os
import pickle
import random
import signal
import time

import psutil
import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.needs import need
from support.signals import Gate
from support.tasks import Keeper, after, echo
from treadle.exceptions import OwnerDiedError, RayError, TaskTimeoutError

if ON_RAY:
    pytest.skip("treadle_only: on Ray an object is lost with the worker that made it", allow_module_level=True)

from drills.shuffle import Shuffle
from drills.waiters import PROMISE_S, pinned
from faultkit import Fleet
from support.fleets import connected_fleet

# These sizes cover a value that travels to the caller, one that stays in its creator's memory, and one that is stored.
SIZES = [10, 3 * KIB, 3 * KIB, 50 * KIB, 2 * MIB]


def noise(size):
    return random.Random(size).randbytes(size)


@treadle.remote(num_cpus=0)
def make(size):
    return noise(size)


@treadle.remote(num_cpus=0, num_returns=2)
def make_two(size):
    return noise(size), noise(size + 1)


def every_kind_of_ref(_=None):
    """Makes refs of every kind, in the worker that is to own them. They resolve to `EVERY_KIND`."""
    puts = [treadle.put(noise(size)) for size in SIZES]
    results = [make.remote(size) for size in SIZES] + make_two.remote(100)
    treadle.wait(results, num_returns=len(results))
    inside = treadle.put([treadle.put([treadle.put(noise(size)) for size in SIZES])])
    return [puts, results, inside]


EVERY_KIND = [[*map(noise, SIZES)], [*map(noise, [*SIZES, 100, 101])], [[*map(noise, SIZES)]]]


def resolve(value):
    """Replaces each ref, at any depth, with its value."""
    if isinstance(value, treadle.ObjectRef):
        return resolve(treadle.get(value, timeout=PROMISE_S))
    return [resolve(item) for item in value] if isinstance(value, list) else value


@treadle.remote(max_retries=0)
def run(function, *arguments):
    return function(*arguments)


def created_on(node, **options):
    """Returns a result with every kind of ref inside, and the pid of the worker that created those refs."""
    pid, result = pinned(run, node, num_returns=2, **options).remote(lambda: (os.getpid(), every_kind_of_ref()))
    return result, treadle.get(pid)


def created_by_a_task_that_overruns(node, gate):
    """Is like `created_on`. No other task's timeout can kill a creator, so this one yields its result and overruns."""

    @treadle.remote(timeout=10, max_retries=0)
    def create():
        yield every_kind_of_ref()
        gate.hold()

    items = pinned(create, node).remote()
    result, [pid] = next(items), gate.wait_for()
    with pytest.raises(TaskTimeoutError):
        treadle.get(next(items))
    return result, pid


def await_exit(pid):
    def is_gone():
        with contextlib.suppress(psutil.NoSuchProcess):
            return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
        return True

    eventually(is_gone)


def kill(pid):
    os.kill(pid, signal.SIGKILL)
    await_exit(pid)


def check_every_reader(fleet, result):
    """Reads the refs in every way.

    A task that is passed the refs gets hints, and one that reads the result does not.
    """
    reader = pinned(run, fleet.members[1])
    assert treadle.get(reader.remote(resolve, result), timeout=PROMISE_S) == EVERY_KIND
    refs = treadle.get(result)
    assert resolve(refs) == EVERY_KIND
    assert treadle.get(reader.remote(resolve, refs), timeout=PROMISE_S) == EVERY_KIND
    assert treadle.get([echo.remote(ref) for ref in refs[0]], timeout=PROMISE_S) == EVERY_KIND[0]


def is_lost(ref):
    try:
        treadle.get(ref, timeout=PROMISE_S)
    except OwnerDiedError as error:
        return error.is_final
    return False


def stored_bytes(fleet):
    return fleet.total("store_memory_bytes")


@pytest.mark.parametrize("fault", ["kill the worker", "kill the node", "drain", "timeout", "cancel", "stop the worker"])
def test_returned_refs_outlive_their_creator(fault, tmp_path):
    with connected_fleet(3) as fleet:
        node, gate = fleet.members[2], Gate(tmp_path / "gate")
        result, pid = created_by_a_task_that_overruns(node, gate) if fault == "timeout" else created_on(node)
        if fault == "kill the worker":
            kill(pid)
        elif fault == "kill the node":
            fleet.kill(node)
        elif fault == "drain":
            started = time.monotonic()
            node.drain()
            assert time.monotonic() - started < PROMISE_S / 2, "the drain waited for a worker that had heirs"
        elif fault == "stop the worker":
            node.freeze_worker(pid)
        elif fault == "timeout":
            await_exit(pid)
        else:
            # Other workers there may be idle too, so tasks are started until the creator has one.
            unrelated = []
            while pid not in gate.arrivals():
                unrelated.append(pinned(after, node, max_retries=0).remote(gate))
                gate.wait_for(len(unrelated))
            treadle.cancel(unrelated[-1], force=True)
            with pytest.raises(RayError):
                treadle.get(unrelated[-1])
            await_exit(pid)
        check_every_reader(fleet, result)


def test_returned_refs_stay_readable_after_a_power_loss_and_then_a_second_death():
    with connected_fleet(5, networked=True) as fleet:
        result, _ = created_on(fleet.members[2])
        fleet.power_off(fleet.members[2].host)
        lost_at = time.monotonic()
        check_every_reader(fleet, result)
        time.sleep(max(0, lost_at + PROMISE_S - time.monotonic()))
        fleet.kill(fleet.members[3])
        check_every_reader(fleet, result)


def test_returned_refs_that_were_repaired_after_their_creators_pause_survive_its_loss():
    """The creator's node is paused when the other holder is lost, and is itself lost when the repair is due."""
    need(networked=True)
    sizes = [MIB + nth for nth in range(24)]

    @treadle.remote
    def put_all():
        refs = [treadle.put(noise(size)) for size in sizes]
        return treadle.wait(refs, num_returns=len(refs))[0]

    with connected_fleet(4, networked=True) as fleet:
        _, creators, other, _ = fleet.members
        refs = treadle.get(pinned(put_all, creators).remote())
        creators.freeze()
        fleet.power_off(other.host)
        time.sleep(20)
        creators.thaw()
        time.sleep(PROMISE_S - 20)
        fleet.power_off(creators.host)
        assert treadle.get(refs, timeout=PROMISE_S) == [noise(size) for size in sizes]


def test_a_worker_that_has_reached_max_calls_exits_and_its_objects_are_freed_with_their_last_ref():
    with connected_fleet(3) as fleet:
        once = treadle.remote(max_calls=1)(lambda: (os.getpid(), [treadle.put(noise(size)) for size in SIZES]))
        pid, refs = treadle.get(pinned(once, fleet.members[2]).remote())
        await_exit(pid)
        assert resolve(refs) == EVERY_KIND[0]
        assert stored_bytes(fleet) >= 4 * MIB
        del refs
        eventually(lambda: fleet.total("stored_parts") == 0)


def test_a_ref_that_was_pending_when_it_was_returned_is_inherited_once_it_is_saved(tmp_path):
    with connected_fleet(3) as fleet:
        saved, never = Gate(tmp_path / "saved"), Gate(tmp_path / "never")
        creator = pinned(Keeper, fleet.members[2]).remote()
        later = after.options(num_cpus=0)
        submit = lambda _: [*(later.remote(saved, noise(size)) for size in SIZES), later.remote(never)]  # noqa: E731
        *refs, pending = treadle.get(creator.call.remote(submit))
        saved.open()
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        treadle.kill(creator)
        with pytest.raises(OwnerDiedError):
            treadle.get(pending, timeout=PROMISE_S)
        assert resolve(refs) == treadle.get(run.remote(resolve, refs)) == EVERY_KIND[0]


def test_refs_that_a_generator_yields_are_inherited():
    @treadle.remote(num_returns="streaming")
    def generate():
        yield os.getpid()
        for size in SIZES:
            yield [treadle.put(noise(size)), treadle.put(noise(size + 1))]

    with connected_fleet(3) as fleet:
        pid, *items = treadle.get(list(pinned(generate, fleet.members[2]).remote()))
        kill(pid)
        assert resolve(items) == [[noise(size), noise(size + 1)] for size in SIZES]


@pytest.mark.parametrize("first", ["creator", "caller"])
def test_refs_that_a_worker_returns_on_outlive_both_workers(first):
    with connected_fleet(4) as fleet:
        creator, caller = (pinned(Keeper, node).remote() for node in fleet.members[2:])
        treadle.get(caller.call.remote(lambda kept: kept.append(treadle.get(creator.call.remote(every_kind_of_ref)))))
        pids = treadle.get([creator.pid.remote(), caller.pid.remote()])
        if first == "creator":
            kill(pids.pop(0))
            assert treadle.get(caller.call.remote(resolve)) == [EVERY_KIND]
        result = caller.call.remote(lambda kept: kept[0])
        treadle.wait([result], fetch_local=False)
        for pid in reversed(pids):
            kill(pid)
        check_every_reader(fleet, result)


def test_a_process_that_had_a_ref_from_the_creator_keeps_it_alive_after_the_caller_has_let_go():
    with connected_fleet(3) as fleet:
        third, creator = (pinned(Keeper, node).remote() for node in fleet.members[1:])

        def share_and_return(_):
            refs = every_kind_of_ref()
            treadle.get(third.add.remote(refs))
            return refs

        treadle.get(creator.call.remote(share_and_return))
        orphan = pickle.loads(treadle.get(creator.call.remote(lambda _: pickle.dumps(treadle.put(noise(MIB))))))
        treadle.get(third.pid.remote())
        treadle.kill(creator)
        eventually(lambda: is_lost(orphan), PROMISE_S)
        # The copies of the object that had no heir go when the grace period is over. The others must outlast that.
        before = fleet.total("stored_parts")
        eventually(lambda: fleet.total("stored_parts") < before, 2 * PROMISE_S + 10)
        assert treadle.get(third.call.remote(resolve)) == [EVERY_KIND]
        treadle.get(third.clear.remote())
        eventually(lambda: fleet.total("stored_parts") == 0)


@pytest.mark.parametrize("victim", ["node", "worker"])
def test_a_shuffle_of_puts_gives_the_right_answer_whenever_one_is_killed(victim):
    job = Shuffle(300, seed=7, form="puts")
    with Fleet() as fleet:
        home, *others = fleet.start(5)
        job.run(home)
        undisturbed_s = job.run(home)
        for part, node in zip([0.3, 0.55, 0.8], others, strict=False):
            eventually(lambda: fleet.total("jobs") == 0)
            with job.running(home) as running:
                running.await_first_task(node)
                time.sleep(part * undisturbed_s)
                if victim == "node":
                    fleet.kill(node)
                for worker in node.workers()[:1] if victim == "worker" else []:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        worker.kill()
                running.finish()


def test_a_paused_caller_delays_readers_of_a_dead_creators_object_but_loses_nothing():
    with connected_fleet(4) as fleet:
        reader, creator, caller = (pinned(Keeper, node).remote() for node in fleet.members[1:])

        def share_and_return(_):
            ref = treadle.put(noise(KIB))
            treadle.get(reader.add.remote([ref]))
            return [ref]

        def read(kept):
            try:
                return treadle.get(kept[0][0])
            except OwnerDiedError as error:
                return "final" if error.is_final else "not final"

        treadle.get(caller.call.remote(lambda kept: kept.append(treadle.get(creator.call.remote(share_and_return)))))
        creator_pid, caller_pid = treadle.get([creator.pid.remote(), caller.pid.remote()])
        fleet.members[3].freeze_worker(caller_pid)
        kill(creator_pid)
        assert treadle.get(reader.call.remote(read), timeout=PROMISE_S) == "not final"
        fleet.members[3].thaw()
        eventually(lambda: treadle.get(reader.call.remote(read)) == noise(KIB))


def test_tasks_that_are_passed_a_long_list_of_refs_need_none_of_the_creators():
    with connected_fleet(4) as fleet:
        creators = [pinned(Keeper, node).remote() for node in fleet.members[2:]]
        put_two = lambda _: [treadle.put(noise(KIB)), treadle.put(noise(2 * KIB))]  # noqa: E731
        rows = treadle.get([creator.call.remote(put_two) for creator in creators for _ in range(100)])
        pids = treadle.get([creator.pid.remote() for creator in creators])
        kill(pids[0])
        fleet.members[3].freeze_worker(pids[1])
        keeper = pinned(Keeper, fleet.members[1]).remote()
        for size, column in zip([KIB, 2 * KIB], zip(*rows, strict=True), strict=True):
            assert treadle.get(run.remote(resolve, list(column)), timeout=PROMISE_S) == [noise(size)] * len(rows)
            treadle.get(keeper.add.remote(list(column)))
        del rows, column
        assert treadle.get(keeper.call.remote(resolve)) == [[noise(KIB)] * 200, [noise(2 * KIB)] * 200]
