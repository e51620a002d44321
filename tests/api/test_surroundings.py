"""Tasks have the files, the modules, the variables and the cluster that their driver has."""

import os
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import treadle
from support import ON_RAY, eventually, wheels

pytestmark = pytest.mark.treadle_only("these are rules of Treadle's own")

if not ON_RAY:
    from treadle.cluster_utils import Cluster
    from treadle.job_submission import JobSubmissionClient


def write(folder, files):
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(content)
    return folder


def output_of(cluster, entrypoint, **runtime_env):
    client = JobSubmissionClient(cluster.address)
    job = client.submit_job(entrypoint=entrypoint, runtime_env=runtime_env, discard_files=True)
    eventually(lambda: client.get_job_status(job).is_terminal())
    assert client.get_job_status(job) == "SUCCEEDED", client.get_job_logs(job)
    return client.get_job_logs(job).splitlines()


@pytest.mark.parametrize(
    ("of_job", "of_task", "expected"),
    [
        ({"B": "b", "A": "${PATH}"}, {"PATH": "/bin", "B": "${PATH}"}, os.environ["PATH"]),
        ({"A": "${PATH}"}, {"PATH": "/bin", "A": "${PATH}"}, "/bin"),
        ({"A": "base"}, {"A": "extra:${A}:$A"}, "extra:base:base"),
        ({"A": "a", "B": "${A}b"}, {"A": "${B}c"}, "abc"),
    ],
    ids=["untouched", "repeated", "extended", "extended through another"],
)
def test_a_tasks_variables_are_laid_over_its_jobs_once(shared_cluster, of_job, of_task, expected):
    treadle.init(shared_cluster.address, runtime_env={"env_vars": of_job})
    look = treadle.remote(lambda: os.environ["A"])

    @treadle.remote(runtime_env={"env_vars": of_task})
    def parent():
        passed_on = look.options(runtime_env=treadle.get_runtime_context().runtime_env)
        return [os.environ["A"], *treadle.get([look.remote(), passed_on.remote()])]

    assert treadle.get(parent.remote()) == [expected] * 3


def test_init_extends_a_variable_of_its_submitted_job(shared_cluster):
    program = "import os, treadle; treadle.init(runtime_env={'env_vars': {'A': 'extra:${A}'}})\n"
    program += "print(treadle.get(treadle.remote(lambda: os.environ['A']).remote()))"
    assert "extra:base" in output_of(shared_cluster, shlex.join(["python", "-c", program]), env_vars={"A": "base"})


def test_a_submitted_command_loads_no_code_from_where_others_can_write(shared_cluster):
    names = ["PYTHONPATH", "PYTHONPYCACHEPREFIX", "LD_LIBRARY_PATH", "LD_PRELOAD"]
    anyones = f"/tmp/{os.urandom(8).hex()}"
    env_vars = dict.fromkeys([*names, "HOME"], anyones) | {"PATH": f"{anyones}:/usr/bin"}
    entrypoint = "echo " + ",".join(f"${name}" for name in (*names, "PATH", "PYTHONNOUSERSITE"))
    assert ",,,,/usr/bin,1" in output_of(shared_cluster, entrypoint, env_vars=env_vars)


@pytest.mark.parametrize(("of_node", "expected"), [("", ["0", "1"]), ("2,3", ["2", "3"]), ("1", ["1", "2"])])
def test_a_jobs_list_of_gpus_gives_no_gpu_two_holders(monkeypatch, of_node, expected):
    @treadle.remote(num_gpus=1)
    class Trainer:
        def gpu(self):
            return os.environ["CUDA_VISIBLE_DEVICES"]

    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", of_node)
    with treadle.init(num_cpus=2, num_gpus=2, runtime_env={"env_vars": {"CUDA_VISIBLE_DEVICES": "1"}}):
        trainers = [Trainer.remote() for _ in range(2)]
        assert sorted(treadle.get([trainer.gpu.remote() for trainer in trainers])) == expected


def test_a_folder_is_sent_although_all_of_its_files_are_ignored(shared_cluster, tmp_path):
    write(tmp_path, {".gitignore": "*.log\nbuilt/", "logs/old/a.log": "", "out/.gitignore": "*", "built/b": ""})
    treadle.init(shared_cluster.address, runtime_env={"working_dir": tmp_path})
    listing = treadle.remote(lambda: sorted(map(str, Path().rglob("*"))))
    assert treadle.get(listing.remote()) == [".gitignore", "logs", "logs/old", "out"]


def test_a_submitted_jobs_modules_are_sent_although_its_driver_names_a_working_dir(shared_cluster, tmp_path):
    program = (
        "import shutil, treadle; treadle.init(runtime_env={'working_dir': 'part'}); shutil.rmtree('.py_modules')\n"
    )
    program += "print(treadle.get(treadle.remote(lambda: __import__('rates').ORIGIN).remote()))"
    write(tmp_path, {"project/part/night.py": program, "rates.py": "ORIGIN = 'sent'"})
    fields = {"working_dir": tmp_path / "project", "py_modules": [tmp_path / "rates.py"]}
    assert "sent" in output_of(shared_cluster, "python part/night.py", **fields)


COMPARISON = """
import subprocess, sys, treadle

def origin():
    return __import__("rates").ORIGIN

def origin_in_a_child():
    return subprocess.check_output([sys.executable, "-Pc", "import rates; print(rates.ORIGIN, end='')"], text=True)

{start}
print(origin(), *treadle.get([treadle.remote(each).remote() for each in (origin, origin_in_a_child)]))
"""


@pytest.mark.parametrize("script", ["night.py", "jobs/night.py"])
@pytest.mark.parametrize("place", [0, 1])
def test_a_working_dir_keeps_its_place_among_the_drivers_folders(shared_cluster, tmp_path, script, place):
    start = f"sys.path.insert({place}, '../site')\n"
    start += f"treadle.init({shared_cluster.address!r}, runtime_env={{'working_dir': '.'}})"
    files = {f"{folder}/rates.py": f"ORIGIN = {folder!r}" for folder in ("site", "project")}
    write(tmp_path, files | {f"project/{script}": COMPARISON.format(start=start)})
    said = subprocess.check_output([sys.executable, script], cwd=tmp_path / "project", text=True)
    assert said.split() == ["project" if (script, place) == ("night.py", 1) else "site"] * 3


def test_a_node_without_the_drivers_module_imports_no_other_in_its_place(shared_cluster, tmp_path, monkeypatch):
    write(tmp_path, {"site/rates.py": "", "project/rates.py": "", "project/fees.py": ""})
    for folder in ("project", "site"):
        monkeypatch.syspath_prepend(tmp_path / folder)
    treadle.init(shared_cluster.address, runtime_env={"working_dir": tmp_path / "project"})
    (tmp_path / "site").rename(tmp_path / "elsewhere")
    load = treadle.remote(lambda name: __import__(name).__name__)
    assert treadle.get(load.remote("fees")) == "fees"
    with pytest.raises(treadle.exceptions.RuntimeEnvSetupError, match=r"imports rates from .*site"):
        treadle.get(load.remote("rates"))


@pytest.mark.parametrize("module", ["rates.py", "rates/__init__.py"])
def test_a_submitted_script_and_its_tasks_import_the_first_of_the_py_modules(shared_cluster, tmp_path, module):
    files = {f"{folder}/{module}": f"ORIGIN = {folder!r}" for folder in ("project", "first", "second")}
    write(tmp_path, files | {"project/night.py": COMPARISON.format(start="")})
    modules = [tmp_path / folder / Path(module).parts[0] for folder in ("first", "second")]
    output = output_of(shared_cluster, "python night.py", working_dir=tmp_path / "project", py_modules=modules)
    assert "first first first" in output


def test_a_task_may_send_its_jobs_folder_afresh(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(write(tmp_path, {"rates.py": "ORIGIN = 'old'"}))
    treadle.init(shared_cluster.address, runtime_env={"working_dir": tmp_path})
    write(tmp_path, {"rates.py": "ORIGIN = 'newer'"})
    origin = treadle.remote(lambda: __import__("rates").ORIGIN)
    parent = treadle.remote(lambda: treadle.get(origin.options(runtime_env={"working_dir": tmp_path}).remote()))
    assert treadle.get(parent.remote()) == "newer"


@pytest.mark.parametrize("is_submitted", [False, True])
def test_a_colon_in_the_nodes_folder_hides_no_code_from_a_tasks_programs(tmp_path, monkeypatch, is_submitted):
    write(tmp_path, {"rates.py": "from weft import ORIGIN", "project/night.py": COMPARISON.format(start="")})
    pip = ["--no-index", wheels.source_project(tmp_path / "weft", "weft", "ORIGIN = 'built'")]
    fields = {"working_dir": tmp_path / "project", "py_modules": [tmp_path / "rates.py"], "pip": pip}
    with tempfile.TemporaryDirectory(prefix="a:b") as home:
        monkeypatch.setenv("TREADLE_HOME", home)
        cluster = Cluster(initialize_head=True, head_node_args={"num_cpus": 1})
        try:
            if is_submitted:
                assert "built built built" in output_of(cluster, "python night.py", **fields)
            else:
                with treadle.init(cluster.address, runtime_env=fields):
                    assert treadle.get(treadle.remote(lambda: os.system("python -c 'import rates'")).remote()) == 0
        finally:
            cluster.shutdown()


@pytest.mark.parametrize("name", ["PYTHONPATH", "PYTHONUSERBASE"])
def test_a_command_is_told_of_an_unused_folder_that_it_has_yet_to_make(shared_cluster, name):
    missing = f"/tmp/{os.urandom(8).hex()}"
    assert f"{missing} is not used" in "".join(output_of(shared_cluster, "true", env_vars={name: missing}))


def test_a_submitted_script_may_have_the_name_of_one_of_its_py_modules(shared_cluster, tmp_path):
    start = "print(sys.modules['sitecustomize'].ORIGIN)"
    files = {"project/rates.py": COMPARISON.format(start=start), "project/sitecustomize.py": "ORIGIN = 'own'"}
    write(tmp_path, files | {"rates/__init__.py": "ORIGIN = 'sent'"})
    fields = {"working_dir": tmp_path / "project", "py_modules": [tmp_path / "rates"]}
    assert {"own", "sent sent sent"} <= set(output_of(shared_cluster, "python rates.py", **fields))


def test_a_task_with_its_own_working_dir_keeps_the_submitted_modules(shared_cluster, tmp_path):
    program = """if True:
        import treadle
        def origin():
            task = treadle.remote(lambda: __import__("rates").ORIGIN)
            return treadle.get(task.options(runtime_env={"working_dir": "step"}).remote())
        treadle.init()
        print(origin(), treadle.get(treadle.remote(origin).remote()))
    """
    write(tmp_path, {"job/night.py": program, "job/step/rates.py": "ORIGIN = 'old'", "rates.py": "ORIGIN = 'sent'"})
    fields = {"working_dir": tmp_path / "job", "py_modules": [tmp_path / "rates.py"]}
    assert "sent sent" in output_of(shared_cluster, "python night.py", **fields)


def test_an_appended_working_dir_hides_nothing_that_is_installed(shared_cluster, tmp_path, monkeypatch):
    names = ["colorsys", "iniconfig", "rates"]
    write(tmp_path, {f"{name}.py": "IS_SENT = True" for name in names})
    monkeypatch.setattr(sys, "path", [*sys.path, str(tmp_path)])
    treadle.init(shared_cluster.address, runtime_env={"working_dir": tmp_path})
    is_sent = treadle.remote(lambda name: hasattr(__import__(name), "IS_SENT"))
    assert treadle.get([is_sent.remote(name) for name in names]) == [False, False, True]


@pytest.mark.parametrize("is_missing", [False, True])
def test_a_module_of_a_namespace_package_is_overridden_too(shared_cluster, tmp_path, monkeypatch, is_missing):
    files = ["site/conf/eu/rates.py", "project/conf/eu/rates.py", "project/conf/eu/fees.py"]
    write(tmp_path, {name: f"ORIGIN = {Path(name).parts[0]!r}" for name in files})
    for folder in ("project", "site"):
        monkeypatch.syspath_prepend(tmp_path / folder)
    treadle.init(shared_cluster.address, runtime_env={"working_dir": tmp_path / "project"})
    if is_missing:
        (tmp_path / "site").rename(tmp_path / "elsewhere")
    origin = treadle.remote(lambda name: __import__(f"conf.eu.{name}", fromlist=["ORIGIN"]).ORIGIN)
    assert treadle.get(origin.remote("fees")) == "project"
    if is_missing:
        with pytest.raises(treadle.exceptions.RuntimeEnvSetupError, match=r"imports conf\.eu\.rates from .*site"):
            treadle.get(origin.remote("rates"))
    else:
        assert treadle.get(origin.remote("rates")) == "site"


def test_an_appended_working_dir_hides_nothing_from_a_tasks_programs(shared_cluster, tmp_path, monkeypatch):
    names = ["colorsys", "iniconfig", "rates"]
    write(tmp_path, {f"{name}.py": "print('sent', end='')" for name in names})
    monkeypatch.setattr(sys, "path", [*sys.path, str(tmp_path)])
    treadle.init(shared_cluster.address, runtime_env={"working_dir": tmp_path})
    load = treadle.remote(lambda name: subprocess.check_output([sys.executable, "-Pc", f"import {name}"], text=True))
    assert treadle.get([load.remote(name) for name in names]) == ["", "", "sent"]


@pytest.mark.parametrize("runtime_env", [{"working_dir": "sent"}, {"py_modules": ["sent/rates"]}], ids=str)
@pytest.mark.parametrize(
    ("steps", "own", "expected"),
    [
        ("import rates.eu; init(runtime_env=sent); task = remote(rates.eu.rate)", 1, "refused"),
        ("init(runtime_env=sent); import rates.eu; task = remote(rates.eu.rate)", 1, "refused"),
        ("init(runtime_env=sent); import rates.eu; task = remote(lambda: get(remote(rate).remote()))", 1, "refused"),
        ("import rates.eu; init(runtime_env=sent); task = remote(rates.eu.rate)", 2, "2"),
        ("init(runtime_env=sent); task = remote(rate)", 1, "2"),
        ("import rates.eu; init(runtime_env=sent); task = remote(runtime_env=sent)(rate)", 1, "2"),
    ],
    ids=["before init", "after init", "subtask", "equal", "not imported", "the task's own"],
)
def test_a_task_runs_no_other_module_than_its_driver_has(shared_cluster, tmp_path, runtime_env, steps, own, expected):
    for folder, rate in {"rates": own, "sent/rates": 2}.items():
        write(tmp_path / folder, {"__init__.py": "", "eu.py": f"def rate(): return {rate}"})
    program = f"""if True:
        from treadle import exceptions, get, init, remote
        sent, rate = {runtime_env}, lambda: __import__("rates.eu").eu.rate()
        {steps}
        try:
            print(get(task.remote()))
        except exceptions.RuntimeEnvSetupError as error:
            print("refused" if "has imported rates.eu" in str(error) else error)
    """
    variables = os.environ | {"TREADLE_ADDRESS": shared_cluster.address}
    said = subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, env=variables, text=True)
    assert said.strip() == expected


@pytest.mark.parametrize("is_named", [False, True], ids=["started later", "named in the node's shell"])
def test_a_tasks_program_joins_no_other_cluster(shared_cluster, monkeypatch, request, is_named):
    def start():
        cluster = Cluster(initialize_head=True, head_node_args={"num_cpus": 1})
        request.addfinalizer(cluster.shutdown)
        return cluster

    if is_named:
        monkeypatch.setenv("TREADLE_ADDRESS", shared_cluster.address)
    own, _later = start(), start()
    program = "import treadle; treadle.init(); print(treadle.nodes()[0]['NodeID'], end='')"
    with treadle.init(own.address):
        joined = treadle.remote(lambda: subprocess.check_output([sys.executable, "-c", program], text=True))
        assert treadle.get(joined.remote()) == treadle.nodes()[0]["NodeID"]
