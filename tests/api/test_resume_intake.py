"""A result is adopted only if all that its worker had taken in is the same in the later life.

Each life has its own nonce, which reaches the tasks by a channel that is in no call's key.
"""

import ast
import os
import shutil
import signal
import textwrap

import pytest

from support import eventually
from support.runs import named_run
from treadle._resuming import installed_code

pytestmark = pytest.mark.treadle_only("Ray cannot resume a job")
KILLED = -signal.SIGKILL

# Each channel has a statement that sends the number `nonce`, and an expression that receives it.
THROUGH_FILES = {
    "file": ("write('data/value', nonce)", "read('data/value')"),
    "file with its old time": ("write('data/value', nonce); os.utime('data/value', (9, 9))", "read('data/value')"),
    "file open for writing": ("write('data/value', nonce)", "open('data/value', 'r+').read()"),
    "size": ("write('data/value', 'x' * nonce)", "os.path.getsize('data/value')"),
    "listing": ("write(f'data/{nonce}', '')", "max(os.listdir('data'))"),
    "listing by a writer": ("write(f'data/{nonce}', '')", "write('out/log', '') or max(os.listdir('data'))"),
    "absence": ("nonce == 2 and write('data/chunk', '')", "1 + os.path.exists('data/chunk')"),
    "link": ("link(f'../spare{nonce}')", "read('data/link/value')"),
    "entered link": ("link(f'../spare{nonce}')", "os.chdir('data/link') or read('value')"),
    "moved folder": (
        "shutil.rmtree('data'); os.rename(f'spare{nonce}', 'data'); write('data/done', '')",
        "read('data/value')",
    ),
    "SQLite": ("query(f'pragma user_version = {nonce}')", "query('pragma user_version')[0]"),
    "child": ("write('data/value', nonce)", "subprocess.check_output(['cat', 'data/value'])"),
    "module by its path": ("write('data/rules.py', f'RATE = {nonce}' + ' ' * nonce)", "load('data/rules.py').RATE"),
    "script by its path": ("write('data/rules.py', f'RATE = {nonce}')", "runpy.run_path('data/rules.py')['RATE']"),
    "source by its lines": ("write('data/rules.py', nonce)", "linecache.updatecache('data/rules.py')[0]"),
    "name in angles": ("write('data/<value>', nonce)", "read('data/<value>')"),
    "absent name in angles": ("nonce == 2 and write('data/k=<NA>', '')", "1 + os.path.exists('data/k=<NA>')"),
    "among no packages": ("write('site-packages/value', nonce)", "read('site-packages/value')"),
    "among bytecode": ("write('__pycache__/value', nonce)", "read('__pycache__/value')"),
    "file behind proc": ("write('data/value', nonce)", "read('/proc/self/cwd/data/value')"),
    "file behind its root": ("write('data/value', nonce)", "read(f'/proc/self/root{os.getcwd()}/data/value')"),
    "file behind a descriptor": ("write('data/value', nonce)", "read('/dev/fd/%d/value' % os.open('data', 0))"),
    "file beside dev": ("write('data/value', nonce)", "read(f'/dev/..{os.getcwd()}/data/value')"),
    "listing behind proc": ("write(f'~{nonce}', '')", "max(os.listdir('/proc/self/cwd'))[1:]"),
    "subtask": ("write('data/value', nonce)", "treadle.get(treadle.remote(read).remote('data/value'))"),
}
THROUGH_ACTORS = {
    "actor": ("name_actor('box', nonce)", "treadle.get(treadle.get_actor('box').get.remote())"),
    "actor's name": ("name_actor(str(nonce), 0)", "treadle.util.list_named_actors()[0]"),
}
CHANNEL = """
import contextlib, functools, importlib.util, linecache, os, pathlib, runpy, shutil, sqlite3, subprocess, treadle

def read(path):
    return pathlib.Path(path).read_text()

def write(path, value):
    pathlib.Path(path).write_text(str(value))

def link(target):
    os.symlink(target, "data/next"), os.replace("data/next", "data/link")

def query(text):
    with contextlib.closing(sqlite3.connect("data/settings.db")) as database:
        return database.execute(text).fetchone()

def load(path):
    module = importlib.util.module_from_spec(spec := importlib.util.spec_from_file_location("loaded", path))
    spec.loader.exec_module(module)
    return module

class Box:
    def __init__(self, value):
        self.value = value

    def get(self):
        return self.value

def name_actor(name, value):
    global box
    box = treadle.remote(Box).options(name=name).remote(value)

def send(nonce):
    {}

def receive():
    return int({})

receive_once = functools.cache(receive)
"""
RECEIVERS = """
    import channel, itertools
    treadle.init()
    if LIFE in SENDERS:
        channel.send(LIFE)
    refs = [treadle.remote(lambda: ran("plain") or (LARGE, bytes(LARGE))).remote()]
    cases = [("receive", None), *itertools.product(["receive_once"], [None, False, True])]
    for name, first_says in cases:
        in_its_own_worker = treadle.remote(runtime_env={"env_vars": {"CASE": f"{name} {first_says}"}})
        task = in_its_own_worker(lambda name, part: (getattr(channel, name)(), bytes(LARGE)))
        finish([task.options(resume=first_says).remote(name, "first")])
        for part in range(2):
            refs.append(task.remote(name, part))
            finish(refs)
    print([nonce for nonce, _ in treadle.get(refs[1:])])
    crash_in(1)
"""


@pytest.fixture
def run(shared_cluster, tmp_path):
    for name in ("data", "out", "spare1", "spare2", "site-packages", "__pycache__"):
        (tmp_path / name).mkdir()
    with named_run(shared_cluster.address, tmp_path) as run:
        yield run


@pytest.mark.parametrize(
    ("name", "senders"),
    [*((name, "[1, 2]") for name in THROUGH_FILES | THROUGH_ACTORS), *((name, "[2]") for name in THROUGH_FILES)],
)
def test_a_life_sees_only_its_own_nonce(run, monkeypatch, name, senders):
    (run.folder / "channel.py").write_text(module := CHANNEL.format(*(THROUGH_FILES | THROUGH_ACTORS)[name]))
    for nonce in "12":
        (run.folder / f"spare{nonce}/value").write_text(nonce)
    if senders == "[2]":  # To the first life's workers, this is also how a file server with a slow clock looks.
        monkeypatch.chdir(run.folder)
        exec(module + "send(1)", {})
    script = RECEIVERS.replace("SENDERS", senders)
    lives = [run.live(script, status) for status in (KILLED, 0)]
    assert [(set(ast.literal_eval(life.stdout)), life.ran) for life in lives] == [({1}, {"plain": 1}), ({2}, {})]


def test_a_shipped_file_that_was_made_executable_has_changed(run):
    script = """
        treadle.init(runtime_env={"working_dir": "."})
        look = treadle.remote(lambda: ran("look") or (os.access("convert", os.X_OK), bytes(LARGE)))
        print(treadle.get(ref := look.remote())[0])
        crash_in(1, 2)
    """
    (run.folder / "convert").touch()
    lives = []
    for mode, status in [(0o644, KILLED), (0o664, KILLED), (0o755, 0)]:
        (run.folder / "convert").chmod(mode)
        lives.append(run.live(script, status))
    assert [(it.stdout.strip(), bool(it.ran)) for it in lives] == [("False", True), ("False", False), ("True", True)]


def test_the_readers_of_unchanged_files_are_adopted_in_every_later_life_and_no_others_are(run):
    script = """
        import pathlib
        if LIFE == 2:
            pathlib.Path("data/changed").write_text("new")
        crash_in(2)
        read = treadle.remote(lambda name: ran(name) or (pathlib.Path("data", name).read_text(), bytes(LARGE)))
        finish(refs := [read.remote(str(part)) for part in range(20)])
        print(treadle.get(last := read.remote("changed"))[0], treadle.why(last))
        crash_in(1, 3)
    """
    for name in [*range(20), "changed"]:
        (run.folder / f"data/{name}").write_text("old")
    *_, third, fourth = (run.live(script, status) for status in (KILLED, KILLED, KILLED, 0))
    assert (third.ran, fourth.ran) == ({"changed": 1}, {})
    assert third.stdout.startswith("new") and "are unchanged" in third.stdout and fourth.stdout.startswith("new")


@pytest.mark.parametrize("runtime_env", [None, {"working_dir": "."}], ids=["shared", "shipped"])
def test_a_file_that_only_the_later_lifes_task_rebuilds_is_read_again(run, runtime_env):
    script = f"""
        import pathlib
        from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy
        treadle.init(runtime_env={runtime_env})
        node = min(node["NodeID"] for node in treadle.nodes() if node["Alive"])
        on_one_node = treadle.remote(num_cpus=0, scheduling_strategy=NodeAffinitySchedulingStrategy(node, False))
        table = pathlib.Path("data/rates")
        refresh = on_one_node(lambda: table.read_text() == str(LIFE) or table.write_text(str(LIFE)))
        treadle.get(refresh.options(resume=False).remote())
        print(treadle.get(ref := on_one_node(lambda: (table.read_text(), bytes(LARGE))).remote())[0])
        crash_in(1)
    """
    (run.folder / "data/rates").write_text("1")
    assert [run.live(script, status).stdout for status in (KILLED, 0)] == ["1\n", "2\n"]


def test_the_readers_of_untouched_shipped_files_are_adopted(run):
    script = """
        treadle.init(runtime_env={"working_dir": "."})
        read = lambda: ran("read") or (os.listdir("data"), open("./data/rates").read(), bytes(LARGE))
        print(treadle.get(ref := treadle.remote(read).remote())[:2])
        crash_in(1)
    """
    (run.folder / "data/rates").write_text("1")
    run.live(script, KILLED)
    life = run.live(script)
    assert (life.ran, life.stdout) == ({}, "(['rates'], '1')\n")


def test_a_worker_that_has_made_a_missing_file_may_remember_what_it_put_there(run):
    helper = """
        import functools, os

        @functools.cache
        def salt():
            if os.path.exists("data/salt"):
                return open("data/salt").read()
            with open("data/salt", "w") as file:
                file.write(drawn := os.urandom(8).hex())
            return drawn
    """
    script = """
        import helper
        salted = treadle.remote(lambda part: (helper.salt(), bytes(LARGE)))
        if LIFE == 1:
            finish([salted.remote("first")])
        finish(refs := [salted.remote(0)])
        assert treadle.get(refs)[0][0] == helper.salt()
        os.remove("data/salt")
        crash_in(1)
    """
    (run.folder / "helper.py").write_text(textwrap.dedent(helper))
    run.live(script, KILLED)
    run.live(script)


def test_data_among_the_bytecode_counts_and_the_bytecode_does_not(tmp_path, monkeypatch):
    from faultkit import Fleet

    script = """
        os.makedirs(scratch := sys.pycache_prefix, exist_ok=True)
        with open(f"{scratch}/value", "w") as file:
            file.write(str(LIFE))
        imports = lambda: ran("imports") or (__import__("colorsys").ONE_THIRD, bytes(LARGE))
        finish([first := treadle.remote(imports).remote()])
        read = lambda: (sys.pycache_prefix == scratch, open(f"{scratch}/value").read(), bytes(LARGE))
        print(*treadle.get(ref := treadle.remote(read).remote())[:2])
        crash_in(1)
    """
    monkeypatch.setenv("PYTHONPYCACHEPREFIX", str(tmp_path / "scratch"))
    with Fleet() as fleet, named_run(fleet.start(1, cpus=1)[0].address, tmp_path) as run:
        run.live(script, KILLED)
        life = run.live(script)
    assert (life.ran, life.stdout) == ({}, "True 2\n")


def test_a_chunk_that_was_absent_is_read_once_it_is_there(run):
    zarr = pytest.importorskip("zarr")
    zarr.open_array(str(run.folder / "data/grid"), mode="w", shape=(2, 20_000), chunks=(1, 20_000), dtype="f8")[0] = 1
    script = """
        import zarr
        grid = lambda mode: zarr.open_array("data/grid", mode=mode)
        if LIFE == 2:
            grid("r+")[1] = 2
        read = treadle.remote(lambda row: grid("r")[row])
        refs = [read.remote(row) for row in range(2)]
        print([int(row[0]) for row in treadle.get(refs)])
        crash_in(1)
    """
    assert [run.live(script, status).stdout for status in (KILLED, 0)] == ["[1, 0]\n", "[1, 2]\n"]


def test_a_worker_that_has_looked_at_too_many_paths_is_in_doubt(run):
    script = """
        look = lambda: ran("look") or (sum(os.path.exists(f"data/{it}") for it in range(17_000)), bytes(LARGE))
        LIFE == 2 and open("data/16999", "w").close()
        print(treadle.get(ref := treadle.remote(look).remote())[0])
        crash_in(1)
    """
    assert [run.live(script, status).stdout for status in (KILLED, 0)] == ["0\n", "1\n"]


def test_a_result_with_one_copy_does_not_stand_in_for_one_with_two(run):
    script = """
        make = treadle.remote(lambda name: ran(name) or bytes(LARGE))
        calls = [make.options(copies=copies) if LIFE == 1 else make for copies in (1, 2)]
        finish(refs := [call.remote(name) for call, name in zip(calls, ["one", "two"])])
        crash_in(1)
    """
    run.live(script, KILLED)
    assert run.live(script).ran == {"one": 1}


def test_an_installed_file_that_is_replaced_by_an_older_one_shows(tmp_path, monkeypatch):
    (older := tmp_path / "older.py").write_text("VALUE = 0")
    (metadata := tmp_path / "site-packages/settings-1.0.dist-info").mkdir(parents=True)
    (module := metadata.with_name("settings.py")).write_text("VALUE = 1")
    (record := metadata / "RECORD").write_text(f"settings.py,{installed_code._hash_as_recorded(module)},9\n")
    monkeypatch.setattr("sys.path", [str(metadata.parent)])
    before = installed_code.digest()
    eventually(lambda: os.stat(shutil.copy2(older, module)).st_ctime_ns > record.stat().st_ctime_ns)
    assert installed_code.digest() != before


def test_an_edit_behind_a_linked_folder_in_a_package_shows(tmp_path, monkeypatch):
    (package := tmp_path / "site-packages/settings").mkdir(parents=True)
    (elsewhere := tmp_path / "elsewhere").mkdir()
    (package / "rules").symlink_to(elsewhere)
    (elsewhere / "cycle").symlink_to(package)
    (elsewhere / "rates.py").write_text("VALUE = 0")
    monkeypatch.setattr("sys.path", [str(package.parent)])
    before = installed_code.digest()
    (elsewhere / "rates.py").write_text("VALUE = 1")
    assert installed_code.digest() != before


def test_the_settings_of_the_drivers_own_machine_are_compared(tmp_path, monkeypatch):
    from faultkit import Fleet

    script = """
        read = lambda: ran("read") or (open(os.path.expanduser("~/.config/rate")).read(), bytes(LARGE))
        print(treadle.get(ref := treadle.remote(read).remote())[0])
        crash_in(1, 2)
    """
    (settings := tmp_path / "home/.config").mkdir(parents=True)
    (settings / "rate").write_text("1")
    monkeypatch.setenv("HOME", str(settings.parent))
    with Fleet() as fleet, named_run(fleet.start(1, cpus=1)[0].address, tmp_path) as run:
        assert [run.live(script, KILLED).ran for _ in range(2)] == [{"read": 1}, {}]
        (settings / "rate").write_text("2")
        assert run.live(script).stdout == "2\n"
