"""`progress` and `timeline` tell the truth while nodes fail."""

import pytest

import treadle
from support import ON_RAY, eventually
from support.tasks import after, echo, on
from treadle.exceptions import ObjectLostError

pytestmark = pytest.mark.treadle_only("Treadle's own functions")

if not ON_RAY:
    from faultkit import Fleet


def timeline_by_node():
    events = treadle.timeline()
    counts = [event["pid"] for event in events if event["ph"] == "X"]
    return {it["args"]["name"]: counts.count(it["pid"]) for it in events if it["name"] == "process_name"}


def states():
    return sorted(node["State"] for node in treadle.nodes())


def test_a_timeline_has_a_node_that_is_catching_up_and_names_those_that_are_silent_or_gone():
    with Fleet() as fleet:
        home, frozen, killed = (fleet.start(resources=f"{name}=1")[0] for name in "abc")
        treadle.init(home.address)
        treadle.get([on(name, echo).remote(1) for name in "abc"])
        frozen.freeze()
        restarted = fleet.restart(killed)
        treadle.get(on("c", echo).remote(1))
        assert timeline_by_node()[f"node {restarted.address}"] == 1
        eventually(lambda: "silent" in states(), 40)
        assert timeline_by_node() == {
            f"node {home.address}": 1,
            f"node {frozen.address} (does not answer)": 0,
            f"node {killed.address} (has gone, with its list of tasks)": 0,
            f"node {restarted.address}": 1,
        }
        treadle.shutdown()


def test_progress_does_not_count_a_ref_that_a_pause_holds_up_as_done(gate, capsys):
    with Fleet() as fleet:
        home, other = fleet.start()[0], fleet.start(resources="b=1")[0]
        treadle.init(home.address)
        maker = on("b", treadle.remote(type("Maker", (), {"make": lambda self: gate.hold()}))).remote()
        refs = [after.remote(gate), maker.make.remote()]
        gate.wait_for(2)
        other.freeze()
        gate.open()
        with pytest.raises(ObjectLostError) as held_up:
            treadle.progress(refs)
        assert not held_up.value.is_final and "100%" not in capsys.readouterr().err
        other.thaw()

        def finishes():
            try:
                treadle.progress(refs)
            except ObjectLostError:
                return False
            return True

        eventually(finishes, 40)
        last = capsys.readouterr().err.split("\r")[-1]
        assert "2/2" in last and "failed" not in last
        treadle.shutdown()
