"""Runs a soak: starts the drivers, kills a worker or a node now and then, and samples the long-lived processes."""

import itertools
import sys
import time
from random import Random
from typing import Any

import psutil

from check import recorder
from check.cluster import Cluster, Machine, signal_all
from check.history import History
from check.soak import gauges
from check.soak.drivers import TIMEOUT_S

# Only the last node is ever killed, because a node has to run for a long time to show a leak.
NODES = 4
_SAMPLE_S, _FAULT_S = 2, 20


class SoakRunner:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster, self._rng = cluster, Random(seed)
        *self._old, self._victim = cluster.nodes
        for machine in cluster.nodes:
            cluster.start_node(machine)
        self._driver = self._launch(self._old[0], "stay")
        self._actor = self._await_actor()

    def run(self, seconds: float) -> None:
        """Runs fresh drivers one after another, and takes samples between them. The long-lived driver never stops."""
        faults = itertools.cycle([self._kill_worker, self._kill_worker, self._replace_node])
        began = sampled = harmed = time.monotonic()
        for turn in itertools.count():
            if time.monotonic() - began > seconds or not self._all_live():
                break
            visitor = self._launch(self._old[turn // 3 % len(self._old)], "visit", str(turn))
            if time.monotonic() - harmed > _FAULT_S:
                time.sleep(self._rng.uniform(0.2, 0.6))
                next(faults)()
                harmed = time.monotonic()
            self._await(visitor, "A fresh driver")
            if time.monotonic() - sampled > _SAMPLE_S and self._all_live():
                self._sample()
                sampled = time.monotonic()
        signal_all([self._driver], "terminate")
        self._await(self._driver, "The long-lived driver")

    def _sample(self) -> None:
        self._note("sample", subject="long-lived driver", gauges=gauges.of_process(self._driver))
        self._note("sample", subject="long-lived actor", gauges=gauges.of_process(self._actor))
        for machine in self._old:
            assert machine.node
            found = gauges.of_process(machine.node) | gauges.of_folder(machine.folder)
            self._note("sample", subject=machine.name, gauges=found, cpu=sum(machine.node.cpu_times()[:2]))
            self._note("sample", subject=f"{machine.name}'s workers", gauges=gauges.of_workers(machine.workers()))
        self._note("sample", subject="the replaced node", gauges=gauges.of_folder(self._victim.folder))

    def _kill_worker(self) -> None:
        workers = [each for machine in self._cluster.nodes for each in machine.workers() if each != self._actor]
        if workers:
            signal_all([self._rng.choice(workers)], "kill")
            self._note("killed", what="workers")

    def _replace_node(self) -> None:
        self._cluster.kill_node(self._victim)
        self._note("killed", what="nodes")
        self._cluster.start_node(self._victim)

    def _all_live(self) -> bool:
        old = [self._driver, *(machine.node for machine in self._old if machine.node)]
        ended = [each.pid for each in old if each.poll() is not None]
        ended += [] if self._actor.is_running() else [self._actor.pid]
        if ended:
            self._note("surprise", message=f"Processes {ended} were to live through the soak, and have ended")
        return not ended

    def _await_actor(self) -> psutil.Process:
        deadline = time.monotonic() + TIMEOUT_S
        while not (residents := History.load(self._cluster.history).events["resident"]):
            if time.monotonic() > deadline:
                raise TimeoutError(f"The long-lived driver did not start: see the logs in {self._cluster.history}")
            time.sleep(0.2)
        return psutil.Process(residents[0]["actor"])

    def _await(self, driver: psutil.Popen, who: str) -> None:
        if status := driver.wait(2 * TIMEOUT_S):
            self._note("surprise", message=f"{who} ended with status {status}: see the logs")

    def _launch(self, machine: Machine, command: str, *arguments: str) -> psutil.Popen:
        return self._cluster.launch(machine, [sys.executable, "-m", "check.soak", command, machine.address, *arguments])

    def _note(self, event: str, **fields: Any) -> None:
        recorder.append(self._cluster.history, "runner", event, **fields)
