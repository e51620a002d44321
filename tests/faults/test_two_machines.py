"""Two copies means two machines, however many nodes each machine runs, and whichever disks are full or stalled."""

import contextlib
import os
import time

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.needs import need
from support.processes import driver

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Fleet
from treadle.exceptions import OutOfDiskError


@pytest.fixture
def fleet():
    need(networked=True, disk=True)
    with Fleet(networked=True) as fleet:
        try:
            yield fleet
        finally:
            treadle.shutdown()


def value(number, size=100_000):
    return number.to_bytes(4, "big") * (size // 4)


@treadle.remote(resources={"a": 1})
class Maker:
    """An actor's results cannot be computed again."""

    def one(self, number, size=100_000):
        return value(number, size)

    def four(self, number):
        return [value(4 * number + index) for index in range(4)]


def add_nodes(fleet, host, count, **options):
    nodes = [fleet.start_on(host, **options) for _ in range(count)]
    wanted = {node.node_id for node in fleet.answering()}
    for node in (nodes[0], nodes[-1], fleet.answering()[0]):
        eventually(lambda node=node: wanted <= {listed["node_id"] for listed in node.membership()})
    return nodes


def save(refs):
    assert not treadle.wait(refs, num_returns=len(refs), timeout=60, fetch_local=False)[1]


def add_full_machine(fleet, nodes):
    disk, host = fleet.add_disk(200 * MIB), fleet.network.add_host()
    for index in range(nodes):
        add_nodes(fleet, host, 1, dir=disk.path / f"node-{index}", object_store_memory="16MiB")
    disk.fill()


def test_a_result_with_fewer_pieces_than_the_row_has_nodes_is_on_both_machines_when_it_is_saved(fleet):
    # Nodes are ordered by their machines, and a few stripes are spread over the first nodes of the row.
    a, b = sorted(fleet.start(2), key=lambda node: node.node_id)
    add_nodes(fleet, a.host, 7, resources="a=1")
    treadle.init(address=b.address)
    four = Maker.remote().four.options(num_returns=4)
    refs = [ref for number in range(10) for ref in four.remote(number)]
    save(refs)
    fleet.power_off(a.host)
    assert treadle.get(refs, timeout=40) == [value(number) for number in range(40)]


_JOB = """
import os, time

@treadle.remote(max_retries=0)
def make():
    time.sleep(0.02)
    return os.urandom(300_000)

treadle.init(address={address!r})
say("connected")
input()
pending, saved = [make.remote() for _ in range(600)], []
while len(saved) < 100:
    ready, pending = treadle.wait(pending, num_returns=1, fetch_local=False)
    saved += ready
say("working")
input()
saved += treadle.wait(pending, num_returns=len(pending), timeout=0, fetch_local=False)[0]
say(all(len(value) == 300_000 for value in treadle.get(saved, timeout=40)))
"""


def test_a_job_whose_node_set_is_on_one_machine_keeps_its_second_copies_on_another(fleet):
    [b] = fleet.start_machine(1, cpus=0)
    a = add_nodes(fleet, fleet.network.add_host(), 8, object_store_memory="1GiB")[0]
    program = _JOB.format(address=b.address)
    with b.host.entered(), contextlib.ExitStack() as stack:
        jobs = [stack.enter_context(driver(program)) for _ in range(4)]
        assert [job.hear() for job in jobs] == ["connected"] * 4
        for job in jobs:
            job.resume()
        assert [job.hear() for job in jobs] == ["working"] * 4
        fleet.power_off(a.host)
        for job in jobs:
            job.resume()
        assert [job.hear() for job in jobs] == ["True"] * 4


@pytest.mark.disruptive
def test_a_row_of_the_grid_that_lies_on_one_machine_keeps_its_second_copies_on_another(fleet):
    @treadle.remote(num_returns=32, max_retries=0)
    def make():
        time.sleep(0.2)
        return [os.urandom(4_000) for _ in range(32)]

    b = fleet.start_machine(2)[0]
    a = add_nodes(fleet, fleet.network.add_host(), 70, object_store_memory="256MiB")[0]
    treadle.init(address=b.address)
    maps = {pieces[0]: pieces for pieces in (make.remote() for _ in range(1000))}
    saved, _ = treadle.wait(list(maps), num_returns=400, timeout=120, fetch_local=False)
    fleet.power_off(a.host)
    assert len(treadle.get([piece for first in saved for piece in maps[first]], timeout=60)) == 400 * 32


@pytest.mark.disruptive
def test_the_loss_of_a_large_machine_does_not_hide_a_small_one_from_the_repairs(fleet):
    # With over 64 nodes, co-holders are taken on trust.
    on_b, _, on_a = (add_nodes(fleet, fleet.network.add_host(), count) for count in (16, 1, 49))
    with pytest.MonkeyPatch.context() as patch:
        for name in ("TREADLE_HOME", "TREADLE_KEY_FILE"):
            patch.setenv(name, fleet.remote_environment()[name])
        treadle.init(address=on_b[0].address)
    make = treadle.remote(max_retries=0)(lambda number: time.sleep(0.1) or value(number, 150_000))
    refs = [make.remote(number) for number in range(500)]
    save(refs)

    fleet.power_off(on_a[0].host)
    eventually(lambda: fleet.total("under_replicated_bytes") > 0)
    eventually(lambda: fleet.total("under_replicated_bytes") == 0, within_s=40)
    fleet.power_off(on_b[0].host)
    assert treadle.get(refs, timeout=60) == [value(number, 150_000) for number in range(500)]


def test_nodes_that_advertise_different_names_for_one_machine_are_not_taken_for_two_machines(fleet):
    [b] = fleet.start(1)
    [a] = fleet.start_machine(1, resources="a=1")
    # The test network has no names. "10.213.3" is another spelling of 10.213.0.3.
    add_nodes(fleet, a.host, 1, advertise=a.host.ip.replace(".0.", "."))
    treadle.init(address=b.address)
    maker = Maker.remote()
    refs = [maker.one.remote(number) for number in range(40)]
    save(refs)
    fleet.power_off(a.host)
    assert treadle.get(refs, timeout=40) == [value(number) for number in range(40)]


@pytest.mark.parametrize(
    "change",
    [
        "address add 10.99.0.1/32 dev lo\nroute add 192.0.2.0/24 dev eth0 src 10.99.0.1",
        "link set eth0 address 02:11:22:33:44:55",
    ],
    ids=["route", "hardware address"],
)
def test_a_change_of_its_network_does_not_make_two_machines_of_one(fleet, change):
    [b] = fleet.start(1)
    [a] = fleet.start_machine(1, resources="a=1")
    a.host.run("ip -batch -", change)
    add_nodes(fleet, a.host, 1)
    treadle.init(address=b.address)
    maker = Maker.remote()
    refs = [maker.one.remote(number) for number in range(40)]
    save(refs)
    fleet.power_off(a.host)
    assert treadle.get(refs, timeout=40) == [value(number) for number in range(40)]


SMALL = 20_000


def opened_by(signal):
    return treadle.remote(num_cpus=0)(lambda: eventually(signal.exists)).remote()


@treadle.remote(resources={"a": 1}, num_cpus=0)
class Lender:
    """Owns small results, which are in its memory until an heir asks for them."""

    def lend(self, keeper, count, signal):
        """The keeper is given pending refs, so its caller hears that they are ready only with their standby records."""
        gate, make = opened_by(signal), treadle.remote(max_retries=0, num_cpus=0)(lambda n, _: value(n, SMALL))
        refs = [make.remote(number, gate) for number in range(count)]
        treadle.get(keeper.keep.remote(refs))
        signal.touch()
        treadle.get(refs)

    def lend_puts(self, keeper, count):
        treadle.get(keeper.keep.remote([treadle.put(value(n, SMALL // 2)) for n in range(count) for _ in range(2)]))

    def pending_pairs(self, count, signal):
        gate = opened_by(signal)
        pair = treadle.remote(max_retries=0, num_cpus=0, num_returns=2)(lambda n, _: [value(n, SMALL // 2)] * 2)
        return [pair.remote(number, gate) for number in range(count)]


@treadle.remote(resources={"a": 1}, num_cpus=0)
class Keeper:
    def keep(self, refs):
        self.refs = refs

    def give(self):
        return self.refs


def test_small_values_go_to_their_heir_when_no_second_machine_has_room_for_them(fleet):
    disk = fleet.add_disk(200 * MIB)
    [b] = fleet.start(1, dir=disk.path / "node", object_store_memory="1MiB")
    a = fleet.start_machine(2, resources="a=2")[0]
    treadle.init(address=b.address)
    lender, keeper = Lender.remote(), Keeper.remote()
    treadle.get(lender.lend.remote(keeper, 200, fleet.folder / "go"))
    disk.fill()
    refs = treadle.get(keeper.give.remote())
    save(refs)
    fleet.power_off(a.host)
    assert treadle.get(refs, timeout=40) == [value(number, SMALL) for number in range(200)]


@pytest.mark.parametrize("source", ["the results of one task", "a run of puts"])
def test_several_small_values_of_one_record_go_to_their_heir_when_no_second_machine_has_room(fleet, source):
    disk = fleet.add_disk(200 * MIB)
    [b] = fleet.start(1, dir=disk.path / "node", object_store_memory="1MiB", resources="b=1")
    a = fleet.start_machine(2, resources="a=2")[0]
    treadle.init(address=b.address)
    lender, signal = Lender.remote(), fleet.folder / "go"
    expected = [value(number, SMALL // 2) for number in range(120) for _ in range(2)]
    if source == "a run of puts":
        keeper = Keeper.remote()
        treadle.get(lender.lend_puts.remote(keeper, 120))
        disk.fill()
        refs = treadle.get(keeper.give.remote())
    else:
        refs = [ref for pair in treadle.get(lender.pending_pairs.remote(120, signal)) for ref in pair]
        disk.fill()
        signal.touch()
    save(refs)
    del refs[::3], expected[::3]
    fleet.power_off(a.host)
    assert treadle.get(refs, timeout=40) == expected
    on_b = treadle.remote(resources={"b": 1})
    as_inputs, as_borrowed = (
        on_b(lambda *values: list(values) == expected),
        on_b(lambda it: treadle.get(it) == expected),
    )
    assert treadle.get([as_inputs.remote(*refs), as_borrowed.remote(refs)], timeout=40) == [True, True]


def test_an_owner_does_not_give_up_its_small_values_for_copies_that_are_all_on_one_other_machine(fleet):
    disk = fleet.add_disk(200 * MIB)
    [a] = fleet.start(1, dir=disk.path / "node", object_store_memory="1MiB", resources="a=2")
    b = fleet.start_machine(2)[0]
    treadle.init(address=a.address)
    lender, signal = Lender.remote(), fleet.folder / "go"
    pairs = treadle.get(lender.pending_pairs.remote(120, signal))
    disk.fill()
    signal.touch()
    save([ref for pair in pairs for ref in pair])
    fleet.power_off(b.host)
    assert [treadle.get(pair, timeout=40) for pair in pairs] == [
        [value(number, SMALL // 2)] * 2 for number in range(120)
    ]


def test_a_result_is_refused_when_the_other_machine_is_full(fleet):
    disk = fleet.add_disk(200 * MIB)
    [b] = fleet.start(1, dir=disk.path / "node", object_store_memory="16MiB")
    a = fleet.start_machine(2, resources="a=1")[0]
    treadle.init(address=b.address)
    disk.fill()
    maker, saved = Maker.remote(), {}
    for number in range(30):
        ref = maker.one.remote(number, 2 * MIB)
        with contextlib.suppress(OutOfDiskError):
            assert treadle.get(ref, timeout=30) == value(number, 2 * MIB)
            saved[number] = ref
    assert 0 < len(saved) <= 8
    fleet.power_off(a.host)
    assert treadle.get(list(saved.values()), timeout=40) == [value(number, 2 * MIB) for number in saved]


def test_a_result_waits_for_the_other_machine_during_a_short_pause(fleet):
    [b] = fleet.start(1)
    a, _ = fleet.start_machine(2, resources="a=1")
    treadle.init(address=a.address)
    maker = Maker.remote()
    treadle.get(maker.one.remote(0))
    b.freeze()
    ref = maker.one.remote(1)
    assert not treadle.wait([ref], timeout=6, fetch_local=False)[0]
    b.thaw()
    assert treadle.get(ref, timeout=30) == value(1)


def test_copies_that_are_confined_to_one_machine_are_counted_until_the_other_is_back(fleet):
    [b] = fleet.start(1)
    a, _ = fleet.start_machine(2, resources="a=1")
    with a.host.entered():
        treadle.init(address=a.address)
    b.freeze()
    ref = Maker.remote().one.remote(0, MIB)
    save([ref])
    eventually(lambda: MIB <= fleet.total("under_replicated_bytes") < 2 * MIB)
    b.thaw()
    eventually(lambda: fleet.total("under_replicated_bytes") == 0 and b.metrics()["stored_parts"] == 1)


def test_one_full_machine_with_many_nodes_fails_no_task_while_two_others_have_room(fleet):
    [b], _ = fleet.start(1, resources="b=1"), fleet.start(1)
    add_full_machine(fleet, 24)
    treadle.init(address=b.address)
    make = treadle.remote(resources={"b": 1}, max_retries=0)(value)
    for number in range(24):
        assert treadle.get(make.remote(number, 20 * MIB), timeout=30) == value(number, 20 * MIB)


@pytest.mark.parametrize("stalled", [0, 1], ids=["own disk", "other disk"])
def test_a_stalled_disk_makes_results_wait_and_spends_no_retry(fleet, stalled):
    disk = fleet.add_disk(400 * MIB)
    options = [{"resources": "a=1"}, {}]
    options[stalled] |= {"dir": disk.path / "node"}
    a, _ = (fleet.start(1, object_store_memory="16MiB", **its)[0] for its in options)
    treadle.init(address=a.address)
    make = treadle.remote(resources={"a": 1}, max_retries=0)(value)
    treadle.get(make.remote(0))
    disk.stall()
    refs = [make.remote(number, 2 * MIB) for number in range(40)]
    time.sleep(8)
    disk.resume()
    for number, ref in enumerate(refs):
        assert treadle.get(ref, timeout=30) == value(number, 2 * MIB)
