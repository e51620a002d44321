"""A driver's exit status is its own, whatever its background threads are doing."""

import subprocess
import sys

import pytest

from support import ON_RAY

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Fleet
from support.needs import need

SLOW_DESTRUCTOR = r"""
#include <unistd.h>
__attribute__((destructor)) static void slow(void) { write(1, "ending\n", 7); sleep(8); }
"""


def test_a_remote_driver_does_not_abort_if_its_partition_heals_while_destructors_run(tmp_path):
    need(networked=True)
    library = tmp_path / "slow.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-w", "-xc", "-o", library, "-"], input=SLOW_DESTRUCTOR.encode(), check=True
    )
    program = f"import treadle, ctypes, sys; ctypes.CDLL('{library}'); treadle.init(sys.argv[1]); input('up\\n')"
    with Fleet(networked=True) as fleet:
        [node] = fleet.start()
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        command = [sys.executable, "-c", program, node.address]
        with subprocess.Popen(command, env=fleet.remote_environment(), **pipes) as driver:
            assert driver.stdout.readline() == "up\n"
            fleet.cut_off(node)
            print(file=driver.stdin, flush=True)
            assert driver.stdout.readline() == "ending\n"
            fleet.heal()
            assert driver.wait() == 0
