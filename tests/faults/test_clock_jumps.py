"""No timer, lease or connection depends on the time of day."""

import os
import time

import pytest

from support import ON_RAY
from support.processes import driver

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from check.clock import Clock
from faultkit import Fleet

CENTURY_S = 100 * 365 * 86400
# Every periodic timer has fired within this time, including the one that renews a lease.
TIMERS_S = 2.5
PROGRAM = """
    import pathlib
    from support.signals import Gate
    from support.tasks import Keeper, after

    treadle.init(address={address!r})
    gate, there = Gate(pathlib.Path({gate!r})), {{"resources": {{"wrong": 1}}, "num_cpus": 0}}
    actor = Keeper.options(max_restarts=1, **there).remote()
    treadle.get(actor.add.remote("state"))
    large = treadle.put(bytes(300_000))
    task = after.options(timeout=600, **there).remote(gate, large)
    say("waiting")
    say(len(treadle.get(task, timeout=600)), *treadle.get(actor.all.remote()))
"""


@pytest.mark.parametrize("whose", ["node", "driver"])
def test_nothing_times_out_or_is_refused_when_a_clock_jumps_by_decades(whose, gate, tmp_path, monkeypatch):
    clock = Clock(tmp_path / "clock")
    with Fleet() as fleet:
        [home] = fleet.start()
        with monkeypatch.context() as patch:
            patch.setattr(os, "environ", os.environ | (clock.environment if whose == "node" else {}))
            [node] = fleet.start(resources="wrong=2")
        environment = fleet.remote_environment() | (clock.environment if whose == "driver" else {})
        program = PROGRAM.format(address=node.address, gate=str(gate.path))
        with driver(program, environment) as job:
            assert job.hear() == "waiting"
            gate.wait_for()
            for error_s in (CENTURY_S, -int(time.time())):
                clock.set_wrong_by(error_s)
                time.sleep(TIMERS_S)
                with driver(f"treadle.init(address={node.address!r}); say('connected')", environment) as another:
                    assert another.hear() == "connected"
            gate.open()
            assert job.hear() == "300000 state"
        assert [each["alive"] for each in home.membership()] == [True, True]
