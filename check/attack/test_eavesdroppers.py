"""Checks that somebody who records a job's traffic learns nothing from it, and cannot replay it."""

import contextlib
import secrets
import socket
import time
from collections import defaultdict
from pathlib import Path

import pytest

import treadle
from check.attack.wire import Address, Tap, address_of, host_of
from faultkit import Fleet
from support import MIB


def test_a_recorded_job_shows_nothing_and_replays_as_nothing(
    fleet: Fleet, scratch: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    [node] = fleet.start()
    tap, secret, runs = Tap(host_of(node)), secrets.token_hex(), scratch / "runs"
    fleet.start()

    @treadle.remote
    def leave_a_mark(words: str) -> str:
        with runs.open("a") as marks:
            marks.write("x")
        return words * (2 * MIB // len(words))

    with monkeypatch.context() as patch:
        patch.setenv("TREADLE_HOME", str(scratch / "elsewhere"))
        with treadle.init(node.address, key_file=str(fleet.key_file)):
            treadle.get(leave_a_mark.remote(secret))
    with socket.create_connection(address_of(node)) as careless:
        careless.sendall(b"in the clear")

    streams: dict[tuple[Address, Address], bytes] = defaultdict(bytes)
    for packet in tap.heard(socket.IPPROTO_TCP):
        streams[packet.source, packet.target] += packet.payload
    everything = b"".join(streams.values())
    assert len(everything) > 2 * MIB and b"in the clear" in everything  # The control: the tap saw it all.
    for hidden in (secret.encode(), b"leave_a_mark", fleet.key_file.read_bytes().strip()):
        assert hidden not in everything

    for (_, target), said in streams.items():
        if target == address_of(node):
            with socket.create_connection(target) as link, contextlib.suppress(ConnectionError):
                link.sendall(said)
                time.sleep(0.5)
    assert runs.read_text() == "x"
