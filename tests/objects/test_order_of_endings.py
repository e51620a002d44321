"""An actor ends only after those that may call it on their way out, and a job's end waits for just those endings."""

import atexit
import os
import sys
import threading
import time
from types import SimpleNamespace

import pytest

import treadle
from support import ON_RAY, eventually, living_node_ids
from support.processes import is_gone
from support.tasks import Keeper, stays_pending

if ON_RAY:
    pytest.skip("treadle_only: Ray kills an actor with its creator or its job", allow_module_level=True)

from drills.waiters import pinned
from support.fleets import connected_fleet

# Half of the 25 s for which `shutdown` waits when it believes that an actor is winding down.
PROMPTLY = 12


@treadle.remote(num_cpus=0, scheduling_strategy="SPREAD")
class Stage:
    """Keeps what it is given until it ends. It then passes that on without waiting, or leaves it in an open file."""

    def connect(self, *, target=None, path=None, items=(), peer=None):
        self.target, self.path, self.items, self.peer = target, path, list(items), peer
        return os.getpid()

    def delegate(self, target, items):
        sys.helper = Stage.remote()
        treadle.get(sys.helper.connect.remote(target=target, items=items))
        return self.connect()

    def add(self, items):
        time.sleep(0.3)
        self.items += items

    def __ray_shutdown__(self):
        time.sleep(0.3)
        if self.target:
            self.target.add.remote(self.items)
        elif self.path:
            sys.output = self.path.open("w")
            sys.output.write("".join(self.items))


@pytest.mark.parametrize("shape", ["a chain", "a cycle", "a grandchild", "a handle outside"])
def test_the_actors_of_an_actor_end_after_those_that_may_call_them(job, tmp_path, shape):
    def employ(_):
        sys.stages = writer, first, second = [Stage.remote() for _ in range(3)]
        calls = [writer.connect.remote(path=tmp_path / "output")]
        if shape == "a cycle":
            calls += [first.connect.remote(target=writer, items="data", peer=second), second.connect.remote(peer=first)]
        elif shape == "a grandchild":
            calls += [first.delegate.remote(writer, "data")]
        else:
            calls += [first.connect.remote(target=second, items="ta"), second.connect.remote(target=writer, items="da")]
        return [os.getpid(), *treadle.get(calls)], sys.stages if shape == "a handle outside" else None

    pids, _handles = treadle.get(Keeper.remote().call.remote(employ))
    eventually(lambda: all(map(is_gone, pids)))
    assert (tmp_path / "output").read_text() == "data"


@treadle.remote(num_cpus=0)
class Source:
    def connect(self, target):
        self.target = target
        return os.getpid()

    def __ray_shutdown__(self):
        time.sleep(0.3)
        target = treadle.get_actor(self.target) if isinstance(self.target, str) else self.target
        treadle.get(target.add.remote("data"))


@treadle.remote(num_cpus=0)
class Sink:
    """Writes what it is given at once, and has no `__ray_shutdown__`."""

    def connect(self, *, path, peer=None):
        self.path, self.peer = path, peer
        return os.getpid()

    def add(self, items):
        self.path.write_text(items)


@pytest.mark.parametrize("writer_class", [Stage, Sink], ids=["an older writer that flushes", "a younger plain writer"])
@pytest.mark.parametrize("shape", ["a cycle", "a name", "a helper of an actor that an outsider holds"])
def test_a_last_call_is_served_although_handles_give_no_order(job, tmp_path, shape, writer_class):
    def delegate(items):
        sys.helper = Source.remote()
        treadle.get(sys.helper.connect.remote(items.pop()))
        return os.getpid()

    def employ(_):
        writers = writer_class.options(name="writer" if shape == "a name" else None)
        older = writers.remote() if writer_class is Stage else None
        sys.source = source = (Source if shape in ("a cycle", "a name") else Keeper).remote()
        sys.writer = writer = older or writers.remote()
        calls = [writer.connect.remote(path=tmp_path / "output", peer=source if shape == "a cycle" else None)]
        if shape in ("a cycle", "a name"):
            calls += [source.connect.remote("writer" if shape == "a name" else writer)]
        else:
            treadle.get(source.add.remote(writer))
            calls += [source.call.remote(delegate)]
            treadle.get(outsider.add.remote(source))
        return [os.getpid(), *treadle.get(calls)]

    outsider = Keeper.remote()
    coordinator = Keeper.remote()
    pids = treadle.get(coordinator.call.remote(employ))
    time.sleep(0.5)  # The handles that were only passed on are released in this time.
    del coordinator
    eventually(lambda: all(map(is_gone, pids)))
    assert (tmp_path / "output").read_text() == "data"


@pytest.mark.parametrize("get_if_exists", [False, True])
def test_a_name_is_kept_until_the_hooks_have_returned_and_a_successor_waits_for_it(job, gate, get_if_exists):
    @treadle.remote(num_cpus=0)
    class Producer:
        def __ray_shutdown__(self):
            gate.hold()

    def employ(items):
        items += [Keeper.options(name="writer").remote(), Producer.options(name="producer").remote()]
        return treadle.get([items[0].pid.remote(), items[1].__ray_ready__.remote()])[0]

    def succeed(_):
        return treadle.get(Keeper.options(name="writer", get_if_exists=get_if_exists).remote().pid.remote())

    writer = treadle.get(Keeper.remote().call.remote(employ))
    gate.wait_for()
    successor = Keeper.remote().call.remote(succeed)
    assert stays_pending(successor)
    assert treadle.get(treadle.get_actor("writer").pid.remote()) == writer
    gate.open()
    assert treadle.get(successor) != writer
    eventually(lambda: is_gone(writer))


@pytest.mark.parametrize("is_nested", [False, True])
def test_hooks_run_in_the_order_of_handles_and_otherwise_youngest_first_and_nobody_exits_before(job, log, is_nested):
    @treadle.remote(num_cpus=0)
    class Member:
        def __init__(self, name):
            self.name = name
            atexit.register(log.add, "exit")

        def keep(self, *handles):
            self.handles = handles

        def employ(self):
            self.family = a, _, c, d = [Member.options(name=name).remote(name) for name in "abcd"]
            treadle.get([a.keep.remote(d), self.family[1].keep.remote(), c.keep.remote(), d.keep.remote()])

        def __ray_shutdown__(self):
            log.add(self.name)

    def employ(items):
        items += [Member.options(name=name).remote(name) for name in ("older", "head")]
        treadle.get([items[0].keep.remote(), items[1].employ.remote()])

    treadle.get(Keeper.remote().call.remote(employ) if is_nested else Member.remote("head").employ.remote())
    expected = ["head", *"cbad", "older", *["exit"] * 6] if is_nested else ["head", "exit", *"cbad", *["exit"] * 4]
    assert log.wait_for(len(expected)) == expected


@pytest.mark.parametrize("creator", ["the driver", "the caller", "a coordinator"])
def test_a_jobs_end_waits_for_the_last_call_of_an_actor_that_has_ended(tmp_path, creator):
    def start(_=None):
        writer, producer = Stage.remote(), Stage.remote()
        treadle.get(
            [writer.connect.remote(path=tmp_path / "output"), producer.connect.remote(target=writer, items="data")]
        )

    def start_writer_late(_):
        def flush():
            writer = Stage.remote()
            writer.connect.remote(path=tmp_path / "output")
            writer.add.remote("data")

        atexit.register(flush)

    with connected_fleet(2):
        if creator == "the driver":
            start()
        else:
            treadle.get(Keeper.remote().call.remote(start_writer_late if creator == "the caller" else start))
        treadle.shutdown()
        assert (tmp_path / "output").read_text() == "data"


def test_a_jobs_end_waits_for_an_actor_whose_last_handle_was_in_a_killed_one(tmp_path):
    with connected_fleet(2):
        writer, holder = Stage.remote(), Stage.remote()
        treadle.get([writer.connect.remote(path=tmp_path / "output", items="data"), holder.connect.remote(peer=writer)])
        treadle.kill(holder)
        del writer
        treadle.shutdown()
        assert (tmp_path / "output").read_text() == "data"


def time_shutdown():
    began = time.monotonic()
    treadle.shutdown()
    return time.monotonic() - began


def test_a_jobs_end_does_not_wait_for_actors_that_are_made_after_it_began(tmp_path):
    @treadle.remote(num_cpus=0)
    def churn():
        while True:
            treadle.get(Stage.remote().connect.remote(path=tmp_path / "output"))

    with connected_fleet(1):
        _running = churn.remote()
        eventually((tmp_path / "output").exists)
        assert time_shutdown() < PROMPTLY


@pytest.mark.parametrize("when", ["at once", "once the machine is given up on"])
def test_a_jobs_end_does_not_wait_in_turn_for_each_former_creator_on_a_lost_machine(gate, when):
    with connected_fleet(3, networked=True) as fleet:
        _, creators, host = fleet.members
        helper = pinned(Keeper, host)

        @treadle.remote(num_cpus=0)
        def use_helper():
            pid = treadle.get(helper.remote().pid.remote())
            gate.hold()
            return pid

        tasks = [pinned(use_helper, creators).remote() for _ in range(8)]
        gate.wait_for(8)
        gate.open()
        treadle.get(tasks)
        fleet.power_off(creators.host)
        if when != "at once":
            eventually(lambda: creators.node_id not in living_node_ids(), within_s=40)
        assert time_shutdown() < PROMPTLY


@pytest.mark.parametrize(("paused", "seconds"), [("the coordinator's node", 5), ("the creator", 5), ("the creator", 9)])
def test_a_jobs_end_waits_out_a_short_pause(tmp_path, paused, seconds):
    def employ(_):
        writer = pinned(Stage, home).remote()
        treadle.get(writer.connect.remote(path=path, items="data"))
        return writer if paused == "the creator" else setattr(sys, "writer", writer)

    with connected_fleet(2) as fleet:
        (first, other), path = fleet.members, tmp_path / "output"
        home = SimpleNamespace(node_id=first.node_id)
        creator = pinned(Keeper, other).remote()
        writer, pid = treadle.get([creator.call.remote(employ), creator.pid.remote()])
        other.freeze_worker(pid) if writer else other.freeze()
        (thaw := threading.Timer(seconds, other.thaw)).start()
        if not writer:
            del creator
        del writer
        treadle.shutdown()
        thaw.join()
        assert path.read_text() == "data"


@pytest.mark.parametrize("finder", ["the actor that is ending", "a sibling that it calls"])
def test_a_last_call_finds_a_name_whose_only_handle_was_an_attribute_of_the_creator(job, tmp_path, finder):
    def write(_=None):
        treadle.get(treadle.get_actor("writer").add.remote("data"))

    @treadle.remote(num_cpus=0)
    class Producer:
        def connect(self, relay):
            self.relay = relay
            return os.getpid()

        def __ray_shutdown__(self):
            time.sleep(0.3)
            treadle.get(self.relay.call.remote(write)) if self.relay else write()

    def employ(items):
        items += [writer := Sink.options(name="writer").remote(), producer := Producer.remote()]
        relay = Keeper.remote() if finder == "a sibling that it calls" else None
        calls = [writer.connect.remote(path=tmp_path / "output"), producer.connect.remote(relay)]
        return [os.getpid(), *treadle.get(calls + ([relay.pid.remote()] if relay else []))]

    pids = treadle.get(Keeper.remote().call.remote(employ))
    eventually(lambda: all(map(is_gone, pids)))
    assert (tmp_path / "output").read_text() == "data"


@pytest.mark.parametrize("finder", ["a task", "a task's task", "an actor of its own"])
def test_what_a_last_call_starts_finds_a_sibling_by_name(job, tmp_path, finder):
    def write(_=None):
        treadle.get(treadle.get_actor("writer").add.remote("data"))

    def in_a_task(function, *args):
        treadle.get(treadle.remote(num_cpus=0)(function).remote(*args))

    @treadle.remote(num_cpus=0)
    class Producer:
        def connect(self):
            self.helper = Keeper.remote() if finder == "an actor of its own" else None
            return os.getpid()

        def __ray_shutdown__(self):
            time.sleep(0.3)
            if self.helper:
                treadle.get(self.helper.call.remote(write))
            else:
                in_a_task(write) if finder == "a task" else in_a_task(in_a_task, write)

    def employ(items):
        items += [writer := Sink.options(name="writer").remote(), producer := Producer.remote()]
        return [os.getpid(), *treadle.get([writer.connect.remote(path=tmp_path / "output"), producer.connect.remote()])]

    pids = treadle.get(Keeper.remote().call.remote(employ))
    eventually(lambda: all(map(is_gone, pids)))
    assert (tmp_path / "output").read_text() == "data"


@pytest.mark.parametrize("finder", ["the hook", "the hook, with get_if_exists", "one of the driver's actors"])
def test_a_last_call_finds_a_named_sibling_that_holds_a_resource(tmp_path, finder):
    def write(_=None):
        options = Sink.options(name="writer", get_if_exists=True)
        treadle.get((options.remote() if "get_if_exists" in finder else treadle.get_actor("writer")).add.remote("data"))

    @treadle.remote(num_cpus=0)
    class Producer:
        def __ray_shutdown__(self):
            time.sleep(0.3)
            treadle.get(outsider.call.remote(write)) if "driver" in finder else write()

    def employ(items):
        items += [writer := Sink.options(name="writer", resources={"licence": 1}).remote(), Producer.remote()]
        treadle.get([writer.connect.remote(path=tmp_path / "output"), items[1].__ray_ready__.remote()])

    with connected_fleet(1, resources="licence=1"):
        outsider = Keeper.remote()
        treadle.get(Keeper.remote().call.remote(employ))
        treadle.shutdown()
        assert (tmp_path / "output").read_text() == "data"


def test_a_named_sibling_does_not_keep_its_cpus_from_a_last_task(tmp_path):
    @treadle.remote(num_cpus=0)
    class Producer:
        def __ray_shutdown__(self):
            (tmp_path / "output").write_text(treadle.get(treadle.remote(num_cpus=2)(lambda: "data").remote()))

    def employ(items):
        items += [Keeper.options(name="holder", num_cpus=2).remote(), Producer.remote()]
        treadle.get([actor.__ray_ready__.remote() for actor in items])

    with connected_fleet(1, cpus=2):
        treadle.get(Keeper.remote().call.remote(employ))
        eventually((tmp_path / "output").exists, within_s=20)


@pytest.mark.parametrize("held_by", ["an attribute", "a global"])
def test_unnamed_siblings_that_nobody_holds_take_turns_too(job, log, held_by):
    @treadle.remote(num_cpus=0)
    class Member:
        def __init__(self, name):
            self.name = name
            atexit.register(log.add, "exit")

        def __ray_shutdown__(self):
            log.add(f"{self.name} begins")
            time.sleep(0.2)
            log.add(f"{self.name} ends")

    def employ(items):
        family = [Keeper.remote(), *(Member.remote(name) for name in "abc")]
        treadle.get([family[0].call.remote(lambda _: bool(atexit.register(log.add, "exit")))])
        treadle.get([actor.__ray_ready__.remote() for actor in family])
        items.append(family) if held_by == "an attribute" else setattr(sys, "family", family)

    treadle.get(Keeper.remote().call.remote(employ))
    assert log.wait_for(10) == [f"{name} {what}" for name in "cba" for what in ("begins", "ends")] + ["exit"] * 4


@pytest.mark.parametrize("through", ["a handle", "a name", "a helper"])
def test_a_sibling_without_a_hook_makes_its_last_calls_before_the_hook_that_they_feed(job, tmp_path, through):
    def flush_at_exit(items):
        atexit.register(lambda: (items[0] if items else treadle.get_actor("writer")).add.remote("data"))

    def delegate(items):
        items.append(helper := Keeper.remote())
        treadle.get([helper.add.remote(items.pop(0)), helper.call.remote(flush_at_exit)])

    def employ(items):
        items += [producer := Keeper.remote(), Stage.options(name="writer" if through == "a name" else None).remote()]
        treadle.get([] if through == "a name" else [producer.add.remote(items[1])])
        treadle.get(producer.call.remote(delegate if through == "a helper" else flush_at_exit))
        return treadle.get(items[1].connect.remote(path=tmp_path / "output"))

    writer = treadle.get(Keeper.remote().call.remote(employ))
    eventually(lambda: is_gone(writer))
    assert (tmp_path / "output").read_text() == "data"
