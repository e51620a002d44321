"""Times Ray Data's operations on Treadle or on Ray, and checks every answer against pyarrow's.

python bench/ray_data.py --engine treadle --nodes 4 --cpus 1
"""

import argparse
import logging
import tempfile
import time
from pathlib import Path

import numpy
import pyarrow
from pyarrow import compute, parquet


def make_inputs(folder, rows, files):
    """A few keys are far busier than the rest."""
    random, keys = numpy.random.default_rng(), max(1, rows // 100)
    key = (random.random(rows) ** 3 * keys).astype("int64")
    facts = pyarrow.table({"id": random.permutation(rows), "key": key, "value": random.integers(0, 1000, rows)})
    names = pyarrow.table({"key": numpy.arange(keys), "name": [f"name {key}" for key in range(keys)]})
    for name, table, count in (("facts", facts, files), ("names", names, 2)):
        (folder / name).mkdir()
        step = -(-len(table) // count)
        for number in range(count):
            parquet.write_table(table.slice(number * step, step), folder / name / f"{number}.parquet")
    return facts, names


def score(table):
    return table.append_column("score", compute.multiply(table["value"], 3))


class Scorer:
    def __call__(self, table):
        return score(table)


def operations(data, folder, facts, names, partitions):
    """Each is a function that does the work, a function that gives the right rows, and whether their order counts."""

    def read(name="facts"):
        return data.read_parquet(str(folder / name))

    def in_blocks():
        return read().repartition(partitions) if partitions else read()

    def write():
        output = tempfile.mkdtemp(dir=folder)
        read().map_batches(score, batch_format="pyarrow").write_parquet(output)
        return output

    def sums():
        table = facts.group_by("key").aggregate([("value", "sum")])
        return table.select(["key", "value_sum"]).rename_columns(["key", "sum(value)"])

    pool, parts = data.ActorPoolStrategy(size=2), {"num_partitions": partitions or 16}
    return {
        "read": (read, lambda: facts, False),
        "map_tasks": (lambda: read().map_batches(score, batch_format="pyarrow"), lambda: score(facts), False),
        "map_actors": (
            lambda: read().map_batches(Scorer, batch_format="pyarrow", compute=pool),
            lambda: score(facts),
            False,
        ),
        "groupby": (lambda: read().groupby("key", **parts).sum("value"), sums, False),
        "join": (
            lambda: read().join(read("names"), "inner", on=("key",), **parts),
            lambda: facts.join(names, "key", join_type="inner"),
            False,
        ),
        "sort": (lambda: in_blocks().sort("id"), lambda: facts, True),
        "random_shuffle": (lambda: in_blocks().random_shuffle(), lambda: facts, False),
        "iter_batches": (lambda: batches_of(read(), 10_000), lambda: facts, False),
        "write": (write, lambda: score(facts), False),
    }


def batches_of(dataset, size=None):
    return list(dataset.iter_batches(batch_size=size, batch_format="pyarrow"))


def check(result, expected, is_sorted):
    if isinstance(result, str):
        table = parquet.read_table(result)
    else:
        table = pyarrow.concat_tables(result if isinstance(result, list) else batches_of(result))
    first = expected.column_names[0]
    assert sorted(table.column_names) == sorted(expected.column_names), table.column_names
    table = table.select(expected.column_names).cast(expected.schema)
    assert (table if is_sorted else table.sort_by(first)).equals(expected.sort_by(first)), "the rows are wrong"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--engine", choices=["treadle", "ray"], default="treadle")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--cpus", type=int, default=4, help="of each node")
    parser.add_argument("--rows", type=int, default=8_000_000)
    parser.add_argument("--files", type=int, default=64)
    parser.add_argument("--partitions", type=int, help="of each shuffle")
    parser.add_argument("only", nargs="*", help="the operations to run; the default is all")
    options = parser.parse_args()
    if options.engine == "treadle":
        import treadle

        treadle.install_as_ray()
    import ray.data
    from ray.cluster_utils import Cluster

    cluster = Cluster()
    with tempfile.TemporaryDirectory() as folder:
        facts, names = make_inputs(Path(folder), options.rows, options.files)
        for _ in range(options.nodes):
            cluster.add_node(num_cpus=options.cpus, object_store_memory=(4 << 30) // options.nodes)
        ray.init(cluster.address)
        ray.data.DataContext.get_current().enable_progress_bars = False
        logging.getLogger("ray.data").setLevel(logging.ERROR)
        every = operations(ray.data, Path(folder), facts, names, options.partitions)
        for name in options.only or every:
            run, expected, is_sorted = every[name]
            began = time.perf_counter()
            result = run()
            if is_dataset := isinstance(result, ray.data.Dataset):
                result = result.materialize()
            took = time.perf_counter() - began
            check(result, expected(), is_sorted)
            print(f"{name:15} {took:6.2f} s", f"in {result.num_blocks()} blocks" if is_dataset else "", flush=True)
    ray.shutdown()
    cluster.shutdown()


if __name__ == "__main__":
    main()
