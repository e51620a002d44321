"""Measures the resources that a process or a folder holds. The figures come from the kernel, not from Treadle."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

import psutil


def of_process(process: psutil.Process) -> dict[str, float]:
    folder = Path(f"/proc/{process.pid}")
    status = dict(line.split(":", 1) for line in (folder / "status").read_text().splitlines())
    anonymous, swapped, shared = (int(status[key].split()[0]) << 10 for key in ("RssAnon", "VmSwap", "RssShmem"))
    return {
        "private bytes": anonymous + swapped,
        "shared bytes, mapped": shared,
        "shared bytes, held": _held(folder),
        "descriptors": process.num_fds(),
        "mappings": len((folder / "maps").read_text().splitlines()),
        "threads": process.num_threads(),
    }


def of_workers(workers: Sequence[psutil.Process]) -> dict[str, float]:
    """Returns the highest value of each gauge, since a leak in one old worker would be hidden in a sum."""
    worst: dict[str, float] = {}
    for worker in workers:
        with contextlib.suppress(psutil.NoSuchProcess, OSError, KeyError):  # It has ended.
            worst |= {gauge: max(value, worst.get(gauge, 0)) for gauge, value in of_process(worker).items()}
    return worst | {"processes": len(workers)}


def of_folder(folder: Path) -> dict[str, float]:
    """Measures a folder. Logs are counted separately, because they may grow until they are rotated."""
    found = {"files": 0.0, "disk bytes": 0.0, "log bytes": 0.0}
    for parent, folders, files in os.walk(folder):
        for name in folders + files:
            with contextlib.suppress(FileNotFoundError):
                found["log bytes" if ".log" in name else "disk bytes"] += Path(parent, name).lstat().st_blocks * 512
                found["files"] += 1
    return found


def _held(process_folder: Path) -> int:
    """Returns the size of the unlinked files, such as shared memory, that a process keeps open or mapped.

    One descriptor or mapping keeps a whole file alive. Only root can see the mappings.
    """
    sizes = {}
    for link in [*process_folder.glob("fd/*"), *process_folder.glob("map_files/*")]:
        with contextlib.suppress(OSError):
            if not (file := link.stat()).st_nlink:
                sizes[file.st_dev, file.st_ino] = file.st_blocks * 512
    return sum(sizes.values())
