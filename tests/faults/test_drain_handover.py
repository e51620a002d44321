"""A drain stops work at its timeout, but ends no process that others need before that process has handed over."""

import collections
import contextlib
import ctypes
import functools
import operator
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.command import COMMAND, submit
from support.needs import need
from support.processes import driver, freeze, is_gone, paused
from support.tasks import Keeper, after, stays_pending
from support.tools import running
from treadle.exceptions import NodeDiedError, ObjectStoreFullError, RayActorError, RayError
from treadle.util.queue import Queue
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: the drains are those of Treadle's own nodes", allow_module_level=True)

from drills.repair import drain
from drills.waiters import pinned
from faultkit import Fleet
from support.fleets import connected_fleet

VALUES = [b"a", b"b" * 50 * KIB, b"c" * 2 * MIB]


@treadle.remote(max_retries=0)
def run(function, *arguments):
    return function(*arguments)


def publish(keeper, values):
    """Puts values, and passes their refs on without returning them, so that they have no heir."""
    refs = [treadle.put(value) for value in values]
    treadle.wait(refs, num_returns=len(refs))
    treadle.get(keeper.add.remote(refs))


def published(keeper):
    return treadle.get(keeper.call.remote(lambda items: treadle.get(items[0])), timeout=40)


@contextlib.contextmanager
def draining_past_its_timeout(fleet, node):
    """Drains a node that must stay for as long as the block runs, and must then leave."""
    witness = pinned(Keeper, node).remote()
    pid = treadle.get(witness.pid.remote())
    with ThreadPoolExecutor() as pool:
        done = pool.submit(drain, node, "--timeout=0")
        try:
            eventually(lambda: is_gone(pid))
            time.sleep(3)
            assert node.is_running()
            yield
            eventually(lambda: not node.is_running(), within_s=60)
        finally:
            if node.is_running():
                fleet.kill(node)
        assert done.result().returncode == 0 or "goes on draining" in done.result().stderr


@pytest.mark.parametrize("owner", ["an idle actor", "a busy actor", "a running task"])
def test_the_puts_of_work_that_a_drain_ends_stay_readable(owner, gate):
    with connected_fleet(3) as fleet:
        staying, _, leaving = fleet.members
        keeper = pinned(Keeper, staying).remote()
        if owner == "a running task":
            work = pinned(run, leaving).remote(lambda: (publish(keeper, VALUES), gate.hold()))
            gate.wait_for()
        else:
            work = pinned(Keeper, leaving).remote()
            treadle.get(work.call.remote(lambda _: publish(keeper, VALUES)))
            if owner == "a busy actor":
                work.hold.remote(gate)
                gate.wait_for()
        assert drain(leaving, "--timeout=1").returncode == 0
        assert published(keeper) == VALUES


def test_sigterm_to_a_nodes_process_group_drains_it_and_kills_no_worker(gate):
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper = pinned(Keeper, staying).remote()

        def work():
            publish(keeper, VALUES)
            gate.hold()
            return signal.pthread_sigmask(signal.SIG_BLOCK, [])

        blocked_signals = pinned(run, leaving).remote(work)
        gate.wait_for()
        os.killpg(leaving.pid, signal.SIGTERM)
        assert stays_pending(blocked_signals)
        gate.open()
        assert signal.SIGTERM not in treadle.get(blocked_signals)
        eventually(lambda: not leaving.is_running(), within_s=60)
        assert published(keeper) == VALUES


def test_a_sigterm_that_a_parent_repeats_counts_once_and_a_later_one_ends_the_drain(gate):
    with connected_fleet(2) as fleet:
        leaving = fleet.members[1]
        task = pinned(run, leaving).options(max_retries=0).remote(gate.hold)
        gate.wait_for()
        for _ in range(20):
            os.kill(leaving.pid, signal.SIGTERM)
            time.sleep(0.002)
        assert stays_pending(task) and leaving.is_running()
        eventually(lambda: not leaving.is_running() or os.kill(leaving.pid, signal.SIGTERM), within_s=20)


def test_a_drain_fails_if_its_node_is_interrupted():
    with connected_fleet(2) as fleet:
        leaving = fleet.members[1]
        submit("endless", "sleep 600", "--address", leaving.address)
        command = [COMMAND, "drain", leaving.address, f"--address={leaving.address}", "--timeout=600"]
        with running(*command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as draining:
            assert draining.stdout.readline().startswith("Waiting")
            os.kill(leaving.pid, signal.SIGINT)
            assert "Stop no other node" in draining.stdout.read()
            assert draining.wait() == 1


def test_sigterm_spares_a_zygote_that_is_starting(gate, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys, time\n"
        "if 'treadle._worker.zygote' in sys.orig_argv:\n"
        f"    with open({str(gate.path)!r}, 'a') as arrivals:\n"
        "        print(os.getpid(), file=arrivals)\n"
        f"    while not os.path.exists({str(gate.path.with_suffix('.open'))!r}):\n"
        "        time.sleep(0.01)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with connected_fleet(2) as fleet:
        leaving = fleet.members[1]
        pinned(Keeper, leaving).remote().pid.remote()
        starting = eventually(lambda: [pid for pid in gate.arrivals() if os.getpgid(pid) == leaving.pid])
        try:
            # The node itself is left out, so that it has no reason to end the zygote.
            os.kill(starting[0], signal.SIGTERM)
        finally:
            gate.open()
        assert treadle.get(pinned(run, leaving).remote(os.getppid), timeout=60) and not is_gone(starting[0])


def test_a_drain_waits_for_a_task_whose_ref_was_returned(gate):
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        child = pinned(after, staying)
        [ref] = treadle.get(pinned(run, leaving).remote(lambda: [child.remote(gate, 42)]))
        with draining_past_its_timeout(fleet, leaving):
            assert stays_pending(ref)
            gate.open()
        assert treadle.get(ref) == 42


def test_a_drain_fails_and_its_node_stays_while_an_actor_that_was_returned_is_needed():
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper_class = pinned(Keeper, staying)
        keeper = treadle.get(pinned(run, leaving).remote(lambda: keeper_class.remote(42)))
        done = drain(leaving, "--timeout=0")
        assert done.returncode == 1 and "goes on draining" in done.stderr
        assert treadle.get(keeper.all.remote()) == [42]
        del keeper
        eventually(lambda: not leaving.is_running())


def test_a_worker_that_must_stay_runs_no_user_code_and_its_task_ends_at_the_timeout(gate, log):
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper, child = pinned(Keeper, staying).remote(), pinned(after, staying)

        def work():
            treadle.get(keeper.add.remote([child.remote(gate, 42)]))
            while True:
                log.add()
                time.sleep(0.01)

        task = pinned(run, leaving).remote(work)
        log.wait_for(1)
        with draining_past_its_timeout(fleet, leaving):
            with pytest.raises(NodeDiedError):
                treadle.get(task, timeout=20)
            count = len(log.lines())
            time.sleep(1)
            assert len(log.lines()) == count
            gate.open()
        assert published(keeper) == [42]


def test_a_drain_does_not_wait_for_what_only_a_task_that_it_ended_needs(gate):
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper_class, child = pinned(Keeper, staying), pinned(after, staying)

        def work():
            server = keeper_class.remote()
            client = keeper_class.remote(server)
            treadle.get(client.pid.remote())
            treadle.get([child.remote(gate), server.hold.remote(gate)])

        task = pinned(run, leaving).remote(work)
        gate.wait_for(2)
        assert drain(leaving, "--timeout=0").returncode == 0
        with pytest.raises(NodeDiedError):
            treadle.get(task)


def test_a_generator_whose_reader_a_drain_has_ended_runs_to_its_end(log):
    def generate():
        yield from range(10)
        log.add()

    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        reader = pinned(Keeper, leaving).remote()
        paced = pinned(treadle.remote(num_cpus=0, _generator_backpressure_num_objects=2)(generate), staying)
        treadle.get(reader.call.remote(lambda items: items.append(paced.remote())))
        assert drain(leaving, "--timeout=0").returncode == 0
        assert len(log.lines()) == 1


def test_a_generator_that_was_waiting_for_its_reader_when_a_drain_ended_that_runs_to_its_end(log):
    def generate():
        yield from range(10)
        time.sleep(2)  # A drain that did not wait would end in this time.
        log.add()

    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        reader = pinned(Keeper, leaving).remote()
        paced = pinned(treadle.remote(num_cpus=0, _generator_backpressure_num_objects=2)(generate), staying)
        treadle.get(reader.call.remote(lambda items: items.append(paced.remote()) or treadle.get(next(items[0]))))
        assert drain(leaving, "--timeout=0").returncode == 0
        assert len(log.lines()) == 1


def test_a_drain_does_not_wait_for_a_generator_whose_reader_it_has_ended():
    class Source:
        calls = 0

        def count(self):
            self.calls += 1
            return self.calls

        def numbers(self):
            yield from range(10)

    def open_and_call(items):
        items.append(source.numbers.options(_generator_backpressure_num_objects=2).remote())
        source.count.remote()  # This call is queued behind the generator.

    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        source, reader = pinned(treadle.remote(Source), staying).remote(), pinned(Keeper, leaving).remote()
        treadle.get(reader.call.remote(open_and_call))
        assert drain(leaving, "--timeout=0").returncode == 0
        assert treadle.get(source.count.remote(), timeout=40) == 2


def test_a_drain_does_not_wait_for_an_endless_generator_for_the_sake_of_an_item_that_it_has_yielded(gate):
    def generate():
        while True:
            yield VALUES[1]
            time.sleep(0.1)

    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper, endless = pinned(Keeper, staying).remote(), pinned(treadle.remote(num_cpus=0)(generate), staying)

        def work():
            stream = endless.remote()
            treadle.get(keeper.add.remote([next(stream)]))
            gate.hold()

        _task = pinned(run, leaving).remote(work)
        gate.wait_for(1)
        assert drain(leaving, "--timeout=0").returncode == 0
        assert published(keeper) == [VALUES[1]]


def test_a_drain_waits_for_a_returned_task_that_only_its_node_could_run_until_another_node_can(gate):
    with connected_fleet(1) as fleet:
        [leaving] = fleet.start(resources="card=1")
        on_card = treadle.remote(num_cpus=0, resources={"card": 1})(lambda: gate.hold() or 1)
        actor = pinned(Keeper, leaving).remote()
        [ref] = treadle.get(actor.call.remote(lambda _: [run.remote(lambda it: it + 1, on_card.remote())]))
        gate.wait_for(1)
        with draining_past_its_timeout(fleet, leaving):
            gate.open()
            fleet.start(resources="card=1")
        assert treadle.get(ref, timeout=40) == 2


def test_a_drain_does_not_wait_for_an_ended_actors_thread_that_waits_for_a_queue():
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        queue = Queue(
            actor_options={"scheduling_strategy": NodeAffinitySchedulingStrategy(staying.node_id, soft=False)}
        )
        consumer = pinned(Keeper, leaving).remote()
        treadle.get(
            consumer.call.remote(lambda _: (queue.qsize(), threading.Thread(target=queue.get, daemon=True).start()))
        )
        time.sleep(1)  # The thread begins to wait in this time.
        assert drain(leaving, "--timeout=0").returncode == 0
        queue.put(1)
        assert queue.get(timeout=30) == 1


def test_small_values_that_find_no_room_keep_their_node_until_there_is_room():
    need(disk=True)

    def values():
        return [bytes([number]) * 60_000 for number in range(5)]

    with Fleet(object_store_memory="16MiB") as fleet:
        disk = fleet.add_disk(16 * MIB)
        [staying] = fleet.start(dir=disk.path / "node")
        with treadle.init(address=staying.address):
            keeper, ballast = pinned(Keeper, staying).remote(), []
            treadle.get(keeper.pid.remote())
            disk.fill()
            for size in (MIB, 70_000):
                with contextlib.suppress(ObjectStoreFullError):
                    while True:
                        ballast.append(treadle.put(os.urandom(size), copies=1))
                        treadle.get(ballast[-1])
            [leaving] = fleet.start()
            treadle.get(pinned(run, leaving).remote(lambda: publish(keeper, values())))
            with draining_past_its_timeout(fleet, leaving):
                assert treadle.get(keeper.call.remote(lambda items: treadle.get(items[0]) == values()))
                ballast.clear()
            assert published(keeper) == values()


@pytest.mark.parametrize("source", ["an actor", "a driver"])
def test_a_drain_ends_beside_a_steady_source_of_results(source):
    with connected_fleet(3) as fleet:
        leaving = fleet.members[0 if source == "a driver" else 2]
        camera = pinned(Keeper, leaving).remote()
        treadle.get(camera.pid.remote())
        recent, deadline = collections.deque(maxlen=50), time.monotonic() + 40
        command = threading.Thread(target=drain, args=[leaving, "--timeout=2"])
        command.start()
        while leaving.is_running() and time.monotonic() < deadline:
            time.sleep(0.01)
            frame = bytes(200 * KIB)
            recent.append(
                treadle.put(frame) if source == "a driver" else camera.call.remote(lambda _: bytes(200 * KIB))
            )
            with contextlib.suppress(RayActorError):
                assert treadle.get(recent[-1]) == frame
        assert not leaving.is_running()
        command.join()


@pytest.mark.parametrize("holder", ["each other", "a put"])
def test_a_drain_does_not_wait_for_actors_that_nothing_outside_its_ended_task_can_reach(holder, gate):
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper_class = pinned(Keeper, staying)

        def work():
            left, right = keeper_class.remote(), keeper_class.remote()
            if holder == "each other":
                treadle.get([left.add.remote(right), right.add.remote(left)])
            else:
                settings = treadle.put({"server": right})
                treadle.get(left.add.remote(settings))
            gate.hold()

        task = pinned(run, leaving).remote(work)
        gate.wait_for()
        assert drain(leaving, "--timeout=0").returncode == 0
        with pytest.raises(NodeDiedError):
            treadle.get(task)


@pytest.mark.parametrize("kept", ["an actor's handle", "a put with a handle inside"])
def test_a_drain_does_not_wait_for_two_halted_workers_that_have_refs_to_each_others_work(kept, gate):
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper_class, nested = pinned(Keeper, staying), pinned(run, leaving)

        def make(first):
            second = keeper_class.remote(first)
            treadle.get(second.pid.remote())
            return [second if kept == "an actor's handle" else treadle.put([second])]

        def work():
            _second = treadle.get(nested.remote(make, keeper_class.remote()))
            gate.hold()

        task = pinned(run, leaving).remote(work)
        gate.wait_for()
        assert drain(leaving, "--timeout=0").returncode == 0
        with pytest.raises(NodeDiedError):
            treadle.get(task)


def test_a_halted_worker_keeps_what_it_has_borrowed_for_the_values_that_it_has_lent(gate):
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper, maker = (pinned(Keeper, staying).remote() for _ in range(2))
        child = pinned(after, staying)

        def work():
            borrowed = treadle.get(maker.call.remote(lambda _: [treadle.put(value) for value in VALUES]))
            treadle.get(keeper.add.remote([treadle.put(borrowed), child.remote(gate)]))
            gate.hold()

        pinned(run, leaving).remote(work)
        gate.wait_for(2)
        with draining_past_its_timeout(fleet, leaving):
            gate.open()
        assert treadle.get(keeper.call.remote(lambda items: treadle.get(treadle.get(items[0][0])))) == VALUES


def test_a_drain_waits_for_an_actor_whose_handle_is_in_a_needed_actor(gate):
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper_class = pinned(Keeper, staying)
        registry = keeper_class.remote()

        def work():
            front = keeper_class.remote(keeper_class.remote(42))
            treadle.get([front.pid.remote(), registry.add.remote(front)])
            gate.hold()

        pinned(run, leaving).remote(work)
        gate.wait_for()
        with draining_past_its_timeout(fleet, leaving):
            [front] = treadle.get(registry.all.remote())
            assert treadle.get(front.call.remote(lambda items: treadle.get(items[0].all.remote()))) == [42]
            del front
            registry.clear.remote()


def test_what_is_kept_for_a_rerun_keeps_no_actor_whose_handle_a_halted_task_has(gate):
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper_class, make = pinned(Keeper, staying), pinned(treadle.remote(lambda _: VALUES[2]), staying)
        registry, drivers = keeper_class.remote(), keeper_class.remote()

        def work(borrowed):
            own, needed = keeper_class.remote(), keeper_class.remote()
            settings = treadle.put([own, borrowed])
            result = make.remote([settings])
            treadle.wait([result])
            pids = treadle.get([own.pid.remote(), borrowed.pid.remote()])
            treadle.get(registry.add.remote([pids, result, needed]))
            gate.hold()

        pinned(run, leaving).remote(work, drivers)
        del drivers
        gate.wait_for()
        [[pids, result, needed]] = treadle.get(registry.all.remote())
        with draining_past_its_timeout(fleet, leaving):
            eventually(lambda: all(map(is_gone, pids)))
            assert treadle.get(needed.add.remote(0)) == 1
            del needed
            registry.clear.remote()
        assert treadle.get(result) == VALUES[2]


@pytest.mark.parametrize("end", ["exits", "is killed"])
def test_an_actor_that_ends_with_its_owner_hands_over_its_puts(end, gate):
    with connected_fleet(2):
        keeper, parent = Keeper.remote(), Keeper.remote()
        child = treadle.get(parent.call.remote(lambda _: Keeper.remote()))
        treadle.get(child.call.remote(lambda _: publish(keeper, VALUES)))
        pid, call = treadle.get(child.pid.remote()), child.hold.remote(gate)
        gate.wait_for()
        if end == "exits":
            del parent
        else:
            treadle.kill(parent)
        with pytest.raises(RayActorError):
            treadle.get(call)
        eventually(lambda: is_gone(pid))
        assert published(keeper) == VALUES


def test_an_actor_that_has_been_given_up_on_as_frozen_frees_its_resources_when_its_owner_dies():
    with connected_fleet(1, cpus=1):
        parent, busy_class = Keeper.options(num_cpus=0).remote(), Keeper.options(num_cpus=1)
        child = treadle.get(parent.call.remote(lambda _: busy_class.remote()))
        pid = treadle.get(child.pid.remote())
        freeze(pid)
        try:
            with pytest.raises(RayError):
                treadle.get(child.pid.remote())
            treadle.kill(parent)
            assert treadle.get(busy_class.remote().pid.remote(), timeout=30) != pid
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        eventually(lambda: is_gone(pid))


def test_a_node_stays_until_a_silent_driver_has_taken_what_its_workers_have_lent():
    program = """
        from support.tasks import Keeper

        treadle.init({address!r})
        borrower = Keeper.options(resources={{"staying": 1}}).remote()
        owner = Keeper.options(resources={{"leaving": 1}}).remote(borrower)
        treadle.get(owner.call.remote(lambda kept: treadle.get(kept[0].add.remote([treadle.put(bytes(300_000))]))))
        say("lent")
        input()
        say(treadle.get(borrower.call.remote(lambda items: treadle.get(items[0][0]))) == bytes(300_000))
    """
    with Fleet() as fleet:
        [staying], [leaving] = fleet.start(resources="staying=1"), fleet.start(resources="leaving=1")
        with driver(program.format(address=staying.address)) as job:
            assert job.hear() == "lent"
            with paused(job.process):
                done = drain(leaving, "--timeout=0")
                assert done.returncode and "driver" in done.stderr.splitlines()[-1] and leaving.is_running()
            eventually(lambda: not leaving.is_running(), within_s=45)
            job.resume()
            assert job.hear() == "True"


@pytest.mark.parametrize("place", ["a closure", "a large closure", "a long list", "an error", "a rerun's input"])
def test_a_halted_worker_keeps_a_borrowed_object_that_only_a_lent_result_needs(place, gate):
    with connected_fleet(3) as fleet:
        staying, holder, leaving = fleet.members
        keeper, maker = (pinned(Keeper, staying).remote() for _ in range(2))
        wait_for_gate, child = pinned(after, staying), pinned(run, staying)
        on_holder, on_staying = (NodeAffinitySchedulingStrategy(it.node_id, soft=True) for it in (holder, staying))

        def fail(refs):
            raise ValueError(refs[0])

        def submit(opened, ref):
            if place == "an error":
                result = child.remote(fail, [ref])
            elif place == "a rerun's input":
                result = treadle.remote(copies=1, scheduling_strategy=on_holder)(lambda value: value).remote(ref)
            elif place == "a long list":
                return child.remote(lambda _, refs: treadle.get(refs[0]), opened, [ref] * 1000)
            else:
                padding = bytes(2 * MIB if place == "a large closure" else 0)
                define = treadle.remote(max_retries=0, scheduling_strategy=on_staying)
                return define(lambda _: padding[:0] + treadle.get(ref)).remote(opened)
            treadle.wait([result], fetch_local=False)
            return result

        def work():
            [borrowed] = treadle.get(maker.call.remote(lambda _: [treadle.put(VALUES[2])]))
            opened = wait_for_gate.remote(gate)
            treadle.get(keeper.add.remote([submit(opened, borrowed), opened]))
            gate.hold()

        def read(items):
            try:
                return treadle.get(items[0][0])
            except ValueError as error:
                return treadle.get(error.cause.args[0])

        pinned(run, leaving).remote(work)
        gate.wait_for(2)
        with draining_past_its_timeout(fleet, leaving):
            gate.open()
        fleet.kill(holder)
        assert treadle.get(keeper.call.remote(read), timeout=60) == VALUES[2]


def test_a_drain_waits_for_a_frozen_worker_that_made_a_put_between_its_tasks():
    def publish_on_a_signal(keeper):
        def publish_once(*_):
            signal.signal(signal.SIGALRM, signal.SIG_IGN)
            publish(keeper, VALUES)

        signal.signal(signal.SIGALRM, publish_once)
        return os.getpid()

    with connected_fleet(2) as fleet, ThreadPoolExecutor() as threads:
        keeper = Keeper.options(num_cpus=0).remote()
        treadle.get(keeper.pid.remote())
        [leaving] = fleet.start(resources="leaving=1")
        pid = treadle.get(run.options(resources={"leaving": 1}).remote(publish_on_a_signal, keeper))
        # Python misses a signal that comes just before its main thread blocks, so this one is repeated.
        eventually(lambda: os.kill(pid, signal.SIGALRM) or treadle.get(keeper.call.remote(len)))
        leaving.freeze_worker(pid)
        draining = threads.submit(drain, leaving, "--timeout=0")
        try:
            # This is long enough for the node to give up on the worker.
            with contextlib.suppress(TimeoutError):
                draining.result(25)
            assert not is_gone(pid)
        finally:
            leaving.thaw()
        eventually(lambda: not leaving.is_running(), within_s=60)
        assert published(keeper) == VALUES


def test_a_drain_ends_the_frozen_workers_that_own_nothing(gate):
    def use_a_put_and_drop_it():
        treadle.get(treadle.put(VALUES[2]))
        return os.getpid()

    with connected_fleet(1) as fleet:
        [leaving] = fleet.start(cpus=3, resources="leaving=3")
        there = run.options(resources={"leaving": 1})
        actor = pinned(Keeper, leaving).remote()
        busy = there.remote(lambda: gate.hold())
        pids = [treadle.get(actor.pid.remote()), *gate.wait_for(1), treadle.get(there.remote(use_a_put_and_drop_it))]
        eventually(lambda: not fleet.total("stored_parts"))
        for pid in pids:
            leaving.freeze_worker(pid)
        assert drain(leaving, "--timeout=0").returncode == 0
        for ref in [busy, actor.pid.remote()]:
            with pytest.raises(RayError):
                treadle.get(ref, timeout=30)


@pytest.mark.parametrize("is_drained", [False, True])
def test_the_unread_items_of_an_ended_actors_stream_are_not_kept(gate, log, is_drained):
    def generate():
        yield from [VALUES[1] * 4] * 50
        log.add()
        gate.hold()

    def read_one_item(_):
        sys.stream = paced.remote()
        slow.remote(next(sys.stream))

    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        paced = pinned(treadle.remote(num_cpus=0, _generator_backpressure_num_objects=2)(generate), staying)
        slow = pinned(treadle.remote(num_cpus=0)(lambda _: gate.hold()), staying)
        reader = pinned(Keeper, leaving).remote()
        treadle.get(reader.call.remote(read_one_item))
        with ThreadPoolExecutor() as threads:
            try:
                if is_drained:
                    threads.submit(drain, leaving, "--timeout=0")
                else:
                    del reader
                eventually(log.lines)
                eventually(lambda: fleet.total("stored_parts", [staying]) <= 1)
            finally:
                gate.open()


@pytest.mark.parametrize("needs", [{"card": 1}, {}])
def test_a_drain_keeps_an_ended_actors_tasks_for_a_node_that_is_restarting_or_has_no_cpus(gate, log, needs):
    with Fleet() as fleet:
        [home], [leaving] = fleet.start(cpus=0, resources="home=1"), fleet.start()
        [with_card] = fleet.start(cpus=0, resources="card=1")
        with treadle.init(home.address):
            earlier = treadle.remote(num_cpus=0, resources={"home": 1})(lambda: gate.hold())
            later = treadle.remote(num_cpus=0, resources=needs)(lambda _: log.add())
            actor = pinned(Keeper, leaving).remote()
            treadle.get(actor.call.remote(lambda _: later.remote(earlier.remote()) and None))
            fleet.kill(with_card)
            eventually(lambda: sum(node["Alive"] for node in treadle.nodes()) == 2)
            with draining_past_its_timeout(fleet, leaving):
                gate.open()
                if needs:
                    time.sleep(3)
                    fleet.restart(with_card)
            log.wait_for(1)
            # The driver may have taken the task over, so its runs are counted only once the driver has none left.
            eventually(lambda: treadle._native.census()["backlog_bytes"] == 0, within_s=60)
            assert len(log.lines()) == 1


def test_a_node_that_was_cut_off_hears_that_a_short_job_has_ended_although_the_jobs_node_has_left():
    with Fleet(networked=True) as fleet:
        home, witness, cut = fleet.start(3)
        with treadle.init(home.address):
            blob = treadle.remote(lambda: VALUES[2])
            refs = [pinned(blob, node).remote() for node in (witness, cut)]
            treadle.wait(refs, num_returns=2, fetch_local=False)
            fleet.cut_off(cut)
        time.sleep(1)
        home.drain()
        fleet.heal()
        eventually(lambda: not fleet.total("stored_parts", [witness, cut]))


@pytest.mark.parametrize("is_needed", [False, True])
def test_a_drain_waits_for_two_workers_actors_that_hold_each_other_only_while_another_process_needs_one(is_needed):
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        keeper_class, there = pinned(Keeper, staying), pinned(run, leaving)
        outsider = keeper_class.remote()

        def work():
            first = keeper_class.remote()
            second = treadle.get(there.remote(lambda item: keeper_class.remote(item), first))
            treadle.get(first.add.remote(second))
            treadle.get(outsider.add.remote(first if is_needed else second.pid.remote()))
            time.sleep(600)

        there.remote(work)
        eventually(lambda: treadle.get(outsider.call.remote(len)))
        if not is_needed:
            assert drain(leaving, "--timeout=0").returncode == 0
            return
        with draining_past_its_timeout(fleet, leaving):
            time.sleep(12)  # A search for a cycle would end in this time.
            treadle.get(
                outsider.call.remote(lambda items: treadle.get(treadle.get(items[0].all.remote())[0].pid.remote()))
            )
            treadle.get(outsider.call.remote(list.clear))


def test_a_task_that_a_drain_halts_never_sees_its_children_cancelled(gate, log):
    def parent(keeper):
        treadle.get(keeper.add.remote([treadle.put(bytes(60_000))]))  # The worker stays a moment to hand this over.
        child = treadle.remote(resources={"absent": 1})(lambda: None).remote()
        for _ in range(20):
            threading.Thread(target=lambda: log.add(treadle.wait([child]))).start()
        # Whichever thread is to stop the program must compete for the GIL with this one, and with those that wake.
        threading.Thread(target=lambda: any(sum(range(2_000_000)) < 0 for _ in iter(int, 1))).start()
        gate.hold()

    with connected_fleet(2) as fleet:
        keeper = pinned(Keeper, fleet.members[0]).remote()
        pinned(treadle.remote(max_retries=0)(parent), fleet.members[1]).remote(keeper)
        gate.wait_for()
        assert drain(fleet.members[1], "--timeout=0").returncode == 0
        assert log.lines() == []


def test_the_drivers_calls_never_wait_behind_those_of_a_drained_worker(gate):
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        shared = pinned(Keeper, staying).remote()
        late = pinned(treadle.remote(lambda: gate.hold() or "late"), staying).remote()
        caller = pinned(Keeper, leaving).remote(shared, [late])
        treadle.get(caller.call.remote(lambda items: items.append(items[0].add.remote(*items[1]))))
        with draining_past_its_timeout(fleet, leaving):
            try:
                assert treadle.get(shared.add.remote("early"), timeout=30) == 1
            finally:
                gate.open()
        assert treadle.get(shared.all.remote()) == ["early", "late"]


def test_a_halted_task_that_polls_without_letting_go_of_the_gil_never_sees_its_child_cancelled(log, tmp_path):
    seen = tmp_path / "seen"

    def parent(keeper):
        treadle.get(keeper.add.remote([treadle.put(bytes(60_000))]))
        lent, child = (treadle.remote(resources={"absent": 1})(lambda: None).remote() for _ in range(2))
        treadle.get(keeper.add.remote([lent]))  # The worker stays for this.
        write = functools.partial(os.write, os.open(seen, os.O_WRONLY | os.O_CREAT))
        # No bytecode runs between a nap, a poll and a write, so the halt cannot take the GIL there.
        naps = iter(functools.partial(ctypes.PyDLL(None).usleep, 300_000), None)
        polls = iter(functools.partial(treadle._native.wait, [child], 1, 0), None)
        ready = map(operator.itemgetter(0), map(operator.itemgetter(1), zip(naps, polls, strict=False)))
        log.add()
        any(map(write, map(str.encode, map(str, filter(None, map(len, ready))))))

    with connected_fleet(2) as fleet:
        keeper = pinned(Keeper, fleet.members[0]).remote()
        pinned(treadle.remote(max_retries=0)(parent), fleet.members[1]).remote(keeper)
        log.wait_for(1)
        with draining_past_its_timeout(fleet, fleet.members[1]):
            treadle.get(keeper.clear.remote())
        assert seen.read_text() == ""
