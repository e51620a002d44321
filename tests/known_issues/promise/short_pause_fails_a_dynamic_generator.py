"""A generator with num_returns="dynamic" creates a named actor, and its node is then paused for 4 s. A pause of up to 10 s must
cause no error, and causes none for a plain function or a streaming generator. The control leaves the pause out.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle
from support import eventually
from support.fleets import connected_fleet

CONTROL = "--control" in sys.argv


class Helper:
    def value(self):
        return 1


def items(started):
    helper = treadle.remote(Helper).options(name="helper").remote()
    treadle.get(helper.value.remote())
    started.write_text(treadle.get_runtime_context().get_node_id())
    time.sleep(7)
    yield from range(3)


def main():
    with tempfile.TemporaryDirectory() as folder, connected_fleet(1, cpus=0) as fleet:
        nodes, started = fleet.start(2, cpus=1), Path(folder, "started")
        eventually(lambda: len(treadle.nodes()) == 3)
        stream = treadle.remote(num_returns="dynamic")(items).remote(started)
        eventually(lambda: started.exists() and started.read_text())
        if not CONTROL:
            node = next(node for node in nodes if node.node_id == started.read_text())
            node.freeze()
            time.sleep(4)
            node.thaw()
        try:
            assert treadle.get(list(treadle.get(stream))) == [0, 1, 2]
        except treadle.exceptions.ActorAlreadyExistsError:
            return "a pause of 4 s ended the generator with ActorAlreadyExistsError, and none of its items arrived"
        return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the generator gave its items")
    sys.exit(1 if problem else 0)
