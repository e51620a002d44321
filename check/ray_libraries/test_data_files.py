"""The files that Ray Data writes are where its program expects them, and are seen by nobody else."""

import os
import shutil
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import psutil
import pytest
import ray.data

from support.outputs import files_under
from support.signals import Log
from treadle import _native
from treadle.cluster_utils import Cluster
from treadle.exceptions import UnsupportedError

pytestmark = pytest.mark.short


@pytest.mark.usefixtures("job")
def test_a_write_is_whole_although_its_folder_is_removed_meanwhile(tmp_path: Path, log: Log) -> None:
    def look_and_remove(batch: Any) -> Any:
        log.add(len(files_under(tmp_path / "lake")))
        shutil.rmtree(tmp_path / "lake", ignore_errors=True)
        return batch

    rows = ray.data.range(400, override_num_blocks=4).map_batches(look_and_remove, compute=ray.data.TaskPoolStrategy(1))
    rows.write_parquet(str(tmp_path / "lake/output"), concurrency=1)
    assert sorted(pd.read_parquet(tmp_path / "lake/output")["id"]) == list(range(400))
    assert set(log.lines()) == {"0"} and "Write" in rows.stats()


def test_a_disk_shuffle_on_two_nodes_opens_no_port_and_no_file_to_others(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def look_around(batch: Any) -> Any:
        names = [it for it in ray.util.list_named_actors(all_namespaces=True) if "shuffle" in it["namespace"]]
        assert names and not list(tmp_path.glob("ray_shuffle*"))
        for name in names:
            sockets = ray.get(ray.get_actor(**name).__ray_call__.remote(lambda _: psutil.Process().net_connections()))
            assert "LISTEN" not in [it.status for it in sockets]
        return batch

    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    nodes = [cluster.add_node(num_cpus=1, resources={name: 1}) for name in "ab"]
    with ray.init(cluster.address):
        make = ray.remote(lambda: pd.DataFrame({"id": np.random.default_rng().permutation(3 << 20)}))
        rows = ray.data.from_pandas_refs([make.options(resources={name: 1}, copies=1).remote() for name in "ab"])
        rows.context.use_disk_based_hash_shuffle, rows.context.shuffle_compression = True, "none"
        shuffled = rows.repartition(1, keys=["id"]).map_batches(look_around, batch_size=None)
        ids = np.concatenate([batch["id"] for batch in shuffled.iter_batches(batch_size=None)])
        assert np.array_equal(np.bincount(ids), np.full(3 << 20, len(nodes)))


@pytest.mark.usefixtures("job")
def test_staged_and_unstaged_files_obey_the_callers_umask(tmp_path: Path) -> None:
    own = os.umask(0o077)
    try:
        for scheme in ("", "local://"):
            ray.data.range(1).write_csv(f"{scheme}{tmp_path}")
    finally:
        os.umask(own)
    assert [file.stat().st_mode & 0o777 for file in tmp_path.glob("*.csv")] == [0o600] * 2


@pytest.mark.usefixtures("job")
def test_a_local_path_is_refused_if_the_node_is_elsewhere(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "rates.csv").write_text("rate\n1\n")
    assert ray.data.read_csv(f"local://{tmp_path}").take_all() == [{"rate": 1}]
    identity = _native.identity() | {"is_beside_node": False}
    monkeypatch.setattr(_native, "identity", lambda: identity)
    for use in (ray.data.read_csv, ray.data.read_parquet, ray.data.range(1).write_parquet):
        with pytest.raises(UnsupportedError, match="local://"):
            use(f"local://{tmp_path}")
