"""Lost copies are replaced without their owner, a restarted node waits for that, and a drain loses nothing."""

import os
import socket
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.command import alive, ask, run, up
from support.needs import need
from support.ports import free_ports
from support.processes import driver, paused
from support.signals import Gate, Log

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills import repair
from drills.waiters import pinned
from faultkit import Fleet


@pytest.fixture
def fleet():
    with Fleet() as fleet:
        try:
            yield fleet
        finally:
            treadle.shutdown()


def readiness(row):
    try:
        return urllib.request.urlopen(row["metrics_url"].replace("/metrics", "/ready")).status
    except urllib.error.HTTPError as error:
        return error.code


@pytest.mark.parametrize("store", ["512MiB", "4MiB"])
def test_holders_repair_between_kills_while_the_driver_is_paused(fleet, store):
    fleet.start(6, object_store_memory=store)
    assert repair.kill_behind_a_paused_driver(fleet, count=120, size=256 * KIB, kills=4, gap_s=4) == {"lost": 0}


def test_nodes_drain_while_the_driver_is_paused(fleet):
    fleet.start(5)
    assert repair.drain_behind_a_paused_driver(fleet, count=100, size=256 * KIB, drains=3)["lost"] == 0


@pytest.mark.parametrize("has_time", [True, False])
def test_a_drain_keeps_a_paused_drivers_result_until_its_timeout_and_no_longer(fleet, tmp_path, has_time):
    first, second = fleet.start(2)
    gate = Gate(tmp_path / "gate")
    program = f"""
        import os, time
        from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy as On
        @treadle.remote(scheduling_strategy=On({second.node_id!r}, True))
        def work():
            open({str(gate.path)!r}, "a").write("0\\n")
            while not os.path.exists({str(gate.path.with_suffix(".open"))!r}):
                time.sleep(0.01)
            return 42
        treadle.init(address={first.address!r})
        say(treadle.get(work.remote()))
    """
    with driver(program) as waiting, ThreadPoolExecutor() as threads:
        gate.wait_for(1)
        with paused(waiting.process):
            gate.open()
            if has_time:
                drain = threads.submit(repair.drain, second, "--timeout=600", within_s=60)
                # The node gives up on the driver meanwhile.
                assert not wait([drain], timeout=30).done
            else:
                wait([drain := threads.submit(repair.drain, second, "--timeout=15", within_s=30)])
        assert drain.result().returncode == 0 and waiting.hear() == "42"
        assert ("1 result that a driver or worker has not acknowledged" in drain.result().stderr) != has_time
        assert not has_time or len(gate.arrivals()) == 1


def test_a_drain_does_not_wait_for_a_paused_driver_that_already_has_what_a_worker_returned(fleet):
    first, second, _ = fleet.start(3)
    program = f"""
        from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy as On
        treadle.init(address={first.address!r})
        there = treadle.remote(scheduling_strategy=On({second.node_id!r}, False))
        refs = treadle.get(there(lambda: [treadle.put(bytes(size)) for size in (5, 200_000)]).remote())
        treadle.get(there(lambda refs: treadle.get(refs)).remote(refs))
        say("ready")
        input()
        say([len(value) for value in treadle.get(refs)])
    """
    with driver(program) as holder:
        assert holder.hear() == "ready"
        with paused(holder.process):
            assert repair.drain(second, "--timeout=600", within_s=30).returncode == 0
        holder.resume()
        assert holder.hear() == "[5, 200000]"


def test_a_rolling_restart_that_waits_for_status_loses_nothing():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        fleet.start(5)
        assert repair.restart_each(fleet, count=100, size=MIB, mbit_s=100, gap_s=0)["lost"] == 0


def test_a_restarted_node_is_not_ready_until_it_has_the_missing_copies_which_status_counts(monkeypatch):
    need(networked=True)
    with Fleet(networked=True) as fleet, socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(fleet.folder / "notify"))
        first, second = fleet.start(2)
        with repair.holding(fleet, count=20) as holder:
            fleet.kill(second)
            eventually(lambda: first.metrics()["under_replicated_bytes"] >= 20 * MIB)
            assert "short of their second copy" in run("status", "--address", first.address)
            eventually(lambda: sum(listed["alive"] for listed in first.membership()) == 1)

            fleet.network.throttle(second.host, 20)
            monkeypatch.setenv("NOTIFY_SOCKET", systemd.getsockname())
            second = fleet.restart(second)
            row = repair.status(first)[second.node_id]
            assert (row["state"], readiness(row), second.metrics()["catching_up"]) == ("catching up", 503, 1)
            assert [listed["node_id"] for listed in first.membership() if listed["alive"]] == [first.node_id]
            systemd.settimeout(30)
            assert systemd.recv(100).split() == [b"READY=1"] and readiness(row) == 200
            assert repair.status(first)[first.node_id]["usage"]["under_replicated_bytes"] == 0
            fleet.kill(first)
            assert repair.count_lost(holder) == 0


def test_systemd_is_not_told_that_a_node_is_ready_because_it_was_drained_while_catching_up(fleet, monkeypatch):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(fleet.folder / "notify"))
        first, frozen, killed = fleet.start(3)
        with treadle.init(first.address):
            frozen.freeze()
            monkeypatch.setenv("NOTIFY_SOCKET", systemd.getsockname())
            restarted = fleet.restart(killed)
            restarted.drain()
            eventually(lambda: not restarted.is_running(), 60)
        with pytest.raises(BlockingIOError):
            systemd.recv(100, socket.MSG_DONTWAIT)


def test_a_replacement_at_a_new_address_waits_for_the_copies_of_a_machine_that_has_only_just_vanished():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        first, _, third = fleet.start(3)
        with repair.holding(fleet, count=30) as holder:
            fleet.power_off(third.host)
            [replacement] = fleet.start()
            eventually(lambda: readiness(repair.status(replacement)[replacement.node_id]) == 200, within_s=45)
            fleet.power_off(first.host)
            assert repair.count_lost(holder) == 0


def test_a_joiner_waits_for_the_copies_of_a_machine_that_vanished_after_it_had_answered():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        first, second = fleet.start(2)
        with repair.holding(fleet, count=30) as holder:
            [late] = fleet.start()
            eventually(lambda: repair.all_are_alive(fleet))
            late.freeze()
            joiner = fleet.start_on(fleet.network.add_host())
            time.sleep(3)  # The others have answered by now.
            fleet.power_off(second.host)
            late.thaw()
            eventually(lambda: joiner.metrics()["catching_up"] == 0, within_s=45)
            fleet.power_off(first.host)
            assert repair.count_lost(holder) == 0


def test_a_restarted_node_does_not_wait_for_ever_for_a_silent_one(fleet):
    _, frozen, killed = fleet.start(3)
    frozen.freeze()
    restarted = fleet.restart(killed)
    assert repair.status(restarted)[restarted.node_id]["state"] == "catching up"
    eventually(lambda: repair.all_are_alive(fleet), within_s=30)


@pytest.mark.usefixtures("down")
def test_up_returns_only_when_the_copies_of_a_lost_node_are_replaced():
    first = up()
    second = up("--join", first)
    treadle.init(address=first)
    try:
        _held = [treadle.put(os.urandom(MIB)) for _ in range(200)]
        treadle.wait(_held, num_returns=len(_held))
        run("down", "--node", second)
        eventually(lambda: len(alive(first)) == 1)
        up("--join", first)
        rows = [row for row in ask("status", "--address", first)["nodes"] if row["alive"]]
        assert [(row["state"], row["usage"]["stored_parts"]) for row in rows] == [("alive", 200)] * 2
    finally:
        treadle.shutdown()


def test_a_task_spends_no_retry_on_four_drains(fleet, tmp_path):
    treadle.init(address=fleet.start(5)[0].address)
    assert repair.drain_under_a_task(fleet, tmp_path, 8, "--timeout=0") == {"answer": 42, "attempts": 5}


def test_a_task_gets_the_whole_of_a_timeout_that_is_longer_than_the_default(fleet, tmp_path):
    first, second = fleet.start(2)
    treadle.init(address=first.address)
    log = Log(tmp_path / "attempts")
    ref = pinned(repair.slow, second, max_retries=0).remote(log, 35)
    log.wait_for(1)
    done = repair.drain(second, "--timeout=90")
    assert (done.returncode, done.stderr, treadle.get(ref)) == (0, "", 42)
    assert "1 task that cannot be retried" in done.stdout


def test_a_drain_says_which_work_it_ended(fleet, tmp_path):
    first, second = fleet.start(2)
    treadle.init(address=first.address)
    gate = Gate(tmp_path / "gate")
    actor = pinned(treadle.remote(Gate), second).remote(gate.path)
    held = [actor.hold.remote(), pinned(treadle.remote(Gate.hold), second, max_retries=0).remote(gate)]
    gate.wait_for(2)
    done = repair.drain(second, "--timeout=1")
    assert "ended 1 task that cannot be retried, and 1 actor" in done.stderr
    with pytest.raises(treadle.exceptions.NodeDiedError):
        treadle.get(held[1])


def test_the_last_node_keeps_its_copies_until_another_joins(fleet):
    [first] = fleet.start(1)
    with repair.holding(fleet, count=5) as holder, ThreadPoolExecutor() as pool:
        draining = pool.submit(repair.drain, first, "--timeout=0")
        time.sleep(4)
        assert not draining.done()
        fleet.start(1)
        assert draining.result().returncode == 0
        assert repair.count_lost(holder) == 0


def test_drain_fails_if_the_node_dies_before_it_has_finished(fleet):
    [first] = fleet.start(1)
    with repair.holding(fleet, count=5), ThreadPoolExecutor() as pool:
        draining = pool.submit(repair.drain, first)
        eventually(lambda: draining.done() or first.membership()[0]["state"] == "draining")
        fleet.kill(first)
        assert draining.result().returncode == 1


def test_the_readiness_probe_says_what_it_waits_for_but_names_no_node(fleet):
    first, other = fleet.start(2)
    treadle.init(first.address)
    treadle.wait([_ref := treadle.put(os.urandom(MIB))])
    other.freeze()
    fleet.start_on(None, http_port=(port := free_ports(1)))

    def reason():
        with pytest.raises(urllib.error.HTTPError) as refused:
            urllib.request.urlopen(f"http://127.0.0.1:{port}/ready")
        text = refused.value.read().decode()
        assert first.address not in text and other.address not in text
        return text.lower()

    eventually(lambda: "a node" in reason())
    other.thaw()
