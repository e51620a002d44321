"""Injects real faults into real node processes. The benchmarks use it too, so it does not import pytest.

    with Fleet(networked=True) as fleet:
        nodes = fleet.start(5)
        treadle.init(address=nodes[0].address)
        fleet.cut_off(nodes[3])

Signals, restarts and flipped bits need no privilege. Networks and disks need root, so a test calls `support.needs.need`
first, and other programs ask `can_make_networks` and `can_make_disks`. Nothing here touches the machine's own network,
and everything that it creates goes away when the process ends.
"""

from faultkit.corruption import flip_in_memory, flip_on_disk
from faultkit.disk import Disk, can_make_disks
from faultkit.fleet import Fleet, Member
from faultkit.forwarder import Forwarder
from faultkit.network import Host, Network, can_make_networks
from faultkit.processes import out_of_descriptors

__all__ = [
    "Disk",
    "Fleet",
    "Forwarder",
    "Host",
    "Member",
    "Network",
    "can_make_disks",
    "can_make_networks",
    "flip_in_memory",
    "flip_on_disk",
    "out_of_descriptors",
]
