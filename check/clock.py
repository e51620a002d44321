"""Gives a host a time of day and an uptime of its own, while the history still records the true time."""

import ctypes
import functools
import struct
import subprocess
import time
from pathlib import Path

# Looking the function up in the C library by name bypasses the preloaded wrong_clock.so.
_clock_gettime = ctypes.PyDLL("libc.so.6").clock_gettime


def now() -> float:
    moment = (ctypes.c_long * 2)()
    _clock_gettime(time.CLOCK_REALTIME, moment)
    return float(moment[0] + moment[1] / 1e9)


class Clock:
    """The clocks of the processes that are started with this object's `environment`, and through its `launcher`.

    Where that is possible, the host seems to have been up for `uptime_s`. Otherwise it has this machine's uptime.
    """

    def __init__(self, file: Path, uptime_s: int | None = None) -> None:
        self.launcher = _with_uptime(uptime_s) if uptime_s is not None and _can_set_uptime() else []
        self._file = file
        file.write_bytes(bytes(8))
        library = file.with_name("wrong_clock.so")
        if not library.exists():
            source = Path(__file__).with_name("wrong_clock.c")
            subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", library, source, "-ldl"], check=True)
        self.environment = {"LD_PRELOAD": str(library), "CHECK_CLOCK": str(file)}

    def set_wrong_by(self, seconds: int) -> None:
        with self._file.open("r+b") as file:
            file.write(struct.pack("q", seconds))


def _with_uptime(seconds: int) -> list[str]:
    monotonic, boottime = (seconds - int(time.clock_gettime(it)) for it in (time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME))
    return ["unshare", "--time", f"--monotonic={monotonic}", f"--boottime={boottime}"]


@functools.cache
def _can_set_uptime() -> bool:
    """It needs root, and a kernel that moves a process into its new time namespace when it executes a program."""
    seconds = 1 << 30
    try:
        uptime = subprocess.run([*_with_uptime(seconds), "cat", "/proc/uptime"], capture_output=True, check=True).stdout
    except (OSError, subprocess.CalledProcessError):
        return False
    return float(uptime.split()[0]) >= seconds
