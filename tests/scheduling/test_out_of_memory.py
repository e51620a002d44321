"""A node whose workers run out of memory kills one task and says so, and `memory=` is scheduled like any resource."""

import hashlib
import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
import pytest

import treadle
from support import command, eventually, metrics
from support.processes import is_gone
from support.signals import Gate, Log
from support.tasks import Keeper
from treadle.exceptions import ActorDiedError, OutOfMemoryError, TaskCancelledError

MIB = 1 << 20
LIMIT = 400 * MIB
enforced = pytest.mark.treadle_only("Ray does not hold workers to a node's `memory`")


def leak() -> None:
    """Grows to well beyond the limit, and then waits to be killed."""
    kept = []
    for _ in range(60):
        kept.append(b"x" * (10 * MIB))
        time.sleep(0.01)
    time.sleep(60)


@treadle.remote
def leaky(runs: Log) -> None:
    runs.add()
    leak()


@treadle.remote
def hold(size: int, gate: Gate) -> int:
    kept = b"x" * size
    gate.hold()
    return len(kept)


@treadle.remote
class Cache:
    def __init__(self, size: int = 0) -> None:
        self.kept = b"x" * size

    def pid(self) -> int:
        return os.getpid()

    def leak(self) -> None:
        leak()


def kills() -> float:
    return metrics.total("treadle_workers_killed_for_memory_total")


@pytest.fixture
def small_node() -> None:
    treadle.init(num_cpus=3, _memory=LIMIT)


@enforced
def test_a_leaking_task_is_killed_once_and_named_while_a_larger_actor_lives(small_node, tmp_path: Path):
    cache, runs = Cache.remote(250 * MIB), Log(tmp_path / "runs")
    pid = treadle.get(cache.pid.remote())
    eventually(lambda: metrics.total("treadle_worker_memory_bytes") > 250 * MIB)
    with pytest.raises(OutOfMemoryError) as raised:
        treadle.get(leaky.remote(runs))
    [node] = treadle.nodes()
    assert re.search(
        rf"leaky\(\) .* used \d+ MiB on the node at {node['Address']}.*400 MiB.*memory=", str(raised.value)
    )
    assert (len(runs.lines()), kills()) == (1, 1)
    assert treadle.get(cache.pid.remote()) == pid


@enforced
def test_tasks_that_fit_only_alone_all_succeed_without_using_up_a_retry(small_node, tmp_path: Path):
    @treadle.remote(max_retries=1, retry_exceptions=True)
    def large(gate: Gate, finishes: Log) -> int:
        kept = b"x" * (250 * MIB)
        gate.hold()
        if finishes.add() == 1:
            raise ValueError("this needs the task's only retry")
        return len(kept)

    gate = Gate(tmp_path / "gate")
    refs = [large.remote(gate, Log(tmp_path / str(index))) for index in range(3)]
    eventually(lambda: kills() >= 2)
    gate.open()
    assert treadle.get(refs) == [250 * MIB] * 3


@enforced
def test_a_leaking_actor_is_killed_and_a_small_task_is_not(small_node, tmp_path: Path):
    gate = Gate(tmp_path / "gate")
    small = hold.options(max_retries=0).remote(MIB, gate)
    gate.wait_for()
    with pytest.raises(ActorDiedError, match="memory ran out"):
        treadle.get(Cache.remote().leak.remote())
    gate.open()
    assert treadle.get(small) == MIB


@enforced
def test_a_task_answers_for_the_processes_that_it_starts(small_node):
    @treadle.remote
    def parent() -> None:
        subprocess.run([sys.executable, "-c", f"import time; kept = b'x' * {LIMIT}; time.sleep(60)"])

    with pytest.raises(OutOfMemoryError):
        treadle.get(parent.remote())


@enforced
def test_stored_objects_and_pages_shared_by_a_fork_are_not_counted(small_node):
    @treadle.remote
    def forks(stored) -> int:
        kept = b"x" * (250 * MIB)
        if os.fork() == 0:
            time.sleep(60)
            os._exit(0)
        total = int(stored.sum())
        time.sleep(1.5)  # The node takes a sample at least once a second.
        return total + len(kept)

    ones = pytest.importorskip("numpy").ones(200 * MIB, "uint8")
    assert treadle.get(forks.remote(treadle.put(ones))) == 450 * MIB
    assert kills() == 0


def test_memory_is_scheduled_like_any_resource(small_node, tmp_path: Path):
    assert treadle.cluster_resources()["memory"] == LIMIT
    cache = Cache.options(memory=100 * MIB).remote()
    treadle.get(cache.pid.remote())
    gate = Gate(tmp_path / "gate")
    refs = [hold.options(memory=200 * MIB).remote(1, gate) for _ in range(2)]
    gate.wait_for()
    eventually(lambda: treadle.available_resources().get("memory") == 100 * MIB)
    assert len(gate.arrivals()) == 1
    gate.open()
    assert treadle.get(refs) == [1, 1]


@enforced
def test_the_commands_and_the_metrics_show_memory_by_job(down, tmp_path: Path):
    treadle.init(address=command.up("--memory=400MiB"))
    gate = Gate(tmp_path / "gate")
    ref = hold.remote(100 * MIB, gate)
    eventually(lambda: [job for job in command.ask("status")["jobs"] if 100 * MIB < job["memory_bytes"] < 150 * MIB])
    [job] = command.ask("jobs")["jobs"]
    assert re.search(rf"MiB of 400.0 MiB.*{job['job_id']}.* 1\d\d\.\d MiB", command.run("status"), re.DOTALL)
    assert metrics.total(f'treadle_job_memory_bytes{{job_id="{job["job_id"]}"}}') > 100 * MIB
    gate.open()
    treadle.get(ref)


@enforced
@pytest.mark.parametrize("prefix", [[], ["setsid", "--fork"]], ids=["child", "orphan"])
def test_a_process_that_another_thread_started_counts_too(cluster, prefix):
    @treadle.remote
    class Converter:
        async def convert(self):
            command = [*prefix, sys.executable, "-c", f"import time; data = b'x' * {2 * LIMIT}; time.sleep(30)"]
            subprocess.run(command, capture_output=True)

    cluster.add_node(num_cpus=1, memory=LIMIT, object_store_memory=100 * MIB)
    cluster.connect()
    with pytest.raises(ActorDiedError, match="memory ran out"):
        treadle.get(Converter.remote().convert.remote())


@enforced
@pytest.mark.parametrize("size", [50_000, 2 * MIB])
def test_a_memory_kill_does_not_lose_what_an_earlier_task_put(cluster, size):
    @treadle.remote
    def publish(keeper):
        treadle.get(keeper.add.remote([treadle.put(bytes(size))]))

    cluster.add_node(num_cpus=1, memory=LIMIT, object_store_memory=100 * MIB)
    cluster.connect()
    keeper = Keeper.options(num_cpus=0).remote()
    treadle.get(keeper.pid.remote())
    treadle.get(publish.remote(keeper))
    with pytest.raises(OutOfMemoryError):
        treadle.get(treadle.remote(leak).remote(), timeout=60)
    assert treadle.get(keeper.call.remote(lambda items: treadle.get(items[-1])), timeout=40) == [bytes(size)]


@enforced
@pytest.mark.parametrize("victim", ["actor", "task with a child"])
def test_any_victim_hands_over_what_was_put_earlier(cluster, victim):
    def publish(keeper):
        treadle.get(keeper.add.remote([treadle.put(bytes(size)) for size in (100, 2 * MIB)]))

    def leak_beside_a_child(keeper):
        child = treadle.remote(resources={"absent": 1})(lambda: None).remote()
        treadle.get(keeper.add.remote([child]))
        leak()

    cluster.add_node(num_cpus=1, memory=LIMIT, object_store_memory=100 * MIB)
    cluster.connect()
    keeper, actor = Keeper.options(num_cpus=0).remote(), Keeper.options(num_cpus=0).remote()
    for step in publish, leak_beside_a_child:
        call = lambda _, step=step: step(keeper)  # noqa: E731
        ref = actor.call.remote(call) if victim == "actor" else treadle.remote(call).remote(None)
        assert treadle.wait([ref], timeout=60)[0]
    with pytest.raises(ActorDiedError if victim == "actor" else OutOfMemoryError, match="was killed"):
        treadle.get(ref)
    read = keeper.call.remote(lambda items: [*map(len, treadle.get(items[0]))])
    assert treadle.get(read, timeout=40) == [100, 2 * MIB]


@enforced
@pytest.mark.parametrize("end", ["memory", "crash", "cancel"])
@pytest.mark.parametrize("kind", ["task", "actor"])
def test_the_end_of_a_worker_does_not_lose_what_an_earlier_task_left_running(cluster, tmp_path: Path, kind, end):
    gate, started = Gate(tmp_path / "gate"), Gate(tmp_path / "started")

    @treadle.remote
    def publish(keeper):
        left = Keeper.remote("state") if kind == "actor" else hold.options(num_cpus=0).remote(1, gate)
        treadle.get(keeper.add.remote([left]))

    def read(items):
        [left] = items[0]
        return treadle.get(left.all.remote() if kind == "actor" else left)

    cluster.add_node(num_cpus=1, memory=LIMIT, object_store_memory=100 * MIB)
    cluster.connect()
    keeper = Keeper.options(num_cpus=0).remote()
    treadle.get(publish.remote(keeper))
    if kind == "task":
        gate.wait_for()
    later = treadle.remote({"memory": leak, "crash": lambda: os._exit(1), "cancel": lambda: started.hold()}[end])
    ref = later.remote()
    if end == "cancel":
        started.wait_for()
        treadle.cancel(ref, force=True)
    assert treadle.wait([ref], timeout=60)[0]
    gate.open()
    assert treadle.get(keeper.call.remote(read), timeout=40) == (["state"] if kind == "actor" else 1)


@pytest.mark.treadle_only("it counts Treadle's own workers")
def test_tasks_that_each_leave_a_child_pending_do_not_each_keep_a_process(cluster):
    cluster.add_node(num_cpus=1, object_store_memory=100 * MIB)
    cluster.connect()
    child = treadle.remote(resources={"absent": 1})(lambda: None)
    parent = treadle.remote(max_retries=0)(lambda: (os.getpid(), child.remote()))
    assert len({pid for pid, _ in treadle.get([parent.remote() for _ in range(200)], timeout=60)}) < 30


@pytest.mark.treadle_only("Ray loses what a killed worker owns")
@pytest.mark.parametrize("recursive", [False, True])
def test_a_forced_cancellation_does_not_lose_what_an_earlier_task_put(cluster, gate, recursive):
    @treadle.remote
    def publish(keeper):
        treadle.get(keeper.add.remote([treadle.put(bytes(size)) for size in (100, 2 * MIB)]))

    cluster.add_node(num_cpus=1, object_store_memory=100 * MIB)
    cluster.connect()
    keeper = Keeper.options(num_cpus=0).remote()
    treadle.get(publish.remote(keeper))
    ref = hold.remote(1, gate)
    gate.wait_for()
    treadle.cancel(ref, force=True, recursive=recursive)
    with pytest.raises(TaskCancelledError):
        treadle.get(ref, timeout=30)
    read = keeper.call.remote(lambda items: [*map(len, treadle.get(items[0]))])
    assert treadle.get(read, timeout=40) == [100, 2 * MIB]


@enforced
def test_an_idle_worker_that_must_stay_answers_for_its_own_memory(cluster, gate):
    @treadle.remote
    def leave_a_leak_behind():
        threading.Thread(target=lambda: (gate.hold(), leak()), daemon=True).start()
        return treadle.put("saved"), treadle.remote(resources={"absent": 1})(lambda: None).remote()

    cluster.add_node(num_cpus=1, memory=LIMIT, object_store_memory=100 * MIB)
    cluster.connect()
    bystander = Keeper.options(num_cpus=0).remote("state")
    assert treadle.get(bystander.all.remote()) == ["state"]
    saved, _pending = treadle.get(leave_a_leak_behind.remote())
    gate.open()
    eventually(lambda: kills() > 0, 60)
    assert treadle.get([bystander.all.remote(), saved, hold.remote(1, gate)], timeout=30) == [["state"], "saved", 1]


def leave_running(keeper, kind: str, gate: Gate) -> int:
    """Passes on an actor or an unfinished task, which needs this worker, and returns the worker's process id."""
    left = Keeper.options(num_cpus=0).remote("state") if kind == "actor" else hold.options(num_cpus=0).remote(1, gate)
    treadle.get(keeper.add.remote([left]))
    return os.getpid()


def read_all_that_was_left(items):
    return treadle.get([left if isinstance(left, treadle.ObjectRef) else left.all.remote() for [left] in items])


def fill_the_node_with_needed_workers(cluster, kind: str, gate: Gate):
    """Returns an actor that holds what the workers have left running, and their process ids. The next task gets one."""
    cluster.add_node(num_cpus=1, memory=2 * LIMIT, object_store_memory=100 * MIB)
    cluster.connect()
    keeper, pids = Keeper.options(num_cpus=0).remote(), []
    while len(set(pids)) == len(pids):
        pids.append(treadle.get(treadle.remote(leave_running).remote(keeper, kind, gate)))
    return keeper, pids


def leak_into(kept: list, runs: Log) -> None:
    runs.add(os.getpid())
    for _ in range(100):
        kept.append(b"x" * (10 * MIB))
        time.sleep(0.01)
    time.sleep(60)


@enforced
@pytest.mark.disruptive
@pytest.mark.parametrize("end", ["memory", "cancel", "cancel alone"])
@pytest.mark.parametrize("kind", ["task", "actor"])
def test_stopping_a_task_spares_what_earlier_tasks_left_running_in_its_worker(cluster, tmp_path: Path, kind, end):
    gate, started, runs = Gate(tmp_path / "gate"), Gate(tmp_path / "started"), Log(tmp_path / "runs")
    keeper, pids = fill_the_node_with_needed_workers(cluster, kind, gate)
    if end == "memory":
        # A retry would wait for the unfinished tasks, which it competed with.
        ref = treadle.remote(max_retries=int(kind == "actor"))(lambda: leak_into([], runs)).remote()
        pid = int(runs.wait_for(1)[0])
    else:
        ref = hold.remote(1, started)
        [pid] = started.wait_for()
        treadle.cancel(ref, force=True, recursive=end == "cancel")
    with pytest.raises(OutOfMemoryError if end == "memory" else TaskCancelledError):
        treadle.get(ref, timeout=60)
    assert pid in pids
    gate.open()
    left = treadle.get(keeper.call.remote(read_all_that_was_left), timeout=60)
    assert left == [["state"] if kind == "actor" else 1] * len(pids)
    treadle.get(keeper.clear.remote())
    eventually(lambda: is_gone(pid), 90)


@enforced
@pytest.mark.disruptive
def test_a_needed_worker_that_keeps_the_memory_of_its_stopped_task_is_killed(cluster, gate, log):
    _keeper, pids = fill_the_node_with_needed_workers(cluster, "task", gate)
    ref = treadle.remote(max_retries=0)(lambda: leak_into(sys.__dict__.setdefault("leaked", []), log)).remote()
    with pytest.raises(OutOfMemoryError):
        treadle.get(ref, timeout=60)
    [pid] = map(int, log.lines())
    assert pid in pids
    eventually(lambda: is_gone(pid))


@pytest.mark.treadle_only("Ray loses what a killed worker owns")
@pytest.mark.parametrize(
    "compute",
    [lambda: hashlib.pbkdf2_hmac("sha512", b"", b"", 10**9), lambda: sum(range(10**15))],
    ids=["without the GIL", "with the GIL"],
)
def test_a_forced_cancellation_stops_native_calls_and_subprocesses_in_a_worker_that_stays(cluster, gate, log, compute):
    @treadle.remote
    def work():
        child = subprocess.Popen(["sh", "-c", "trap '' TERM; echo; exec sleep 600"], stdout=subprocess.PIPE)
        child.stdout.readline()
        log.add(f"{os.getpid()} {child.pid}")
        compute()

    def cpu_time():
        return psutil.Process(worker).threads()[0].user_time

    keeper, pids = fill_the_node_with_needed_workers(cluster, "task", gate)
    ref = work.remote()
    worker, child = map(int, log.wait_for(1)[0].split())
    at_first = cpu_time()
    eventually(lambda: cpu_time() > at_first + 0.1)
    treadle.cancel(ref, force=True)
    with pytest.raises(TaskCancelledError):
        treadle.get(ref, timeout=60)
    eventually(lambda: psutil.Process(worker).status() == psutil.STATUS_SLEEPING and is_gone(child))
    stopped_at = cpu_time()
    time.sleep(0.5)
    assert cpu_time() == stopped_at
    gate.open()
    assert treadle.get(keeper.call.remote(read_all_that_was_left), timeout=60) == [1] * len(pids)


@pytest.mark.treadle_only("Ray loses what a killed worker owns")
def test_a_forced_cancellation_stops_a_daemon_of_a_worker_that_stays(cluster, gate, log):
    @treadle.remote
    def work():
        starter = ["sh", "-c", "sleep 600 >/dev/null & echo $!"]
        log.add(int(subprocess.check_output(starter, start_new_session=True)))
        time.sleep(600)

    keeper, pids = fill_the_node_with_needed_workers(cluster, "task", gate)
    ref = work.remote()
    daemon = int(log.wait_for(1)[0])
    treadle.cancel(ref, force=True)
    eventually(lambda: is_gone(daemon))
    gate.open()
    assert treadle.get(keeper.call.remote(read_all_that_was_left), timeout=60) == [1] * len(pids)


@pytest.mark.treadle_only("Ray loses what a killed worker owns")
@pytest.mark.parametrize("kind", ["task", "actor"])
def test_a_forced_cancellation_spares_what_an_earlier_tasks_thread_has_started_meanwhile(cluster, tmp_path: Path, kind):
    gate, started = Gate(tmp_path / "gate"), Gate(tmp_path / "started")

    @treadle.remote
    def leave_thread(keeper):
        threading.Thread(target=lambda: started.wait_for() and leave_running(keeper, kind, gate)).start()
        return os.getpid()

    cluster.add_node(num_cpus=1, object_store_memory=100 * MIB)
    cluster.connect()
    keeper = Keeper.options(num_cpus=0).remote()
    pid = treadle.get(leave_thread.remote(keeper))
    ref = hold.remote(1, started)
    assert started.wait_for() == [pid]
    eventually(lambda: treadle.get(keeper.call.remote(len)))
    treadle.cancel(ref, force=True)
    with pytest.raises(TaskCancelledError):
        treadle.get(ref, timeout=60)
    gate.open()
    assert treadle.get(keeper.call.remote(read_all_that_was_left), timeout=60) == [["state"] if kind == "actor" else 1]


@pytest.mark.treadle_only("Ray loses what a killed worker owns")
def test_cancelling_a_short_task_by_force_spares_the_children_of_those_before_it(cluster, tmp_path: Path):
    gate, started = Gate(tmp_path / "gate"), Gate(tmp_path / "started")

    @treadle.remote
    def step(action=None):
        return started.hold() if action == "hang" else action and [hold.options(num_cpus=0).remote(1, gate)]

    cluster.add_node(num_cpus=1, object_store_memory=100 * MIB)
    cluster.connect()
    treadle.get([step.remote() for _ in range(500)])
    refs = [step.remote(action) for action in [None] * 50 + ["leave", "hang"]]
    started.wait_for()
    [child] = treadle.get(refs[-2])
    treadle.cancel(refs[-1], force=True)
    assert treadle.wait(refs[-1:], timeout=30)[0]
    gate.open()
    assert treadle.get(child, timeout=40) == 1


@enforced
def test_a_small_task_that_never_ends_does_not_hold_up_the_retry_of_one_of_a_crowd(tmp_path: Path):
    treadle.init(num_cpus=1, _memory=1000 * MIB)
    never, crowd_may_end = Gate(tmp_path / "never"), Gate(tmp_path / "crowd")
    endless = hold.options(num_cpus=0).remote(50 * MIB, never)
    eventually(lambda: metrics.total("treadle_worker_memory_bytes") > 50 * MIB)
    crowd = [hold.options(num_cpus=0).remote(200 * MIB, crowd_may_end) for _ in range(5)]
    eventually(lambda: kills() > 0)
    crowd_may_end.open()
    assert treadle.get(crowd, timeout=30) == [200 * MIB] * 5
    assert not treadle.wait([endless], timeout=0)[0]


@treadle.remote(max_restarts=-1, max_task_retries=-1)
class Hungry:
    def __init__(self, starts: Log, size: int = 0) -> None:
        starts.add()
        self.kept = b"x" * size
        time.sleep(60 if size else 0)

    def eat(self, size: int) -> int:
        kept = b"x" * size
        time.sleep(60 if size > LIMIT else 0)
        return len(kept)


@enforced
def test_a_call_that_fits_nowhere_fails_whatever_its_retries_and_the_calls_behind_it_run(small_node, tmp_path, capfd):
    actor = Hungry.remote(starts := Log(tmp_path / "starts"))
    large, small = actor.eat.remote(LIMIT + 100 * MIB), actor.eat.remote(MIB)
    with pytest.raises(OutOfMemoryError, match=r"Hungry\.eat\(\) was killed .* 4 times in a row"):
        treadle.get(large)
    assert (treadle.get(small), len(starts.lines())) == (MIB, 5)
    assert capfd.readouterr().err.count("Hungry.eat() was killed") == 1


@enforced
def test_a_constructor_that_fits_nowhere_is_not_restarted_for_ever(small_node, tmp_path: Path):
    actor = Hungry.remote(starts := Log(tmp_path / "starts"), LIMIT + 100 * MIB)
    with pytest.raises(ActorDiedError, match="4 times in a row"):
        treadle.get(actor.eat.remote(MIB))
    assert len(starts.lines()) == 4


@enforced
def test_a_programs_own_retries_end_too_unless_the_method_returns_in_between(small_node, tmp_path: Path):
    def eat(size: int) -> int:
        actor = Hungry.options(max_restarts=0, max_task_retries=0).remote(Log(tmp_path / "starts"))
        return treadle.get(actor.eat.remote(size))

    for _ in range(2):
        assert eat(MIB) == MIB
        for _ in range(3):
            with pytest.raises(ActorDiedError, match="memory ran out"):
                eat(LIMIT + 100 * MIB)
    with pytest.raises(OutOfMemoryError):
        eat(LIMIT + 100 * MIB)
    assert eat(MIB) == MIB
