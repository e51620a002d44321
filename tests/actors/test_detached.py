"""Actors and placement groups that outlive their job, on a cluster that has no faults."""

import contextlib
import os
import pickle
import shutil
import signal
import uuid

import psutil
import pytest

import treadle
from support import eventually
from support.command import ask, refusal, run
from treadle.exceptions import ActorDiedError, RayActorError
from treadle.util import get_placement_group, list_named_actors, placement_group, remove_placement_group

pytestmark = pytest.mark.treadle_only("how keepers work, and Treadle's own command line")


@treadle.remote
class Counter:
    def __init__(self, count=0):
        self.count = int(count)

    def add(self):
        self.count += 1
        return self.count

    def read(self):
        return self.count

    def run(self, function):
        return function()

    def items(self, count):
        yield from range(count)


def detached(name="counter", **options):
    return Counter.options(name=name, lifetime="detached", **options)


@pytest.fixture
def new_job(shared_cluster):
    """Returns a function that ends the test's job, and starts another in the test's own namespace."""
    namespace = uuid.uuid4().hex

    def start(**options):
        treadle.shutdown()
        treadle.init(address=shared_cluster.address, patience=60, **{"namespace": namespace} | options)

    start()
    return start


def test_an_actor_outlives_its_job_and_its_name_is_free_once_it_is_killed(new_job):
    first = detached().remote(treadle.put(10))
    pickled = pickle.dumps(first)
    new_job()
    counter = treadle.get_actor("counter")
    assert treadle.get([counter.add.remote() for _ in range(100)]) == list(range(11, 111))
    assert treadle.get(list(counter.items.remote(3))) == [0, 1, 2]
    assert treadle.get(counter.run.remote(lambda: bytes(3 << 20))) == bytes(3 << 20)
    assert first == counter == pickle.loads(pickled) == detached(get_if_exists=True).remote()
    assert treadle.get(counter.run.remote(lambda: treadle.get_runtime_context().current_actor)) == counter
    assert treadle.get(treadle.remote(lambda add: treadle.get(add.remote())).remote(counter.add)) == 111
    assert list_named_actors() == ["counter"]
    for lifetime in ("detached", None):
        with pytest.raises(ValueError, match="already taken"):
            Counter.options(name="counter", lifetime=lifetime).remote()
    treadle.kill(counter)
    with pytest.raises(ValueError, match="Failed to look up"):
        treadle.get_actor("counter")
    with pytest.raises(ActorDiedError):
        treadle.get(counter.add.remote())
    assert treadle.get(detached().remote().add.remote()) == 1
    new_job()
    with pytest.raises(ActorDiedError):
        treadle.get(pickle.loads(pickled).add.remote())
    treadle.kill(treadle.get_actor("counter"))


def test_ordinary_names_stay_in_their_job_and_namespaces_keep_detached_ones_apart(new_job):
    own, shared = Counter.options(name="own").remote(), detached().remote()
    assert treadle.get(own.add.remote()) == 1
    with pytest.raises(ValueError, match="Failed to look up"):
        treadle.get(shared.run.remote(lambda: treadle.get_actor("own")))
    namespace = treadle.get_runtime_context().namespace
    new_job(namespace=None)
    with pytest.raises(ValueError, match="Failed to look up"):
        treadle.get_actor("counter")
    made = treadle.get([treadle.remote(lambda: detached(get_if_exists=True).remote()).remote() for _ in range(6)])
    assert {*made} == {treadle.get_actor("counter")} != {shared}
    assert list_named_actors() == ["counter"]
    treadle.kill(made[0])
    treadle.kill(treadle.get_actor("counter", namespace))


def test_a_restart_has_the_code_and_variables_of_a_job_that_has_gone_and_counts_against_max_restarts(new_job, tmp_path):
    (code := tmp_path / "code").mkdir()
    (code / "shipped.py").write_text("WORD = 'kept'")
    new_job(runtime_env={"working_dir": str(code), "env_vars": {"OF_JOB": "1"}})
    detached(max_restarts=2, max_task_retries=-1, runtime_env={"env_vars": {"OF_ACTOR": "2"}}).remote()
    new_job()
    shutil.rmtree(code)
    counter = treadle.get_actor("counter")

    def look():
        context = treadle.get_runtime_context()
        words = __import__("shipped").WORD + os.environ["OF_JOB"] + os.environ["OF_ACTOR"]
        return words, context.get_actor_id(), context.was_current_actor_reconstructed

    assert treadle.get(counter.run.remote(look)) == ("kept12", counter._actor_id.hex(), False)
    treadle.kill(counter, no_restart=False)
    assert treadle.get(counter.run.remote(look)) == ("kept12", counter._actor_id.hex(), True)
    [row] = eventually(lambda: [row for row in listed() if row["restarts_left"] == 1])
    keeper = max(processes_of(row["job_id"]), key=lambda process: len(process.parents()))
    keeper.send_signal(signal.SIGTERM)
    keeper.wait()
    assert treadle.get(counter.run.remote(look)) == ("kept12", counter._actor_id.hex(), True)
    with pytest.raises(ActorDiedError):
        treadle.get(counter.run.remote(lambda: os._exit(1)))
    assert list_named_actors() == []


def listed():
    return ask("actors", "--namespace", treadle.get_runtime_context().namespace)["actors"]


def processes_of(job):
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            if process.environ().get("TREADLE_RESUME") == job:
                yield process


@pytest.mark.parametrize("restarts", [0, 1])
def test_an_actor_that_fails_or_exits_frees_its_name(new_job, restarts):
    with pytest.raises(ActorDiedError, match="invalid literal"):
        treadle.get(detached(max_restarts=restarts).remote("no number").add.remote())
    with pytest.raises(RayActorError):
        treadle.get(detached(max_restarts=restarts).remote().run.remote(treadle.actor.exit_actor))
    assert eventually(lambda: not listed())


def test_bad_arguments_are_refused_and_take_no_name(new_job):
    with pytest.raises(TypeError):
        detached().remote(1, 2)
    with pytest.raises(ValueError, match="shorter"):
        detached("n" * 2000).remote()
    with pytest.raises(ValueError, match="strategy"):
        placement_group([{"CPU": 1}], "TIGHT", lifetime="detached")
    with pytest.raises(ValueError, match="must be detached too"):
        detached(placement_group=placement_group([{"CPU": 1}])).remote()
    assert listed() == []


def test_a_group_outlives_its_job_and_takes_the_work_of_others(new_job):
    group = placement_group([{"CPU": 1, "b": 60}], name="gang", lifetime="detached")
    detached(placement_group=group, max_restarts=-1).remote()
    new_job()
    found = get_placement_group("gang")
    assert found == group == treadle.get(found.ready())
    assert treadle.available_resources()["b"] == 40
    assert treadle.get(treadle.remote(placement_group=found)(lambda: 7).remote()) == 7
    counter = treadle.get_actor("counter")
    assert treadle.get(counter.add.remote()) == 1
    with pytest.raises(ValueError, match="already exists"):
        placement_group([{"CPU": 1}], name="gang", lifetime="detached")
    remove_placement_group(found)
    eventually(lambda: treadle.available_resources()["b"] == 100 and not listed())
    with pytest.raises(ValueError, match="Failed to look up"):
        get_placement_group("gang")
    with pytest.raises(ActorDiedError):
        treadle.get(counter.add.remote())


def test_the_command_lists_and_ends_them(new_job):
    counters = [detached("a\x1b[2Jb").remote(), detached("\ud800").remote(), detached(None).remote()]
    eventually(lambda: [(row["class"], row["state"]) for row in listed()] == [("Counter", "alive")] * 3)
    assert "a\\x1b[2Jb" in run("actors")
    assert "nothing detached" in refusal("actors", "--end", "nobody")
    for row in listed():
        run("actors", "--end", row["name"] if row["name"].startswith("a") else row["job_id"])
    assert listed() == []
    for counter in counters:
        with pytest.raises(ActorDiedError):
            treadle.get(counter.add.remote())


def test_calls_that_nobody_has_waited_for_run_although_their_job_ends(new_job):
    counter = detached().remote()
    counter.add.remote()
    counter.run.remote(treadle.remote(lambda: int).remote())
    for size in [90_000] * 40 + [3 << 20]:
        counter.run.remote(bytes(size).__len__)
        counter.add.remote()
    new_job()
    counter = treadle.get_actor("counter")
    eventually(lambda: treadle.get(counter.read.remote()) == 42)
    treadle.kill(counter)
