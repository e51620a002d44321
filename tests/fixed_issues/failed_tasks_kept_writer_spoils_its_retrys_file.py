"""A task puts a compressed file in a global, and fails. The driver then writes the same path. The worker must not put an ending
into the new file as the job ends. With `--control` the task has the file in a local variable.
"""

import contextlib
import gzip
import sys
import tempfile
from pathlib import Path

import treadle

is_kept, ROWS = "--control" not in sys.argv, "row\n" * 100


@treadle.remote
def write(path):
    file = gzip.open(path, "wb")
    file.write(b"row")
    sys.kept = file if is_kept else None
    raise ValueError


with tempfile.TemporaryDirectory() as folder:
    treadle.init(num_cpus=1)
    path = Path(folder, "rows")
    with contextlib.suppress(ValueError):
        treadle.get(write.remote(path))
    path.write_text(ROWS)
    treadle.shutdown()
    is_whole = path.read_bytes() == ROWS.encode()
print("ok: the file is whole" if is_whole else "BUG: the job succeeded, and the failed task has spoilt the file")
sys.exit(not is_whole)
