"""A deterministic task has a subtask read a saved object, and waits for it through a future, with a limit. One node is
killed, which had the only copies of both its result and that object. The rerun's wait runs out while the object is
still being computed, and it must be tried again. With `--control` the limit is that of `get`.
"""

import sys
import time

import treadle
from faultkit import Fleet
from support import MIB, eventually

IS_CONTROL = "--control" in sys.argv
on_work = treadle.remote(copies=1, resources={"work": 1}, num_cpus=0)


@on_work
def load():
    time.sleep(10)
    return bytes(MIB)


@on_work
def derive(refs):
    copy = treadle.remote(num_cpus=0)(lambda value: value).remote(refs[0])
    return treadle.get(copy, timeout=3) if IS_CONTROL else copy.future().result(timeout=3)


def outcome(ref):
    try:
        return treadle.get(ref)
    except treadle.exceptions.ObjectLostError as error:
        return error.is_final and error


with Fleet() as fleet:
    [home], [doomed] = fleet.start(), fleet.start(resources="work=2")
    with treadle.init(home.address):
        loaded = load.remote()
        treadle.wait([loaded])
        result = derive.remote([loaded])
        treadle.wait([result])
        fleet.restart(doomed, folder="none")
        is_lost = eventually(lambda: outcome(result), within_s=60) != bytes(MIB)
print("BUG: the result is lost for good" if is_lost else "ok: the result was computed again")
sys.exit(int(is_lost))
