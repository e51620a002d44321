"""A coordinator has a producer that hands its last batch to a writer in `__ray_shutdown__`. The writer was made later, has a
`__ray_shutdown__` too, and has the producer's handle. The coordinator is dropped, and the batch must be written. In the control the
writer has no handle.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle

CONTROL = "--control" in sys.argv


@treadle.remote(num_cpus=0)
class Writer:
    def keep(self, producer):
        self.producer = producer

    def write(self, path):
        path.write_text("data")

    def __ray_shutdown__(self):
        pass


@treadle.remote(num_cpus=0)
class Producer:
    def keep(self, writer, path):
        self.writer, self.path = writer, path

    def __ray_shutdown__(self):
        time.sleep(2)
        treadle.get(self.writer.write.remote(self.path))


@treadle.remote(num_cpus=0)
class Coordinator:
    def run(self, path):
        self.producer, self.writer = producer, writer = Producer.remote(), Writer.remote()
        treadle.get([writer.keep.remote(None if CONTROL else producer), producer.keep.remote(writer, path)])


def main():
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "output")
        with treadle.init(address="local", num_cpus=2, log_to_driver=False):
            treadle.get(Coordinator.remote().run.remote(path), timeout=60)
        return not path.exists() and "the last batch was never written"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the last batch was written")
    sys.exit(1 if problem else 0)
