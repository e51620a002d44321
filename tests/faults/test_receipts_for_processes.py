"""A submitted job fails if a process that a finished task has left is killed, whenever and by whomever."""

import pytest

from support import ON_RAY
from support.command import attempt

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

if not ON_RAY:
    from faultkit import Fleet

PRELUDE = """
import os, subprocess, sys, time, treadle
folder, far_pid, far_address = sys.argv[1:]
far = treadle.remote(resources={"far": 1})
shell = far(lambda script: os.system(script))
crash = lambda: os.kill(int(far_pid), 9)
drain = lambda: os.system(f"treadle drain --timeout=0 {far_address}")

def wait_for(name):
    while not os.path.exists(f"{folder}/{name}"):
        time.sleep(0.05)
"""


@pytest.fixture
def check(tmp_path):
    with Fleet() as fleet:
        [near], [far] = fleet.start(), fleet.start(resources="far=1")

        def check(program, status, *options):
            arguments = [PRELUDE + program, tmp_path, far.pid, far.address]
            done = attempt("submit", "--address", near.address, *options, "python", "-c", *arguments)
            assert (done.returncode, "--kill-leftovers" in done.stderr) == (status, bool(status)), done

        yield check


def test_a_process_that_is_changing_its_program_counts(check, tmp_path):
    (script := tmp_path / "again").write_text('exec sh "$0"')
    for _ in range(8):
        check(f"treadle.get(shell.remote('sh {script} &'))", 75)
