"""A class's hook runs again in a reader, and must not advance an iterator that shows its first run already."""

import itertools
import sys

import pytest

import treadle

pytestmark = [pytest.mark.usefixtures("job"), pytest.mark.treadle_only("Ray leaves what the second run does")]
MAKERS = [lambda: iter(range(99)), lambda: iter([*"abcdefgh"])]
if sys.version_info < (3, 14):  # Later releases cannot pickle it.
    MAKERS.append(lambda: itertools.count(5, 2))


@pytest.mark.parametrize("make", MAKERS)
def test_a_hook_advances_an_iterator_once(make):
    in_cell, in_dict = make(), {"ids": make()}

    class Base:
        ids = make()

        def __init_subclass__(cls):
            cls.numbers = cls.draw()

        @classmethod
        def draw(cls):
            return next(cls.ids), next(in_cell), next(in_dict["ids"])

    class Child(Base):
        pass

    found = treadle.get(treadle.remote(lambda kind: (kind.numbers, kind.draw())).remote(Child))
    assert found == (Child.numbers, Child.draw())
