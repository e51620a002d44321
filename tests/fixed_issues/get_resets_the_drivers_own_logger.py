"""Getting a result rolls back the attributes of a live object in the driver: its logger's count of errors goes from 2
to 0.

Promise: V1 (custom pickling is obeyed) and V3 (no reader changes another's value).

Cause: `instances._with_added_attributes` assigns the sender's attributes to whatever a library's `__reduce__`
returns. For `logging.Logger` that is the reader's own object. For a subclass of fsspec's file system it is a cached
or newly built one, whose own descriptor is overwritten with the sender's number.

With `--control`, the value does not hold the logger.
"""

import sys
import tempfile
from pathlib import Path

import treadle

CONTROL = "--control" in sys.argv
MODULE = """
import logging

class CountingLogger(logging.Logger):
    def __init__(self, name):
        super().__init__(name)
        self.error_count = 0
    def error(self, *arguments):
        self.error_count += 1

logging.setLoggerClass(CountingLogger)
log = logging.getLogger("app")
logging.setLoggerClass(logging.Logger)

class Report:
    def __init__(self, has_log):
        self.log = log if has_log else None
"""
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text(MODULE)
sys.path.insert(0, folder.name)
import helpers  # noqa: E402

with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    helpers.log.error("first")
    helpers.log.error("second")
    treadle.get(treadle.remote(lambda: helpers.Report(not CONTROL)).remote())
found, wanted = helpers.log.error_count, 2
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
