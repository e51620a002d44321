"""Gives each of pytest's workers a lane: cores, memory and namespaces that no other test uses.

    pytest --lanes 2      divides this process's cores into lanes of two, and runs one test at a time in each

Treadle reacts to load: it avoids starved nodes, and spills by the free memory. So a test that shares its cores tests
something else in every run. A lane has only a loopback, and whatever was started in it ends with it. Lanes need root.
"""

import contextlib
import os
import shlex
import subprocess
import sys
from collections.abc import Generator, Iterator
from itertools import islice
from pathlib import Path

import pytest

GROUPS = Path("/sys/fs/cgroup")
PRESSURE_VARIABLE = "LANE_CPU_PRESSURE"
# The shell is the namespace's first process, and reaps its orphans.
ENTER = """
for group in $0; do echo $$ >$group/cgroup.procs || exit; done
exec unshare --net --pid --fork --kill-child --mount-proc sh -c 'ip link set lo up && "$@"; exit' lane "$@"
"""
LOG_TAIL_LINES = 60
FOLDERS_OF_LONG_TESTS = {"faults", "fixed_issues"}
WAITING = set(Path(__file__).with_name("waiting.txt").read_text().splitlines())


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--lanes", type=int, metavar="CORES", help="run each test in a lane of this many cores")


@pytest.hookimpl(wrapper=True)
def pytest_cmdline_main(config: pytest.Config) -> Generator[None, int, int]:
    with contextlib.ExitStack() as stack:
        if (width := config.option.lanes) and not hasattr(config, "workerinput"):
            cores = sorted(os.sched_getaffinity(0))
            lanes = [cores[start : start + width] for start in range(0, max(len(cores) - width + 1, 1), width)]
            memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // len(lanes)
            config.option.tx = [f"popen//python={stack.enter_context(_lane(lane, memory))}" for lane in lanes]
            config.option.dist = "worksteal"
        return (yield)


def pytest_itemcollected(item: pytest.Item) -> None:
    if item.nodeid in WAITING:
        item.add_marker("waits")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """Each worker starts with an equal slice of the list. Long tests go first in each, so that none is left to last."""
    workers = getattr(config, "workerinput", {}).get("workercount", 1)
    long = [item for item in items if item.path.parent.name in FOLDERS_OF_LONG_TESTS]
    short = (item for item in items if item.path.parent.name not in FOLDERS_OF_LONG_TESTS)
    dealt: list[pytest.Item] = []
    for worker in range(workers):
        front, share = long[worker::workers], (len(items) - len(dealt)) // (workers - worker)
        dealt += [*front, *islice(short, max(share - len(front), 0))]
    items[:] = [*dealt, *short]


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item: pytest.Item) -> Generator[None]:
    """Puts in a JUnit report how much of its lane each test used."""
    before = _cpu_seconds()
    try:
        return (yield)
    finally:
        item.user_properties.append(("cpu_s", round(_cpu_seconds() - before, 1)))


def _cpu_seconds() -> float:
    pressure = os.environ.get(PRESSURE_VARIABLE)
    return int(Path(pressure).with_name("cpu.stat").read_text().split()[1]) / 1e6 if pressure else 0


@contextlib.contextmanager
def _lane(cores: list[int], memory: int) -> Iterator[str]:
    """Yields the command that starts Python in a new lane. Only version 1 of control groups can limit its memory."""
    own = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    name = f"treadle-lane-{os.urandom(4).hex()}"
    groups = [GROUPS / ("unified" if "memory" in own else "") / own[""][1:] / name]
    groups += [GROUPS / "memory" / own["memory"][1:] / name] if "memory" in own else []
    for group in groups:
        group.mkdir()
    try:
        for group in groups[1:]:
            (group / "memory.limit_in_bytes").write_text(str(memory))
        pressure = f"{PRESSURE_VARIABLE}={groups[0] / 'cpu.pressure'}"
        pinned = ["env", pressure, "taskset", "--cpu-list", ",".join(map(str, cores))]
        yield shlex.join([*pinned, "sh", "-c", ENTER, " ".join(map(str, groups)), sys.executable])
    finally:
        subprocess.run(["find", *groups, "-depth", "-type", "d", "-delete"])


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Keeps what is needed to trace a failure that does not repeat."""
    report = yield
    if report.failed:
        with contextlib.suppress(OSError):
            pressure = Path(os.environ.get(PRESSURE_VARIABLE, "/proc/pressure/cpu")).read_text()
            report.sections.append(("CPU pressure", pressure))
        for log in Path(os.environ.get("TREADLE_HOME", "/nonexistent")).glob("*/node.log"):
            with contextlib.suppress(OSError):
                lines = log.read_text(errors="replace").splitlines()
                report.sections.append((str(log), "\n".join(lines[-LOG_TAIL_LINES:])))
    return report


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    """Shows a worker's failure at once, since the summary may be twenty minutes away."""
    if report.failed and hasattr(report, "node"):
        print(f"\nFailed just now: {report.nodeid}", *report.longreprtext.splitlines()[-25:], sep="\n", flush=True)
