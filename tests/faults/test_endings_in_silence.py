"""A silence may put off a hook, a kill or a cancellation, but never loses one without a word."""

import os
import signal
import time

import pytest

import treadle
from support import eventually
from support.fleets import connected_fleet
from support.processes import is_gone
from treadle.exceptions import ActorDiedError, TaskCancelledError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

pytestmark = pytest.mark.treadle_only("this is Treadle's handling of silence")


class Helper:
    def call(self, function):
        self.kept = function()
        return self.kept


def on(node, cls=Helper):
    actor = treadle.remote(num_cpus=0, resources={node: 1})(cls).remote()
    treadle.get(actor.call.remote(int))
    return actor


def hooked(name, hook=lambda: None):
    return type(name, (Helper,), {"__ray_shutdown__": lambda _: hook()})


def task_on(node, function, **options):
    return treadle.remote(num_cpus=0, resources={node: 1}, **options)(function).remote


def reported_actors(capsys):
    reports = [line for line in capsys.readouterr().err.splitlines() if "A last call may be lost" in line]
    return {line.split(" Actor ")[1].split()[0] for line in reports}


def test_every_hook_that_a_silence_keeps_from_running_is_reported(tmp_path, monkeypatch, capsys):
    """The cases share one silence, because each takes 15 s."""
    monkeypatch.setenv("TREADLE_JOB_FAILURES", str(tmp_path / "failures"))
    with connected_fleet(1, resources="near=20") as fleet:
        [far] = fleet.start(resources="far=20")
        parent = on("far")
        treadle.wait([parent.call.remote(lambda: on("near", hooked("OfASilentActor")))])
        paused = on("near", hooked("InAPausedProcess"))
        dropped = [
            on("far", hooked("OnASilentNode")),
            treadle.get(task_on("near", lambda: on("far", hooked("OfATask")))()),
            treadle.get(task_on("far", lambda: on("near", hooked("OfASilentTask")))()),
        ]
        _kept, killed = on("far", hooked("Kept")), on("far", hooked("Killed"))
        fleet.members[0].freeze_worker(treadle.get(paused.call.remote(os.getpid)))
        far.freeze()
        treadle.kill(killed)
        del parent, paused, dropped, killed
        treadle.shutdown()
    assert reported_actors(capsys) == {
        "OfASilentActor",
        "InAPausedProcess",
        "OnASilentNode",
        "OfATask",
        "OfASilentTask",
    }
    assert "a last call may be lost" in (tmp_path / "failures").read_text()


def test_only_a_replaced_attempts_actors_owe_no_hook(gate, tmp_path, capsys):
    def work(name, silent):
        if treadle.get_runtime_context().get_node_id() == silent:
            _writer = on("near", hooked(name))
            # The driver has heard of the actor once it has answered a later question of this worker's.
            treadle.get(questions[name])
            (tmp_path / name).touch()
            gate.hold()

    def delegate(name, silent):
        if treadle.get_runtime_context().get_node_id() == silent:
            treadle.get(task_on("far", work)(name, silent))

    def start(function, name, retries):
        place = NodeAffinitySchedulingStrategy(far.node_id, soft=True)
        task = treadle.remote(num_cpus=0, max_retries=retries, scheduling_strategy=place)(function)
        return task.remote(name, far.node_id)

    with connected_fleet(1, resources="near=20") as fleet:
        [far] = fleet.start(resources="far=20")
        questions = {name: treadle.put(name) for name in ["Abandoned", "Replaced", "OfAReplacedParent"]}
        abandoned = start(work, "Abandoned", 0)
        replaced = [start(work, "Replaced", 1), start(delegate, "OfAReplacedParent", 1)]
        eventually(lambda: all((tmp_path / name).exists() for name in questions), 60)
        far.freeze()
        treadle.get(replaced)
        assert abandoned.future().exception()
        treadle.shutdown()
    assert reported_actors(capsys) == {"Abandoned"}


def test_a_worker_stays_until_its_kill_its_cancellation_and_the_end_of_its_actor_have_arrived(gate, tmp_path):
    def stop(server, tasks):
        _own = on("far", hooked("Writer", (tmp_path / "hook").touch))
        gate.hold()
        treadle.kill(server)
        treadle.cancel(tasks[0])

    with connected_fleet(1, networked=True, resources="near=20") as fleet:
        [far] = fleet.start(resources="far=20")
        manager = on("far")
        start = manager.call.remote(lambda: (on("far"), task_on("far", lambda: time.sleep(1000))()))
        server, endless = treadle.get(start)
        stopping = task_on("near", stop, max_calls=1)(server, [endless])
        gate.wait_for()
        fleet.cut_off(far)
        gate.open()
        # By now the links have been closed, with all that was on its way.
        eventually(lambda: sum(node["Alive"] for node in treadle.nodes()) == 1, 60)
        time.sleep(5)
        fleet.heal()
        eventually(lambda: isinstance(endless.future().exception(60), TaskCancelledError), 60)
        eventually(lambda: isinstance(server.call.remote(int).future().exception(), ActorDiedError), 60)
        eventually((tmp_path / "hook").exists, 60)
        treadle.get(stopping)


def test_another_node_passes_on_the_kill_and_the_cancellation_of_a_worker_that_is_drained(gate):
    def stop(server, tasks):
        gate.hold()
        treadle.kill(server)
        treadle.cancel(tasks[0])

    with connected_fleet(1, networked=True) as fleet:
        [far], [leaving] = fleet.start(resources="far=20"), fleet.start(resources="leaving=1")
        manager = on("far")
        start = manager.call.remote(lambda: (on("far"), task_on("far", lambda: time.sleep(1000))()))
        server, endless = treadle.get(start)
        stopping = task_on("leaving", stop, max_retries=0)(server, [endless])
        gate.wait_for()
        fleet.cut_off(far)
        gate.open()
        treadle.get(stopping)
        leaving.drain()
        fleet.heal()
        eventually(lambda: isinstance(server.call.remote(int).future().exception(), ActorDiedError), 60)
        eventually(lambda: isinstance(endless.future().exception(60), TaskCancelledError), 60)


@pytest.mark.parametrize("ending", ["crash", "drain"])
def test_a_worker_that_is_cut_off_from_its_driver_too_loses_no_kill_and_no_cancellation(gate, log, ending):
    def stop(server, tasks):
        gate.hold()
        treadle.kill(server)
        treadle.cancel(tasks[0])
        log.add("stopped")

    with connected_fleet(1, networked=True, resources="home=20") as fleet:
        [leaving] = fleet.start(resources="leaving=1")
        server, endless = on("home"), task_on("home", lambda: time.sleep(1000))()
        task_on("leaving", stop, max_retries=0)(server, [endless])
        [worker] = gate.wait_for()
        fleet.cut_off(leaving)
        # By now the links have been closed, so the network keeps nothing that is sent.
        eventually(lambda: sum(node["Alive"] for node in treadle.nodes()) == 1, 60)
        gate.open()
        log.wait_for(1)
        time.sleep(1)
        os.kill(worker, signal.SIGKILL) if ending == "crash" else os.kill(leaving.pid, signal.SIGTERM)
        eventually(lambda: is_gone(worker), 60)
        time.sleep(3)
        fleet.heal()
        eventually(lambda: isinstance(server.call.remote(int).future().exception(), ActorDiedError), 60)
        eventually(lambda: isinstance(endless.future().exception(60), TaskCancelledError), 60)
