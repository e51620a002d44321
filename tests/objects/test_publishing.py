"""Results that are published by one job and looked up by others."""

import contextlib
import dataclasses
import os
import signal

import numpy as np
import pytest

import treadle
from support import command, eventually
from support.runs import named_run

pytestmark = pytest.mark.treadle_only("Ray cannot publish results")

LARGE = 100_000


@pytest.fixture
def new_job(shared_cluster):
    """Starts a job in a `with`. Once the test's names are removed, the nodes must store nothing."""

    @contextlib.contextmanager
    def connected():
        with treadle.init(address=shared_cluster.address):
            yield

    yield connected
    with connected():
        for row in published(shared_cluster):
            treadle.unpublish(row["name"])
        eventually(lambda: stored_parts() == 0)


def published(cluster):
    return command.ask("published", "--address", cluster.address)["published"]


def stored_parts():
    return sum(report["stored_parts"] for report in treadle._native.reports())


@treadle.remote(num_returns=8)
def cut(row):
    return [np.full(LARGE // 8, 8 * row + index) for index in range(8)]


@treadle.remote
def firsts(*arrays):
    return [int(array[0]) for array in arrays]


def test_any_job_and_its_tasks_read_what_an_ended_job_published(new_job):
    @dataclasses.dataclass
    class Table:
        rows: list
        weights: np.ndarray

    with new_job():
        rows = [cut.options(copies=1 + row % 2).remote(row) for row in range(4)]
        assert treadle.publish("table", Table([*rows, rows[0]], np.arange(LARGE))) == 1
    with new_job():
        table = treadle.lookup("table")
        assert table.rows[4] is table.rows[0]
        assert (table.weights == np.arange(LARGE)).all()
        assert treadle.get(firsts.remote(*(row[3] for row in table.rows))) == [3, 11, 19, 27, 3]
        in_a_task = treadle.get(treadle.remote(max_calls=1)(lambda: treadle.lookup("table").rows[1]).remote())
        assert in_a_task == table.rows[1]
        assert [array[-1] for array in treadle.get(in_a_task)] == list(range(8, 16))


def test_small_objects_and_refs_inside_objects_are_kept_however_often_they_are_published_again(new_job):
    @treadle.remote
    def nest(depth):
        inner = nest.remote(depth - 1) if depth else treadle.put([treadle.put(b"x" * LARGE), treadle.put("small")])
        return {"inner": inner, "padding": np.zeros(LARGE * depth)}

    @treadle.remote(num_returns="dynamic")
    def dynamic():
        yield from (b"y" * LARGE, 2)

    with new_job():
        many = treadle.remote(num_returns=3001)(lambda: range(3001)).remote()
        captured = treadle.put(b"z" * 5000)
        treadle.publish("0", (nest.remote(1), dynamic.remote(), many, lambda: treadle.get(captured)))
    for generation in range(3):
        with new_job():
            value = nested, items, many, function = treadle.lookup(str(generation))
            innermost = treadle.get(treadle.get(nested)["inner"])["inner"]
            assert treadle.get(treadle.remote(lambda refs: treadle.get(refs)).remote(innermost)) == [
                b"x" * LARGE,
                "small",
            ]
            assert treadle.get(list(treadle.get(items))) == [b"y" * LARGE, 2]
            assert (treadle.get(many), function()) == (list(range(3001)), b"z" * 5000)
            treadle.get(treadle.remote(treadle.publish).remote(str(generation + 1), value))
            treadle.unpublish(str(generation))


def test_a_reader_keeps_its_version_until_it_drops_its_refs(cluster):
    with treadle.init(cluster.add_node().address):
        treadle.publish("name", treadle.put(b"a" * LARGE))
    with treadle.init(cluster.address):
        old = treadle.lookup("name")
        assert [treadle.publish("name", treadle.put(letter * LARGE)) for letter in (b"b", b"c")] == [2, 3]
        # Each version has a root and one object.
        eventually(lambda: stored_parts() == 4)
        assert treadle.get(treadle.lookup("name")) == b"c" * LARGE
        assert (treadle.unpublish("name"), treadle.unpublish("name")) == (True, False)
        with pytest.raises(treadle.exceptions.NotPublishedError):
            treadle.lookup("name")
        eventually(lambda: stored_parts() == 2)
        assert treadle.get(old) == b"a" * LARGE
        del old
        eventually(lambda: stored_parts() == 0)


def test_a_publishers_own_objects_outlast_their_name_and_its_readers(cluster):
    with treadle.init(cluster.add_node().address):
        value = os.urandom(LARGE)
        own = treadle.put(value)
        treadle.publish("name", [own], ttl=600)
        assert len(treadle.lookup("name")) == 1
        treadle.unpublish("name")
        eventually(lambda: stored_parts() == 1)
        assert treadle.get(own) == value


def test_a_persisted_dask_collection_is_computed_on_by_another_job(new_job):
    import dask.array

    from treadle.util.dask import get

    with new_job():
        treadle.publish("array", dask.array.arange(4 * LARGE, chunks=LARGE).persist(scheduler=get))
    with new_job():
        assert treadle.lookup("array").sum().compute(scheduler=get) == sum(range(4 * LARGE))


def test_a_resumed_run_reads_the_version_that_is_current_in_each_life(new_job, shared_cluster, tmp_path):
    script = """
        treadle.publish("name", [treadle.put(bytes([LIFE]) * LARGE)])
        (ref,) = treadle.lookup("name")
        results = [
            treadle.remote(lambda value: value).remote(ref),
            treadle.remote(lambda refs: treadle.get(refs[0])).remote([ref]),
            treadle.remote(lambda: treadle.get(ref)).remote(),
            treadle.remote(lambda: treadle.get(treadle.lookup("name")[0])).remote(),
        ]
        finish(results), settle()
        crash_in(1)
        print([value[0] for value in treadle.get(results)])
    """
    with named_run(shared_cluster.address, tmp_path) as run:
        run.live(script, -signal.SIGKILL)
        assert run.live(script).stdout == "[2, 2, 2, 2]\n"


def test_what_cannot_be_published_is_refused_and_leaves_the_last_version(new_job):
    with new_job():
        treadle.publish("name", None)
        with pytest.raises(ZeroDivisionError):
            treadle.publish("name", [treadle.put([treadle.remote(lambda: 1 / 0).remote()])])
        with pytest.raises(TypeError, match="actor"):
            treadle.publish("name", treadle.remote(type("Service", (), {})).remote())
        for name, ttl in [("", None), ("x" * 2000, None), ("name", 0), ("name", float("nan")), ("name", "1")]:
            with pytest.raises(ValueError, match=r"name|ttl"):
                treadle.publish(name, 1, ttl)
        assert treadle.lookup("name") is None


def test_more_than_a_reader_should_keep_in_memory_is_refused(cluster):
    with treadle.init(cluster.add_node(object_store_memory=1 << 30).address):
        make = treadle.remote(num_returns=2)(lambda: [(treadle.put(0), np.zeros(100 << 20, np.uint8)), None])
        pairs = [make.remote() for _ in range(8)]
        for value in (pairs, [large for large, _ in pairs]):
            with pytest.raises(ValueError, match="768 MiB"):
                treadle.publish("name", value)
        assert treadle.publish("name", [small for _, small in pairs]) == 1


def test_the_command_line_lists_and_removes_names_and_down_says_what_it_destroys(down, monkeypatch):
    monkeypatch.setenv("TREADLE_USER", "ada")
    with treadle.init(command.up()):
        treadle.publish("sales", cut.remote(0), ttl=3600)
        treadle.publish("removed", 1)
        treadle.publish("brief", 1, ttl=0.001)
    command.run("unpublish", "removed")
    assert "nothing is published" in command.refusal("unpublish", "removed")
    eventually(lambda: "brief" not in command.run("published"))
    (row,) = command.ask("published")["published"]
    assert (row["name"], row["user"], row["objects"], row["expires"] - row["published"]) == ("sales", "ada", 8, 3600)
    assert "sales, which ada published, is destroyed" in command.attempt("down").stderr
