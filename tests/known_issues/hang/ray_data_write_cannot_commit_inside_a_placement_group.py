# venv: .venv-ray
# also: --trial
"""An actor fills a placement group that captures its children, and calls `write_parquet`. Data's tasks leave the group, as they are meant
to, and finish on idle CPUs. The write then never returns, and no file appears. With `--trial` the caller is an ordinary Tune trial, and
`write_parquet` raises "No trial resources are available" after all its work, and deletes its output. With `--control` the group does
not capture children.

Broken: L9 and L1 (docs/ray.md: Ray's own libraries "run unchanged", and staged files "appear when the write ends").

Cause: `_COMMIT` in python/treadle/_output/staging.py is a task of Treadle's own with one CPU and no scheduling strategy, so its
caller's group captures it, and has no room for it. On Ray there is no such task.
"""

import sys
import tempfile
from pathlib import Path

import treadle

treadle.install_as_ray()
import ray.data
from pyarrow import parquet
from ray import tune
from ray.util.scheduling_strategies import PlacementGroupSchedulingStrategy

ROWS = 100


def write(config):
    ray.data.range(ROWS).write_parquet(config["output"])


@ray.remote(num_cpus=1)
class Writer:
    def write(self, config):
        write(config)


with tempfile.TemporaryDirectory() as folder:
    ray.init(num_cpus=4)
    config = {"output": f"{folder}/out"}
    if "--trial" in sys.argv:
        error = (
            tune.Tuner(write, param_space=config, run_config=tune.RunConfig(storage_path=folder, verbose=0))
            .fit()[0]
            .error
        )
        outcome = f"raised {error!r:.110}" if error else "returned"
    else:
        group = ray.util.placement_group([{"CPU": 1}])
        strategy = PlacementGroupSchedulingStrategy(
            group, placement_group_capture_child_tasks="--control" not in sys.argv
        )
        writer = Writer.options(scheduling_strategy=strategy).remote()
        outcome = "ended" if ray.wait([writer.write.remote(config)], timeout=60)[0] else "had not ended after 60 s"
    found = sum(len(parquet.read_table(file)) for file in Path(folder).glob("out/*.parquet"))
    ray.shutdown()

print(f"{'ok' if found == ROWS else 'BUG'}: the write {outcome}, and the folder has {found} of {ROWS} rows")
sys.exit(int(found != ROWS))
