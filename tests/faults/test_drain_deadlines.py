"""A drain with a deadline leaves in time, and says what it left. The simulator checks the times."""

import os
import subprocess
import time

import pytest

import treadle
from drills.repair import count_lost, drain, holding
from drills.waiters import pinned
from faultkit import Fleet
from support import MIB
from support.command import COMMAND, attempt
from support.fleets import connected_fleet
from support.tasks import Keeper
from support.tools import running

pytestmark = pytest.mark.treadle_only("Treadle's own command")


def test_nodes_that_drain_together_lose_nothing_and_a_wrong_name_holds_none_back():
    with Fleet() as fleet:
        staying, *leaving = fleet.start(4)
        with holding(fleet, 20, copies=1) as holder:
            names = [node.node_id for node in leaving]
            done = attempt("drain", *names, "typo", "--deadline=90", f"--address={staying.address}")
            assert done.stdout.count("has left") == 3 and done.returncode == 1 and "no node typo" in done.stderr
            assert count_lost(holder) == 0


def test_after_sigterm_a_node_leaves_by_its_deadline_and_logs_what_nobody_took():
    with connected_fleet(1) as fleet:
        [staying] = fleet.members
        options = [
            "--cpus=1",
            f"--join={staying.address}",
            f"--key-file={fleet.key_file}",
            f"--dir={fleet.folder}/node",
        ]
        options += ["--resources=spot=1", "--drain-deadline=1"]
        with running(COMMAND, "node", *options, stderr=subprocess.PIPE, text=True) as node:
            only_copy = treadle.remote(resources={"spot": 1}, copies=1)(lambda: os.urandom(MIB)).remote()
            treadle.wait([only_copy], fetch_local=False)
            staying.freeze()
            node.terminate()
            assert "MiB of only copies" in node.communicate(timeout=60)[1]
            staying.thaw()


def test_a_worker_that_a_deadline_cuts_short_still_hands_over_what_is_saved():
    with connected_fleet(2) as fleet:
        staying, leaving = fleet.members
        endless = pinned(treadle.remote(num_cpus=0)(lambda: time.sleep(600)), staying)
        reader, owner = pinned(Keeper, staying).remote(), pinned(Keeper, leaving).remote()
        # Neither ref is returned, so no caller has a standby record.
        treadle.get(
            owner.call.remote(lambda _: treadle.get(reader.add.remote([treadle.put("kept"), endless.remote()])))
        )
        done = drain(leaving, "--timeout=0", "--deadline=16")
        assert done.returncode == 1 and "the unfinished tasks and the actors of 1 worker went with it" in done.stderr
        [[saved, unfinished]] = treadle.get(reader.all.remote())
        assert treadle.get(saved) == "kept"
        with pytest.raises(treadle.exceptions.OwnerDiedError):
            treadle.get(unfinished)
