"""One relative path means one file in a driver and its tasks."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

import treadle
from support.command import up
from support.tasks import Keeper

pytestmark = pytest.mark.treadle_only("Ray's tasks stay where their worker is")


def test_a_task_or_an_actor_starts_where_its_caller_is(job, tmp_path, monkeypatch):
    read = treadle.remote(lambda: Path("config").read_text())

    @treadle.remote
    def delegate(folder):
        os.chdir(folder)
        return treadle.get(read.remote())

    refs, names = [], ["january", os.fsdecode(b"f\xe9vrier")]
    for number, name in enumerate(names):
        (tmp_path / name).mkdir()
        (tmp_path / name / "config").write_text(str(number))
    for name in names:
        monkeypatch.chdir(tmp_path / name)
        in_an_actor = Keeper.remote().call.remote(lambda _: Path("config").read_text())
        refs += [read.remote(), in_an_actor, delegate.remote("."), delegate.remote(f"../{names[0]}")]
    assert "".join(treadle.get(refs)) == "0000" + "1110"


def test_a_tasks_change_of_folder_does_not_reach_the_next_task(job, tmp_path):
    @treadle.remote
    def wander():
        found = os.getcwd()
        os.chdir(tmp_path)
        return found

    assert set(treadle.get([wander.remote() for _ in range(50)])) == {os.getcwd()}


@pytest.mark.usefixtures("down")
def test_tasks_that_lack_their_drivers_folder_do_not_use_the_nodes_files_and_keep_their_own(tmp_path, monkeypatch):
    program = """if True:
        import os, sys, treadle
        treadle.init()
        os.rmdir(os.getcwd())
        print(treadle.get(treadle.remote(lambda it: (os.listdir(), os.system(it))).remote(sys.argv[1])))
    """
    (nodes := tmp_path / "node").mkdir()
    (nodes / "config").write_text("the node's")
    monkeypatch.chdir(nodes)
    up()
    for command in ("true", "echo written > config"):
        assert os.listdir(nodes) == ["config"]
        (drivers := tmp_path / "driver").mkdir()
        done = subprocess.run([sys.executable, "-c", program, command], cwd=drivers, capture_output=True, text=True)
        assert done.stdout == "([], 0)\n", done.stderr
    [kept] = re.findall(r'by relative paths are in "(.*)"', done.stderr)
    assert [path.read_text() for path in Path(kept).glob("*/config")] == ["written\n"]
    assert (nodes / "config").read_text() == "the node's"
