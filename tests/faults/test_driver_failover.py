"""A driver on a machine of its own keeps its job and its objects when its node or its link fails."""

import contextlib
import signal
import time

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.needs import need
from support.processes import driver, freeze, paused

if ON_RAY:
    pytest.skip("treadle_only: Ray's driver does not outlive its node", allow_module_level=True)

from faultkit import Fleet, Forwarder
from faultkit.fleet import Member
from treadle import _daemon

MOVES_WITHIN_S = 6

# The results cannot be computed again, and are too large for the driver's own memory.
HOLDER = """
    import os, time

    @treadle.remote(max_retries=0, scheduling_strategy="SPREAD")
    def make(number):
        return number.to_bytes(2) * 50_000

    @treadle.remote
    class Counter:
        count = 0

        def add(self):
            self.count += 1
            return self.count

    treadle.init(address={address!r})
    refs = [make.remote(number) for number in range(600)]
    treadle.wait(refs, num_returns=len(refs))
    counter = Counter.remote()
    treadle.get(counter.add.remote())
    here = treadle.get_runtime_context().get_node_id
    say(here())
    while True:
        match input():
            case "where":
                say(here())
            case "count":
                say(treadle.get(counter.add.remote(), timeout=30))
            case "read":
                values = treadle.get([*refs, make.remote(600)], timeout=60)
                say(values == [number.to_bytes(2) * 50_000 for number in range(601)])
"""


@contextlib.contextmanager
def holding_objects(fleet, address):
    """Starts a driver, and yields a function that sends it a command and returns its reply."""
    with driver(HOLDER.format(address=address), fleet.remote_environment()) as program:

        def ask(command):
            print(command, file=program.process.stdin, flush=True)
            return program.hear()

        program.hear()
        yield ask


@pytest.mark.parametrize("fault", ["powered off", "cut off from the other machines"])
def test_a_driver_moves_to_another_machine_when_its_own_is(fault):
    need(networked=True)
    with Fleet(networked=True) as fleet:
        own, *others = (fleet.start_machine(5) for _ in range(3))
        elsewhere = [node for machine in others for node in machine]
        with holding_objects(fleet, own[0].address) as ask:
            if fault == "powered off":
                fleet.power_off(own[0].host)
            else:
                fleet.network.cut([own[0].host], [machine[0].host for machine in others])
            deadline = time.monotonic() + MOVES_WITHIN_S
            while ask("where") not in {node.node_id for node in elsewhere}:
                assert time.monotonic() < deadline, "the driver has not moved"
                time.sleep(0.05)
            assert ask("read") == "True"


def test_a_driver_reconnects_through_a_forwarder_that_is_its_only_way_in():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        nodes = fleet.start(3)
        fleet.network.cut([fleet.outside], [node.host for node in nodes])
        forwarder = Forwarder(nodes[0].address, host=fleet.network.add_host())
        with forwarder, holding_objects(fleet, forwarder.address) as ask:
            assert forwarder.drop_connections() == 1
            time.sleep(12)  # This outlasts the 10 s after which a node used to end a job whose link had closed.
            assert (ask("read"), ask("count")) == ("True", "2")
            # A load balancer may lead to another node the next time.
            forwarder.target = nodes[1].address
            forwarder.drop_connections()
            assert (ask("read"), ask("count"), ask("where")) == ("True", "3", nodes[1].node_id)


def test_a_driver_whose_link_is_reset_and_that_cannot_call_for_a_while_loses_nothing():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        nodes = fleet.start(3)
        with holding_objects(fleet, nodes[0].address) as ask:
            # The reset reaches the node, but no answer to a new call reaches the driver.
            fleet.network.cut([node.host for node in nodes], [fleet.outside], both_ways=False)
            fleet.outside.reset_connections(nodes[0].host)
            time.sleep(12)
            fleet.heal()
            assert (ask("read"), ask("count")) == ("True", "2")


def test_a_silent_drivers_actor_gives_up_its_cpu_and_keeps_its_state():
    program = """
        @treadle.remote(num_cpus=1)
        class Counter:
            count = 0

            def add(self):
                self.count += 1
                return self.count

        treadle.init(address={address!r})
        counter = Counter.remote()
        say(treadle.get(counter.add.remote()))
        input()
        say(treadle.get(counter.add.remote(), timeout=30))
    """
    with Fleet() as fleet:
        address = fleet.start()[0].address
        with driver(program.format(address=address)) as sleeper:
            assert sleeper.hear() == "1"
            treadle.init(address=address)
            try:
                assert treadle.available_resources().get("CPU", 0) == 0
                freeze(sleeper.process.pid)
                eventually(lambda: treadle.available_resources().get("CPU") == 1, within_s=30)
                sleeper.process.send_signal(signal.SIGCONT)
                eventually(lambda: treadle.available_resources().get("CPU", 0) == 0)
                sleeper.resume()
                assert sleeper.hear() == "2"
            finally:
                treadle.shutdown()


def test_a_silent_drivers_objects_are_the_first_to_spill():
    program = """
        treadle.init(address={address!r})
        refs = [treadle.put(b"silent" * 700_000) for _ in range(4)]
        say("saved")
        input()
    """
    with Fleet(object_store_memory="48MiB") as fleet:
        [node] = fleet.start()
        treadle.init(address=node.address)
        try:
            refs = [treadle.put(b"active" * 700_000) for _ in range(4)]
            with driver(program.format(address=node.address)) as sleeper:
                sleeper.hear()
                freeze(sleeper.process.pid)
                eventually(lambda: "(silent)" in _daemon.run("jobs", f"--address={node.address}"), within_s=30)
                refs += [treadle.put(b"active" * 700_000) for _ in range(3)]
                eventually(lambda: node.metrics()["store_spilled_bytes"] > 7 * MIB)
                spilled = [file.read_bytes() for file in (node.folder / "spill").iterdir()]
                assert all(b"silent" in data[:64] for data in spilled)
        finally:
            treadle.shutdown()


def test_a_local_driver_finds_the_nodes_that_replaced_all_of_its_own_while_it_was_paused():
    program = """
        import contextlib, time

        treadle.init(address={address!r})
        ref = treadle.put(b"saved" * 200_000)
        treadle.wait([ref])
        say("saved")
        input()
        for _ in range(2):
            with contextlib.suppress(treadle.exceptions.ObjectLostError):
                say(treadle.get(ref, timeout=30) == b"saved" * 200_000)
                break
            time.sleep(5)
    """
    with Fleet() as fleet:
        fleet.start(2)
        with driver(program.format(address=fleet.members[0].address)) as sleeper:
            sleeper.hear()
            with paused(sleeper.process):
                # The driver may yet read news of the first new nodes from its old link, so those are replaced too.
                for _ in range(2):
                    old = fleet.answering()
                    fleet.start(2)
                    for node in old:
                        node.drain()
            sleeper.resume()
            assert sleeper.hear() == "True"


def test_a_driver_does_not_move_to_another_cluster_on_its_machine_that_has_the_same_key(monkeypatch):
    def node_of_a_task():
        with contextlib.suppress(treadle.exceptions.ObjectLostError):
            return treadle.get(treadle.remote(lambda: treadle.get_runtime_context().get_node_id()).remote(), timeout=40)

    need(networked=True)
    with Fleet(networked=True) as fleet:
        monkeypatch.setenv("TREADLE_HOME", str(fleet.folder / "far"))
        far = fleet.start(2)
        monkeypatch.setenv("TREADLE_HOME", str(fleet.folder / "near"))
        own = fleet.start_on(fleet.outside)
        with treadle.init(address=own.address):
            fleet.members.append(
                Member(fleet.outside, {"cpus": 1, "object_store_memory": "64MiB", "key_file": fleet.key_file})
            )
            fleet.cut_off(*far)
            fleet.kill(own)
            time.sleep(4)
            fleet.heal()
            own = fleet.restart(own, seeds=far[0].address)
            assert eventually(node_of_a_task) in [node.node_id for node in [own, *far]]
