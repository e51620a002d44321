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
    """Is unpickled as zero, except for the first five times."""

    def __init__(self, log, error):
        self.arguments = log, error

    def __reduce__(self):
        return raise_five_times, self.arguments


def raise_five_times(log, error):
    if log.add() <= 5:
        raise error("not yet")
    return 0


@treadle.remote
def read_with_errors(values):
    found = []
    while True:
        try:
            found.append(next(values))
        except StopIteration:
            return found
        except Exception:
            found.append(None)


def test_a_loop_passes_over_each_invalid_value_after_one_error(log):
    refs = [treadle.put(value) for value in (Raises(log, ValueError), Raises(log, ValueError), 1)]
    assert treadle.get(read_with_errors.remote(treadle.stream(refs))) == [None, None, 1]


@pytest.mark.parametrize("error", [ConnectionError, MemoryError, treadle.exceptions.GetTimeoutError])
def test_an_error_that_may_pass_skips_nothing_however_often_it_comes(log, error):
    refs = [treadle.put(value) for value in (Raises(log, error), 1)]
    assert treadle.get(read_with_errors.remote(treadle.stream(refs))) == [None] * 5 + [0, 1]
