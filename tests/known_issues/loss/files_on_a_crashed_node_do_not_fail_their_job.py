"""A submitted job's task writes a file in its copy of the job's folder, and its node is killed just afterwards. The
file is gone, so the job must fail. With `--control` the node lives.
"""

import sys
import tempfile

from faultkit import Fleet
from support.command import attempt

PROGRAM = """
import os, sys, treadle
treadle.init(runtime_env={"working_dir": sys.argv[1]})
treadle.get(treadle.remote(resources={"far": 1})(lambda: os.system("echo 1 > result")).remote())
if sys.argv[2:]:
    os.kill(int(sys.argv[2]), 9)
"""

# On a slow machine the node may have had the time to tell of the file.
for _ in range(5):
    with Fleet() as fleet, tempfile.TemporaryDirectory() as project:
        [home] = fleet.start()
        [far] = fleet.start(resources="far=1")
        victim = [] if "--control" in sys.argv else [str(far.pid)]
        done = attempt("submit", "--address", home.address, "--", "python", "-c", PROGRAM, project, *victim)
    assert done.returncode in (0, 75), done
    if not done.returncode:
        break
print("ok: the job has failed" if done.returncode else "BUG: the job succeeded, and its task's file is gone")
sys.exit(int(not done.returncode))
