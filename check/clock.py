"""Sets a host's time of day wrong, while the history still records the true time."""

import ctypes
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
    """The clock of the processes that are started with this object's `environment`."""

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
