"""Ports that no other test, and no outgoing connection, can take."""

import socket

import psutil

PORTS_IN_A_RUN = 10


def free_ports(count: int) -> int:
    """Reserves `count` consecutive ports below the kernel's ephemeral range, and returns the first."""
    assert count <= PORTS_IN_A_RUN
    used = {link.laddr[1] for link in psutil.net_connections() if link.laddr}
    for first in range(10_000, 32_000, PORTS_IN_A_RUN):
        if used.isdisjoint(range(first, first + count)) and _claim(first):
            return first
    raise AssertionError("no free ports")


def _claim(first: int) -> bool:
    """Reserves a run of ports until this process ends, by binding an abstract socket that is named after it."""
    with socket.socket(socket.AF_UNIX) as claim:
        try:
            claim.bind(f"\0treadle-test-ports-{first}")
        except OSError:
            return False
        claim.detach()
        return True
