"""A task or an actor may have a `runtime_env` of its own, which its children inherit."""

import itertools
import os
import shutil
from pathlib import Path

import pytest

import treadle
from support import MIB, eventually
from support.metrics import stored_bytes
from support.tasks import Keeper, on


def variables(**settings):
    return {"env_vars": settings}


def abc(_items=None):
    return "".join(os.environ.get(name, "-") for name in "ABC")


look = treadle.remote(abc)


def test_variables_are_merged_from_the_job_down_to_the_grandchild(shared_cluster):
    treadle.init(address=shared_cluster.address, runtime_env=variables(A="j", B="j"))

    @treadle.remote(runtime_env=variables(B="p"))
    def parent():
        actor = Keeper.options(runtime_env=variables(A="a")).remote()
        refs = [look.remote(), look.options(runtime_env=variables(C="c")).remote(), actor.call.remote(abc)]
        return [abc(), *treadle.get([*refs, actor.call.remote(lambda _: treadle.get(look.remote()))])]

    assert treadle.get(parent.remote()) == ["jp-", "jp-", "jpc", "ap-", "ap-"]
    assert treadle.get(look.remote()) == "jj-"


@pytest.mark.treadle_only("Ray expands a variable at the place that it has in the job's list")
def test_a_variable_that_replaces_the_jobs_still_follows_those_that_it_names(shared_cluster):
    treadle.init(address=shared_cluster.address, runtime_env=variables(B="j", C="${B}c"))
    assert treadle.get(look.options(runtime_env=variables(A="a", B="${A}b")).remote()) == "a" + "ab" + "abc"


@pytest.mark.usefixtures("job")
def test_options_replace_the_decorators_runtime_env():
    decorated = treadle.remote(runtime_env=variables(A="d"))(abc)
    assert treadle.get([decorated.remote(), decorated.options(runtime_env=variables(B="o")).remote()]) == ["d--", "-o-"]


@pytest.mark.usefixtures("job")
def test_the_runtime_context_has_the_merged_environment():
    inner = treadle.remote(runtime_env=variables(B="2"))(lambda: treadle.get_runtime_context().runtime_env["env_vars"])
    outer = treadle.remote(runtime_env=variables(A="1"))(lambda: treadle.get(inner.remote()))
    assert treadle.get(outer.remote()) == {"A": "1", "B": "2"}


@pytest.mark.usefixtures("job")
def test_brief_tasks_of_one_function_never_share_a_worker_across_environments():
    report = treadle.remote(lambda: (abc(), os.getpid()))
    variants = {"---": report, **{f"{a}--": report.options(runtime_env=variables(A=a)) for a in "xy"}}
    seen = set()
    for _ in range(3):  # The later rounds are known to be brief, and so go to workers in batches.
        wanted = [name for _ in range(20) for name in variants for _ in range(10)]
        results = treadle.get([variants[name].remote() for name in wanted])
        assert [name for name, _ in results] == wanted
        seen.update(results)
    assert len({pid for _, pid in seen}) == len(seen)


@pytest.mark.differs_from_ray("Ray takes only URIs for a task's working_dir and py_modules")
def test_shipped_code_replaces_the_jobs_and_outlives_its_source(shared_cluster, tmp_path, gate):
    for folder in ("job", "task", "child"):
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "name.txt").write_text(folder)
        (tmp_path / folder / "library.py").write_text(f"NAME = {folder!r}")
    runtime_env = {"working_dir": tmp_path / "job", "py_modules": [tmp_path / "job/library.py"]}
    treadle.init(address=shared_cluster.address, runtime_env=runtime_env)

    def names(_items=None):
        return Path("name.txt").read_text(), __import__("library").NAME

    child = treadle.remote(names)
    other_child = child.options(runtime_env={"py_modules": [tmp_path / "child/library.py"]})
    other_actor = Keeper.options(runtime_env={"working_dir": tmp_path / "child"})

    @treadle.remote(runtime_env={"working_dir": tmp_path / "task"})
    def parent():
        gate.hold()
        return treadle.get([on("b", child).remote(), other_child.remote(), other_actor.remote().call.remote(names)])

    ref = on("a", parent).remote()
    for folder in ("job", "task", "child"):
        shutil.rmtree(tmp_path / folder)
    gate.open()
    assert treadle.get(ref) == [("task", "job"), ("task", "child"), ("child", "job")]
    assert treadle.get(child.remote()) == ("job", "job")


@pytest.mark.parametrize(
    ("runtime_env", "error"),
    [
        ({"pip": ["a"], "uv": ["b"]}, ValueError),
        ({"pip": 3}, TypeError),
        ({"uv": {"uv_check": True}}, ValueError),
        ({"pip": "no/such/requirements.txt"}, ValueError),
        ({"config": {"setup_timeout_seconds": 0}}, ValueError),
        ({"env_vars": {"A": 1}}, TypeError),
    ],
)
@pytest.mark.usefixtures("job")
def test_a_bad_runtime_env_is_refused_by_the_caller(runtime_env, error):
    with pytest.raises(error):
        look.options(runtime_env=runtime_env).remote()


def versions_of_a_folder(folder):
    """Yields a `runtime_env` that ships other contents each time."""
    while True:
        (folder / "data").write_bytes(os.urandom(MIB))
        yield {"working_dir": folder}


def size_of_data():
    return len(Path("data").read_bytes())


@pytest.mark.differs_from_ray("Ray takes only URIs for a task's working_dir and py_modules")
def test_a_tasks_working_dir_is_freed_once_nothing_has_its_environment(cluster, tmp_path):
    treadle.init(address=cluster.add_node().address)
    in_a_new_worker = treadle.remote(max_calls=1)(size_of_data)
    for runtime_env in itertools.islice(versions_of_a_folder(tmp_path), 5):
        assert treadle.get(in_a_new_worker.options(runtime_env=runtime_env).remote()) == MIB
    eventually(lambda: stored_bytes() < MIB)
    assert treadle.get(in_a_new_worker.options(runtime_env=runtime_env).remote()) == MIB


@pytest.mark.treadle_only("it reads Treadle's metrics")
def test_a_worker_that_exits_right_after_its_task_keeps_none_of_the_arguments_that_it_held(cluster):
    treadle.init(address=cluster.add_node().address)
    keep = treadle.remote(max_calls=1)(lambda refs: setattr(treadle, "kept", refs))
    for _ in range(30):
        treadle.get(keep.remote([treadle.put(os.urandom(MIB))]))
    eventually(lambda: stored_bytes() < MIB, 15)


@pytest.mark.differs_from_ray("Ray takes only URIs for a task's working_dir and py_modules")
def test_a_working_dir_lasts_for_a_task_that_inherited_it_from_a_finished_task(cluster, tmp_path):
    treadle.init(address=cluster.add_node().address)
    child = treadle.remote(resources={"later": 1})(size_of_data)
    parent = treadle.remote(max_calls=1, max_retries=0)(lambda: [child.remote()])
    [pending] = treadle.get(parent.options(runtime_env=next(versions_of_a_folder(tmp_path))).remote())
    # This is freed after the archive would have been.
    treadle.put(bytes(4 * MIB))
    eventually(lambda: stored_bytes() < 4 * MIB)
    cluster.add_node(resources={"later": 1})
    assert treadle.get(pending) == MIB


@pytest.mark.differs_from_ray("Ray takes only URIs for a task's working_dir and py_modules")
def test_tasks_that_ship_the_same_files_one_after_another_share_a_worker(cluster, tmp_path):
    treadle.init(address=cluster.add_node(num_cpus=1).address)
    runtime_env, pid = next(versions_of_a_folder(tmp_path)), treadle.remote(lambda: os.getpid())
    assert len({treadle.get(pid.options(runtime_env=runtime_env).remote()) for _ in range(5)}) == 1
