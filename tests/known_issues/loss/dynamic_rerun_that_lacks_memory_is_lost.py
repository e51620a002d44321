"""A deterministic generator with num_returns="dynamic" loses the only copy of its items. Its first rerun raises MemoryError,
and any later run would succeed. The items must be computed again. The control uses a streaming generator.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle
from support import KIB, eventually
from support.fleets import connected_fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv
VALUE = bytes(300 * KIB)


def items(shortage):
    if shortage.exists():
        shortage.unlink()
        raise MemoryError
    yield VALUE


def main():
    with tempfile.TemporaryDirectory() as folder, connected_fleet(1) as fleet:
        [node], shortage = fleet.start(), Path(folder, "shortage")
        eventually(lambda: len(treadle.nodes()) == 2)
        there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
        task = treadle.remote(scheduling_strategy=there, copies=1, num_returns="streaming" if CONTROL else "dynamic")(
            items
        )
        [ref] = task.remote(shortage) if CONTROL else treadle.get(task.remote(shortage))
        treadle.wait([ref], fetch_local=False)
        assert node.metrics()["stored_parts"]
        shortage.touch()
        fleet.kill(node)
        for _ in range(40):
            try:
                assert treadle.get(ref, timeout=60) == VALUE and not shortage.exists()
                return None
            except treadle.exceptions.ObjectLostError as error:
                if error.is_final:
                    return f"the item was lost for good: {error}"
                time.sleep(1)
        return "the item was never computed again"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the item was computed again")
    sys.exit(1 if problem else 0)
