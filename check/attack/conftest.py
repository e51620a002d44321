"""Fixtures that give each attack its own nodes, each in a separate network namespace."""

import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

import treadle
from faultkit import Fleet, can_make_networks


@pytest.fixture
def scratch() -> Iterator[Path]:
    """A folder in which anyone may make files, like /tmp."""
    with tempfile.TemporaryDirectory(prefix="attack-", dir="/tmp") as folder:
        os.chmod(folder, 0o1777)
        yield Path(folder)


@pytest.fixture
def fleet(scratch: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Fleet]:
    assert can_make_networks(), "The attacks need root, iproute2 and nftables."
    monkeypatch.setenv("TREADLE_HOME", str(scratch / "home"))
    with Fleet(networked=True) as fleet:
        try:
            yield fleet
        finally:
            treadle.shutdown()
