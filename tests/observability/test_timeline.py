"""`timeline` says what ran where, and when."""

import itertools
import json
import os
import signal
import time

import pytest

import treadle
from support import eventually
from support.tasks import Keeper, echo, fail, on

pytestmark = [pytest.mark.treadle_only("Ray's events have other names"), pytest.mark.usefixtures("job")]


def slices(events):
    return [event for event in events if event["ph"] == "X"]


def titles(events):
    return {event["pid"]: event["args"]["name"] for event in events if event["name"] == "process_name"}


def assert_no_track_overlaps(events):
    in_order = sorted(slices(events), key=lambda event: (event["tid"], event["ts"], event["dur"]))
    for first, second in itertools.pairwise(in_order):
        assert first["tid"] != second["tid"] or first["ts"] + first["dur"] <= second["ts"]


def test_tasks_nested_tasks_and_failures_are_on_their_nodes_at_their_times(shared_cluster, tmp_path):
    markup = '</script>"\\\n'

    @treadle.remote
    def parent():
        time.sleep(0.2)
        return treadle.get(on("c", echo, name=markup).remote(1))

    started = time.time()
    treadle.wait([on("b", parent).remote(), on("a", fail).remote()], num_returns=2)
    treadle.timeline(tmp_path / "trace.json")
    events = json.loads((tmp_path / "trace.json").read_text())
    ran = {event["name"]: event for event in slices(events)}
    places = [titles(events)[ran[name]["pid"]] for name in ("fail", "parent", markup)]
    assert places == [f"node {node.address}" for node in shared_cluster.list_all_nodes()]
    assert {name for name, event in ran.items() if event["cat"] == "failed"} == {"fail"}
    assert ran["parent"]["dur"] >= 200_000
    assert started - 10 < ran["parent"]["ts"] / 1e6 < time.time()


def test_runs_that_end_with_their_worker_are_shown_as_failed_and_calls_that_never_began_are_not(gate):
    def crash(*_):
        gate.hold()
        os._exit(1)

    keeper = Keeper.remote()
    refs = [
        treadle.remote(name="crash", max_retries=0)(crash).remote(),
        keeper.call.remote(crash),
        keeper.pid.remote(),
        keeper.pid.remote(),
    ]
    gate.wait_for(2)
    treadle.wait([treadle.remote(name="overrun", max_retries=0, timeout=1)(lambda: time.sleep(600)).remote()])
    gate.open()
    treadle.wait(refs, num_returns=len(refs))
    events = treadle.timeline()
    failed = [event for event in slices(events) if event["cat"] == "failed"]
    assert sorted(event["name"] for event in failed) == ["Keeper.call", "crash", "overrun"]
    assert all(900_000 <= event["dur"] < 100_000_000 for event in failed)
    assert_no_track_overlaps(events)


@pytest.mark.parametrize("ending", ["kill", "crash"])
def test_all_the_calls_that_an_actor_was_running_at_its_death_are_shown_and_its_queued_calls_are_not(ending, gate):
    @treadle.remote(num_cpus=0, max_concurrency=3, concurrency_groups={"side": 1})
    class Busy:
        def hold(self):
            gate.hold()

        @treadle.method(concurrency_group="side")
        def pid(self):
            return os.getpid()

    actor = Busy.remote()
    calls = [actor.hold.remote() for _ in range(5)]
    gate.wait_for(3)
    pid = treadle.get(actor.pid.remote())
    treadle.kill(actor) if ending == "kill" else os.kill(pid, signal.SIGKILL)
    treadle.wait(calls, num_returns=len(calls))
    eventually(lambda: any(event["cat"] == "failed" for event in slices(treadle.timeline())))
    events = treadle.timeline()
    assert [event["name"] for event in slices(events) if event["cat"] == "failed"] == ["Busy.hold"] * 3
    assert_no_track_overlaps(events)


def test_an_actors_overlapping_calls_get_tracks_of_their_own(gate):
    keeper = Keeper.options(max_concurrency=3).remote()
    calls = [keeper.hold.remote(gate) for _ in range(3)]
    gate.wait_for(3)
    gate.open()
    treadle.get(calls)
    events = treadle.timeline()
    assert len({event["tid"] for event in slices(events) if event["name"] == "Keeper.hold"}) == 3
    assert_no_track_overlaps(events)


def test_a_node_remembers_only_so_much_and_says_what_it_forgot():
    task = on("a", echo)
    treadle.get([task.remote(number) for number in range(10_000)])
    events = treadle.timeline()
    assert len(slices(events)) == 2 * 4096
    assert sum("(1,808 earlier tasks forgotten)" in title for title in titles(events).values()) == 1
    assert_no_track_overlaps(events)


def test_a_job_sees_only_its_own_tasks(shared_cluster):
    treadle.get(echo.remote(1))
    treadle.shutdown()
    treadle.init(address=shared_cluster.address)
    assert slices(treadle.timeline()) == []
