"""An actor whose last handle is dropped just before its job or its group ends finishes its files, or fails the job."""

import bz2
import ctypes
import gzip
import io
import logging
import lzma
import os
import tarfile
import time
import zipfile

import pytest

import treadle
from support import MIB, eventually
from support.processes import driver
from treadle.exceptions import OutputCutShortError
from treadle.util import placement_group, remove_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

pytestmark = pytest.mark.treadle_only("Ray kills an actor with its group or its job")

ROWS = 20


class Plain:
    def __init__(self, path):
        self.file = open(path, "w")  # noqa: SIM115

    def write(self, seconds=0):
        time.sleep(seconds)
        self.file.write("row\n")

    def call(self, function):
        return function()


class Hooked(Plain):
    def __ray_shutdown__(self):
        self.file.close()


both_kinds = pytest.mark.parametrize("cls", [Plain, Hooked])


def writer_of(cls, path, **options):
    """Returns an actor that has confirmed its rows, and has not flushed them."""
    writer = treadle.remote(cls).options(num_cpus=0, **options).remote(path)
    treadle.get([writer.write.remote() for _ in range(ROWS)])
    return writer


def in_a_task(function, *args, **options):
    return treadle.remote(lambda *args: function(*args)).options(**options).remote(*args)


def leave_a_call(make):
    return make().write.remote(0.3)


def leave_a_call_to_a_tasks_actor(make):
    return treadle.get(in_a_task(make)).write.remote(0.3)


def have_a_task_leave_a_call(make):
    treadle.get(in_a_task(lambda writer: writer.write.remote(0.3) and None, make()))


def have_the_creator_leave_a_call(make):
    treadle.get(in_a_task(lambda: make().write.remote(0.3) and None))


def leave_a_termination(make):
    writer = make()
    return writer.write.remote(0.3), writer.__ray_terminate__.remote()


def keep_the_value_beside_the_handle(make):
    handle, other = in_a_task(lambda: (make(), 1), num_returns=2)
    treadle.get(treadle.get(handle).write.remote())
    return other


def keep_the_value_beside_a_handle_that_came_back(make):
    handle, other = in_a_task(lambda writer: (writer, 1), make(), num_returns=2)
    treadle.get(treadle.get(handle).write.remote(1))
    return other


def keep_the_result_of_a_large_argument(make):
    result = in_a_task(lambda pair: treadle.get(pair[0].write.remote()) or bytes(MIB), (make(), os.urandom(MIB)))
    treadle.wait([result])
    return result


@both_kinds
@pytest.mark.parametrize(
    "use",
    [
        leave_a_call,
        leave_a_call_to_a_tasks_actor,
        have_a_task_leave_a_call,
        have_the_creator_leave_a_call,
        leave_a_termination,
        keep_the_value_beside_the_handle,
        keep_the_value_beside_a_handle_that_came_back,
        keep_the_result_of_a_large_argument,
    ],
)
def test_the_end_of_the_job_waits_for_an_actor_without_handles(end_job, tmp_path, cls, use):
    _kept = use(lambda: writer_of(cls, tmp_path / "rows"))
    assert not end_job()
    assert (tmp_path / "rows").read_text() == "row\n" * (ROWS + 1)


def test_an_endless_call_does_not_keep_the_job_and_its_actor_is_named(shared_cluster, tmp_path, capfd):
    with treadle.init(shared_cluster.address):
        keeper_of(list).call.remote(lambda: time.sleep(1000))
    assert "had no handle left, but was still busy with a call" in capfd.readouterr().err


def test_shutdown_raises_for_an_output_that_it_has_cut_short(shared_cluster, tmp_path):
    with pytest.raises(OutputCutShortError, match=str(tmp_path / "rows")), treadle.init(shared_cluster.address):
        writer_of(Plain, tmp_path / "rows").write.remote(1000)
    assert not treadle.is_initialized()


@pytest.mark.parametrize(("advice", "status"), [("pass", 75), ("treadle.kill(writer)", 0)])
def test_a_driver_that_exits_fails_for_such_an_output_and_finishes_its_own(shared_cluster, tmp_path, advice, status):
    program = f"""
        import time

        @treadle.remote
        class Writer:
            def write(self):
                with open({str(tmp_path / "rows")!r}, "w"):
                    time.sleep(1000)

        own = open({str(tmp_path / "own")!r}, "w")
        own.write("row")
        treadle.init({shared_cluster.address!r})
        writer = Writer.remote()
        treadle.get(writer.__ray_ready__.remote())
        writer.write.remote()
        {advice}
        del writer
    """
    with driver(program) as started:
        assert started.process.wait() == status
    assert (tmp_path / "own").read_text() == "row"


@both_kinds
@pytest.mark.parametrize("use", [lambda make: treadle.get(make().write.remote()), keep_the_value_beside_the_handle])
def test_the_removal_of_its_group_does_not_cost_a_dropped_actor_its_files(end_job, tmp_path, cls, use):
    group = placement_group([{"CPU": 1}])
    _kept = use(lambda: writer_of(cls, tmp_path / "rows", scheduling_strategy=PlacementGroupSchedulingStrategy(group)))
    remove_placement_group(group)
    assert not end_job()
    assert (tmp_path / "rows").read_text() == "row\n" * (ROWS + 1)


@both_kinds
def test_a_call_that_is_left_in_a_removed_group_does_not_cost_the_confirmed_rows(end_job, tmp_path, cls):
    group = placement_group([{"CPU": 1}])
    writer_of(cls, tmp_path / "rows", scheduling_strategy=PlacementGroupSchedulingStrategy(group)).write.remote(0.3)
    remove_placement_group(group)
    assert not end_job()
    assert (tmp_path / "rows").read_text().startswith("row\n" * ROWS)


def busy(writer, started):
    writer.call.remote(lambda: started.touch() or time.sleep(1000))
    eventually(started.exists)


@pytest.mark.parametrize("borrower", ["driver", "task", "driver that keeps it"])
def test_a_hook_that_a_removal_cuts_off_fails_the_job_if_a_borrower_had_dropped_its_actor(end_job, tmp_path, borrower):
    group = placement_group([{"CPU": 1}])

    def make():
        return writer_of(Hooked, tmp_path / "rows", scheduling_strategy=PlacementGroupSchedulingStrategy(group))

    if borrower == "task":
        treadle.get(in_a_task(busy, make(), tmp_path / "started", num_cpus=0))
    else:
        busy(writer := treadle.get(in_a_task(make, num_cpus=0)), tmp_path / "started")
        if borrower == "driver":
            del writer
    remove_placement_group(group)
    assert ("Actor Hooked" in end_job()) == (borrower != "driver that keeps it")


@pytest.mark.parametrize("is_borrowed", [False, True])
@pytest.mark.parametrize("is_removed", [False, True])
def test_an_endless_call_beside_confirmed_rows_fails_the_job(end_job, tmp_path, is_removed, is_borrowed):
    group = placement_group([{"CPU": 1}])

    def make():
        return writer_of(Plain, tmp_path / "rows", scheduling_strategy=PlacementGroupSchedulingStrategy(group))

    busy(treadle.get(in_a_task(make, num_cpus=0)) if is_borrowed else make(), tmp_path / "started")
    if is_removed:
        remove_placement_group(group)
    assert str(tmp_path / "rows") in end_job()
    assert not (tmp_path / "rows").read_text()


@treadle.remote(num_cpus=0)
class Keeper:
    def keep(self, make):
        self.kept = make()

    def call(self, function):
        return function()


def keeper_of(make, **options):
    keeper = Keeper.options(**options).remote()
    treadle.get(keeper.keep.remote(make))
    return keeper


def parquet_writer(path):
    import pyarrow.parquet

    return pyarrow.parquet.ParquetWriter(path, pyarrow.schema([("number", "int8")]))


WRITERS_OF_ENDINGS = {
    "gzip": lambda path: gzip.open(path, "wt"),  # noqa: SIM115
    "bz2": lambda path: bz2.open(path, "wb"),  # noqa: SIM115
    "xz": lambda path: lzma.open(path, "wb"),  # noqa: SIM115
    "zip": lambda path: zipfile.ZipFile(path, "w"),
    "tar": lambda path: tarfile.open(str(path), "w|gz"),  # noqa: SIM115
    "parquet": lambda path: parquet_writer(path),
    "parquet by URI": lambda path: parquet_writer(path.as_uri()),
}


@pytest.mark.parametrize("kind", WRITERS_OF_ENDINGS)
def test_a_file_that_is_left_without_its_ending_fails_the_job(end_job, tmp_path, kind):
    busy(keeper_of(lambda: WRITERS_OF_ENDINGS[kind](tmp_path / "rows")), tmp_path / "started")
    assert str(tmp_path / "rows") in end_job()


def test_a_file_that_a_removal_leaves_without_its_ending_fails_the_job(end_job, tmp_path):
    inside = {"scheduling_strategy": PlacementGroupSchedulingStrategy(group := placement_group([{"CPU": 1}]))}
    busy(keeper_of(lambda: WRITERS_OF_ENDINGS["gzip"](tmp_path / "rows"), **inside), tmp_path / "started")
    remove_placement_group(group)
    assert str(tmp_path / "rows") in end_job()


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_call_that_writes_snapshots_fails_the_job_only_if_it_writes_them_in_place(end_job, tmp_path, is_renamed):
    rows = tmp_path / "rows"

    def write_snapshots():
        while True:
            with gzip.open(tmp_path / "scratch" if is_renamed else rows, "wt") as file:
                file.write("row")
                (tmp_path / "started").touch()
                time.sleep(0.5)
                # The next one is open already, so that the job's end cannot fall between two.
                _next = None if is_renamed else gzip.open(rows, "wt")  # noqa: SIM115
            if is_renamed:
                os.replace(tmp_path / "scratch", rows)

    keeper_of(list).call.remote(write_snapshots)
    eventually((tmp_path / "started").exists)
    assert bool(end_job()) != is_renamed
    assert not is_renamed or gzip.decompress(rows.read_bytes()) == b"row"


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_log_does_not_fail_the_job(end_job, tmp_path, is_removed):
    def serve():
        logging.basicConfig(filename=tmp_path / "log", format="%(message)s")
        logging.warning("serving")
        (tmp_path / "started").touch()
        time.sleep(1000)

    inside = {"scheduling_strategy": PlacementGroupSchedulingStrategy(group := placement_group([{"CPU": 1}]))}
    keeper_of(list, **inside).call.remote(serve)
    eventually((tmp_path / "started").exists)
    if is_removed:
        remove_placement_group(group)
    assert not end_job()
    assert (tmp_path / "log").read_text() == "serving\n"


def test_a_blocked_pipe_does_not_hide_an_output(end_job, tmp_path):
    def block():
        with open(os.pipe()[1], "wb") as pipe, open(tmp_path / "rows", "w") as file:
            file.write("row")
            (tmp_path / "started").touch()
            pipe.write(bytes(MIB))

    keeper_of(list).call.remote(block)
    eventually((tmp_path / "started").exists)
    assert str(tmp_path / "rows") in end_job()


def test_files_that_are_closed_only_read_or_in_memory_do_not_fail_the_job(end_job, tmp_path):
    def make():
        writers = [make(tmp_path / kind) for kind, make in WRITERS_OF_ENDINGS.items()]
        for writer in writers:
            writer.close()
        readers = gzip.GzipFile(tmp_path / "gzip"), zipfile.ZipFile(tmp_path / "zip")
        return writers, readers, gzip.GzipFile(fileobj=io.BytesIO(), mode="w"), zipfile.ZipFile(io.BytesIO(), "w")

    busy(keeper_of(make), tmp_path / "started")
    assert not end_job()


def test_a_file_that_native_code_is_writing_fails_the_job(end_job, tmp_path):
    """HDF5 is such a writer. No Python object stands for its file."""
    rows = tmp_path / "rows"
    busy(keeper_of(lambda: ctypes.CDLL(None).fopen(bytes(rows), b"w+")), tmp_path / "started")
    assert str(rows) in end_job()


@pytest.mark.parametrize("mode", ["r", "w"])
def test_a_call_that_holds_the_gil_fails_the_job_only_if_a_file_is_being_written(end_job, tmp_path, mode):
    (rows := tmp_path / "rows").touch()
    started = tmp_path / "started"
    keeper_of(lambda: rows.open(mode)).call.remote(lambda: started.touch() or ctypes.PyDLL(None).sleep(1000))
    eventually(started.exists)
    assert end_job().count(str(rows)) == (mode == "w")


@pytest.mark.parametrize("is_borrowed", [False, True])
def test_a_busy_actor_that_is_dropped_only_after_its_groups_removal_is_not_flushed(end_job, tmp_path, is_borrowed):
    """Its buffer could overwrite its successor's file."""
    group = placement_group([{"CPU": 1}])

    def make():
        return writer_of(Plain, tmp_path / "rows", scheduling_strategy=PlacementGroupSchedulingStrategy(group))

    busy(writer := treadle.get(in_a_task(make, num_cpus=0)) if is_borrowed else make(), tmp_path / "started")
    remove_placement_group(group)
    del writer
    assert not end_job()
    assert not (tmp_path / "rows").read_text()


@treadle.remote(num_cpus=0)
class Feeder:
    def __init__(self, target):
        self.target, self.rows = target, 0

    def write(self):
        self.rows += 1

    def __ray_shutdown__(self):
        time.sleep(0.1)
        for _ in range(self.rows):
            self.target.write.remote()


@both_kinds
@pytest.mark.parametrize("are_dropped", [False, True])
def test_hooks_reach_their_siblings_in_a_group_that_is_removed(end_job, tmp_path, cls, are_dropped):
    group = placement_group([{"CPU": 1}])
    inside = {"scheduling_strategy": PlacementGroupSchedulingStrategy(group)}
    chain = [writer_of(cls, tmp_path / "rows", **inside)]
    for _ in range(2):
        chain.append(Feeder.options(**inside).remote(chain[-1]))
        treadle.get(chain[-1].write.remote())
    if are_dropped:
        chain.clear()
    remove_placement_group(group)
    assert not end_job()
    assert (tmp_path / "rows").read_text() == "row\n" * (ROWS + 2)


@pytest.mark.parametrize(
    "end",
    [
        treadle.kill,
        lambda writer: treadle.kill(writer, no_restart=False),
        lambda writer: writer.call.remote(lambda: os._exit(1)).future().exception() and None,
        lambda writer: writer,
    ],
)
def test_an_actor_that_is_killed_crashes_or_is_kept_owes_no_hook(end_job, tmp_path, end):
    _kept = end(writer_of(Hooked, tmp_path / "rows", max_restarts=1))
    assert not end_job()
