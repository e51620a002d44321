"""A write of Daft's or Modin's that ends early shows nothing staged, marks nothing unwritten, and doubles no row."""

import contextlib
import os
import re
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest

from support.outputs import POINTS, files_under, markers_in, tree_of

ROWS = 400


@pytest.fixture
def top(tmp_path: Path) -> Path:
    (tmp_path / "in").mkdir()
    for start in range(0, ROWS, 100):
        pd.DataFrame({"id": range(start, start + 100)}).to_parquet(tmp_path / f"in/{start}.parquet", index=False)
    return tmp_path


def run(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command = list(map(str, [sys.executable, Path(__file__).with_name("ended_write.py"), *arguments]))
    environment = os.environ | {"DO_NOT_TRACK": "1"}
    result = subprocess.run(command, env=environment, check=False, stderr=subprocess.PIPE, text=True)
    print(result.stderr)
    return result


def succeeds(*arguments: str | Path) -> bool:
    return not run(*arguments).returncode


def refusal_of(*arguments: str | Path) -> str:
    _, found, message = run(*arguments).stderr.rpartition("UnfinishedWriteError: ")
    assert found
    return message


def delete_listed_files(message: str) -> None:
    for path in re.findall(r"^  (/.*)$", message, re.MULTILINE):
        os.remove(path)


def ids_in(lake: Path) -> list[int]:
    """Reads as the least careful reader does, which takes every file at any depth."""
    assert all(Path(name).parent == Path("output") for name in files_under(lake))
    return sorted(key for name in files_under(lake) for key in pd.read_parquet(lake / name)["id"])


@pytest.mark.parametrize("how", ["raise", "die"])
@pytest.mark.parametrize("point", POINTS)
@pytest.mark.parametrize("writer", ["daft", "daft-checkpoint", "modin"])
def test_a_rerun_leaves_what_it_would_after_a_direct_write(writer: str, point: str, how: str, top: Path) -> None:
    assert not succeeds(writer, top, how, point)
    left = ids_in(top / "lake")
    assert bool(left) == (point == "committed") or point == "committing"
    if left and writer != "modin":  # Modin's rerun has the same names.
        delete_listed_files(refusal_of(writer, top))
        assert not ids_in(top / "lake")
    if not succeeds(writer, top):  # A killed driver's task may have added its file since.
        assert (point, how, left) == ("committing", "die", [])
        delete_listed_files(refusal_of(writer, top))
        assert succeeds(writer, top)
    assert ids_in(top / "lake") == list(range(ROWS))
    assert not [name for name in tree_of(top / "lake") if "treadle" in name]


@pytest.mark.parametrize("how", ["raise", "die"])
def test_a_write_that_ends_as_it_seals_its_checkpoint_stops_its_rerun(how: str, top: Path) -> None:
    assert not succeeds("daft-checkpoint", top, how, "sealing")
    assert "an empty checkpoint" in refusal_of("daft-checkpoint", top)
    assert ids_in(top / "lake") == list(range(ROWS))
    for folder in "lake", "checkpoint":
        shutil.rmtree(top / folder, ignore_errors=True)
    assert succeeds("daft-checkpoint", top) and ids_in(top / "lake") == list(range(ROWS))


def test_an_overwrite_clears_an_unfinished_write(top: Path) -> None:
    assert not succeeds("daft", top, "die", "committed")
    assert succeeds("daft-overwrite", top)
    assert ids_in(top / "lake") == list(range(ROWS)) and not markers_in(top / "lake/output")


def test_the_rerun_of_an_overwrite_under_a_checkpoint_keeps_every_row(top: Path) -> None:
    assert not succeeds("daft-checkpoint-overwrite", top, "fail")
    assert succeeds("daft-checkpoint-overwrite", top) and ids_in(top / "lake") == list(range(ROWS))


def test_an_overwrite_removes_no_row_that_its_checkpoint_skips(top: Path) -> None:
    assert succeeds("daft-checkpoint-overwrite", top)
    assert "or empty the checkpoint" in refusal_of("daft-checkpoint-overwrite", top)
    assert ids_in(top / "lake") == list(range(ROWS)) and not markers_in(top / "lake/output")
    shutil.rmtree(top / "checkpoint")
    assert succeeds("daft-checkpoint-overwrite", top) and ids_in(top / "lake") == list(range(ROWS))


def test_an_overwrite_that_ends_as_it_seals_its_checkpoint_stops_its_rerun(top: Path) -> None:
    assert not succeeds("daft-checkpoint-overwrite", top, "raise", "sealing")
    assert "Empty that, delete the marker" in refusal_of("daft-checkpoint-overwrite", top)
    shutil.rmtree(top / "checkpoint", ignore_errors=True)
    os.remove(*markers_in(top / "lake/output"))
    assert succeeds("daft-checkpoint-overwrite", top) and ids_in(top / "lake") == list(range(ROWS))


def test_a_sink_that_fails_midway_stops_its_checkpoints_rerun(top: Path) -> None:
    (top / "lake").mkdir()
    (top / "lake/full").touch()
    assert not succeeds("daft-checkpoint-sink", top)
    (top / "lake/full").unlink()
    taken = (top / "lake/rows").read_text()
    assert "drop repeated keys" in refusal_of("daft-checkpoint-sink", top)
    assert (top / "lake/rows").read_text() == taken
    (top / "lake/rows").unlink()
    shutil.rmtree(top / "checkpoint")
    assert succeeds("daft-checkpoint-sink", top) and succeeds("daft-checkpoint-sink", top)
    assert sorted(map(int, (top / "lake/rows").read_text().split())) == list(range(ROWS))


def rerun_sql(top: Path) -> bool:
    """The database may have taken some of a task's rows, so the rerun needs its user's consent."""
    [marker] = markers_in(top / "checkpoint")
    assert marker in refusal_of("daft-checkpoint-sql", top)
    os.remove(marker)
    return succeeds("daft-checkpoint-sql", top)


def test_a_checkpoint_keeps_the_work_of_the_tasks_that_finished_before_one_failed(top: Path) -> None:
    assert not succeeds("daft-checkpoint", top, "fail")
    kept = ids_in(top / "lake")
    (top / "computed").unlink()
    assert kept and succeeds("daft-checkpoint", top) and succeeds("daft-checkpoint", top)
    computed = list(map(int, (top / "computed").read_text().split()))
    assert ids_in(top / "lake") == sorted(kept + computed) == list(range(ROWS))


def test_a_checkpoint_has_no_key_whose_row_the_sink_has_not_taken(top: Path) -> None:
    (top / "lake").mkdir()
    with contextlib.closing(sqlite3.connect(top / "lake/db", isolation_level=None)) as database:
        database.execute("create table sales(id, same)")
        database.execute("create trigger refuse before insert on sales begin select raise(abort, 'closed'); end")
        assert not succeeds("daft-checkpoint-sql", top)
        database.execute("drop trigger refuse")
        assert rerun_sql(top) and succeeds("daft-checkpoint-sql", top)
        assert [key for (key,) in database.execute("select id from sales order by id")] == list(range(ROWS))


def test_a_checkpoint_keeps_what_a_sink_took_before_it_failed(top: Path) -> None:
    (top / "lake").mkdir()
    with contextlib.closing(sqlite3.connect(top / "lake/db", isolation_level=None)) as database:
        database.execute("create table sales(id, same)")
        is_full = "(select count(*) from sales) >= 300"
        database.execute(
            f"create trigger refuse before insert on sales when {is_full} begin select raise(abort, ''); end"
        )
        assert not succeeds("daft-checkpoint-sql", top)
        database.execute("drop trigger refuse")
        assert rerun_sql(top)
        assert [key for (key,) in database.execute("select id from sales order by id")] == list(range(ROWS))
