"""A worker that owes nothing does not stay for a silent driver."""

import pytest

from faultkit import Fleet
from support import eventually
from support.processes import driver, is_gone, paused

pytestmark = pytest.mark.treadle_only("this is Treadle's handling of silence")

LAST_CALL = """
    import atexit, os, pathlib, time
    @treadle.remote(max_calls=1)
    def work(folder):
        atexit.register((folder / "exited").touch)
        (folder / "new").write_text(str(os.getpid()))
        (folder / "new").rename(folder / "pid")
        while not (folder / "go").exists():
            time.sleep(0.05)
        return "done"
    treadle.init({address!r})
    result = work.remote(pathlib.Path({folder!r}))
    say("sent")
    input()
    value = treadle.get(result)
    treadle.shutdown()
    say(value)
"""


def test_a_worker_that_owes_nothing_exits_after_its_last_call(tmp_path):
    with Fleet() as fleet:
        [node] = fleet.start(1)
        with driver(LAST_CALL.format(address=node.address, folder=str(tmp_path))) as job:
            assert job.hear() == "sent"
            eventually((tmp_path / "pid").exists)
            with paused(job.process):
                (tmp_path / "go").touch()
                eventually(lambda: is_gone(int((tmp_path / "pid").read_text())))
            assert (tmp_path / "exited").exists()
            job.resume()
            assert job.hear() == "done"
