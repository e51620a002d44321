"""`Partitions` reads files as people have them, and writes its own with one commit."""

import datetime as dt
import os
import signal
from decimal import Decimal
from pathlib import Path

import fsspec
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs
import pyarrow.parquet as pq
import pytest

import treadle
from support import ON_RAY, eventually

if ON_RAY:
    pytest.skip("treadle_only: Ray has no such module", allow_module_level=True)

from drills.waiters import PROMISE_S
from support.fleets import connected_fleet
from support.mock_s3 import ENVIRONMENT, mock_s3
from support.runs import named_run
from treadle import tables
from treadle._output.staging import Staging
from treadle.exceptions import UnfinishedWriteError, UnsupportedError
from treadle.tables import _parts

SALES = pa.table({"id": np.arange(3000), "town": ["Leeds", "Lyon", None] * 1000})


def save(path, columns, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path, **options)


def in_parts(table, count=4):
    size = -(-len(table) // count) or 1
    return tables.Partitions(treadle.put(table.slice(start, size)) for start in range(0, len(table) or 1, size))


def files_in(folder):
    return sorted(str(it.relative_to(folder)) for it in Path(folder).rglob("*") if it.is_file())


@pytest.fixture(autouse=True)
def small_tasks(monkeypatch):
    monkeypatch.setattr(_parts.Budget, "of_cluster", lambda: _parts.Budget(6, 16 << 10))


def test_lost_steps_are_made_again_with_the_same_bytes(tmp_path):
    random = np.random.default_rng(0)
    events = pa.table({"user": random.zipf(1.3, 40_000) % 5000, "cents": random.random(40_000)})
    users = pa.table({"user": np.arange(4000), "town": [f"town {it % 7}" for it in range(4000)]})
    save(tmp_path / "events.parquet", events, row_group_size=1000)
    save(tmp_path / "users.parquet", users, row_group_size=1000)
    with connected_fleet(1, cpus=0) as fleet:
        nodes = fleet.start(2, cpus=1)
        eventually(lambda: len(treadle.nodes()) == 3)
        read = tables.read_parquet(tmp_path / "events.parquet").join(
            tables.read_parquet(tmp_path / "users.parquet"), "user"
        )
        totals = read.group_by(["town", "user"]).aggregate([("cents", "sum"), ("cents", "stddev")])
        ordered = totals.sort_by([("cents_sum", "descending")])
        expected = ordered.map(lambda table: table).collect()
        for node in nodes:
            fleet.kill(node)
        fleet.start(2, cpus=1)
        assert pa.concat_tables(treadle.get(list(ordered), timeout=2 * PROMISE_S)).equals(expected)
        assert len(expected) == len(events["user"].unique())


@pytest.mark.usefixtures("job")
class TestReading:
    def test_untidy_files_read_like_clean_ones(self, tmp_path):
        save(tmp_path / "year=2026/zip=007/a.parquet", {"id": pa.array([1], pa.int8()), "note": [None]})
        save(
            tmp_path / "year=2026/zip=010/b", {"note": pa.array([None], pa.float64()), "id": pa.array([2], pa.int32())}
        )
        save(tmp_path / "year=2027/zip=a%2Fb/c.parquet", {"id": [2**40], "note": pa.array(["x"]).dictionary_encode()})
        save(
            tmp_path / "year=2027/zip=a%2Fb/d.parquet", {"id": pa.array([], pa.string()), "note": pa.array([], "int8")}
        )
        save(tmp_path / "year=__HIVE_DEFAULT_PARTITION__/e.parquet", {"id": [4], "note": ["y"], "extra": [True]})
        for litter in "_SUCCESS", "year=2026/.a.parquet.crc", "_temporary/0/f.parquet", "year=2026_$folder$":
            (tmp_path / litter).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / litter).write_text("litter")
        expected = {
            "id": [1, 2, 2**40, 4],
            "note": [None, None, "x", "y"],
            "extra": [None, None, None, True],
            "year": pa.array([2026, 2026, 2027, None], pa.int32()),
            "zip": ["007", "010", "a/b", None],
        }
        assert tables.read_parquet(tmp_path).collect().equals(pa.table(expected))
        some = tables.read_parquet(f"file://{tmp_path}/", columns=["zip", "extra"])
        assert some.collect().equals(pa.table(expected).select(["zip", "extra"]))
        assert some.group_by([]).aggregate([([], "count_all")]).collect().to_pydict() == {"count_all": [4]}

    def test_row_groups_are_spread_and_keep_their_order(self, tmp_path, monkeypatch):
        save(tmp_path / "a.parquet", SALES[:2900], row_group_size=100)
        save(tmp_path / "b.parquet", SALES[2900:])
        monkeypatch.chdir(tmp_path)
        found = tables.read_parquet(["a.parquet", Path("b.parquet")])
        assert 2 < len(found) < 10
        assert found.collect().equals(SALES)
        assert found.group_by([]).aggregate([([], "count_all")]).collect().to_pydict() == {"count_all": [3000]}

    def test_a_name_with_a_dot_is_no_path(self, tmp_path):
        save(tmp_path / "a.parquet", {"a": [{"b": 1, "c": 2}], "a.b": [3]})
        assert tables.read_parquet(tmp_path, columns=["a.b"]).collect().to_pydict() == {"a.b": [3]}
        assert tables.read_parquet(tmp_path, columns=["a"]).collect().to_pydict() == {"a": [{"b": 1, "c": 2}]}

    def test_an_error_names_the_file_and_the_column(self, tmp_path):
        save(tmp_path / "a.parquet", {"id": [-1], "note": [1]})
        save(tmp_path / "b.parquet", {"id": pa.array([2**64 - 1], pa.uint64()), "note": ["x"]})
        with pytest.raises(TypeError, match=r"'note' has the type string in .*b.parquet, but int64 in .*a.parquet"):
            tables.read_parquet(tmp_path)
        with pytest.raises(ValueError, match=r"'id' of .*b.parquet has the type uint64, and does not fit in int64"):
            tables.read_parquet(tmp_path, columns=["id"]).collect()
        as_text = tables.read_parquet(tmp_path, schema=pa.schema({"note": pa.string()}))
        assert as_text.collect().to_pydict() == {"note": ["1", "x"]}
        with pytest.raises(ValueError, match="no column 'nope'"):
            tables.read_parquet(tmp_path, columns=["nope"])
        with pytest.raises(FileNotFoundError, match="nope"):
            tables.read_parquet(tmp_path / "nope")
        (tmp_path / "c.parquet").touch()
        with pytest.raises(ValueError, match=r"c.parquet cannot be read as Parquet"):
            tables.read_parquet(tmp_path)

    def test_a_list_of_paths_has_its_hive_folders_which_fill_a_blank_column(self, tmp_path):
        save(tmp_path / "k=1/a.parquet", {"k": pa.nulls(1, pa.int64()), "v": [1]})
        save(tmp_path / "k=2/a.parquet", {"v": [2]})
        found = tables.read_parquet([tmp_path / "k=1", f"file://{tmp_path}/k=2/a.parquet"])
        assert found.collect().to_pydict() == {"k": [1, 2], "v": [1, 2]}

    def test_the_categories_of_many_files_fit_together(self, tmp_path):
        for file in range(4):
            words = pa.array([f"{file} {it}" for it in range(100)]).cast(pa.dictionary(pa.int8(), pa.string()))
            save(tmp_path / f"{file}.parquet", {"word": words})
        assert len(tables.read_parquet(tmp_path).group_by("word").aggregate([]).collect()) == 400

    @pytest.mark.parametrize(
        ("files", "words"),
        [
            ({"k=007/a": {"v": [1]}, "k=1/a": {"k": [1], "v": [2]}}, "integers in some files, but text in .*k=007"),
            ({"k=%E9/a": {"v": [1]}}, "not UTF-8"),
            ({"a": {"v": [{"x": [Decimal("0.1")]}]}, "b": {"v": [{"y": 1, "x": [0.5]}]}}, "give it one type"),
        ],
    )
    def test_a_value_that_would_change_is_refused(self, tmp_path, files, words):
        for name, columns in files.items():
            save(tmp_path / name, columns)
        with pytest.raises((TypeError, ValueError), match=words):
            tables.read_parquet(tmp_path)

    def test_a_file_that_changes_after_it_was_listed_is_an_error(self, tmp_path):
        save(tmp_path / "a.parquet", {"id": [1]})
        found = tables.read_parquet(tmp_path)
        save(tmp_path / "a.parquet", {"id": [2]})
        with pytest.raises(OSError, match=r"a.parquet has changed"):
            found.collect()

    def test_a_day_with_no_files(self, tmp_path):
        assert tables.read_parquet(tmp_path).collect().shape == tables.Partitions([]).collect().shape == (0, 0)
        with pytest.raises(ValueError, match="There are no files"):
            tables.read_parquet(tmp_path, columns=["id"])
        nothing = tables.read_parquet(tmp_path, schema=pa.schema({"id": pa.int64(), "cents": pa.int64()}))
        totals = nothing.join(in_parts(SALES), "id").group_by("town").aggregate([("cents", "sum")]).sort_by("town")
        totals.write_parquet(tmp_path / "out")
        assert pq.read_table(tmp_path / "out").to_pydict() == {"town": [], "cents_sum": []}
        assert len(in_parts(SALES).join(nothing, "id").collect()) == len(SALES)


@pytest.mark.usefixtures("job")
class TestMapping:
    def test_a_function_runs_once_for_each_partition_however_its_result_is_used(self):
        noisy = (
            in_parts(SALES)
            .sort_by("id")
            .map(lambda it: it.append_column("noise", [np.random.default_rng().random(len(it))]))
        )
        both = noisy.join(noisy, "id", right_suffix="_r").collect()
        assert len(both) == len(SALES) and both["noise"].equals(both["noise_r"])

    def test_polars_may_do_the_work_and_schemas_may_differ(self):
        parts = tables.Partitions(
            map(treadle.put, [pa.table({"a": pa.array([2], pa.int8())}), pl.DataFrame({"a": [1], "b": ["x"]})])
        )
        assert parts.collect().to_pydict() == {"a": [2, 1], "b": [None, "x"]}
        doubled = parts.sort_by("a").map(lambda table: pl.from_arrow(table).with_columns(pl.col("a") * 2))
        assert doubled.repartition("a").sort_by("a").collect().to_pydict() == {"a": [2, 4], "b": ["x", None]}

    def test_partitions_can_be_passed_to_a_task(self):
        def in_task(given):
            return given.group_by([]).aggregate([("id", "max")]).collect().to_pydict()

        assert treadle.get(treadle.remote(in_task).remote(in_parts(SALES).sort_by("town"))) == {"id_max": [2999]}

    def test_a_failure_is_raised_without_waiting_and_a_long_step_shows_a_bar(self, gate, capsys, monkeypatch):
        def fail_or_wait(table):
            return 1 / 0 if table["id"][0].as_py() else gate.hold() or table

        with pytest.raises(ZeroDivisionError):
            in_parts(SALES).map(fail_or_wait).sort_by("id")
        gate.open()
        monkeypatch.setattr(_parts, "_PROGRESS_AFTER_S", 0)
        monkeypatch.setattr(_parts, "_LOOK_EVERY_S", 0)
        in_parts(SALES).map(lambda table: __import__("time").sleep(0.1) or table, name="dawdle").collect()
        assert "dawdle: 100%" in capsys.readouterr().err


@pytest.mark.usefixtures("job")
class TestWriting:
    def test_the_modes(self, tmp_path):
        sales, out = in_parts(SALES), tmp_path / "a[1]" / "out"
        sales.sort_by([("id", "descending")]).write_parquet(out, compression="zstd")
        assert len(first := files_in(out)) > 1 and sorted(os.listdir(out)) == first
        assert pq.read_table(out).equals(SALES.sort_by([("id", "descending")]))
        with pytest.raises(FileExistsError, match='mode="append"'):
            sales.write_parquet(out)
        sales.write_parquet(out, mode="append")
        assert len(pq.read_table(out)) == 2 * len(SALES)
        (out / "_SUCCESS").touch()
        tables.read_parquet(out).write_parquet(out, mode="overwrite", partition_by="town")
        assert len(tables.read_parquet(out).collect()) == 2 * len(SALES)
        in_parts(SALES[:1]).write_parquet(out, mode="overwrite", partition_by="town")
        assert sorted(os.listdir(out)) == ["_SUCCESS", "town=Leeds"] and len(files_in(out)) == 2

    def test_hive_folders_give_back_their_values_and_types(self, tmp_path):
        texts = ["007", "", "a/b", "../..", "50%25", "grå =x", None, "null"]
        keys = {"text": texts, "_big": [2**40, None] * 4, "flag": [True, False] * 4, "day": [dt.date(2027, 1, 2)] * 8}
        whole = pa.table({"id": range(8), **keys})
        in_parts(whole).write_parquet(tmp_path, partition_by=list(keys))
        assert tables.read_parquet(tmp_path).sort_by("id").collect().equals(whole)
        layout = ds.partitioning(whole.select(list(keys)).schema, flavor="hive")
        assert pq.read_table(tmp_path, partitioning=layout, ignore_prefixes=[]).sort_by("id").equals(whole)

    def test_appends_are_read_in_their_order(self, tmp_path):
        for row in range(5):
            in_parts(SALES[row : row + 1]).write_parquet(tmp_path, mode="append")
        assert tables.read_parquet(tmp_path).collect().equals(SALES[:5])

    def test_an_overwrite_goes_through_no_link_to_a_folder(self, tmp_path):
        in_parts(SALES).write_parquet(out := tmp_path / "out", partition_by="town")
        (out / "town=Lyon").symlink_to((out / "town=Lyon").rename(tmp_path / "cold"))
        with pytest.raises(UnsupportedError, match="town=Lyon is a link"):
            in_parts(SALES).write_parquet(out, partition_by="town", mode="overwrite")
        assert tables.read_parquet(out).sort_by("id").collect().equals(SALES)

    def test_an_outer_join_of_required_columns_keeps_its_nulls(self, tmp_path):
        right = pa.table({"id": [1], "n": [5]}, pa.schema([("id", pa.int64(), False), ("n", pa.int64(), False)]))
        in_parts(SALES[:3]).join(right, "id").sort_by("id").write_parquet(tmp_path)
        assert pq.read_table(tmp_path)["n"].to_pylist() == [None, 5, None]

    def test_a_write_that_cannot_work_leaves_the_old_files(self, tmp_path):
        in_parts(SALES).write_parquet(tmp_path)
        old, unlucky = files_in(tmp_path), SALES.set_column(1, "town", [["a"] * 2999 + ["__HIVE_DEFAULT_PARTITION__"]])
        for table, options, error in [
            (SALES, {"mode": "replace"}, ValueError),
            (SALES, {"compression": "nope"}, pa.ArrowException),
            (SALES, {"partition_by": ["id", "town"]}, ValueError),
            (SALES.append_column("f", [np.zeros(3000)]), {"partition_by": "f"}, UnsupportedError),
            (pa.table({"d": pa.array([3_000_000], pa.date32()), "v": [1]}), {"partition_by": "d"}, ValueError),
            (unlucky, {"partition_by": "town"}, ValueError),
        ]:
            with pytest.raises(error):
                in_parts(table).write_parquet(tmp_path, **{"mode": "overwrite", **options})
        assert sorted(os.listdir(tmp_path)) == old

    def test_half_a_commit_is_neither_read_nor_added_to_until_it_is_overwritten(self, tmp_path, monkeypatch):
        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            commit = Staging.commit
            patch.setattr(Staging, "commit", lambda self, batches: commit(self, batches[:1]) or 1 / 0)
            in_parts(SALES).write_parquet(tmp_path)
        with pytest.raises(UnfinishedWriteError):
            tables.read_parquet(tmp_path)
        with pytest.raises(UnfinishedWriteError):
            in_parts(SALES).write_parquet(tmp_path, mode="append")
        in_parts(SALES).write_parquet(tmp_path, mode="overwrite")
        assert tables.read_parquet(tmp_path).collect().equals(SALES)

    def test_a_folder_within_a_file_system_of_pyarrows(self, tmp_path):
        inner = pyarrow.fs.SubTreeFileSystem(str(tmp_path), pyarrow.fs.LocalFileSystem())
        for mode in "error", "append", "overwrite":
            in_parts(SALES).write_parquet("out", filesystem=inner, partition_by="town", mode=mode)
        assert tables.read_parquet("out", filesystem=inner).sort_by("id").collect().equals(SALES)


def test_a_bucket_is_read_and_written_by_uri_and_through_fsspec(tmp_path, monkeypatch, shared_cluster):
    for name, value in ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    with (
        mock_s3(tmp_path / "log") as options,
        treadle.init(shared_cluster.address, runtime_env={"env_vars": ENVIRONMENT}),
    ):
        (fs := fsspec.filesystem("s3", **options)).mkdir("lake")
        uri = f"s3://lake/out?scheme=http&region=us-east-1&endpoint_override={options['endpoint_url'].split('//')[1]}"
        in_parts(SALES).write_parquet(uri, partition_by="town")
        with pytest.raises(FileExistsError):
            in_parts(SALES).write_parquet("s3://lake/out", filesystem=fs)
        assert tables.read_parquet("s3://lake/out/", filesystem=fs).sort_by("id").collect().equals(SALES)
        in_parts(SALES[:10]).write_parquet("lake/out", filesystem=fs, mode="overwrite")
        assert tables.read_parquet(uri).collect().equals(SALES[:10])


@pytest.mark.parametrize(("read", "later", "again"), [(True, True, False), (False, True, True), (True, False, True)])
def test_a_named_run_adopts_only_marked_steps_and_never_a_write(shared_cluster, tmp_path, read, later, again):
    save(tmp_path / "data" / "in.parquet", {"id": np.arange(400_000)}, row_group_size=100_000)
    script = f"""
        from treadle import tables
        ordered = tables.read_parquet({str(tmp_path / "data" / "in.parquet")!r}, resume={read})
        if {read}:
            ordered = ordered.sort_by([("id", "descending")], resume={later})
        seen = ordered.map(lambda table: ran("map") or table, resume=True)
        seen.write_parquet({str(tmp_path / "data" / "out")!r}, mode="append")
        crash_in(1)
    """
    with named_run(shared_cluster.address, tmp_path) as run:
        run.live(script, -signal.SIGKILL)
        assert ("map" in run.live(script).ran) == again
    assert len(pq.read_table(tmp_path / "data" / "out")) == 800_000
