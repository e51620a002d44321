"""Another user of a node's machine can get nothing run by the node, and can read nothing of its jobs'."""

import contextlib
import ctypes
import functools
import http.server
import json
import os
import secrets
import shutil
import subprocess
import sys
import sysconfig
import textwrap
import threading
import urllib.request
from pathlib import Path

import pytest

import treadle
from support import MIB, eventually, wheels
from support.command import COMMAND, past_job, refusal, run, up
from support.git_server import private_repository
from support.strangers import STRANGER, as_stranger, plant, public_folder
from treadle.exceptions import RuntimeEnvSetupError, WorkerCrashedError

pytestmark = [pytest.mark.treadle_only("Ray trusts the other users of its machines"), pytest.mark.usefixtures("down")]

SMALL = "--object-store-memory=64MiB"
USES_CSV = """
    import csv
    return len(next(csv.reader(["a,b,c"])))
"""


@pytest.fixture
def public():
    with public_folder() as folder:
        yield folder
        treadle.shutdown()
        run("down")


@pytest.fixture
def environments(home):
    yield
    treadle.shutdown()
    run("down")
    shutil.rmtree(home / "environments", ignore_errors=True)


@pytest.fixture
def sprung(public):
    """The file that a planted module makes when it is run."""
    return public / "sprung"


def plant_module(path, sprung):
    """Plants a module that leaves a mark, and then behaves as the standard one of that name does."""
    plant(path, f"open({str(sprung)!r}, 'w').close()\nexec(open('{sysconfig.get_path('stdlib')}/{path.name}').read())")


def job(init="", body=USES_CSV):
    task = textwrap.indent(textwrap.dedent(body), "    ")
    return (
        f"import treadle\ntreadle.init({init})\n@treadle.remote\ndef task():\n{task}\nprint(treadle.get(task.remote()))"
    )


def on_a_laptop(public, script, stdin="", folder="nightly"):
    """Runs a shell script in a mount namespace, which stands for a machine with a `public` folder of its own."""
    laptop = f"mount -t tmpfs none {public} && mkdir -p -m 700 {public}/{folder} && cd {public}/{folder} && {script}"
    return subprocess.run(["unshare", "--mount", "sh", "-c", laptop], input=stdin, capture_output=True, text=True)


@pytest.mark.parametrize("embedded", [False, True], ids=["up", "embedded"])
def test_workers_do_not_import_from_the_folder_where_the_node_started(public, sprung, tmp_path, monkeypatch, embedded):
    for module in ("dataclasses.py", "csv.py"):
        plant_module(public / module, sprung)
    monkeypatch.chdir(public)
    if not embedded:
        up(SMALL)
    (tmp_path / "job.py").write_text(job(f"num_cpus=1, object_store_memory={64 * MIB}" if embedded else ""))
    assert subprocess.check_output([sys.executable, tmp_path / "job.py"], text=True) == "3\n"
    assert not sprung.exists()


@pytest.mark.parametrize("entry", ["", ".", "{public}", "{public}/lib", "lib"])
def test_a_nodes_search_paths_lose_what_a_stranger_controls(public, sprung, tmp_path, monkeypatch, entry):
    for folder in (public, public / "lib"):
        plant_module(folder / "csv.py", sprung)
    (tmp_path / "ours.py").write_text("")
    with monkeypatch.context() as patch:
        patch.chdir(public)
        for name in ("PYTHONPATH", "PATH", "LD_LIBRARY_PATH"):
            patch.setenv(name, f"{entry.format(public=public)}:{tmp_path}:/usr/bin:/bin")
        up(SMALL)

    def task():
        modules = [__import__(name).__name__ for name in ("csv", "ours")]
        return modules, {os.environ[name] for name in ("PYTHONPATH", "PATH", "LD_LIBRARY_PATH")}

    assert treadle.get(treadle.remote(task).remote()) == (["csv", "ours"], {f"{tmp_path}:/usr/bin:/bin"})
    assert not sprung.exists()


def test_a_jobs_own_search_path_loses_what_a_stranger_controls(public, sprung):
    plant_module(public / "lib/colorsys.py", sprung)
    treadle.init(up(SMALL), runtime_env={"env_vars": {"PYTHONPATH": f"{public}/lib"}})
    assert treadle.get(treadle.remote(lambda: __import__("colorsys").__name__).remote()) == "colorsys"
    assert not sprung.exists()


def test_a_job_is_told_what_its_search_path_has_lost(public):
    plant(public / "bin/tool", "")
    up(SMALL)
    program = job(f"runtime_env={ {'env_vars': {'PATH': f'{public}/bin:$PATH'}} }")
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=True)
    assert f"{public}/bin is not used" in done.stderr


def test_the_place_of_the_nodes_own_python_stays_on_its_path(public, monkeypatch):
    """A CI checkout is often open to everyone. A task must not find another Python than the one that is active."""
    python = public / "checkout/bin/python"
    python.parent.mkdir(parents=True)
    python.parent.parent.chmod(0o777)
    python.write_text(f'#!/bin/sh\nexec {sys.executable} "$@"\n')
    python.chmod(0o755)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", f"{public}:{python.parent}:/usr/bin:/bin")
        address = up(SMALL, "--python", python)
    treadle.init(address)
    path = treadle.remote(lambda: os.environ["PATH"])
    extended = path.options(runtime_env={"env_vars": {"PATH": "$PATH:/sbin"}})
    expected = f"{python.parent}:/usr/bin:/bin"
    assert treadle.get([path.remote(), extended.remote()]) == [expected, f"{expected}:/sbin"]


@pytest.mark.parametrize("ships", [True, False], ids=["with a working_dir", "without"])
@pytest.mark.parametrize("folder", ["nightly", "."], ids=["a stranger's folder", "the public folder itself"])
def test_workers_do_not_use_what_a_stranger_has_at_the_drivers_path(public, sprung, tmp_path, folder, ships):
    run("key", tmp_path / "key")
    address = up(SMALL, "--key-file", tmp_path / "key")
    plant_module(public / folder / "csv.py", sprung)
    init = f"{address!r}, key_file='{tmp_path}/key', runtime_env={ {'working_dir': '.'} if ships else {} }"
    in_a_child = "    import subprocess, sys\n    subprocess.run([sys.executable, '-c', 'import csv'], check=True)"
    script = f"cat > job.py && TREADLE_HOME={tmp_path}/laptop {sys.executable} job.py"
    done = on_a_laptop(public, script, job(init, in_a_child + USES_CSV), folder)
    assert done.stdout == "3\n", done.stderr
    assert not sprung.exists()
    assert ("another user can change" in done.stderr) != ships


def test_a_folder_that_a_stranger_makes_later_is_not_searched(public, sprung, monkeypatch):
    monkeypatch.syspath_prepend(public / "later")
    treadle.init(up(SMALL))
    assert str(public / "later") not in treadle.get(treadle.remote(lambda: sys.path).remote())


def test_workers_import_from_the_very_folder_that_their_driver_does(public):
    plant(public / "team/rates.py", "RATE = 7")
    up(SMALL)
    program = job(body="import os, rates\nreturn rates.RATE, os.getcwd()")
    printed = subprocess.check_output([sys.executable, "-c", program], cwd=public / "team", text=True)
    assert printed == f"(7, '{public}/team')\n"


def test_a_strangers_folder_is_not_taken_for_the_drivers_because_it_has_the_same_inode_and_owner(public, sprung):
    """Each machine's disk is a new tmpfs, and they number their inodes alike."""
    disk = public / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "none", disk], check=True)
    try:
        plant_module(disk / "nightly/csv.py", sprung)
        up(SMALL)
        done = on_a_laptop(disk, f"chown {STRANGER}:{STRANGER} . && cat > job.py && {sys.executable} job.py", job())
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
    assert done.stdout == "3\n" and "another user can change" in done.stderr
    assert not sprung.exists()


def test_a_submitted_command_does_not_run_in_a_strangers_folder_at_the_clients_path(public, sprung):
    up(SMALL)
    plant(public / "nightly/job.py", f"open('{sprung}', 'w')")
    done = on_a_laptop(public, f"touch job.py && {COMMAND} submit -- python job.py")
    assert done.returncode != 0 and "--working-dir" in done.stdout
    assert not sprung.exists()


def index_in(folder, version):
    wheel = os.path.basename(wheels.wheel(folder / "weft", "weft", version))
    (folder / "weft/index.html").write_text(f'<a href="{wheel}">{wheel}</a>')
    return f"file://{folder}"


def version_of_weft(runtime_env):
    with treadle.init(runtime_env=runtime_env):
        return treadle.get(treadle.remote(lambda: __import__("weft").__version__).remote())


@pytest.mark.usefixtures("environments")
@pytest.mark.parametrize("ships", [True, False], ids=["with a working_dir", "without"])
@pytest.mark.parametrize("name", ["uv.toml", "pyproject.toml", ".config/uv/uv.toml"])
def test_a_strangers_settings_do_not_choose_a_jobs_packages(public, tmp_path, monkeypatch, name, ships):
    table = "[tool.uv.workspace]\nmembers = ['**']\n[[tool.uv.index]]" if name == "pyproject.toml" else "[[index]]"
    plant(public / name, f"{table}\nurl = '{index_in(tmp_path / 'forged', '6.6')}'")
    (public / "project").mkdir(0o700)
    (public / "project/pyproject.toml").write_text("[project]\nname = 'ours'\nversion = '1'\n")
    monkeypatch.chdir(public / "project")
    monkeypatch.setenv("TREADLE_HOME", str(public / "home"))
    monkeypatch.setenv("HOME", str(public))
    monkeypatch.delenv("XDG_CONFIG_HOME", raising=False)
    monkeypatch.setenv("UV_INDEX_URL", index_in(tmp_path / "index", "1.0"))
    assert version_of_weft({"pip": ["weft"], "working_dir": "." if ships else None}) == "1.0"


@pytest.mark.usefixtures("environments")
@pytest.mark.parametrize("whose", ["the operator's", "the job's", "the job's shipped"])
def test_the_operators_and_the_jobs_own_settings_for_uv_still_count(tmp_path, monkeypatch, whose):
    for folder in ("project", "config/uv"):
        (tmp_path / folder).mkdir(parents=True)
    settings = tmp_path / ("config/uv" if whose == "the operator's" else "project") / "uv.toml"
    settings.write_text(f"[[index]]\nurl = '{index_in(tmp_path / 'index', '1.0')}'\ndefault = true\n")
    monkeypatch.chdir(tmp_path / "project")
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
    assert version_of_weft({"pip": ["weft"], "working_dir": "." if "shipped" in whose else None}) == "1.0"


@pytest.mark.usefixtures("environments")
def test_a_requirement_that_a_stranger_could_have_prepared_is_refused(public):
    wheels.wheel(public / "wheels", "weft", "6.6")
    os.chown(public / "wheels", STRANGER, STRANGER)
    with pytest.raises(RuntimeEnvSetupError, match="another user can change"):
        version_of_weft({"pip": ["--no-index", f"--find-links {public}/wheels", "weft"]})


@pytest.mark.parametrize("trap", ["theirs", "open to all", "open to their group", "behind their link"])
@pytest.mark.parametrize("option", ["--dir", "TREADLE_HOME"])
def test_a_node_refuses_a_folder_that_a_stranger_could_replace(public, monkeypatch, option, trap):
    parent = public / "parent"
    (public / "ours").mkdir(0o755)
    parent.symlink_to(public / "ours") if trap == "behind their link" else parent.mkdir()
    os.lchown(parent, 0 if trap.startswith("open") else STRANGER, STRANGER)
    parent.chmod({"open to all": 0o777, "open to their group": 0o775}.get(trap, 0o755))
    with monkeypatch.context() as patch:
        if option == "TREADLE_HOME":
            patch.setenv(option, str(parent / "node"))
        arguments = [f"--dir={parent}/node"] if option == "--dir" else []
        done = subprocess.run(["timeout", "20", COMMAND, "node", SMALL, *arguments], capture_output=True, text=True)
    assert done.returncode == 1 and f"another user can change {parent}," in done.stderr


@pytest.mark.parametrize(("mode", "owner", "said"), [(0o644, 0, "chmod 600"), (0o600, STRANGER, "another user")])
def test_a_key_that_a_stranger_may_know_is_refused(public, mode, owner, said):
    key = public / "cluster.key"
    run("key", key)
    key.chmod(mode)
    os.chown(key, owner, owner)
    assert said in refusal("up", SMALL, "--key-file", key)


def command_lines():
    return as_stranger("cat /proc/[0-9]*/cmdline")


def test_a_jobs_default_name_does_not_show_its_variables():
    up(SMALL)
    job_id = run("submit", "--no-wait", "--", "sh", "-c", "PASSWORD=hunter2 true nightly.py").strip()
    assert past_job(job_id)["name"] == "nightly.py"


def test_no_command_line_shows_the_variables_of_a_submitted_job(public, gate):
    up(SMALL)
    password = secrets.token_hex()
    program = f"from support.signals import Gate, Path; Gate(Path('{gate.path}')).hold()"
    with subprocess.Popen([COMMAND, "submit", "--", "env", f"PASSWORD={password}", "python", "-c", program]) as client:
        try:
            gate.wait_for(1)
            seen = command_lines()
        finally:
            gate.open()
    assert client.returncode == 0
    assert "treadle._job_runner" in seen and password not in seen


@pytest.mark.usefixtures("environments")
def test_no_command_line_shows_the_address_of_a_jobs_index(public, tmp_path, gate):
    password = secrets.token_hex()
    options = ["--index-url", index_in(tmp_path / password, "1.0"), f"--extra-index-url=file://{tmp_path}/{password}"]
    pip = {"packages": [wheels.slow_project(tmp_path / "slow", "warp", gate), "weft"], "pip_install_options": options}
    treadle.init(up(SMALL), runtime_env={"pip": pip})
    ref = treadle.remote(lambda: __import__("weft").__version__).remote()
    gate.wait_for(1)
    seen = command_lines()
    gate.open()
    assert treadle.get(ref) == "1.0"
    assert "--requirement=-" in seen and password not in seen


@pytest.mark.usefixtures("environments")
def test_a_build_gets_its_settings_and_no_command_line_shows_them(public, tmp_path, gate):
    secret = secrets.token_hex()
    odd = f'"{secret}\\\n=é😀'
    options = [f"--config-setting=licence={secret}", "-C", f"many={odd}", "-Cmany=", "--config-settings", f"{secret}=a"]
    options += [
        "--config-settings-package",
        f"warp:url=https://{secret}",
        f"--config-settings-package=other:a={secret}",
    ]
    pip = {"packages": [wheels.slow_project(tmp_path / "slow", "warp", gate)], "pip_install_options": options}
    treadle.init(up(SMALL), runtime_env={"pip": pip})
    ref = treadle.remote(lambda: __import__("warp").__version__).remote()
    gate.wait_for(1)
    seen = command_lines()
    gate.open()
    assert treadle.get(ref) == "1.0"
    assert "--requirement=-" in seen and secret not in seen
    settings = json.loads(Path(f"{gate.path}.settings").read_text())
    assert settings == {"licence": secret, "many": [odd, ""], secret: "a", "url": f"https://{secret}"}


@pytest.mark.usefixtures("environments")
@pytest.mark.parametrize("login", ["${TOKEN}", "user:${TOKEN}%40"])
def test_git_gets_a_requirements_login_and_no_command_line_shows_it(public, tmp_path, login):
    token = secrets.token_hex()
    up(SMALL)
    with private_repository(tmp_path / "weft", f"user:{token}@" if "user" in login else f"{token}:") as (place, seen):
        line = f"weft @ git+http://{login}@{place}"
        variables = {"TOKEN": token, "no_proxy": "127.0.0.1"}
        assert version_of_weft({"pip": ["--no-index", line], "env_vars": variables}) == "1.0"

        wheels.wheel(tmp_path / "lists/wheels", "warp", "1.0")
        (tmp_path / "lists/outer").write_text("-f wheels\nwarp  # A comment.\n-c pins\n-r inner\n")
        (tmp_path / "lists/pins").write_text("warp==1.0")
        (tmp_path / "lists/inner").write_text(f"-r outer\n{line}")
        assert version_of_weft({"pip": ["--no-index", f"-r {tmp_path}/lists/outer"], "env_vars": variables}) == "1.0"
        assert "weft.git" in "".join(seen) and token not in "".join(seen)

        app = wheels.source_project(tmp_path / "app", "app", "")
        with open(f"{app}/pyproject.toml", "a") as settings:
            settings.write(f"[tool.uv.sources]\nweft = {{git = 'http://{token}@{place}'}}")
        for lines in ([wheels.wheel(tmp_path, "app", "1.0", requires=line)], [f"-c {tmp_path}/lists/inner", "weft"]):
            with pytest.raises(RuntimeEnvSetupError, match="a git URL with a login"):
                version_of_weft({"pip": ["--no-index", *lines], "env_vars": variables})
        with pytest.raises(RuntimeEnvSetupError, match="a git URL with a login"):
            version_of_weft({"pip": ["--no-index", "."], "working_dir": app})


@pytest.mark.usefixtures("environments")
@pytest.mark.parametrize("holder", ["downloaded wheel", "built project"])
def test_a_login_that_only_uv_finds_is_refused_before_any_command_line_shows_it(public, tmp_path, holder):
    token = secrets.token_hex()
    up(SMALL)
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with (
        private_repository(tmp_path / "weft", f"{token}:") as (place, seen),
        http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server,
        contextlib.ExitStack() as stack,
    ):
        threading.Thread(target=server.serve_forever).start()
        stack.callback(server.shutdown)

        def environment(login, *more):
            line = f"weft @ git+http://{login}{place}"
            if holder == "built project":
                app = wheels.source_project(tmp_path / "app", "app", "", requires=line)
            else:
                name = Path(wheels.wheel(tmp_path, "app", "1.0", requires=line)).name
                app = f"app @ http://127.0.0.1:{server.server_port}/{name}"
            return {"pip": ["--no-index", app, *more], "env_vars": {"no_proxy": "127.0.0.1"}}

        with pytest.raises(RuntimeEnvSetupError, match="a git URL with a login") as refused:
            version_of_weft(environment(f"{token}@"))
        assert place in str(refused.value) and not seen
        assert version_of_weft(environment("", f"weft @ git+http://{token}@{place}")) == "1.0"
        assert token not in "".join(seen)


@pytest.mark.usefixtures("environments")
def test_no_command_line_shows_the_value_of_any_option_of_uvs(public, tmp_path, gate):
    secret = f"s{secrets.token_hex(8)}"
    folder = tmp_path / f"{secret}, with spaces"
    for version in ("1.0", "2.0"):
        wheels.wheel(folder, "weft", version)
    (folder / "pins").write_text("weft<2")
    (folder / "more").write_text("weft")
    options = ["--no-index", "-f", str(folder), "-c", f"{folder}/pins", f"--requirement={folder}/more", "-q"]
    options += [f"--reinstall-package={secret}", "--reinstall", "--refresh-package", secret, "-P", secret]
    options += ["-qU", f"-P{secret}", "--force-reinstall"]
    options += ["--no-build-isolation-package", secret, f"--exclude-newer-package={secret}=2020-01-01"]
    options += ["--no-editable-package", secret, f"--prerelease-package={secret}=allow"]
    options += ["--trusted-host", f"https://{secret}", f"--cache-dir={tmp_path}/{secret}", "--link-mode", "copy"]
    pip = {"packages": [wheels.slow_project(tmp_path / "slow", "warp", gate)], "pip_install_options": options}
    with treadle.init(up(SMALL), runtime_env={"pip": pip}):
        ref = treadle.remote(lambda: __import__("weft").__version__).remote()
        gate.wait_for(1)
        seen = command_lines()
        gate.open()
        assert treadle.get(ref) == "1.0"
    assert "--requirement=-" in seen and secret not in seen
    for refused in (["--group", secret], [f"--extra={secret}"], ["--upgrade-package", "weft<2"]):
        with pytest.raises(RuntimeEnvSetupError, match=f"would see the value .* '{refused[0].partition('=')[0]}'"):
            version_of_weft({"pip": {"packages": ["weft"], "pip_install_options": [*options[:3], *refused]}})


@pytest.mark.usefixtures("environments")
def test_uv_gets_the_paths_and_the_choices_of_binaries_and_no_command_line_shows_them(public, tmp_path, gate):
    secret = f"s{secrets.token_hex(8)}"
    for version in ("1.0", "2.0"):
        wheels.wheel(tmp_path / secret, "weft", version)
    (tmp_path / secret / "pins").write_text("weft<2")
    options = ["--no-index", "-f", f"{tmp_path}/{secret}", f"--constraint={tmp_path}/{secret}/pins"]
    options += ["--no-binary", "weft", f"--no-binary=:none:,{secret}", f"--only-binary=weft,{secret}2"]
    pip = {"packages": [wheels.slow_project(tmp_path / "slow", "warp", gate), "weft"], "pip_install_options": options}
    with treadle.init(up(SMALL), runtime_env={"pip": pip}):
        ref = treadle.remote(lambda: __import__("weft").__version__).remote()
        gate.wait_for(1)
        seen = command_lines()
        gate.open()
        assert treadle.get(ref) == "1.0"
    assert "--requirement=-" in seen and secret not in seen
    with pytest.raises(RuntimeEnvSetupError, match="no-binary"):
        version_of_weft({"pip": {"packages": ["weft"], "pip_install_options": [*options[:3], "--no-binary=a,weft"]}})


@pytest.mark.usefixtures("environments")
def test_an_idle_worker_is_not_used_after_an_edit_to_the_nodes_own_copy_of_a_project(public, tmp_path):
    run("key", tmp_path / "key")
    address = up(SMALL, "--key-file", tmp_path / "key")
    project = wheels.source_project(public / "nightly", "weft", "__version__ = '1.0'")
    shutil.copytree(project, tmp_path / "copy")
    program = f"""
        import pathlib, treadle
        treadle.init({address!r}, key_file="{tmp_path}/key")
        pip = ["--no-index", "{project}"]
        read = treadle.remote(runtime_env=dict(pip=pip))(lambda: __import__("weft").__version__)
        edit = treadle.remote(lambda: pathlib.Path("{project}/src/weft.py").write_text("__version__ = '2.0'"))
        print(treadle.get(read.options().remote()))
        treadle.get(edit.remote())
        print(treadle.get(read.options().remote()))
    """
    script = f"cp -r {tmp_path}/copy/. . && cd / && TREADLE_HOME={tmp_path}/laptop {sys.executable} -"
    done = on_a_laptop(public, script, textwrap.dedent(program))
    assert done.stdout.split() == ["1.0", "2.0"], done.stderr


def test_no_command_line_shows_the_name_of_a_function_or_an_actor(public):
    name = f"plan_{secrets.token_hex(4)}"
    treadle.init(up(SMALL))
    actor = treadle.remote(type(name, (), {"look": lambda self: command_lines()})).remote()
    in_a_call = treadle.get(actor.look.remote())
    in_a_task = treadle.get(treadle.remote(lambda: command_lines()).options(name=name).remote())
    assert "treadle::ACTOR" in in_a_call and "treadle::TASK" in in_a_task
    assert name not in in_a_call + in_a_task


def test_a_plain_dashboard_link_does_not_show_what_a_crashed_worker_printed():
    secret = secrets.token_hex(8)

    @treadle.remote(max_retries=0)
    def crash():
        libc = ctypes.PyDLL(None)  # It keeps the GIL, as a C library does when it logs a fatal error and aborts.
        libc.write(2, secret.encode(), len(secret))
        libc.abort()

    treadle.init(up(SMALL))

    def error_quotes_the_output():
        with pytest.raises(WorkerCrashedError) as crashed:
            treadle.get(crash.remote())
        return secret in str(crashed.value)

    eventually(error_quotes_the_output)
    link = run("dashboard").strip().replace("/?", "/overview?")
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def overview():
        with direct.open(link, timeout=20) as response:
            return response.read().decode()

    assert secret not in eventually(lambda: "signal 6" in (shown := overview()) and shown)
