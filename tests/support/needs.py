"""Checks that the machine can inject the faults that a test needs.

If it cannot, the test is skipped, and is listed in red at the end of the run (see conftest.py). With CI=true, the test
fails instead.
"""

import os
from typing import NoReturn

import pytest

NOT_RUN = "this fault test did not run: "


def need(networked: bool = False, disk: bool = False) -> None:
    """Call this first in a test that makes network namespaces, or mounts a disk."""
    # The fault kit imports Treadle's own modules, which a run against Ray does not have.
    from faultkit import can_make_disks, can_make_networks

    if networked and not can_make_networks():
        cannot_run("network namespaces need root, and the programs ip, nft, ss and tc")
    if disk and not can_make_disks():
        cannot_run("a test disk needs root, a loop device, fanotify and mkfs.ext4")


def cannot_run(reason: str) -> NoReturn:
    if os.environ.get("CI", "").lower() in ("true", "1"):
        pytest.fail(NOT_RUN + reason, pytrace=False)
    pytest.skip(NOT_RUN + reason)
