"""What a later life of a named run adopts, and what it runs again. faults/test_resume_faults.py loses machines too."""

import base64
import hashlib
import os
import signal

import pytest

import treadle
from support import command, eventually
from support.processes import paused
from support.runs import named_run
from treadle._resuming import installed_code

pytestmark = pytest.mark.treadle_only("Ray cannot resume a job")
KILLED = -signal.SIGKILL


@pytest.fixture
def run(shared_cluster, tmp_path):
    with named_run(shared_cluster.address, tmp_path) as run:
        yield run
        eventually(lambda: not run.listed() and stored_parts(run) == 0)


def stored_parts(run):
    return sum(node["usage"]["stored_parts"] for node in command.ask("status", "--address", run.address)["nodes"])


@pytest.mark.parametrize(
    "call",
    [
        "marked(lambda *pieces: total(pieces)).remote(*column)",
        "marked(lambda refs: total(treadle.get(refs))).remote(list(column))",
        "marked(total).remote(treadle.stream(list(column)))",
    ],
    ids=["arguments", "list", "stream"],
)
def test_a_shuffle_keeps_the_maps_that_had_finished(run, call):
    script = f"""
        @marked(num_returns=4)
        def cut(row):
            ran("cut")
            return [bytes([row + part]) * 500_000 for part in range(4)]

        def total(pieces):
            return sum(piece[-1] for piece in pieces)

        rows = [cut.remote(row) for row in range(20)]
        finish([row[0] for row in rows])
        crash_in(1)
        rows += [cut.remote(row) for row in range(20, 30)]
        print(treadle.get([{call} for column in zip(*rows)]), treadle.why(rows[0][0]))
    """
    assert run.live(script, KILLED).ran == {"cut": 20}
    life = run.live(script)
    assert life.ran == {"cut": 10}
    assert life.stdout == "[435, 465, 495, 525] It is ready. It was adopted from an earlier life.\n"
    assert "life 2 of the run" in life.stderr and " of cut()" in life.stderr


STAGES = """
    @marked
    def stage(number, data):
        ran(f"stage {number}")
        return bytes([data[0] + 1]) * LARGE

    @treadle.remote
    def last(data):
        return BODY

    refs = [bytes([part]) for part in range(6)]
    for number in range(3):
        refs = [stage.remote(number, ref) for ref in refs]
        finish(refs) if number else list(treadle.as_completed(refs))
    refs = [last.remote(ref) for ref in refs]
    finish(refs)
    print(treadle.get(refs))
"""


@pytest.mark.parametrize(
    "init", ["treadle.init(patience=60)", "treadle.init(runtime_env={'working_dir': '.'})"], ids=["patient", "shipped"]
)
def test_a_fix_to_the_last_stage_keeps_the_earlier_ones_although_the_script_had_dropped_them(run, init):
    assert "ZeroDivisionError" in run.live(f"\n    {init}" + STAGES.replace("BODY", "1 / 0"), 1).stderr
    life = run.live(f"\n    # Every line moves.\n    {init}" + STAGES.replace("BODY", "data[0]"))
    assert (life.ran, life.stdout) == ({}, "[3, 4, 5, 6, 7, 8]\n")


DRAWS = """
    draw = marked(lambda: ran("draw") or os.urandom(LARGE))
    print([value[:8].hex() for value in treadle.get([draw.remote() for _ in range(2 + LIFE)])])
"""


def test_equal_calls_stay_distinct_and_a_run_that_ends_well_is_forgotten(run):
    lives = [run.live(DRAWS + f"    sys.exit({status})", status) for status in (3, 3, 0, 0)]
    assert [life.ran["draw"] for life in lives] == [3, 1, 1, 6]
    first, _, third, fourth = (eval(life.stdout) for life in lives)
    assert third[:3] == first and len({*third, *fourth}) == 11


def test_a_resumable_run_is_listed_until_it_is_stopped(run):
    run.live(DRAWS + "    crash_in(1)", KILLED)
    eventually(lambda: sum(listed["bytes"] for listed in run.listed()) >= 2 * 3 * 100_000)
    assert 3000 < run.listed()[0]["expires_in_s"] <= 3600
    assert run.name in command.run("jobs", "--address", run.address)
    command.run("stop", run.name, "--address", run.address)
    assert run.live(DRAWS).ran == {"draw": 4}


def test_an_earlier_life_that_was_only_paused_is_stopped_and_deletes_nothing(run):
    script = """
        ref = marked(lambda: ran("draw") or os.urandom(LARGE)).remote()
        finish([ref]), settle(), print(), input()
        if LIFE == 1:
            del ref
        while LIFE == 1:
            settle()
        print(len(treadle.get(ref)))
    """
    with run.start(script) as first:
        first.stdout.readline()
        with paused(first):
            second = run.start(script)
            second.stdout.readline()
        with second:
            assert "JobStoppedError" in first.communicate("\n")[1]
            assert second.communicate("\n")[0] == "100000\n"
    assert run.take_runs() == {"draw": 1}


def test_whatever_has_changed_runs_again_and_nothing_else_does(run):
    script = """
        import dataclasses
        def make(name, *given):
            ran(name)
            return bytes(LARGE)

        @dataclasses.dataclass
        class Same:
            ref: object

        class Changed:
            size = LIFE

        task = marked(make)
        same, small, large = treadle.put(bytes(LARGE)), treadle.put(LIFE), treadle.put(bytes([LIFE]) * LARGE)
        steady, drawn = treadle.remote(lambda: 7).remote(), treadle.remote(lambda: os.urandom(8)).remote()
        one, two, three = map(treadle.put, range(3))
        refs = [
            task.remote("kept", same, steady, treadle.put(1), [same], Same(steady), {"a", "b", "c"}, bytes(3 * LARGE)),
            marked(lambda: make("kept", same)).remote(),
            task.options(max_retries=LIFE).remote("kept"),
            task.options(num_cpus=0, placement_group=treadle.util.placement_group([{"a": 1}])).remote("kept"),
            task.remote("argument", LIFE),
            task.remote("large argument", bytes([LIFE]) * 3 * LARGE),
            task.remote("class", Changed()),
            task.remote("small put", small),
            task.remote("large put", large),
            task.remote("nested put", {"in": small}),
            task.remote("grouping", [one, two, three][:LIFE], [one, two, three][LIFE:]),
            task.remote("after a draw", task.remote("draw", drawn)),
            task.remote("nested draw", [drawn]),
            marked(lambda: make("global", LIFE)).remote(),
            marked(lambda: make("captured ref", large)).remote(),
            task.options(runtime_env={"env_vars": {"MODE": str(LIFE)}}).remote("environment"),
            task.options(resources={"ab"[LIFE - 1]: 1}).remote("resources"),
        ]
        treadle.Executor(resume=True).submit(make, "kept").result()
        treadle.get(refs)
        crash_in(1)
    """
    first = run.live(script, KILLED).ran
    # The task after the draw was given the same bytes again.
    assert run.live(script).ran == dict.fromkeys(first.keys() - {"kept", "after a draw"}, 1)


@pytest.mark.parametrize("init", ["", "treadle.init(runtime_env={'working_dir': '.'})"], ids=["shared", "shipped"])
def test_a_change_to_a_module_that_only_tasks_import_is_noticed(run, init):
    script = f"""
        {init}
        @marked
        def scaled():
            import outer
            return ran("scaled") or bytes([outer.factor()]) * LARGE

        print(treadle.get(ref := scaled.remote())[0])
        crash_in(1, 2)
    """
    (run.folder / "outer.py").write_text("def factor():\n    from parts import inner\n    return inner.FACTOR")
    (run.folder / "parts").mkdir()
    (run.folder / "parts/inner.py").write_text("FACTOR = 1")
    assert [run.live(script, KILLED).ran for _ in range(2)] == [{"scaled": 1}, {}]
    (run.folder / "parts/inner.py").write_text("FACTOR = 22")
    assert run.live(script).stdout == "22\n"


def test_a_change_to_a_module_that_no_file_of_the_drivers_names_is_noticed(run):
    script = """
        exec("def value():\\n import settings\\n return ran('value') or bytes([settings.VALUE]) * LARGE")
        task = marked(runtime_env={"env_vars": {"PYTHONPATH": os.path.abspath("library")}})(value)
        print(treadle.get(ref := task.remote())[0])
        crash_in(1, 2)
    """
    (run.folder / "library").mkdir()
    (run.folder / "library/settings.py").write_text("VALUE = 1")
    assert [run.live(script, KILLED).ran for _ in range(2)] == [{"value": 1}, {}]
    (run.folder / "library/settings.py").write_text("VALUE = 22")
    assert run.live(script).stdout == "22\n"


@pytest.mark.parametrize(
    ("place", "prelude", "statement"),
    [
        (
            "site-packages",
            "sys.path.append(os.path.abspath('site-packages'))",
            "sys.path.append('site-packages'); import settings",
        ),
        ("src", "treadle.init(runtime_env={'py_modules': ['src/settings.py']})", "import settings"),
    ],
    ids=["installed again", "shipped"],
)
def test_a_change_to_a_module_outside_the_drivers_own_is_noticed(run, place, prelude, statement):
    script = f"""
        {prelude}
        @marked
        def value():
            {statement}
            return ran("value") or bytes([settings.VALUE]) * LARGE

        print(treadle.get(ref := value.remote())[0])
        crash_in(1, 2)
    """

    def install(value):
        (run.folder / place / "settings.py").write_text(f"VALUE = {value}")
        (metadata / "RECORD").write_text(f"settings.py,sha256={value},9\n")

    (metadata := run.folder / place / "settings-1.0.dist-info").mkdir(parents=True)
    install(1)
    assert [run.live(script, KILLED).ran for _ in range(2)] == [{"value": 1}, {}]
    install(22)
    assert run.live(script).stdout == "22\n"


def test_installed_code_is_described_by_its_content_whoever_has_written_it(tmp_path, monkeypatch):
    (metadata := tmp_path / "site-packages/settings-1.0.dist-info").mkdir(parents=True)
    (module := metadata.with_name("settings.py")).write_text("VALUE = 1")
    recorded = base64.urlsafe_b64encode(hashlib.sha256(b"VALUE = 1").digest()).decode().rstrip("=")
    (metadata / "RECORD").write_text(f"settings.py,sha256={recorded},9\n")
    for path in (module, metadata / "RECORD"):
        os.utime(path, (1000, 1000))
    monkeypatch.setattr("sys.path", [str(metadata.parent)])
    digests = [installed_code.digest()]
    for path, text in [(module, "VALUE = 1"), (module, "VALUE = 2"), (module.with_name("unlisted.py"), "")]:
        path.write_text(text)
        digests.append(installed_code.digest())
    assert [digests.index(it) for it in digests] == [0, 0, 2, 3]


def test_a_life_that_begins_in_another_folder_reads_that_folders_files(run):
    script = """
        os.chdir(str(LIFE))
        print(treadle.get(ref := marked(lambda: os.listdir() + [bytes(LARGE)]).remote())[0])
        crash_in(1)
    """
    for name in ("1/north", "2/south"):
        (run.folder / name).mkdir(parents=True)
    assert [run.live(script, status).stdout for status in (KILLED, 0)] == ["north\n", "south\n"]


def test_a_task_that_vouches_for_its_calls_to_an_actor_is_adopted_while_the_actor_is_made_alike(run):
    script = """
        @treadle.remote
        class Model:
            def __init__(self, weight):
                self.weight = weight

            def score(self):
                return self.weight

        score = treadle.remote(resume=True)(lambda model: ran("score") or treadle.get(model.score.remote()))
        print(treadle.get([score.remote(Model.remote(weight)) for weight in (7, LIFE)]))
        crash_in(1)
    """
    run.live(script, KILLED)
    life = run.live(script)
    assert (life.ran, life.stdout) == ({"score": 1}, "[7, 2]\n")


def test_any_id_that_submit_takes_can_name_a_run(run):
    run.name += "\N{NO-BREAK SPACE}2027"
    run.live("treadle.init()")


def test_a_driver_that_the_script_starts_is_no_life_of_its_run(run):
    run.live("""
        import subprocess
        treadle.init()
        subprocess.run([sys.executable, "-c", "import treadle; treadle.init()"], check=True)
        settle()
    """)


def test_an_adopted_instance_belongs_to_the_scripts_own_class(run):
    script = """
        import dataclasses
        @dataclasses.dataclass
        class Rows:
            data: bytes

        ref = marked(lambda: ran("rows") or Rows(bytes(LARGE))).remote()
        assert treadle.get(ref) == Rows(bytes(LARGE))
        crash_in(1)
    """
    run.live(script, KILLED)
    assert run.live(script).ran == {}


def test_only_marked_calls_of_plain_functions_on_known_inputs_are_adopted(run):
    script = """
        import pathlib, shutil
        out = pathlib.Path("out").absolute()
        shutil.rmtree(out, ignore_errors=True), out.mkdir()

        @treadle.remote
        class Source:
            def read(self):
                return bytes(LARGE)

        def items():
            yield bytes(LARGE)

        write = treadle.remote(lambda name: ran(name) or (out / name).touch() or bytes(LARGE))
        make = marked(lambda name, size=LARGE, given=None: ran(name) or bytes(size))
        refs = [
            written := write.remote("wrote"),
            treadle.remote(lambda: ran("pure") or bytes(LARGE)).remote(),
            make.options(resume=False).remote("declined"),
            marked(lambda: ran("refs") or [bytes(LARGE), treadle.put(1)]).remote(),
            make.remote("after an actor", given=Source.remote().read.remote()),
            make.remote("after a generator", given=next(marked(items).remote())),
            make.remote("kept", given=written),
            write.options(resume=True).remote("kept"),
            make.remote("kept", 3),
        ]
        assert treadle.get(refs)[-1] == bytes(3)
        print(*map(treadle.why, refs), sep="\\n")
        crash_in(1)
    """
    first, second = run.live(script, KILLED), run.live(script)
    assert second.ran == dict.fromkeys(first.ran.keys() - {"kept"}, 1)
    assert [path.name for path in (run.folder / "out").iterdir()] == ["wrote"]
    reasons = [*["not marked"] * 2, "resume=False", "has refs", "an actor", "a generator", *["was adopted"] * 3]
    assert all(reason in line for reason, line in zip(reasons, second.stdout.splitlines(), strict=True)), second.stdout


def test_a_marked_task_runs_again_if_the_unmarked_call_before_it_has_changed_although_its_result_has_not(run):
    script = """
        import pathlib
        write = treadle.remote(lambda path, text: path.write_text(text) and path)
        read = marked(lambda path: path.read_text())
        print(treadle.get(ref := read.remote(write.remote(pathlib.Path("value").absolute(), str(LIFE)))))
        crash_in(1)
    """
    assert [run.live(script, status).stdout for status in (KILLED, 0)] == ["1\n", "2\n"]


FREED_SOURCE = """
    source = marked(lambda: ran("source") or SOURCE).remote()
    copy = marked(lambda number, data: ran("copy") or data)
    first = copy.remote(1, source)
    finish([first])
    if LIFE == 1:
        del source
        while sum(node["stored_parts"] for node in treadle._native.reports()) > 2:
            settle()
    crash_in(1)
    BETWEEN
    assert len(set(treadle.get([first, copy.remote(2, source)]))) == 1
"""


def test_a_freed_result_that_is_needed_runs_again_and_its_consumers_are_kept_if_it_is_the_same(run):
    script = FREED_SOURCE.replace("SOURCE", "bytes(LARGE)").replace("BETWEEN", "")
    run.live(script, KILLED)
    assert run.live(script).ran == {"source": 1, "copy": 1}


def test_a_random_source_with_no_mark_runs_again_and_so_do_its_consumers(run):
    script = FREED_SOURCE.replace("SOURCE", "os.urandom(LARGE)").replace("BETWEEN", "treadle.get(first)")
    script = script.replace("source = marked", "source = treadle.remote")
    run.live(script, KILLED)
    assert run.live(script).ran == {"source": 1, "copy": 2}


@pytest.mark.parametrize("between", ["", "treadle.get(first)"], ids=["waited for", "read"])
def test_a_difference_that_shows_too_late_is_an_error_and_the_next_start_is_clean(run, between):
    script = FREED_SOURCE.replace("SOURCE", "os.urandom(LARGE)").replace("BETWEEN", between)
    run.live(script, KILLED)
    assert "ResumeError: <lambda>() had to run again" in run.live(script, 1).stderr
    assert run.live(script).ran == {"source": 1, "copy": 2}


@pytest.mark.parametrize(
    ("name", "error"), [(True, TypeError), ("", ValueError), ("a\nb", ValueError), ("x" * 201, ValueError)]
)
def test_a_bad_name_is_refused(name, error):
    with pytest.raises(error, match="name of a run"):
        treadle.init(resume=name)
    assert not treadle.is_initialized()
