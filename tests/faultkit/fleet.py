"""A cluster whose nodes can be killed, frozen, cut off and restarted."""

import contextlib
import functools
import itertools
import json
import os
import shutil
import signal
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Literal, Self

import psutil

from faultkit.disk import Disk
from faultkit.network import Host, Network
from faultkit.processes import suspend, workers_of
from support import eventually
from support.metrics import scrape
from support.ports import PORTS_IN_A_RUN, free_ports
from support.processes import await_stop
from treadle import _daemon

_JOIN_S = 60
_BUSY_S = 30
# A node is restarted at its old port. If the kernel had chosen that port, it could meanwhile give it to another test.
_PORTS = itertools.chain.from_iterable(
    range(first, first + PORTS_IN_A_RUN) for first in map(free_ports, itertools.repeat(PORTS_IN_A_RUN))
)


class Member(_daemon.Node):
    """A node of a fleet, with the options needed to restart it. After `kill`, its workers end by themselves."""

    def __init__(self, host: Host | None, options: dict[str, Any]) -> None:
        self.host, self.options = host, options
        self._frozen: list[psutil.Process] = []
        self._frozen_workers: list[psutil.Process] = []
        with host.entered() if host else contextlib.nullcontext():
            super().__init__("cluster", listen=host and host.ip, **options)

    def freeze(self, *, workers: bool = True) -> None:
        """Stops the node with SIGSTOP, as if its machine had paused.

        Its workers stop too, unless `workers` is false.
        """
        pending = [psutil.Process(self.pid)]
        while pending:
            with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
                process = pending.pop()
                suspend(process)
                self._frozen.append(process)
                pending += process.children() if workers else []
        for process in self._frozen:
            await_stop(process.pid)

    def workers(self) -> list[psutil.Process]:
        return workers_of(self.pid)

    def freeze_worker(self, pid: int | None = None) -> int:
        """Stops one worker until `thaw`, and returns its pid. By default it waits for one that is on a CPU."""
        deadline = time.monotonic() + _BUSY_S
        while time.monotonic() < deadline:
            for worker in self.workers():
                with contextlib.suppress(psutil.NoSuchProcess):
                    if worker.pid == pid or (pid is None and worker.status() == psutil.STATUS_RUNNING):
                        suspend(worker)
                        self._frozen_workers.append(worker)
                        await_stop(worker.pid)
                        return worker.pid
            time.sleep(0.001)
        raise TimeoutError(f"After {_BUSY_S} s, {self} still has no such worker to freeze")

    def thaw(self) -> None:
        for frozen in (self._frozen, self._frozen_workers):
            while frozen:
                with contextlib.suppress(psutil.NoSuchProcess):
                    frozen.pop().resume()

    def drain(self) -> None:
        """Drains the node, and returns once it has left the cluster."""
        _daemon.run("drain", self.address, f"--address={self.address}")
        self._reap()

    def is_answering(self) -> bool:
        return self.is_running() and not self._frozen

    def copy_folder(self, to: Path) -> Path:
        """Copies the node's folder as it is now, for `Fleet.restart`."""
        with contextlib.suppress(shutil.Error):  # A socket cannot be copied, and spill files come and go.
            shutil.copytree(self.folder, to)
        return to

    def metrics(self) -> dict[str, float]:
        """Returns the node's metrics by name, without the prefix `treadle_`."""
        with self.host.entered() if self.host else contextlib.nullcontext():
            return {name.removeprefix("treadle_"): value for name, value in scrape(self._metrics_url).items()}

    @functools.cached_property
    def _metrics_url(self) -> str:
        return str(next(node["metrics_url"] for node in self.membership() if node["node_id"] == self.node_id))

    def membership(self) -> list[dict[str, Any]]:
        return list(json.loads(_daemon.run("status", "--json", "--brief", f"--address={self.address}"))["nodes"])


class Fleet:
    """A cluster for fault tests. Use it in a `with`. `options` are passed to `treadle node` for every node.

    In a `networked` fleet, each node has a network namespace of its own, called a host, unless `start_machine` started
    it. The calling thread is on another host, `outside`, until the `with` ends.
    """

    def __init__(self, *, networked: bool = False, **options: Any) -> None:
        self.members: list[Member] = []
        self._networked = networked
        self._disks: list[Disk] = []
        self._options = {"cpus": 1, "gpus": 0, "object_store_memory": "512MiB"} | options

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fleet-", dir="/tmp")))
            self.key_file = self.folder / "key"
            _daemon.run("key", str(self.key_file))
            if self._networked:
                self.network = stack.enter_context(contextlib.closing(Network()))
                self.outside = self.network.add_host()
                stack.enter_context(self.outside.entered())
            stack.callback(self._stop)
            self._cleanup = stack.pop_all()
        return self

    def __exit__(self, failure: type[BaseException] | None, *details: object) -> None:
        if failure and issubclass(failure, Exception):
            self._print_logs()
        self._cleanup.close()

    def _print_logs(self) -> None:
        for disk in self._disks:
            disk.resume()
        for node in self.members:
            with contextlib.suppress(OSError):
                lines = (node.folder / "node.log").read_text(errors="replace").splitlines()
                print(f"The log of {node} ends:", *lines[-30:], sep="\n")

    def start(self, count: int = 1, **options: Any) -> list[Member]:
        """Adds nodes, and returns once each of them lists the others."""
        hosts = [self.network.add_host() if self._networked else None for _ in range(count)]
        started = [self._launch(host, options) for host in hosts]
        await_membership(started)
        return started

    def start_machine(self, count: int, **options: Any) -> list[Member]:
        """Adds one host with this many nodes on it, and returns once they and all other nodes list each other."""
        host = self.network.add_host()
        started = [self._launch(host, options) for _ in range(count)]
        await_membership(self.answering())
        return started

    def start_on(self, host: Host | None, **options: Any) -> Member:
        """Adds a node to a host that exists, and returns once it has joined. `seeds` replaces its `--join`."""
        return self._launch(host, options)

    def power_off(self, host: Host | None) -> None:
        """Kills every node on a host, and lets no packet reveal that. They can be restarted after `network.plug_in`."""
        assert host, "Only a networked fleet has hosts."
        self.network.unplug(host)
        self.kill(*(node for node in self.members if node.host == host and node.is_running()))
        host.reset_connections()

    def restart(self, node: Member, folder: Literal["old", "none"] | Path = "old", **options: Any) -> Member:
        """Kills a node and starts another at its address, with its old folder, with none, or with a copy of one."""
        if node.is_running():
            self.kill(node)
        if folder != "old":
            # Its workers outlive it by a moment, and may still be writing there.
            eventually(lambda: _try_to_remove(node.folder))
        if isinstance(folder, Path):
            shutil.copytree(folder, node.folder)
        return self._launch(node.host, node.options | {"port": node.port, "dir": node.folder} | options)

    def kill(self, *nodes: Member) -> None:
        """Kills these nodes at the same moment."""
        for node in nodes:
            os.kill(node.pid, signal.SIGKILL)
        for node in nodes:
            node.kill()
            node.thaw()

    def cut_off(self, *nodes: Member, way: Literal["both", "in", "out"] = "both", also: Iterable[Host] = ()) -> None:
        """Partitions these nodes, and the hosts in `also`, from the rest.

        `way` says which of their packets are lost.
        """
        near = {node.host for node in nodes if node.host}.union(also)
        far = set(self.network.hosts) - near
        self.network.cut(*((far, near) if way == "in" else (near, far)), both_ways=way == "both")

    def heal(self) -> None:
        self.network.heal()

    def add_disk(self, size: int) -> Disk:
        """Mounts a new disk. To put a node on it, call `start(dir=disk.path / "node")`."""
        self._disks.append(Disk(self.folder / f"disk-{len(self._disks)}", size))
        return self._disks[-1]

    def remote_environment(self) -> dict[str, str]:
        """Returns an environment in which a driver finds no local node, and so connects over TLS."""
        return os.environ | {"TREADLE_HOME": str(self.folder / "elsewhere"), "TREADLE_KEY_FILE": str(self.key_file)}

    def answering(self) -> list[Member]:
        return list(filter(Member.is_answering, self.members))

    def total(self, metric: str, nodes: Iterable[Member] | None = None) -> float:
        with ThreadPoolExecutor() as pool:
            return sum(found[metric] for found in pool.map(Member.metrics, nodes or self.answering()))

    def _launch(self, host: Host | None, options: dict[str, Any]) -> Member:
        seed = options.pop("seeds", None) or next((node.address for node in self.answering()), None)
        port = {} if host else {"port": next(_PORTS)}
        self.members.append(Member(host, port | self._options | options | {"join": seed, "key_file": self.key_file}))
        return self.members[-1]

    def _stop(self) -> None:
        for disk in self._disks:
            disk.resume()
        self.kill(*filter(Member.is_running, self.members))
        for node in self.members:
            node.thaw()
        _daemon.stop_all(self.members)
        for disk in self._disks:
            disk.close()


def await_membership(nodes: list[Member]) -> None:
    """Waits until each node lists the others as they are. A node that is catching up is not waited for."""
    deadline, wanted = time.monotonic() + _JOIN_S, {node.node_id: node for node in nodes}

    def is_current(listed: dict[str, Any]) -> bool:
        if listed["state"] == "catching up" and listed["node_id"] in wanted:
            return bool(wanted[listed["node_id"]].metrics()["catching_up"])
        return bool(listed["alive"])

    for node in nodes:
        while missing := wanted.keys() - {listed["node_id"] for listed in node.membership() if is_current(listed)}:
            if time.monotonic() > deadline:
                raise TimeoutError(f"After {_JOIN_S} s, {node} still has no news of {', '.join(sorted(missing))}")
            time.sleep(0.02)


def _try_to_remove(folder: Path) -> bool:
    shutil.rmtree(folder, ignore_errors=True)
    return not folder.exists()
