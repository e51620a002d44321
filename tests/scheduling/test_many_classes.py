"""Tasks of different scheduling classes neither strand each other nor stall the node that they are queued on."""

import time

import pytest

import treadle
from support import MIB, eventually

pytestmark = pytest.mark.treadle_only("Treadle's own placement")


@treadle.remote(num_cpus=1)
class Service:
    def ping(self):
        return "pong"


def test_tasks_that_select_a_full_node_do_not_keep_an_actor_waiting_there(cluster):
    cluster.add_node(num_cpus=0, object_store_memory=100 * MIB)
    nodes = {name: cluster.add_node(num_cpus=1, labels={"name": name}, object_store_memory=100 * MIB) for name in "ab"}
    cluster.wait_for_nodes()
    cluster.connect()
    for _ in range(4):
        holders = {name: Service.options(label_selector={"name": name}).remote() for name in nodes}
        treadle.get([holder.ping.remote() for holder in holders.values()])
        newcomer = Service.remote()
        call = newcomer.ping.remote()
        time.sleep(0.5)
        full, freed = "ab" if nodes["a"].address in str(treadle.why(call)) else "ba"
        pinned = [treadle.remote(label_selector={"name": full})(lambda: 0).remote() for _ in range(3)]
        time.sleep(0.5)
        treadle.kill(holders[freed])
        assert treadle.get(call, timeout=30) == "pong"
        treadle.kill(holders[full])
        treadle.kill(newcomer)
        treadle.get(pinned, timeout=30)


@pytest.mark.disruptive
@pytest.mark.parametrize("differ_in", ["memory", "label_selector"])
def test_very_many_classes_do_not_stall_another_job(cluster, gate, tmp_path, differ_in):
    count = 50_000

    @treadle.remote(num_cpus=0)
    def flood():
        listing, load = treadle.remote(lambda: gate.hold()).remote(), treadle.remote(lambda listing, number: number)
        options = {"memory": lambda n: 50_000_000 + n, "label_selector": lambda n: {"shard": f"!s{n}"}}[differ_in]
        refs = [load.options(**{differ_in: options(number)}).remote(listing, number) for number in range(count)]
        gate.open()
        return treadle.get(refs) == [*range(count)]

    for _ in range(2):
        cluster.add_node(num_cpus=2, object_store_memory=100 * MIB)
    cluster.connect()
    services = [Service.options(num_cpus=0).remote() for _ in range(2)]
    treadle.get([service.ping.remote() for service in services])
    done = flood.remote()

    def is_done_while_the_services_answer():
        assert treadle.get([service.ping.remote() for service in services], timeout=5) == ["pong"] * 2
        return treadle.wait([done], timeout=0.1)[0]

    eventually(is_done_while_the_services_answer, within_s=150)
    assert treadle.get(done)
