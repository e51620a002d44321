"""A cluster on this machine whose memory is limited with the kernel's cache included, and what a job costs it.

Each node is a machine, with a network namespace of its own. The driver is outside the limit. It needs root.
As a script, it runs any command as the driver, and prints the cost as a line of JSON:

    python bench/out_of_core/rig.py --nodes 4 --gib-each 3.5 python bench/shuffle.py --size 10000 --reduces 200
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil
from volume import cloud_volume, device_counts

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parents[1] / "tests"))
from faultkit import Fleet  # noqa: E402
from support.control_groups import MemoryGroups  # noqa: E402

GIB = 1 << 30
VOLUME_BYTES = 64 * GIB
SAMPLE_EVERY_S = 0.5


@dataclass(frozen=True)
class Shape:
    nodes: int = 4
    memory: int = 4 * GIB  # For all the nodes together, or for each if `is_each`.
    is_each: bool = False
    store: int | None = None  # Each node's. By default a node sizes it from the limit, which suits only `is_each`.
    is_cloud_disk: bool = False  # One volume for all the nodes.


@dataclass
class Rig:
    runtime: Any
    disk: Path
    fleet: Fleet | None

    def counts(self) -> Counter[str]:
        counts = Counter({f"disk_{name}": count for name, count in device_counts(self.disk).items()})
        for node in self.fleet.answering() if self.fleet else []:
            process, metrics = psutil.Process(node.pid), node.metrics()
            io = process.io_counters()
            counts.update(node_cpu_s=sum(process.cpu_times()[:2]), read_calls=io.read_count, nodes_read=io.read_bytes)
            names = ("pushed_bytes", "fetched_bytes", "workers_started", "workers_killed_for_memory")
            counts.update({name: metrics[f"{name}_total"] for name in names})
        return counts

    def levels(self) -> Counter[str]:
        levels = Counter[str]()
        for folder, _, names in os.walk(self.disk):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    levels.update(files=1, disk_bytes=os.lstat(f"{folder}/{name}").st_blocks * 512)
        levels["workers"] = int(self.fleet.total("workers")) if self.fleet else 0
        return levels

    @contextlib.contextmanager
    def measuring(self) -> Iterator[dict[str, float]]:
        """Yields a dict, which at the block's end has the seconds, each count's growth and each level's peak."""
        figures, peaks, done = dict[str, float](), Counter[str](), threading.Event()

        def watch() -> None:
            while not done.wait(SAMPLE_EVERY_S):
                peaks.update(self.levels() - peaks)

        watcher = threading.Thread(target=watch)
        before, started = self.counts(), time.perf_counter()
        watcher.start()
        try:
            yield figures
            figures["seconds"] = time.perf_counter() - started
        finally:
            done.set()
            watcher.join()
        figures |= {name: count - before[name] for name, count in self.counts().items()}
        figures |= {f"peak_{name}": level for name, level in peaks.items()}


@contextlib.contextmanager
def start(runtime: str, shape: Shape, under: Path) -> Iterator[Rig]:
    """Starts the cluster with its disk in a new folder in `under`, and makes this process its driver."""
    with contextlib.ExitStack() as undo:
        home = undo.enter_context(tempfile.TemporaryDirectory(prefix="rig-"))
        os.environ.update(TREADLE_HOME=home, RAY_TMPDIR=home, PYTHONPATH=str(HERE))
        disk = Path(undo.enter_context(tempfile.TemporaryDirectory(prefix="rig-", dir=under)))
        if shape.is_cloud_disk:
            undo.enter_context(cloud_volume(disk, VOLUME_BYTES))
        groups = undo.enter_context(MemoryGroups())
        yield undo.enter_context({"treadle": on_treadle, "ray": on_ray}[runtime](shape, groups, disk))


@contextlib.contextmanager
def on_treadle(shape: Shape, groups: MemoryGroups, disk: Path) -> Iterator[Rig]:
    import treadle

    with Fleet(networked=True, object_store_memory=shape.store) as fleet:
        for count in [1] * shape.nodes if shape.is_each else [shape.nodes]:
            with groups.new(shape.memory):
                for _ in range(count):
                    fleet.start(dir=disk / str(len(fleet.members)))
        with treadle.init(address=fleet.members[0].address):
            yield Rig(treadle, disk, fleet)


@contextlib.contextmanager
def on_ray(shape: Shape, groups: MemoryGroups, disk: Path) -> Iterator[Rig]:
    """One node with all the CPUs and all the stores' memory, which is Ray at its best on one machine."""
    os.environ.update(RAY_AUTH_MODE="token", RAY_AUTH_TOKEN=os.urandom(32).hex(), RAY_USAGE_STATS_ENABLED="0")
    os.environ.update(RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0")  # Ray then does not look for an outside address.
    import ray

    command = [Path(sys.executable).with_name("ray"), "start", "--head", "--block", "--include-dashboard=false"]
    command += ["--node-ip-address=127.0.0.1", f"--num-cpus={shape.nodes}", f"--object-spilling-directory={disk}"]
    command += [f"--object-store-memory={shape.nodes * shape.store}"] if shape.store else []
    with groups.new(shape.memory):
        head = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    with head:
        try:
            with ray.init("127.0.0.1:6379", log_to_driver=False, logging_level="ERROR"):
                yield Rig(ray, disk, None)
        finally:
            head.terminate()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--gib-each", type=float, default=3.5)
    parser.add_argument("--cloud-disk", action="store_true")
    parser.add_argument("--dir", type=Path, default=Path(tempfile.gettempdir()), help="where the nodes spill")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    shape = Shape(args.nodes, int(args.gib_each * GIB), is_each=True, is_cloud_disk=args.cloud_disk)
    with start("treadle", shape, args.dir) as rig, rig.measuring() as figures:
        status = subprocess.run(args.command, check=False).returncode
    print(json.dumps({name: round(figure, 2) for name, figure in figures.items()}))
    return status


if __name__ == "__main__":
    sys.exit(main())
