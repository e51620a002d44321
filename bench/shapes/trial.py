"""Holds the seed, the timers and the limits of one run of one shape."""

import contextlib
import random
import time
from collections.abc import Iterator
from types import ModuleType

import psutil


def occupy_a_slot() -> None:
    import numpy  # noqa: F401

    time.sleep(0.3)


class Trial:
    def __init__(self, ray: ModuleType, seed: int, whole_machine: bool) -> None:
        self.ray, self.seed, self.whole_machine = ray, seed, whole_machine
        self.rng = random.Random(seed)
        self.slots = int(ray.cluster_resources()["CPU"])
        self.figures: dict[str, float] = {}
        self.missed: list[str] = []

    def warm_up(self) -> None:
        """Gives every slot a worker, so that no shape pays for being the first."""
        task = self.ray.remote(occupy_a_slot)
        self.ray.get([task.remote() for _ in range(self.slots)])

    @contextlib.contextmanager
    def timed(self, prefix: str = "") -> Iterator[None]:
        cpu, driver_cpu, started = self._cpu_s(), time.process_time(), time.perf_counter()
        yield
        self.note(f"{prefix}wall_s", time.perf_counter() - started)
        self.note(f"{prefix}driver_cpu_s", time.process_time() - driver_cpu)
        self.note(f"{prefix}cpu_s", sum(used - cpu.get(pid, 0) for pid, used in self._cpu_s().items()))

    def note(self, name: str, value: float) -> None:
        self.figures[name] = round(value, 3)

    def limit(self, name: str, value: float, most: float) -> None:
        self.note(name, value)
        if value > most:
            self.missed.append(f"{name} is over {most}")

    def _cpu_s(self) -> dict[int, float]:
        """Returns the CPU time of this process and each descendant. A process that ends while timed is not counted."""
        if self.whole_machine:
            times = psutil.cpu_times()
            return {0: times.user + times.nice + times.system + times.irq + times.softirq}
        used = {}
        for process in psutil.Process(), *psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                used[process.pid] = sum(process.cpu_times()[:2])
        return used
