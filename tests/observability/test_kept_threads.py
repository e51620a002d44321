"""A recursive cancellation cannot tell whose work a kept thread is doing, so it says what it spares."""

import queue
import sys
import threading

import pytest

import treadle
from support import eventually
from support.tasks import after

pytestmark = pytest.mark.treadle_only("the warning is Treadle's own")


@treadle.remote
def parent(gate):
    """Starts the thread if it is given no gate, and otherwise has the thread submit a child."""

    def serve():
        sys.child = after.options(num_cpus=0).remote(sys.orders.get(), "finished")

    if gate is None:
        sys.orders = queue.Queue()
        return threading.Thread(target=serve, daemon=True).start()
    sys.orders.put(gate)
    return gate.hold()


@pytest.mark.parametrize("force", [False, True])
def test_a_cancellation_warns_of_what_a_kept_thread_has_submitted(gate, capsys, force):
    with treadle.init(address="local", num_cpus=1):
        treadle.get(parent.remote(None))
        ref = parent.remote(gate)
        gate.wait_for(2)
        treadle.cancel(ref, recursive=True, force=force)
        eventually(lambda: "1 unfinished task(s)" in capsys.readouterr().err)
