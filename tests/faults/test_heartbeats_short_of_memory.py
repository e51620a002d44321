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


def mapping_of_code(node):
    maps, program = Path(f"/proc/{node.pid}/smaps").read_text(), os.readlink(f"/proc/{node.pid}/exe")
    fields = re.search(rf"r-xp [^\n]*{re.escape(program)}\n(.*?VmFlags:[^\n]*)", maps, re.DOTALL)[1]
    return {name: value.split() for name, value in (line.split(":") for line in fields.splitlines())}


def test_a_node_locks_its_code_in_memory():
    need(networked=True)  # Root may lock any amount.
    with Fleet() as fleet:
        assert "lo" in mapping_of_code(fleet.start()[0])["VmFlags"]


def test_a_node_that_may_lock_nothing_has_its_own_copy_of_its_code(tmp_path, monkeypatch):
    need(networked=True)
    launcher = tmp_path / "treadle"
    launcher.write_text(f'#!/bin/sh\nexec prlimit --memlock=0 setpriv --bounding-set=-ipc_lock {_daemon.PROGRAM} "$@"')
    launcher.chmod(0o700)
    monkeypatch.setattr(_daemon, "PROGRAM", launcher)
    with Fleet(networked=True) as fleet:
        code = mapping_of_code(fleet.start()[0])
    assert code["Anonymous"] == code["Size"]
