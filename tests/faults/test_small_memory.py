"""No job gets a node killed by the kernel. The nodes run in real control groups of 512 MiB, with the default store."""

import contextlib
import os
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

import treadle
from faultkit import Fleet
from support import MIB, eventually
from support.control_groups import MemoryGroups
from support.needs import need
from support.processes import driver
from treadle.exceptions import OutOfDiskError, OutOfMemoryError

pytestmark = [pytest.mark.treadle_only("starts Treadle's own nodes"), pytest.mark.disruptive]

LIMIT = 512 * MIB
BYSTANDER = b"weft" * 100_000


@treadle.remote
def make(n, size):
    return np.full(size, n, np.uint8)


@treadle.remote
def total(*parts):
    return sum(int(part[-1]) for part in parts)


@treadle.remote(resources={"small": 0.01}, num_cpus=0)
class Maker:
    def make(self):
        return BYSTANDER


@contextlib.contextmanager
def small_nodes(*, cpus=2, with_large_node=False, remote=False, attach_to=-1):
    """Connects to three small nodes. Afterwards they must be alive, with an actor and the results that it made."""
    with (
        MemoryGroups() as groups,
        Fleet(cpus=cpus, object_store_memory=None) as fleet,
        pytest.MonkeyPatch.context() as patch,
    ):
        for _ in range(3):
            with groups.new(LIMIT):
                fleet.start(1, resources="small=1")
        if with_large_node:
            fleet.start(1, resources="large=1", object_store_memory="2GiB")
        for name, value in fleet.remote_environment().items() if remote else ():
            patch.setenv(name, value)
        treadle.init(address=fleet.members[attach_to].address)
        try:
            maker = Maker.remote()
            bystanders = [maker.make.remote() for _ in range(20)]
            treadle.wait(bystanders, num_returns=20, fetch_local=False)
            yield
            assert all(node.is_running() for node in fleet.members)
            assert treadle.get([*bystanders, maker.make.remote()], timeout=30) == [BYSTANDER] * 21
        finally:
            treadle.shutdown()


def saved(ref):
    assert treadle.wait([ref], timeout=60, fetch_local=False)[0]
    return ref


def test_a_map_job_whose_tasks_each_fit_alone_succeeds():
    step = treadle.remote(lambda part: part + 1)
    with small_nodes(cpus=4):
        for _ in range(3):
            results = [total.remote(step.remote(make.remote(n, 50 * MIB))) for n in range(12)]
            assert treadle.get(results, timeout=50) == [*range(1, 13)]


@pytest.mark.parametrize("how", ["arguments", "get"])
def test_a_task_that_reads_more_than_its_node_has_fails(how):
    fetch = treadle.remote(lambda refs: len(treadle.get(refs)))
    with small_nodes():
        parts = [saved(make.remote(n, 50 * MIB)) for n in range(14)]
        with pytest.raises(OutOfMemoryError):
            treadle.get(total.remote(*parts) if how == "arguments" else fetch.remote(parts), timeout=90)


def test_a_flood_of_second_copies_ends_no_actor():
    flood = make.options(resources={"large": 0.1}, num_cpus=0)
    with small_nodes(with_large_node=True):
        makers = [Maker.options(resources={"small": 0.1}).remote() for _ in range(6)]
        treadle.get([maker.make.remote() for maker in makers])
        parts = [flood.remote(1, size * MIB) for size in [10] * 60 + [150] * 4]
        assert treadle.get([total.options(resources={"large": 0.1}).remote(part) for part in parts]) == [1] * len(parts)
        treadle.get([maker.make.remote() for maker in makers])


@pytest.mark.parametrize(("threads", "options"), [(1, {}), (4, {}), (1, {"concurrency_groups": {"other": 2}})])
def test_the_arguments_of_queued_calls_wait_in_their_caller(gate, threads, options):
    @treadle.remote(max_concurrency=threads, **options)
    class Sink:
        def take(self, data, gate=None):
            return gate.hold() if gate else len(data)

    with small_nodes():
        sink = Sink.remote()
        for _ in range(threads):
            sink.take.remote(b"", gate)
        gate.wait_for(threads)
        sizes = [sink.take.remote(b"x" * 90_000) for _ in range(7000)]
        treadle.wait(sizes, timeout=2)
        gate.open()
        assert treadle.get(sizes, timeout=60) == [90_000] * 7000


@pytest.mark.parametrize("by_ref", [False, True])
def test_a_call_to_another_group_passes_the_calls_that_wait_in_their_caller(gate, by_ref):
    @treadle.remote(concurrency_groups={"other": 1})
    class Sink:
        taken = 0

        def take(self, data, gate=None):
            if gate:
                return gate.hold()
            self.taken += 1
            return self.taken, len(data)

        @treadle.method(concurrency_group="other")
        def open(self, gate):
            gate.open()

    with small_nodes():
        sink = Sink.options(resources={"small": 0.01}).remote()
        sink.take.remote(b"", gate)
        gate.wait_for()
        wrap, size, count = (treadle.put, 30_000, 16_000) if by_ref else (bytes, 90_000, 7000)
        sizes = [sink.take.remote(wrap(b"x" * size)) for _ in range(count)]
        treadle.get(sink.take.options(concurrency_group="other").remote(b""), timeout=60)
        treadle.wait(sizes, timeout=2)
        sink.open.remote(gate)
        assert treadle.get(sizes, timeout=60) == [(2 + nth, size) for nth in range(count)]


def test_the_arguments_of_brief_tasks_that_get_stuck_wait_in_their_caller(gate):
    @treadle.remote(num_cpus=0.125)
    def take(data, gate=None):
        return gate.hold() if gate else len(data)

    with small_nodes():
        here = take.options(label_selector={"ray.io/node-id": treadle.get_runtime_context().get_node_id()})
        treadle.get([here.remote(b"") for _ in range(20_000)])
        refs = [here.remote(b"x" * 90_000, gate) for _ in range(7000)]
        treadle.wait(refs, timeout=2)
        gate.open()
        assert treadle.get(refs, timeout=60) == [None] * 7000


def test_the_closures_of_finished_tasks_do_not_fill_a_node():
    def private_bytes():
        memory = psutil.Process(treadle.nodes()[0]["Pid"]).memory_info()
        return memory.rss - memory.shared

    treadle.init(num_cpus=1, object_store_memory=100 * MIB)
    steps = [treadle.remote(lambda data=bytes([step]) * 800_000: data[:50_000]) for step in range(250)]
    results = [step.remote() for step in steps]
    treadle.wait(results, num_returns=len(results))
    eventually(lambda: private_bytes() < 130 * MIB, 40)
    assert treadle.get([step.remote() for step in steps[:3]]) == [bytes([step]) * 50_000 for step in range(3)]


@pytest.mark.parametrize("where", ["message", "attribute"])
def test_an_exception_that_is_larger_than_a_node_is_whole_for_the_readers_that_have_room(where):
    @treadle.remote(resources={"large": 1})
    def fail():
        error = ValueError("x" * LIMIT if where == "message" else "bad row")
        error.row, error.table = 7, bytes(LIMIT if where == "attribute" else 0)
        raise error

    with small_nodes(with_large_node=True, attach_to=0):
        ref = fail.remote()
        with pytest.raises(OutOfMemoryError, match=r"ValueError: (bad row|xxx)"):
            treadle.get(ref, timeout=60)

        @treadle.remote(resources={"large": 1})
        def read(refs):
            error = refs[0].future().exception()
            return error.row, len(error.args[0]), len(error.table)

        assert treadle.get(read.remote([ref]), timeout=60) == ((7, LIMIT, 0) if where == "message" else (7, 7, LIMIT))


@pytest.mark.parametrize("need", ["memory", "inputs"])
def test_a_task_that_is_too_large_for_its_node_moves_to_a_larger_one(need):
    @treadle.remote(scheduling_strategy="SPREAD")
    def work(*parts):
        table = np.ones(1 if parts else 600 * MIB, np.uint8)
        return sum(int(part[-1]) for part in (table, *parts))

    with small_nodes(with_large_node=True):
        parts = [make.options(resources={"large": 0.1}, copies=1).remote(0, 150 * MIB) for _ in range(4)]
        refs = [work.remote(*parts if need == "inputs" else ()) for _ in range(4)]
        assert treadle.get(refs, timeout=100) == [1] * 4


def test_a_result_that_is_too_large_for_the_other_nodes_is_not_sent_to_them():
    with small_nodes(with_large_node=True), pytest.raises(OutOfDiskError):
        treadle.get(make.options(resources={"large": 1}, max_retries=0).remote(1, 700 * MIB), timeout=60)


def test_an_object_that_is_too_large_for_a_node_is_not_fetched_by_it():
    uneven = treadle.remote(resources={"large": 1}, num_returns=100, copies=1)(
        lambda: [np.ones(700 * MIB, np.uint8), *[np.ones(1, np.uint8)] * 99]
    )
    with small_nodes(with_large_node=True, attach_to=0):
        large, small, *_ = uneven.remote()
        on_small_node = total.options(resources={"small": 0.5})
        assert treadle.get(on_small_node.remote(small), timeout=60) == 1
        for ref in (on_small_node.remote(large), large):
            with pytest.raises(OutOfMemoryError):
                treadle.get(ref, timeout=60)


def test_a_remote_drivers_put_that_is_too_large_is_refused():
    with small_nodes(remote=True), pytest.raises(OutOfMemoryError):
        treadle.get(treadle.put(np.ones(700 * MIB, np.uint8)), timeout=60)


def test_a_function_that_has_captured_more_than_a_node_has_is_refused():
    captured = np.ones(600 * MIB, np.uint8)
    with small_nodes(), pytest.raises(OutOfMemoryError, match="captured"):
        treadle.get(treadle.remote(lambda: len(captured)).remote(), timeout=60)


def test_a_remote_drivers_puts_wait_for_room():
    with small_nodes(remote=True):
        parts = [treadle.put(np.full(40 * MIB, n, np.uint8)) for n in range(20)]
        assert [int(treadle.get(part, timeout=60)[-1]) for part in parts] == [*range(20)]


def test_the_kernel_never_has_to_kill_hungry_tasks():
    """In a pod, the kernel would kill the node along with any worker."""
    hungry = treadle.remote(lambda: int(np.ones(LIMIT * 4 // 10, np.uint8)[-1]))
    with MemoryGroups() as groups, Fleet(cpus=4, object_store_memory=None) as fleet:
        with groups.new(LIMIT):
            [node] = fleet.start(1)
        with treadle.init(address=node.address):
            for _ in range(4):
                assert treadle.get([hungry.remote() for _ in range(4)], timeout=90) == [1] * 4
        assert groups.kills_by_kernel() == 0


def test_many_small_results_fit_on_a_small_node():
    count = 150_000

    @treadle.remote(num_returns="streaming")
    def items():
        yield from (n.to_bytes(300) for n in range(count))

    with MemoryGroups() as groups, Fleet(cpus=1, object_store_memory=None) as fleet:
        with groups.new(160 * MIB):
            [node] = fleet.start(1)
        with treadle.init(address=node.address):
            # A driver that holds this much has even small results stored.
            _ballast = [treadle.put(bytes(65_000)) for _ in range(8300)]
            refs = list(items.remote())
            for start in range(0, count, 10_000):
                assert treadle.get(refs[start : start + 10_000]) == [
                    n.to_bytes(300) for n in range(start, start + 10_000)
                ]
            assert node.metrics()["store_spilled_bytes"] > 0
        assert groups.kills_by_kernel() == 0


def test_the_kernel_kills_a_worker_before_its_zygote_and_that_before_the_node():
    def scores():
        return [int(Path(f"/proc/{pid}/oom_score_adj").read_text()) for pid in (os.getpid(), os.getppid())]

    with Fleet() as fleet:
        treadle.init(address=fleet.start(1)[0].address)
        worker, zygote = treadle.get(treadle.remote(scores).remote())
        treadle.shutdown()
    assert worker == 1000
    assert zygote >= 800


def test_a_small_node_relays_a_value_that_is_larger_than_its_memory():
    need(networked=True)
    with MemoryGroups() as groups, Fleet(networked=True, object_store_memory="2GiB") as fleet:
        with groups.new(LIMIT):
            [relay] = fleet.start(1, object_store_memory="100MiB")
        [holder], [reader] = fleet.start(1, resources="holder=1"), fleet.start(1, resources="reader=1")
        with treadle.init(address=relay.address):
            large = saved(make.options(resources={"holder": 1}, copies=1).remote(7, 700 * MIB))
            fleet.network.cut([reader.host], [holder.host])
            assert treadle.get(total.options(resources={"reader": 1}).remote(large), timeout=60) == 7
            assert relay.is_running()
            assert relay.metrics()["relayed_bytes_total"] >= 700 * MIB


MOVING_DRIVER = """
import numpy, treadle

treadle.init(address={address!r})
stored = treadle.remote(resources=dict(large=1), copies=1)(lambda: numpy.ones(700 << 20, numpy.uint8)).remote()
treadle.wait([stored], fetch_local=False)
say("ready")
input()
try:
    {transfer}
except treadle.exceptions.RayError:
    pass
say("ended")
input()
say(treadle.get(treadle.remote(resources=dict(large=1))(lambda: 7).remote()))
"""
TRANSFERS = {"get": "treadle.get(stored)", "put": "treadle.wait([treadle.put(numpy.ones(700 << 20, numpy.uint8))])"}


@pytest.mark.parametrize("transfer", TRANSFERS.values(), ids=TRANSFERS)
def test_a_huge_transfer_does_not_follow_a_driver_that_moves_to_a_small_node(transfer):
    need(networked=True)
    with MemoryGroups() as groups, Fleet(networked=True, object_store_memory="2GiB") as fleet:
        [large], laptop = fleet.start(1, resources="large=1"), fleet.network.add_host()
        with groups.new(LIMIT):
            [small] = fleet.start(1, object_store_memory="100MiB")
        program = MOVING_DRIVER.format(address=large.address, transfer=transfer)
        with laptop.entered(), driver(program, fleet.remote_environment()) as moving:
            assert moving.hear() == "ready"
            fleet.network.throttle(laptop, mbit_s=40)
            moving.resume()
            eventually(lambda: bytes_carried(moving.process.pid) > 5 * MIB, within_s=60)
            fleet.network.cut([laptop], [large.host])
            fleet.network.unthrottle(laptop)
            assert moving.hear() == "ended"
            moving.resume()
            assert moving.hear() == "7"
            time.sleep(5)  # The old transfer would arrive meanwhile.
            assert small.is_running()


def bytes_carried(pid):
    fields = next(line for line in Path(f"/proc/{pid}/net/dev").read_text().splitlines() if "eth0" in line).split()
    return int(fields[1]) + int(fields[9])


HUGE_FUNCTION = """
import os, treadle

treadle.init(address={address!r})
captured = os.urandom(1 << 20) * 700
say(treadle.get(treadle.remote(resources=dict(large=1))(lambda: len(captured) >> 20).remote(), timeout=90))
"""


def test_a_small_node_passes_on_a_function_that_is_larger_than_its_memory():
    with MemoryGroups() as groups, Fleet() as fleet:
        with groups.new(LIMIT):
            [small] = fleet.start(1)
        fleet.start(1, resources="large=1", object_store_memory="2GiB")
        with driver(HUGE_FUNCTION.format(address=small.address), fleet.remote_environment()) as client:
            assert client.hear() == "700"
            assert small.is_running()
