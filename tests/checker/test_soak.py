"""The soak test's gauges measure what a process holds, and the soak fails when its samples show a leak."""

import mmap
import os
from collections.abc import Callable
from pathlib import Path
from random import Random

import psutil
import pytest

from check.history import Event, History
from check.soak import gauges
from check.soak.growth import findings
from support import MIB

LEVELS = {
    "private bytes": 20 * MIB,
    "shared bytes, mapped": 10 * MIB,
    "shared bytes, held": 10 * MIB,
    "disk bytes": 2 * MIB,
    "log bytes": 8 * MIB,
    "descriptors": 40,
    "mappings": 100,
    "threads": 7,
    "processes": 4,
    "files": 7,
}
SECONDS = 1000


def soak(gauge: str = "", times: Callable[[int], float] = lambda _: 1) -> list[Event]:
    """Returns a history with one job and one sample for each second. Only `gauge` changes, by the factor `times`."""
    events: list[Event] = []
    node_cpu = 0.0
    for second in range(SECONDS):
        scale = dict.fromkeys([*LEVELS, "seconds", "driver's CPU", "node's CPU"], 1.0) | {gauge: times(second)}
        node_cpu += 0.1 * scale["node's CPU"]
        found = {name: level * scale[name] for name, level in LEVELS.items()}
        costs = {"seconds": 0.2 * scale["seconds"], "cpu": 0.05 * scale["driver's CPU"]}
        events.append({"event": "sample", "time": second, "subject": "n0", "gauges": found, "cpu": node_cpu})
        events.append({"event": "job", "time": second, "kind": "shuffle", **costs})
    return events


def judged(events: list[Event]) -> list[str]:
    return list(findings(History(events)))


@pytest.mark.parametrize("gauge", [*LEVELS, "seconds", "driver's CPU", "node's CPU"])
def test_any_gauge_that_grows_fails_the_soak(gauge: str) -> None:
    assert len(judged(soak(gauge, lambda second: 1 + 20 * second / SECONDS))) == 1


@pytest.mark.parametrize(("gauge", "leak"), [("private bytes", 12 << 10), ("descriptors", 0.02), ("threads", 0.01)])
def test_a_small_leak_in_each_job_fails_the_soak_though_bursts_are_far_larger(gauge: str, leak: float) -> None:
    rng = Random(1)
    [finding] = judged(soak(gauge, lambda second: rng.choice([1, 5]) + second * leak / LEVELS[gauge]))
    assert gauge in finding


def test_warming_up_and_bursts_are_not_growth() -> None:
    assert not judged(soak("private bytes", lambda second: min(1, 5 * second / SECONDS)))
    assert not judged(soak("private bytes", lambda second: 1 + second % 2 * second))


def test_a_wrong_answer_fails_the_soak() -> None:
    assert judged([*soak(), {"event": "surprise", "time": 1, "message": "Wrong answer"}]) == ["Wrong answer"]


def test_work_that_stops_or_never_starts_fails_the_soak() -> None:
    stopped = [event for event in soak() if event["event"] == "sample" or event["time"] < SECONDS / 2]
    assert any("too few samples" in finding for finding in judged(stopped))
    assert judged([])


def test_the_gauges_see_what_a_process_holds() -> None:
    before = gauges.of_process(psutil.Process())
    with (
        open(os.memfd_create("unmapped"), "wb", buffering=0) as unmapped,
        mmap.mmap(-1, 64 * MIB) as shared,
        mmap.mmap(-1, 64 * MIB, mmap.MAP_PRIVATE) as private,
    ):
        for each in unmapped, shared, private:
            each.write(b"x" * (64 * MIB))
        after = gauges.of_process(psutil.Process())
    for gauge in "private bytes", "shared bytes, mapped", "shared bytes, held":
        assert after[gauge] - before[gauge] > 48 * MIB


def test_the_gauges_see_what_a_folder_holds(tmp_path: Path) -> None:
    (tmp_path / "spill").mkdir()
    (tmp_path / "spill" / "1").write_bytes(os.urandom(2 * MIB))
    (tmp_path / "node.log").write_bytes(os.urandom(MIB))
    assert gauges.of_folder(tmp_path) == pytest.approx({"files": 3, "disk bytes": 2 * MIB, "log bytes": MIB}, rel=0.1)
