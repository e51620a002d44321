"""`util.state` lists what a job has on every node, whichever of its processes made it."""

import pytest

import treadle
from support import eventually, living_node_ids
from support.tasks import Keeper, after, echo, fail
from treadle.util import state

pytestmark = [pytest.mark.treadle_only("Ray needs its dashboard for this"), pytest.mark.usefixtures("job")]


def test_nodes_and_jobs_are_listed():
    assert {node.node_id for node in state.list_nodes(filters=[("state", "=", "alive")])} == living_node_ids()
    assert len(state.list_nodes(limit=2)) == 2
    assert treadle.get_runtime_context().get_job_id() in [
        job["job_id"] for job in state.list_jobs(raise_on_missing_output=False)
    ]
    with pytest.raises(ValueError, match="node_ip"):
        state.list_nodes(filters=[("ip", "=", "127.0.0.1")])


def test_running_and_finished_tasks_are_listed(gate):
    def listed():
        return sorted((task.name, task.state) for task in state.list_tasks(raise_on_missing_output=False))

    treadle.wait([echo.remote(1), fail.remote()], num_returns=2)
    held = after.options(resources={"b": 1}).remote(gate)
    gate.wait_for()
    eventually(lambda: listed() == [("after", "RUNNING"), ("echo", "FINISHED"), ("fail", "FAILED")])
    task = eventually(lambda: state.get_task(held.task_id().hex()))
    assert "b" in state.get_node(task.node_id).resources_total
    eventually(lambda: [it.worker_id for it in state.list_workers(raise_on_missing_output=False)] == [task.worker_id])
    gate.open()


def test_actors_are_listed_while_they_live():
    def listed():
        actors = state.list_actors(raise_on_missing_output=False)
        return {actor.actor_id: (actor.class_name, actor.name, actor.state) for actor in actors}

    parent = Keeper.options(resources={"a": 1}).remote()
    child = treadle.get(parent.call.remote(lambda _: Keeper.options(name="child", resources={"c": 1}).remote()))
    expected = {parent._actor_id.hex(): ("Keeper", "", "ALIVE")}
    eventually(lambda: listed() == expected | {child._actor_id.hex(): ("Keeper", "child", "ALIVE")})
    treadle.kill(child)
    eventually(lambda: listed() == expected)
