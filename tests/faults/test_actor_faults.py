"""An actor keeps its state and the order of its calls through faults that are not its own, and no call to it hangs."""

import asyncio
import contextlib
import os
import signal
import threading
import time

import psutil
import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.processes import freeze
from support.signals import Gate
from support.tasks import Keeper, after, echo

if ON_RAY:
    pytest.skip("treadle_only: these tests inject faults with the fault kit", allow_module_level=True)

from drills.waiters import pinned
from faultkit import Fleet
from support.fleets import connected_fleet
from support.needs import need
from treadle.exceptions import ObjectLostError, RayActorError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def get_patiently(ref):
    def outcome():
        try:
            return [treadle.get(ref, timeout=40)]
        except ObjectLostError as error:
            assert not error.is_final

    return eventually(outcome, 60)[0]


def test_a_call_that_a_transient_loss_interrupts_is_not_overtaken(gate):
    treadle.init(num_cpus=2, object_store_memory=100 * MIB)
    source, register = Keeper.remote(), Keeper.options(max_task_retries=1).remote()
    box, owner = treadle.get(source.call.remote(lambda _: ([after.remote(gate, "old")], os.getpid())))
    gate.wait_for()
    freeze(owner)
    try:
        first = register.call.remote(lambda items: items.append(treadle.get(box[0])))
        register.add.remote("sent before")
        # This error says that the first call has been interrupted, and waits to be run again.
        with pytest.raises(ObjectLostError):
            treadle.get(first, timeout=30)
        register.add.remote("sent after")
    finally:
        os.kill(owner, signal.SIGCONT)
    gate.open()
    get_patiently(first)
    assert get_patiently(register.all.remote()) == ["old", "sent before", "sent after"]


def test_an_interrupted_call_is_not_overtaken_although_calls_in_another_group_have_run(gate, log, tmp_path):
    @treadle.remote(num_cpus=0, max_task_retries=1, concurrency_groups={"side": 1})
    class Register:
        def __init__(self):
            self.items = []

        def call(self, function):
            return function(self.items)

    treadle.init(num_cpus=2, object_store_memory=100 * MIB)
    source, register = Keeper.remote(), Register.remote()
    aside, side_gate = register.call.options(concurrency_group="side"), Gate(tmp_path / "side")
    box, owner = treadle.get(source.call.remote(lambda _: ([after.remote(gate, "old")], os.getpid())))
    gate.wait_for()
    freeze(owner)
    try:
        # One of the other group's calls is running, one is queued before the interrupted call, and one after it.
        sides = [aside.remote(lambda _: (log.add("running"), side_gate.hold())), aside.remote(lambda _: log.add("a"))]
        first = register.call.remote(lambda items: items.append(treadle.get(box[0])))
        register.call.remote(lambda items: items.append("sent before"))
        sides.append(aside.remote(lambda _: log.add("b")))
        with pytest.raises(ObjectLostError):
            treadle.get(first, timeout=30)
        register.call.remote(lambda items: items.append("sent after"))
    finally:
        os.kill(owner, signal.SIGCONT)
    gate.open()
    get_patiently(first)
    assert get_patiently(register.call.remote(list)) == ["old", "sent before", "sent after"]
    side_gate.open()
    get_patiently(sides)
    assert log.lines() == ["running", "a", "b"]


def near(node):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node.node_id, soft=True)}


def test_an_owner_that_is_cut_off_does_not_restart_an_actor_that_the_others_can_hear():
    with connected_fleet(1, networked=True, cpus=2, object_store_memory="64MiB") as fleet:
        healthy, faulty, _ = fleet.start(3)
        eventually(lambda: sum(node["Alive"] for node in treadle.nodes()) == 4)
        restartable = Keeper.options(max_restarts=1, **near(healthy))
        owner = Keeper.options(**near(faulty)).remote()
        treadle.get(owner.call.remote(lambda items: items.append(restartable.remote())))
        [actor] = treadle.get(owner.all.remote())
        assert treadle.get(actor.add.remote("state")) == 1
        fleet.cut_off(faulty)
        time.sleep(25)
        fleet.heal()
        assert get_patiently(owner.call.remote(lambda items: get_patiently(items[0].all.remote()))) == ["state"]
        assert get_patiently(actor.all.remote()) == ["state"]


def test_a_driver_that_has_lost_tcp_does_not_restart_an_actor_that_is_starting(gate):
    @treadle.remote(num_cpus=0, max_restarts=-1)
    class Slow:
        def __init__(self):
            gate.hold()

        def pid(self):
            return os.getpid()

    need(networked=True)
    with Fleet(networked=True) as fleet:
        home, healthy, *_ = fleet.start(4)
        with home.host.entered(), treadle.init(home.address):
            actor = Slow.options(**near(healthy)).remote()
            [pid] = gate.wait_for()
            fleet.network.drop_tcp(home.host)
            gate.open()
            time.sleep(25)
            fleet.heal()
            assert get_patiently(actor.pid.remote()) == pid
            assert gate.arrivals() == [pid]


@pytest.mark.parametrize("when", ["in a call", "in its constructor"])
def test_an_actor_that_was_replaced_during_a_pause_hands_over_what_it_put(gate, log, when):
    sizes = [100, 300_000]

    @treadle.remote(num_cpus=0, max_restarts=1, max_task_retries=-1)
    class Owner:
        def __init__(self, keeper):
            if log.add(os.getpid()) == 1 and when == "in its constructor":
                self.pass_on(keeper)

        def pass_on(self, keeper):
            if len(log.lines()) == 1:
                refs = [treadle.put(bytes(size)) for size in sizes]
                treadle.wait(refs, num_returns=len(refs))
                treadle.get(keeper.add.remote(refs))
                gate.hold()

    with connected_fleet(3) as fleet:
        home, paused, _ = fleet.members
        keeper = Keeper.options(num_cpus=0, **near(home)).remote()
        owner = Owner.options(**near(paused)).remote(keeper)
        owner.pass_on.remote(keeper)
        [pid] = gate.wait_for()
        paused.freeze()
        eventually(lambda: len(log.lines()) == 2, 60)
        paused.thaw()
        eventually(lambda: not psutil.pid_exists(pid), 60)
        read = keeper.call.remote(lambda items: [len(get_patiently(ref)) for ref in items[0]])
        assert treadle.get(read, timeout=60) == sizes


def test_an_actor_that_was_replaced_during_a_pause_waits_only_for_the_tasks_that_others_need(tmp_path, log):
    serving, gate = Gate(tmp_path / "serving"), Gate(tmp_path / "gate")

    @treadle.remote(num_cpus=0, max_restarts=1)
    class Server:
        def __init__(self, keeper, home):
            self.loop = after.options(num_cpus=1, **home).remote(serving)
            treadle.get(keeper.add.remote([after.options(num_cpus=0, **home).remote(gate, "lent")]))
            log.add(os.getpid())

    with connected_fleet(3, cpus=1) as fleet:
        home, paused, _ = fleet.members
        keeper = Keeper.options(num_cpus=0, **near(home)).remote()
        only_at_home = {"scheduling_strategy": NodeAffinitySchedulingStrategy(home.node_id, soft=False)}
        server = Server.options(**near(paused)).remote(keeper, only_at_home)
        treadle.get(server.__ray_ready__.remote())
        serving.wait_for()
        gate.wait_for()
        paused.freeze()
        eventually(lambda: len(log.lines()) == 2, 60)
        paused.thaw()
        gate.open()
        assert treadle.get(keeper.call.remote(lambda items: get_patiently(items[0][0])), timeout=60) == "lent"
        # The new instance's loop needs the CPU that the old one's has.
        eventually(lambda: len(serving.arrivals()) == 2, 60)
        eventually(lambda: not psutil.pid_exists(int(log.lines()[0])), 60)


def test_an_actor_that_was_replaced_keeps_the_actors_that_a_needed_task_was_given(gate, log):
    @treadle.remote(num_cpus=0)
    def ask(helper):
        gate.hold()
        return treadle.get(helper.all.remote())

    @treadle.remote(num_cpus=0, max_restarts=1)
    class Parent:
        def __init__(self):
            log.add()

        def start(self, home):
            helper, self.unneeded = (Keeper.options(num_cpus=0, **home).remote("state") for _ in range(2))
            pid, _ = treadle.get([self.unneeded.pid.remote(), helper.pid.remote()])
            return ask.options(**home).remote(helper), pid

    with connected_fleet(3) as fleet:
        home, paused, _ = fleet.members
        parent = Parent.options(**near(paused)).remote()
        asked, unneeded = treadle.get(parent.start.remote(near(home)))
        gate.wait_for()
        paused.freeze()
        eventually(lambda: len(log.lines()) == 2, 60)
        paused.thaw()
        eventually(lambda: not psutil.pid_exists(unneeded), 60)
        gate.open()
        assert get_patiently(asked) == ["state"]


@pytest.mark.parametrize("is_name_shared", [True, False], ids=["get_if_exists", "plain"])
@pytest.mark.usefixtures("idempotent_job")
def test_a_short_pause_does_not_fail_a_task_that_creates_a_named_actor(gate, log, is_name_shared):
    @treadle.remote
    def set_up():
        is_first = log.add("began") == 1
        try:
            keeper = Keeper.options(name="keeper", get_if_exists=is_name_shared).remote("state")
        finally:
            log.add("asked")
        if is_first:
            gate.hold()
        return keeper

    with connected_fleet(3) as fleet:
        made = set_up.options(**near(fleet.members[2])).remote()
        gate.wait_for()
        fleet.members[2].freeze()
        log.wait_for(3 if is_name_shared else 4)
        treadle.wait([made], timeout=1)
        fleet.members[2].thaw()
        log.wait_for(4)
        treadle.wait([made], timeout=1)
        gate.open()
        keeper = treadle.get(made, timeout=60)
        time.sleep(3)  # The first attempt's handle is dropped in this time.
        assert treadle.get(keeper.all.remote(), timeout=60) == ["state"]


def test_get_if_exists_does_not_give_an_actor_that_its_paused_creator_is_about_to_end():
    with connected_fleet(2) as fleet:
        home, other = fleet.members
        creator, shared = pinned(Keeper, other).remote(), pinned(Keeper, home).options(name="it", get_if_exists=True)
        first, pid = treadle.get(creator.call.remote(lambda _: (shared.remote(), os.getpid())))
        treadle.get(first.all.remote())
        time.sleep(1)
        other.freeze_worker(pid)
        del first
        time.sleep(0.5)
        # These calls keep the creator from reading of the old handle and of the new one together.
        calls = [creator.add.remote(bytes(50_000)) for _ in range(200)]
        (thaw := threading.Timer(5.5, other.thaw)).start()
        time.sleep(3)
        found = shared.remote()
        thaw.join()
        treadle.get(calls)
        assert treadle.get(found.all.remote(), timeout=30) == []


@pytest.mark.usefixtures("idempotent_job")
def test_a_short_pause_does_not_fail_a_task_that_is_about_to_create_a_named_actor(tmp_path, gate, log):
    paused = Gate(tmp_path / "paused")

    @treadle.remote
    def set_up():
        if not paused.arrivals():
            paused.hold()
        try:
            keeper = Keeper.options(name="keeper", num_cpus=0).remote("state")
        finally:
            log.add()
        gate.hold()
        return keeper

    with connected_fleet(2) as fleet:
        made = set_up.options(**near(fleet.members[1])).remote()
        fleet.members[1].freeze_worker(*paused.wait_for())
        gate.wait_for()
        fleet.members[1].thaw()
        paused.open()
        log.wait_for(2)
        treadle.wait([made], timeout=1)
        gate.open()
        assert treadle.get(treadle.get(made, timeout=60).all.remote(), timeout=60) == ["state"]


def test_the_calls_that_an_attempt_made_before_it_lost_still_run(tmp_path, log):
    paused, busy = Gate(tmp_path / "paused"), Gate(tmp_path / "busy")

    @treadle.remote(idempotent=True)
    def order(keeper):
        if log.add() == 1:
            keeper.call.remote(lambda _: busy.hold())
            keeper.add.remote("credit")
            busy.wait_for()
            paused.hold()

    with connected_fleet(2) as fleet:
        home, other = fleet.members
        keeper = Keeper.options(num_cpus=0, **near(home)).remote()
        done = order.options(**near(other)).remote(keeper)
        other.freeze_worker(*paused.wait_for())
        treadle.get(done, timeout=60)
        other.thaw()
        time.sleep(3)  # The first attempt is stopped in this time.
        busy.open()
        eventually(lambda: treadle.get(keeper.all.remote()) == ["credit"])


@pytest.mark.parametrize("calls_first", [False, True])
def test_a_call_that_is_made_after_kill_runs_on_the_next_instance(calls_first):
    @treadle.remote(max_retries=0)
    def reset(actor):
        if calls_first:
            treadle.get(actor.pid.remote())
        treadle.kill(actor, no_restart=False)
        return treadle.get(actor.all.remote(), timeout=30)

    treadle.init(num_cpus=2, object_store_memory=100 * MIB)
    for _ in range(15):
        actor = Keeper.options(max_restarts=-1).remote()
        treadle.get(actor.add.remote("old"))
        assert treadle.get(reset.remote(actor)) == []


def test_the_calls_to_an_actor_that_exits_as_its_constructor_ends_fail():
    @treadle.remote(num_cpus=0)
    class Poller:
        def __init__(self):
            self.loop_task = asyncio.get_event_loop().create_task(self.work())

        async def work(self):
            treadle.actor.exit_actor()

        async def ping(self):
            pass

    def has_died(actor):
        try:
            treadle.get(actor.ping.remote(), timeout=30)
        except RayActorError:
            return True

    treadle.init(num_cpus=2, object_store_memory=100 * MIB, log_to_driver=False)
    actors = [Poller.remote() for _ in range(8)]
    eventually(lambda: all(map(has_died, actors)), 60)


@treadle.remote(num_cpus=0, resources={"worker": 0.01}, max_restarts=3)
class Brief:
    def __init__(self, node=None, log=None):
        if node and log.add() == 1:
            freeze(node)
            threading.Timer(0.1, os._exit, [1]).start()

    def ping(self):
        pass


def test_an_actor_that_crashes_just_after_a_brief_constructor_is_restarted(cluster, log):
    cluster.add_node(num_cpus=0, object_store_memory=100 * MIB)
    node = cluster.add_node(num_cpus=1, resources={"licence": 4, "worker": 1}, object_store_memory=100 * MIB)
    cluster.wait_for_nodes()
    cluster.connect()
    # A node batches results only while more of the job's tasks are queued on it.
    holder = Keeper.options(num_cpus=0, resources={"licence": 4}).remote()
    treadle.get(holder.pid.remote())
    _queued = [echo.options(num_cpus=0, resources={"licence": 1}).remote(0) for _ in range(4)]
    for _ in range(6):
        # These actors teach the driver that the constructor is brief.
        for _ in range(12):
            treadle.get(Brief.remote().ping.remote())
        actor = Brief.remote(node.pid, log)
        eventually(lambda: psutil.Process(node.pid).status() == psutil.STATUS_STOPPED)
        time.sleep(0.5)
        os.kill(node.pid, signal.SIGCONT)
        with contextlib.suppress(RayActorError):
            treadle.get(actor.ping.remote(), timeout=30)
        eventually(lambda: len(log.lines()) == 2)
        log.path.unlink()


def test_a_call_waits_for_a_restart_although_the_actors_creator_is_paused_for_a_few_seconds():
    def create(kept):
        kept.append(Keeper.options(max_restarts=-1, max_task_retries=-1, resources={"service": 1}).remote())
        return kept[0], os.getpid()

    with connected_fleet(1, cpus=2) as fleet:
        home, [first] = fleet.members[0], fleet.start(resources="service=1")
        creator = pinned(Keeper, home).remote()
        service, pid = treadle.get(creator.call.remote(create))
        assert treadle.get(service.add.remote("first")) == 1
        fleet.start(resources="service=1")
        home.freeze_worker(pid)
        fleet.kill(first)
        answer = service.add.remote("second")
        with pytest.raises(treadle.exceptions.GetTimeoutError):
            treadle.get(answer, timeout=7)
        home.thaw()
        assert treadle.get(answer, timeout=30) == 1
