"""A task runs the code and the packages that its job sent, and never what an earlier job or call left in a cache."""

import functools
import http.server
import importlib.util
import os
import shutil
import subprocess
import sys
import threading
from pathlib import Path

import pytest

import treadle
from support import MIB, eventually, wheels
from support.processes import driver
from support.tasks import on
from support.tools import check

pytestmark = pytest.mark.treadle_only("Ray downloads its own installer, and takes no local folder for a task")


@pytest.fixture(autouse=True)
def _empty_cache(home):
    yield
    treadle.shutdown()
    eventually(lambda: shutil.rmtree(home / "environments", ignore_errors=True) or not (home / "environments").exists())


def reader():
    return on("a", treadle.remote(lambda: __import__("weft").__version__))


def version_with(cluster, runtime_env):
    with treadle.init(cluster.address, runtime_env=runtime_env):
        return treadle.get(reader().remote())


@pytest.mark.parametrize(
    "settings",
    [
        {"pip": ["--no-index", "--find-links wheels", "weft"]},
        {"pip": ["--no-index", "-r nested"]},
        {"uv": {"packages": ["weft"], "uv_pip_install_options": ["--no-index", "-f", "wheels"]}},
        {"pip": ["--no-index", "weft"], "env_vars": {"UV_FIND_LINKS": "wheels"}},
    ],
    ids=["in a line", "in a nested file", "in an option", "in a variable"],
)
def test_each_job_gets_the_wheel_that_it_shipped(shared_cluster, tmp_path, settings):
    for version in ("1.0", "2.0"):
        wheels.wheel(tmp_path / version / "wheels", "weft", version)
        (tmp_path / version / "nested").write_text("-f wheels\nweft\n")
        assert version_with(shared_cluster, {"working_dir": tmp_path / version, **settings}) == version


@pytest.mark.parametrize("form", ["{}", "-e {}", "weft @ file://{}", "nested", "a task's", "uv's cache"])
def test_an_edit_to_a_local_project_or_a_nested_pin_is_installed(shared_cluster, tmp_path, monkeypatch, form):
    monkeypatch.chdir(tmp_path)
    project = tmp_path / "project"
    for version in ("1.0", "2.0"):
        wheels.wheel(tmp_path / "links", "weft", version)
    Path("base.txt").write_text("-r pins.txt\n")
    wheels.source_project(project, "weft", "")
    lines = (
        [f"-f {tmp_path}/links", "-r base.txt"]
        if form == "nested"
        else [(form if "{}" in form else "{}").format(project)]
    )
    variables = {"UV_CACHE_DIR": str(tmp_path / "cache")} if form == "uv's cache" else {}
    runtime_env = {"pip": ["--no-index", *lines], "env_vars": variables}
    read = reader()
    for version in ("1.0", "2.0"):
        for file, text in {
            Path("pins.txt"): f"weft=={version}",
            project / "src/weft.py": f"__version__ = '{version}'",
        }.items():
            file.write_text(text)
            os.utime(file, (1, 1))  # Neither the size nor the date shows the edit.
        if form == "a task's":
            treadle.init(shared_cluster.address, ignore_reinit_error=True)
            assert treadle.get(read.options(runtime_env=runtime_env).remote()) == version
        else:
            assert version_with(shared_cluster, runtime_env) == version


def app_that_needs_weft(folder, form):
    weft = f"weft @ file://{folder}/project"
    if form == "wheel":
        return wheels.wheel(folder / "wheels", "app", "1.0", requires=weft)
    return wheels.source_project(folder / "app", "app", "", requires=weft)


@pytest.mark.parametrize("form", ["wheel", "build"])
def test_an_edit_is_installed_although_only_a_packages_metadata_names_the_project(shared_cluster, tmp_path, home, form):
    app = app_that_needs_weft(tmp_path, form)
    for version in ("1.0", "2.0", "2.0", "3.0", "1.0"):
        wheels.source_project(tmp_path / "project", "weft", f"__version__ = '{version}'")
        assert version_with(shared_cluster, {"pip": ["--no-index", app]}) == version
    assert len(list(home.glob("environments/*/bin"))) == 3


@pytest.mark.usefixtures("job")
@pytest.mark.parametrize("is_shipped", [False, True], ids=["in place", "shipped"])
@pytest.mark.parametrize("form", ["wheel", "build"])
def test_an_idle_worker_is_not_used_after_an_edit_to_a_project_that_only_metadata_names(tmp_path, form, is_shipped):
    app = Path(app_that_needs_weft(tmp_path, form))
    runtime_env = {"pip": ["--no-index", str(app)]}
    if is_shipped:
        folder, relative = (app.parent, f"./{app.name}") if form == "wheel" else (app, ".")
        runtime_env = {"working_dir": folder, "pip": ["--no-index", relative]}
    for version in ("1.0", "2.0", "1.0"):
        wheels.source_project(tmp_path / "project", "weft", f"__version__ = '{version}'")
        assert treadle.get(reader().options(runtime_env=runtime_env).remote()) == version


@pytest.mark.usefixtures("job")
def test_an_idle_worker_is_not_used_after_an_edit_to_a_project_that_a_remote_wheel_names(tmp_path):
    app = Path(app_that_needs_weft(tmp_path, "wheel"))
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=app.parent)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        pip = ["--no-index", f"app @ http://127.0.0.1:{server.server_port}/{app.name}"]
        runtime_env = {"pip": pip, "env_vars": {"no_proxy": "127.0.0.1"}}
        try:
            for version in ("1.0", "2.0"):
                wheels.source_project(tmp_path / "project", "weft", f"__version__ = '{version}'")
                assert treadle.get(reader().options(runtime_env=runtime_env).remote()) == version
        finally:
            server.shutdown()


def test_a_commit_is_installed_although_the_files_beside_it_are_as_they_were(shared_cluster, tmp_path):
    def git(*arguments):
        check("git", "-C", tmp_path, "-c", "user.name=a", "-c", "user.email=a@example.com", *arguments)

    runtime_env = {"pip": ["--no-index", f"weft @ git+file://{tmp_path}"]}
    wheels.source_project(tmp_path, "weft", "__version__ = '1.0'")
    for command in (["init"], ["add", "."], ["commit", "-m", "first"]):
        git(*command)
    wheels.source_project(tmp_path, "weft", "__version__ = '2.0'")
    assert version_with(shared_cluster, runtime_env) == "1.0"
    git("commit", "-am", "second")
    assert version_with(shared_cluster, runtime_env) == "2.0"


def test_each_job_gets_the_wheel_that_its_variable_chooses_in_a_nested_file(shared_cluster, tmp_path):
    (tmp_path / "nested").write_text("-f wheels/${RELEASE}\nweft")
    runtime_env = {"working_dir": tmp_path, "pip": ["--no-index", "-r nested"]}
    for version in ("1.0", "2.0"):
        wheels.wheel(tmp_path / "wheels" / version, "weft", version)
    for version in ("1.0", "2.0"):
        assert version_with(shared_cluster, runtime_env | {"env_vars": {"RELEASE": version}}) == version


@pytest.mark.parametrize("is_named", [True, False], ids=["named", "found by a build"])
def test_an_environment_whose_source_was_edited_during_its_build_is_not_used_again(shared_cluster, tmp_path, is_named):
    """The project's own backend makes the edit, just before or just after it reads the source."""
    project = Path(wheels.source_project(tmp_path / "project", "weft", "__version__ = '1.0'"))
    edit = f"""os.mkdir("{tmp_path}/once"); open("src/weft.py", "w").write("__version__ = '2.0'")"""
    with (project / "backend.py").open("a") as backend:
        backend.write(
            "def build_wheel(folder, *_, plain=build_wheel, **__):\n"
            f"    name = plain(folder)\n    if not os.path.exists('{tmp_path}/once'): {edit}\n"
            f"    return {'plain(folder)' if is_named else 'name'}\n"
        )
    runtime_env = {"pip": ["--no-index", str(project) if is_named else app_that_needs_weft(tmp_path, "build")]}
    version_with(shared_cluster, runtime_env)
    version = "1.0" if is_named else "2.0"
    (project / "src/weft.py").write_text(f"__version__ = '{version}'")
    assert version_with(shared_cluster, runtime_env) == version


@pytest.mark.parametrize("line", ["-e .", "-r nested.txt"])
def test_an_editable_requirement_outlives_the_node_that_built_it(tmp_path, line):
    project = wheels.source_project(tmp_path, "weft", "__version__ = '1.0'")
    (tmp_path / "nested.txt").write_text("-e .")
    runtime_env = {"working_dir": project, "pip": ["--no-index", line]}
    for _ in range(2):
        with treadle.init(num_cpus=1, resources={"a": 1}, object_store_memory=64 * MIB, runtime_env=runtime_env):
            assert treadle.get(reader().remote()) == "1.0"


@pytest.mark.usefixtures("job")
@pytest.mark.parametrize(
    "runtime_env", [{"working_dir": "."}, {"py_modules": ["weft.py"]}], ids=lambda it: next(iter(it))
)
def test_each_call_of_options_sends_the_files_as_they_are_then(tmp_path, monkeypatch, runtime_env):
    read = reader()
    for folder, version in ["a1", "b2", "b3", "a4"]:
        (tmp_path / folder).mkdir(exist_ok=True)
        monkeypatch.chdir(tmp_path / folder)
        Path("weft.py").write_text(f"__version__ = '{version}'")
        assert treadle.get(read.options(runtime_env=runtime_env).remote()) == version


@pytest.mark.parametrize("change", ["append('legacy')", "insert(0, 'legacy')", "insert(1, 'legacy')"])
def test_a_worker_searches_shipped_folders_in_its_drivers_order(shared_cluster, tmp_path, change):
    (tmp_path / "legacy").mkdir()
    for name in ("rates.py", "legacy/rates.py", "legacy/colorsys.py", "legacy/extra.py"):
        (tmp_path / name).write_text(f"ORIGIN = {name!r}")
    (tmp_path / "report.py").write_text(
        f"import sys, treadle\nsys.path.{change}\n"
        f"treadle.init({shared_cluster.address!r}, runtime_env={{'working_dir': '.'}})\n"
        "def origins(): return [getattr(__import__(name), 'ORIGIN', None) for name in ('rates', 'colorsys', 'extra')]\n"
        "print(origins(), treadle.get(treadle.remote(origins).remote()), sep='\\n')\n"
    )
    here, there = subprocess.check_output([sys.executable, "report.py"], cwd=tmp_path, text=True).splitlines()
    assert here == there


def test_a_pinned_package_is_not_hidden_by_one_that_treadle_uses(shared_cluster, tmp_path):
    names = ("typing_extensions", "pathspec", "tqdm")
    (tmp_path / "project").mkdir()
    pip = ["--no-index", *(wheels.wheel(tmp_path, name, "99.0") for name in names)]
    treadle.init(shared_cluster.address, runtime_env={"working_dir": tmp_path / "project", "pip": pip})
    versions = treadle.remote(lambda: {getattr(__import__(name), "__version__", None) for name in names})
    assert treadle.get(versions.remote()) == {"99.0"}


@pytest.mark.parametrize("change", ["upgraded", "edited", "newly installed"])
def test_a_new_job_gets_a_preloaded_package_as_it_is_now(shared_cluster, tmp_path, change):
    """A copy of `dateutil` stands for any package that pandas imports."""
    packages, original = tmp_path / "site-packages", Path(importlib.util.find_spec("dateutil").origin)
    packages.mkdir()
    program = f"""
        import sys
        sys.path.insert(next(i for i, entry in enumerate(sys.path) if entry.endswith("site-packages")), "{packages}")
        import pandas
        treadle.init({shared_cluster.address!r})

        @treadle.remote(resources={{"a": 1}})
        def release():
            return pandas and getattr(__import__("dateutil"), "RELEASE", 1)

        found = treadle.get(release.remote())
        treadle.shutdown()
        say(found)
    """
    for release in (1, 2):
        if change != "newly installed" or release == 2:
            if change == "upgraded":
                shutil.rmtree(packages)
                (packages / f"python_dateutil-{release}.dist-info").mkdir(parents=True)
            if not (packages / "dateutil").exists():
                shutil.copytree(original.parent, packages / "dateutil")
            (packages / "dateutil/__init__.py").write_text(
                f"{original.read_text()}\nRELEASE = {release}{' ' * release}\n"
            )
        with driver(program) as job:
            assert job.hear() == str(release)


@pytest.mark.parametrize("start", ["treadle.init()", "pass"], ids=["with init", "without"])
def test_a_job_in_a_forked_child_sends_that_childs_globals(shared_cluster, start):
    program = f"""
        import multiprocessing
        RATE = 0
        rate = treadle.remote(lambda: RATE)
        Rates = treadle.remote(type("Rates", (), {{"rate": lambda self: RATE}}))

        def job(value):
            global RATE
            RATE = value
            {start}
            seen = treadle.get([rate.remote(), Rates.remote().rate.remote()])
            treadle.shutdown()
            return seen

        assert treadle.get([rate.remote(), Rates.remote().rate.remote()]) == [0, 0]
        with multiprocessing.get_context("fork").Pool(1) as pool:
            seen = pool.map(job, [5, 6])
        # The pool has ended by now. Its process could wait for ever if the parent were killed first.
        say(seen, treadle.get(rate.remote()))
    """
    with driver(program, os.environ | {"TREADLE_ADDRESS": shared_cluster.address}) as parent:
        assert parent.hear() == "[[5, 5], [6, 6]] 0"
