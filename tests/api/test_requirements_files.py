"""A requirements file means to a job what it means to pip."""

import shutil

import pytest

import treadle
from support import eventually, wheels

pytestmark = pytest.mark.treadle_only("Ray downloads its own installer")


@pytest.fixture
def version_from(shared_cluster, home, tmp_path, monkeypatch):
    """Writes a project's files, and returns the version of weft that tasks get by the first, once they are gone."""

    def version_from(files, encoding="utf-8", *, is_for_task=False, **fields):
        for name, text in files.items():
            (tmp_path / "project" / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / "project" / name).write_bytes(text.encode(encoding))
        monkeypatch.chdir(tmp_path / "project")
        pip = {"pip": {"packages": next(iter(files)), "pip_install_options": ["--no-index", f"-f{tmp_path}"]}}
        with treadle.init(shared_cluster.address, runtime_env=fields | ({} if is_for_task else pip)):
            version = treadle.remote(lambda: __import__("weft").__version__)
            ref = version.options(runtime_env=pip if is_for_task else {}).remote()
            for name in files:
                (tmp_path / "project" / name).unlink()
            return treadle.get(ref)

    for number in ("1.0", "2.0", "3.0"):
        wheels.wheel(tmp_path, "weft", number)
    yield version_from
    eventually(lambda: shutil.rmtree(home / "environments", ignore_errors=True) or not (home / "environments").exists())


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "cp1252"])
def test_a_lock_file_that_lists_treadle_is_read_as_windows_saves_it(version_from, encoding):
    text = f"treadle==0.2.0 \\\r\n    --hash=sha256:{'a' * 64}\r\n    # via café\r\nweft==2.0\r\n"
    assert version_from({"requirements.txt": text}, encoding) == "2.0"


def test_a_package_may_depend_on_treadle(version_from, tmp_path):
    wheels.wheel(tmp_path, "weft", "4.0", requires="treadle")
    assert version_from({"requirements.txt": "weft==4.0"}) == "4.0"


@pytest.mark.parametrize(
    ("option", "fields"),
    [
        ("-r", {}),
        ("-r", {"working_dir": "."}),
        ("-c", {"working_dir": "."}),
        ("-c", {"working_dir": "report"}),
        ("-c", {"working_dir": ".", "is_for_task": True}),
    ],
)
def test_a_file_includes_the_one_beside_it(version_from, option, fields):
    files = {"report/all.txt": f"weft\n{option} pins.txt", "report/pins.txt": "weft==2.0", "pins.txt": "weft==1.0"}
    assert version_from(files, **fields) == "2.0"


@pytest.mark.parametrize("spelling", ["-i {}", "--index-url={}", "-i '{}' --no-binary other"])
def test_two_files_may_spell_one_index_differently(version_from, tmp_path, spelling):
    index = tmp_path.as_uri()
    files = {"all.txt": f"{spelling.format(index)}\n-r base.txt", "base.txt": f"--index-url {index}\nweft==2.0"}
    assert version_from(files) == "2.0"


@pytest.mark.parametrize("fields", [{}, {"working_dir": "."}])
@pytest.mark.parametrize("folder", ["ticket #2", "c#"])
def test_a_file_may_lie_in_a_folder_with_a_hash_sign(version_from, tmp_path, folder, fields):
    for number in ("4.0", "5.0"):
        wheels.wheel(tmp_path / "project" / folder / "wheels", "weft", number)
    (tmp_path / "project" / folder / "pins.txt").write_text("weft<5")
    assert version_from({f"{folder}/all.txt": "-f wheels\n-c pins.txt\nweft"}, **fields) == "4.0"


@pytest.mark.usefixtures("version_from")
def test_the_check_counts_the_nodes_treadle(shared_cluster, tmp_path):
    def installed(number, requires):
        pip = {"packages": ["--no-index", wheels.wheel(tmp_path, "weft", number, requires=requires)], "pip_check": True}
        version = treadle.remote(lambda: __import__("weft").__version__)
        return treadle.get(version.options(runtime_env={"pip": pip}).remote())

    with treadle.init(shared_cluster.address):
        assert installed("4.0", f"treadle=={treadle.__version__}") == "4.0"
        with pytest.raises(treadle.exceptions.RuntimeEnvSetupError, match="treadle>=999"):
            installed("5.0", "treadle>=999")


def test_a_file_that_names_itself_means_the_one_in_the_working_dir(version_from):
    files = {"deploy/requirements.txt": "-r requirements.txt\nweft", "requirements.txt": "weft==2.0"}
    assert version_from(files, working_dir=".") == "2.0"
