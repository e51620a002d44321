"""Reads the nodes' metrics, and judges each node's heartbeats in every ten-second window.

Handling is a node's own delay, from the kernel's receipt of a heartbeat until the answer is sent. A round trip also
includes the network and the other node.
"""

import math
import multiprocessing
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import NamedTuple

from harness import WINDOW_S, Report

LIMIT_MS = 100
SCRAPE_EVERY_S = 1
MISSED = "treadle_heartbeats_missed_total"
GIVEN_UP = "treadle_peers_given_up_total"
DROPPED = "treadle_heartbeats_dropped_total"


class Latency(NamedTuple):
    """A histogram, and the counter of the heartbeats that it leaves out because they were never answered."""

    histogram: str
    unanswered: str | None


HANDLING = Latency("treadle_heartbeat_handling_seconds", DROPPED)
ROUND_TRIP = Latency("treadle_heartbeat_rtt_seconds", MISSED)
ANSWERED_ROUND_TRIP = Latency(ROUND_TRIP.histogram, None)

Sample = dict[str, float]
# When each round of scrapes began, and a sample of each node.
Rounds = list[tuple[float, list[Sample]]]

_direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def scrape(url: str, timeout: float = WINDOW_S) -> Sample:
    """Returns a node's metrics, or nothing if the node does not answer."""
    try:
        with _direct.open(url, timeout=timeout) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")}


def scrape_all(nodes: list[dict]) -> list[Sample]:
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(scrape, (node["MetricsUrl"] for node in nodes)))


def total(nodes: list[dict], name: str) -> float:
    return sum(sample[name] for sample in scrape_all(nodes))


def p99_ms(before: Sample, after: Sample, latency: Latency) -> float:
    """Returns the upper edge of the p99's bucket. An unanswered heartbeat or a silent node is infinitely slow."""
    if not before or not after:
        return math.inf
    names = [name for name in after if name.startswith(f"{latency.histogram}_bucket")]
    if not names:  # An older version of the node does not record handling.
        return math.inf
    buckets = sorted((float(name.split('"')[1]), after[name] - before[name]) for name in names)
    sent = buckets[-1][1] + (after[latency.unanswered] - before[latency.unanswered] if latency.unanswered else 0)
    return next((edge * 1000 for edge, count in buckets if count >= 0.99 * sent), math.inf)


def p99s_by_window(rounds: Rounds, latency: Latency) -> list[list[float]]:
    """Returns each node's p99 for the window that begins at each round."""
    windows = []
    for started, before in rounds[:-1]:
        ended, after = next((later for later in rounds if later[0] >= started + WINDOW_S), rounds[-1])
        if ended >= started + WINDOW_S or not windows:
            windows.append([p99_ms(*pair, latency) for pair in zip(before, after, strict=True)])
    return windows


def growth(rounds: Rounds, name: str) -> float:
    pairs = zip(rounds[0][1], rounds[-1][1], strict=True)
    return sum(after[name] - before[name] for before, after in pairs if name in before and name in after)


def _record(nodes: list[dict], pipe: Connection) -> None:
    rounds = [(time.monotonic(), scrape_all(nodes))]
    pipe.send("started")
    stopping = False
    while not stopping:
        stopping = pipe.poll(max(0, rounds[-1][0] + SCRAPE_EVERY_S - time.monotonic()))
        rounds.append((time.monotonic(), scrape_all(nodes)))
    pipe.send(rounds)


class Heartbeats:
    """Scrapes the nodes from a separate process, which a busy driver cannot delay."""

    def __init__(self, nodes: list[dict]) -> None:
        self._nodes = nodes
        self._pipe, far_end = multiprocessing.Pipe()
        self._process = multiprocessing.get_context("spawn").Process(target=_record, args=(nodes, far_end), daemon=True)
        self._process.start()
        self._pipe.recv()

    def stop(self, report: Report, prefix: str = "", node_is_down: bool = False, may_give_up: bool = False) -> None:
        """If a `node_is_down`, the others rightly miss its heartbeats, so only those that were answered are judged."""
        self._pipe.send("stop")
        rounds = self._pipe.recv()
        self._process.join()
        windows = p99s_by_window(rounds, ANSWERED_ROUND_TRIP if node_is_down else ROUND_TRIP)
        worst = [max(of_node) for of_node in zip(*windows, strict=True)]
        report.figure(f"{prefix}heartbeat_windows", len(windows))
        report.figure(f"{prefix}heartbeat_worst_p99_ms", max(worst), LIMIT_MS)
        report[f"{prefix}heartbeat_nodes_over"] = [
            node["Address"] for node, p99 in zip(self._nodes, worst, strict=True) if p99 > LIMIT_MS
        ]
        handling = [max(of_node) for of_node in zip(*p99s_by_window(rounds, HANDLING), strict=True)]
        report.figure(f"{prefix}heartbeat_handling_worst_p99_ms", max(handling), LIMIT_MS)
        report[f"{prefix}heartbeat_handling_nodes_over"] = [
            node["Address"] for node, p99 in zip(self._nodes, handling, strict=True) if p99 > LIMIT_MS
        ]
        report.figure(f"{prefix}heartbeats_dropped", growth(rounds, DROPPED))
        report.figure(f"{prefix}heartbeats_answered", growth(rounds, "treadle_heartbeat_rtt_seconds_count"))
        report.figure(f"{prefix}heartbeats_missed", growth(rounds, MISSED))
        report.figure(f"{prefix}peers_suspected", growth(rounds, "treadle_peers_suspected_total"))
        report.figure(f"{prefix}peers_given_up", growth(rounds, GIVEN_UP))
        report.check(f"{prefix}nobody is given up on", may_give_up or growth(rounds, GIVEN_UP) == 0)
