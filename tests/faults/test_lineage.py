"""A deterministic task's result is computed again, whatever its arguments were and whichever process submitted it."""

import contextlib
import itertools
import os
import random
import signal
import time

import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.needs import need
from support.processes import is_gone
from support.tasks import Keeper, after
from treadle.exceptions import ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills.repair import drain
from drills.waiters import pinned
from faultkit import Fleet
from faultkit.processes import out_of_descriptors
from support.fleets import connected_fleet


def noise(seed):
    return random.Random(seed).randbytes(300 * KIB)


@treadle.remote(copies=1, num_cpus=0)
def build(argument):
    if isinstance(argument, list):
        argument = treadle.get(argument[0])
    return noise(argument)


def preferring(node, task=build):
    return task.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True))


def get_after_killing(fleet, node, ref):
    treadle.wait([ref], fetch_local=False)
    fleet.kill(node)
    return get_eventually(ref)


def get_eventually(ref):
    def get():
        try:
            return treadle.get(ref)
        except ObjectLostError as error:
            assert not error.is_final

    return eventually(get, within_s=60)


LARGE = b"s" * 120 * KIB
ARGUMENTS = {
    "a large argument": lambda: LARGE,
    "a put that was dropped": lambda: treadle.put(LARGE),
    "a ref in a list": lambda: [treadle.remote(lambda: b"s" * 120 * KIB).remote()],
    "an actor's result": lambda: Keeper.remote().call.remote(lambda _: b"s" * 120 * KIB),
}


@pytest.mark.parametrize("argument", ARGUMENTS)
def test_a_result_is_computed_again_although_the_program_has_dropped_its_argument(argument):
    with connected_fleet(3) as fleet:
        result = preferring(fleet.members[2]).remote(ARGUMENTS[argument]())
        treadle.wait([result], fetch_local=False)
        time.sleep(1)  # The argument would be freed in this time.
        assert get_after_killing(fleet, fleet.members[2], result) == noise(LARGE)


@pytest.mark.parametrize("case", ["affinity", "selector", "inherited"])
def test_a_result_is_computed_again_although_its_input_was_made_by_a_task_tied_to_the_lost_node(case):
    with connected_fleet(3) as fleet:
        _, leaving, doomed = fleet.members
        load, derive = treadle.remote(lambda: LARGE), preferring(doomed)
        load = (
            load.options(label_selector={"ray.io/node-id": doomed.node_id})
            if case == "selector"
            else pinned(load, doomed)
        )

        def submit():
            return treadle.wait([derive.remote(load.remote())], fetch_local=False)[0]

        [result] = treadle.get(pinned(treadle.remote(submit), leaving).remote()) if case == "inherited" else submit()
        if case == "inherited":
            assert drain(leaving).returncode == 0
        time.sleep(1)  # The input would be freed in this time.
        fleet.restart(doomed, folder="none")
        assert get_eventually(result) == noise(LARGE)


def test_a_task_that_reads_a_lost_result_lends_the_only_cpu_to_its_rerun(gate):
    @treadle.remote(max_retries=0)
    def read(refs):
        treadle.wait(refs, fetch_local=False)
        gate.hold()
        return treadle.get(refs[0])

    with connected_fleet(2, cpus=1) as fleet:
        home, doomed = fleet.members
        result = preferring(doomed).options(num_cpus=1).remote(1)
        treadle.wait([result], fetch_local=False)
        reader = preferring(home, read).remote([result])
        gate.wait_for(1)
        fleet.kill(doomed)
        gate.open()
        assert treadle.get(reader, timeout=60) == noise(1)


def test_tasks_that_ask_again_for_a_result_that_is_reported_lost_lend_the_only_cpus_to_its_rerun(gate):
    @treadle.remote(max_retries=0)
    def read(refs, delay):
        gate.hold()
        time.sleep(delay)
        while True:
            try:
                return treadle.get(refs[0])
            except ObjectLostError as error:
                assert not error.is_final
                treadle.get(treadle.put("another read must not end the loan"))
                time.sleep(1)

    with connected_fleet(2, cpus=2) as fleet:
        home, doomed = fleet.members
        result = preferring(doomed).options(num_cpus=2).remote(1)
        treadle.wait([result], fetch_local=False)
        readers = [preferring(home, read).remote([result], delay) for delay in (0, 0.5)]
        gate.wait_for(2)
        fleet.kill(doomed)
        with pytest.raises(ObjectLostError):
            treadle.get(result)
        gate.open()
        assert treadle.get(readers, timeout=60) == [noise(1)] * 2


def test_an_actors_handle_among_the_arguments_does_not_keep_the_others_from_being_kept():
    with connected_fleet(3) as fleet:
        progress = pinned(Keeper, fleet.members[0]).remote()
        result = preferring(fleet.members[2]).remote([treadle.put(LARGE), progress])
        treadle.wait([result], fetch_local=False)
        time.sleep(1)  # The put would be freed in this time.
        assert get_after_killing(fleet, fleet.members[2], result) == noise(LARGE)


WITH_A_HANDLE = {
    "in a put": lambda keeper: treadle.put({"seed": LARGE, "progress": keeper}),
    "in a large argument": lambda keeper: {"seed": LARGE, "progress": keeper},
    "in a small argument": lambda keeper: {"seed": treadle.put(LARGE), "progress": keeper},
    "in a put inside a put": lambda keeper: treadle.put(
        {"seed": treadle.put(LARGE), "progress": treadle.put([keeper])}
    ),
}


@pytest.mark.parametrize("caller", ["the driver", "a worker", "a worker that is gone"])
def test_a_result_is_computed_again_from_an_input_that_has_an_actors_handle_inside(caller, log):
    @treadle.remote(copies=1, num_cpus=0)
    def read(settings):
        log.add()
        seed, progress = settings["seed"], settings["progress"]
        treadle.get((treadle.get(progress)[0] if isinstance(progress, treadle.ObjectRef) else progress).pid.remote())
        return noise(seed if isinstance(seed, bytes) else treadle.get(seed)) * 10

    # Such a result may get a further copy. It does not fit on the node that survives, so every copy is lost.
    with connected_fleet(1, object_store_memory="1MiB", spill_limit="1MiB") as fleet:
        roomy = {"object_store_memory": "100MiB", "spill_limit": "100MiB"}
        [home], [other, doomed] = list(fleet.members), fleet.start(2, **roomy)
        eventually(lambda: len(treadle.nodes()) == 3)
        keeper, there = pinned(Keeper, home).remote(), preferring(doomed, read)

        def submit(keeper):
            results = [there.remote(wrap(keeper)) for wrap in WITH_A_HANDLE.values()]
            treadle.wait(results, num_returns=len(results), fetch_local=False)
            return os.getpid(), results

        parent = pinned(treadle.remote(max_calls=int(caller == "a worker that is gone"))(submit), home)
        pid, results = submit(keeper) if caller == "the driver" else treadle.get(parent.remote(keeper))
        eventually(lambda: caller != "a worker that is gone" or is_gone(pid))
        time.sleep(1)  # The inputs would be freed in this time.
        fleet.kill(other, doomed)
        fleet.start(**roomy)
        assert get_eventually(results) == [noise(LARGE) * 10] * len(results)
        assert len(log.lines()) >= 2 * len(results)


def test_a_result_is_computed_again_after_the_end_of_an_actor_whose_handle_its_task_did_not_need():
    with connected_fleet(3) as fleet:
        home, _, doomed = fleet.members
        keeper, read = pinned(Keeper, home).remote(), treadle.remote(copies=1)(lambda settings: noise(settings["seed"]))
        pid = treadle.get(keeper.pid.remote())
        result = preferring(doomed, read).remote({"seed": LARGE, "progress": keeper})
        del keeper
        eventually(lambda: is_gone(pid))
        assert get_after_killing(fleet, doomed, result) == noise(LARGE)
        del result
        eventually(lambda: fleet.total("stored_parts") == 0)


@pytest.mark.parametrize("awaits_copies", [True, False])
def test_the_results_of_tasks_that_called_an_actor_outlast_its_end_and_a_node(awaits_copies):
    @treadle.remote(copies=1, num_cpus=0)
    def ask(actor):
        return noise(treadle.get(actor.pid.remote()))

    with connected_fleet(3) as fleet:
        home, _, doomed = fleet.members
        living, ended = (pinned(Keeper, home).remote() for _ in range(2))
        living_pid, ended_pid = treadle.get([living.pid.remote(), ended.pid.remote()])
        asked_living, asked_ended = (preferring(doomed, ask).remote(actor) for actor in (living, ended))
        with_two_copies = preferring(doomed, ask).options(copies=2).remote(ended)
        given_the_answer = preferring(doomed).remote(ended.pid.remote())
        treadle.wait([asked_living, asked_ended, with_two_copies, given_the_answer], num_returns=4, fetch_local=False)
        del ended
        eventually(lambda: is_gone(ended_pid))
        # The two results that need it get a further copy each, beside the one second copy.
        eventually(lambda: not awaits_copies or fleet.total("stored_parts", fleet.members[:2]) == 3)
        fleet.kill(doomed)
        assert get_eventually(asked_living) == noise(living_pid)
        assert get_eventually([with_two_copies, given_the_answer]) == [noise(ended_pid)] * 2
        try:
            assert treadle.get(asked_ended, timeout=30) == noise(ended_pid)
        except ObjectLostError as error:
            # A node that is lost at once may take the only copy.
            assert error.is_final and not awaits_copies


def test_a_worker_whose_actors_handle_the_driver_keeps_for_reruns_holds_up_no_drain():
    with connected_fleet(3) as fleet:
        home, leaving, doomed = fleet.members
        keeper_class, there = pinned(Keeper, home), preferring(doomed, treadle.remote(copies=1)(lambda _: noise(7)))

        def parent():
            keeper = keeper_class.remote()
            results = [there.remote([keeper]), there.remote(treadle.put([keeper, LARGE]))]
            treadle.wait(results, num_returns=2, fetch_local=False)
            return treadle.get(keeper.pid.remote()), results

        pid, results = treadle.get(pinned(treadle.remote(parent), leaving).remote())
        eventually(lambda: is_gone(pid))
        assert drain(leaving).returncode == 0
        fleet.kill(doomed)
        assert get_eventually(results) == [noise(7)] * 2


def test_a_result_is_computed_again_although_a_ref_among_its_arguments_was_pending_when_it_was_made(gate):
    with connected_fleet(3) as fleet:
        refs = [treadle.put(7), pinned(after, fleet.members[0]).remote(gate, 8)]
        result = preferring(fleet.members[2]).remote(refs)
        treadle.wait([result], fetch_local=False)
        gate.open()
        treadle.get(refs)
        del refs
        time.sleep(1)  # The second object would be freed in this time.
        assert get_after_killing(fleet, fleet.members[2], result) == noise(7)


def result_inside_its_own_argument(shape, task):
    """Returns the result and the argument, which an actor has put it into."""
    keeper = Keeper.remote()
    argument = treadle.remote(num_cpus=0)(lambda it: eventually(lambda: treadle.get(it.all.remote()))).remote(keeper)
    result = task.remote(argument if shape == "an input" else [argument])
    if shape == "a chain":
        result = task.remote(result)
    if shape != "an input":
        treadle.wait([result], fetch_local=False)
    keeper.add.remote([treadle.put([result]) if shape == "a put" else result])
    treadle.wait([result, argument], num_returns=2, fetch_local=False)
    treadle.get(keeper.clear.remote())
    return result, argument


@pytest.mark.parametrize("shape", ["a list", "an input", "a chain", "a put"])
def test_a_result_inside_its_own_argument_is_freed(shape):
    with connected_fleet(1) as fleet:
        refs = result_inside_its_own_argument(shape, treadle.remote(lambda _: noise(7)))
        eventually(lambda: fleet.total("stored_parts"))
        del refs
        eventually(lambda: fleet.total("stored_parts") == 0)


@pytest.mark.parametrize("kept", ["the result", "the argument", "a later result"])
def test_a_result_inside_its_own_argument_is_computed_again_while_anything_leads_to_it(kept):
    with connected_fleet(3) as fleet:
        task = preferring(fleet.members[2], treadle.remote(copies=1, num_cpus=0)(lambda _: noise(7)))
        refs = result_inside_its_own_argument("a list", task)
        ref = refs[kept == "the argument"]
        if kept == "a later result":
            ref = task.remote(ref)
            treadle.wait([ref], fetch_local=False)
        del refs
        time.sleep(2)  # The task would be forgotten in this time.
        if kept == "the argument":
            [[ref]] = treadle.get(ref)
        assert get_after_killing(fleet, fleet.members[2], ref) == noise(7)


def test_a_small_result_that_a_worker_passed_on_in_a_list_is_kept_for_a_rerun(gate):
    with connected_fleet(3) as fleet:
        there = preferring(fleet.members[2])
        parent = pinned(treadle.remote(lambda refs: there.remote(refs)), fleet.members[1])
        result = treadle.get(parent.remote([pinned(after, fleet.members[0]).remote(gate, 7)]))
        gate.open()
        treadle.wait([result], fetch_local=False)
        time.sleep(1)  # The small result would be freed in this time.
        assert get_after_killing(fleet, fleet.members[2], result) == noise(7)


@pytest.mark.parametrize("end", ["retired", "killed"])
def test_the_results_of_the_tasks_of_a_worker_that_is_gone_are_computed_again(end):
    with connected_fleet(3) as fleet:
        there = preferring(fleet.members[2])

        @treadle.remote(max_calls=int(end == "retired"))
        def parent():
            return os.getpid(), there.remote(there.remote(treadle.put(7)))

        pid, result = treadle.get(pinned(parent, fleet.members[1]).remote())
        if end == "killed":
            treadle.wait([result], fetch_local=False)
            os.kill(pid, signal.SIGKILL)
        eventually(lambda: is_gone(pid))
        assert get_after_killing(fleet, fleet.members[2], result) == noise(noise(7))


def test_a_returned_result_is_computed_again_from_an_input_whose_creator_and_only_heir_have_died():
    with connected_fleet(3) as fleet:
        home, _, doomed = fleet.members
        there, load = preferring(doomed), pinned(treadle.remote(copies=1)(lambda: LARGE), home)
        plan = pinned(treadle.remote(num_cpus=0)(lambda: treadle.wait([load.remote()], fetch_local=False)[0]), doomed)

        def outer():
            [data] = treadle.get(plan.remote())
            return [there.remote(data)]

        [result] = treadle.get(pinned(treadle.remote(num_cpus=0)(outer), doomed).remote())
        assert get_after_killing(fleet, doomed, result) == noise(LARGE)


def test_a_returned_result_is_computed_again_while_its_creators_machine_is_silent():
    with connected_fleet(3, networked=True) as fleet:
        doomed = fleet.members[2]
        there = preferring(doomed)
        [result] = treadle.get(pinned(treadle.remote(lambda: [there.remote(treadle.put(7))]), doomed).remote())
        treadle.wait([result], fetch_local=False)
        fleet.power_off(doomed.host)
        assert get_eventually(result) == noise(7)
        assert get_eventually(build.remote([result])) == noise(noise(7))


def test_the_end_of_a_returned_chain_is_computed_again_while_its_creators_machine_is_silent():
    with connected_fleet(3, networked=True) as fleet:
        doomed = fleet.members[2]
        there = preferring(doomed)
        [result] = treadle.get(pinned(treadle.remote(lambda: [there.remote(there.remote(7))]), doomed).remote())
        treadle.wait([result], fetch_local=False)
        fleet.power_off(doomed.host)
        assert get_eventually(result) == noise(noise(7))


@pytest.mark.parametrize("count", [3, None])
def test_returned_items_are_computed_again_while_their_creators_machine_is_silent(count):
    @treadle.remote(copies=1, num_cpus=0, _generator_backpressure_num_objects=2)
    def items():
        yield from map(noise, itertools.islice(itertools.count(), count))

    with connected_fleet(3, networked=True) as fleet:
        doomed = fleet.members[2]
        there, parent = preferring(doomed, items), pinned(Keeper, doomed).remote()
        treadle.get(parent.call.remote(lambda kept: kept.append(there.remote())))
        refs = treadle.get(parent.call.remote(lambda kept: list(itertools.islice(kept[0], 3))[1:]))
        treadle.wait(refs, num_returns=2, fetch_local=False)
        fleet.power_off(doomed.host)
        assert get_eventually(refs) == [noise(1), noise(2)]
        assert get_eventually(build.remote(refs)) == noise(noise(1))


def test_a_result_is_computed_again_if_its_owner_dies_as_soon_as_it_has_returned_the_ref():
    with connected_fleet(4) as fleet:
        for node in fleet.members[1:]:

            def parent(there):
                result = there.remote(7)
                treadle.wait([result], fetch_local=False)
                return [result]

            [result] = treadle.get(pinned(treadle.remote(parent), node).remote(preferring(node)))
            assert get_after_killing(fleet, node, result) == noise(7)


def test_a_result_that_was_pending_when_returned_is_computed_again_if_its_owner_dies_as_soon_as_it_is_ready(gate):
    with connected_fleet(2) as fleet:
        node = fleet.members[1]
        child = preferring(node, treadle.remote(copies=1, num_cpus=0)(lambda: (gate.hold(), noise(7))[1]))
        [result] = treadle.get(pinned(treadle.remote(lambda: [child.remote()]), node).remote())
        gate.wait_for()
        time.sleep(2)  # The driver asks to be the heir in this time, which nothing shows.
        gate.open()
        assert get_after_killing(fleet, node, result) == noise(7)


def test_a_child_that_ends_with_its_parent_is_computed_again_if_their_node_dies_as_soon_as_it_is_ready():
    with connected_fleet(5) as fleet:
        for node in fleet.members[1:]:
            [result] = treadle.get(
                pinned(treadle.remote(lambda there: [there.remote(7)]), node).remote(preferring(node))
            )
            assert get_after_killing(fleet, node, result) == noise(7)


@pytest.mark.parametrize("end", ["retired", "killed"])
@pytest.mark.parametrize("kind", ["streaming", "dynamic", "raising"])
def test_the_items_of_a_generator_of_a_worker_that_is_gone_are_computed_again(kind, end, log):
    @treadle.remote(copies=1, num_cpus=0, num_returns="dynamic" if kind == "dynamic" else "streaming")
    def items(seed):
        log.add()
        yield from (noise(seed + number) for number in range(3))
        if kind == "raising":
            raise ValueError("expected")

    with connected_fleet(3) as fleet:
        there, reader = preferring(fleet.members[2], items), preferring(fleet.members[2])

        @treadle.remote(max_calls=int(end == "retired"))
        def parent():
            stream = there.remote(treadle.put(7))
            first, second, third = itertools.islice(treadle.get(stream) if kind == "dynamic" else stream, 3)
            return os.getpid(), [first, reader.remote(second), third]

        pid, results = treadle.get(pinned(parent, fleet.members[1]).remote())
        treadle.wait(results, num_returns=3, fetch_local=False)
        if end == "killed":
            os.kill(pid, signal.SIGKILL)
        eventually(lambda: is_gone(pid))
        fleet.kill(fleet.members[2])
        assert get_eventually(results) == [noise(7), noise(noise(8)), noise(9)]


def test_an_endless_generator_of_a_worker_that_has_died_is_run_again_only_as_far_as_it_is_wanted(log):
    @treadle.remote(copies=1, num_cpus=0, _generator_backpressure_num_objects=1)
    def items():
        try:
            yield from map(noise, itertools.count())
        finally:
            log.add(treadle.get_runtime_context().get_node_id())

    with connected_fleet(3) as fleet:
        there, parent = preferring(fleet.members[2], items), pinned(Keeper, fleet.members[1]).remote()
        item = treadle.get(parent.call.remote(lambda kept: (kept.append(there.remote()), next(kept[0]))[1]))
        treadle.wait([item], fetch_local=False)
        fleet.kill(*fleet.members[1:])
        assert get_eventually(item) == noise(0)
        eventually(lambda: fleet.members[0].node_id in log.lines())


@pytest.mark.parametrize("owner", ["the driver", "a worker that is gone"])
@pytest.mark.parametrize("end", ["cancelled", "forced", "raising"])
def test_an_item_of_a_generator_that_did_not_return_is_computed_again_each_time_that_it_is_lost(end, owner):
    @treadle.remote(copies=1, retry_exceptions=True, max_retries=1, _generator_backpressure_num_objects=2)
    def items():
        yield noise(0)
        while end == "cancelled":
            yield 0
        while end == "forced":
            with contextlib.suppress(KeyboardInterrupt):
                time.sleep(600)
        raise ValueError("expected")

    def first_item():
        stream = items.options(resources={"doomed": 1}).remote()
        item = next(stream)
        treadle.wait([item], fetch_local=False)
        if end != "raising":
            treadle.cancel(stream, force=end == "forced")
        with contextlib.suppress(treadle.exceptions.RayError):
            treadle.get(stream.completed())
        return os.getpid(), item

    with connected_fleet(1) as fleet:
        [doomed] = fleet.start(resources="doomed=1")
        if owner == "the driver":
            _, item = first_item()
        else:
            pid, item = treadle.get(pinned(treadle.remote(max_calls=1)(first_item), fleet.members[0]).remote())
            eventually(lambda: is_gone(pid))
        # This task leaves no copy on another node, and can start only once the rerun has stopped.
        check = treadle.remote(resources={"doomed": 1})(lambda value: value == noise(0))
        for _ in range(2):
            doomed = fleet.restart(doomed, "none")
            assert get_eventually(check.remote(item))


def test_those_who_wait_for_a_rerun_that_needs_its_generators_gpu_are_told_in_time_and_get_the_value_later():
    @treadle.remote(num_gpus=1, _generator_backpressure_num_objects=2)
    def items():
        yield from map(noise, range(10))

    with connected_fleet(1) as fleet:
        fleet.start(gpus=1)
        [doomed] = fleet.start()
        stream = items.remote()
        result = preferring(doomed).remote(next(stream))
        treadle.wait([result], fetch_local=False)
        time.sleep(1)  # The item would be freed in this time.
        deadline = time.monotonic() + 30
        fleet.kill(doomed)
        for ref in [result, build.remote(result)]:
            try:
                treadle.get(ref, timeout=max(0.1, deadline - time.monotonic()))
            except ObjectLostError as error:
                assert not error.is_final
        assert len(list(stream)) == 9
        assert get_eventually(result) == noise(noise(0))


def test_a_result_with_a_ref_inside_is_computed_again_when_its_worker_is_gone():
    with connected_fleet(3) as fleet:
        there = preferring(fleet.members[2], treadle.remote(copies=1)(lambda refs: (noise(7), refs)))
        parent = treadle.remote(max_calls=1)(lambda refs: (os.getpid(), there.remote([*refs, treadle.put(2)])))
        pid, result = treadle.get(pinned(parent, fleet.members[1]).remote([treadle.put(1)]))
        treadle.wait([result], fetch_local=False)
        eventually(lambda: is_gone(pid))
        value, refs = get_after_killing(fleet, fleet.members[2], result)
        assert (value, treadle.get(refs)) == (noise(7), [1, 2])


def test_a_result_whose_ref_was_returned_during_its_rerun_is_computed_again_after_its_owners_death(gate, log):
    @treadle.remote(copies=1, resources={"child": 1})
    def child():
        log.add()
        if len(log.lines()) == 2:
            gate.hold()
        return noise(7)

    with connected_fleet(2) as fleet:
        home, [holder] = fleet.members[1], fleet.start(resources="child=1")
        parent = pinned(Keeper, home).remote()
        treadle.get(
            parent.call.remote(lambda items: items.extend(treadle.wait([child.remote()], fetch_local=False)[0]))
        )
        [second_holder] = fleet.start(resources="child=1")
        fleet.kill(holder)
        gate.wait_for()
        [result] = treadle.get(parent.all.remote())
        time.sleep(1)  # The worker's next tick comes in this time, during the rerun.
        gate.open()
        treadle.get(parent.call.remote(lambda items: len(treadle.get(items[0]))))
        fleet.start(resources="child=1")
        fleet.kill(home, second_holder)
        assert get_eventually(result) == noise(7)


@pytest.mark.disruptive
def test_old_and_new_results_are_computed_again_when_their_arguments_exceed_what_memory_may_keep():
    with connected_fleet(3, object_store_memory="512MiB") as fleet:
        doomed = fleet.members[2]
        oldest = preferring(doomed).remote(b"o" * 95_000)
        parse = pinned(treadle.remote(copies=1)(lambda document: document[:40_000]), fleet.members[0])
        parsed = []
        for batch in range(30):
            parsed += [parse.remote(b"%d" % batch + bytes(95_000)) for _ in range(100)]
            treadle.wait(parsed[-100:], num_returns=100, fetch_local=False)
        newest = preferring(doomed).remote(b"n" * 95_000)
        treadle.wait([oldest], fetch_local=False)
        assert get_after_killing(fleet, doomed, newest) == noise(b"n" * 95_000)
        assert treadle.get(oldest) == noise(b"o" * 95_000)


@pytest.mark.disruptive
def test_old_and_new_results_are_computed_again_when_their_closures_exceed_what_memory_may_keep():
    def step(number):
        table = noise(number) * 4
        return treadle.remote(copies=1)(lambda: table[: 300 * KIB])

    with connected_fleet(3) as fleet:
        home, _, doomed = fleet.members
        oldest, later = preferring(doomed).remote("oldest"), []
        for number in range(300):
            later.append(pinned(step(number), home).remote())
            treadle.wait(later[-1:], fetch_local=False)
        newest = preferring(doomed, step("newest")).remote()
        treadle.wait([oldest], fetch_local=False)
        assert get_after_killing(fleet, doomed, newest) == noise("newest")
        assert get_eventually([oldest, later[-1]]) == [noise("oldest"), noise(299)]


def test_what_is_kept_only_for_reruns_gives_way_when_the_disk_is_full():
    need(disk=True)
    with Fleet(object_store_memory="16MiB") as fleet:
        [node] = fleet.start(dir=fleet.add_disk(24 * MIB).path / "node")
        with treadle.init(address=node.address):
            shorten, results = treadle.remote(lambda data: data[: 50 * KIB]), []
            for _ in range(25):
                results.append(shorten.remote(os.urandom(4 * MIB)))
                treadle.get(results[-1])


@pytest.mark.parametrize("copies", [1, 2])
def test_what_is_kept_only_for_reruns_gives_way_when_every_disk_is_full(copies):
    need(disk=True)
    with Fleet(object_store_memory="16MiB") as fleet:
        nodes = [fleet.start(dir=fleet.add_disk(size * MIB).path / "node")[0] for size in (24, 48)]
        with treadle.init(address=nodes[copies - 1].address):
            shorten, results = treadle.remote(copies=copies)(lambda data: data[: 50 * KIB]), []
            for _ in range(25):
                results.append(shorten.remote(os.urandom(4 * MIB)))
                treadle.get(results[-1])


@contextlib.contextmanager
def filled(disk):
    disk.fill()
    yield
    (disk.path / "filler").unlink()


@pytest.mark.parametrize("fault", ["a full disk", "no descriptors"])
def test_one_node_that_cannot_spill_costs_no_lineage_while_others_have_room(fault):
    need(disk=True)
    with connected_fleet(2) as fleet:
        disk = fleet.add_disk(200 * MIB)
        [doomed], [full] = fleet.start(), fleet.start(dir=disk.path / "node", object_store_memory="4MiB")
        fill, there = preferring(full, treadle.remote(copies=1)(lambda size: bytes(size))), preferring(doomed)
        others = [fill.remote(2 * MIB)]
        treadle.wait(others, fetch_local=False)
        # A put's first copy is on the node of the process that made it.
        parent = pinned(treadle.remote(max_calls=1)(lambda: (os.getpid(), there.remote(LARGE))), full)
        pid, inherited = treadle.get(parent.remote())
        results = [inherited, *(there.remote(treadle.put(LARGE)) for _ in range(20))]
        treadle.wait(results, num_returns=len(results), fetch_local=False)
        eventually(lambda: is_gone(pid))
        with filled(disk) if fault == "a full disk" else out_of_descriptors(full.pid):
            for _ in range(16):
                others.append(fill.remote(2 * MIB))
                time.sleep(0.5)
        fleet.kill(doomed)
        assert get_eventually(results) == [noise(LARGE)] * len(results)


def test_a_full_disk_costs_no_lineage_that_keeps_nothing_on_it():
    def on(node):
        there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
        return treadle.remote(lambda data: data[::-1]).options(copies=1, scheduling_strategy=there)

    need(disk=True)
    with connected_fleet(2) as fleet:
        data = os.urandom(256 * KIB)
        stored = treadle.put(data)
        treadle.wait([stored])
        disk = fleet.add_disk(200 * MIB)
        [doomed], [full] = fleet.start(), fleet.start(dir=disk.path / "node", object_store_memory="4MiB")
        others = [on(full).remote(bytes(2 * MIB))]
        treadle.wait(others, fetch_local=False)
        result = on(doomed).remote(stored)
        treadle.wait([result], fetch_local=False)
        disk.fill()
        for _ in range(16):
            others.append(on(full).remote(bytes(2 * MIB)))
            time.sleep(0.5)
        (disk.path / "filler").unlink()
        fleet.kill(doomed)
        assert treadle.get(result, timeout=60) == data[::-1]


@pytest.mark.parametrize("size", [1, 200 * KIB], ids=["in a small argument", "in a large argument"])
def test_a_finished_task_keeps_no_actor_alive(size):
    with connected_fleet(1):
        keeper = Keeper.remote()
        pid = treadle.get(keeper.pid.remote())
        result = treadle.remote(lambda _: bytes(MIB)).remote([keeper, bytes(size)])
        treadle.wait([result])
        del keeper
        eventually(lambda: is_gone(pid))


@pytest.mark.parametrize("part", [lambda keeper: keeper, lambda keeper: keeper.pid], ids=["a handle", "a method"])
def test_a_workers_finished_task_keeps_no_borrowed_actor_alive(part):
    with connected_fleet(1):
        keeper, child = Keeper.remote(), treadle.remote(lambda _: bytes(MIB))
        pid = treadle.get(keeper.pid.remote())
        result = treadle.get(treadle.remote(lambda it: child.remote(part(it))).remote(keeper))
        treadle.wait([result])
        del keeper
        eventually(lambda: is_gone(pid))


@pytest.mark.parametrize("max_calls", [0, 1], ids=["in a worker", "in the driver that inherits"])
@pytest.mark.parametrize(
    "wrap",
    [treadle.put, lambda value: treadle.remote(lambda it: [treadle.put(it)]).remote(value)],
    ids=["a put", "a put inside a result"],
)
def test_a_finished_task_keeps_no_actor_alive_through_an_object_of_another_process(wrap, max_calls):
    with connected_fleet(1):
        keeper, child = Keeper.remote(), treadle.remote(lambda _: bytes(MIB))
        pid = treadle.get(keeper.pid.remote())
        parent = treadle.remote(max_calls=max_calls)(lambda refs: child.remote(refs[0]))
        result = treadle.get(parent.remote([wrap({"keeper": keeper})]))
        treadle.wait([result])
        del keeper
        # What a worker has borrowed as it exits is kept for a grace period of 30 s.
        eventually(lambda: is_gone(pid), within_s=90 if max_calls else 25)


def test_a_lossy_node_does_not_declare_lost_what_others_can_read():
    with connected_fleet(5, networked=True) as fleet:
        _, healthy, faulty, *_ = fleet.members
        make = pinned(treadle.remote(noise), healthy)

        def plan():
            refs = [make.remote(seed) for seed in range(16)]
            treadle.wait(refs, num_returns=len(refs))
            return refs

        refs = treadle.get(pinned(treadle.remote(plan), faulty).remote())
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        fleet.network.drop_large_packets(faulty.host)
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            assert not treadle.wait(refs, num_returns=len(refs), timeout=0, fetch_local=False)[1]
            time.sleep(1)
        assert treadle.get(refs, timeout=30) == [noise(seed) for seed in range(16)]


@pytest.mark.parametrize("by_a_worker", [False, True])
def test_a_result_is_computed_again_from_a_dropped_put_with_many_refs_inside(by_a_worker):
    @treadle.remote(copies=1, num_cpus=0)
    def add_up(box):
        return noise(sum(treadle.get(treadle.get(box[0]))))

    def submit(task):
        same = treadle.remote(lambda number: number)
        refs = [same.remote(number) for number in range(100)]
        treadle.wait(refs, num_returns=len(refs))
        return treadle.wait([task.remote([treadle.put(refs)])], fetch_local=False)[0]

    with connected_fleet(2) as fleet:
        home, doomed = fleet.members
        task = preferring(doomed, add_up)
        in_a_worker = pinned(treadle.remote(max_calls=1)(submit), home)
        [ref] = treadle.get(in_a_worker.remote(task)) if by_a_worker else submit(task)
        assert get_after_killing(fleet, doomed, ref) == noise(sum(range(100)))


def test_a_result_inside_its_own_argument_by_way_of_an_ended_actors_put_is_freed():
    with connected_fleet(1) as fleet:
        keeper = Keeper.remote()
        pending = treadle.remote(num_cpus=0)(lambda it: eventually(lambda: treadle.get(it.all.remote()))).remote(keeper)
        result = treadle.remote(lambda _: noise(1)).remote([pending])
        treadle.wait([result], fetch_local=False)
        keeper.call.remote(lambda items, inside=[result]: items.append(treadle.put(inside)))
        treadle.wait([pending])
        del keeper, pending, result
        eventually(lambda: not fleet.total("stored_parts"), within_s=60)


@pytest.mark.parametrize("is_inherited", [False, True], ids=["own", "inherited"])
def test_the_rerun_of_an_endless_generator_that_had_crashed_is_stopped(tmp_path, log, gate, is_inherited):
    @treadle.remote(copies=1, max_retries=1)
    def generate():
        run = log.add()
        try:
            yield noise(1)
            if run < 3:
                gate.hold()
                os._exit(1)
            while True:
                yield
                time.sleep(0.05)
        finally:
            (tmp_path / "stopped").touch()

    with connected_fleet(3) as fleet:
        _, leaving, doomed = fleet.members
        there = preferring(doomed, generate)

        def first_item():
            items = there.remote()
            item = next(items)
            gate.open()
            treadle.wait([items.completed()])
            return [item]

        [item] = treadle.get(pinned(treadle.remote(first_item), leaving).remote()) if is_inherited else first_item()
        if is_inherited:
            assert drain(leaving).returncode == 0
        assert get_after_killing(fleet, doomed, item) == noise(1)
        eventually((tmp_path / "stopped").exists)
