"""`wait` checks only what is new in a long list, and must answer as if it had checked it all."""

import pickle
import random

import pytest

import treadle
from support import eventually
from support.tasks import echo
from treadle.exceptions import StaleReferenceError

LENGTH = 200


@treadle.remote(resources={"nowhere": 1}, num_returns=LENGTH)
def never():
    pass


@pytest.mark.usefixtures("job")
@pytest.mark.parametrize("seed", range(3))
def test_any_change_to_the_list_is_seen(seed):
    rng = random.Random(seed)
    pending, ready = never.remote(), [treadle.put(n) for n in range(LENGTH)] + [echo.remote(n) for n in range(20)]
    treadle.get(ready)
    everything, is_ready = pending + ready, set(ready)
    refs = rng.sample(everything, LENGTH)
    for _ in range(2000):
        for _ in range(rng.choice([0, 1, 1, 2, 3, 20])):
            at, other = rng.randrange(len(refs)), rng.choice(everything)
            match rng.randrange(6):
                case 0:
                    refs.append(other)
                case 1:
                    refs.insert(at, other)
                case 2:
                    refs[at] = pickle.loads(pickle.dumps(other))  # An equal ref that shares nothing with the first.
                case 3:
                    refs[at], refs[-1] = refs[-1], refs[at]
                case 4:
                    del refs[at]
                case 5:
                    refs.insert(0, other)
        if len(set(refs)) < len(refs):
            with pytest.raises(ValueError, match="twice"):
                treadle.wait(refs, timeout=0)
            refs = list(dict.fromkeys(refs))
        wanted = rng.choice([1, 1, 3])
        done, rest = treadle.wait(refs, num_returns=wanted, timeout=0)
        assert done == [ref for ref in refs if ref in is_ready][:wanted]
        assert rest == [ref for ref in refs if ref not in done]
        refs = rng.choice([rest, refs]) if len(rest) > LENGTH // 2 else rng.sample(everything, LENGTH)


@pytest.mark.usefixtures("job")
@pytest.mark.parametrize("at", [0, LENGTH // 2, -1])
@pytest.mark.parametrize(("item", "error"), [(7, TypeError), (treadle.ObjectRef.nil(), StaleReferenceError)])
def test_a_bad_item_is_refused_wherever_it_is(at, item, error):
    _, rest = treadle.wait([treadle.put(n) for n in range(LENGTH)])
    rest[at] = item
    with pytest.raises(error):
        treadle.wait(rest)


@pytest.mark.usefixtures("job")
def test_a_list_that_was_waited_for_keeps_nothing_alive():
    _, rest = treadle.wait([echo.remote(n) for n in range(LENGTH)])
    name = treadle._native.name_of_ref(rest[-1])
    del rest
    eventually(lambda: treadle._native.own_ref_if_alive(name) is None)


@pytest.mark.usefixtures("job")
def test_the_list_of_an_earlier_session_is_stale(shared_cluster):
    _, rest = treadle.wait([treadle.put(n) for n in range(LENGTH)])
    treadle.shutdown()
    treadle.init(shared_cluster.address)
    with pytest.raises(StaleReferenceError):
        treadle.wait([treadle.put("new"), *rest])
