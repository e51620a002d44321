"""Tests `install_as_ray`. It cannot be undone, so each test has its own driver. check/libraries runs Modin and Daft."""

import importlib
import subprocess
import sys
import textwrap
import tomllib
from pathlib import Path

import pytest

pytestmark = pytest.mark.treadle_only("Ray is Ray already")


@pytest.fixture
def run(tmp_path, shared_cluster):
    """Runs a script beside a package that stands for an installed Ray, and returns what it printed."""
    (tmp_path / "ray").mkdir()
    (tmp_path / "ray/__init__.py").write_text("REAL = True")
    (tmp_path / "library.py").write_text("import ray\nfrom ray.util import get_node_ip_address")

    def run(code):
        (tmp_path / "script.py").write_text(
            f"import treadle\nADDRESS = {shared_cluster.address!r}\n{textwrap.dedent(code)}"
        )
        return subprocess.check_output([sys.executable, tmp_path / "script.py"], text=True).splitlines()

    return run


def test_a_library_that_imports_ray_gets_treadle_in_the_driver_in_tasks_and_in_actors(run):
    printed = run("""
        treadle.install_as_ray()
        import library, ray

        def describe():
            mode = library.ray._private.worker.global_worker.mode
            return library.ray.get is treadle.get, mode == ray.WORKER_MODE, library.get_node_ip_address()

        @ray.remote
        class Actor:
            def describe(self):
                return ray.get(ray.remote(describe).remote()) == describe()

        ray.init(ADDRESS, _redis_password=ray.ray_constants.REDIS_DEFAULT_PASSWORD)
        treadle.install_as_ray()
        print(*describe())
        print(*ray.get(ray.remote(describe).remote()))
        print(ray.get(Actor.remote().describe.remote()))
    """)
    assert printed == ["True False 127.0.0.1", "True True 127.0.0.1", "True"]


def test_each_module_is_treadles_own_and_what_treadle_lacks_cannot_be_imported(run):
    printed = run("""
        treadle.install_as_ray()
        import importlib
        from ray import ObjectID, ObjectRef

        for name in ("exceptions", "util.scheduling_strategies", "cluster_utils"):
            module = importlib.import_module(f"ray.{name}")
            assert module is importlib.import_module(f"treadle.{name}") and module.__spec__.name == f"treadle.{name}"
        assert ObjectID is ObjectRef is treadle.ObjectRef
        for name in ("tune", "data.extensions", "_private.ray_option_utils", "util.collective"):
            try:
                importlib.import_module(f"ray.{name}")
            except ModuleNotFoundError as error:
                print(error.name)
    """)
    assert printed == ["ray.tune", "ray.data", "ray._private.ray_option_utils", "ray.util.collective"]


@pytest.mark.parametrize(("release", "reason"), [(None, "Ray is not installed"), ("2.9.0", "Ray 2.9.0 is installed")])
def test_one_of_rays_libraries_says_what_it_lacks(run, tmp_path, release, reason):
    if release:
        (tmp_path / "ray/_version.py").write_text(f"version = {release!r}")
    printed = run("""
        treadle.install_as_ray()
        import ray

        for use in ("import ray.data", "from ray import data", "ray.data.range", "from ray import serve"):
            try:
                exec(use)
            except ImportError as error:
                print(error)
    """)
    assert [reason in line and "treadle[ray]" in line for line in printed[:3]] == [True] * 3
    assert "Treadle" in printed[3] and "ray.serve" in printed[3]


def test_the_extra_names_the_release_that_is_supported():
    extras = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"][
        "optional-dependencies"
    ]
    assert extras["ray"][0].endswith(f"=={importlib.import_module('treadle._as_ray.wheel').RELEASE}")


def test_the_key_value_store_is_shared_by_one_jobs_processes(run):
    printed = run("""
        treadle.install_as_ray()
        from ray.experimental import internal_kv as kv

        with treadle.init(ADDRESS):
            print(kv._internal_kv_put("a/1", "one"), kv._internal_kv_put("a/1", "two", overwrite=False))
            treadle.get(treadle.remote(lambda: kv._internal_kv_put(b"a/2", kv._internal_kv_get("a/1"))).remote())
            print(kv._internal_kv_get("a/2"), kv._internal_kv_get("a/2", namespace="other"), kv._internal_kv_list("a"))
            print(kv._internal_kv_del("a"), kv._internal_kv_del("a/2"), kv._internal_kv_exists("a/2"))
        with treadle.init(ADDRESS):
            print(kv._internal_kv_list(""))
    """)
    assert printed == ["False True", "b'one' None [b'a/1', b'a/2']", "0 1 False", "[]"]


def test_it_is_refused_when_it_is_too_late_and_other_jobs_keep_the_real_ray(run):
    printed = run("""
        def attempt():
            try:
                treadle.install_as_ray()
            except RuntimeError as error:
                print(error)

        with treadle.init(ADDRESS):
            attempt()
            print(treadle.get(treadle.remote(lambda: __import__("ray").REAL).remote()))
        import ray
        attempt()
    """)
    assert "before init()" in printed[0]
    assert printed[1] == "True"
    assert "already been imported" in printed[2]


def test_modins_partitions_are_written_by_tasks_and_its_single_file_by_the_caller(run, tmp_path):
    module = tmp_path / "modin/core/execution/ray/implementations/pandas_on_ray/io/io.py"
    module.parent.mkdir(parents=True)
    stand_in = """
        import os, pandas, ray

        class Where:
            __str__ = lambda self: "task" if ray.get_runtime_context().get_task_id() else "caller"

        class Partition:
            def __init__(self, *index):
                self.index = list(index)
            def drain_call_queue(self):
                self.list_of_blocks = [ray.put(pandas.DataFrame({"where": Where()}, index=self.index))]
            list_of_blocks = [None]

        class Frame:
            _partitions = [[Partition("first")], [Partition("second")], [Partition()]]
            _partition_mgr_cls = property(lambda self: self)
            _propagate_index_objs = lambda self, axis: setattr(self, "_partitions", self._partitions[:2])

            def map_axis_partitions(self, map_func, **options):
                return [ray.remote(map_func).remote(row[0], number) for number, row in enumerate(self._partitions)]

        class Compiler:
            def __init__(self, frame):
                self._modin_frame = frame

        def write(qc, func):
            ray.get(qc._modin_frame._partition_mgr_cls.map_axis_partitions(map_func=func, enumerate_partitions=True))

        class PandasOnRayIO:
            to_csv = to_parquet = to_sql = to_json_glob = to_parquet_glob = to_pickle_glob = to_xml_glob = write
    """
    module.write_text(textwrap.dedent(stand_in))
    printed = run("""
        treadle.install_as_ray()
        treadle.init(ADDRESS)
        from modin.core.execution.ray.implementations.pandas_on_ray.io import io

        from io import StringIO
        from pathlib import Path

        frame, text, folder = io.Compiler(io.Frame()), StringIO(), Path(__file__).with_name("output")
        io.PandasOnRayIO.to_csv(frame, func=lambda rows, partition_idx: rows.to_csv(path_or_buf=text))
        io.PandasOnRayIO.to_json_glob(
            frame, func=lambda rows, partition_idx: rows.to_json(f"{folder}/{partition_idx}", default_handler=str)
        )
        print(text.getvalue(), end="")

        def append(rows, partition_idx):
            rows.to_json(f"{folder}-{partition_idx}", default_handler=str, orient="records", lines=True, mode="a")

        for _ in range(2):
            io.PandasOnRayIO.to_json_glob(frame, func=append)
    """)
    assert printed == [",where", "first,task", "second,task"]
    assert (tmp_path / "output-0").read_text() == '{"where":"caller"}\n' * 2
    assert [file.read_text() for file in sorted((tmp_path / "output").iterdir())] == [
        '{"where":{"first":"task"}}',
        '{"where":{"second":"task"}}',
        '{"where":{}}',  # An empty partition replaces its old file too.
    ]


def test_dafts_sinks_write_in_the_calling_process_although_daft_was_imported_first(run, tmp_path):
    stand_ins = {
        "logical/builder": """
            class LogicalPlanBuilder:
                def __init__(self, source):
                    self.source, self._builder = source, self
                write_tabular = write_datasink = lambda self, to: LogicalPlanBuilder((self, to))
                schema = lambda self: None
        """,
        "io/_generator": """
            from daft.logical.builder import LogicalPlanBuilder
            read_generator = lambda readers, schema: LogicalPlanBuilder(list(readers))
        """,
        "runners/native_runner": """
            class NativeRunner:
                value = {0: "written here"}
                def run(self, builder):
                    query, to = builder.source
                    [read] = query.source  # Daft would mix the rows of several readers.
                    to += read()
                    return self, None
        """,
        "daft": "class WriteMode: Append = 'append'",
        "runners/partitioning": """
            class LocalPartitionSet(dict):
                set_partition, num_partitions = dict.__setitem__, dict.__len__
        """,
        "runners/ray_runner": """
            generate_query_name = None

            class DistributedPhysicalPlan:
                from_logical_plan_builder = None

            class RayPartitionSet:
                to_dask_dataframe = None

            class RayRunner:
                run = lambda self, builder: "run on the cluster"
                run_iter = lambda self, builder: [self, self]
                micropartition = lambda self: self
                get_record_batches = lambda self: ["rows"]
                put_partition_set_into_cache = lambda self, partitions: partitions
        """,
    }
    for name, source in stand_ins.items():
        (module := tmp_path / f"daft/{name}.py").parent.mkdir(parents=True, exist_ok=True)
        module.write_text(textwrap.dedent(source))
    printed = run("""
        from daft.logical.builder import LogicalPlanBuilder
        treadle.install_as_ray()
        query = LogicalPlanBuilder(None)
        write = query.write_datasink(written := [])
        from daft.runners.ray_runner import RayRunner

        print(RayRunner().run(query), RayRunner().run(write), written, sep="\\n")
    """)
    assert printed == ["run on the cluster", "({0: 'written here'}, None)", "['rows', 'rows']"]


def test_daft_replaces_a_silent_worker_and_its_limits_refuse_that_worker_first(run, tmp_path):
    stand_ins = {
        "execution/ray_distributed_limit": """
            import ray

            class _LimitCounterImpl:
                async def wait(self): ...
                start_task = claim = lambda self, *arguments: arguments

            LimitCounterActor = ray.remote(num_cpus=0)(_LimitCounterImpl)

            class LimitCounterHandle:
                def __init__(self, actor):
                    self.actor = actor
                async def claim(self, *arguments):
                    return await self.actor.claim.remote(*arguments)
        """,
        "runners/flotilla": """
            import ray

            class FlotillaRunner:
                stream_plan = None

            def silence():
                error = ray.exceptions.ActorUnreachableError("silent")
                error._interruption = b"?"
                return error

            class RaySwordfishTaskHandle:
                result_handle = property(lambda self: self)
                completed = lambda self: ray.put(None)
                async def _get_result(self): ...

            class RaySwordfishActorHandle:
                submit_task = lambda self, task: RaySwordfishTaskHandle()

            def start_ray_workers(nodes):
                if nodes.pop() == "silent":
                    raise silence()
                return "started"
        """,
    }
    for name, source in stand_ins.items():
        (module := tmp_path / f"daft/{name}.py").parent.mkdir(parents=True, exist_ok=True)
        module.write_text(textwrap.dedent(source))
    printed = run("""
        treadle.install_as_ray()
        treadle.init(ADDRESS)
        import asyncio, types
        from daft.execution import ray_distributed_limit as limit
        from daft.runners import flotilla

        @treadle.remote
        class Worker:
            async def claim(self, counter):
                try:
                    return await counter.claim("task", 5)
                except treadle.exceptions.ActorDiedError:
                    return "refused"

        counter = limit.LimitCounterHandle(limit.LimitCounterActor.remote())
        silent, healthy = Worker.remote(), Worker.remote()
        treadle.kill = lambda actor: print("killed", actor is silent)  # Until the fault ends, the worker goes on.
        treadle._native.failure_of = lambda ref: types.SimpleNamespace(loss="actor_silent")
        (worker := flotilla.RaySwordfishActorHandle()).actor_handle = silent
        task = types.SimpleNamespace(context=lambda: {"query_id": "query"})
        asyncio.run(worker.submit_task(task)._get_result())
        print(treadle.get([silent.claim.remote(counter), healthy.claim.remote(counter)]))
        print(flotilla.start_ray_workers(["healthy", "silent"]))
        assert flotilla.get_head_node_id() == treadle.get_runtime_context().get_node_id()
    """)
    assert printed == ["killed True", "['refused', ('task', 5)]", "started"]


def test_modins_tasks_return_no_address_and_a_partition_still_tells_one(run, tmp_path):
    partitioning = "implementations/pandas_on_ray/partitioning"
    task = "import ray\nfrom ray.util import get_node_ip_address\ntask = ray.remote(lambda: get_node_ip_address())"
    stand_ins = {
        "common/deferred_execution": task,
        f"{partitioning}/virtual_partition": task,
        f"{partitioning}/partition": "import ray\nclass PandasOnRayDataframePartition: list_of_blocks = [ray.put(1)]",
    }
    for name, source in stand_ins.items():
        (module := tmp_path / f"modin/core/execution/ray/{name}.py").parent.mkdir(parents=True, exist_ok=True)
        module.write_text(source)
    printed = run("""
        treadle.install_as_ray()
        treadle.init(ADDRESS)
        from modin.core.execution.ray.common import deferred_execution
        from modin.core.execution.ray.implementations.pandas_on_ray.partitioning import partition, virtual_partition

        print(treadle.get([deferred_execution.task.remote(), virtual_partition.task.remote()]))
        print(partition.PandasOnRayDataframePartition().ip())
    """)
    assert printed == ["['', '']", "127.0.0.1"]
