"""Runs the script of each open bug, and expects it to show that bug. docs/known-issues.md lists these bugs.

When a bug is fixed, a test in another folder takes its script's place, or the script moves to `fixed_issues`.
"""

from pathlib import Path

import pytest

from support import OPEN_BUGS_MAY_PASS, reproducers

pytestmark = [*reproducers.MARKS, pytest.mark.known_issue]


def cases():
    for script in sorted(Path(__file__).parent.glob("*/*.py")):
        strict = not (OPEN_BUGS_MAY_PASS or reproducers.declared(script, "shows"))
        expected = pytest.mark.xfail(reason="a known issue", raises=reproducers.BugShownError, strict=strict)
        yield from reproducers.cases_of(script, expected)


@pytest.mark.parametrize(("script", "flags"), list(cases()))
def test_a_known_issue(script, flags):
    reproducers.run(script, flags)
