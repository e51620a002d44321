"""A worker that needs pyarrow or pandas is forked from a zygote that has imported them, and is otherwise like any
other.
"""

import gzip
import os
import sys
from pathlib import Path
from types import FunctionType

import numpy as np
import pandas as pd
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import pytest
import threadpoolctl

import treadle
from support import eventually
from support.tasks import on

pytestmark = pytest.mark.treadle_only("Ray starts each worker afresh")


def zygote(preloaded):
    """Returns the pid of this worker's zygote.

    Checks that it has one thread, and has loaded Arrow only if it should.
    """
    parent = psutil.Process().parent()
    assert ("libarrow" in Path(f"/proc/{parent.pid}/maps").read_text()) == preloaded
    assert parent.num_threads() == 1
    return parent.pid


def in_new_worker(function, **options):
    """Runs `function` in a new worker. It must be a lambda or a local function, which is pickled as a script's is."""
    return treadle.get(on("a", treadle.remote(max_calls=1)(function)).options(**options).remote())


@pytest.fixture
def check():
    """A copy of `zygote` that travels by value. The original would make a worker import this module, and so pyarrow."""
    return FunctionType(zygote.__code__, {"psutil": psutil, "Path": Path})


def test_jobs_in_different_folders_share_a_zygote_and_keep_their_own_modules(
    shared_cluster, check, tmp_path, monkeypatch
):
    def task():
        import mine

        return check(preloaded=True), int(pa.array([mine.NUMBER]).to_pandas().sum()), os.getcwd()

    answers = []
    for number in (1, 2):
        folder = tmp_path / str(number)
        folder.mkdir()
        (folder / "mine.py").write_text(f"NUMBER = {number}")
        monkeypatch.syspath_prepend(folder)
        monkeypatch.chdir(folder)
        with treadle.init(shared_cluster.address):
            answers.append(in_new_worker(task))
    assert answers == [(answers[0][0], number, str(tmp_path / str(number))) for number in (1, 2)]


@pytest.mark.usefixtures("job")
def test_an_actor_a_nested_task_and_a_function_whose_module_imports_pandas_are_preloaded(check):
    @treadle.remote
    class Actor:
        def ask(self):
            return check(preloaded=bool(pd.DataFrame))

    assert treadle.get(Actor.remote().ask.remote())
    assert treadle.get(on("b", treadle.remote(zygote)).remote(preloaded=True))
    inner = on("c", treadle.remote(lambda: check(preloaded=bool(pa.table))))
    assert in_new_worker(lambda: treadle.get(inner.remote()))


@pytest.mark.usefixtures("job")
def test_a_task_that_uses_neither_library_is_not_preloaded(check):
    assert in_new_worker(lambda: check(preloaded=bool(pa)))
    assert in_new_worker(lambda: (check(preloaded=False), np.arange(3), "pyarrow" in sys.modules))[2] is False


@pytest.mark.usefixtures("job")
def test_a_worker_keeps_the_preloaded_libraries_while_their_files_are_unchanged():
    def is_only_forked():
        return pd.NA is not None and sys.orig_argv == psutil.Process().parent().cmdline()

    assert [in_new_worker(is_only_forked) for _ in range(2)] == [True, True]


@pytest.mark.usefixtures("job")
def test_each_worker_draws_its_own_random_numbers():
    draws = [in_new_worker(lambda: (np.random.random(), pc.random(1)[0].as_py())) for _ in range(3)]
    assert len({number for pair in draws for number in pair}) == 6


@pytest.mark.skipif("OMP_NUM_THREADS" in os.environ, reason="the variable overrides a task's CPUs")
@pytest.mark.parametrize("cpus", [1, 2])
@pytest.mark.usefixtures("job")
def test_the_libraries_have_as_many_threads_as_the_task_has_cpus(check, cpus):
    def task():
        check(preloaded=cpus == 1)
        return {pa.cpu_count(), *(pool["num_threads"] for pool in threadpoolctl.threadpool_info())}

    assert in_new_worker(task, num_cpus=cpus) == {cpus}


def test_the_libraries_are_imported_under_the_jobs_variables(shared_cluster, check):
    def task():
        check(preloaded=True)
        return pd.get_option("future.infer_string"), os.environ["LIST"], os.environ.get("JE_ARROW_MALLOC_CONF")

    for flag in (0, 1):
        variables = {"PANDAS_FUTURE_INFER_STRING": str(flag), "LIST": "${LIST}+once"}
        with treadle.init(shared_cluster.address, runtime_env={"env_vars": variables}):
            assert in_new_worker(task) == (bool(flag), "+once", None)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="OpenBLAS starts no more threads than there are cores")
def test_a_zygote_whose_imports_start_a_thread_starts_again_without_them(shared_cluster, check):
    with treadle.init(shared_cluster.address, runtime_env={"env_vars": {"OMP_NUM_THREADS": "2"}}):
        assert in_new_worker(lambda: (check(preloaded=False), pa.cpu_count()))[1] == 2


@pytest.mark.parametrize("field", [None, "working_dir", "py_modules"])
def test_a_job_whose_own_module_hides_an_installed_one_gets_its_own(
    shared_cluster, check, tmp_path, monkeypatch, field
):
    module = tmp_path / "gzip.py"  # pandas imports it.
    module.write_text(Path(gzip.__file__).read_text() + "\nMINE = True\n")
    if field is None:
        monkeypatch.syspath_prepend(tmp_path)
    runtime_env = {None: {}, "working_dir": {field: tmp_path}, "py_modules": {field: [module]}}[field]
    with monkeypatch.context() as patch:
        patch.delitem(sys.modules, "gzip")  # A sent module is refused while the driver has another of its name.
        with treadle.init(shared_cluster.address, runtime_env=runtime_env):
            assert in_new_worker(lambda: (check(preloaded=False), pd.NA, __import__("gzip").MINE))[2]


def test_the_workers_of_a_killed_zygote_are_replaced_and_other_zygotes_carry_on(cluster, check, tmp_path):
    cluster.add_node(num_cpus=1, resources={"a": 100})
    (tmp_path / "mine.py").write_text("NUMBER = 7")
    treadle.init(cluster.address, runtime_env={"working_dir": tmp_path})

    @treadle.remote
    class Plain:
        def read(self):
            return check(preloaded=False), Path("mine.py").read_text()

    plain = Plain.remote()
    before = treadle.get(plain.read.remote())
    first = in_new_worker(lambda: check(preloaded=bool(pa)))
    psutil.Process(first).kill()
    assert in_new_worker(lambda: check(preloaded=bool(pa))) != first
    assert treadle.get(plain.read.remote()) == before


def test_a_zygote_that_is_still_importing_delays_no_other_worker(shared_cluster, gate, tmp_path, monkeypatch):
    optional_module_of_pandas = tmp_path / "numexpr.py"
    optional_module_of_pandas.write_text(
        f"from support.signals import Gate, Path\nGate(Path({str(gate.path)!r})).hold()\nraise ImportError"
    )
    monkeypatch.setattr(sys, "path", [*sys.path, str(tmp_path)])
    with treadle.init(shared_cluster.address):
        waiting = on("a", treadle.remote(lambda: len(pd.Series([1, 2])))).remote()
        [importer] = gate.wait_for(1)
        assert in_new_worker(lambda: os.getppid()) != importer
        gate.open()
        assert treadle.get(waiting) == 2


@pytest.mark.usefixtures("job")
def test_small_objects_of_cpp_come_from_an_allocator_that_no_subprocess_inherits():
    def task():
        import ctypes
        import subprocess

        process = ctypes.CDLL(None)
        process._Znwm.restype = process.realloc.restype = ctypes.c_void_p
        block = ctypes.c_void_p(process._Znwm(8))
        size = process.malloc_usable_size(block)  # No block of glibc's is this small.
        ctypes.memmove(block, b"weft", 4)
        block = ctypes.c_void_p(process.realloc(block, 1 << 20))
        kept = ctypes.string_at(block, 4)
        process.free(block)
        child = subprocess.check_output("env; cat /proc/self/maps", shell=True, text=True)
        return len(pa.array([1])), size, kept, "libtreadle_alloc" in child

    assert in_new_worker(task) == (1, 8, b"weft", False)


@pytest.mark.usefixtures("job")
def test_an_idle_worker_gives_back_the_pages_of_its_small_objects():
    @treadle.remote
    class Slicer:
        def slice(self):
            table, process = pa.table({str(name): [1] for name in range(100)}), psutil.Process()
            before, _slices = process.memory_info().rss, [table[:1] for _ in range(2000)]
            return process.pid, before, process.memory_info().rss

    slicer = Slicer.remote()
    pid, before, peak = treadle.get(slicer.slice.remote())
    eventually(lambda: psutil.Process(pid).memory_info().rss < (before + peak) / 2)
