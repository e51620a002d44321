"""Files that have left the stores are seen by no reader until their commit, and are whole after it."""

import os

import pytest
from fsspec.implementations.local import LocalFileSystem

import treadle
from support.outputs import files_under
from treadle._output.files import StagedFile
from treadle._output.marking import Marking
from treadle._output.staging import Batch, Staging
from treadle.exceptions import UnfinishedWriteError

pytestmark = pytest.mark.treadle_only("tests how Treadle stages the libraries' files")


@pytest.mark.parametrize("is_the_callers", [True, False])
def test_files_that_were_set_aside_appear_only_with_their_commit(job, tmp_path, monkeypatch, is_the_callers):
    monkeypatch.setattr(Staging, "_is_seen_by_nodes", lambda *_: is_the_callers)
    attempts = [{"a": b"1", "b": b"", "c": os.urandom(5_000_001)}, {"d": b""}, {}, {"e": b"22"}, {"f": b"3" * 4096}]
    with Staging() as staging:
        folder, batches = staging.folder(LocalFileSystem(), str(output := tmp_path / "output")), []
        for files in attempts:
            staged = [StagedFile(folder, str(output / name), number) for number, name in enumerate(files)]
            batches.append(staging.set_aside(Batch(staged, treadle.put([*files.values()]))))
        assert os.listdir(output) == []
        staging.commit(batches)
    written = {path.name: path.read_bytes() for path in output.iterdir()}
    assert written == {name: content for files in attempts for name, content in files.items()}


@pytest.mark.parametrize("is_the_callers", [True, False])
def test_a_commit_that_fails_removes_nothing_and_leaves_a_marker(job, tmp_path, monkeypatch, is_the_callers):
    monkeypatch.setattr(Staging, "_is_seen_by_nodes", lambda *_: is_the_callers)
    (output := tmp_path / "output").joinpath("blocked").mkdir(parents=True)
    for name in ("old", "replaced"):
        (output / name).write_text("0")
    with pytest.raises(IsADirectoryError), Staging() as staging:
        folder = staging.folder(LocalFileSystem(), str(output))
        files = [StagedFile(folder, str(output / name), 0) for name in ("a", "b", "replaced", "blocked", "c", "d")]
        batches = [Batch([file], treadle.put([b"1"])) for file in files]
        batches[::2] = map(staging.set_aside, batches[::2])
        staging.marking(folder).will_add()
        staging.commit(batches)
    with pytest.raises(UnfinishedWriteError) as refused:
        Marking(folder).will_add()
    assert set(map(os.path.basename, refused.value.files)) == {*files_under(output), "blocked"} - {"old"}
    assert {"a", "b", "old", "replaced"} <= files_under(output).keys()


def test_files_stay_in_the_stores_if_their_disk_has_none_without_names(job, tmp_path, monkeypatch):
    monkeypatch.setattr(os, "O_TMPFILE", os.O_DIRECTORY)
    with Staging() as staging:
        folder = staging.folder(LocalFileSystem(), str(tmp_path))
        batch = Batch([StagedFile(folder, str(tmp_path / "a"), 0)], treadle.put([b"1"]))
        assert staging.set_aside(batch) is batch
