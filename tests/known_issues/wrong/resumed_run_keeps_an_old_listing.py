"""A task that only lists a folder is adopted, although the next life has put other files there. With `--control`, the
task also opens the files.
"""

import os
import subprocess
import sys
import tempfile

from treadle.cluster_utils import Cluster

SCRIPT = """
import pathlib, sys, treadle
life, reads = sys.argv[1], "--control" in sys.argv
pathlib.Path(life).touch()
look = lambda: ([reads and path.read_bytes() for path in pathlib.Path().iterdir()], bytes(100_000))
print(len(treadle.get(ref := treadle.remote(look).remote())[0]))
sys.exit(life == "first")
"""

cluster = Cluster(initialize_head=True, head_node_args={"num_cpus": 1, "object_store_memory": 64 << 20})
try:
    with tempfile.TemporaryDirectory() as folder:
        variables = os.environ | {"TREADLE_ADDRESS": cluster.address, "TREADLE_RESUME": "listing"}
        for life in ("first", "second"):
            command = [sys.executable, "-c", SCRIPT, life, *sys.argv[1:]]
            found = int(subprocess.run(command, cwd=folder, env=variables, stdout=subprocess.PIPE, check=False).stdout)
finally:
    cluster.shutdown()
if found != 2:
    print(f"BUG: the task found {found} of 2 files")
    sys.exit(1)
print("ok: the task found both files")
