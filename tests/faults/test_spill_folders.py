"""A node keeps what it has saved, whatever kind of file system it is given to spill to."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

import numpy as np
import pytest

import treadle
from support import MIB, ON_RAY, command, eventually
from support.control_groups import MemoryGroups
from support.needs import need
from treadle.exceptions import ObjectStoreFullError, OutOfDiskError

if ON_RAY:
    pytest.skip("treadle_only: the folders are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Fleet

BLOCKS = 192
# As NFS does when its server is full, this drops a spill file's bytes, and says so only in `close`.
LATE_ERROR = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int close(int file) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    int fails = readlink(link, path, 4095) > 0 && strstr(path, "/spill/") && (fcntl(file, F_GETFL) & O_WRONLY)
        && ftruncate(file, 0) == 0;
    int status = syscall(SYS_close, file);
    return fails ? (errno = EDQUOT, -1) : status;
}
"""


@treadle.remote
def block(number):
    return np.full(MIB, number)


@contextlib.contextmanager
def mounted(kind, folder):
    need(disk=True)
    folder.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", kind, "-o", "mode=700", "none", folder], check=True)
    try:
        yield folder
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def save_until_refused():
    """Returns how many blocks of 8 MiB were saved, once all of them have been read back."""
    saved = []
    with contextlib.suppress(ObjectStoreFullError, OutOfDiskError):
        for number in range(BLOCKS):
            treadle.get(ref := block.remote(number))
            saved.append(ref)
    assert all((treadle.get(ref) == number).all() for number, ref in enumerate(saved))
    return len(saved)


@pytest.mark.parametrize("kind", ["tmpfs", "ramfs"])
def test_a_chosen_folder_in_memory_refuses_what_does_not_fit(kind, tmp_path):
    with (
        mounted(kind, tmp_path / "node") as folder,
        MemoryGroups() as groups,
        Fleet(cpus=2, object_store_memory="100MiB") as fleet,
    ):
        with groups.new(768 * MIB):
            [node] = fleet.start(dir=folder)
        with treadle.init(node.address):
            assert 12 < save_until_refused() < BLOCKS
        assert not groups.kills_by_kernel()


def test_a_node_whose_state_folder_is_in_memory_spills_to_a_disk_and_leaves_nothing_there(home):
    with mounted("tmpfs", home), MemoryGroups() as groups:
        with groups.new(768 * MIB):
            command.run("up", "--cpus=2")
        try:
            with treadle.init("auto"):
                assert save_until_refused() == BLOCKS
            assert not groups.kills_by_kernel()
            node = json.loads(next(home.glob("*.json")).read_text())["pid"]
            opened = map(Path.resolve, Path(f"/proc/{node}/fd").iterdir())
            [folder] = [path for path in opened if path.match("/var/tmp/*/node-*")]
            for pid in (groups.latest() / "cgroup.procs").read_text().split():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), 9)
            eventually(lambda: not (groups.latest() / "cgroup.procs").read_text())
        finally:
            command.run("down")
    assert not folder.exists()


def test_a_spill_that_fails_only_as_it_is_closed_loses_nothing(tmp_path, monkeypatch):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", tmp_path / "late.so", "-"], input=LATE_ERROR, text=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "late.so"))
    with Fleet(cpus=2, object_store_memory="100MiB") as fleet, treadle.init(fleet.start()[0].address):
        assert 0 < save_until_refused() < BLOCKS


def test_spills_in_a_pod_stop_before_it_would_be_evicted(monkeypatch):
    need(disk=True)
    monkeypatch.setenv("KUBERNETES_SERVICE_HOST", "127.0.0.1")
    with Fleet(cpus=2, object_store_memory="100MiB") as fleet:
        disk = fleet.add_disk(512 * MIB)
        with treadle.init(fleet.start(dir=disk.path / "node")[0].address):
            refs = []
            with pytest.raises((ObjectStoreFullError, OutOfDiskError)):
                refs.extend(treadle.put(np.full(MIB, number)) for number in range(BLOCKS))
            space = os.statvfs(disk.path)
            assert 0.15 < space.f_bavail / space.f_blocks < 0.5
