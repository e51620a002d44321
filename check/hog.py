"""A job whose task grows until its node kills it. It must get a typed error, and no other job may get any."""

import time

import treadle
from check import client, recorder

_STEP_BYTES, _STEPS = 64 << 20, 64
# The last gibibyte before the limit takes over a second, so that the node first has to end its idle workers.
_STEP_S = 0.1


@treadle.remote(num_cpus=0)
def _grow() -> None:
    held = []
    for _ in range(_STEPS):
        held.append(b"x" * _STEP_BYTES)
        time.sleep(_STEP_S)
    time.sleep(10)


def run_hog(address: str) -> None:
    with treadle.init(address=address):
        error = None
        try:
            treadle.get(_grow.options(**client.pinned(recorder.host())).remote())
        except treadle.exceptions.RayError as raised:
            error = type(raised).__name__
        client.compare("the error of a task that outgrew its node", "hog", "OutOfMemoryError", error)
