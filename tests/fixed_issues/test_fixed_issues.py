"""Runs the scripts that first showed bugs which are now fixed, and expects each to pass."""

from pathlib import Path

import pytest

from support import reproducers

pytestmark = [*reproducers.MARKS, pytest.mark.fixed_issue]

SCRIPTS = sorted(set(Path(__file__).parent.rglob("*.py")) - {Path(__file__)})


@pytest.mark.parametrize(("script", "flags"), [case for script in SCRIPTS for case in reproducers.cases_of(script)])
def test_a_fixed_issue(script, flags):
    reproducers.run(script, flags)
