"""This build and a real older one refuse each other. `make check-versions` builds the older one and runs these."""

import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

import treadle

ROOT = Path(__file__).parents[2]
CHECKOUTS = {"this": ROOT, "older": ROOT / "target/older"}
DRIVER = "import sys, treadle; treadle.init(sys.argv[1], key_file=sys.argv[2])"


def run(build: str, home: Path, program: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    """Runs `treadle` or `python` from one of the builds."""
    package = CHECKOUTS[build] / "python"
    variables = {"PYTHONPATH": str(package), "TREADLE_HOME": str(home), "TREADLE_PYTHON": sys.executable}
    executable = sys.executable if program == "python" else package / "treadle/bin/treadle"
    return subprocess.run([executable, *arguments], env=os.environ | variables, capture_output=True, text=True)


@pytest.fixture(params=CHECKOUTS)
def cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[tuple[str, Path, str]]:
    """Starts a node of one build, and gives the build's name, the node's state folder and its address."""
    build, home = request.param, tmp_path_factory.mktemp("home")
    key_file = str(home / "cluster.key")
    run(build, home, "treadle", "key", key_file).check_returncode()
    address = run(build, home, "treadle", "up", "--cpus=1", f"--key-file={key_file}").stdout.split()[-1]
    yield build, home, address
    run(build, home, "treadle", "down").check_returncode()


@pytest.mark.parametrize("same_machine", [True, False])
@pytest.mark.parametrize("caller", ["driver", "node", "command"])
def test_the_other_build_is_refused_and_told_both_versions(
    cluster: tuple[str, Path, str], caller: str, same_machine: bool, tmp_path_factory: pytest.TempPathFactory
) -> None:
    build, home, address = cluster
    (other,) = CHECKOUTS.keys() - {build}
    key_file = str(home / "cluster.key")
    command = {
        "driver": ["python", "-c", DRIVER, address, key_file],
        "node": ["treadle", "up", "--cpus=1", f"--join={address}", f"--key-file={key_file}"],
        "command": ["treadle", "status", f"--address={address}", f"--key-file={key_file}"],
    }[caller]
    refused = run(other, home if same_machine else tmp_path_factory.mktemp("home"), *command)
    message = refused.stderr.strip().splitlines()[-1]
    print(f"\n{other} {caller}: {message}")
    assert refused.returncode != 0
    if other == "this":
        assert message.count("Treadle ") >= 2 and f"this side is Treadle {treadle.__version__} (protocol " in message
    assert "the other side" in message and "Install the same" in message
    run(build, home, "python", "-c", DRIVER, address, key_file).check_returncode()
