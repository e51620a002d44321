"""A script's enum no longer runs its base's `__init__` in a worker.

Its members are missing from the imported module's table, in silence. If the base's `__hash__` uses what `__init__`
sets, a table by member in the class raises `AttributeError`.

Promise: V1 (a value arrives as it was sent, and never keeps less than plain pickle would).

Cause: `enums.make_enum` makes the members with an empty `__init__`, and their attributes come only after the class's
other members. `class_hooks` does let a class's hook register in the reader's modules, but nothing does so for an
enum's constructor.

With `--control`, the enum is the module's.
"""

import sys
import tempfile
from pathlib import Path

import treadle

CONTROL = "--control" in sys.argv
MODULE = """
import enum

BY_CODE = {}

class Coded(enum.Enum):
    def __init__(self, code):
        BY_CODE[code] = self

class Common(Coded):
    OK = 200
"""
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text(MODULE)
sys.path.insert(0, folder.name)
import helpers  # noqa: E402


class Own(helpers.Coded):
    MISSING = 404


member = helpers.Common.OK if CONTROL else Own.MISSING
with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    found, wanted = treadle.get(treadle.remote(lambda it: helpers.BY_CODE.get(it.value)).remote(member)), member
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
