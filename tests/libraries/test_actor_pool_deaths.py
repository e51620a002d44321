"""A dead actor gets no more of an `ActorPool`'s items, and no item is dropped in silence."""

import pytest

import treadle
from support.tasks import Keeper
from treadle.exceptions import ActorDiedError
from treadle.util import ActorPool

pytestmark = [pytest.mark.treadle_only("Ray's pool drops the items of its last actor"), pytest.mark.usefixtures("job")]


def echo(actor, value):
    return actor.call.remote(lambda _: value)


def dead_actor():
    treadle.get((actor := Keeper.remote()).pid.remote())
    treadle.kill(actor)
    return actor


def outcomes(pool, count):
    for value in range(count):
        pool.submit(echo, value)
    while pool.has_next():
        try:
            yield pool.get_next()
        except ActorDiedError:
            yield "died"


def test_a_dead_actor_fails_only_one_item():
    assert list(outcomes(ActorPool([Keeper.remote(), dead_actor()]), 6)) == ["died", 1, 2, 3, 4, 5]


def test_each_item_fails_while_no_actor_is_left():
    results = outcomes(pool := ActorPool([dead_actor()]), 4)
    assert [next(results), next(results)] == ["died", "died"]
    pool.push(Keeper.remote())
    assert list(results) == [2, 3]


def test_an_actor_stays_if_its_call_fails_with_anothers_death():
    pool = ActorPool([Keeper.remote()])
    pool.submit(lambda actor, value: actor.add.remote(value), dead_actor().pid.remote())
    assert list(outcomes(pool, 2)) == ["died", 0, 1]
