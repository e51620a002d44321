"""A shuffle of unseeded random bytes, whose driver is killed at random and started again under the name of its run."""

import json
import os
import signal
import subprocess
import sys
import threading
from random import Random

import treadle
from check import client, recorder
from check.history import BOUND_S
from check.workloads import STOPPING

_WIDTH = 4
_PIECE_BYTES = 10_000
_LIVES = 3
_LIFE_S = BOUND_S + 5


def resumed_shuffle(name: str, rng: Random) -> None:
    """Every reducer must be given the same draws, whichever lives made them, and unmarked ones run in each life."""
    marks = rng.choice(["_draw", "_draw,_gather"])
    variables = os.environ | {
        "TREADLE_RESUME": name,
        "TREADLE_RESUME_TASKS": marks,
        "TREADLE_JOB_NAME": f"resumed-{recorder.unique()}",
    }
    for lives_left in reversed(range(_LIVES)):
        address = treadle.init(ignore_reinit_error=True)["address"]
        command = [sys.executable, "-m", __name__, address, str(rng.uniform(0, 1) if lives_left else 0)]
        with client.attempting(name):
            life = subprocess.run(command, env=variables, capture_output=True, text=True, timeout=_LIFE_S, check=False)
            if life.returncode > 0:
                raise RuntimeError(life.stderr)
            if "Adopted" in life.stderr:
                recorder.note("adopted", name=name)
            for draws, has_run in map(json.loads, life.stdout.splitlines()):
                client.compare("the draws that a resumed run's reducers saw", name, [draws[0]] * _WIDTH, draws)
                client.compare("how many draws equal calls gave", name, _WIDTH, len(set(draws[0])))
                client.compare("whether an unmarked task ran in this life", name, True, has_run)
        if STOPPING.wait(3):
            return


def _draw() -> list[bytes]:
    return [os.urandom(_PIECE_BYTES)] * _WIDTH


def _gather(*pieces: bytes) -> tuple[bytes, ...]:
    return pieces


def _name_job() -> tuple[str, bytes]:
    return treadle.get_runtime_context().get_job_id(), bytes(_WIDTH * _PIECE_BYTES)


def _live(address: str, dies_after_s: float) -> None:
    signal.alarm(2 * _LIFE_S)  # The parent may have been killed.
    draw = treadle.remote(num_returns=_WIDTH)(_draw)
    gather = treadle.remote(_gather)
    with client.attempting(os.environ["TREADLE_RESUME"]):
        treadle.init(address)
        if dies_after_s:
            threading.Timer(dies_after_s, os.kill, [os.getpid(), signal.SIGKILL]).start()
        unmarked = treadle.remote(_name_job).remote()
        gathered = [gather.remote(*column) for column in zip(*(draw.remote() for _ in range(_WIDTH)), strict=True)]
        draws = [[piece[:8].hex() for piece in pieces] for pieces in treadle.get(gathered, timeout=BOUND_S)]
        has_run = treadle.get(unmarked, timeout=BOUND_S)[0] == treadle.get_runtime_context().get_job_id()
        print(json.dumps([draws, has_run]), flush=True)


if __name__ == "__main__":
    _live(sys.argv[1], float(sys.argv[2]))
