"""A task creates an actor, has it write to a file, and drops it. The driver then shuts down. An actor that ends in good
order must flush its files. The control waits before it shuts down.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle

CONTROL = "--control" in sys.argv


@treadle.remote
class Writer:
    def write(self, path):
        self.file = path.open("w")
        self.file.write("data")

    def __ray_shutdown__(self):
        time.sleep(3)


@treadle.remote
def write(path):
    treadle.get(Writer.remote().write.remote(path))


def main():
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "output")
        with treadle.init(address="local", num_cpus=2):
            treadle.get(write.remote(path), timeout=60)
            time.sleep(10 if CONTROL else 0)
        time.sleep(5)
        return path.read_text() != "data" and "the actor's file is empty"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the actor's file is complete")
    sys.exit(1 if problem else 0)
