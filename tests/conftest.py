"""Chooses the runtime under test, and keeps each test process apart from every other cluster on the machine.

    pytest -n auto                  on Treadle
    pytest -n 4 --runtime ray       the same tests on Ray, to show that they describe Ray's behaviour too

The fixtures are in support/fixtures.py, which can be imported only once the runtime is chosen.
"""

import os
import shutil
import sys
import tempfile
from pathlib import Path

import pytest

TESTS = Path(__file__).parent
TIMEOUT_S = 120
NOT_ON_RAY = {
    "treadle_only": "Ray has no such feature, or offers no way to observe it",
    "differs_from_ray": "Ray behaves otherwise, and the difference is deliberate",
}


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--runtime", choices=["treadle", "ray"], default="treadle", help="what `import treadle` gives")


def pytest_configure(config: pytest.Config) -> None:
    for marker, meaning in NOT_ON_RAY.items():
        config.addinivalue_line("markers", f"{marker}(reason): {meaning}")

    # pytest's own temporary folder is not used, because the path of a Unix socket must fit in 108 bytes.
    home = tempfile.mkdtemp(prefix="treadle-", dir="/tmp")
    config.add_cleanup(lambda: shutil.rmtree(home, ignore_errors=True))
    os.environ["TREADLE_HOME"] = os.environ["RAY_TMPDIR"] = home
    # A cluster that is given a key file keeps its job history here, beyond the life of its nodes.
    os.environ["XDG_STATE_HOME"] = state = tempfile.mkdtemp(prefix="treadle-state-")
    config.add_cleanup(lambda: shutil.rmtree(state, ignore_errors=True))
    settings = ("ADDRESS", "KEY_FILE", "IDEMPOTENT", "RESUME", "RESUME_TASKS", "DISCARD_FILES")
    for inherited in ("RAY_ADDRESS", *(f"TREADLE_{name}" for name in settings)):
        os.environ.pop(inherited, None)

    paths = [str(TESTS)]
    if config.getoption("runtime") == "ray":
        # Ray's workers do not get their driver's module path, and must still import the tests' modules.
        paths = [str(TESTS / "on_ray"), *paths, *sorted({str(test.parent) for test in TESTS.glob("*/test_*.py")})]
    sys.path[:0] = paths
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [*paths, os.environ.get("PYTHONPATH")]))
    config.pluginmanager.import_plugin("support.fixtures")


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    """Lists the fault tests that this machine could not run, since a green run without them proves much less."""
    from support.needs import NOT_RUN

    skipped = terminalreporter.stats.get("skipped", [])
    if missed := [report for report in skipped if NOT_RUN in report.longrepr[2]]:
        terminalreporter.section(f"{len(missed)} FAULT TESTS DID NOT RUN", sep="!", red=True, bold=True)
        for report in missed:
            terminalreporter.line(f"{report.nodeid}: {report.longrepr[2].partition(NOT_RUN)[2]}", red=True)
        terminalreporter.line("Run them as root, with iproute2 and nftables installed. With CI=true they fail instead.")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    for item in items:
        if not item.get_closest_marker("timeout"):
            item.add_marker(pytest.mark.timeout(TIMEOUT_S))
        if config.getoption("runtime") == "ray":
            for mark in item.iter_markers():
                if mark.name in NOT_ON_RAY:
                    item.add_marker(pytest.mark.skip(reason=f"{mark.name}: {mark.args[0]}"))
