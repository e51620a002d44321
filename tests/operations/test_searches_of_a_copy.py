"""A node searches a submitted job's whole copy only for a file that is still there."""

import pytest

from support import ON_RAY
from support.command import run

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

if not ON_RAY:
    from faultkit import Fleet

PROGRAM = """
import ctypes, os, pathlib, select, tempfile, treadle

# The kernel merges like events, so closes are watched too. An event of the folder itself has 16 bytes.
OPEN_AND_CLOSE, BYTES_OF_A_SEARCH = 0x30, 32

@treadle.remote
def work():
    with tempfile.NamedTemporaryFile(dir=".") as file:
        file.write(b"x")

def new_searches(wait_s=0):
    return len(os.read(events, 1 << 20)) / BYTES_OF_A_SEARCH if select.select([events], [], [], wait_s)[0] else 0

libc = ctypes.CDLL(None)
events, copy = libc.inotify_init(), treadle.get(treadle.remote(lambda: os.getcwdb()).remote())
assert libc.inotify_add_watch(events, copy + b"/data", OPEN_AND_CLOSE) > 0
for _ in range(200):
    treadle.get(work.remote())
assert (searches := new_searches()) < 50, searches
treadle.get(treadle.remote(lambda: pathlib.Path("data/result").write_text("x")).remote())
assert new_searches(60), "searches cannot be seen"
"""


def test_temporary_files_do_not_make_each_result_wait_for_a_search(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / "input").touch()
    with Fleet() as fleet:
        options = ["--address", fleet.start()[0].address, "--working-dir", tmp_path, "--discard-files"]
        run("submit", *options, "python", "-c", PROGRAM)
