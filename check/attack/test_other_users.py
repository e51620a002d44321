"""Checks that another user of a node's machine can read nothing of a job's, and can plant nothing for it to run."""

import contextlib
import os
import secrets
import socket
import stat
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

import treadle
from check.attack.wire import host_of
from faultkit import Fleet, Member
from support import MIB, eventually
from treadle.exceptions import RaySystemError

NOBODY = 65534


@contextlib.contextmanager
def as_nobody() -> Iterator[None]:
    os.setegid(NOBODY)
    os.seteuid(NOBODY)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)


@pytest.fixture(autouse=True)
def careless_umask() -> Iterator[None]:
    before = os.umask(0)
    yield
    os.umask(before)


def places(node: Member, home: Path) -> list[Path]:
    """Returns the node's files, and what /proc shows of its processes, including their shared memory."""
    found = [home, node.folder, *home.rglob("*"), *node.folder.rglob("*"), *Path("/dev/shm").glob("*")]
    for process in [psutil.Process(node.pid), *psutil.Process(node.pid).children(recursive=True)]:
        proc = Path(f"/proc/{process.pid}")
        found += [proc / "cmdline", proc / "environ", *proc.glob("fd/*")]
    return found


def holding(wanted: list[bytes], paths: list[Path]) -> set[str]:
    found = set()
    for path in paths:
        with contextlib.suppress(OSError):
            if stat.S_ISREG(path.stat().st_mode):
                with path.open("rb") as file:
                    start = file.read(4 * MIB)
                if any(secret in start for secret in wanted):
                    found.add(str(path.resolve()))
    return found


def reachable(path: Path) -> bool:
    with socket.socket(socket.AF_UNIX) as link:
        return link.connect_ex(str(path)) == 0


@pytest.mark.parametrize("given", [None, "home", "dir"], ids=["by default", "in an open home", "in an open dir"])
def test_objects_code_logs_and_the_key_are_out_of_reach(fleet: Fleet, scratch: Path, given: str | None) -> None:
    secret = secrets.token_hex()
    (scratch / "project").mkdir()
    (scratch / "project/ours.py").write_text(f"# {secret}")
    if given:
        (scratch / given).mkdir(0o755)
    [node] = fleet.start(object_store_memory="8MiB", dir=scratch / "dir" if given == "dir" else None)
    treadle.init(node.address, runtime_env={"working_dir": str(scratch / "project"), "env_vars": {"OURS": secret}})

    @treadle.remote
    def make() -> str:
        print(secret)
        return secret * (2 * MIB // len(secret))

    refs = [make.remote() for _ in range(10)]
    treadle.wait(refs, num_returns=len(refs))
    wanted = [secret.encode(), fleet.key_file.read_bytes().strip()]
    for kind in ("/spill/", "output.log", "ours.py", "node.key", "memfd:"):  # The control: its own user finds them.
        eventually(lambda: kind in str(holding(wanted, places(node, scratch / "home"))))  # noqa: B023
    paths = places(node, scratch / "home")
    ours = [path for path in paths if path.is_relative_to(scratch)]
    [endpoint] = {path for path in ours if path.is_socket()}
    assert reachable(endpoint)

    with as_nobody():
        assert holding(wanted, paths) == set()
        assert [path for path in ours if os.access(path, os.W_OK, effective_ids=True)] == []
        assert not reachable(endpoint)


@pytest.mark.parametrize("trap", ["folder", "link"])
@pytest.mark.parametrize("name", ["home", "dir"])
def test_a_node_refuses_a_place_that_another_user_made_first(fleet: Fleet, scratch: Path, name: str, trap: str) -> None:
    """The owner of that folder could replace the node's socket, and the code that workers import."""
    (scratch / "private").mkdir(0o700)
    with as_nobody():
        if trap == "folder":
            (scratch / name).mkdir(0o700)
        else:
            (scratch / name).symlink_to(scratch / "private")
    with pytest.raises(RaySystemError, match=name):
        fleet.start(dir=scratch / "dir")

    os.lchown(scratch / name, 0, 0)  # The control.
    fleet.start(dir=scratch / "dir")


@pytest.mark.parametrize("kind", [socket.SOCK_STREAM, socket.SOCK_DGRAM], ids=["tcp", "udp"])
def test_a_nodes_port_cannot_be_shared(fleet: Fleet, kind: int) -> None:
    [node] = fleet.start()

    def take(port: int) -> None:
        with host_of(node).entered(), as_nobody(), socket.socket(type=kind) as thief:
            for option in (socket.SO_REUSEADDR, socket.SO_REUSEPORT):
                thief.setsockopt(socket.SOL_SOCKET, option, 1)
            thief.bind((host_of(node).ip, port))

    take(7400)  # The control: a port that is free.
    with pytest.raises(OSError, match="in use"):
        take(node.port)
