"""Gives a host a wrong time of day, and gives the history the true one."""

import ctypes
import struct
import subprocess
import time
from pathlib import Path

# Asked by name, the C library answers for itself, whatever was preloaded.
_clock_gettime = ctypes.PyDLL("libc.so.6").clock_gettime


def now() -> float:
    moment = (ctypes.c_long * 2)()
    _clock_gettime(time.CLOCK_REALTIME, moment)
    return float(moment[0] + moment[1] / 1e9)


class Clock:
    """That of the processes which are started with its `environment`."""

    def __init__(self, file: Path) -> None:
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
