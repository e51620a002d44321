"""An object is freed when its last ref is dropped, and all of a job's objects are freed when its driver ends."""

import os
import pickle
import random
import signal

import psutil
import pytest

import treadle
from support import KIB, MIB, eventually, metrics
from support.processes import driver, is_gone
from support.tasks import Keeper, after, echo, fail, on, stays_pending
from treadle.exceptions import ObjectFreedError

pytestmark = [pytest.mark.treadle_only("reads the nodes' metrics"), pytest.mark.usefixtures("job")]

SIZE = 4 * MIB
# A dead process's borrows are kept for 30 s, in case it had passed the refs on. This limit leaves room for that.
AFTER_GRACE_S = 60

make = treadle.remote(lambda: os.urandom(SIZE))


def assert_stored():
    """Waits until the object is stored, which may be after `put` returns. An object that was freed early never is."""
    eventually(lambda: metrics.stored_bytes() >= SIZE)


def assert_freed(within_s=25):
    eventually(lambda: metrics.stored_bytes() == 0, within_s)


@pytest.fixture(autouse=True)
def _start_empty(job):
    assert_freed()


@pytest.mark.parametrize("create", [lambda: treadle.put(bytes(SIZE)), lambda: make.remote()], ids=["put", "result"])
def test_dropping_the_last_ref_frees_every_copy(create):
    ref = create()
    treadle.get([on(node, treadle.remote(lambda value: len(value))).remote(ref) for node in "abc"])
    assert_stored()
    del ref
    assert_freed()


def test_a_long_list_of_refs_lives_as_long_as_the_task_that_was_given_it(gate):
    @treadle.remote
    def read_later(refs):
        gate.hold()
        return treadle.get(refs), refs[:20]

    def make_values():
        return [random.Random(seed).randbytes(4 * KIB) for seed in range(2000)]

    values, pieces = make_values(), treadle.remote(num_returns=2000)(make_values).remote()
    result = read_later.remote(pieces[::2])
    del pieces
    gate.wait_for()
    assert stays_pending(result)
    gate.open()
    read, passed_back = treadle.get(result)
    del result
    assert read == values[::2]
    eventually(lambda: metrics.stored_bytes() < SIZE)
    assert treadle.get(passed_back) == values[:40:2]
    del passed_back
    assert_freed()


def test_many_small_objects_are_freed():
    refs = [treadle.put(os.urandom(4 * KIB)) for _ in range(2000)]
    refs += echo.options(num_returns=2000).remote([os.urandom(4 * KIB) for _ in range(2000)])
    treadle.get(refs)
    assert_stored()
    del refs
    assert_freed()


def test_a_result_that_nobody_wants_is_freed(gate):
    after.remote(gate, make.remote())
    gate.wait_for()
    assert_stored()
    gate.open()
    assert_freed()


def test_the_inputs_of_a_finished_task_are_freed_while_its_result_is_held():
    length = treadle.remote(lambda value: len(value)).remote(make.remote())
    assert treadle.get(length) == SIZE
    assert_freed()


def test_the_inputs_of_failed_and_cancelled_tasks_are_freed(gate):
    two = treadle.remote(lambda *_: None)
    refs = [two.remote(make.remote(), fail.remote()), two.remote(make.remote(), after.remote(gate))]
    treadle.cancel(refs[1])
    treadle.wait(refs, num_returns=2)
    assert_freed()


def test_an_object_is_freed_when_its_last_borrower_lets_go():
    box = [treadle.put(bytes(SIZE))]
    keepers = [on(node, Keeper).remote() for node in "abc"]
    treadle.get([keeper.add.remote(box) for keeper in keepers])
    del box
    for keeper in keepers:
        assert_stored()
        treadle.get(keeper.clear.remote())
    assert_freed()


def test_dropping_an_outer_object_frees_those_inside():
    outer = on("a", treadle.remote(lambda: [treadle.put([on("b", make).remote()])])).remote()
    treadle.wait(treadle.get(treadle.get(outer)[0]))
    assert_stored()
    del outer
    assert_freed()


def test_dropping_a_function_frees_the_refs_in_its_closure():
    def run(ref):
        return treadle.get(treadle.remote(lambda: len(treadle.get(ref))).remote())

    assert run(treadle.put(bytes(SIZE))) == SIZE
    assert_freed()


def test_dropping_a_generator_frees_the_items_not_yet_taken():
    @treadle.remote
    def stream():
        for _ in range(4):
            yield bytes(SIZE)

    generator = stream.remote()
    treadle.get(generator.completed())
    assert_stored()
    del generator
    assert_freed()


def test_an_actor_that_ends_lets_go_of_what_it_held():
    keeper = on("b", Keeper).remote([treadle.put(bytes(SIZE))])
    treadle.get(keeper.call.remote(lambda items: items.append(treadle.put(bytes(SIZE)))))
    assert_stored()
    del keeper
    assert_freed(AFTER_GRACE_S)


def test_what_a_killed_borrower_held_is_freed():
    keeper = on("b", Keeper).remote()
    treadle.get(keeper.add.remote([treadle.put(bytes(SIZE))]))
    os.kill(treadle.get(keeper.pid.remote()), signal.SIGKILL)
    assert_freed(AFTER_GRACE_S)


@pytest.mark.parametrize(
    "ending",
    ["treadle.shutdown(); input()", "pass", "1 / 0", "os._exit(0)", "posix._exit(0)", "os.kill(os.getpid(), 9)"],
)
def test_all_that_a_job_held_is_released_however_its_driver_ends(shared_cluster, gate, ending):
    program = f"""
        import os, pathlib, posix
        from support.signals import Gate
        from support.tasks import Keeper, after, on

        treadle.init(address={shared_cluster.address!r})
        keeper = on("b", Keeper).remote([treadle.put(bytes({SIZE}))])
        borrowed = treadle.get(keeper.call.remote(lambda _: [treadle.put(bytes({SIZE}))]))
        tasks = [after.remote(Gate(pathlib.Path({str(gate.path)!r})), borrowed) for _ in range(20)]
        say(treadle.get(keeper.pid.remote()))
        input()
        {ending}
    """
    with driver(program) as other:
        actor = int(other.hear())
        gate.wait_for(3)
        assert_stored()
        other.resume()
        assert_freed()
        eventually(lambda: metrics.workers() == 0)
        eventually(lambda: all(map(is_gone, [actor, *gate.arrivals()])))
        eventually(lambda: treadle.available_resources() == treadle.cluster_resources())


READERS = {
    "its owner": lambda ref: ref,
    "a borrower": lambda ref: treadle.remote(lambda refs: treadle.get(refs[0])).remote([ref]),
    "a task": lambda ref: echo.remote(ref),
}


class BecomesItsPickle:
    """A ref that is pickled while Treadle encodes a value is kept only for as long as that value is."""

    def __init__(self, ref):
        self.ref = ref

    def __reduce__(self):
        return bytes, (pickle.dumps(self.ref),)


def one_of_two_freed(task):
    """Returns a ref to the task's first return, which has been freed, and a ref to its second, which has not."""
    dropped, kept = task.options(num_returns=2).remote()
    treadle.wait([kept])
    pickled = treadle.get(treadle.put(BecomesItsPickle(dropped)))
    del dropped
    eventually(lambda: metrics.stored_bytes() < 3 * SIZE, AFTER_GRACE_S)
    return pickle.loads(pickled), kept


@pytest.mark.parametrize("reader", READERS)
def test_a_return_that_was_freed_is_reported_at_once_though_its_sibling_lives(reader):
    freed, kept = one_of_two_freed(treadle.remote(max_retries=0)(lambda: [os.urandom(SIZE), os.urandom(SIZE)]))
    with pytest.raises(ObjectFreedError):
        treadle.get(READERS[reader](freed), timeout=10)
    assert len(treadle.get(kept)) == SIZE


@pytest.mark.parametrize("reader", READERS)
def test_a_return_that_was_freed_is_made_again_though_nobody_wants_its_sibling(reader):
    freed = one_of_two_freed(treadle.remote(lambda: [bytes(SIZE), bytes(SIZE)]))[0]
    assert treadle.get(READERS[reader](freed), timeout=10) == bytes(SIZE)


def chain_of_closures():
    """After each step, yields a function that says how much the driver has grown."""

    def private_bytes():
        memory = psutil.Process().memory_info()
        return memory.rss - memory.shared

    state, before = treadle.put(bytes(160 * KIB)), private_bytes()
    for step in range(1500):
        # A value of under a mebibyte is kept in the driver's own memory, where it is easy to measure.
        batch = step.to_bytes(4) * (200 * KIB)
        state = treadle.remote(lambda state, batch=batch: batch[:4] + state[4:]).remote(state)
        assert treadle.get(state)[:4] == step.to_bytes(4)
        yield lambda: private_bytes() - before


@pytest.mark.disruptive
@pytest.mark.treadle_only("this is about Treadle's limit on lineage")
def test_the_closures_of_finished_tasks_do_not_pile_up():
    *_, growth = chain_of_closures()
    # A cut may still be copying its results.
    eventually(lambda: growth() < 700 * MIB)


@pytest.mark.disruptive
@pytest.mark.treadle_only("this is about Treadle's limit on lineage")
def test_the_closures_of_finished_tasks_never_pass_their_budget(cluster):
    """The stores have 1 GiB, so the driver may keep 512 MiB of closures, besides the first 64 MiB."""
    treadle.shutdown()
    for _ in range(2):
        cluster.add_node(num_cpus=1, object_store_memory=512 * MIB)
    cluster.wait_for_nodes()
    treadle.init(address=cluster.address)
    assert max(growth() for growth in chain_of_closures()) < 700 * MIB


@pytest.mark.parametrize("retries", [0, 2])
def test_a_large_exception_is_freed_with_the_last_failure_that_has_it(retries):
    @treadle.remote(retry_exceptions=True, max_retries=retries)
    def fail_largely():
        raise KeyError(bytes(9 * MIB))

    failed = on("b", fail_largely).remote()
    dependent = echo.remote(failed)
    treadle.wait([dependent])
    del failed
    treadle.get(on("b", echo).remote(None))
    assert dependent.future().exception().args == (bytes(9 * MIB),)
    del dependent
    assert_freed()
