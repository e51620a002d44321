"""Files that have left the stores are seen by no reader until their commit, and are whole after it."""

import os

import pytest
from fsspec.implementations.local import LocalFileSystem

import treadle
from treadle._output.files import StagedFile
from treadle._output.staging import Batch, Staging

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
