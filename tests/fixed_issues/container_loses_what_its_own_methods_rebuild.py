"""A subclass of dict or list that plain pickle delivers whole now arrives broken, in silence.

An identity dict finds none of its keys. A list whose `append` gives each child a weak link to its parent arrives
with orphans.

Promise: V1 (a value arrives as it was sent, and never keeps less than plain pickle would).

Cause: `instances._with_exact_contents` copies the base's raw contents, and never calls `__setitem__`, `append` or
`extend`, which made what is valid only in one process.

With `--control`, the values are sent as bytes of plain pickle.
"""

import sys
import tempfile
from pathlib import Path

import treadle

CONTROL = "--control" in sys.argv
MODULE = """
import weakref

class IdentityDict(dict):
    def __setitem__(self, key, value):
        super().__setitem__(id(key), (key, value))
    def get(self, key):
        return super().get(id(key), (key, None))[1]
    def items(self):
        return iter(super().values())

class Node:
    parent = None
    def __getstate__(self):
        return {name: it for name, it in vars(self).items() if name != "parent"}

class Children(list):
    def append(self, node):
        node.parent = weakref.ref(self)
        super().append(node)
    def extend(self, nodes):
        for node in nodes:
            self.append(node)
"""
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text(MODULE)
sys.path.insert(0, folder.name)
import helpers  # noqa: E402

import pickle  # noqa: E402


def look(value):
    keys, table, children = pickle.loads(value) if type(value) is bytes else value
    return [table.get(key) for key in keys], children[0].parent is not None


value = keys, table, children = [[1], [2]], helpers.IdentityDict(), helpers.Children()
for key in keys:
    table[key] = key[0]
children.append(helpers.Node())
wanted = look(value)
with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    found = treadle.get(treadle.remote(look).remote(pickle.dumps(value) if CONTROL else value))
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
