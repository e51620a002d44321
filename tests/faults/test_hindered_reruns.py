"""A rerun that lacks memory, disk space, packages, time, a process, a name or a server is tried again."""

import errno
import os
import shutil
import socket
import time
from concurrent.futures import Future
from urllib.error import HTTPError

import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.signals import Gate
from support.wheels import slow_project
from treadle.exceptions import ObjectLostError, OutOfDiskError
from treadle.util import placement_group, remove_placement_group
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills.repair import drain
from drills.waiters import pinned
from support.fleets import connected_fleet

VALUE = bytes(300 * KIB)


def saved_only_on(node, function, **options):
    there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
    ref = treadle.remote(copies=1, max_retries=1, scheduling_strategy=there, **options)(function).remote()
    treadle.wait([ref], fetch_local=False)
    return ref


def get_eventually(ref):
    def get():
        try:
            return treadle.get(ref)
        except ObjectLostError as error:
            assert not error.is_final

    return eventually(get, within_s=60)


def outgrow_the_node():
    _kept = b"x" * (500 * MIB)
    time.sleep(60)


def raising(error):
    def hindrance():
        raise error

    return hindrance


@pytest.mark.parametrize(
    "hindrance",
    [outgrow_the_node, raising(MemoryError()), raising(OutOfDiskError("full")), raising(OSError(errno.ENOSPC, "full"))],
    ids=["killed", "MemoryError", "OutOfDiskError", "ENOSPC"],
)
def test_a_rerun_that_runs_out_of_memory_or_disk_is_tried_again(log, hindrance):
    def make():
        if log.add() in (2, 3):
            hindrance()
        return VALUE

    with connected_fleet(2, memory="400MiB") as fleet:
        ref = saved_only_on(fleet.members[1], make)
        fleet.kill(fleet.members[1])
        assert get_eventually(ref) == VALUE


def wait_too_long():
    treadle.get(treadle.remote(num_cpus=0)(lambda: time.sleep(2)).remote(), timeout=0.01)


def have_a_subtask_time_out():
    treadle.get(treadle.remote(num_cpus=0, timeout=0.1)(lambda: time.sleep(60)).remote())


def have_a_subtask_crash():
    treadle.get(treadle.remote(num_cpus=0, max_retries=0)(lambda: os._exit(1)).remote())


def have_a_helper_crash():
    @treadle.remote
    class Helper:
        def crash(self):
            os._exit(1)

    treadle.get(Helper.remote().crash.remote())


def wait_too_long_for_a_future():
    Future().result(timeout=0)


def have_a_subtask_wait_too_long():
    treadle.get(treadle.remote(wait_too_long).remote())


def wait_too_long_for_a_subtasks_future():
    treadle.remote(lambda: time.sleep(1)).remote().future().result(timeout=0)


def have_a_subtasks_helper_crash():
    treadle.get(treadle.remote(have_a_helper_crash).remote())


def find_an_actors_name_taken():
    helper = treadle.remote(type("Helper", (), {})).options(name=f"helper-{os.urandom(8).hex()}")
    return helper.remote(), helper.remote()


def find_a_groups_name_taken():
    group = placement_group([{"CPU": 0.01}], name="team")
    try:
        placement_group([{"CPU": 0.01}], name="team")
    finally:
        remove_placement_group(group)


def be_refused_by_a_server():
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        socket.create_connection(closed.getsockname())


def find_a_server_busy():
    raise HTTPError("/", 503, "Service Unavailable", {}, None)


def wrap_a_lack():
    raise RuntimeError from ExceptionGroup("All failed.", [MemoryError()])


@pytest.mark.parametrize(
    "hindrance",
    [
        wait_too_long,
        wait_too_long_for_a_future,
        wait_too_long_for_a_subtasks_future,
        have_a_subtask_wait_too_long,
        have_a_subtask_time_out,
        have_a_subtask_crash,
        have_a_helper_crash,
        find_an_actors_name_taken,
        find_a_groups_name_taken,
        be_refused_by_a_server,
        find_a_server_busy,
        wrap_a_lack,
    ],
)
def test_a_rerun_that_meets_a_fault_or_a_time_limit_is_tried_again(log, hindrance):
    def make():
        if log.add() in (2, 3):
            hindrance()
        return VALUE

    with connected_fleet(2) as fleet:
        ref = saved_only_on(fleet.members[1], make)
        fleet.kill(fleet.members[1])
        assert get_eventually(ref) == VALUE


@pytest.mark.parametrize("hindrance", [raising(RuntimeError("locked")), lambda: os._exit(1)], ids=["error", "crash"])
def test_a_rerun_outlasts_a_few_failures_of_no_known_kind(log, hindrance):
    def make():
        if log.add() in (2, 3):
            hindrance()
        return VALUE

    with connected_fleet(2) as fleet:
        ref = saved_only_on(fleet.members[1], make)
        fleet.kill(fleet.members[1])
        assert get_eventually(ref) == VALUE


def test_a_rerun_outlasts_more_lost_nodes_than_it_has_retries(log):
    def make():
        if log.add() in (2, 3):
            time.sleep(600)
        return VALUE

    with connected_fleet(1) as fleet:
        [node] = fleet.start(resources="rare=1")
        ref = saved_only_on(node, make, resources={"rare": 1})
        for runs in (1, 2, 3):
            log.wait_for(runs)
            node = fleet.restart(node)
        assert get_eventually(ref) == VALUE


def test_a_rerun_whose_subtasks_helper_dies_is_retried(log):
    def make():
        if log.add() == 2:
            have_a_subtasks_helper_crash()
        return VALUE

    with connected_fleet(2) as fleet:
        ref = saved_only_on(fleet.members[1], make)
        fleet.kill(fleet.members[1])
        assert get_eventually(ref) == VALUE


@pytest.mark.parametrize("is_awaited", [True, False], ids=["awaited", "sibling"])
def test_a_rerun_that_gave_up_on_a_subtask_is_not_tried_again_until_that_has_ended(tmp_path, log, is_awaited):
    gate = Gate(tmp_path / "subtask")

    def make():
        if log.add() > 1 and len(gate.arrivals()) < 3:
            subtask = treadle.remote(lambda: gate.hold()).remote()
            treadle.get(subtask if is_awaited else treadle.remote(num_cpus=0)(lambda: None).remote(), timeout=0)
        return VALUE

    with connected_fleet(2, cpus=1) as fleet:
        ref = saved_only_on(fleet.members[1], make)
        fleet.start(cpus=1)
        fleet.kill(fleet.members[1])
        gate.wait_for(1)
        time.sleep(4)  # A further attempt would come after one second.
        assert len(gate.arrivals()) == 1
        assert treadle.get(treadle.remote(lambda: "the other CPU is free").remote(), timeout=30)
        gate.open()
        assert get_eventually(ref) == VALUE


def test_the_endless_grandchild_of_a_rerun_that_timed_out_is_its_only_one_and_ends_with_the_result(tmp_path, log):
    gate = Gate(tmp_path / "grandchild")

    def hold():
        try:
            gate.hold()
        finally:
            log.add("stopped")

    def make():
        if log.add("began") > 1:
            treadle.get(treadle.get(treadle.remote(lambda: treadle.remote(hold).remote()).remote()), timeout=0)
        return VALUE

    with connected_fleet(2, cpus=2) as fleet:
        ref = saved_only_on(fleet.members[1], make)
        fleet.kill(fleet.members[1])
        gate.wait_for(1)
        time.sleep(4)  # A further attempt would come after one second.
        del ref
        assert log.wait_for(3) == ["began", "began", "stopped"]


def test_a_rerun_that_timed_out_lets_its_subtask_have_the_resource_that_it_holds(log):
    def make():
        if log.add() == 2:
            treadle.get(treadle.remote(resources={"rare": 1})(lambda: None).remote(), timeout=0.1)
        return VALUE

    with connected_fleet(1) as fleet:
        [doomed] = fleet.start(resources="rare=1")
        ref = saved_only_on(doomed, make, resources={"rare": 1})
        fleet.kill(doomed)
        fleet.start(resources="rare=1")
        assert get_eventually(ref) == VALUE


def items_saved_only_on(fleet, node, generator, is_inherited):
    """Returns the items of a dynamic generator. An inherited one is that of a worker which has gone."""
    there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
    task = treadle.remote(copies=1, max_retries=1, scheduling_strategy=there, num_returns="dynamic")(generator)
    if not is_inherited:
        return list(treadle.get(task.remote()))
    leaving = fleet.members[1]
    items = treadle.get(pinned(treadle.remote(lambda: list(treadle.get(task.remote()))), leaving).remote())
    assert drain(leaving).returncode == 0
    return items


@pytest.mark.parametrize("is_inherited", [False, True], ids=["own", "inherited"])
def test_the_rerun_of_a_dynamic_generator_that_runs_out_of_memory_is_tried_again(log, is_inherited):
    def generate():
        run = log.add()
        for number in (2, 3):
            if run == number:
                raise MemoryError
            yield VALUE

    with connected_fleet(3) as fleet:
        doomed = fleet.members[2]
        items = items_saved_only_on(fleet, doomed, generate, is_inherited)
        fleet.kill(doomed)
        assert get_eventually(items) == [VALUE, VALUE]


def test_a_dynamic_generator_that_always_ends_for_lack_of_memory_keeps_its_items_and_its_error():
    def generate():
        yield VALUE
        raise MemoryError

    with connected_fleet(2) as fleet:
        item, error = items_saved_only_on(fleet, fleet.members[1], generate, is_inherited=False)
        fleet.kill(fleet.members[1])
        assert get_eventually(item) == VALUE
        with pytest.raises(MemoryError):
            treadle.get(error)


@pytest.mark.parametrize("is_inherited", [False, True], ids=["own", "inherited"])
def test_the_lost_error_of_a_dynamic_generator_that_lacked_memory_is_not_waited_for(is_inherited):
    def generate():
        yield VALUE
        raise MemoryError("x" * len(VALUE))

    with connected_fleet(3) as fleet:
        doomed = fleet.members[2]
        item, error = items_saved_only_on(fleet, doomed, generate, is_inherited)
        fleet.kill(doomed)
        assert get_eventually(item) == VALUE
        with pytest.raises(ObjectLostError) as raised:
            treadle.get(error)
        assert raised.value.is_final


def test_a_rerun_that_runs_out_of_memory_is_not_tried_again_once_the_holder_is_back(tmp_path, log):
    gate = Gate(tmp_path / "rerun")

    def make():
        if log.add() == 1:
            return VALUE
        gate.hold()
        raise MemoryError

    with connected_fleet(2) as fleet:
        holder = fleet.members[1]
        ref = saved_only_on(holder, make)
        holder.freeze()
        log.wait_for(2)
        holder.thaw()
        assert get_eventually(ref) == VALUE
        gate.open()
        time.sleep(3)  # A further attempt would come after one second.
        assert log.add() == 3


@pytest.fixture
def cache(home):
    """Clears the machine's cache of environments, which outlives the nodes."""
    yield
    eventually(lambda: shutil.rmtree(home / "environments", ignore_errors=True) or not (home / "environments").exists())


@pytest.mark.usefixtures("cache")
def test_a_rerun_whose_packages_cannot_be_installed_waits_until_they_can(tmp_path, log):
    (gate := Gate(tmp_path / "build")).open()
    project = slow_project(tmp_path / "project", "weft", gate)
    [made] = (tmp_path / "project/made").iterdir()
    with connected_fleet(2) as fleet:
        ref = saved_only_on(fleet.members[1], lambda: VALUE, runtime_env={"pip": [project]})
        builds = len(gate.arrivals())
        made.rename(made.with_suffix(".away"))
        fleet.kill(fleet.members[1])
        eventually(lambda: len(gate.arrivals()) > builds + 1)
        made.with_suffix(".away").rename(made)
        assert get_eventually(ref) == VALUE


def test_a_rerun_waits_while_the_only_node_cannot_start_workers():
    with connected_fleet(2) as fleet:
        home, doomed = fleet.members
        ref = saved_only_on(doomed, lambda: VALUE)
        started = fleet.total("workers_started_total", [home])
        home.folder.rename(home.folder.with_suffix(".away"))
        fleet.kill(doomed)
        eventually(lambda: fleet.total("workers_started_total", [home]) > started + 2)
        home.folder.with_suffix(".away").rename(home.folder)
        assert get_eventually(ref) == VALUE


def test_a_drain_does_not_wait_for_a_workers_rerun(log):
    def make():
        if log.add() == 2:
            time.sleep(600)
        return VALUE

    with connected_fleet(2) as fleet:
        leaving, [doomed] = fleet.members[1], fleet.start(resources="rare=1")
        task = treadle.remote(copies=1, resources={"rare": 1})(make)
        delegate = treadle.remote(lambda: treadle.wait([task.remote()], fetch_local=False)[0])
        [ref] = treadle.get(pinned(delegate, leaving).remote())
        fleet.kill(doomed)
        fleet.start(resources="rare=1")
        log.wait_for(2)
        assert drain(leaving, "--timeout=1").returncode == 0
        assert get_eventually(ref) == VALUE


def test_an_inherited_rerun_is_not_tried_again_after_its_ref_is_dropped(tmp_path, log):
    gate = Gate(tmp_path / "rerun")

    def make():
        if log.add() == 1:
            return VALUE
        gate.hold()
        raise MemoryError

    with connected_fleet(3) as fleet:
        _, leaving, doomed = fleet.members
        there = NodeAffinitySchedulingStrategy(doomed.node_id, soft=True)
        task = treadle.remote(copies=1, scheduling_strategy=there)(make)
        delegate = treadle.remote(lambda: treadle.wait([task.remote()], fetch_local=False)[0])
        refs = treadle.get(pinned(delegate, leaving).remote())
        assert drain(leaving).returncode == 0
        fleet.kill(doomed)
        log.wait_for(2)
        refs.clear()
        treadle.get(treadle.remote(num_cpus=0)(lambda: None).remote())
        gate.open()
        time.sleep(5)  # A further attempt would come after one second.
        assert log.add() == 3
