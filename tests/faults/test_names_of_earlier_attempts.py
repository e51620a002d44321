"""A stopped process keeps its names until it exits, which must not cost its task a retry or its actor a restart."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import treadle
from drills.repair import drain
from support import eventually
from support.fleets import connected_fleet
from support.signals import Gate
from support.tasks import Keeper
from treadle.util import placement_group


@treadle.remote(resources={"far": 1}, max_restarts=1, max_task_retries=-1)
class Coordinator:
    def __init__(self, named, refused):
        try:
            self.group = placement_group([{"near": 1}], name="taken" if named == "group" else "")
            self.child = Keeper.options(resources={"near": 1}, name="taken" if named == "actor" else None).remote()
        except ValueError:
            refused.touch()
            raise

    def start(self, gate):
        self.child.call.remote(lambda _: gate.hold())

    def node_id(self):
        return treadle.get_runtime_context().get_node_id()


@pytest.mark.parametrize("named", ["group", "actor"])
def test_a_drained_actor_restarts_once_its_earlier_process_has_given_up_its_names(named, tmp_path):
    gate, refused = Gate(tmp_path / "gate"), tmp_path / "refused"
    with connected_fleet(1, cpus=2, resources="near=4") as fleet:
        [old] = fleet.start(resources="far=1")
        coordinator = Coordinator.remote(named, refused)
        treadle.get(coordinator.start.remote(gate))
        gate.wait_for()
        [new] = fleet.start(resources="far=1")
        with ThreadPoolExecutor() as pool:
            drained = pool.submit(drain, old, "--timeout=0")
            eventually(refused.exists)
            gate.open()
            assert drained.result().returncode == 0
        assert treadle.get(coordinator.node_id.remote()) == new.node_id


def test_a_restart_fails_if_another_process_has_taken_the_name(tmp_path):
    with connected_fleet(1, cpus=2, resources="near=4,far=1"):
        name = tmp_path / "name"
        name.write_text("free")

        @treadle.remote(max_restarts=-1, max_task_retries=-1)
        class Maker:
            def __init__(self):
                self.group = placement_group([{"near": 1}], name=name.read_text())

            def ping(self):
                pass

        _group, maker = placement_group([{"near": 1}], name="taken"), Maker.remote()
        treadle.get(maker.ping.remote())
        name.write_text("taken")
        treadle.kill(maker, no_restart=False)
        with pytest.raises(treadle.exceptions.ActorDiedError, match="already exists"):
            treadle.get(maker.ping.remote())


def test_a_drained_task_runs_again_once_its_earlier_process_has_given_up_its_groups_name(tmp_path):
    gate, refused = Gate(tmp_path / "gate"), tmp_path / "refused"

    @treadle.remote(resources={"far": 1}, max_retries=1)
    def train(keeper):
        try:
            placement_group([{"near": 1}], name="taken")
        except ValueError:
            refused.touch()
            raise
        # A result that another process needs keeps this one alive after it has been halted.
        step = treadle.remote(resources={"near": 1})(lambda: gate.hold()).remote()
        treadle.get(keeper.add.remote([step]))
        treadle.get(step)
        return "done"

    with connected_fleet(1, cpus=2, resources="near=4") as fleet, ThreadPoolExecutor() as pool:
        keeper = Keeper.options(resources={"near": 1}, num_cpus=0).remote()
        [old] = fleet.start(resources="far=1")
        result = train.remote(keeper)
        eventually(lambda: treadle.get(keeper.all.remote()))
        fleet.start(resources="far=1")
        drained = pool.submit(drain, old, "--timeout=0")
        eventually(refused.exists)
        gate.open()
        assert treadle.get(result) == "done" and drained.result().returncode == 0


def test_a_task_that_was_given_up_on_runs_again_once_its_woken_attempt_has_given_up_its_names(tmp_path):
    first, never, refused = tmp_path / "first", Gate(tmp_path / "never"), tmp_path / "refused"

    @treadle.remote(resources={"far": 1}, max_retries=1)
    def work():
        try:
            helper = Keeper.options(resources={"near": 1}, name="helper").remote()
        except Exception:
            refused.touch()
            raise
        treadle.get(helper.add.remote(1))
        if not first.exists():
            first.touch()
            never.hold()
        return treadle.get(helper.all.remote())

    with connected_fleet(1, cpus=2, resources="near=4") as fleet:
        [old] = fleet.start(cpus=2, resources="far=2")
        result = work.remote()
        never.wait_for()
        # The answer shows that the node has acknowledged the task.
        treadle.get(treadle.remote(resources={"far": 1})(lambda: None).remote())
        fleet.start(resources="far=1")
        old.freeze()
        eventually(refused.exists, within_s=120)
        old.thaw()

        def outcome():
            with contextlib.suppress(treadle.exceptions.ObjectLostError):
                return treadle.get(result)

        assert eventually(outcome) == [1]
