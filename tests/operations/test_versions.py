"""Two versions of Treadle refuse each other, and name both versions. check/versions uses a real older build."""

import re
import socket
import struct
import threading
import tomllib
from pathlib import Path

import pytest

import treadle
from support import eventually
from support.command import run
from treadle.exceptions import AuthenticationError

pytestmark = pytest.mark.treadle_only("speaks Treadle's protocol")

GREETING = struct.Struct("<8sI32s")
OTHER_VERSIONS = {9: "Treadle 0.1.0 (protocol 9)", 98_07_06_054: "Treadle 98.7.6 (protocol 54)"}


def names_both(text, other):
    ours = rf"Treadle {re.escape(treadle.__version__)} \(protocol \d+\)"
    return re.search(rf"the other side is {re.escape(OTHER_VERSIONS[other])}, but this side is {ours}", text)


def socket_of(node):
    return next(path for path in node.folder.iterdir() if path.is_socket())


def test_the_package_and_the_command_have_the_version_of_the_crates():
    manifest = tomllib.loads((Path(__file__).parents[2] / "Cargo.toml").read_text())
    assert treadle.__version__ == manifest["workspace"]["package"]["version"] == run("--version").split()[-1]


@pytest.mark.parametrize("other", OTHER_VERSIONS)
def test_a_driver_names_both_versions(cluster, other):
    path = socket_of(cluster.add_node())
    path.unlink()
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(path))
        listener.listen()

        def answer():
            with listener.accept()[0] as link:
                link.recv(GREETING.size)
                link.sendall(GREETING.pack(b"treadle\n", other, b""))

        threading.Thread(target=answer, daemon=True).start()
        with pytest.raises(AuthenticationError) as refusal:
            treadle.init()
    assert names_both(str(refusal.value), other)


def test_a_nodes_log_names_both_versions(cluster):
    node = cluster.add_node()
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(str(socket_of(node)))
        link.sendall(GREETING.pack(b"treadle\n", 9, b""))
        eventually(lambda: names_both(run("logs", "--address", node.address), 9))
