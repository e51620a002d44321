"""What the key of a marked call covers beside its function and arguments: shipped files, installed code and copies."""

import os
import shutil
import signal

import pytest

from support import eventually
from support.runs import named_run
from treadle._resuming import installed_code

pytestmark = pytest.mark.treadle_only("Ray cannot resume a job")
KILLED = -signal.SIGKILL


@pytest.fixture
def run(shared_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    with named_run(shared_cluster.address, tmp_path) as run:
        yield run


def test_a_shipped_file_that_was_made_executable_has_changed(run):
    script = """
        treadle.init(runtime_env={"working_dir": "."})
        look = marked(lambda: ran("look") or (os.access("convert", os.X_OK), bytes(LARGE)))
        print(treadle.get(ref := look.remote())[0])
        crash_in(1, 2)
    """
    (run.folder / "convert").touch()
    lives = []
    for mode, status in [(0o644, KILLED), (0o664, KILLED), (0o755, 0)]:
        (run.folder / "convert").chmod(mode)
        lives.append(run.live(script, status))
    assert [(it.stdout.strip(), bool(it.ran)) for it in lives] == [("False", True), ("False", False), ("True", True)]


def test_the_readers_of_untouched_shipped_files_are_adopted(run):
    script = """
        treadle.init(runtime_env={"working_dir": "."})
        read = lambda: ran("read") or (os.listdir("data"), open("./data/rates").read(), bytes(LARGE))
        print(treadle.get(ref := marked(read).remote())[:2])
        crash_in(1)
    """
    (run.folder / "data/rates").write_text("1")
    run.live(script, KILLED)
    life = run.live(script)
    assert (life.ran, life.stdout) == ({}, "(['rates'], '1')\n")


@pytest.mark.parametrize(("first", "rate"), [("", 19), ("treadle.put(rates.vat)", 7)], ids=["edited", "reloaded"])
def test_a_key_covers_the_code_that_the_driver_has_loaded_and_not_only_its_file(run, first, rate):
    script = f"""
        import importlib, pathlib, rates
        if LIFE == 1:
            {first}
            pathlib.Path("rates.py").write_text("def vat(): return 7")
            {"importlib.reload(rates)" if first else ""}
        print(treadle.get(ref := marked(lambda: ran("vat") or rates.vat()).remote()))
        crash_in(1, 2)
    """
    (run.folder / "rates.py").write_text("def vat(): return 19")
    assert run.live(script, KILLED).stdout == f"{rate}\n"
    (run.folder / "rates.py").write_text(f"def vat(): return {26 - rate}")
    lives = run.live(script, KILLED), run.live(script)
    assert [(it.stdout, it.ran) for it in lives] == [(f"{26 - rate}\n", {"vat": 1}), (f"{26 - rate}\n", {})]


def test_a_result_with_one_copy_does_not_stand_in_for_one_with_two(run):
    script = """
        make = marked(lambda name: ran(name) or bytes(LARGE))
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
