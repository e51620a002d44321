"""A write removes the files of a commit that was cut short only if it has repeated them."""

import contextlib
import os
import subprocess
import sys

import pytest
from fsspec.implementations.local import LocalFileSystem

import treadle
from support import OPEN_BUGS_MAY_PASS, eventually
from support.fleets import connected_fleet
from treadle import _native
from treadle._output import authors, intents
from treadle._output.files import StagedFile
from treadle._output.folder import INTENT_SUFFIX, hidden_path_in
from treadle._output.staging import Batch, Staging

pytestmark = pytest.mark.treadle_only("tests how Treadle commits the libraries' files")

STALLING = """
import pathlib, sys, fsspec, treadle
from treadle._output.files import StagedFile
from treadle._output.staging import Staging

address, key, output = sys.argv[1:]
with treadle.init(address, key_file=key), Staging() as staging:
    folder = staging.folder(fsspec.filesystem("file"), output)
    with staging.adding_once(StagedFile(folder, f"{output}/old-{it}", 0) for it in "ab"):
        pathlib.Path(output, "old-a").write_text("a")
        print(flush=True)
        sys.stdin.read()
"""


@pytest.fixture
def output(tmp_path):
    return tmp_path / "output"


@pytest.fixture
def stalled(output):
    """A driver that has committed one of its two files."""
    with connected_fleet(1) as fleet:
        command = [sys.executable, "-c", STALLING, fleet.members[0].address, fleet.key_file, output]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as driver:
            assert driver.stdout.readline()
            yield driver


def names_after_writing(output, contents, prefix="new"):
    with Staging() as staging:
        folder = staging.folder(LocalFileSystem(), str(output))
        files = [StagedFile(folder, f"{output}/{prefix}-{it}", number) for number, it in enumerate(contents)]
        with staging.adding_once(files):
            staging.commit([Batch(files, treadle.put([it.encode() for it in contents]))])
    return sorted(os.listdir(output))


@pytest.mark.parametrize("is_the_callers", [True, False])
@pytest.mark.parametrize(("contents", "kept"), [("ab", []), ("bc", ["old-a"]), ("a", ["old-a"])])
def test_only_a_rerun_removes_a_killed_commits_files(stalled, output, monkeypatch, contents, kept, is_the_callers):
    monkeypatch.setattr(Staging, "_is_seen_by_nodes", lambda *_: is_the_callers)
    stalled.kill()
    stalled.wait()
    (output / "earlier").write_text("a")
    assert names_after_writing(output, contents) == ["earlier", *(f"new-{it}" for it in contents), *kept]


def test_the_files_of_a_commit_that_goes_on_stay(stalled, output):
    names_after_writing(output, "ab")
    stalled.communicate()
    assert sorted(os.listdir(output)) == ["new-a", "new-b", "old-a"]


@pytest.mark.parametrize("is_the_callers", [True, False])
def test_a_file_that_another_write_has_replaced_is_no_longer_a_commits_own(
    stalled, output, monkeypatch, is_the_callers
):
    monkeypatch.setattr(Staging, "_is_seen_by_nodes", lambda *_: is_the_callers)
    names_after_writing(output, "ab", prefix="old")
    stalled.kill()
    stalled.wait()
    assert names_after_writing(output, "ab") == ["new-a", "new-b", "old-a", "old-b"]


@pytest.mark.xfail(strict=not OPEN_BUGS_MAY_PASS, reason="an intent holds only names, and other writers do not mark it")
def test_a_file_that_a_direct_write_has_replaced_is_no_longer_a_commits_own(stalled, output):
    stalled.kill()
    stalled.wait()
    (output / "old-a").write_text("b")
    assert "old-a" in names_after_writing(output, "ab")


@contextlib.contextmanager
def committing(output, prefix):
    """Is a commit of this process, whose two files are in place."""
    with Staging() as staging:
        folder = staging.folder(LocalFileSystem(), str(output))
        with staging.adding_once(StagedFile(folder, f"{output}/{prefix}-{it}", 0) for it in "ab"):
            for it in "ab":
                (output / f"{prefix}-{it}").write_text(it)
            yield


@pytest.fixture
def connected():
    with connected_fleet(1):
        yield


@pytest.fixture
def first_seems_ended(connected, monkeypatch):
    """So does a writer on another machine, once its node has been given up on."""
    monkeypatch.setattr(authors.Author, "has_ended", lambda author: author.job_id == "silent")
    silent, this = [authors.this_process()._replace(job_id="silent")], authors.this_process
    monkeypatch.setattr(authors, "this_process", lambda: silent.pop() if silent else this())


def test_a_silent_write_whose_files_were_removed_does_not_succeed(first_seems_ended, output):
    with pytest.raises(OSError, match="took this one for ended"), committing(output, "old"):
        names_after_writing(output, "ab")
    assert sorted(os.listdir(output)) == ["new-a", "new-b"]


def test_a_silent_write_that_has_lost_no_file_succeeds(first_seems_ended, output):
    with committing(output, "old"):
        names_after_writing(output, "cd")
    assert sorted(os.listdir(output)) == ["new-c", "new-d", "old-a", "old-b"]


def test_a_write_that_could_not_remove_its_intent_keeps_its_files(connected, output, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(Staging, "_withdraw", lambda *_: None)
        names_after_writing(output, "ab", prefix="old")
    (left,) = intents.found_in(str(output))
    intents.give_up(left.path)
    assert names_after_writing(output, "ab") == ["new-a", "new-b", "old-a", "old-b"]


@pytest.mark.parametrize("state", ["connected", "first_seems_ended"])
def test_a_commit_that_fails_leaves_the_files_that_another_has_replaced(request, state, output):
    request.getfixturevalue(state)
    with contextlib.suppress(InterruptedError), committing(output, "old"):
        names_after_writing(output, "ab", prefix="old")
        raise InterruptedError
    assert sorted(os.listdir(output)) == ["old-a", "old-b"]


@pytest.mark.parametrize(
    ("contents", "prefix", "names"),
    [("c", "new", ["new-c"]), ("cd", "new", ["new-c", "new-d"]), ("ab", "old", ["old-a", "old-b"])],
)
def test_an_undo_outlasts_another_write_and_spares_its_files(connected, output, monkeypatch, contents, prefix, names):
    def undo_late(*arguments):
        names_after_writing(output, contents, prefix)
        undo(*arguments)

    undo = Staging._undo_unless_stopped
    monkeypatch.setattr(Staging, "_undo_unless_stopped", undo_late)
    with contextlib.suppress(InterruptedError), committing(output, "old"):
        raise InterruptedError
    assert sorted(os.listdir(output)) == names


@pytest.mark.parametrize("prefix", ["old", "new"])
def test_no_write_confirms_a_name_that_an_undo_is_removing(connected, output, monkeypatch, prefix):
    def choose_and_stall(*arguments):
        chosen = choose(*arguments)
        try:
            confirmed.extend(name for name in names_after_writing(output, "cd", "new") if name.startswith("new"))
            confirmed.extend(name for name in names_after_writing(output, "ae", prefix) if name.startswith(prefix))
        except OSError as error:
            errors.append(str(error))
        return chosen

    choose, confirmed, errors = intents.choose_for_removal, [], []
    monkeypatch.setattr(intents, "choose_for_removal", choose_and_stall)
    monkeypatch.setattr("treadle._output.staging._TIME_FOR_AN_UNDO_S", 0.5)
    with contextlib.suppress(InterruptedError), committing(output, "old"):
        raise InterruptedError
    assert {"new-c", "new-d"} <= set(confirmed) <= set(os.listdir(output))
    assert ["still removing" in error for error in errors] == [True] * (prefix == "old")


def test_a_commit_takes_its_names_from_one_that_began_after_it(connected, output):
    with committing(output, "old"):
        later = intents.Intent(hidden_path_in(str(output)) + INTENT_SUFFIX, authors.this_process(), 2)
        intents.declare(later, [f"{output}/old-{it}" for it in "ab"])
    intents.give_up(later.path)
    assert names_after_writing(output, "ab") == ["new-a", "new-b", "old-a", "old-b"]


@pytest.mark.xfail(strict=not OPEN_BUGS_MAY_PASS, reason="a name that a commit has taken over is in no intent")
def test_a_rerun_removes_a_file_that_two_commits_were_cut_short_over(stalled, output, monkeypatch):
    stalled.kill()
    stalled.wait()
    monkeypatch.setattr(Staging, "_undo_unless_stopped", lambda *_: None)
    with contextlib.suppress(InterruptedError), committing(output, "old"):
        raise InterruptedError
    assert names_after_writing(output, "ab") == ["new-a", "new-b"]


def test_a_node_that_gives_no_report_for_a_while_does_not_hide_a_jobs_end(stalled, output, monkeypatch):
    (intent,) = intents.found_in(str(output))
    author = intent.author._replace(process_table="another")
    stalled.kill()
    eventually(author.has_ended)
    silences, reports = [[], []], _native.reports
    monkeypatch.setattr(_native, "reports", lambda: silences.pop() if silences else reports())
    assert author.has_ended()


def test_the_cluster_tells_whether_a_driver_on_another_machine_has_ended(stalled, output):
    (intent,) = intents.found_in(str(output))
    author = intent.author._replace(process_table="another")
    assert not author.has_ended()
    stalled.kill()
    eventually(author.has_ended)
