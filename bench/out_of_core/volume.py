"""The disks that a rig's nodes spill to: a folder on the machine's own disk, or a volume as slow as a cloud's."""

import contextlib
import os
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

CLOUD_OPERATIONS_A_SECOND = 3000
CLOUD_BYTES_A_SECOND = 125_000_000
SECTOR = 512
PROBE_BLOCK = 8 << 20
# Version 1 of control groups charges the kernel's write-back to the root group, so only a rule there limits it. A rule
# names one device, and so touches nothing but the volume.
THROTTLES = Path("/sys/fs/cgroup/blkio")


def device_of(folder: Path) -> str:
    device = folder.stat().st_dev
    return f"{os.major(device)}:{os.minor(device)}"


def device_counts(folder: Path) -> Counter[str]:
    """What the device under this folder has done so far, for anybody."""
    figures = list(map(int, Path("/sys/dev/block", device_of(folder), "stat").read_text().split()))
    return Counter(reads=figures[0], read=figures[2] * SECTOR, writes=figures[4], written=figures[6] * SECTOR)


def throttle(device: str, operations: int, rate: int) -> None:
    for way in ("read", "write"):
        (THROTTLES / f"blkio.throttle.{way}_iops_device").write_text(f"{device} {operations}")
        (THROTTLES / f"blkio.throttle.{way}_bps_device").write_text(f"{device} {rate}")


@contextlib.contextmanager
def cloud_volume(folder: Path, size: int) -> Iterator[None]:
    """Mounts a new file system on `folder`. The kernel limits its reads and its writes separately."""
    with contextlib.ExitStack() as undo:
        image = undo.enter_context(tempfile.NamedTemporaryFile(dir=folder.parent))
        image.truncate(size)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-E", "lazy_itable_init=0", image.name], check=True)
        # Without direct I/O the image would be cached too, outside the rig's limit on memory.
        attach = ["losetup", "--find", "--show", "--direct-io=on", image.name]
        loop = subprocess.check_output(attach, text=True).strip()
        undo.callback(subprocess.run, ["losetup", "--detach", loop], check=True)
        subprocess.run(["mount", loop, folder], check=True)
        undo.callback(subprocess.run, ["umount", "--lazy", folder], check=True)
        throttle(device_of(folder), CLOUD_OPERATIONS_A_SECOND, CLOUD_BYTES_A_SECOND)
        undo.callback(throttle, device_of(folder), 0, 0)
        yield


def seconds_to_store_twice_and_read_once(folder: Path, size: int) -> float:
    """The disk's own time for a shuffle of this size, in large blocks and past the kernel's cache."""
    with tempfile.NamedTemporaryFile(dir=folder) as file:
        copy = ["dd", f"bs={PROBE_BLOCK}", f"count={size // PROBE_BLOCK}", "status=none"]
        started = time.perf_counter()
        for _ in range(2):
            subprocess.run([*copy, "if=/dev/zero", f"of={file.name}", "oflag=direct", "conv=fsync"], check=True)
        subprocess.run([*copy, f"if={file.name}", "of=/dev/null", "iflag=direct"], check=True)
        return time.perf_counter() - started
