# also: --name
"""A deterministic generator with backpressure has the cluster's only GPU. The only copy of an item is destroyed while the
generator waits for its reader. The item must be computed again within a minute. The control has two GPUs. With `--name` there
are two, but the generator has a named actor.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import eventually
from support.tasks import Keeper

CONTROL = "--control" in sys.argv
NAME = "--name" in sys.argv and not CONTROL
SIZE = 6 << 20


def batches():
    _helper = Keeper.options(name="helper").remote() if NAME else None
    for _ in range(10):
        yield bytes(SIZE)


def main():
    with Fleet() as fleet:
        [home], [holder] = fleet.start(), fleet.start(gpus=2 if CONTROL or NAME else 1, object_store_memory="8MiB")
        with treadle.init(home.address):
            stream = treadle.remote(num_gpus=1, copies=1, _generator_backpressure_num_objects=2)(batches).remote()
            item = next(stream)
            # The second item is spilled only after the first has left the memory.
            eventually(lambda: sum(file.stat().st_size for file in holder.folder.glob("spill/*")) >= 2 * SIZE)
            for file in (holder.folder / "spill").iterdir():
                file.write_bytes(b"")
            return read(item)


def read(item):
    deadline = time.monotonic() + 60
    while True:
        try:
            assert treadle.get(item, timeout=40) == bytes(SIZE)
            return None
        except treadle.exceptions.ObjectLostError as error:
            if error.is_final or time.monotonic() > deadline:
                return f"the item was not computed again: {error}"
            time.sleep(1)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the item was computed again")
    sys.exit(1 if problem else 0)
