"""`pip` and `uv` in a `runtime_env` give workers packages that their nodes lack. Every package here is a local file."""

import importlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pyarrow
import pytest

import treadle
from support import MIB, eventually, wheels
from support.processes import driver, is_gone
from support.runs import named_run
from support.signals import Gate
from support.tasks import Keeper, after, echo, on
from treadle.exceptions import RuntimeEnvSetupError, TaskCancelledError

pytestmark = pytest.mark.treadle_only("Ray downloads its own installer, and these tests look at Treadle's cache")


@pytest.fixture(autouse=True)
def cache(home):
    """The machine's cache of environments, which outlives the nodes."""
    yield home / "environments"
    treadle.shutdown()
    eventually(lambda: shutil.rmtree(home / "environments", ignore_errors=True) or not (home / "environments").exists())


@pytest.fixture
def slow(tmp_path, gate):
    """A `runtime_env` whose build waits at the gate."""
    return needing(wheels.slow_project(tmp_path / "slow", "weft", gate))


def needing(*requirements, field="pip"):
    return {field: ["--no-index", *requirements]}


def environments_in(cache):
    return sorted(path.name for path in cache.iterdir() if path.is_dir())


def version_of(name):
    try:
        return importlib.import_module(name).__version__
    except ImportError:
        return None


version = treadle.remote(version_of)


@pytest.mark.parametrize("field", ["pip", "uv"])
def test_a_jobs_packages_reach_tasks_actors_children_and_subprocesses(shared_cluster, tmp_path, field):
    wheels.wheel(tmp_path, "warp", "3.0")
    wheels.wheel(tmp_path, "weft", "1.0", requires="warp")
    treadle.init(shared_cluster.address, runtime_env=needing(f"--find-links={tmp_path}", "weft", field=field))

    def everywhere(_items):
        program = "import weft, psutil; weft.main()"
        commands = [[sys.executable, "-c", program], ["python", "-c", program], ["weft-version"]]
        printed = [subprocess.check_output(command, text=True).strip() for command in commands]
        return [version_of("weft"), treadle.get(on("c", version).remote("weft")), *printed]

    assert treadle.get(on("b", Keeper).remote().call.remote(everywhere)) == ["1.0"] * 5
    assert treadle.get([version.remote("warp"), version.remote("psutil")]) == ["3.0", psutil.__version__]
    assert treadle.get_runtime_context().runtime_env[field]["packages"][-1] == "weft"
    treadle.shutdown()
    treadle.init(shared_cluster.address)
    assert treadle.get(version.remote("weft")) is None


def test_tasks_of_one_job_have_different_versions(shared_cluster, tmp_path):
    old, new = (needing(wheels.wheel(tmp_path, "weft", number)) for number in ("1.0", "2.0"))
    treadle.init(shared_cluster.address, runtime_env=old)
    parent = treadle.remote(runtime_env=new)(lambda: treadle.get(version.remote("weft")))
    actor = Keeper.options(runtime_env=new).remote()
    refs = [version.remote("weft"), parent.remote(), actor.call.remote(lambda _: version_of("weft"))]
    assert treadle.get(refs) == ["1.0", "2.0", "2.0"]


def test_a_listed_package_replaces_one_that_the_node_would_preload(shared_cluster, tmp_path):
    treadle.init(shared_cluster.address, runtime_env=needing(wheels.wheel(tmp_path, "pyarrow", "0.1")))
    assert treadle.get(treadle.remote(lambda: pyarrow.__version__).remote()) == "0.1"


def test_a_requirements_file_may_name_treadle_and_wheels_in_the_working_dir(shared_cluster, tmp_path, cache):
    project = tmp_path / "project"
    wheels.wheel(project / "wheels", "weft", "1.0")
    wheels.wheel(project / "more", "warp", "3.0")
    lines = ["# A comment.", "treadle>=0.1", "./wheels/weft-1.0-py3-none-any.whl", "warp"]
    (project / "requirements.txt").write_text("\n".join(lines))
    options = ["--no-index", "--find-links=${RAY_RUNTIME_ENV_CREATE_WORKING_DIR}/more"]
    pip = {"packages": str(project / "requirements.txt"), "pip_check": True, "pip_install_options": options}
    treadle.init(shared_cluster.address, runtime_env={"working_dir": project, "pip": pip})
    shutil.rmtree(project)
    refs = [on(node, version).remote(name) for node in "abc" for name in ("weft", "warp")]
    assert treadle.get(refs) == ["1.0", "3.0"] * 3
    assert len(environments_in(cache)) == 1


def test_a_wheel_that_was_made_again_is_installed_again(shared_cluster, tmp_path):
    size = treadle.remote(lambda: os.path.getsize(importlib.import_module("weft").__path__[0] + "/ballast"))
    for ballast in (1, 1000):
        runtime_env = needing(wheels.wheel(tmp_path, "weft", "1.0", ballast=ballast))
        with treadle.init(shared_cluster.address, runtime_env=runtime_env):
            assert treadle.get(size.remote()) == ballast


def test_a_resumed_run_adopts_a_task_until_its_wheel_is_made_again(shared_cluster, tmp_path):
    script = f"""
        treadle.init(runtime_env={needing(wheels.wheel(tmp_path, "weft", "1.0"))})
        finish([ref := marked(lambda: ran("task") or bytes(LARGE)).remote()])
        crash_in(1, 2)
    """
    with named_run(shared_cluster.address, tmp_path) as run:
        assert [run.live(script, -signal.SIGKILL).ran for _ in range(2)] == [{"task": 1}, {}]
        wheels.wheel(tmp_path, "weft", "1.0", ballast=1)
        assert run.live(script).ran == {"task": 1}


def test_a_job_cannot_change_the_packages_that_another_gets(shared_cluster, tmp_path):
    wheel = wheels.wheel(tmp_path / "project", "weft", "1.0")
    packages = needing(f"./{os.path.basename(wheel)}")
    spoil = on("a", treadle.remote(lambda path: Path(path or __import__("weft").__file__).write_text("spoilt")))
    with treadle.init(shared_cluster.address, runtime_env={"working_dir": tmp_path / "project"}):
        treadle.get(spoil.remote(os.path.basename(wheel)))  # The build comes after this, and is shared.
        treadle.get(spoil.options(runtime_env=packages).remote(None))
    with treadle.init(shared_cluster.address, runtime_env={"working_dir": tmp_path / "project", **packages}):
        assert treadle.get(on("a", version).remote("weft")) == "1.0"


def test_a_machine_builds_once_for_all_its_nodes_and_jobs(shared_cluster, slow, gate, cache):
    for _ in range(2):
        with treadle.init(shared_cluster.address, runtime_env=slow):
            refs = [on(node, version).remote("weft") for node in "abc" * 4]
            gate.wait_for(1)
            gate.open()
            assert treadle.get(refs) == ["1.0"] * 12
    assert len(gate.arrivals()) == len(environments_in(cache)) == 1


@pytest.mark.usefixtures("job")
def test_a_slow_build_takes_no_cpu_no_time_limit_and_no_retry(slow, gate, tmp_path):
    impatient = version.options(runtime_env=slow, max_retries=0, timeout=2)
    refs = [on(node, impatient).remote("weft") for node in "abc"]
    actor = on("a", Keeper, num_cpus=1, runtime_env=slow).remote()
    refs.append(actor.call.remote(lambda _: version_of("weft")))
    gate.wait_for(1)
    eventually(lambda: "while the packages of its runtime_env are installed" in treadle.why(refs[0]))

    every_cpu = Gate(tmp_path / "others")
    others = [on(node, after).remote(every_cpu) for node in "abc" * 2]
    every_cpu.wait_for(6)
    every_cpu.open()
    treadle.get(others)
    assert treadle.wait(refs, timeout=3)[0] == []  # A node that was silent for this long would be suspect.
    assert [node["State"] for node in treadle.nodes()] == ["alive"] * 3
    gate.open()
    assert treadle.get(refs) == ["1.0"] * 4


def worker_above(pid):
    return next(each for each in psutil.Process(pid).parents() if "treadle._worker.zygote" in each.cmdline())


@pytest.mark.parametrize("victim", ["worker", "node"])
def test_a_build_that_is_killed_leaves_nothing_and_is_done_again(cluster, slow, gate, cache, victim):
    treadle.init(cluster.add_node(num_cpus=0).address, runtime_env=slow)
    first = cluster.add_node(num_cpus=1)
    ref = version.remote("weft")
    (builder,) = gate.wait_for(1)
    cluster.add_node(num_cpus=1)
    if victim == "worker":
        worker_above(builder).send_signal(signal.SIGKILL)
    else:
        first.kill()
    eventually(lambda: is_gone(builder))
    gate.wait_for(2)
    gate.open()
    assert treadle.get(ref) == "1.0"
    assert ["." in name for name in environments_in(cache)] == [False]


@pytest.mark.usefixtures("job")
def test_a_waiting_task_can_be_cancelled_and_the_jobs_end_stops_the_build(slow, gate):
    ref = version.options(runtime_env=slow).remote("weft")
    actor = Keeper.options(runtime_env=slow).remote()
    call = actor.all.remote()
    (builder,) = gate.wait_for(1)
    treadle.cancel(ref)
    treadle.kill(actor)
    with pytest.raises(TaskCancelledError):
        treadle.get(ref)
    with pytest.raises(treadle.exceptions.ActorDiedError):
        treadle.get(call)
    assert treadle.get(echo.remote(1)) == 1
    treadle.shutdown()
    eventually(lambda: is_gone(builder))


@pytest.mark.usefixtures("job")
def test_a_failure_has_the_installers_message_and_is_not_remembered(tmp_path, cache):
    runtime_env = needing(f"--find-links={tmp_path}", "weft==1.0")
    task = version.options(runtime_env=runtime_env)
    actor = Keeper.options(runtime_env=runtime_env, max_restarts=-1).remote()
    for ref in [*(task.remote("weft") for _ in range(20)), actor.all.remote()]:
        with pytest.raises(RuntimeEnvSetupError, match=r"(?s)node at 127.*uv said.*weft"):
            treadle.get(ref)
    assert environments_in(cache) == []
    wheels.wheel(tmp_path, "weft", "1.0")
    assert treadle.get(task.remote("weft")) == "1.0"


@pytest.mark.usefixtures("job")
def test_a_build_that_takes_too_long_is_stopped(slow, gate):
    limited = version.options(runtime_env=slow | {"config": {"setup_timeout_seconds": 1}})
    for ref in [on(node, limited).remote("weft") for node in "ab"]:
        with pytest.raises(RuntimeEnvSetupError, match=r"within 1 s.*setup_timeout_seconds"):
            treadle.get(ref)
    eventually(lambda: all(map(is_gone, gate.arrivals())))


def test_the_cache_drops_the_least_recently_used_environment_that_is_not_in_use(cluster, tmp_path, cache, monkeypatch):
    monkeypatch.setenv("TREADLE_ENVIRONMENT_CACHE_GIB", str(3.5 / 1024))
    node = cluster.add_node(num_cpus=1)
    environments = {name: needing(wheels.wheel(tmp_path, name, "1.0", ballast=MIB)) for name in ("p", "q", "r", "s")}
    program = f"""
        treadle.init({node.address!r}, runtime_env={environments["p"]!r})
        actor = treadle.remote(type("User", (), {{"use": lambda self: 1}})).remote()
        say(treadle.get(actor.use.remote()))
        input()
    """
    with driver(program) as user:
        user.hear()
        for name in "qrqs":
            with treadle.init(node.address, runtime_env=environments[name]):
                worker = treadle.get(treadle.remote(lambda: os.getpid()).remote())
            eventually(lambda: is_gone(worker))  # noqa: B023
    assert sorted(path.parent.name for path in cache.glob("*/lib/*/site-packages/*/ballast")) == ["p", "q", "s"]


def test_the_driver_warns_once_of_each_imported_package_that_differs(cluster, tmp_path, monkeypatch, capsys):
    drivers, nodes = tmp_path / "driver/site-packages", tmp_path / "node/site-packages"
    for name, module, theirs in [("weft", None, "2.0"), ("py_loom", "loom", "3.0"), ("same", None, "1.0")]:
        wheels.install(drivers, name, "1.0", module)
        wheels.install(nodes, name, theirs, module)
    wheels.install(drivers, "unused", "1.0")
    wheels.install(nodes, "unused", "2.0")
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join([str(nodes), os.environ["PYTHONPATH"]]))
    monkeypatch.syspath_prepend(drivers)
    for _ in range(2):
        cluster.add_node(num_cpus=2)
    treadle.init(cluster.address, log_to_driver=False)
    shutil.rmtree(drivers)  # The nodes are now as if on other machines.

    fresh = treadle.remote(max_calls=1, scheduling_strategy="SPREAD")(version_of)
    assert treadle.get([fresh.remote(name) for name in ["weft", "loom", "same"] * 4]) == ["2.0", "3.0", "1.0"] * 4
    treadle.shutdown()
    warnings = sorted(line.partition(") ")[2] for line in capsys.readouterr().err.splitlines())
    assert [warning.partition(" on the node")[0] for warning in warnings] == [
        "py_loom is 1.0 on the driver but 3.0",
        "weft is 1.0 on the driver but 2.0",
    ]
    assert "'weft==1.0'" in warnings[1]


def test_a_folder_that_an_environments_pth_file_names_comes_before_the_nodes_packages(tmp_path):
    (tmp_path / "pathspec.py").write_text("IS_THE_JOBS = True")
    program = f"""
        import pathlib
        from treadle._runtime_env import installer

        (folder := pathlib.Path(installer._site_folder({str(tmp_path / "environment")!r}))).mkdir(parents=True)
        (folder / "editable.pth").write_text({str(tmp_path)!r})
        installer._use({str(tmp_path / "environment")!r})
        say(hasattr(__import__("pathspec"), "IS_THE_JOBS"))
    """
    with driver(program) as worker:
        assert worker.hear() == "True"


def test_a_full_cache_gives_up_only_what_was_built_in_it(cache, tmp_path, monkeypatch):
    digest = "0123456789abcdef" * 2
    own = [cache / name / "notes.txt" for name in ("py3.11", "py311", digest, f"{digest}.bak", f"a.{digest[:16]}")]
    interrupted = cache / f"{digest}.{digest[:16]}" / "half"
    for file in (*own, interrupted):
        file.parent.mkdir(parents=True)
        file.write_text("text")
    monkeypatch.setenv("TREADLE_ENVIRONMENT_CACHE_GIB", "0")
    treadle.init(num_cpus=1, runtime_env=needing(wheels.wheel(tmp_path, "weft", "1.0")))
    assert treadle.get(version.remote("weft")) == "1.0"
    assert [file for file in (*own, interrupted) if file.exists()] == own


def test_options_for_one_package_reach_uv(shared_cluster, tmp_path):
    for number in ("1.0", "2.0a1"):
        wheels.wheel(tmp_path, "warp", number)
    project = wheels.source_project(tmp_path / "weft", "weft", "")
    with Path(project, "backend.py").open("a") as backend:
        backend.write("import sys; open('src/weft.py', 'w').write(f'__version__ = {sys.prefix!r}')")
    options = ["--no-build-isolation-package", "weft", "--prerelease-package=warp=allow"]
    uv = {"packages": ["--no-index", f"-f {tmp_path}", "warp", project], "uv_pip_install_options": options}
    treadle.init(shared_cluster.address, runtime_env={"uv": uv})
    built_in, number = treadle.get(treadle.remote(lambda: (version_of("weft"), version_of("warp"))).remote())
    assert (Path(built_in).parent.name, number) == ("environments", "2.0a1")
