"""Lets a replaced attempt of one of Daft's tasks run on after the write has ended, and checks that it leaves nothing.

The arguments are a folder, and to write to S3 its endpoint.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import daft
import fsspec

import treadle
from faultkit import Fleet
from support import eventually
from treadle._runtime_env.task_folder import scratch_folder

treadle.install_as_ray()

folder, *endpoint = sys.argv[1:]
held, released, woken = (Path(folder, name) for name in ("held", "released", "woken"))
output = "s3://lake" if endpoint else f"{folder}/output"
fs, _ = fsspec.url_to_fs(output, use_listings_cache=False, **{"endpoint_url": endpoint[0]} if endpoint else {})
fs.mkdir(output)
s3 = daft.io.S3Config(endpoint_url=endpoint[0], key_id="dummy", access_key="dummy") if endpoint else None


def wait_for(file: Path) -> None:
    while not file.exists():
        time.sleep(0.05)


with Fleet(cpus=2) as fleet, treadle.init(fleet.start(1)[0].address), ThreadPoolExecutor(1) as thread:
    daft.set_runner_ray()
    daft.range(1).collect()  # Daft cannot lose its scheduler, so that starts first.
    home = treadle.get_runtime_context().get_node_id()
    [victim] = fleet.start(1)
    while not victim.workers():
        daft.range(800, partitions=8).sum("id").collect()

    def hold(ids: Any) -> Any:
        if treadle.get_runtime_context().get_node_id() == home:
            wait_for(held)
        else:
            held.write_text(str(scratch_folder()))
            wait_for(released)
            woken.touch()
        return ids

    ids = daft.func.batch(return_dtype=daft.DataType.int64(), use_process=False)(hold)(daft.col("id"))
    writing = thread.submit(daft.range(800, partitions=8).select(ids).write_csv, output, io_config=daft.io.IOConfig(s3))
    wait_for(held)
    victim.freeze(workers=False)
    assert not fs.find(output)
    paths = writing.result().to_pydict()["path"]
    released.touch()
    wait_for(woken)
    time.sleep(4)  # Nothing tells when an attempt has failed to do harm.
    victim.thaw()
    assert sorted(fs.ls(output, detail=False)) == sorted(paths)
    assert sorted(int(row) for path in paths for row in fs.cat_file(path).split()[1:]) == list(range(800))
    assert not (endpoint and fs.list_multipart_uploads("lake"))
    scratch = Path(held.read_text())
    assert scratch.is_dir()
    assert not any(files for _, _, files in os.walk(scratch))
    treadle.shutdown()
    eventually(lambda: not scratch.exists())
