"""The wheel is small, and works in a clean environment. `make check-wheel` runs these tests."""

import os
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

from support.documents import program_of, promised_by

ROOT = Path(__file__).parents[2]
MOST_INSTALLED_BYTES = 32 << 20
FAILING_SCRIPT = "import treadle\ntreadle.get(treadle.remote(lambda: 1 / 0).remote())\n"

pytestmark = pytest.mark.timeout(1800)


@pytest.fixture(scope="module")
def wheel(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The wheel that `$WHEEL` names, or else what pip builds for a user who installs from source."""
    if given := os.environ.get("WHEEL"):
        return Path(given)
    folder = tmp_path_factory.mktemp("wheel")
    subprocess.run([sys.executable, "-m", "pip", "wheel", "--no-deps", f"--wheel-dir={folder}", ROOT], check=True)
    (built,) = folder.glob("*.whl")
    return built


@pytest.fixture(scope="module")
def installed(wheel: Path, tmp_path_factory: pytest.TempPathFactory) -> dict[str, str]:
    """Installs the wheel in a new virtual environment, and returns variables under which nothing else can be found."""
    folder = tmp_path_factory.mktemp("venv")
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", folder], check=True)
    subprocess.run([sys.executable, "-m", "pip", f"--python={folder}/bin/python", "install", wheel], check=True)
    return {"PATH": f"{folder}/bin{os.pathsep}{os.defpath}", "TREADLE_HOME": str(tmp_path_factory.mktemp("home"))}


def run(program: str, folder: Path, variables: dict[str, str]) -> subprocess.CompletedProcess[str]:
    (folder / "program.py").write_text(program)
    try:
        return subprocess.run(["python", "-u", "program.py"], cwd=folder, env=variables, capture_output=True, text=True)
    finally:
        subprocess.run(["treadle", "down"], env=variables, check=True)


def test_the_wheel_is_stripped(wheel: Path) -> None:
    with zipfile.ZipFile(wheel) as archive:
        assert sum(entry.file_size for entry in archive.infolist()) < MOST_INSTALLED_BYTES
        for name in ("treadle/bin/treadle", "treadle/bin/libtreadle_alloc.so", "treadle/_native.abi3.so"):
            assert b".symtab\0" not in archive.read(name)[-4096:], f"{name} still has a table of symbols"


def test_the_quick_start_prints_what_it_says(installed: dict[str, str], tmp_path: Path) -> None:
    program = program_of(ROOT / "docs/index.md")
    done, promised = run(program, tmp_path, installed), promised_by(program)
    assert done.returncode == 0, done.stderr
    assert promised and [line for line in done.stdout.splitlines() if line in promised] == promised


def test_a_remote_traceback_quotes_the_script_with_the_latest_cloudpickle(
    installed: dict[str, str], tmp_path: Path
) -> None:
    quoted = f'File "{tmp_path}/program.py", line 2, in <lambda>\n    {FAILING_SCRIPT.splitlines()[1]}\n'
    assert quoted in run(FAILING_SCRIPT, tmp_path, installed).stderr
