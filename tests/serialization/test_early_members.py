"""An instance inside its own class is built with that class's methods, in a process that has never seen the class."""

import subprocess
import sys

import pytest

from treadle._serialization.pickling import pickle_parts

SCRIPTS = {
    "table in the class": """
@dataclass(frozen=True)
class Key:
    code: str
Key.TABLE = {Key("a"): 1, Key("b"): 2}
check = lambda: Key.TABLE[Key("b")] == 2
""",
    "hash with a helper, in a base": """
class Base:
    def __init__(self, code): self.code = code
    def is_known(self): return self in KNOWN
    def __hash__(self): return hash(self.key)
    def __eq__(self, other): return self.key == other.key
    @property
    def key(self): return self.code.lower()
class Key(Base): pass
KNOWN = frozenset({Key("a"), Base("b")})
check = lambda: Key("A").is_known() and Base("B").is_known()
""",
    "enum": """
class Key(Enum):
    A = 1
    def __init__(self, number): self.twice = 2 * number
    def __hash__(self): return self.twice
    def label(self): return LABELS[self]
LABELS = {Key.A: "a"}
check = lambda: Key.A.label() == "a"
""",
    "sentinel": """
class Point(NamedTuple):
    x: int
    def is_origin(self): return self is ORIGIN
ORIGIN = Point(0)
check = lambda: ORIGIN.is_origin() and ORIGIN.x == 0
""",
}
READER = "import sys; from treadle._serialization.imports import loads; assert loads(sys.stdin.buffer.read())()"


@pytest.mark.parametrize("is_result", [False, True])
@pytest.mark.parametrize("name", SCRIPTS)
def test_an_instance_inside_its_class_is_built_with_its_methods(name, is_result):
    script = {"__name__": "__main__"}
    exec("from dataclasses import dataclass; from enum import Enum; from typing import NamedTuple", script)
    exec(SCRIPTS[name], script)
    [pickled] = pickle_parts(script["check"], None, name if is_result else None)
    reader = subprocess.run([sys.executable, "-c", READER], input=pickled, capture_output=True, check=False)
    assert reader.returncode == 0, reader.stderr.decode()
