# venv: .venv-libraries
"""A driver whose folder the nodes do not see ships it as `working_dir`. Daft reads `./*.csv`, and writes to `out`.

A second read must give the same rows (L8). `--control` leaves out the write. This needs root, for `unshare`.
"""

import subprocess
import sys
import tempfile

from faultkit import Fleet

DRIVER = """
import os, pathlib, sys, treadle
os.environ["DO_NOT_TRACK"] = "1"
pathlib.Path("sales.csv").write_text("cents\\n7\\n")
treadle.install_as_ray()
treadle.init(sys.argv[1], key_file=sys.argv[2], runtime_env={"working_dir": "."})
import daft
daft.set_runner_ray()
assert daft.read_csv("./*.csv").to_pydict() == {"cents": [7]}
if "--control" not in sys.argv:
    daft.read_csv("./*.csv").write_parquet("out")
try:
    print(daft.read_csv("./*.csv").to_pydict())
except Exception as error:
    print(type(error).__name__, repr(str(error)[-200:]))
"""

with tempfile.TemporaryDirectory() as home, Fleet(cpus=2) as fleet:
    private = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        'mount -t tmpfs none "$0" && mkdir "$0/job" && cd "$0/job" && exec "$@"',
        home,
    ]
    driver = [sys.executable, "-c", DRIVER, fleet.start(1)[0].address, fleet.key_file, *sys.argv[1:]]
    found = subprocess.run(private + driver, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()[-1]
if found != "{'cents': [7]}":
    print(f"BUG: the second read gave {found}")
    sys.exit(1)
print("ok: both reads gave the row")
