"""What each piece of a shuffle costs, in counts that do not depend on the machine's speed. See bench/counts.py."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from support.needs import cannot_run

pytestmark = pytest.mark.treadle_only("counts the calls of Treadle's own processes")

SCRIPT = Path(__file__).parents[2] / "bench" / "counts.py"
# Lower a limit when a change lowers its count. System calls get more slack, since batches form from what piles up.
LIMITS = {
    "bytes": {"system_calls": 0.33, "bytes_copied": 6_200, "python_calls": 0.7},
    "spilled": {"system_calls": 0.49, "bytes_copied": 12_800, "python_calls": 0.7},
    "large_outputs": {"system_calls": 2.24, "bytes_copied": 92_000, "python_calls": 3.3},
    "arrow": {"system_calls": 0.62, "bytes_copied": 4_000, "python_calls": 1.0},
    "polars": {"system_calls": 0.63, "bytes_copied": 4_000, "python_calls": 16},
    "pandas": {"system_calls": 0.95, "bytes_copied": 7_200, "python_calls": 65},
}
# A busy machine stretches a run, so the calls that a node makes by the clock are limited by the second.
MOST_CLOCK_CALLS_PER_S = dict.fromkeys(LIMITS, 2_000) | {"spilled": 3_000, "bytes": 3_000}


def counts_of(case):
    if os.geteuid() != 0 or not shutil.which("strace"):
        cannot_run("counting system calls needs root and strace")
    return json.loads(subprocess.check_output([sys.executable, SCRIPT, case]))


def test_a_small_task_makes_no_more_system_calls_than_it_did():
    # The poll shows whether the task has kept a file open, which its worker must then finish at the job's end.
    # A task that is not brief, and none is under strace, may have opened many. The select shows how far to poll.
    limits = {"epoll_ctl": 4, "getcwd": 2, "poll": 1, "pselect6": 1, "recvmsg": 8, "sendmsg": 4}
    counts = counts_of("round_trip")
    del counts["case"]
    assert counts["sendmsg"] > 0
    assert {call: count for call, count in counts.items() if count > limits.get(call, 0)} == {}


@pytest.mark.parametrize("case", LIMITS)
def test_a_piece_costs_no_more_than_it_did(case):
    counts, limits = counts_of(case), LIMITS[case] | {"clock_calls_per_s": MOST_CLOCK_CALLS_PER_S[case]}
    assert {name: counts[name] for name, limit in limits.items() if not 0 < counts[name] <= limit} == {}
