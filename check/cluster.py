"""Starts and stops the nodes and drivers of one cluster on this machine.

Each simulated host has its own folder and clock and, where that is possible, its own network namespace and disk.
"""

import contextlib
import itertools
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import psutil

from check import recorder
from check.clock import Clock
from check.driver import EXIT_S
from check.patience import PATIENCE_S
from check.submitted_jobs import RETRIES, take_turn
from faultkit.disk import Disk
from faultkit.forwarder import Forwarder
from faultkit.network import Host, Network
from faultkit.processes import workers_of

_TREADLE = str(Path(sys.executable).with_name("treadle"))
_START_S = 60
# A drain has 30 s for the node's tasks and actors, and as long again to move a few copies.
_DRAIN_S = 60
_DISK_BYTES = 2 << 30
# Probing between every two hosts would take about 20 cores for 72 of them.
_MOST_PROBED = 16
# The job history must hold more records than one message carries, and fewer than its limit of 2,000.
_EARLY_JOBS = 1000
_JOBS_S = 120
# No two hosts agree on the time since they booted, and the first has only just done so.
_UPTIMES_S = (0, 400 * 86400, 1800, 2 * 86400, 30, 50 * 86400, 7200)
# The workers of one node may use this much memory, which is several times what the workloads need.
_WORKER_MEMORY = "3GiB"
# The forwarded driver's host lets nothing out but its connections to the forwarder.
_FIREWALL = """
table ip firewall {{
    chain output {{ type filter hook output priority 0; ip daddr != {{ {gateway}, 127.0.0.1 }} drop; }}
}}
"""


@dataclass
class Machine:
    name: str
    folder: Path
    network_host: Host | None
    port: int
    clock: Clock
    disk: Disk | None = None
    node: psutil.Popen | None = None
    driver: psutil.Popen | None = None
    zone: str | None = None
    # The further nodes on the same host. They start, freeze and end together with the first.
    others: list["Machine"] = field(default_factory=list)

    @property
    def ip(self) -> str:
        return self.network_host.ip if self.network_host else "127.0.0.1"

    @property
    def address(self) -> str:
        return f"{self.ip}:{self.port}"

    @property
    def node_folder(self) -> Path:
        return (self.disk.path if self.disk else self.folder) / f"node-{self.port}"

    @property
    def backup(self) -> Path:
        return self.folder.with_suffix(".backup")

    def back_up(self) -> None:
        shutil.rmtree(self.backup, ignore_errors=True)
        # The copy skips what it cannot read, such as a socket or a file that a running node has just deleted.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(self.node_folder, self.backup)

    def restore(self) -> None:
        shutil.rmtree(self.node_folder)
        shutil.copytree(self.backup, self.node_folder)

    def daemons(self) -> list[psutil.Popen]:
        return [each.node for each in (self, *self.others) if each.node]

    def node_processes(self) -> list[psutil.Process]:
        return [process for node in self.daemons() for process in (node, *node.children(recursive=True))]

    def workers(self) -> list[psutil.Process]:
        return [worker for node in self.daemons() for worker in workers_of(node.pid)]


class Cluster(contextlib.ExitStack):
    """The hosts, nodes and drivers of one run.

    Drivers run beside the first two nodes and on a host with no node. A driver that floods runs beside the last node.
    If there is a network, the third machine has several nodes, and one more driver can reach only a TCP forwarder to
    the fourth. Of only two machines, the first is also the third, and the second the fourth and the last.
    """

    def __init__(
        self,
        history: Path,
        nodes: int,
        *,
        networked: bool,
        disks: bool = False,
        large_machine: int = 3,
        basic: bool = True,
        zones: int = 0,
    ) -> None:
        super().__init__()
        self.history, self.is_basic = history, basic
        self._turns = itertools.count()
        self._uptimes_s = itertools.cycle(_UPTIMES_S)
        self._folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="check-", dir="/tmp")))
        self.network = self.enter_context(contextlib.closing(Network())) if networked else None
        self.nodes = [self._machine(f"n{index}") for index in range(nodes)]
        for index, machine in enumerate(self.nodes if zones else []):
            machine.zone = f"zone-{index % zones}"
        for machine in self.nodes if disks else []:
            machine.disk = Disk(self._folder / f"{machine.name}-disk", _DISK_BYTES)
            self.callback(machine.disk.close)
        self.machines = [*self.nodes, self._machine("outside")]
        self.clients = [*self.nodes[:2], *self.machines[max(2, nodes - 1) :]]
        self._patient = self.nodes[-2] if nodes >= 5 and not basic else None
        self.clients += [self._patient] if self._patient else []
        self.large, self._forwarded_to = self.nodes[2 % nodes], self.nodes[3 % nodes]
        self.forwarder: Forwarder | None = None
        if self.network:
            self.large.others = [replace(self.large, port=self.large.port + at) for at in range(1, large_machine)]
            self.forwarded = self._machine("forwarded")
            self.clients.append(self.forwarded)
            gateway = self.network.add_host()
            self.forwarder = self.enter_context(Forwarder(self._forwarded_to.address, gateway))
            assert self.forwarded.network_host
            self.forwarded.network_host.run("nft -f -", _FIREWALL.format(gateway=gateway.ip))
        self.is_large = nodes > _MOST_PROBED
        self._started: list[psutil.Popen] = []
        self.callback(self._kill_all)
        subprocess.run([_TREADLE, "key", self._folder / "key"], check=True, capture_output=True)

    def start(self) -> None:
        for machine in self.machines if self.network and not self.is_large else []:
            self.start_probe(machine, [other for other in self.machines if other is not machine])
        for machine in self.nodes:
            self.start_node(machine)
        self.check_job_history(self.nodes[0], _EARLY_JOBS)
        for machine in self.clients:
            self.start_driver(machine)

    def every_node(self) -> list[Machine]:
        return [each for machine in self.nodes for each in (machine, *machine.others)]

    def start_probe(self, machine: Machine, peers: Sequence[Machine]) -> psutil.Popen:
        addresses = [f"{peer.name}={peer.ip}" for peer in peers]
        return self.launch(machine, [sys.executable, "-m", "check", "probe", *addresses])

    def start_node(self, machine: Machine, *, empty: bool = False) -> None:
        if empty:
            shutil.rmtree(machine.node_folder)
        running = [other for other in self.nodes if other.node]
        seeds = [f"--join={other.address}" for other in sorted(running, key=lambda other: other.name == machine.name)]
        options = [f"--listen={machine.ip}", f"--port={machine.port}", f"--dir={machine.node_folder}", *seeds[:1]]
        options += [f"--zone={machine.zone}"] if machine.zone else []
        sizes = ["--cpus=2", "--gpus=0", "--object-store-memory=64MiB", f"--resources=host:{machine.name}=1"]
        sizes += [] if self.is_basic else [f"--memory={_WORKER_MEMORY}"]
        machine.node = self.launch(machine, [_TREADLE, "node", *options, *sizes, f"--labels=host={machine.name}"])
        deadline = time.time() + _START_S
        while self.launch(machine, [_TREADLE, "status", "--brief", f"--address={machine.address}"], quiet=True).wait():
            if time.time() > deadline or machine.node.poll() is not None:
                raise RuntimeError(f"The node on {machine.name} did not start: see its log in {self.history}")
            time.sleep(0.1)
        for other in machine.others:
            self.start_node(other, empty=empty)

    def lists_all_as_alive(self, machine: Machine) -> bool:
        """Whether `treadle status`, asked through this machine, shows every node as alive and none as catching up."""
        return self._lists_as_alive(machine, self.every_node())

    def lists_itself_as_alive(self, machine: Machine) -> bool:
        return self._lists_as_alive(machine, [machine, *machine.others])

    def check_job_history(self, machine: Machine, new_jobs: int) -> None:
        """Runs short jobs and submits a longer one, and then records the job history as this machine lists it."""
        if self.is_basic:
            return
        if new_jobs:
            jobs = self.launch(machine, [sys.executable, "-m", "check", "jobs", machine.address, str(new_jobs)])
            signal_all(psutil.wait_procs([jobs], timeout=_JOBS_S)[1], "kill")
            for name in take_turn(self.history, next(self._turns)):
                self._submit(machine, name)
        if listing := self._ask(machine, "jobs", "--all"):
            outcomes = {job["name"]: job["outcome"] for job in listing["jobs"]}
            repeats = {job["name"]: job["tasks"]["repeated"] for job in listing["jobs"] if job["tasks"]["repeated"]}
            recorder.append(self.history, "nemesis", "listed", outcomes=outcomes, repeats=repeats)
        else:
            message = f"`treadle jobs` failed on {machine.name} at {time.time():.2f}"
            recorder.append(self.history, "nemesis", "surprise", message=message)

    def _submit(self, machine: Machine, name: str) -> None:
        options = [
            f"--address={machine.address}",
            f"--name={name}",
            f"--id={name}",
            f"--retries={RETRIES}",
            "--no-wait",
        ]
        # Just after a fault, a node may rightly say that it cannot tell whether the job is running.
        status = self.launch(machine, [_TREADLE, "submit", *options, "python", "-m", "check", "live", name]).wait()
        if status not in (0, os.EX_TEMPFAIL):
            message = f"`treadle submit` failed on {machine.name} at {time.time():.2f}"
            recorder.append(self.history, "nemesis", "surprise", message=message)

    def run_hog(self, machine: Machine) -> None:
        """Runs a job whose task uses up the memory that this machine's workers may have."""
        hog = self.launch(machine, [sys.executable, "-m", "check", "hog", machine.address])
        signal_all(psutil.wait_procs([hog], timeout=_JOBS_S)[1], "kill")
        if hog.wait():
            message = f"The job that used up the memory of {machine.name} hung or failed at {time.time():.2f}"
            recorder.append(self.history, "nemesis", "surprise", message=message)

    def _lists_as_alive(self, machine: Machine, nodes: Iterable[Machine]) -> bool:
        """A node that was just killed may still be listed at its successor's address, so the pid must match too.

        Such a row is a violation if it is the asked node's own predecessor, or if it makes every address look alive,
        since an operator would then restart the next machine.
        """
        rows = self._ask(machine, "status").get("nodes", [])
        alive = {(row["address"], row["pid"]) for row in rows if row["alive"] and row["state"] == "alive"}
        running = {each.address: each.node and each.node.pid for each in nodes}
        are_alive = alive >= running.items()
        seem_alive = {address for address, _ in alive} >= running.keys()
        lists_predecessor = any(address == machine.address and pid != running[address] for address, pid in alive)
        if lists_predecessor or seem_alive != are_alive:
            message = f"{machine.name} listed a dead node as alive, in place of its successor, at {time.time():.2f}"
            recorder.append(self.history, "nemesis", "surprise", message=message)
        return are_alive

    def _ask(self, machine: Machine, *arguments: str) -> dict[str, Any]:
        """Returns what a command printed on this machine, or nothing if it failed."""
        command = [*machine.clock.launcher, _TREADLE, *arguments, "--json", f"--address={machine.address}"]
        with _on_its_host(machine):
            done = subprocess.run(command, env=self._environment(machine), capture_output=True, text=True)
        return dict(json.loads(done.stdout)) if done.returncode == 0 else {}

    def kill_node(self, machine: Machine) -> None:
        """Kills the machine's daemons but not their workers, which have to notice by themselves."""
        for node in machine.daemons():
            self._note_if_ended(machine, node)
        signal_all(machine.daemons(), "kill")
        for each in (machine, *machine.others):
            if each.node:
                each.node.wait()
            each.node = None

    def power_off(self, machine: Machine) -> None:
        """Kills the machine's nodes, workers and driver without sending a packet. It is silent until `power_on`."""
        assert self.network
        assert machine.network_host
        self.network.unplug(machine.network_host)
        processes = [each for each in machine.node_processes() if each not in machine.daemons()]
        self.kill_node(machine)
        signal_all([*processes, *filter(None, [machine.driver])], "kill")
        machine.network_host.reset_connections()

    def power_on(self, machine: Machine, *, empty: bool = False) -> None:
        assert self.network
        assert machine.network_host
        machine.network_host.reset_connections()
        self.network.plug_in(machine.network_host)
        self.start_node(machine, empty=empty)
        if machine.driver:
            self.start_driver(machine)

    def drain_node(self, machine: Machine, timeout_s: int | None = None, deadline_s: int | None = None) -> bool:
        """Drains the machine's nodes by SIGTERM or, if a timeout is given, by `treadle drain`.

        Returns whether a drain with a deadline said that it had left something behind.
        """
        commands = []
        if timeout_s is None:
            signal_all(machine.daemons(), "terminate")
        for each in (machine, *machine.others) if timeout_s else ():
            options = [f"--address={each.address}", f"--timeout={timeout_s}"]
            options += [f"--deadline={deadline_s}"] if deadline_s else []
            commands.append(self.launch(machine, [_TREADLE, "drain", each.address, *options]))
        if staying := psutil.wait_procs(machine.daemons(), timeout=_DRAIN_S)[1]:
            workers = []
            for node in staying:
                with contextlib.suppress(psutil.NoSuchProcess):
                    workers += [worker.pid for worker in workers_of(node.pid)]
            message = f"The drain of {machine.name} did not end. Its workers: {workers}"
            recorder.append(self.history, "nemesis", "surprise", message=message)
            signal_all(machine.daemons(), "kill")
            psutil.wait_procs(machine.daemons())
        for each in (machine, *machine.others):
            each.node = None
        return deadline_s is not None and any(command.wait() for command in commands)

    def forget(self, machine: Machine, through: Machine) -> None:
        addresses = [each.address for each in (machine, *machine.others)]
        if self.launch(through, [_TREADLE, "forget", *addresses, f"--address={through.address}"]).wait():
            recorder.append(self.history, "nemesis", "surprise", message=f"{machine.name} could not be forgotten")

    def start_driver(self, machine: Machine) -> None:
        options = [f"--patience={PATIENCE_S}"] if machine is self._patient else []
        machine.driver = self.launch_driver(machine, ["--flood"] if machine is self.nodes[-1] else options)

    def launch_driver(self, machine: Machine, options: Sequence[str]) -> psutil.Popen:
        address = (machine if machine.node else self.large).address
        if self.forwarder and machine is self.forwarded:
            address, options = self.forwarder.address, [*options, f"--via={self._forwarded_to.name}"]
        options = [*options, "--basic"] if self.is_basic else options
        name = f"{machine.name}-{len(self._started)}"
        return self.launch(machine, [sys.executable, "-m", "check", "drive", address, name, *options])

    def stop_drivers(self) -> None:
        for machine in self.clients:
            self._note_if_ended(machine, machine.driver)
        drivers = [machine.driver for machine in self.clients if machine.driver and machine.driver.poll() is None]
        for driver in drivers:
            driver.terminate()
        psutil.wait_procs(drivers, timeout=EXIT_S)
        for machine in self.every_node():
            self._note_if_ended(machine, machine.node)

    def _note_if_ended(self, machine: Machine, process: psutil.Popen | None) -> None:
        if process and (status := process.poll()) is not None:
            message = f"Process {process.pid} on {machine.name} had ended by itself, with status {status}"
            recorder.append(self.history, "nemesis", "surprise", message=message)

    def partition(self, near: Iterable[Machine], far: Iterable[Machine], direction: str) -> None:
        """Partitions two sides. `direction` says which of the near side's packets are lost: in, out or both."""
        assert self.network
        inside, outside = ([each.network_host for each in side if each.network_host] for side in (near, far))
        self.network.cut(
            *((outside, inside) if direction == "in" else (inside, outside)), both_ways=direction == "both"
        )

    def _machine(self, name: str) -> Machine:
        clock = Clock(self._folder / f"{name}.clock", None if self.is_basic else next(self._uptimes_s))
        if self.network:
            return Machine(name, self._folder / name, self.network.add_host(), 7400, clock)
        with socket.create_server(("127.0.0.1", 0)) as probe:
            return Machine(name, self._folder / name, None, probe.getsockname()[1], clock)

    def _environment(self, machine: Machine) -> dict[str, str]:
        return os.environ | {
            "TREADLE_HOME": str(machine.folder),
            "TREADLE_KEY_FILE": str(self._folder / "key"),
            recorder.FOLDER_VARIABLE: str(self.history),
            recorder.HOST_VARIABLE: machine.name,
            # Without this, importing NumPy starts a spinning thread on every core.
            "OPENBLAS_NUM_THREADS": "1",
            **machine.clock.environment,
        }

    def launch(self, machine: Machine, command: list[str], *, quiet: bool = False) -> psutil.Popen:
        command, environment = [*machine.clock.launcher, *command], self._environment(machine)
        with _on_its_host(machine), open(os.devnull if quiet else self.history / f"{machine.name}.log", "a") as log:
            # The process gets its own session, because otherwise a frozen process gets SIGHUP when the shell exits.
            process = psutil.Popen(
                command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        if not quiet:
            self._started.append(process)
        return process

    def _kill_all(self) -> None:
        for disk in (machine.disk for machine in self.nodes if machine.disk):
            disk.resume()  # A process that waits for a stalled disk cannot die.
        for process in self._started:
            if process.poll() is None:
                signal_all([*process.children(recursive=True), process], "kill")
                process.wait()


def _on_its_host(machine: Machine) -> contextlib.AbstractContextManager[None]:
    return machine.network_host.entered() if machine.network_host else contextlib.nullcontext()


def signal_all(processes: Iterable[psutil.Process], method: str) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            getattr(process, method)()
