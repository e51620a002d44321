"""A read of a stream that raises leaves the stream where it was."""

import pandas as pd
import pytest

import treadle
from support.tasks import Boom

pytestmark = [pytest.mark.treadle_only("Ray has no streams"), pytest.mark.usefixtures("job")]


class FailsOnce:
    """Is unpickled as zero, except for the first time."""

    def __init__(self, log):
        self.log = log

    def __reduce__(self):
        return load, (self.log,)


def load(log):
    if log.add() == 1:
        raise Boom("not yet")
    return 0


@treadle.remote
def read_again(values):
    with pytest.raises(Boom):
        next(values)
    return list(values)


def test_a_value_whose_unpickling_raised_is_given_by_the_next_read(log):
    refs = [treadle.put(value) for value in (FailsOnce(log), 1, 2)]
    assert treadle.get(read_again.remote(treadle.stream(refs))) == [0, 1, 2]


def test_a_batch_whose_merging_raised_is_given_by_the_next_read(log):
    from treadle import tables

    refs = [treadle.put(pd.DataFrame({"cell": [value]}, dtype=object)) for value in (FailsOnce(log), 1, 2)]
    assert [list(it["cell"]) for it in treadle.get(read_again.remote(tables.batches(refs)))] == [[0, 1, 2]]


class Raises:
    """Is unpickled as zero, once it has failed this many times."""

    def __init__(self, log, times):
        self.arguments = log, times

    def __reduce__(self):
        return raise_at_first, self.arguments


def raise_at_first(log, times):
    if log.add() <= times:
        raise ValueError("not yet")
    return 0


@treadle.remote
def read_past_errors(values):
    found = []
    while True:
        try:
            found.extend(values)
            return found
        except ValueError:
            continue


def test_a_value_is_kept_however_often_it_raises(log):
    refs = [treadle.put(value) for value in (Raises(log, 20), 1)]
    assert treadle.get(read_past_errors.remote(treadle.stream(refs))) == [0, 1]


def test_a_loop_that_would_pass_over_an_invalid_value_is_told_how_to(log):
    refs = [treadle.put(value) for value in (Raises(log, 5000), 1)]
    with pytest.raises(RuntimeError, match="give the task a list of refs"):
        treadle.get(read_past_errors.remote(treadle.stream(refs)))
