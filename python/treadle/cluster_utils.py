"""A cluster of real node processes on this machine, for tests: nodes can be added, removed and killed one by one."""

import atexit
import json
import os
import time
from collections.abc import Iterable, Mapping
from typing import Any, Self

import treadle
from treadle import _daemon
from treadle._daemon import Node
from treadle._options.labels import check_node_labels

__all__ = ["Cluster", "Node"]

# Nodes are added one at a time, so a node cannot know how many will share the machine's memory.
_DEFAULT_STORE = "10%"
_POLL_S = 0.02


class Cluster:
    """A local cluster with the interface of Ray's `Cluster`. Its nodes end with the process that made it.

    The first node is called the head only so that Ray programs run. It can be removed like any other node.
    """

    def __init__(
        self,
        initialize_head: bool = False,
        connect: bool = False,
        head_node_args: Mapping[str, Any] | None = None,
        shutdown_at_exit: bool = True,
    ) -> None:
        if connect and not initialize_head:
            raise RuntimeError("There is no node to connect to: pass initialize_head=True, or call connect() later")
        self.connected = False
        self._members: list[Node] = []
        self._removed: list[Node] = []
        if shutdown_at_exit:
            atexit.register(self.shutdown)
        if initialize_head:
            self.add_node(**(head_node_args or {}))
        if connect:
            self.connect()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.shutdown()

    @property
    def head_node(self) -> Node | None:
        """The oldest node that is still running."""
        return next(filter(Node.is_running, self._members), None)

    @property
    def worker_nodes(self) -> set[Node]:
        return set(self._members) - {self.head_node}

    @property
    def address(self) -> str | None:
        """The address of a running node, for `init`."""
        head = self.head_node
        return head.address if head else None

    def connect(self) -> None:
        """Makes this process a driver on the cluster."""
        if self.address is None:
            raise RuntimeError("There is no node to connect to: call add_node() first")
        treadle.init(address=self.address, ignore_reinit_error=True)
        self.connected = True

    def add_node(
        self,
        wait: bool = True,
        *,
        num_cpus: float | None = 1,
        num_gpus: float | None = 0,
        resources: Mapping[str, float] | None = None,
        labels: Mapping[str, str] | None = None,
        object_store_memory: float | None = None,
        memory: float | None = None,
        port: int | None = None,
        folder: str | os.PathLike[str] | None = None,
    ) -> Node:
        """Starts a node. With `wait`, returns once it and the node that it joined through list each other.

        Give the `port` and `folder` of a removed node to restart it at its old address, with its old files.
        """
        if labels is not None:
            check_node_labels(labels)
        options = _daemon.capacity(num_cpus, num_gpus, resources, object_store_memory, memory, labels)
        if object_store_memory is None:
            options["object_store_memory"] = _DEFAULT_STORE
        seed = self.head_node
        if seed:
            options |= {"join": seed.address, "key_file": seed.key_file}
        node = Node("cluster", port=port, dir=folder and os.fspath(folder), **options)
        self._members.append(node)
        if wait and seed:
            _await_membership([seed, node], timeout=30)
        return node

    def remove_node(self, node: Node, allow_graceful: bool = True) -> None:
        """Stops a node. Without `allow_graceful` it is killed, and its folder stays until `shutdown`."""
        if node not in self._members:
            raise ValueError(f"{node} is not in this cluster, or has been removed already")
        self._members.remove(node)
        self._removed.append(node)
        if allow_graceful:
            node.stop()
        else:
            node.kill()

    def wait_for_nodes(self, timeout: float = 30) -> None:
        """Returns once every running node lists all the others as alive, and none that has ended."""
        running = list(filter(Node.is_running, self._members))
        _await_membership(running, timeout, ended=set(self._members + self._removed).difference(running))

    def list_all_nodes(self) -> list[Node]:
        """Returns the nodes that have not been removed, oldest first."""
        return list(self._members)

    def remaining_processes_alive(self) -> bool:
        return all(map(Node.is_running, self._members))

    def shutdown(self) -> None:
        """Stops every node and removes its files."""
        if self.connected:
            self.connected = False
            treadle.shutdown()
        nodes, self._members, self._removed = self._members + self._removed, [], []
        _daemon.stop_all(nodes)


def _await_membership(nodes: list[Node], timeout: float, ended: Iterable[Node] = ()) -> None:
    deadline = time.monotonic() + timeout
    wanted, gone = {node.node_id for node in nodes}, {node.node_id for node in ended}
    for node in nodes:
        while wrong := (wanted - (alive := _alive(node))) | (gone & alive):
            if time.monotonic() > deadline:
                raise TimeoutError(f"After {timeout} s, {node} still has no news of {', '.join(sorted(wrong))}")
            time.sleep(_POLL_S)


def _alive(node: Node) -> set[str]:
    status = json.loads(_daemon.run("status", "--json", "--brief", f"--address={node.address}"))
    return {listed["node_id"] for listed in status["nodes"] if listed["alive"]}
