"""What happens at a loopback address proves a node's death only if that address is the node's own socket."""

import contextlib
import dataclasses
import json
import os
import resource
import select
import socket
import subprocess
import threading

import pytest

import treadle
from drills.waiters import pinned
from faultkit import Fleet
from faultkit.fleet import Member, await_membership
from support import MIB, eventually
from support.command import COMMAND, run
from support.needs import need
from treadle.exceptions import ObjectLostError, RaySystemError

pytestmark = pytest.mark.treadle_only("these use Treadle's own nodes and ports")


class Maker:
    def make(self, number):
        return number.to_bytes(4, "big") * 100_000


def states_at(address):
    return [node["state"] for node in json.loads(run("status", "--json", "--brief", "--address", address))["nodes"]]


def start_on_loopback(fleet, beside, **options):
    """A node that joins through a loopback address listens on loopback."""
    options |= {
        "join": f"127.0.0.1:{beside.port}",
        "key_file": fleet.key_file,
        "cpus": 1,
        "object_store_memory": "128MiB",
    }
    with beside.host.entered():
        fleet.members.append(Member(None, options))
    return fleet.members[-1]


def start_on_every_address(fleet):
    host = fleet.network.add_host()
    options = {"advertise": host.ip, "key_file": fleet.key_file, "cpus": 1, "object_store_memory": "128MiB"}
    fleet.members.append(Member(dataclasses.replace(host, ip="0.0.0.0"), options))
    return fleet.members[-1]


def test_nodes_on_loopback_survive_another_machines_attempt_to_join():
    need(networked=True)
    with Fleet(networked=True, object_store_memory="128MiB") as fleet:
        first = start_on_every_address(fleet)
        hidden = [start_on_loopback(fleet, first, resources="hidden=1") for _ in range(2)]
        with treadle.init(first.address):
            makers = [treadle.remote(Maker).options(resources={"hidden": 1}).remote() for _ in hidden]
            refs = [makers[number % 2].make.remote(number) for number in range(20)]
            treadle.wait(refs, num_returns=len(refs))

            with pytest.raises(RaySystemError, match=r"node at 127.0.0.1:\d+ listens only on loopback.*--listen"):
                fleet.start()
            eventually(lambda: states_at(first.address) == ["alive"] * 3)
            assert treadle.get(refs) == [Maker().make(number) for number in range(20)]
            assert treadle.get([maker.make.remote(0) for maker in makers]) == [Maker().make(0)] * 2


def test_a_node_on_loopback_cannot_join_a_cluster_of_several_machines():
    need(networked=True)
    with Fleet(networked=True, object_store_memory="128MiB") as fleet:
        first = start_on_every_address(fleet)
        fleet.start()
        await_membership(fleet.members)
        with pytest.raises(RaySystemError, match="listens only on loopback"):
            start_on_loopback(fleet, first)
        assert states_at(first.address) == ["alive"] * 2


def answer_as_a_web_server(listener):
    with contextlib.suppress(OSError):
        while True:
            with listener.accept()[0] as caller:
                caller.recv(4096)
                caller.sendall(b"HTTP/1.1 400 Bad Request\r\n\r\n")


def test_a_stranger_at_another_address_of_localhost_proves_no_death(tmp_path):
    need(networked=True)
    (tmp_path / "hosts").write_text("::1 localhost\n127.0.0.1 localhost\n")
    with_both_addresses = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        f'mount --bind {tmp_path}/hosts /etc/hosts && exec "$@"',
        "sh",
    ]
    options = ["--nodes=2", "--cpus=1", "--object-store-memory=64MiB", "--advertise=localhost", "--port=7400"]
    with Fleet(networked=True), contextlib.ExitStack() as stack:
        stack.callback(run, "down")
        subprocess.run([*with_both_addresses, COMMAND, "up", *options], check=True, capture_output=True)
        for port in (7400, 7401):
            listener = stack.enter_context(socket.create_server(("::1", port), family=socket.AF_INET6))
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=answer_as_a_web_server, args=[listener], daemon=True).start()
        with treadle.init("auto"):  # A large result is the first use of the nodes' links for bulk data.
            refs = [treadle.remote(os.urandom).remote(8 * MIB) for _ in range(4)]
            assert [len(value) for value in treadle.get(refs, timeout=60)] == [8 * MIB] * 4
        assert "dead" not in states_at("localhost:7400") + states_at("localhost:7401")


def test_a_flood_from_loopback_addresses_evicts_no_handshake_of_the_nodes_own_user(cluster):
    """The node's low limit on descriptors leaves room for 64 handshakes, and each starting worker has one."""
    node = cluster.add_node(num_cpus=1)
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (256, 256))
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(socket.socket(socket.AF_UNIX)) for _ in range(4)]
        for worker in workers:
            worker.connect(str(node.folder / "node.sock"))
        peers = [stack.enter_context(socket.create_connection(("127.0.0.1", node.port))) for _ in range(4)]
        flood = [
            stack.enter_context(
                socket.create_connection(("127.0.0.1", node.port), source_address=(f"127.1.0.{nth}", 0))
            )
            for nth in range(1, 129)
        ]

        def closed(links):
            poll = select.poll()
            for link in links:
                poll.register(link, select.POLLRDHUP)
            return len(poll.poll(0))

        eventually(lambda: closed(flood) >= 64)
        # A handshake that is merely slow ends by itself in time, and the flood's newest is younger than all of ours.
        assert closed([*workers, *peers]) == 0 or closed(flood[-1:])


_REJECTING_FIREWALL = """
add table ip firewall
add chain ip firewall input { type filter hook input priority 0; }
add rule ip firewall input iifname eth0 meta l4proto tcp reject with tcp reset
add rule ip firewall input iifname eth0 reject
"""


def test_a_node_that_refuses_connections_is_taken_for_dead_only_once_it_has_been_restarted():
    """From another machine, a killed node looks just like a living one behind a firewall."""
    need(networked=True)

    def outcome(ref):
        try:
            return treadle.get(ref, timeout=30)
        except ObjectLostError as error:
            return "final" if error.is_final else "not final"

    with Fleet(networked=True) as fleet, contextlib.ExitStack() as stack:
        home, killed, hidden = fleet.start(3)
        # A driver that found the nodes' Unix sockets would get round the firewall.
        with pytest.MonkeyPatch.context() as patch:
            for name in ("TREADLE_HOME", "TREADLE_KEY_FILE"):
                patch.setenv(name, fleet.remote_environment()[name])
            stack.enter_context(treadle.init(home.address))
            make = treadle.remote(lambda: bytes(300_000))
            lost, kept = refs = [pinned(make, node, copies=1, max_retries=0).remote() for node in (killed, hidden)]
            assert not treadle.wait(refs, num_returns=2, timeout=30, fetch_local=False)[1]
            hidden.host.run("nft -f -", _REJECTING_FIREWALL)
            fleet.kill(killed)
            assert [outcome(ref) for ref in refs] == ["not final"] * 2
        hidden.host.run("nft delete table ip firewall")
        fleet.restart(killed)
        eventually(lambda: outcome(kept) == bytes(300_000) and outcome(lost) == "final")
