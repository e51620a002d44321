# venv: .venv-ray
"""Known bug W3. Ray Data stamps 1,000 rows with the time of loading, and writes them to S3, partitioned by that column. One worker
is killed after it has uploaded a file, and before its task has ended. The write succeeds, and S3 has some rows twice.

"Ray Data retries give the same blocks or `GeneratorDivergedError`" (L9), and a fault costs only time. Each row must be there once, or
the write must fail. `--control` kills no worker.

Cause: only output to a shared folder is staged. On an object store each attempt completes its own uploads, under keys that depend
on its partition values, and nothing removes those of a lost attempt.
"""

import os
import subprocess
import sys
import time
import traceback
from pathlib import Path

import treadle

treadle.install_as_ray()

import pyarrow.dataset
import pyarrow.fs
import ray.data

import support.mock_s3
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "each row was written once, or the write failed"
# The mock of S3 needs moto, which only the project's main environment has.
MOCK = [Path(sys.prefix).with_name(".venv") / "bin/python", "-P", support.mock_s3.__file__, "0.3"]


def main():
    os.environ.update(support.mock_s3.ENVIRONMENT)
    server = subprocess.Popen(MOCK, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=support.mock_s3.ENVIRONMENT)
    try:
        endpoint = f"http://127.0.0.1:{int(server.stdout.readline())}"
        s3 = pyarrow.fs.S3FileSystem(
            endpoint_override=endpoint,
            access_key="dummy",
            secret_key="dummy",
            region="us-east-1",
            allow_bucket_creation=True,
        )
        s3.create_dir("lake")
        with Fleet() as fleet:
            node, _ = fleet.start(2)
            chosen = fleet.folder / "chosen"

            def stamp(batch):
                if batch["id"][0] == 0 and not CONTROL and not chosen.exists():
                    # This stands for a kill that comes just after the task's upload.
                    write = pyarrow.dataset.write_dataset
                    pyarrow.dataset.write_dataset = lambda *given, **named: (
                        write(*given, **named),
                        chosen.touch(),
                        os.kill(os.getpid(), 9),
                    )
                return batch | {"loaded": [time.time_ns() // 10**6] * len(batch["id"])}

            ray.init(address=node.address)
            try:
                rows = ray.data.range(1000, override_num_blocks=4).map_batches(stamp, batch_size=None)
                rows.write_parquet("lake/rows", filesystem=s3, partition_cols=["loaded"])
            except treadle.exceptions.RayError:
                assert chosen.exists()
                return None
            finally:
                ray.shutdown()
            assert CONTROL or chosen.exists()
            ids = pyarrow.dataset.dataset("lake/rows", filesystem=s3).to_table()["id"].to_pylist()
            if sorted(ids) != list(range(1000)):
                return f"the write of 1,000 rows succeeded, and S3 has {len(ids):,}"
    finally:
        server.kill()


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
