"""An object's two copies are in two zones, so a whole zone can be lost."""

import pytest

import treadle
from support import KIB, ON_RAY, eventually
from support.command import run

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Fleet

PIECES = 12


def value(number):
    return bytes([number]) * (200 * KIB)


@treadle.remote(num_cpus=0, scheduling_strategy="SPREAD")
class Maker:
    def make(self, number):
        return value(number)


@treadle.remote(num_returns=PIECES, max_retries=0, scheduling_strategy="SPREAD")
def scatter():
    return list(map(value, range(PIECES)))


@pytest.mark.parametrize("before", ["nothing", "a drain", "a repair"])
def test_nothing_saved_is_lost_with_a_zone(before):
    with Fleet() as fleet:
        home, leaving = fleet.start(2, zone="a")
        doomed = fleet.start(4, zone="b")
        fleet.start(zone="c")
        with treadle.init(home.address):
            eventually(lambda: len(treadle.nodes()) == 7)
            makers = [Maker.remote() for _ in range(7)]
            rows = [[maker.make.remote(number) for number in range(PIECES)] for maker in makers]
            rows += [[treadle.put(value(number)) for number in range(PIECES)]]
            rows += [scatter.remote() for _ in range(20)]
            for row in rows:
                treadle.wait(row, num_returns=PIECES, fetch_local=False)
            if before == "a drain":
                leaving.drain()
            elif before == "a repair":
                successor = fleet.restart(leaving, "none")
                eventually(lambda: not successor.metrics()["catching_up"])
            fleet.kill(*doomed)
            assert all(treadle.get(row) == list(map(value, range(PIECES))) for row in rows)


def test_a_result_is_saved_in_another_zone_however_many_of_that_zones_nodes_are_full():
    with Fleet() as fleet:
        [roomy] = fleet.start(zone="b", cpus=0)
        fleet.start(10, zone="b", cpus=0, object_store_memory="1MiB", spill_limit="1MiB")
        doomed = fleet.start(3, zone="a")
        eventually(lambda: all(len(node.membership()) == 14 for node in doomed))
        with treadle.init(roomy.address):
            make = treadle.remote(max_retries=0, scheduling_strategy="SPREAD")(lambda it, times: value(it) * times)
            treadle.get([make.remote(0, 0) for _ in range(30)])
            refs = [make.remote(number, 10) for number in range(6)]
            treadle.wait(refs, num_returns=6, fetch_local=False)
            fleet.kill(*doomed)
            assert treadle.get(refs) == [value(number) * 10 for number in range(6)]


def test_status_shows_each_zone():
    with Fleet() as fleet:
        [first], [second] = fleet.start(zone="us-east-1a"), fleet.start()
        zones = {row["address"]: row["zone"] for row in second.membership()}
        assert zones == {first.address: "us-east-1a", second.address: None}
        lines = map(str.split, run("status", f"--address={second.address}").splitlines())
        assert ["us-east-1a", "1", "of", "1", first.address] in lines
