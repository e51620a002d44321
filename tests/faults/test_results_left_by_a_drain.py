"""Finished results reach a silent driver although their node has been drained."""

import pytest

from drills.repair import drain
from faultkit import Fleet
from support import eventually
from support.processes import driver, paused

PROGRAM = """
    import pathlib, time
    @treadle.remote(resources={{"leaving": 1}})
    class Maker:
        def hold(self, folder):
            while not (folder / "go").exists():
                time.sleep(0.05)
        def make(self):
            return bytes(30_000)
        def finish(self, folder):
            (folder / "finished").touch()
    treadle.init({address!r})
    maker, folder = Maker.remote(), pathlib.Path({folder!r})
    treadle.get(maker.make.remote())
    maker.hold.remote(folder)
    # These are far more than the links to a paused driver can hold.
    results = [maker.make.remote() for _ in range(400)]
    maker.finish.remote(folder)
    treadle.get(treadle.remote(resources={{"leaving": 1}}, num_cpus=0)(lambda: None).remote())
    say("sent")
    input()
    say(sum(map(len, treadle.get(results))))
"""


@pytest.mark.parametrize("crashed", [None, 0, 1])
@pytest.mark.parametrize("is_its_own_node", [False, True])
def test_a_paused_driver_gets_the_results_of_a_node_that_was_drained_meanwhile(is_its_own_node, crashed, tmp_path):
    with Fleet() as fleet:
        [staying, _], [leaving] = fleet.start(2), fleet.start(resources="leaving=2")
        address = (leaving if is_its_own_node else staying).address
        with driver(PROGRAM.format(address=address, folder=str(tmp_path))) as job:
            assert job.hear() == "sent"
            with paused(job.process):
                (tmp_path / "go").touch()
                eventually((tmp_path / "finished").exists)
                assert drain(leaving, "--timeout=5").returncode == 0
                if crashed is not None:
                    fleet.kill(fleet.members[crashed])
            job.resume()
            assert job.hear() == str(400 * 30_000)
