"""A call with over 3,000 returns gives a sequence that makes its refs on demand, and does what a list does."""

import copy
import dataclasses
import gc
import heapq
import operator
import random
import sys
import tracemalloc
import weakref
from concurrent.futures import ThreadPoolExecutor

import pytest

import treadle
from support import eventually
from support.metrics import stored_bytes

pytestmark = [pytest.mark.treadle_only("Ray always gives a list"), pytest.mark.usefixtures("job")]

COUNT = 3001


@treadle.remote(num_returns=COUNT)
def numbers():
    return list(range(COUNT))


def add_in_place(refs):
    gathered = alias = [None]
    gathered += refs
    return alias


def change_while_iterating(refs):
    return [(ref, refs.pop()) for ref in refs]


USES = [
    len,
    bool,
    list,
    tuple,
    set,
    repr,
    copy.copy,
    copy.deepcopy,
    add_in_place,
    change_while_iterating,
    *map(operator.itemgetter, [0, -1, -COUNT, COUNT, -COUNT - 1, True, "0", slice(5, 9), slice(None, None, -7)]),
    *(operator.methodcaller(*call) for call in [["copy"], ["clear"], ["reverse"], ["pop", 3], ["insert", 2, None]]),
    lambda refs: list(reversed(refs)),
    lambda refs: (refs[7] in refs, None in refs, refs.index(refs[9]), refs.count(refs[9]), refs.remove(refs[4])),
    lambda refs: (refs == list(refs), list(refs) == refs, refs != refs[1:], refs == tuple(refs)),
    lambda refs: (operator.iadd(gathered := [None], refs), gathered),
    lambda refs: (operator.iconcat(gathered := [None], refs), gathered),
    lambda refs: (operator.add(refs, [None]), refs + refs, refs * 2, 2 * refs),
    lambda refs: operator.add((None,), refs),
    lambda refs: (operator.setitem(refs, 5, None), operator.delitem(refs, slice(10, 20)), refs.extend(refs)),
    lambda refs: refs.sort(key=treadle.ObjectRef.hex, reverse=True),
    lambda refs: (random.Random(1).shuffle(refs), random.Random(1).sample(refs, 3)),
    lambda refs: (isinstance(refs, list), type(refs[:]), type(refs.copy())),
    lambda refs: (type(refs)(), type(refs)(refs[:2]), dataclasses.asdict(dataclasses.make_dataclass("Row", "a")(refs))),
    lambda refs: operator.add(refs, (None,)),
    lambda refs: (next(rest := iter(refs)), list(copy.copy(rest)), next(rest)),
    hash,
]


def outcome(use, refs):
    try:
        return use(refs), list(refs)
    except (IndexError, TypeError) as error:
        return type(error)


@pytest.mark.parametrize("use", USES, ids=range(len(USES)))
def test_the_sequence_does_what_a_list_of_its_refs_does(use):
    refs = numbers.remote()
    expected = outcome(use, list(refs))
    assert outcome(use, refs) == expected


def test_up_to_3000_returns_are_a_real_list():
    assert type(treadle.remote(num_returns=3000)(lambda: range(3000)).remote()) is list


def test_the_sequence_can_be_got_waited_for_passed_and_returned():
    refs = numbers.remote()
    assert treadle.wait(refs, num_returns=COUNT) == (list(refs), [])
    assert treadle.get(refs) == list(range(COUNT))
    assert treadle.get(treadle.remote(lambda *values: sum(values)).remote(*refs)) == sum(range(COUNT))
    assert treadle.get(treadle.remote(lambda given: treadle.get(given[17])).remote(refs)) == 17
    assert treadle.get(treadle.get(treadle.put({"refs": refs}))["refs"][5]) == 5
    assert treadle.get(treadle.get(treadle.remote(lambda: numbers.remote()).remote())) == list(range(COUNT))


def test_a_transpose_keeps_no_ref_for_each_object():
    numbers.remote()
    tracemalloc.start()
    rows = [numbers.remote() for _ in range(50)]
    blocks = sys.getallocatedblocks()
    assert sum(len(column) for column in zip(*rows, strict=True)) == 50 * COUNT
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < 50 * COUNT and sys.getallocatedblocks() - blocks < COUNT


@pytest.mark.parametrize("seed", range(5))
def test_a_ref_never_changes_whichever_others_are_dropped(seed):
    refs, chance = numbers.remote(), random.Random(seed)

    def keep_some(_):
        kept = {ref: index for index, ref in enumerate(refs) if chance.random() < 0.3}
        return kept | {refs[index]: index for index in chance.sample(range(COUNT), 500)}

    with ThreadPoolExecutor(4) as threads:
        found = list(threads.map(keep_some, range(8)))
    last = [refs[index] for index in range(3)]
    refs = None
    assert treadle.get(last) == [0, 1, 2]
    for kept in found:
        assert treadle.get(list(kept)) == list(kept.values())
        assert all(ref in kept for ref in kept)
    with pytest.raises(TypeError):
        weakref.ref(last[0])


def drop_sequence(rows):
    rows.clear()


def clear_sequence(rows):
    rows[0].clear()


def drop_sequence_in_a_cycle(rows):
    rows[0].append(rows[0])
    rows.clear()
    gc.collect()


@pytest.mark.parametrize("let_go", [drop_sequence, clear_sequence, drop_sequence_in_a_cycle])
def test_each_object_is_freed_with_its_own_last_ref(let_go):
    size = 8 << 10
    eventually(lambda: stored_bytes() == 0)
    rows = [treadle.remote(num_returns=COUNT)(lambda: [nth.to_bytes(size) for nth in range(COUNT)]).remote()]
    kept, again = rows[0][1234], rows[0][1234]
    treadle.wait([kept])
    assert stored_bytes() > COUNT * size
    let_go(rows)
    del again
    eventually(lambda: stored_bytes() < COUNT * size / 10)
    assert treadle.get(kept) == (1234).to_bytes(size)
    del kept
    eventually(lambda: stored_bytes() == 0)


@pytest.mark.parametrize(
    "use",
    [lambda refs: operator.add([None], refs), lambda refs: sum([refs], []), lambda refs: heapq.heappush(refs, None)],  # noqa: RUF017
)
def test_what_needs_a_real_list_raises_and_changes_nothing(use):
    refs = numbers.remote()
    with pytest.raises(TypeError, match="list"):
        use(refs)
    assert treadle.get(refs) == list(range(COUNT))
