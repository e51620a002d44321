"""The job history keeps jobs in the order in which they ran, whatever the machines' clocks say."""

import os
import subprocess
import sys

import pytest

from support import ON_RAY, eventually
from support.command import ask, past_job

pytestmark = pytest.mark.treadle_only("Treadle's own job history")

if not ON_RAY:
    from check.clock import Clock
    from faultkit import Fleet


def run_job(node, name, last_statement="", environment=None):
    program = f"import treadle; treadle.init({node.address!r}); {last_statement}"
    variables = {**os.environ, **(environment or {}), "TREADLE_JOB_NAME": name}
    subprocess.run([sys.executable, "-c", program], env=variables, capture_output=True)


def start_with(fleet, clock, **options):
    with pytest.MonkeyPatch.context() as patch:
        for name, value in clock.environment.items():
            patch.setenv(name, value)
        return fleet.start(**options)[0]


@pytest.mark.parametrize("whose", ["the machine's", "the driver's"])
def test_a_name_stands_for_the_last_job_although_a_clock_was_set_back(tmp_path, whose):
    clock = Clock(tmp_path / "clock")
    with Fleet() as fleet:
        node = start_with(fleet, clock) if whose == "the machine's" else fleet.start()[0]
        run_job(node, "nightly", environment=clock.environment)
        clock.set_wrong_by(-60)
        run_job(node, "nightly", "1 / 0", clock.environment)
        assert past_job("nightly", "--address", node.address)["outcome"] == "failed"


def test_jobs_are_listed_in_order_although_every_node_has_another_time_of_day(tmp_path):
    """Two of the nodes keep no copy of the history, and so have seen no other node's jobs."""
    with Fleet() as fleet:
        nodes = []
        for nth, seconds in enumerate([0, 7200, -7200, 3600, -3600]):
            clock = Clock(tmp_path / f"clock-{nth}")
            clock.set_wrong_by(seconds)
            nodes.append(start_with(fleet, clock))
        for nth, node in enumerate(nodes * 2):
            run_job(node, str(nth))
        assert [job["name"] for job in ask("jobs", "--all", "--address", nodes[0].address)["jobs"]] == [*"0123456789"]


def test_jobs_are_listed_in_order_after_an_old_disk_has_moved_the_historys_clock(tmp_path):
    """That disk was written while the time of day was ahead. Only the nodes that keep the history see its records."""
    clock = Clock(tmp_path / "clock")
    clock.set_wrong_by(7200)
    with Fleet() as fleet:
        old = start_with(fleet, clock, history_dir=tmp_path / "history")
        run_job(old, "0")
        old.drain()
        nodes = fleet.start(5)
        nodes.insert(0, fleet.restart(old))
        for nth, node in enumerate(nodes, 1):
            run_job(node, str(nth))

        def names():
            return [job["name"] for job in ask("jobs", "--all", "--address", nodes[0].address)["jobs"]]

        eventually(lambda: names() == [*"0123456"])
