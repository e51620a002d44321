"""Runs the native `treadle` program that ships inside this package, as a command or as a node that is our child."""

import json
import math
import os
import socket
import subprocess
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Literal, NoReturn

from treadle.exceptions import RaySystemError

PROGRAM = Path(__file__).with_name("bin") / "treadle"
_BAD_USAGE = 2


def main() -> NoReturn:
    """The entry point of the `treadle` command. It execs the native program, so that no interpreter stays in a node."""
    os.execve(PROGRAM, ["treadle", *sys.argv[1:]], os.environ | {"TREADLE_PYTHON": sys.executable})


def run(*arguments: str, given: bytes = b"", variables: Mapping[str, str] = {}) -> str:
    """Runs a `treadle` command and returns what it printed."""
    done = subprocess.run([PROGRAM, *arguments], input=given, capture_output=True, env={**os.environ, **variables})
    if done.returncode != 0:
        raise RaySystemError(done.stderr.decode(errors="replace").removeprefix("error: ").strip())
    return done.stdout.decode()


def capacity(
    num_cpus: float | None = None,
    num_gpus: float | None = None,
    resources: Mapping[str, float] | None = None,
    object_store_memory: float | None = None,
    memory: float | None = None,
    labels: Mapping[str, str] | None = None,
) -> dict[str, object]:
    """Checks a node's resources, and returns them and its labels as options of `treadle node`. `None` is a default."""
    if not isinstance(resources, Mapping | None):
        raise TypeError(f"resources must be a dict of names and amounts, not {resources!r}")
    amounts = {"num_cpus": num_cpus, "num_gpus": num_gpus, "object_store_memory": object_store_memory, "memory": memory}
    amounts |= {f"resources[{name!r}]": amount for name, amount in (resources or {}).items()}
    for name, amount in amounts.items():
        if not isinstance(amount, int | float | None) or isinstance(amount, bool):
            raise TypeError(f"{name} must be a number, not {amount!r}")
        if amount is not None and not 0 <= amount < math.inf:
            raise ValueError(f"{name} must be zero or more, not {amount!r}")
    if resources and not {"CPU", "GPU"}.isdisjoint(resources):
        raise ValueError("Give CPUs and GPUs as num_cpus and num_gpus, not in resources")
    return {
        "cpus": num_cpus,
        "gpus": num_gpus,
        "resources": json.dumps(dict(resources)) if resources else None,
        "labels": json.dumps(dict(labels)) if labels else None,
        "object_store_memory": None if object_store_memory is None else int(object_store_memory),
        "memory": None if memory is None else int(memory),
    }


class Node:
    """A node that ends with this process, however this process ends.

    The node's standard input is the launcher socket. The node reports on that socket that it has started, and leaves
    the cluster when the socket closes.
    """

    def __init__(
        self, launcher: Literal["cluster", "driver"], variables: Mapping[str, str] = {}, /, **options: object
    ) -> None:
        values = {name.replace("_", "-"): it if isinstance(it, list) else [it] for name, it in options.items()}
        flags = [f"--{name}={value}" for name in values for value in values[name] if value is not None]
        self._creator = os.getpid()
        self._launcher_socket, far_end = socket.socketpair()
        with far_end:
            # The node gets its own session, so that Ctrl-C interrupts the program and not the cluster under it.
            self._process = subprocess.Popen(
                [PROGRAM, "node", f"--launcher={launcher}", f"--python={sys.executable}", *flags],
                stdin=far_end.fileno(),
                env={**os.environ, **variables},
                start_new_session=True,
            )
        entry = self._await_start()
        self.pid = self._process.pid
        self.node_id = entry["node_id"]
        self.address = entry["address"]
        self.port = int(self.address.rpartition(":")[2])
        self.folder = Path(entry["folder"])
        self.key_file = Path(entry["key_file"])

    def __repr__(self) -> str:
        return f"Node({self.node_id}, address={self.address!r}, pid={self.pid})"

    def is_running(self) -> bool:
        return self._process.poll() is None

    def kill(self) -> None:
        """Ends the node as a crash would: it tells no other node, and its files stay."""
        self._process.kill()
        self._reap()

    def stop(self) -> None:
        stop_all([self])

    def _await_start(self) -> dict[str, str]:
        try:
            with self._launcher_socket.makefile() as reports:
                report = json.loads(reports.readline() or "{}")
        except BaseException:
            self._reap()
            raise
        if "Ok" in report:
            return dict(report["Ok"])
        self._reap()
        if self._process.returncode == _BAD_USAGE:
            raise ValueError("The node refused its options, and has said why on standard error.")
        raise RaySystemError(report.get("Err", f"The node ended with status {self._process.returncode} as it started."))

    def _reap(self) -> None:
        if self._launcher_socket.fileno() != -1:
            # Closing the socket is not enough while a forked child holds a copy of it.
            self._launcher_socket.shutdown(socket.SHUT_RDWR)
            self._launcher_socket.close()
        self._process.wait()


def stop_all(nodes: Iterable[Node]) -> None:
    """Stops these nodes and removes their files, whether they are running, paused or already dead."""
    # A forked child inherits these objects, but must not stop its parent's nodes.
    if nodes := [node for node in nodes if node._creator == os.getpid()]:
        run("down", *(f"--node={node.node_id}" for node in nodes))
    for node in nodes:
        node._reap()
