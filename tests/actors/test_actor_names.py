"""Finding actors by name."""

import os
import signal
import threading
import time

import pytest

import treadle
from support import eventually
from support.processes import driver, freeze
from support.tasks import Keeper, on
from treadle.exceptions import ActorAlreadyExistsError, ActorDiedError

pytestmark = pytest.mark.usefixtures("job")


def is_unknown(name):
    try:
        treadle.get_actor(name)
    except ValueError:
        return True
    return False


def test_a_name_is_found_from_any_process_of_the_job():
    keeper = Keeper.options(name="shared").remote()
    add = treadle.remote(lambda: treadle.get(treadle.get_actor("shared").add.remote(None)))
    assert sorted(treadle.get([on(node, add).remote() for node in "abc"])) == [1, 2, 3]
    assert treadle.get(treadle.get_actor("shared").pid.remote()) == treadle.get(keeper.pid.remote())


def test_a_name_given_by_a_worker_is_found_by_the_driver():
    creator = on("b", Keeper).remote()
    treadle.get(creator.call.remote(lambda items: items.append(Keeper.options(name="child").remote(1))))
    assert treadle.get(treadle.get_actor("child").all.remote()) == [1]


@pytest.mark.parametrize("name", ["", "nobody"])
def test_an_unknown_name_is_refused(name):
    assert is_unknown(name)


def test_a_duplicate_name_is_refused_and_the_first_actor_keeps_it():
    first = Keeper.options(name="taken").remote("first")
    with pytest.raises(ActorAlreadyExistsError, match="taken"):
        Keeper.options(name="taken").remote("second")
    assert treadle.get([first.all.remote(), treadle.get_actor("taken").all.remote()]) == [["first"]] * 2


def test_a_name_is_free_straight_after_kill():
    for generation in range(3):
        keeper = Keeper.options(name="reused").remote(generation)
        assert treadle.get(treadle.get_actor("reused").all.remote()) == [generation]
        treadle.kill(keeper)
        assert is_unknown("reused")


def test_a_name_does_not_keep_its_actor_alive():
    treadle.get(Keeper.options(name="fleeting").remote().pid.remote())
    eventually(lambda: is_unknown("fleeting"))


def test_the_error_for_a_duplicate_name_does_not_keep_the_first_actor_alive():
    first = Keeper.options(name="refused").remote()
    with pytest.raises(ActorAlreadyExistsError) as kept:
        Keeper.options(name="refused").remote()
    del first
    eventually(lambda: is_unknown("refused"))
    assert kept.traceback


@pytest.mark.treadle_only("the names are kept apart from the actors' owners")
def test_get_if_exists_does_not_give_an_actor_whose_end_the_driver_has_yet_to_hear_of():
    def is_replaced(name):
        shared = Keeper.options(name=name, get_if_exists=True)
        first = treadle.get(creator.call.remote(lambda _: shared.remote("first")))
        owner, process = treadle.get([creator.pid.remote(), first.pid.remote()])
        freeze(owner)
        os.kill(process, signal.SIGKILL)
        resume = threading.Timer(0.7, os.kill, (owner, signal.SIGCONT))
        resume.start()
        time.sleep(0.4)
        found = shared.remote()
        resume.join()
        return found != first and treadle.get(found.all.remote(), timeout=60) == []

    # On a crowded machine the owner itself may hear of the end too late.
    creator = on("b", Keeper).remote()
    assert any(is_replaced(f"ending{number}") for number in range(8))


def test_racing_get_if_exists_runs_one_constructor(gate, log):
    @treadle.remote
    class Single:
        def __init__(self):
            log.add()

    @treadle.remote(num_cpus=0.5)
    def race():
        gate.hold()
        return Single.options(name="single", get_if_exists=True).remote()

    racers = [race.remote() for _ in range(6)]
    gate.wait_for(6)
    gate.open()
    treadle.get([handle.__ray_ready__.remote() for handle in treadle.get(racers)])
    assert len(log.lines()) == 1


def test_another_job_has_names_of_its_own(shared_cluster):
    keeper = Keeper.options(name="common").remote("ours")
    program = f"""
        from support.tasks import Keeper
        treadle.init(address={shared_cluster.address!r})
        keeper = Keeper.options(name="common").remote("theirs")
        say(*treadle.get(treadle.get_actor("common").all.remote()))
    """
    with driver(program) as other:
        assert other.hear() == "theirs"
    assert treadle.get(keeper.all.remote()) == ["ours"]


def test_handles_that_were_looked_up_work_but_do_not_keep_their_actor_alive():
    keeper, other = Keeper.options(name="weak").remote(), Keeper.remote()
    found = treadle.get_actor("weak")
    treadle.get(other.call.remote(lambda items: items.append(treadle.get_actor("weak"))))
    treadle.get(found.call.remote(lambda items: items.append(treadle.get_runtime_context().current_actor)))
    assert treadle.get(other.call.remote(lambda items: treadle.get(items[0].add.remote(1)))) == 2
    assert treadle.get(keeper.all.remote())[0] == found == keeper
    del keeper
    eventually(lambda: is_unknown("weak"))
    for ref in (found.pid.remote(), other.call.remote(lambda items: treadle.get(items[0].pid.remote()))):
        with pytest.raises(ActorDiedError):
            treadle.get(ref)


def test_the_names_are_listed_by_namespace():
    keepers = [Keeper.options(name="here").remote(), Keeper.options(name="there", namespace="far").remote()]
    treadle.get([keeper.pid.remote() for keeper in keepers])
    assert treadle.get(treadle.remote(lambda: treadle.util.list_named_actors()).remote()) == ["here"]
    assert {"name": "there", "namespace": "far"} in treadle.util.list_named_actors(all_namespaces=True)
