"""Printed lines, `why` and `timeline` stay true while nodes are paused, partitioned or killed."""

import contextlib
import itertools
import os
import re
import signal
import time

import pytest

import treadle
from support import ON_RAY, eventually
from support.command import ask
from support.signals import Log
from support.tasks import Boom, after, echo

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills.waiters import pinned
from faultkit import Fleet
from support.fleets import connected_fleet

# This is long enough for a node to be suspect, and for a driver to leave it.
SILENCE_S = 4


@treadle.remote
def count_aloud(log, stop):
    """Prints at well under the rate limit, and returns the number of lines."""
    for number in itertools.count():
        if stop.exists():
            return number
        print(f"line {number}.", flush=True)
        log.add()
        time.sleep(0.1)


@contextlib.contextmanager
def paused(_fleet, node):
    node.freeze(workers=False)
    yield
    node.thaw()


@contextlib.contextmanager
def partitioned(fleet, node):
    fleet.cut_off(node)
    yield
    fleet.heal()


@contextlib.contextmanager
def killed(fleet, node):
    fleet.kill(node)
    yield


def numbers_in(text):
    return [int(number) for number in re.findall(r"line (\d+)\.", text)]


@pytest.mark.parametrize(
    ("fault", "whose"),
    [(paused, "task"), (partitioned, "task"), (paused, "driver"), (partitioned, "driver"), (killed, "driver")],
)
def test_each_printed_line_is_shown_and_logged_once_and_in_order(fault, whose, tmp_path, capsys):
    with connected_fleet(3, networked=True) as fleet:
        home, node, _ = fleet.members
        printed, stop = Log(tmp_path / "printed"), tmp_path / "stop"
        ref = pinned(count_aloud, node, max_retries=0).remote(printed, stop)
        printed.wait_for(3)
        with fault(fleet, node if whose == "task" else home):
            time.sleep(SILENCE_S)
        printed.wait_for(len(printed.lines()) + 3)
        stop.touch()
        lines = list(range(treadle.get(ref)))
        treadle.shutdown()
        assert numbers_in(capsys.readouterr().out) == lines
        eventually(lambda: numbers_in((node.folder / "output.log").read_text()) == lines)


@pytest.mark.parametrize("fault", [paused, partitioned])
def test_why_names_a_silent_node_without_waiting_for_it(fault, gate):
    with connected_fleet(3, networked=True) as fleet:
        node = fleet.members[1]
        ref = echo.remote(pinned(after, node, max_retries=0).remote(gate, "done"))
        gate.wait_for()
        with fault(fleet, node):
            eventually(lambda: "does not answer" in treadle.why(ref))
            assert node.address in treadle.why(ref)
        eventually(lambda: f"has been running on {node.address}" in treadle.why(ref))
        gate.open()
        assert treadle.get(ref) == "done"


@treadle.remote(retry_exceptions=True)
def fail_once(log):
    if log.add() == 1:
        raise Boom


def test_the_timeline_has_a_slice_for_each_attempt_and_says_which_node_is_missing(tmp_path):
    def names(kind, field):
        return [field(event) for event in treadle.timeline() if kind in (event["ph"], event["name"])]

    with connected_fleet(3, networked=True) as fleet:
        _, silent, other = fleet.members
        treadle.get([pinned(fail_once, node).remote(Log(tmp_path / node.node_id)) for node in (silent, other)])
        with partitioned(fleet, silent):
            titles = names("process_name", lambda event: event["args"]["name"])
            assert any(silent.address in title and "does not answer" in title for title in titles), titles
            assert names("X", lambda event: event["name"]) == ["fail_once"] * 2
        eventually(lambda: names("X", lambda event: event["name"]) == ["fail_once"] * 4)


def test_a_node_that_leaves_without_a_drain_is_counted_as_lost_and_a_drained_one_is_not():
    with Fleet() as fleet:
        kept, drained, interrupted = fleet.start(3)
        drained.drain()
        os.kill(interrupted.pid, signal.SIGINT)
        eventually(lambda: [listed["alive"] for listed in kept.membership()].count(True) == 1)
        assert kept.metrics()["peers_lost_total"] == 1
        eventually(lambda: ask("status", "--address", kept.address)["failures"])
        [failure] = ask("status", "--address", kept.address)["failures"]
        assert failure["what"] == f"the node at {interrupted.address} died"
