"""Reads the nodes' Prometheus metrics."""

import urllib.request
from collections.abc import Iterable

import treadle

# This opener ignores any proxy that the environment names.
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def metrics_urls() -> list[str]:
    return [node["MetricsUrl"] for node in treadle.nodes() if node["Alive"]]


def scrape(url: str) -> dict[str, float]:
    with DIRECT.open(url, timeout=10) as response:
        samples = [line.rsplit(" ", 1) for line in response.read().decode().splitlines() if line[:1] != "#"]
    return {name: float(value) for name, value in samples}


def total(*names: str, urls: Iterable[str] | None = None) -> float:
    """Returns the sum of these metrics over the nodes with these URLs, or over all living nodes."""
    return sum(samples[name] for samples in map(scrape, urls or metrics_urls()) for name in names)


def stored_bytes(urls: Iterable[str] | None = None) -> float:
    """Returns the size of all stored copies, in memory and on disk."""
    return total("treadle_store_memory_bytes", "treadle_store_spilled_bytes", urls=urls)


def spilled_bytes() -> float:
    return total("treadle_store_spilled_bytes")


def workers(urls: Iterable[str] | None = None) -> float:
    return total("treadle_workers", urls=urls)
