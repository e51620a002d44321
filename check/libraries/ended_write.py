"""Copies the table `TOP/in` to `TOP/lake/output` or to a database.

The arguments are the writer and TOP, and to end the write early, how and at which point.
"""

import signal
import sys
from pathlib import Path
from typing import Any

import treadle
from support import eventually
from support.outputs import end_write_at

treadle.install_as_ray()
treadle.init(address="local", num_cpus=3)
writer, top, *ending = sys.argv[1:]
if len(ending) == 2 and ending[1] != "sealing":
    end_write_at(ending[1], ending[0])

if writer == "modin":
    import modin.pandas

    modin.pandas.read_parquet(f"{top}/in").to_parquet(f"{top}/lake/output")
else:
    import daft

    from treadle._as_ray.daft import spools, workers

    runner = daft.set_runner_ray(noop_if_initialized=True)
    daft.range(1).collect()
    scheduler = runner.flotilla_plan_runner.runner

    def checked(key: int) -> int:
        def count_written(_scheduler: object) -> int:
            tasks = [task for query in workers._handovers.values() for task in query]
            return sum(map(len, treadle.get([task.files for task in tasks])))

        if ending == ["fail"] and key == 399:
            eventually(lambda: treadle.get(scheduler.__ray_call__.remote(count_written)))
            raise ConnectionError
        with Path(top, "computed").open("a") as log:
            log.write(f"{key}\n")
        return key

    def end(*_arguments: object) -> None:
        if ending[0] == "die":
            signal.raise_signal(signal.SIGKILL)
        raise InterruptedError

    class Lines(daft.io.DataSink[None]):  # type: ignore[misc]
        def schema(self) -> Any:
            return daft.from_pydict({"done": [1]}).schema()

        def write(self, partitions: Any) -> Any:
            for partition in partitions:
                with Path(top, "lake/rows").open("a") as file:
                    print(*partition.to_pydict()["id"], file=file)
                if Path(top, "lake/full").exists():
                    raise InterruptedError
                yield daft.io.sink.WriteResult(None, 0, len(partition))

        def finalize(self, _results: Any) -> Any:
            return daft.recordbatch.MicroPartition.from_pydict({"done": [1]})

    if "sealing" in ending:
        spools.Spool.copy_to_checkpoints = end  # type: ignore[assignment,method-assign]
    settings = daft.KeyFilteringSettings(num_workers=1, cpus_per_worker=0.5)
    checkpoint = daft.CheckpointConfig(daft.CheckpointStore(f"file://{top}/checkpoint"), on="id", settings=settings)
    rows = daft.read_parquet(f"{top}/in", checkpoint=checkpoint if "checkpoint" in writer else None)
    rows = rows.with_column("same", daft.func(checked, use_process=False)(daft.col("id")))
    if writer == "daft-checkpoint-sql":
        rows.write_sql("sales", f"sqlite:///{top}/lake/db")
    elif writer == "daft-checkpoint-sink":
        rows.write_sink(Lines())
    else:
        rows.write_parquet(f"{top}/lake/output", write_mode="overwrite" if "overwrite" in writer else "append")
