"""However a write ends, readers find only what Dask's own scheduler would have written, open to the same users."""

import os
import signal
import struct
import subprocess
import sys
from pathlib import Path

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import fsspec
import pandas as pd
import pytest

import treadle
from support.fleets import connected_fleet
from support.needs import cannot_run
from support.outputs import POINTS, end_write_at, files_under, tree_of
from treadle._output import permits, placing
from treadle._output.attempt import Attempt
from treadle._output.staging import Batch, Staging
from treadle.util.dask import enable_dask_on_treadle
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

pytestmark = pytest.mark.treadle_only("tests Treadle's own scheduler for Dask")


def frame():
    return dd.from_pandas(pd.DataFrame({"number": range(30), "day": [0, 1] * 15}), npartitions=3)


WRITERS = {
    "csv": lambda path: frame().to_csv(f"{path}/*.csv"),
    "parquet": lambda path: frame().to_parquet(path, partition_on="day"),
    "json": lambda path: frame().to_json(f"{path}/*.json"),
    "orc": lambda path: frame().to_orc(path),
    "text": lambda path: db.range(30, npartitions=3).map(str).to_textfiles(f"{path}/*.txt"),
    "npy": lambda path: da.to_npy_stack(path, da.arange(30, chunks=10)),
    "zarr": lambda path: da.ones((6, 2), chunks=2).to_zarr(path, mode="w"),
}


@pytest.fixture
def address(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch, connected_fleet(1, cpus=0) as fleet:
        for _ in range(2):
            patch.setenv("TMPDIR", str(tmp_path_factory.mktemp("machine")))
            fleet.start(cpus=1)
        patch.undo()
        yield fleet.members[0].address


def write_both_ways(kind, top):
    with dask.config.set(scheduler="sync"):
        WRITERS[kind](f"{top}/direct/output")
    with enable_dask_on_treadle():
        WRITERS[kind](f"{top}/staged/output")
    assert tree_of(top / "staged") == tree_of(top / "direct")


def with_both_parents(top):
    for name in ("direct", "staged"):
        (top / name).mkdir(parents=True)
    return top


@pytest.fixture
def top(address, tmp_path):
    return with_both_parents(tmp_path)


@pytest.mark.parametrize("kind", WRITERS)
def test_an_ended_write_leaves_only_whole_output_and_a_rerun_all_of_it(kind, address, tmp_path, monkeypatch):
    for point, how in [*((point, "raise") for point in POINTS), ("committing", "die")]:
        top = with_both_parents(tmp_path / point / how)
        if how == "die":
            command = [sys.executable, __file__, address, kind, point, f"{top}/staged/output"]
            environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
            assert subprocess.run(command, env=environment, check=False).returncode == -signal.SIGKILL
        else:
            with monkeypatch.context() as patch, enable_dask_on_treadle(), pytest.raises(InterruptedError):
                end_write_at(point, how, patch.setattr)
                WRITERS[kind](f"{top}/staged/output")
        left = files_under(top / "staged")
        write_both_ways(kind, top)
        assert left.items() <= files_under(top / "direct").items()


def access_list(user):
    """Lets the owner and one other user in, and nobody else."""
    entries = [(0x01, 7, -1), (0x02, 5, user), (0x04, 0, -1), (0x10, 5, -1), (0x20, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def give_another_group(path):
    if os.geteuid() != 0:
        cannot_run("giving a file to another group needs root")
    os.chown(path, -1, 54321)
    path.chmod(0o2750 if path.is_dir() else 0o640)


# What is done to the empty parent, and then to each file before it is written again.
PROTECTIONS = {
    "mode": (lambda _: None, lambda file: file.chmod(0o600)),
    "group": (lambda _: None, give_another_group),
    "inherited group": (give_another_group, lambda file: os.chown(file, -1, 0)),
    "list": (lambda _: None, lambda file: os.setxattr(file, "system.posix_acl_access", access_list(54321))),
    "inherited list": (
        lambda parent: os.setxattr(parent, "system.posix_acl_default", access_list(54321)),
        lambda file: os.removexattr(file, "system.posix_acl_access"),
    ),
}


@pytest.mark.parametrize("protection", PROTECTIONS)
@pytest.mark.parametrize(("kind", "umask"), [("parquet", 0o077), ("csv", 0o002)])
def test_output_is_open_to_those_who_could_read_a_direct_write(kind, umask, protection, top, request):
    own = os.umask(umask)
    request.addfinalizer(lambda: os.umask(own))
    for change, find in zip(PROTECTIONS[protection], (os.listdir, files_under), strict=True):
        for name in find(top):
            change(top / name)
        write_both_ways(kind, top)


@pytest.mark.parametrize("has_unnamed_files", [True, False])
def test_a_file_is_synced_and_private_before_it_replaces_another(has_unnamed_files, tmp_path, monkeypatch):
    (target := tmp_path / "part").write_bytes(b"old")
    permits.grant(granted := permits.for_targets([str(target)]))
    [permit], synced = granted.values(), []
    monkeypatch.setattr(os, "fsync", lambda file: synced.append((os.fstat(file).st_size, target.read_bytes())))
    if not has_unnamed_files:
        monkeypatch.setattr(os, "O_TMPFILE", os.O_DIRECTORY)
    assert placing.place(b"newer", str(target), permit)
    assert synced == [(5, b"old")] and target.read_bytes() == b"newer" and not os.stat(permit).st_mode & 0o077


@pytest.mark.parametrize("kind", ["csv", "parquet", "npy"])
def test_a_commit_of_an_earlier_write_changes_nothing_after_a_later_write(kind, top):
    write_both_ways(kind, top)
    targets = [str(top / "staged" / name) for name in files_under(top / "staged")]
    permits.grant(granted := permits.for_targets(targets))
    write_both_ways(kind, top)
    assert not any(placing.place(b"late", target, granted[os.path.dirname(target)]) for target in targets)
    assert tree_of(top / "staged") == tree_of(top / "direct")


def test_a_live_write_whose_permit_is_revoked_commits_all_the_same(top, monkeypatch):
    grant, content = permits.grant, os.urandom(5 << 20)
    monkeypatch.setattr(permits, "grant", lambda _: monkeypatch.setattr(permits, "grant", grant))
    with Staging() as staging:
        with Attempt() as attempt:
            attempt.open(staging.folder(fsspec.filesystem("file"), str(top)), f"{top}/staged/part").write(content)
        staging.commit([Batch(attempt.staged, treadle.put(attempt.contents))])
    assert [entry[0] for entry in tree_of(top / "staged").values()] == [content]


def test_a_step_that_follows_a_write_finds_only_its_files(top):
    with enable_dask_on_treadle():
        written = frame().to_orc(top / "staged", compute=False)
        found = dask.delayed(lambda _: sorted(os.listdir(top / "staged")))(written).compute()
    assert found == [f"part.{number}.orc" for number in range(3)]


def test_a_commit_needs_no_room_in_its_callers_group(top):
    def write():
        with Staging() as staging:
            with Attempt() as attempt:
                attempt.open(staging.folder(fsspec.filesystem("file"), str(top)), f"{top}/part").write(b"rows")
            staging.commit([Batch(attempt.staged, treadle.put(attempt.contents))])

    group = treadle.util.placement_group([{"CPU": 1}])
    strategy = PlacementGroupSchedulingStrategy(group, placement_group_capture_child_tasks=True)
    writer = treadle.remote(num_cpus=1, scheduling_strategy=strategy)(type("Writer", (), {})).remote()
    treadle.get(writer.__ray_call__.remote(lambda _: write()))
    treadle.util.remove_placement_group(group)
    assert (top / "part").read_bytes() == b"rows"


if __name__ == "__main__":
    treadle.init(sys.argv[1])
    enable_dask_on_treadle()
    end_write_at(sys.argv[3], "die")
    WRITERS[sys.argv[2]](sys.argv[4])
