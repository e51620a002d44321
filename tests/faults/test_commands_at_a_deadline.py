"""A drain's deadline holds whatever the node's submitted commands do."""

from drills.repair import drain
from faultkit import Fleet
from support import eventually
from support.command import submit


def test_a_node_whose_deadline_has_come_does_not_wait_out_a_commands_grace(tmp_path):
    with Fleet() as fleet:
        _, leaving = fleet.start(2)
        started, late = tmp_path / "started", tmp_path / "late"
        command = f"trap 'sleep 2.7; touch {late}' TERM; touch {started}; sleep 600"
        submit("stubborn", command, f"--address={leaving.address}")
        eventually(started.exists)
        drain(leaving, "--deadline=0")
        eventually(lambda: not leaving.is_running())
        assert not late.exists()
