"""Heartbeats wait for the disk once the kernel evicts the node's code, which it does when the rest is unwritten."""

import os
import re
from pathlib import Path

import pytest

import treadle
from faultkit import Fleet
from support import MIB
from support.control_groups import MemoryGroups
from support.needs import need
from treadle import _daemon

pytestmark = pytest.mark.treadle_only("starts Treadle's own nodes")


@treadle.remote
def make(size):
    return os.urandom(size)


@pytest.mark.parametrize("size", [300_000, 4 * MIB])
def test_spills_do_not_fill_a_small_machine_with_unwritten_pages(size):
    with MemoryGroups() as groups, Fleet(object_store_memory="32MiB") as fleet:
        with groups.new(256 * MIB):
            (node,) = fleet.start()
        with treadle.init(address=node.address):
            refs = [make.remote(size) for _ in range(128 * MIB // size)]
            treadle.wait(refs, num_returns=len(refs), fetch_local=False)
            stat = (groups.latest() / "memory.stat").read_text()
            assert len(treadle.get(refs[0])) == size
    unwritten = re.findall(r"^(?:file_)?(?:dirty|writeback) (\d+)", stat, re.MULTILINE)
    assert len(unwritten) == 2
    assert sum(map(int, unwritten)) < 48 * MIB


def test_a_node_locks_its_code_in_memory():
    need(networked=True)  # Root may lock any amount.
    with Fleet() as fleet:
        maps = Path(f"/proc/{fleet.start()[0].pid}/smaps").read_text()
    code = re.search(rf"r-xp [^\n]*{re.escape(str(_daemon.PROGRAM.resolve()))}\n.*?VmFlags:([^\n]*)", maps, re.DOTALL)
    assert "lo" in code[1].split()
