"""A node that answers heartbeats but cannot move data is found out, avoided, and used again once it can."""

import time

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.needs import need
from support.signals import Gate
from support.tasks import Keeper

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills import packet_loss
from drills.losses import seeded_bytes
from drills.shuffle import Shuffle
from drills.waiters import PROMISE_S, WAIT_TO_GIVE_UP_S, pinned, timed
from faultkit import Fleet
from support.fleets import connected_fleet
from treadle.exceptions import ObjectLostError


@pytest.mark.parametrize(
    ("loss", "way", "victim"), [("large", "in", "other"), ("random", "both", "other"), ("large", "both", "driver's")]
)
@pytest.mark.parametrize("idempotent", [True, False], ids=["idempotent", "default"])
def test_a_job_goes_round_a_node_that_loses_packets(loss, way, victim, idempotent):
    need(networked=True)
    trial = packet_loss.run_job(loss, way, victim, size=240, idempotent=idempotent)
    assert trial.wall_s <= trial.undisturbed_s + packet_loss.MOST_EXTRA_S + (0 if idempotent else WAIT_TO_GIVE_UP_S)


@pytest.mark.parametrize(("loss", "way"), [("large", "out"), ("random", "both")])
def test_every_waiter_is_told_of_an_only_copy_behind_packet_loss(loss, way):
    with connected_fleet(4, networked=True) as fleet:
        packet_loss.lose_only_copy(loss, way, fleet)


def test_a_reply_that_could_not_be_copied_past_packet_loss_is_kept_until_that_heals(tmp_path):
    with connected_fleet(3, networked=True) as fleet:
        bad = fleet.members[-1]
        actor = pinned(Keeper, bad).remote()
        assert bad.metrics()["under_replicated_bytes"] == 0
        gate = Gate(tmp_path / "gate")
        reply = actor.call.remote(lambda _: gate.hold() or seeded_bytes(MIB, MIB))
        gate.wait_for()
        packet_loss.lose_packets(fleet, bad, "large", "both")
        gate.open()
        with pytest.raises(ObjectLostError) as raised:
            treadle.get(reply, timeout=PROMISE_S)
        assert not raised.value.is_final
        eventually(lambda: bad.metrics()["under_replicated_bytes"], PROMISE_S)
        time.sleep(3)  # So that the owner hears of the result while the node is still in trouble.
        fleet.heal()
        eventually(lambda: not isinstance(timed(lambda: treadle.get(reply))[0], ObjectLostError))
        assert treadle.get(reply) == seeded_bytes(MIB, MIB)
        eventually(lambda: fleet.total("stored_parts") > 1 and not fleet.total("under_replicated_bytes"))


def test_a_driver_on_the_machine_that_loses_packets_finishes_its_job_there():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        *others, bad = fleet.start(4)
        with bad.host.entered(), Shuffle(240, seed=1).running(bad, fleet.remote_environment()) as run:
            run.await_first_task(others[-1])
            packet_loss.lose_packets(fleet, bad, "large", "both")
            run.finish()


def test_an_idle_cluster_names_the_node_too():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        good, *_, bad = fleet.start(4)
        packet_loss.lose_packets(fleet, bad, "large", "out")
        eventually(lambda: packet_loss.states(good)[bad.node_id] == "degraded")


def test_a_slow_link_that_is_kept_full_is_not_taken_for_a_lossy_one():
    with connected_fleet(4, networked=True) as fleet:
        slow, size = fleet.members[-1], 2 * MIB
        refs = [pinned(packet_loss.make, node, copies=1, max_retries=0).remote(size) for node in fleet.members[:-1]]
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        fleet.network.throttle(slow.host, mbit_s=8)
        are_right = treadle.remote(lambda *pieces: all(piece == seeded_bytes(size, size) for piece in pieces))
        assert treadle.get(pinned(are_right, slow).remote(*refs))
        assert fleet.total("links_stalled_total") == 0
