"""A peer that lacks the key, speaks another version or sends nonsense loses its connection, and harms nothing else."""

import contextlib
import hmac
import random
import resource
import socket
import struct

import psutil
import pytest

import treadle
from support import MIB, eventually
from support.command import refusal
from support.processes import driver
from support.tasks import echo, on

pytestmark = pytest.mark.treadle_only("speaks Treadle's protocol")

MAGIC = b"treadle\n"
GREETING = struct.Struct("<8sI32s")
NEW_DRIVER = b"\x01\x00"
NOISE = random.Random(0).randbytes(MIB)


@pytest.fixture(autouse=True)
def node(shared_cluster):
    """The node under attack. A job that was attached to it beforehand must be unaffected."""
    with treadle.init(address=shared_cluster.address):
        ref = treadle.put(NOISE)
        yield shared_cluster.head_node
        assert treadle.get([on(name, echo).remote(ref) for name in "abc"]) == [NOISE] * 3
    assert shared_cluster.remaining_processes_alive()


def over_tcp(node):
    return socket.create_connection(("127.0.0.1", node.port), timeout=25)


def over_unix_socket(node):
    link = socket.socket(socket.AF_UNIX)
    link.settimeout(25)
    link.connect(str(next(path for path in node.folder.iterdir() if path.is_socket())))
    return link


def send_until_closed(link, data):
    """Returns all that the node said before it closed the link."""
    heard = b""
    with contextlib.suppress(ConnectionError):
        link.sendall(data)
        while part := link.recv(4096):
            heard += part
    return heard


def version_of(node):
    with over_unix_socket(node) as link:
        return GREETING.unpack(send_until_closed(link, GREETING.pack(MAGIC, 0, b"")))[1]


def greeting(version, key):
    return GREETING.pack(MAGIC, version, hmac.digest(key, bytes(33), "sha256"))


def key_of(node):
    return node.key_file.read_bytes().strip()


@contextlib.contextmanager
def admitted(node):
    with over_unix_socket(node) as link:
        link.sendall(greeting(version_of(node), key_of(node)) + struct.pack("<I", len(NEW_DRIVER)) + NEW_DRIVER)
        with link.makefile("rb", buffering=0) as answers:
            assert any(GREETING.unpack(answers.read(GREETING.size))[2])
            assert answers.read(4)
        yield link


def test_a_driver_with_the_wrong_key_is_told_so(node, tmp_path):
    (tmp_path / "key").write_text("not the key of this cluster")
    program = f"""
        try:
            treadle.init(address={node.address!r}, key_file={str(tmp_path / "key")!r})
        except treadle.exceptions.AuthenticationError as error:
            say(error)
    """
    with driver(program) as other:
        assert "key" in other.hear()


def test_a_driver_that_cannot_see_the_node_needs_the_key_and_then_works_over_tcp(node, tmp_path):
    program = f"""
        import os
        os.environ["TREADLE_HOME"] = {str(tmp_path / "another machine")!r}
        try:
            treadle.init(address={node.address!r})
        except treadle.exceptions.AuthenticationError as error:
            say(error)
        treadle.init(address={node.address!r}, key_file={str(node.key_file)!r})
        say(len(treadle.get(treadle.remote(lambda value: value * 2).remote(treadle.put(bytes(2_000_000))))))
    """
    with driver(program) as other:
        assert "key" in other.hear()
        assert other.hear() == "4000000"


def test_a_peer_with_the_wrong_key_or_version_learns_only_our_version(node):
    version = version_of(node)
    for wrong in (greeting(version, b"another key"), greeting(version + 1, key_of(node))):
        with over_unix_socket(node) as link:
            assert send_until_closed(link, wrong) == GREETING.pack(MAGIC, version, b"")


def test_tcp_is_never_spoken_in_the_clear(node):
    with over_tcp(node) as link:
        assert MAGIC not in send_until_closed(link, greeting(version_of(node), key_of(node)))


@pytest.mark.parametrize("connect", [over_tcp, over_unix_socket])
@pytest.mark.parametrize("garbage", [NOISE, b"\xff" * MIB, b"GET / HTTP/1.1\r\n\r\n"], ids=["noise", "ones", "http"])
def test_garbage_closes_the_link(node, connect, garbage):
    with connect(node) as link:
        send_until_closed(link, garbage)


@pytest.mark.parametrize(
    "frame",
    [
        pytest.param(struct.pack("<II", 64, 0) + b"\xff" * 64, id="malformed"),
        pytest.param(struct.pack("<II", 2**32 - 1, 0), id="oversized head"),
        pytest.param(struct.pack("<II", 1, 2**32 - 1), id="too many attachments"),
        pytest.param(struct.pack("<IIB", 1, 1, 0) + b"\0" + b"\xff" * 15, id="oversized attachment"),
    ],
)
def test_a_bad_frame_from_a_holder_of_the_key_closes_the_link(node, frame):
    with admitted(node) as link:
        send_until_closed(link, frame)


def test_a_truncated_frame_closes_the_link(node):
    with admitted(node) as link:
        link.sendall(struct.pack("<II", 1000, 0) + b"short")
        link.shutdown(socket.SHUT_WR)
        send_until_closed(link, b"")


def test_silent_connections_keep_nobody_out(node):
    with contextlib.ExitStack() as stack:
        for _ in range(100):
            stack.enter_context(over_tcp(node))
        with admitted(node):
            assert treadle.get(on("b", echo).remote(1)) == 1


def test_silent_connections_leave_the_node_most_of_its_descriptors(node):
    before = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (512, before[1]))
    with contextlib.ExitStack() as stack:
        stack.callback(resource.prlimit, node.pid, resource.RLIMIT_NOFILE, before)
        oldest, *_, newest = [stack.enter_context(over_tcp(node)) for _ in range(300)]
        # The oldest is closed to make room. The newest stays open, which shows that no timeout has done the closing.
        assert oldest.recv(1) == b""
        newest.settimeout(1)
        with pytest.raises(TimeoutError):
            newest.recv(1)


def test_refused_callers_cannot_fill_the_log(node):
    wrong = greeting(version_of(node), b"another key")
    for _ in range(500):
        with over_unix_socket(node) as link:
            send_until_closed(link, wrong)
    assert eventually(lambda: (node.folder / "node.log").read_text().count("refused a caller")) < 50


def test_garbage_on_the_heartbeat_port_is_ignored(node):
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for length in range(1400):
            sender.sendto(NOISE[length : 2 * length], ("127.0.0.1", node.port))


def test_a_local_cluster_keeps_its_key_private_and_listens_on_loopback(node):
    assert node.key_file.stat().st_mode & 0o777 == 0o600
    assert {link.laddr.ip for link in psutil.Process(node.pid).net_connections()} == {"127.0.0.1"}


def test_a_chosen_folder_is_closed_to_others_and_a_shared_one_is_refused(shared_cluster, tmp_path):
    tmp_path.chmod(0o1777)
    assert "anyone can write" in refusal("node", "--dir", tmp_path)
    assert tmp_path.stat().st_mode & 0o7777 == 0o1777
    tmp_path.chmod(0o755)
    shared_cluster.remove_node(shared_cluster.add_node(folder=tmp_path))
    assert tmp_path.stat().st_mode & 0o7777 == 0o700
