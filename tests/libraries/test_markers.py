"""A write that returns has added each row once. One that does not leaves a marker, which stops later appends."""

import contextlib
import hashlib
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import dask.dataframe as dd
import fsspec
import pandas as pd
import polars
import pytest
from fsspec.implementations.local import LocalFileSystem
from pyarrow.fs import FSSpecHandler, PyFileSystem, SubTreeFileSystem

import treadle
from support import eventually
from support.mock_s3 import mock_s3
from support.outputs import end_write_at, markers_in
from treadle._output import marking, permits, placing
from treadle._output.files import StagedFile
from treadle._output.folder import Folder, arrow_folder
from treadle._output.markers import Entry
from treadle._output.marking import Marking
from treadle._output.staging import Batch, Staging
from treadle.exceptions import UnfinishedWriteError
from treadle.util.dask import enable_dask_on_treadle

pytestmark = [
    pytest.mark.treadle_only("tests how Treadle commits the libraries' files"),
    pytest.mark.usefixtures("job"),
]


@pytest.fixture(params=["the caller's", "the nodes'"])
def output(request, tmp_path, monkeypatch):
    monkeypatch.setattr(Staging, "_is_seen_by_nodes", lambda *_: request.param == "the caller's")
    return tmp_path / "output"


@pytest.fixture
def silent(monkeypatch):
    """Every write is as if it were paused or killed, and is soon taken for ended."""
    monkeypatch.setattr(marking, "_PULSE_S", 1000)
    monkeypatch.setattr(marking, "_SILENCE_S", 0.1)


@contextlib.contextmanager
def committing(output, *names, overwrites=False):
    """Is a write that has committed its first file, and commits the others at the end of the block."""
    with Staging() as staging:
        folder = staging.folder(LocalFileSystem(), str(output))
        batches = [Batch([StagedFile(folder, f"{output}/{name}", 0)], treadle.put([b"rows"])) for name in names]
        if overwrites:
            staging.marking(folder).overwrite()
        else:
            staging.marking(folder).will_add({f"{output}/{name}" for name in names}.__contains__)
        staging.declare(batches)
        staging.commit(batches[:1])
        yield
        staging.commit(batches[1:])


def write(output, *names, **options):
    with committing(output, *names, **options):
        pass
    return sorted(os.listdir(output))


def fail(output, *names):
    with contextlib.suppress(InterruptedError), committing(output, *names):
        raise InterruptedError


def refusal_of(write, *arguments, **options):
    with pytest.raises(UnfinishedWriteError) as refused:
        write(*arguments, **options)
    assert all(path in str(refused.value) for path in (*refused.value.files, *refused.value.markers))
    return refused.value


@pytest.mark.parametrize(
    ("deleted", "names"), [(["files"], ["new"]), (["markers"], ["a", "new"]), (["markers", "files"], ["new"])]
)
def test_a_failed_commit_stops_appends_until_its_errors_advice_is_taken(output, deleted, names):
    write(output, "earlier")
    fail(output, "a", "b")
    for _ in range(2):
        error = refusal_of(write, output, "new")
        assert error.files == [f"{output}/a"] and error.markers == markers_in(output)
    for path in (path for kind in deleted for path in getattr(error, kind)):
        os.remove(path)
    assert write(output, "new") == sorted(["earlier", *names])


def test_a_write_that_replaces_all_that_was_left_goes_ahead(output):
    for _ in range(2):
        fail(output, "a", "b")
    assert len(refusal_of(write, output, "new").markers) == 2
    assert write(output, "a", "b") == ["a", "b"]


def test_no_write_removes_a_file_that_another_program_has_replaced(output):
    fail(output, "a", "b")
    (output / "a").write_text("newer")
    refusal_of(write, output, "new")
    assert (output / "a").read_text() == "newer"


def test_a_commit_that_fails_leaves_the_files_of_a_write_that_has_taken_its_place(output, silent):
    with contextlib.suppress(InterruptedError), committing(output, "a", "b"):
        write(output, "a", "b")
        raise InterruptedError
    assert sorted(os.listdir(output)) == ["a", "b"]


def test_a_silent_write_whose_files_an_error_has_listed_adds_nothing_when_it_wakes(output, silent):
    with pytest.raises(UnfinishedWriteError, match="stopped"), committing(output, "a", "b"):
        listed = refusal_of(write, output, "new").files
    assert listed == refusal_of(write, output, "new").files == [f"{output}/a"]
    os.remove(*listed)
    assert write(output, "new") == ["new"]


def test_a_write_that_wakes_after_an_overwrite_adds_nothing(output):
    with pytest.raises(UnfinishedWriteError, match="stopped"), committing(output, "a", "b"):
        write(output, "new", overwrites=True)
    assert sorted(os.listdir(output)) == ["a", "new"]  # The library itself removes an overwrite's old files.


def test_a_write_that_is_stopped_just_after_its_check_adds_nothing(tmp_path, monkeypatch):
    def overwrite_and_place(content, target, permit):
        monkeypatch.setattr(placing, "place", place)
        write(tmp_path, "new", overwrites=True)
        return place(content, target, permit)

    place = placing.place
    with pytest.raises(UnfinishedWriteError, match="stopped"), Staging() as staging:
        staging.marking(folder := staging.folder(LocalFileSystem(), str(tmp_path))).will_add()
        batch = staging.set_aside(Batch([StagedFile(folder, f"{tmp_path}/late", 0)], treadle.put([b"rows"])))
        staging.declare([batch])
        monkeypatch.setattr(placing, "place", overwrite_and_place)
        staging.commit([batch])
    assert os.listdir(tmp_path) == ["new"]


@pytest.mark.parametrize("fails", [False, True])
def test_an_append_waits_for_a_commit_that_is_alive(output, fails):
    with ThreadPoolExecutor(1) as thread:
        with contextlib.suppress(InterruptedError), committing(output, "a", "b"):
            later = thread.submit(write, output, "new")
            time.sleep(2.5)
            assert not later.done()
            if fails:
                raise InterruptedError
        assert refusal_of(later.result) if fails else later.result() == ["a", "b", "new"]


def test_many_appends_at_once_all_succeed(output):
    with ThreadPoolExecutor(6) as threads:
        list(threads.map(lambda it: write(output, f"{it}/a", f"{it}-b", f"{it}-c"), range(18)))
    assert len(os.listdir(output)) == 3 * 18


def test_a_direct_write_lets_others_by_and_leaves_a_marker_of_what_has_changed(tmp_path):
    (tmp_path / "earlier").touch()
    os.utime(tmp_path / "earlier", (0, 0))
    with contextlib.suppress(InterruptedError), Marking(Folder(LocalFileSystem(), str(tmp_path))) as direct:
        direct.enter(Entry("lasting"), Entry("direct"))
        write(tmp_path, "beside")
        (tmp_path / "own").touch()
        raise InterruptedError
    assert refusal_of(write, tmp_path, "new").files == [f"{tmp_path}/beside", f"{tmp_path}/own"]


@pytest.mark.parametrize("wrap", [False, True], ids=["s3fs", "s3fs in pyarrow"])
def test_a_direct_write_to_a_store_with_whole_seconds_lists_exactly_its_own_files(tmp_path, wrap):
    with mock_s3(tmp_path / "log") as options:
        (fs := fsspec.filesystem("s3", **options)).mkdir("lake")
        folder = arrow_folder(PyFileSystem(FSSpecHandler(fs)), "lake/rows") if wrap else Folder(fs, "lake/rows")
        time.sleep(1 - time.time() % 1)
        fs.pipe_file("lake/rows/earlier", b"rows")
        with contextlib.suppress(InterruptedError), Marking(folder) as direct:
            direct.enter(Entry("direct"))
            fs.pipe_file("lake/rows/own", b"rows")
            raise InterruptedError
        assert refusal_of(Marking(folder).will_add).files == ["lake/rows/own"]


def test_a_write_that_cannot_be_fenced_stops_every_other_although_it_has_left_no_file(tmp_path):
    folder = Folder(LocalFileSystem(), str(tmp_path))
    with contextlib.suppress(InterruptedError), Marking(folder) as direct:
        direct.enter(Entry("lasting"), Entry("direct"), Entry("tasks"))
        assert "under way" in str(refusal_of(write, tmp_path, "new", overwrites=True))
        direct.check()
        raise InterruptedError
    for overwrites in False, True:
        error = refusal_of(write, tmp_path, "new", overwrites=overwrites)
    os.remove(*error.markers)
    assert write(tmp_path, "new") == ["new"]


def test_a_request_that_may_yet_arrive_stops_other_writes(tmp_path):
    folder = Folder(fsspec.filesystem("memory"), str(tmp_path))
    with contextlib.suppress(InterruptedError), Marking(folder) as first:
        first.enter(Entry("file", "on its way"))
        raise InterruptedError
    for begin in Marking(folder).will_add, Marking(folder).stop_others:
        assert "late request" in str(refusal_of(begin))


def test_a_direct_write_to_a_store_without_times_stops_appends_and_lists_nothing(tmp_path):
    inner = PyFileSystem(FSSpecHandler(fs := fsspec.filesystem("memory")))
    folder = arrow_folder(SubTreeFileSystem(str(tmp_path), inner), "rows")
    fs.pipe_file(f"{tmp_path}/rows/earlier", b"rows")
    with contextlib.suppress(InterruptedError), Marking(folder) as direct:
        direct.enter(Entry("direct"))
        raise InterruptedError
    error = refusal_of(Marking(folder).will_add)
    assert not error.files
    folder.fs.rm_file(*error.markers)
    Marking(folder).will_add()


@pytest.mark.parametrize("has_finished", [False, True])
def test_the_intent_of_an_older_release_counts_as_a_marker(output, has_finished):
    digests = [hashlib.blake2b(name, digest_size=8).hexdigest() for name in (b"day=1/a", b"b")]
    for note in [".by-2-0123456789abcdef-7-1-ab-cd", "-".join([".files", *digests]), *[".finished"] * has_finished]:
        (output / f".treadle-{'0' * 32}-intent" / note).mkdir(parents=True)
    (output / "day=1").mkdir()
    (output / "day=1/a").touch()
    (output / "earlier").touch()
    if not has_finished:
        assert refusal_of(write, output, "new").files == [f"{output}/day=1/a"]
        (output / "day=1/a").unlink()
    assert write(output, "new") == ["day=1", "earlier", "new"]


def test_a_marker_that_only_another_user_can_read_stops_an_append(tmp_path, monkeypatch):
    def refuse(_fs, path):
        raise PermissionError if os.path.exists(path) else FileNotFoundError

    fail(tmp_path, "a", "b")
    monkeypatch.setattr(LocalFileSystem, "cat_file", refuse)
    assert "Only its user" in str(refusal_of(write, tmp_path, "new"))


def frame(start=0):
    return dd.from_pandas(pd.DataFrame({"number": range(start, start + 60)}), npartitions=6)


def numbers_in(folder):
    return sorted(pd.read_parquet(folder).number)


def fail_in_commit(monkeypatch, write, *arguments, **options):
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        end_write_at("committed", "raise", patch.setattr)
        write(*arguments, **options)


@pytest.fixture
def enabled():
    with enable_dask_on_treadle():
        yield


@pytest.mark.usefixtures("enabled")
@pytest.mark.parametrize("how", ["raise", "die"])
def test_dask_does_not_append_parquet_to_an_unfinished_write(tmp_path, monkeypatch, how):
    frame().to_parquet(tmp_path)
    if how == "die":
        environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
        assert subprocess.run([sys.executable, __file__, tmp_path], env=environment, check=False).returncode == -9
    else:
        fail_in_commit(monkeypatch, frame(60).to_parquet, tmp_path, name_function="new-{}.parquet".format)
    for path in refusal_of(frame(60).to_parquet, tmp_path, append=True, ignore_divisions=True).files:
        os.remove(path)
    frame(60).to_parquet(tmp_path, append=True, ignore_divisions=True)
    assert numbers_in(tmp_path) == list(range(120)) and len(os.listdir(tmp_path)) == 12


@pytest.mark.usefixtures("enabled")
def test_dask_does_not_append_parquet_past_a_gap_in_the_numbers(tmp_path):
    def keep_only_the_second(rows):
        if rows.number.iloc[0] != 70:
            eventually((tmp_path / "part.7.parquet").exists)
            raise ZeroDivisionError
        return rows

    options = {"append": True, "ignore_divisions": True}
    frame().to_parquet(tmp_path)
    with pytest.raises(ZeroDivisionError):
        frame(60).partitions[:2].map_partitions(keep_only_the_second, meta=frame()).to_parquet(tmp_path, **options)
    os.remove(*refusal_of(frame(60).to_parquet, tmp_path, **options).files)
    for start in 60, 120:
        frame(start).to_parquet(tmp_path, **options)
    assert numbers_in(tmp_path) == list(range(180))


@pytest.mark.usefixtures("enabled")
def test_dask_writes_again_under_the_same_names_or_with_overwrite(tmp_path, monkeypatch):
    named = {"name_function": "rows-{}.parquet".format}
    for rerun in named, {"overwrite": True}:
        fail_in_commit(monkeypatch, frame().to_parquet, tmp_path, **named)
        refusal_of(frame().to_parquet, tmp_path)
        frame().to_parquet(tmp_path, **rerun)
        assert numbers_in(tmp_path) == list(range(60)) and len(os.listdir(tmp_path)) == 6


@pytest.mark.usefixtures("enabled")
def test_dask_raises_if_the_same_names_were_in_other_partitions(tmp_path, monkeypatch):
    fail_in_commit(monkeypatch, frame().assign(day=1).to_parquet, tmp_path, partition_on="day")
    assert all("day=1" in it for it in refusal_of(frame().assign(day=2).to_parquet, tmp_path, partition_on="day").files)


@pytest.mark.usefixtures("enabled")
def test_dask_does_not_append_to_a_file_that_has_part_of_an_earlier_append(tmp_path, monkeypatch):
    options, path = {"single_file": True, "index": False, "mode": "a"}, tmp_path / "sales.csv"
    frame().to_csv(str(path), **options)
    size = path.stat().st_size
    fail_in_commit(monkeypatch, frame(60).to_csv, str(path), header=False, **options)
    frame().to_csv(f"{tmp_path}/other.csv", **options)
    assert f"{path}, which had {size} bytes" in str(refusal_of(frame(60).to_csv, str(path), header=False, **options))
    os.truncate(path, size)
    frame(60).to_csv(str(path), header=False, **options)
    assert pd.read_csv(path).number.tolist() == list(range(120)) and len(os.listdir(tmp_path)) == 2


@pytest.mark.usefixtures("enabled")
def test_a_files_former_size_includes_what_was_appended_while_the_query_ran(tmp_path, monkeypatch):
    def append_and_give(rows):
        if rows.number.iloc[0] == 0:
            path.write_text("earlier\nmeanwhile\n")
        return rows

    (path := tmp_path / "sales.csv").write_text("earlier\n")
    rows, options = frame().partitions[0], {"single_file": True, "mode": "a"}
    fail_in_commit(monkeypatch, rows.map_partitions(append_and_give, meta=rows).to_csv, str(path), **options)
    assert "which had 18 bytes" in str(refusal_of(rows.to_csv, str(path), **options))


@pytest.mark.usefixtures("enabled")
def test_no_reader_of_a_folder_counts_a_file_that_a_killed_commit_left_in_its_permit(tmp_path, monkeypatch):
    frame().to_parquet(tmp_path)
    permits.grant(granted := permits.for_targets([str(target := tmp_path / "part.0.parquet")]))
    with monkeypatch.context() as patch:
        patch.setattr(os, "rename", lambda *_: None)
        placing.place(target.read_bytes(), str(target), *granted.values())
    assert len(list(tmp_path.glob(".treadle-*/_started*"))) == 1
    for read in pd.read_parquet, dd.read_parquet, lambda it: polars.read_parquet(f"{it}/**/*.parquet"):
        assert len(read(tmp_path)) == 60
    with pytest.raises(polars.exceptions.InvalidOperationError, match="extensions"):
        polars.read_parquet(tmp_path)


if __name__ == "__main__":
    with treadle.init("local", num_cpus=2), enable_dask_on_treadle():
        end_write_at("committed", "die")
        frame(60).to_parquet(sys.argv[1], name_function="new-{}.parquet".format)
