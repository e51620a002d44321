"""Named runs whose drivers go together with their machines, and whose results must give way."""

import signal

import pytest

from faultkit.fleet import Fleet
from support.runs import named_run

pytestmark = pytest.mark.treadle_only("Ray cannot resume a job")


def test_a_shuffle_is_resumed_elsewhere_after_its_drivers_machine_has_fallen_silent(tmp_path):
    script = """
        cut = marked(num_returns=4)(lambda: ran("cut") or [os.urandom(LARGE)] * 4)
        rows = [cut.remote() for _ in range(20 * LIFE)]
        if LIFE == 1:
            finish([row[0] for row in rows]), settle()
            treadle.available_resources()  # Every node answers this after it has the ledger's last page.
            print(), input()
        gather = marked(lambda *pieces: tuple(piece[:8] for piece in pieces))
        (draws,) = set(treadle.get([gather.remote(*column) for column in zip(*rows)]))
        assert len(set(draws)) == 40
    """
    with Fleet() as fleet:
        first, second, *_ = fleet.start(4)
        with named_run(first.address, tmp_path) as run:
            with run.start(script) as driver:
                driver.stdout.readline()
                first.freeze()
                driver.kill()
            run.address = second.address
            assert (run.take_runs(), run.live(script).ran) == ({"cut": 20}, {"cut": 20})


def test_the_results_of_a_run_with_no_driver_give_way_when_the_disk_is_full(tmp_path):
    script = """
        make = marked(lambda: os.urandom(2 << 20))
        refs = [make.remote() for _ in range(20)]
        print(sum(len(treadle.get(ref)) for ref in refs) >> 20)
        crash_in(1)
    """
    with Fleet(object_store_memory="16MiB", spill_limit="48MiB") as fleet:
        (node,) = fleet.start()
        with named_run(node.address, tmp_path) as run:
            run.live(script, -signal.SIGKILL)
            run.name = "another"
            assert run.live(script).stdout == "40\n"
