"""A worker knows the file and the lines of a function that travelled by value."""

import cProfile
import linecache
import pstats
from types import CodeType

import cloudpickle
import pytest

import treadle

pytestmark = [pytest.mark.treadle_only("Ray has its own copy of cloudpickle"), pytest.mark.usefixtures("job")]

SOURCE = """\
def helper(number):
    return 1 // number


def outer(number):
    return [
        helper(number) for _ in "a"
    ]


class Divider:
    def divide(self, number):
        return outer(number)
"""


@pytest.fixture(autouse=True)
def _cloudpickle_hides_file_names(monkeypatch):
    """Makes any version of cloudpickle behave as 3.1.3 does. Dask keeps that version out of the tests' environment."""
    reducers = cloudpickle.Pickler.dispatch_table.maps[0]
    reduce = reducers[CodeType]
    monkeypatch.setitem(reducers, CodeType, lambda code: reduce(code.replace(co_filename="<dynamic-code>")))


@pytest.fixture(params=["script", "notebook"])
def program(request, tmp_path, monkeypatch):
    """The globals of a program that has run `SOURCE`. A notebook's cell is not a file, and is only in `linecache`."""
    path = tmp_path / "analysis.py"
    if request.param == "script":
        path.write_text(SOURCE)
    else:
        monkeypatch.setitem(linecache.cache, str(path), (0, None, SOURCE.splitlines(keepends=True), str(path)))
    names = {"__name__": "__main__", "path": str(path)}
    exec(compile(SOURCE, path, "exec"), names)
    return names


def test_a_traceback_has_the_file_and_the_line(program):
    outer = treadle.remote(program["outer"])
    nested = treadle.remote(lambda: treadle.get(outer.remote(0)))
    for ref in (outer.remote(0), nested.remote(), treadle.remote(program["Divider"]).remote().divide.remote(0)):
        with pytest.raises(ZeroDivisionError) as caught:
            treadle.get(ref)
        assert f'File "{program["path"]}", line 2, in helper\n    return 1 // number\n' in str(caught.value)
        assert 'helper(number) for _ in "a"' in str(caught.value)


def test_a_profile_has_the_file_of_a_function_that_was_an_argument(program):
    @treadle.remote
    def profile(function):
        with cProfile.Profile() as profiler:
            function(1)
        return list(pstats.Stats(profiler).stats)

    assert (program["path"], 1, "helper") in treadle.get(profile.remote(program["outer"]))
