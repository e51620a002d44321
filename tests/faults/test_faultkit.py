"""Each fault in faultkit really happens, and really ends. A fault that did nothing would let every fault test pass."""

import contextlib
import errno
import os
import socket
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.needs import need

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Disk, Fleet, Forwarder, Network, out_of_descriptors

PORT = 7000


class Pair:
    """Two hosts, with a TCP connection and a pair of UDP sockets between them."""

    def __init__(self, stack):
        self.network = stack.enter_context(contextlib.closing(Network()))
        self.near, self.far = self.network.add_host(), self.network.add_host()
        with self.far.entered():
            self.listener = stack.enter_context(socket.create_server((self.far.ip, PORT)))
            self.inbox = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            self.inbox.bind((self.far.ip, PORT))
        with self.near.entered():
            self.client = stack.enter_context(socket.create_connection((self.far.ip, PORT), 10))
            self.outbox = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.server = stack.enter_context(self.listener.accept()[0])

    def datagrams_that_arrive(self, count, size=100):
        for _ in range(count):
            self.outbox.sendto(bytes(size), (self.far.ip, PORT))
        self.inbox.settimeout(0.5)
        arrived = 0
        with contextlib.suppress(TimeoutError):
            while arrived < count and self.inbox.recv(size):
                arrived += 1
        return arrived

    def carries(self, size):
        self.client.sendall(bytes(size))
        self.server.settimeout(0.5)
        with contextlib.suppress(TimeoutError):
            return bool(self.server.recv(size))
        return False


@pytest.fixture
def pair():
    need(networked=True)
    with contextlib.ExitStack() as stack:
        yield Pair(stack)


def test_large_packets_are_lost_and_small_ones_pass(pair):
    pair.network.drop_large_packets(pair.far)
    assert (pair.datagrams_that_arrive(5, 1400), pair.datagrams_that_arrive(5, 1600)) == (5, 0)
    assert pair.carries(1000)
    assert not pair.carries(4000)
    pair.network.heal()
    assert pair.datagrams_that_arrive(5, 1600) == 5


def test_a_share_of_packets_is_lost(pair):
    pair.network.drop_at_random(pair.far, 50)
    assert 15 < pair.datagrams_that_arrive(100) < 85
    pair.network.heal()
    assert pair.datagrams_that_arrive(100) == 100


def test_tcp_is_lost_while_udp_passes(pair):
    pair.network.drop_tcp(pair.far)
    assert pair.datagrams_that_arrive(5) == 5
    assert not pair.carries(10)


def test_a_reset_reaches_both_ends(pair):
    assert pair.near.reset_connections() == 1
    for end in (pair.client, pair.server):
        with pytest.raises(ConnectionError):
            end.recv(1)


def test_a_forwarder_drops_its_connections_and_takes_new_ones(pair):
    def connect():
        with pair.near.entered():
            return socket.create_connection((pair.near.ip, int(forwarder.address.rpartition(":")[2])), 10)

    with Forwarder(f"{pair.far.ip}:{PORT}", pair.near) as forwarder:
        for _ in range(2):
            with connect() as client, pair.listener.accept()[0] as server:
                client.sendall(b"x")
                assert server.recv(1) == b"x"
                with forwarder.refusing(), connect() as refused:
                    assert client.recv(1) == server.recv(1) == refused.recv(1) == b""


def test_a_machine_that_is_powered_off_tells_nobody():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        first, second = fleet.start_machine(2)
        with socket.create_connection((first.host.ip, first.port), 1) as link:
            fleet.power_off(first.host)
            with pytest.raises(TimeoutError):
                link.recv(1)
        assert not first.is_running()
        assert not second.is_running()
        fleet.network.plug_in(first.host)
        assert fleet.restart(first).membership()


def test_one_busy_worker_is_frozen_and_its_node_is_not():
    @treadle.remote
    def spin():
        while True:
            pass

    with Fleet() as fleet, treadle.init(address=fleet.start()[0].address):
        _running = spin.remote()
        worker = psutil.Process(fleet.members[0].freeze_worker())
        eventually(lambda: worker.status() == psutil.STATUS_STOPPED)
        assert fleet.members[0].membership()


def test_a_process_runs_out_of_descriptors_for_a_while():
    script = "import os\nwhile input():\n try: print(os.close(os.dup(0)))\n except OSError as error: print(error.errno)"
    with subprocess.Popen([sys.executable, "-uc", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:

        def tries():
            os.write(child.stdin.fileno(), b"try\n")
            return child.stdout.readline().decode().strip()

        assert tries() == "None"
        with out_of_descriptors(child.pid):
            assert tries() == str(errno.EMFILE)
        assert tries() == "None"
        child.kill()


def test_reads_fail_for_a_while_and_the_file_stays_intact(tmp_path):
    need(disk=True)
    with contextlib.closing(Disk(tmp_path / "disk", 8 * MIB)) as disk:
        (disk.path / "file").write_text("intact")
        disk.fail_reads()
        with pytest.raises(PermissionError):
            (disk.path / "file").read_text()
        disk.resume()
        assert (disk.path / "file").read_text() == "intact"


@pytest.mark.parametrize(("ci", "status", "words"), [("", 0, "1 FAULT TESTS DID NOT RUN"), ("true", 1, "1 error")])
def test_a_fault_test_that_cannot_run_says_so_and_fails_in_ci(ci, status, words):
    """With an empty PATH, the programs that make a network cannot be found."""
    command = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", f"{__file__}::test_a_reset_reaches_both_ends"]
    environment = os.environ | {"CI": ci, "PATH": ""}
    done = subprocess.run(command, env=environment, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert done.returncode == status, done.stdout
    assert words in done.stdout
