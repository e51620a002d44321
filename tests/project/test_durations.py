"""Each crate that ships keeps its named durations in its `timing` module, so that they can be read together."""

import re
from pathlib import Path

import pytest

CRATES = Path(__file__).parents[2] / "crates"
INLINE_TESTS = re.compile(r"^#\[cfg\(test\)\]\nmod \w+ \{$.*?^\}$", re.MULTILINE | re.DOTALL)
DURATION = re.compile(r"\b(?:const|static) (\w+): [^=\n]*\bDuration\b")


def durations_in(source):
    return DURATION.findall(INLINE_TESTS.sub("", source))


def test_every_named_duration_is_in_a_timing_module():
    found = {
        f"{path.relative_to(CRATES)}: {name}": path.relative_to(CRATES).with_suffix("").parts
        for path in CRATES.glob("*/src/**/*.rs")
        for name in durations_in(path.read_text())
    }
    assert "treadle-core/src/protocol/timing/mod.rs: TICK" in found
    assert [name for name, parts in found.items() if {"timing", "tests", "treadle-sim"}.isdisjoint(parts)] == []


@pytest.mark.parametrize(
    ("source", "names"),
    [
        ("pub(super) const PAUSE: Duration = TICK;", ["PAUSE"]),
        ("impl Clock {\n    const STEPS: [std::time::Duration; 1] = [TICK];\n}", ["STEPS"]),
        ("#[cfg(test)]\nmod tests {\n    const A: Duration = TICK;\n}\nconst B: Duration = TICK;", ["B"]),
        ("#[cfg(test)]\nmod tests;\n\nconst PAUSE: Duration = TICK;\nfn f() {\n}", ["PAUSE"]),
    ],
)
def test_a_duration_is_found_anywhere_but_in_tests(source, names):
    assert durations_in(source) == names
