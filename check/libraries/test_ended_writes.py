"""A write of Daft's or Modin's that ends early shows readers nothing staged, and marks nothing unwritten as done."""

import contextlib
import os
import sqlite3
import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest

from support.outputs import POINTS, files_under, tree_of

ROWS = 400


@pytest.fixture
def top(tmp_path: Path) -> Path:
    (tmp_path / "in").mkdir()
    for start in range(0, ROWS, 100):
        pd.DataFrame({"id": range(start, start + 100)}).to_parquet(tmp_path / f"in/{start}.parquet", index=False)
    return tmp_path


def succeeds(*arguments: str | Path) -> bool:
    command = [sys.executable, Path(__file__).with_name("ended_write.py"), *arguments]
    return not subprocess.run(list(map(str, command)), env=os.environ | {"DO_NOT_TRACK": "1"}, check=False).returncode


def ids_in(lake: Path) -> list[int]:
    """Reads as the least careful reader does, which takes every file at any depth."""
    assert all(Path(name).parent == Path("output") for name in files_under(lake))
    return sorted(key for name in files_under(lake) for key in pd.read_parquet(lake / name)["id"])


@pytest.mark.parametrize("how", ["raise", "die"])
@pytest.mark.parametrize("point", POINTS)
@pytest.mark.parametrize("writer", ["daft", "daft-checkpoint", "modin"])
def test_a_rerun_leaves_what_it_would_after_a_direct_write(writer: str, point: str, how: str, top: Path) -> None:
    assert not succeeds(writer, top, how, point)
    if (writer, how) == ("daft", "raise"):
        assert not ids_in(top / "lake")
    else:
        assert bool(ids_in(top / "lake")) == (point == "committed") or point == "committing"
    assert succeeds(writer, top)
    assert ids_in(top / "lake") == list(range(ROWS))
    assert not [name for name in tree_of(top / "lake") if ".treadle" in name]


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
        assert succeeds("daft-checkpoint-sql", top) and succeeds("daft-checkpoint-sql", top)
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
        assert succeeds("daft-checkpoint-sql", top)
        assert [key for (key,) in database.execute("select id from sales order by id")] == list(range(ROWS))
