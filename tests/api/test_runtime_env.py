"""A driver's own code and settings reach nodes that share no files with it."""

import importlib
import json
import os
import shutil
import stat
import subprocess
import sys
import time
import zipfile
from pathlib import Path

import pytest

import treadle
from support import MIB, eventually
from support.command import run
from support.processes import driver, paused
from support.tasks import echo, on
from treadle import _daemon, _native
from treadle._runtime_env import archives
from treadle._runtime_env.code_cache import CodeCache
from treadle.exceptions import RuntimeEnvSetupError, UnsupportedError

pytestmark = pytest.mark.treadle_only("these look at the nodes' folders, and at Treadle's own limits")


@treadle.remote
def answer_of(module):
    return importlib.import_module(module).ANSWER


def write(folder, files):
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(content)
    return folder


def zipped(path, files):
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, content in files.items():
            archive.writestr(name, content)
    return path


def unpacked_on(node):
    return {path for path in node.folder.glob("treadle-code/*") if path.is_dir()}


def test_a_working_dir_serves_tasks_actors_and_their_children_after_the_original_is_gone(shared_cluster, tmp_path):
    files = {"mine.py": "ANSWER = 42", "data/a.txt": "text", "run.sh": "#!/bin/sh\necho $COLOUR"}
    project = write(tmp_path / "project", files)
    (project / "run.sh").chmod(0o700)
    runtime_env = {"working_dir": str(project), "env_vars": {"COLOUR": "red"}}
    treadle.init(address=shared_cluster.address, runtime_env=runtime_env)
    shutil.rmtree(project)

    @treadle.remote
    class Reader:
        def read(self):
            subprocess.run([sys.executable, "-c", "import mine"], cwd="/", check=True)
            nested = treadle.get(on("c", answer_of).remote("mine"))
            return Path("data/a.txt").read_text(), subprocess.check_output("./run.sh", text=True), nested

    assert treadle.get(on("b", Reader).remote().read.remote()) == ("text", "red\n", 42)
    assert treadle.get_runtime_context().runtime_env == runtime_env


@pytest.mark.parametrize(("sent", "searched"), [("link", "project"), ("project", "link")])
def test_a_subfolder_is_imported_from_the_copy_although_a_link_leads_to_it(
    shared_cluster, tmp_path, monkeypatch, sent, searched
):
    project = write(tmp_path / "project", {"jobs/neighbour.py": "ANSWER = 'sent'"})
    (tmp_path / "link").symlink_to(project)
    monkeypatch.syspath_prepend(tmp_path / searched / "jobs")
    treadle.init(address=shared_cluster.address, runtime_env={"working_dir": tmp_path / sent})
    write(project, {"jobs/neighbour.py": "ANSWER = 'edited'"})
    assert treadle.get(answer_of.remote("neighbour")) == "sent"


def test_a_subfolder_that_is_a_link_is_imported_from_the_copy(shared_cluster, tmp_path, monkeypatch):
    project = write(tmp_path / "project", {"README": ""})
    elsewhere = write(tmp_path / "elsewhere", {"nightly/neighbour.py": "ANSWER = 'sent'"})
    (project / "jobs").symlink_to(elsewhere)
    monkeypatch.syspath_prepend(elsewhere / "nightly")  # This is what Python does for a script in project/jobs/nightly.
    treadle.init(address=shared_cluster.address, runtime_env={"working_dir": project})
    write(elsewhere, {"nightly/neighbour.py": "ANSWER = 'edited'"})
    assert treadle.get(answer_of.remote("neighbour")) == "sent"
    assert treadle.get(answer_of.options(runtime_env={"env_vars": {"STAGE": "2"}}).remote("neighbour")) == "sent"


def test_the_copy_of_a_linked_library_keeps_its_place_on_the_module_path(shared_cluster, tmp_path, monkeypatch):
    library = write(tmp_path / "library", {"rates.py": "ANSWER = 'old'", "fees.py": "ANSWER = 'sent'"})
    (write(tmp_path / "project", {"fees.py": "ANSWER = 'top'"}) / "linked").symlink_to(library)
    monkeypatch.syspath_prepend(library)
    monkeypatch.syspath_prepend(write(tmp_path / "patches", {"rates.py": "ANSWER = 'patched'"}))
    treadle.init(address=shared_cluster.address, runtime_env={"working_dir": tmp_path / "project"})
    write(library, {"fees.py": "ANSWER = 'edited'"})
    assert treadle.get([answer_of.remote("rates"), answer_of.remote("fees")]) == ["patched", "sent"]


def test_a_subfolder_is_imported_from_the_copy_although_a_link_leads_straight_to_it(
    shared_cluster, tmp_path, monkeypatch
):
    project = write(tmp_path / "project", {"jobs/neighbour.py": "ANSWER = 'sent'"})
    (tmp_path / "link").symlink_to(project / "jobs")
    monkeypatch.syspath_prepend(tmp_path / "link")
    treadle.init(address=shared_cluster.address, runtime_env={"working_dir": project})
    write(project, {"jobs/neighbour.py": "ANSWER = 'edited'"})
    assert treadle.get(answer_of.remote("neighbour")) == "sent"


def test_another_processs_runtime_env_does_not_stand_for_this_ones_files(shared_cluster, tmp_path):
    runtime_env = {"working_dir": str(write(tmp_path / "project", {"mine.py": "ANSWER = 'old'"}))}
    treadle.init(address=shared_cluster.address, runtime_env=runtime_env)
    write(tmp_path / "project", {"mine.py": "ANSWER = 'newer'"})

    @treadle.remote(runtime_env=runtime_env)
    def exchange(of_job):
        return treadle.get(
            answer_of.options(runtime_env=of_job).remote("mine")
        ), treadle.get_runtime_context().runtime_env

    answer, of_task = treadle.get(exchange.remote(treadle.get_runtime_context().runtime_env))
    assert (answer, treadle.get(answer_of.options(runtime_env=of_task).remote("mine"))) == ("old", "newer")


def test_the_contexts_runtime_env_stands_for_the_files_that_were_sent(shared_cluster, tmp_path):
    project = write(tmp_path / "project", {"mine.py": "ANSWER = 'sent'", "secret.env": ""})
    modules = write(tmp_path / "modules", {"other.py": "ANSWER = 'sent'"})
    runtime_env = {"working_dir": str(project), "py_modules": [str(modules / "other.py")], "excludes": ["*.env"]}
    treadle.init(address=shared_cluster.address, runtime_env=runtime_env)
    write(project, {"mine.py": "ANSWER = 'edited'"})
    write(modules, {"other.py": "ANSWER = 'edited'"})

    @treadle.remote
    def parent():
        passed_on = {**treadle.get_runtime_context().runtime_env, "env_vars": {"STAGE": "2"}}
        answers = [answer_of.options(runtime_env=passed_on).remote(name) for name in ("mine", "other")]
        has_secret = treadle.remote(runtime_env=passed_on)(lambda: os.path.exists("secret.env"))
        return treadle.get([*answers, has_secret.remote()])

    assert treadle.get(parent.remote()) == ["sent", "sent", False]
    assert treadle.get(answer_of.options(runtime_env=runtime_env).remote("mine")) == "edited"
    assert treadle.get_runtime_context().runtime_env == runtime_env


def test_py_modules_may_be_folders_files_wheels_or_modules(shared_cluster, tmp_path, monkeypatch):
    files = {"pack/__init__.py": "from .inner import ANSWER", "pack/inner.py": "ANSWER = 1", "single.py": "ANSWER = 2"}
    source = write(tmp_path / "source", files | {"imported/__init__.py": "ANSWER = 4"})
    wheel = zipped(source / "wheeled-1.0-py3-none-any.whl", {"wheeled/__init__.py": "ANSWER = 3"})
    monkeypatch.syspath_prepend(source)
    modules = [source / "pack", str(source / "single.py"), wheel, importlib.import_module("imported")]
    treadle.init(address=shared_cluster.address, runtime_env={"py_modules": modules})
    shutil.rmtree(source)
    names = ["pack", "single", "wheeled", "imported"]
    assert treadle.get([answer_of.remote(name) for name in names]) == [1, 2, 3, 4]


def test_what_is_excluded_ignored_or_circular_stays_behind(shared_cluster, tmp_path):
    junk = ["a.log", "sub/b.tmp", "big/c", ".git/HEAD", "env/pyvenv.cfg", "__pycache__/d.pyc"]
    junk += [".venv/lib/g.py", "sub/venv/h.py"]
    kept = {".gitignore": "*.log", "sub/.gitignore": "*.tmp", "e.tmp": "", "sub/f.py": ""}
    project = write(tmp_path / "project", dict.fromkeys(junk, "") | kept)
    (project / "sub/circle").symlink_to(project)
    os.mkfifo(project / "pipe")
    treadle.init(address=shared_cluster.address, runtime_env={"working_dir": project, "excludes": ["/big/"]})
    listing = treadle.remote(lambda: {str(path) for path in Path().rglob("*") if path.is_file()})
    assert treadle.get(listing.remote()) == set(kept)


def test_a_deeper_gitignore_takes_back_what_git_would_and_nothing_else(tmp_path):
    kept = {".gitignore": "*.csv\n*.key\nbuilt/", ".rayignore": "large.csv", "data/.gitignore": "!*.csv\n!built/"}
    kept |= dict.fromkeys(["data/a.csv", "data/deep/b.csv", "data/built/c"], "")
    junk = dict.fromkeys(["d.csv", "built/e", "data/large.csv", "data/excluded.csv", "data/built/f.key"], "")
    archives.unpack(archives.pack(write(tmp_path / "in", kept | junk), under="", excludes=["excl*"]), tmp_path / "out")
    assert {str(path.relative_to(tmp_path / "out")) for path in tmp_path.glob("out/**/*") if path.is_file()} == set(
        kept
    )


@pytest.mark.parametrize(
    ("lines", "sent"),
    [
        ("* !*/ !*.csv", "a.csv data/b.csv data/raw/c.csv"),
        ("* !data/ !data/*.csv", "data/b.csv"),
        ("data/** !data/**/ !c.*", "a.csv data/raw/c.csv"),
        ("data/**/* !data/**/", "a.csv"),
        ("data/**/", "a.csv data/b.csv"),
        ("[!a].csv /.env", "a.csv data/raw/.env"),
        (r"[[:lower:]].cs? !\b.csv ![c-d].* [", "data/b.csv data/raw/c.csv data/raw/.env"),
    ],
)
def test_a_gitignore_line_applies_to_a_path_itself_as_in_git(lines, sent, tmp_path):
    files = dict.fromkeys(["a.csv", "data/b.csv", "data/raw/c.csv", "data/raw/.env"], "")
    project = write(tmp_path / "in", files | {".gitignore": lines.replace(" ", "\n")})
    archives.unpack(archives.pack(project, under="", excludes=[]), tmp_path / "out")
    assert {name for name in files if (tmp_path / "out" / name).exists()} == set(sent.split())


def test_what_a_rayignore_names_stays_behind_and_an_empty_folder_is_sent(shared_cluster, tmp_path):
    kept = {".rayignore": "credentials.env", "sub/.rayignore": "*.key", "top.key": ""}
    project = write(
        tmp_path / "project", dict.fromkeys(["credentials.env", "sub/credentials.env", "sub/a.key"], "") | kept
    )
    (project / "output").mkdir()
    treadle.init(address=shared_cluster.address, runtime_env={"working_dir": project})
    listing = treadle.remote(lambda: {str(path) for path in Path().rglob("*")})
    assert treadle.get(listing.remote()) == {*kept, "sub", "output"}


def test_a_jobs_code_crosses_to_a_node_once_however_many_workers_use_it_and_goes_with_the_job(shared_cluster, tmp_path):
    project = write(tmp_path / "project", {"mine.py": "ANSWER = 42"})
    (project / "ballast").write_bytes(os.urandom(4 * MIB))
    nodes = shared_cluster.list_all_nodes()
    identify = treadle.remote(max_calls=1)(lambda: (os.getcwd(), os.stat("ballast").st_ctime_ns))

    def fetched():
        return sum(report["counters"]["bytes_fetched"] for report in _native.reports())

    with treadle.init(address=shared_cluster.address, runtime_env={"working_dir": project}):
        fetched_before = fetched()
        copies = set(treadle.get([on(name, identify).remote() for name in "abc" * 5]))
        # Two nodes are given a copy when it is stored, and the third fetches one.
        assert fetched() - fetched_before < 5 * MIB
    assert len(copies) == 3
    eventually(lambda: not any(map(unpacked_on, nodes)))


def test_a_job_cannot_change_the_files_of_another_that_has_sent_the_same(shared_cluster, tmp_path):
    project = write(tmp_path / "project", {"rates.csv": "sent", "gone.txt": "", "mine.py": "ANSWER = 'sent'"})
    module = write(tmp_path / "modules", {"other.py": "ANSWER = 'sent'"}) / "other.py"
    runtime_env = {"working_dir": str(project), "py_modules": [str(module)]}
    program = f"""
        def spoil():
            import importlib.util, os, pathlib
            for path in ["rates.csv", "new.txt", "mine.py", importlib.util.find_spec("other").origin]:
                pathlib.Path(path).write_text("ANSWER = 'spoilt'")
            os.remove("gone.txt")
        treadle.init({shared_cluster.address!r}, runtime_env={runtime_env!r})
        treadle.get(treadle.remote(resources={{"a": 0.01}})(spoil).remote())
        say(treadle.get_runtime_context().get_job_id())
        input()
    """
    look = on("a", treadle.remote(lambda: (sorted(map(str, Path().glob("*.*"))), Path("rates.csv").read_text())))
    as_sent = (["gone.txt", "mine.py", "rates.csv"], "sent")
    treadle.init(address=shared_cluster.address, runtime_env=runtime_env)
    assert treadle.get(look.remote()) == as_sent
    with driver(program) as other:
        job = other.hear()
        assert treadle.get(look.remote()) == as_sent
        assert treadle.get([on("a", answer_of).remote(name) for name in ("mine", "other")]) == ["sent", "sent"]
        other.resume()
    eventually(lambda: "are kept in" in run("logs", "--address", shared_cluster.address, "--job", job))


def test_a_copy_in_which_tasks_have_written_is_kept_while_its_job_runs(tmp_path):
    archive = archives.pack(write(tmp_path / "project", {"data": "sent"}), under="", excludes=[])
    for name in ("job-files-written", "job-files-read"):
        archives.unpack(archive, _native.copy_within(tmp_path / "treadle-code" / name))
        _native.seal_copy(tmp_path / "treadle-code" / name)
    Path(_native.copy_within(tmp_path / "treadle-code/job-files-written"), "data").write_text("mine")
    (code_cache := CodeCache(str(tmp_path))).evict_unused(keep_seconds=0)
    assert code_cache.names() == ["job-files-written"]


def test_a_jobs_notes_are_kept_while_no_worker_uses_them(job, tmp_path):
    (notes := Path((code_cache := CodeCache(str(tmp_path))).notes_of_this_job())).mkdir(parents=True)
    (notes.parent / "job-scratch-shared").mkdir()
    code_cache.evict_unused(keep_seconds=0)
    assert code_cache.names() == [notes.name]


def test_two_jobs_each_get_their_own_version(shared_cluster, tmp_path):
    for version in (1, 2):
        project = zipped(tmp_path / "project.zip", {"mine.py": f"ANSWER = {version}"})
        with treadle.init(address=shared_cluster.address, runtime_env={"working_dir": project}):
            assert treadle.get(on("a", answer_of).remote("mine")) == version


def test_a_driver_with_no_node_ships_a_script_and_its_neighbours(shared_cluster, tmp_path):
    project = write(tmp_path / "project", {"jobs/helper.py": "def double(n): return 2 * n"})
    program = f"""
        import os, shutil, sys
        os.environ["TREADLE_HOME"] = {str(tmp_path / "elsewhere")!r}
        sys.path.insert(0, {str(project / "jobs")!r})
        import helper
        key_file = {str(shared_cluster.head_node.key_file)!r}
        treadle.init({shared_cluster.address!r}, key_file=key_file, runtime_env={{"working_dir": {str(project)!r}}})
        shutil.rmtree({str(project)!r})
        say(treadle.get(treadle.remote(lambda: helper.double(21)).remote()))
    """
    with driver(program) as other:
        assert other.hear() == "42"
        assert other.process.wait() == 0


def test_code_is_kept_while_a_process_uses_it_and_no_longer(tmp_path):
    program = f"""
        import os, treadle._runtime_env.code_cache
        say(treadle._runtime_env.code_cache.CodeCache({str(tmp_path)!r}).acquire("digest", os.mkdir))
        input()
    """
    code_cache = CodeCache(str(tmp_path))
    with driver(program) as user:
        folder = Path(user.hear())
        code_cache.evict_unused(keep_seconds=0)
        assert folder.exists()
    user.process.wait()
    code_cache.evict_unused()
    assert folder.exists()
    code_cache.evict_unused(keep_seconds=0)
    assert not folder.exists()


def test_a_folder_is_created_although_its_first_creator_is_paused_and_both_then_use_it(tmp_path):
    program = f"""
        import os, pathlib, treadle._runtime_env.code_cache

        def create(folder):
            os.mkdir(folder)
            say("creating")
            input()
            pathlib.Path(folder, "first").touch()
            say("its own folder was left alone")

        say(*os.listdir(treadle._runtime_env.code_cache.CodeCache({str(tmp_path)!r}).acquire("digest", create)))
    """
    with driver(program) as first:
        first.hear()
        with paused(first.process):
            cache = CodeCache(str(tmp_path))
            cache.acquire("digest", lambda folder: write(Path(folder), {"second": ""}), time.monotonic() + 20)
        first.resume()
        assert [first.hear(), first.hear()] == ["its own folder was left alone", "second"]
    assert cache.names() == ["digest"]


def test_code_is_evicted_in_the_background_once_it_has_long_been_unused(tmp_path):
    (folder := tmp_path / "treadle-code" / "digest").mkdir(parents=True)
    program = f"""
        import time, treadle._runtime_env.code_cache
        code_cache = treadle._runtime_env.code_cache.CodeCache({str(tmp_path)!r})
        time.monotonic = lambda real=time.monotonic: 100 * real()
        while True:
            code_cache.evict_in_background()
            time.sleep(0.05)
    """
    with driver(program):
        eventually(lambda: not folder.exists())


def test_a_node_leaves_no_code_in_a_folder_that_it_was_given(cluster, tmp_path):
    node = cluster.add_node(folder=tmp_path / "n")
    with treadle.init(address=node.address, runtime_env={"working_dir": write(tmp_path / "p", {"a.py": "ANSWER = 1"})}):
        assert treadle.get(answer_of.remote("a")) == 1
    cluster.remove_node(node)
    assert [path.name for path in (tmp_path / "n").iterdir()] == ["job-history"]
    assert [path.suffix for path in (tmp_path / "n/job-history").iterdir()] == [".redb"]


def test_a_node_on_another_python_is_an_error_at_init(cluster, tmp_path):
    first = cluster.add_node()
    python = write(tmp_path, {"python": "#!/bin/sh\necho Python 3.99.1"}) / "python"
    python.chmod(0o700)
    other = _daemon.run("up", "--cpus=1", f"--join={first.address}", f"--python={python}").split()[-1]
    try:
        eventually(lambda: other in _daemon.run("status", "--json", "--brief", f"--address={first.address}"))
        with pytest.raises(
            RuntimeEnvSetupError, match=rf"driver runs Python 3\.\d+, but the node at {other} runs 3.99"
        ):
            treadle.init(address=first.address)
        assert not treadle.is_initialized()
    finally:
        status = json.loads(_daemon.run("status", "--json", "--brief", f"--address={other}"))
        _daemon.run("down", *(f"--node={node['node_id']}" for node in status["nodes"] if node["address"] == other))


@pytest.mark.parametrize(
    ("runtime_env", "error", "words"),
    [
        ({"working_dir": "/no/such/folder"}, ValueError, "/no/such/folder does not exist"),
        ({"working_dir": __file__}, ValueError, "must be a folder"),
        ({"working_dir": "s3://bucket/code.zip"}, UnsupportedError, "URI"),
        ({"working_dir": 3}, TypeError, "working_dir"),
        ({"py_modules": "one"}, TypeError, "py_modules"),
        ({"py_modules": [sys]}, ValueError, "top-level modules"),
        ({"env_vars": {"A=B": "c"}}, ValueError, "A=B"),
        ({"conda": "base"}, UnsupportedError, "conda"),
    ],
)
def test_a_bad_runtime_env_is_refused_before_a_job_starts(runtime_env, error, words):
    with pytest.raises(error, match=words):
        treadle.init(num_cpus=1, runtime_env=runtime_env)
    assert not treadle.is_initialized()


def test_a_huge_working_dir_is_refused_with_its_largest_files(tmp_path):
    with (tmp_path / "data.bin").open("wb") as sparse:
        sparse.truncate(300 * MIB)
    with pytest.raises(RuntimeEnvSetupError, match=r"data.bin \(300 MiB\).*excludes"):
        treadle.init(num_cpus=1, runtime_env={"working_dir": tmp_path})


def link_named(name):
    entry = zipfile.ZipInfo(name)
    entry.external_attr = (stat.S_IFLNK | 0o777) << 16
    return entry


@pytest.mark.parametrize(
    ("entry", "mebibytes", "words"),
    [
        ("../escaped", 0, "outside"),
        ("a/../../escaped", 0, "outside"),
        ("/tmp/escaped", 0, "outside"),
        (link_named("link"), 0, "outside"),
        ("bomb", 257, "limit"),
    ],
)
def test_a_hostile_archive_is_refused_by_the_driver_and_by_the_node(
    shared_cluster, tmp_path, monkeypatch, entry, mebibytes, words
):
    archive = zipped(tmp_path / "hostile.zip", {entry: bytes(mebibytes * MIB)})
    with pytest.raises(RuntimeEnvSetupError, match=words):
        treadle.init(address=shared_cluster.address, runtime_env={"working_dir": archive})

    monkeypatch.setattr(archives, "pack", lambda path, **_: path.read_bytes())
    with treadle.init(address=shared_cluster.address, runtime_env={"working_dir": archive}):  # noqa: SIM117
        with pytest.raises(RuntimeEnvSetupError, match=f"cannot unpack.*{words}"):
            treadle.get(echo.remote(1))
    assert not [path for node in shared_cluster.list_all_nodes() for path in node.folder.rglob("escaped")]
    with treadle.init(address=shared_cluster.address):
        assert treadle.get(echo.remote(1)) == 1


def test_py_modules_come_before_the_working_dir(shared_cluster, tmp_path):
    write(tmp_path, {"project/twice.py": "ANSWER = 1", "other/twice.py": "ANSWER = 2"})
    runtime_env = {"working_dir": tmp_path / "project", "py_modules": [tmp_path / "other/twice.py"]}
    treadle.init(address=shared_cluster.address, runtime_env=runtime_env)
    assert treadle.get(answer_of.remote("twice")) == 2


def test_variables_are_expanded_and_take_effect(shared_cluster):
    variables = {"PATH": "/mine:${PATH}", "TZ": "EAST-9", "CUDA_VISIBLE_DEVICES": "3"}
    treadle.init(address=shared_cluster.address, runtime_env={"env_vars": variables})
    look = treadle.remote(lambda: (os.environ["PATH"], time.localtime(0).tm_hour, os.environ["CUDA_VISIBLE_DEVICES"]))
    assert treadle.get(look.remote()) == (f"/mine:{os.environ['PATH']}", 9, "3")


def test_a_variable_may_name_an_earlier_one_and_other_text_is_kept(shared_cluster):
    variables = {"CARD": "3", "CUDA_VISIBLE_DEVICES": "${CARD}", "TEXT": "$CARD ${guest} $UNSET ${UNSET}."}
    treadle.init(address=shared_cluster.address, runtime_env={"env_vars": variables})
    look = treadle.remote(lambda: (os.environ["CUDA_VISIBLE_DEVICES"], os.environ["TEXT"]))
    assert treadle.get(look.remote()) == ("3", "3 ${guest} $UNSET .")


def test_a_node_with_another_hash_seed_than_the_jobs_refuses_its_tasks(cluster, monkeypatch):
    for seed in ("1", "2"):
        monkeypatch.setenv("PYTHONHASHSEED", seed)
        cluster.add_node(num_cpus=1, resources={seed: 1})
    cluster.wait_for_nodes()
    treadle.init(address=cluster.list_all_nodes()[0].address)
    hashed = treadle.remote(lambda: hash("weft"))
    treadle.get(hashed.options(resources={"1": 1}).remote())
    with pytest.raises(RuntimeEnvSetupError, match="PYTHONHASHSEED=1"):
        treadle.get(hashed.options(resources={"2": 1}).remote())


def test_a_hash_seed_is_refused_by_nodes_that_started_without_it(shared_cluster):
    treadle.init(address=shared_cluster.address, runtime_env={"env_vars": {"PYTHONHASHSEED": "7"}})
    with pytest.raises(RuntimeEnvSetupError, match="PYTHONHASHSEED=7"):
        treadle.get(echo.remote(1))


def test_a_node_that_init_starts_takes_the_jobs_hash_seed(home):
    treadle.init(num_cpus=1, runtime_env={"env_vars": {"PYTHONHASHSEED": "7"}})
    expected = subprocess.check_output([sys.executable, "-c", "print(hash('weft'))"], env={"PYTHONHASHSEED": "7"})
    assert treadle.get(treadle.remote(lambda: hash("weft")).remote()) == int(expected)
