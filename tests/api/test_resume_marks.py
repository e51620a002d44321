"""How a user marks the tasks that a named run may adopt, and what the driver says of the rest."""

import re
import signal

import pytest

import treadle
from support.runs import named_run

pytestmark = pytest.mark.treadle_only("Ray cannot resume a job")
KILLED = -signal.SIGKILL

STEPS = """
    INIT
    @treadle.remote
    def load(name):
        return ran(name) or bytes(LARGE)

    @treadle.remote
    def clean(data):
        return ran("clean") or time.sleep(0.2) or data

    refs = [clean.remote(load.remote("load")) for _ in range(3)] + [load.options(resume=False).remote("declined")]
    treadle.get(refs)
    crash_in(1)
"""


@pytest.fixture
def run(shared_cluster, tmp_path):
    with named_run(shared_cluster.address, tmp_path) as run:
        yield run


def two_lives(run, script):
    return run.live(script, KILLED), run.live(script)


@pytest.mark.parametrize(
    ("init", "variable", "again"),
    [
        ("", "", {"load": 3, "clean": 3}),
        ("treadle.init(resume_tasks=['load'])", "", {"clean": 3}),
        ("", "clean", {"load": 3}),
        ("", " __main__.load, clean,", {}),
        ("treadle.init(resume_tasks=['load'])", "clean", {}),
    ],
)
def test_named_functions_are_adopted_and_the_others_are_reported(run, monkeypatch, init, variable, again):
    monkeypatch.setenv("TREADLE_RESUME_TASKS", variable)
    _, life = two_lives(run, STEPS.replace("INIT", init))
    assert life.ran == again | {"declined": 1}
    reported = re.findall(r"(\d+) of (\w+)\(\) in ([\d.]+) s", life.stderr)
    assert {name: int(count) for count, name, _ in reported} == again
    assert all(float(seconds) >= 0.6 for _, name, seconds in reported if name == "clean")
    assert "marked nothing" not in life.stderr


def test_only_calls_that_had_finished_are_reported_as_repeats(run):
    script = """
        def step(number):
            return number
        treadle.get([treadle.remote(step).remote(number) for number in range(10 * LIFE)])
        settle()
        sys.exit(2 - LIFE)
    """
    assert "want of a mark" not in run.live(script, 1).stderr
    assert " 10 of step() in " in run.live(script).stderr


def test_a_task_needs_its_mark_in_both_lives_and_the_mark_changes_no_key(run, monkeypatch):
    ran = []
    for names in ("load,clean", "clean", "load,clean"):
        monkeypatch.setenv("TREADLE_RESUME_TASKS", names)
        ran.append(run.live(STEPS.replace("INIT", "").replace("crash_in(1)", "crash_in(LIFE)"), KILLED).ran)
    assert [(it.get("load"), it.get("clean")) for it in ran[:2]] == [(3, 3), (3, None)] and "clean" not in ran[2]
    run.name += " anew"
    monkeypatch.setenv("TREADLE_RESUME_TASKS", "")
    run.live(STEPS.replace("INIT", "").replace("crash_in(1)", "crash_in(LIFE)"), KILLED)
    monkeypatch.setenv("TREADLE_RESUME_TASKS", "load,clean")
    assert run.live(STEPS.replace("INIT", "")).ran == {"load": 3, "clean": 3, "declined": 1}


def test_a_name_that_matches_no_function_is_reported(run):
    life = run.live("""
        treadle.init(resume_tasks=["laod", "load", "Model", "etl.load"])
        treadle.remote(type("Model", (), {}))
        @treadle.remote
        def load():
            pass
    """)
    assert "marked nothing: 'Model', 'etl.load', 'laod'." in life.stderr


TWO_LOADS = """
    import etl
    treadle.init(resume_tasks=[NAME])
    @treadle.remote
    def load():
        return ran("script's")

    treadle.get([load.remote(), etl.load.remote(ran)])
    crash_in(2)
"""


def test_a_name_that_matches_two_functions_raises_before_either_runs_and_a_longer_one_works(run):
    (run.folder / "etl.py").write_text("import treadle\n@treadle.remote\ndef load(ran): ran('module')")
    life = run.live(TWO_LOADS.replace("NAME", "'load'"), 1)
    assert not life.ran and re.search(r"ValueError: 'load'.* several .*__main__.load at .* etl.load at", life.stderr)
    assert two_lives(run, TWO_LOADS.replace("NAME", "'etl.load'"))[1].ran == {"script's": 1}


def test_a_function_that_a_reload_has_moved_to_another_line_is_still_one_function(run):
    (run.folder / "etl.py").write_text("import treadle\n@treadle.remote\ndef load(): return 1")
    life = run.live("""
        import etl, importlib, pathlib
        treadle.init(resume_tasks=["etl.load"])
        print(treadle.get(etl.load.remote()))
        (file := pathlib.Path("etl.py")).write_text("\\n" + file.read_text().replace("1", "2"))
        print(treadle.get(importlib.reload(etl).load.remote()))
    """)
    assert life.stdout == "1\n2\n"


def test_two_definitions_in_one_file_are_two_functions_and_the_closures_of_one_are_not(run):
    life = run.live(
        """
        treadle.init(resume_tasks=["scaled", "step"])
        def make(factor):
            @treadle.remote
            def scaled():
                return factor
            return scaled
        print(treadle.get([make(2).remote(), make(3).remote()]))

        @treadle.remote
        def step():
            return 1
        @treadle.remote
        def step():
            return 2
        print(treadle.get(step.options(resume=True).remote()))
        step.remote()
        """,
        1,
    )
    assert life.stdout == "[2, 3]\n2\n" and "'step', in resume_tasks" in life.stderr


@pytest.mark.parametrize(
    ("names", "error"),
    [("load", TypeError), (True, TypeError), ([len], TypeError), *(([it], ValueError) for it in ("*", "etl.*", ""))],
)
def test_a_wildcard_or_anything_but_names_is_refused(names, error):
    with pytest.raises(error, match="resume_tasks"):
        treadle.init(resume="nightly", resume_tasks=names)
    assert not treadle.is_initialized()


def test_the_variable_has_no_wildcard_either(monkeypatch):
    monkeypatch.setenv("TREADLE_RESUME_TASKS", "load,*")
    with pytest.raises(ValueError, match=r"TREADLE_RESUME_TASKS has '\*'.* no wildcard"):
        treadle.init(resume="nightly")


def test_a_named_runs_worker_is_as_unfiltered_as_its_driver(run):
    run.live("""
        look = lambda: [line for line in open("/proc/self/status") if line.startswith(("Seccomp", "NoNewPrivs"))]
        assert treadle.get([treadle.remote(look).remote(), marked(look).remote()]) == [look()] * 2
    """)


DASK = """
    import contextlib, dask, dask.array, dask.dataframe, numpy, pandas, treadle.util.dask
    dask.config.set(scheduler=treadle.util.dask.get)
    def step(name, *values):
        return ran(name) or values

    def of_chunk(chunk, name):
        return (chunk.size and ran(name)) or chunk + 1

    def in_this_life(name):
        return ran(name) or open("life").read()

    with open("life", "w") as file:
        file.write(str(LIFE))
"""


def test_dask_adopts_the_delayed_calls_that_were_built_with_a_mark(run):
    script = f"""{DASK}
    with dask.annotate(resume=True):
        loaded = [dask.delayed(step)("load", part) for part in range(8)]
        joined = dask.delayed(step)("join", *loaded)
    print(dask.compute(dask.delayed(step)("unmarked", joined), dask.delayed(in_this_life)("read")))
    crash_in(1)
    """
    first, second = two_lives(run, script)
    assert second.ran == {"unmarked": 1, "read": 1} and second.stdout == first.stdout.replace("'1'", "'2'")


def test_dask_never_adopts_unmarked_work_that_it_has_fused_with_marked_work(run):
    script = f"""{DASK}
    add_life = lambda chunk: chunk + int(in_this_life("read"))
    zeros = dask.array.zeros(8, chunks=2, dtype=int)
    read = zeros.map_blocks(add_life, meta=zeros._meta)
    with dask.annotate(resume=True):
        total = read[::-1].map_blocks(of_chunk, "after", meta=zeros._meta).sum()
    print(total.compute())
    crash_in(1)
    """
    assert [life.stdout for life in two_lives(run, script)] == ["16\n", "24\n"]


def test_a_conversion_inside_a_mark_does_not_mark_the_work_that_was_built_outside(run):
    script = f"""{DASK}
    import dask.bag
    add_life = lambda chunk: chunk + int(in_this_life("read"))
    zeros, rows = dask.array.zeros(2, chunks=1, dtype=int), pandas.DataFrame({{"value": [0, 0]}})
    array = zeros.map_blocks(add_life, meta=zeros._meta)
    frame = dask.dataframe.from_pandas(rows, npartitions=2).map_partitions(add_life, meta=rows[:0])
    bag = dask.bag.from_sequence([0, 0], npartitions=2).map(add_life)
    total = dask.delayed(lambda parts: int(numpy.asarray(parts).sum()))
    with dask.annotate(resume=True):
        totals = [total(it) for whole in (array, frame, bag) for it in (whole, list(whole.to_delayed()))]
        totals += [frame.to_dask_array().sum(), frame.value.to_bag().sum(), dask.optimize(array)[0].sum()]
    print(*(it.compute() for it in totals))
    crash_in(1)
    """
    assert [life.stdout.split() for life in two_lives(run, script)] == [["2"] * 9, ["4"] * 9]


def test_a_mark_around_compute_covers_the_graph_until_some_work_declines(run):
    script = f"""{DASK}
    rows = pandas.DataFrame({{"key": numpy.arange(40) % 5, "value": 1}})
    frame = dask.dataframe.from_pandas(rows, npartitions=4).map_partitions(of_chunk, "frame", meta=rows[:0])
    ones = dask.array.ones(8, chunks=2)
    with dask.annotate(resume=True):
        print(frame.shuffle("key").groupby("key").value.sum().compute().sum())
        print((ones + ones.map_blocks(of_chunk, "array", meta=ones._meta)[::-1]).sum().compute())
    with dask.annotate(resume=False):
        declined = dask.delayed(in_this_life)("declined")
    with dask.annotate(resume=True):
        print(*dask.compute(dask.delayed(step)("marked", 1), declined)[1:])
    crash_in(1)
    """
    first, second = two_lives(run, script)
    assert first.ran == {"frame": 4, "array": 4, "declined": 1, "marked": 1}
    assert (second.ran, second.stdout) == ({"declined": 1}, "80\n24.0\n2\n")


@pytest.mark.parametrize("is_imported_late", [False, True])
def test_work_that_declined_runs_again_whatever_dask_drops(run, is_imported_late):
    script = f"""
    import dask, dask.array, dask.bag, dask.dataframe, numpy, pandas, treadle
    from dask import annotate
    {"" if is_imported_late else "import treadle.util.dask"}
    with open("life", "w") as file: file.write(str(LIFE))
    add_life = lambda chunk: chunk + int(open("life").read())
    zeros, rows = dask.array.zeros(2, chunks=1, dtype=int), pandas.DataFrame({{"value": [0, 0]}})
    with annotate(resume=False):
        array = zeros.map_blocks(add_life, meta=zeros._meta)
        frame = dask.dataframe.from_pandas(rows, npartitions=2).map_partitions(add_life, meta=rows[:0])
        bag = dask.bag.from_sequence([0, 0], npartitions=2).map(add_life)
    import treadle.util.dask
    treadle.util.dask.enable_dask_on_treadle()
    total = dask.delayed(lambda parts: int(numpy.asarray(parts).sum()))
    with annotate(resume=True):
        totals = [total(it) for whole in (array, frame, bag) for it in (whole, list(whole.to_delayed()))]
        totals += [frame.value.sum(), frame.to_dask_array().sum(), dask.optimize(array)[0].sum()]
        totals += [dask.dataframe.from_dask_array(array).sum(), bag.to_dataframe(meta={{"value": int}}).value.sum()]
        print(*(it.compute() for it in totals))
    crash_in(1)
    """
    assert [life.stdout.split() for life in two_lives(run, script)] == [["2"] * 11, ["4"] * 11]
