"""A node is listed as alive only once the next machine can be restarted, and says why until then."""

import collections
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.command import ask, run
from support.needs import need
from support.processes import paused

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills import repair
from faultkit import Fleet


@pytest.fixture
def fleet():
    need(networked=True, disk=True)
    with Fleet(networked=True) as fleet:
        try:
            yield fleet
        finally:
            treadle.shutdown()


def value(number, size=300_000):
    return number.to_bytes(4, "big") * (size // 4)


def saved(count, size=300_000, **options):
    """Returns the refs of saved results that cannot be computed again."""
    make = treadle.remote(max_retries=0, **options)(value)
    refs = [make.remote(number, size) for number in range(count)]
    assert not treadle.wait(refs, num_returns=count, timeout=60, fetch_local=False)[1]
    return refs


def assert_readable(refs, size=300_000):
    for number, ref in enumerate(refs):
        assert treadle.get(ref, timeout=60) == value(number, size)


def is_alive(node, via):
    """Asks `treadle status --brief`, which knows only what gossip has told one node."""
    return any(listed["node_id"] == node.node_id and listed["alive"] for listed in via.membership())


def assert_catching_up_for(seconds, node, via):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        assert not is_alive(node, via) and node.metrics()["catching_up"]
        time.sleep(0.2)


@pytest.mark.parametrize("fault", ["cut", "drop large packets"])
def test_a_node_waits_while_the_last_copies_are_on_a_silent_or_degraded_node(fleet, fault):
    first, second = fleet.start(2)
    treadle.init(first.address)
    refs = saved(60, scheduling_strategy="SPREAD")
    home, _ = fleet.start(2)
    eventually(lambda: repair.all_are_alive(fleet))
    fleet.cut_off(second) if fault == "cut" else fleet.network.drop_large_packets(second.host)
    fleet.members.sort(key=lambda node: node is not home)  # A restarted node joins through the first member.
    first = fleet.restart(first)
    assert_catching_up_for(25, first, home)
    assert fault != "cut" or "only copies are on silent nodes" in repair.status(home)[first.node_id]["why_catching_up"]
    fleet.heal()
    eventually(lambda: is_alive(first, home), within_s=45)
    fleet.restart(second)
    assert_readable(refs)


def test_a_node_waits_for_the_only_copies_on_a_vanished_machine_until_the_job_lets_go_of_them(fleet):
    [home], [holder] = fleet.start(cpus=0), fleet.start()
    treadle.init(home.address)
    refs = saved(3, copies=1)
    fleet.power_off(holder.host)
    [new] = fleet.start()
    eventually(lambda: "only copies are on silent" in repair.status(home)[new.node_id]["why_catching_up"], within_s=45)
    assert_catching_up_for(3, new, home)
    refs.clear()
    eventually(lambda: is_alive(new, home))


def test_a_node_catches_up_although_the_first_address_in_its_list_is_of_a_node_that_is_still_joining(fleet):
    [home], [holder] = fleet.start(cpus=0), fleet.start()
    treadle.init(home.address)
    _refs = saved(3, copies=1)
    host = fleet.network.add_host()
    time.sleep(1)  # The home node hears by gossip that the cluster has replicas.
    fleet.cut_off(holder)
    with socket.create_server((fleet.outside.ip, 0)) as mute, ThreadPoolExecutor() as pool:
        mute.settimeout(30)
        seeds = f"{fleet.outside.ip}:{mute.getsockname()[1]},{home.address}"
        slow = pool.submit(fleet.start_on, host, port=7400, seeds=seeds)
        with mute.accept()[0]:
            quick = fleet.start_on(host, seeds=f"{host.ip}:7400,{home.address}")
            assert_catching_up_for(3, quick, quick)
        slow.result()
    fleet.heal()
    eventually(lambda: is_alive(quick, home), within_s=45)


def test_a_node_joins_through_one_on_its_machine_that_waits_for_the_other_listed_machine(fleet):
    [home], [holder] = fleet.start(cpus=0), fleet.start()
    treadle.init(home.address)
    _refs = saved(3, copies=1)
    host = fleet.network.add_host()
    fleet.cut_off(holder)
    eventually(lambda: not is_alive(holder, home), within_s=45)
    first = fleet.start_on(host, seeds=home.address)
    fleet.cut_off(home)
    eventually(lambda: all(node["state"] != "alive" for node in first.membership()), within_s=45)
    second = fleet.start_on(host, seeds=f"{first.address},{home.address}")
    assert not is_alive(second, first)


def test_a_paused_driver_is_taken_to_need_the_silent_nodes_that_it_was_watching(fleet):
    first, second = fleet.start(2)
    [home] = fleet.start(1)
    fleet.members.sort(key=lambda node: node is not home)
    with repair.holding(fleet, count=30, size=300_000) as holder:
        time.sleep(3)  # A driver tells its node twice a second which nodes it depends on.
        with paused(holder.process):
            fleet.cut_off(second)
            first = fleet.restart(first)
            assert_catching_up_for(22, first, home)
            fleet.heal()
            eventually(lambda: is_alive(first, home), within_s=45)
        fleet.restart(second)
        assert repair.count_lost(holder) == 0


@pytest.mark.parametrize("ending", ["it returns", "its job is stopped"])
def test_a_node_waits_for_a_job_that_is_silent_together_with_its_node_after_another_node_was_killed(fleet, ending):
    second, first = fleet.start(2)
    with repair.holding(fleet, count=30, size=300_000) as holder:
        [home] = fleet.start(1)
        eventually(lambda: repair.all_are_alive(fleet))
        time.sleep(6)  # A node gossips every two seconds about the drivers that depend on other nodes.
        [job] = ask("jobs", "--address", home.address)["jobs"]
        with paused(holder.process):
            second.freeze()
            first = fleet.restart(first)
            assert_catching_up_for(22, first, home)
            assert "cannot be asked" in repair.status(home)[first.node_id]["why_catching_up"]
            if ending == "its job is stopped":
                run("stop", job["job_id"], "--address", home.address)
                eventually(lambda: is_alive(first, home), within_s=45)
                return
            second.thaw()
            eventually(lambda: is_alive(first, home), within_s=45)
        fleet.restart(second)
        assert repair.count_lost(holder) == 0


def test_a_node_that_was_killed_during_its_drain_counts_as_lost(fleet):
    second, first = fleet.start(2)
    with repair.holding(fleet, count=30, size=300_000) as holder:
        [home] = fleet.start(1)
        eventually(lambda: repair.all_are_alive(fleet))
        time.sleep(6)  # A node gossips every two seconds about the drivers that depend on other nodes.
        with paused(holder.process):
            second.freeze()
            os.kill(first.pid, signal.SIGTERM)
            eventually(lambda: any(listed["state"] == "draining" for listed in home.membership()))
            assert_catching_up_for(22, fleet.restart(first), home)


def test_a_machine_that_vanishes_with_a_driver_does_not_hold_back_its_replacement(fleet):
    gone, home, _ = fleet.start(3)
    with repair.holding(fleet, count=30, size=300_000) as holder:
        time.sleep(3)
        with paused(holder.process):
            fleet.power_off(gone.host)
            [new] = fleet.start(1)
            eventually(lambda: is_alive(new, home), within_s=45)


def test_every_listing_waits_for_the_copies_of_a_node_that_was_replaced_at_a_new_address(fleet):
    home, first, second = fleet.start(3)
    treadle.init(home.address)
    refs = saved(60, scheduling_strategy="SPREAD")
    fleet.kill(first)
    [new] = fleet.start(1)

    def is_listed_alive_anywhere():
        by_driver = any(
            node["NodeID"] == new.node_id and (node["Alive"] or node["State"] == "alive") for node in treadle.nodes()
        )
        return by_driver or is_alive(new, home) or is_alive(new, new)

    eventually(is_listed_alive_anywhere, within_s=45)
    assert fleet.total("under_replicated_bytes") == 0
    fleet.kill(second)
    assert_readable(refs)


def test_a_short_pause_of_the_new_node_does_not_end_its_wait(fleet):
    first, second = fleet.start(2)
    treadle.init(address=second.address)
    refs = [treadle.put(value(0, 100 * MIB))]
    treadle.wait(refs, timeout=60, fetch_local=False)
    fleet.network.throttle(first.host, 100)
    first = fleet.restart(first)
    time.sleep(1)
    first.freeze()
    time.sleep(5)
    first.thaw()
    eventually(lambda: repair.status(first)[first.node_id]["alive"], within_s=70)
    fleet.network.unthrottle(first.host)
    fleet.restart(second)
    assert_readable(refs, 100 * MIB)


def test_a_repair_from_a_disk_that_is_stalled_for_long_is_waited_for(fleet):
    disk = fleet.add_disk(400 * MIB)
    [first] = fleet.start(1, resources="first=1")
    [second] = fleet.start(1, dir=disk.path / "node", object_store_memory="1MiB")
    treadle.init(address=second.address)
    refs = saved(2, 8 * MIB, resources={"first": 1})
    disk.stall()
    first = fleet.restart(first)
    assert_catching_up_for(20, first, first)
    disk.resume()
    eventually(lambda: is_alive(first, first))
    fleet.restart(second)
    assert_readable(refs, 8 * MIB)


def test_a_repair_from_a_slow_disk_is_waited_for(fleet):
    disk = fleet.add_disk(400 * MIB)
    [first] = fleet.start(1, resources="first=1")
    [second] = fleet.start(1, dir=disk.path / "node", object_store_memory="1MiB")
    treadle.init(address=second.address)
    refs = saved(1, 100 * MIB, resources={"first": 1})
    disk.slow_reads(0.1)  # A node reads 512 KiB at a time, so the repair takes 20 s.
    first = fleet.restart(first)
    eventually(lambda: not first.metrics()["catching_up"] or first.metrics()["stored_parts"], within_s=80)
    disk.slow_reads(0)
    eventually(lambda: repair.status(first)[first.node_id]["alive"])
    fleet.restart(second)
    assert_readable(refs, 100 * MIB)


def test_a_full_machine_with_many_nodes_does_not_end_the_wait_for_copies_that_fit_elsewhere(fleet):
    b, c = fleet.start(2)
    with pytest.MonkeyPatch.context() as patch:
        for name in ("TREADLE_HOME", "TREADLE_KEY_FILE"):
            patch.setenv(name, fleet.remote_environment()[name])
        treadle.init(address=b.address)
    refs = saved(10, 20 * MIB)
    disk, a = fleet.add_disk(200 * MIB), fleet.network.add_host()
    for index in range(24):
        fleet.start_on(a, dir=disk.path / f"node-{index}", object_store_memory="16MiB")
    eventually(lambda: repair.all_are_alive(fleet))
    disk.fill()
    c = fleet.restart(c)
    eventually(lambda: repair.status(c)[c.node_id]["alive"], within_s=60)
    fleet.restart(b)
    assert_readable(refs, 20 * MIB)


def test_a_node_waits_for_copies_that_no_node_has_room_for_and_says_so(fleet):
    first, second = fleet.start(2)
    with repair.holding(fleet, count=40) as holder:
        fleet.kill(second)
        small = fleet.restart(second, dir=fleet.add_disk(16 * MIB).path / "node", object_store_memory="2MiB")
        assert_catching_up_for(6, small, first)
        assert f"Objects on {first.address} are short of their" in run("status", "--address", first.address)
        assert first.metrics()["under_replicated_bytes"] > 0
        fleet.start(1)
        eventually(lambda: repair.all_are_alive(fleet))
        fleet.restart(first)
        assert repair.count_lost(holder) == 0


def test_a_node_catches_up_while_striped_results_keep_coming(fleet):
    @treadle.remote(resources={"a": 1})
    class Maker:
        def make(self):
            time.sleep(0.01)
            return [bytes(100_000)] * 4

    a, b = sorted(fleet.start(2), key=lambda node: node.node_id)
    for _ in range(7):
        fleet.start_on(a.host, resources="a=1")
    treadle.init(address=a.address)
    make, recent = Maker.remote().make.options(num_returns=4), collections.deque(maxlen=50)

    def work():
        for _ in range(50):
            recent.append(make.remote())
            treadle.wait(recent[-1], timeout=30, fetch_local=False)

    work()
    recent.extend(make.remote() for _ in range(30))
    b = fleet.restart(b)
    eventually(lambda: work() or not b.metrics()["catching_up"], within_s=60)
