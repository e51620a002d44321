"""Detached actors and groups while their keepers' nodes, and the registry's majority, are lost."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.command import ask, attempt
from treadle.util import get_placement_group, list_named_actors, placement_group
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

pytestmark = pytest.mark.treadle_only("Treadle's own nodes")

if not ON_RAY:
    from drills.name_race import voters
    from support.fleets import connected_fleet
    from support.metrics import stored_bytes
    from treadle.exceptions import ActorDiedError, NameLookupError, ObjectLostError, RegistryError


@treadle.remote
class Counter:
    def __init__(self):
        self.count = 0

    def add(self):
        self.count += 1
        return os.getpid(), self.count

    def put(self, size):
        return [treadle.put(bytes(size))]


@pytest.fixture
def patient(monkeypatch):
    """On a busy machine, a new keeper may come later than the first error that is not final."""
    monkeypatch.setenv("TREADLE_PATIENCE", "90")


def create_on(node, name="counter", **options):
    there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
    return Counter.options(name=name, lifetime="detached", scheduling_strategy=there, **options).remote()


def await_listed(fleet, name):
    def find():
        rows = ask("actors", "--address", fleet.answering()[0].address)["actors"]
        return next((row for row in rows if (row["name"], row["state"]) == (name, "alive")), None)

    return eventually(find)


def member(fleet, id_on_it):
    return next(node for node in fleet.members if id_on_it.startswith(node.node_id))


@pytest.mark.usefixtures("patient")
def test_a_handle_follows_its_actor_from_a_killed_node_and_a_drained_one_until_no_restart_is_left():
    with connected_fleet(5) as fleet:
        counter = create_on(fleet.members[4], max_restarts=2, max_task_retries=-1)
        mortal = create_on(fleet.members[4], "mortal")
        assert [await_listed(fleet, name)["restarts_left"] for name in ("counter", "mortal")] == [2, 0]
        voters(fleet, 5)
        fleet.kill(fleet.members[4])
        calls = [counter.add.remote() for _ in range(50)]
        with pytest.raises(ActorDiedError):
            treadle.get(mortal.add.remote())
        with pytest.raises(ValueError, match="Failed to look up"):
            treadle.get_actor("mortal")
        assert [count for _, count in treadle.get(calls)] == list(range(1, 51))
        second = member(fleet, await_listed(fleet, "counter")["node_id"])
        attempt("drain", second.address, "--timeout=0", "--address", second.address)
        assert treadle.get(counter.add.remote())[1] == 1
        assert treadle.get_actor("counter") == counter
        eventually(lambda: await_listed(fleet, "counter")["restarts_left"] == 0)


@pytest.mark.usefixtures("patient")
def test_a_group_is_reserved_again_with_its_actor_when_its_keepers_node_is_drained():
    with connected_fleet(4) as fleet:
        group = placement_group([{"CPU": 1}], name="gang", lifetime="detached")
        options = {"placement_group": group, "max_restarts": -1, "max_task_retries": -1}
        counter = Counter.options(lifetime="detached", **options).remote()
        pid, _ = treadle.get(counter.add.remote())
        node = member(fleet, await_listed(fleet, "gang")["job_id"])
        attempt("drain", node.address, "--timeout=0", "--address", node.address)
        eventually(lambda: treadle.get(counter.add.remote())[0] != pid)
        assert group.wait(60) and get_placement_group("gang") == group


def test_with_no_majority_a_jobs_own_names_work_and_so_does_a_handle_to_an_actor_that_cannot_move():
    with connected_fleet(3) as fleet, ThreadPoolExecutor() as pool:
        fixed = create_on(fleet.members[0], "fixed")
        treadle.get(fixed.add.remote())
        voters(fleet, 3)
        for node in fleet.members[1:]:
            node.freeze(workers=False)  # Otherwise the second could vote the first out.
        fleet.kill(*fleet.members[1:])
        refused = [
            pool.submit(treadle.get_actor, "other", "elsewhere"),
            pool.submit(Counter.options(name="other", lifetime="detached").remote),
        ]
        with pytest.raises(ValueError, match="Failed to look up"):
            treadle.get_actor("own")
        for namespace in (None, "elsewhere"):
            own = Counter.options(name="own", namespace=namespace, get_if_exists=True).remote()
            assert treadle.get_actor("own", namespace) == own and treadle.get(own.add.remote())[1] == 1
        assert [type(each.exception()) for each in refused] == [NameLookupError, RegistryError]
        assert treadle.get(fixed.add.remote())[1] == 2


def test_a_detached_actor_on_an_embedded_node_ends_with_that_node():
    with treadle.init(num_cpus=1):
        Counter.options(name="counter", lifetime="detached", max_restarts=-1).remote()
        assert treadle.get(treadle.get_actor("counter").add.remote())[1] == 1


def test_a_job_that_shares_nothing_asks_nothing_of_a_registry_that_is_known_to_have_no_majority(monkeypatch):
    with connected_fleet(3) as fleet:
        assert list_named_actors(all_namespaces=True) == []
        voters(fleet, 3)
        for node in fleet.members[1:]:
            node.freeze(workers=False)
        fleet.kill(*fleet.members[1:])
        eventually(lambda: sum(node["Alive"] for node in treadle.nodes()) == 1, 60)
        monkeypatch.setattr("treadle._native.registry_read", lambda *_: pytest.fail("this would wait for 20 s"))
        with pytest.raises(NameLookupError):
            treadle.get_actor("own", "old")
        own = Counter.options(name="own", namespace="old").remote()
        with pytest.warns(RuntimeWarning, match="left out"):
            assert list_named_actors(all_namespaces=True) == [{"name": "own", "namespace": "old"}]
        assert treadle.get_actor("own", "old") == own


def test_a_ref_that_an_ended_actor_has_made_is_lost_for_good():
    with connected_fleet(2) as fleet:
        counter = create_on(fleet.members[1])
        [made] = treadle.get(counter.put.remote(3 * MIB))
        await_listed(fleet, "counter")
        eventually(lambda: stored_bytes() >= 6 * MIB)
        treadle.kill(counter)
        eventually(lambda: stored_bytes() < MIB)
        with pytest.raises(ObjectLostError) as loss:
            treadle.get(made)
        assert "not final" not in str(loss.value)
