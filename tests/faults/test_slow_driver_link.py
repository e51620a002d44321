"""A large value that crosses a remote driver's link holds up neither the news of a loss nor the job's other work."""

import pytest

from faultkit import Fleet
from support.needs import need
from support.processes import driver

pytestmark = pytest.mark.treadle_only("Ray has no such promise")

PROGRAM = """
import os, signal, threading, time
import treadle

@treadle.remote(num_cpus=0)
class Owner:
    def start(self):
        return [treadle.remote(num_cpus=0)(lambda: time.sleep(600)).remote()], os.getpid()

def bytes_carried():
    fields = next(line for line in open("/proc/self/net/dev") if "eth0" in line).split()
    return int(fields[1]) + int(fields[9])

treadle.init(address={address!r})
large, owner = treadle.remote(lambda: os.urandom(100_000_000)).remote(), Owner.remote()
treadle.wait([large])
[pending], pid = treadle.get(owner.start.remote())
transfer = threading.Thread(target=lambda: {transfer}, daemon=True)
before = bytes_carried()
transfer.start()
while bytes_carried() < before + 1_000_000:
    time.sleep(0.05)
{meanwhile}
os.kill(pid, signal.SIGKILL)
try:
    treadle.get(pending, timeout=30)
except treadle.exceptions.OwnerDiedError:
    say("told while the transfer went on:", transfer.is_alive())
os._exit(0)
"""
TRANSFERS = {
    "get": ("treadle.get(large)", "assert treadle.get(treadle.remote(lambda: 7).remote(), timeout=30) == 7"),
    "put": ("treadle.wait([treadle.put(os.urandom(100_000_000))])", ""),
}


@pytest.mark.parametrize(("transfer", "meanwhile"), TRANSFERS.values(), ids=TRANSFERS)
def test_the_news_of_a_loss_overtakes_a_large_value(transfer, meanwhile):
    """The value would take 100 s to cross."""
    need(networked=True)
    with Fleet(networked=True, object_store_memory="400MiB") as fleet:
        first, _ = fleet.start(2)
        laptop = fleet.network.add_host()
        fleet.network.throttle(laptop, mbit_s=8)
        program = PROGRAM.format(address=first.address, transfer=transfer, meanwhile=meanwhile)
        with laptop.entered(), driver(program, fleet.remote_environment()) as slow:
            assert slow.hear() == "told while the transfer went on: True"


READER = """
import numpy, treadle

def private_mib():
    return next(int(line.split()[1]) for line in open("/proc/self/status") if line.startswith("RssAnon")) >> 10

treadle.init(address={address!r})
before, large = private_mib(), treadle.remote(lambda: numpy.ones(100 << 20, numpy.uint8)).remote()
array = treadle.get(large)
say("copied:", private_mib() - before > 50, "right:", array.all())
"""


def test_a_remote_driver_holds_a_large_array_only_once():
    """The array must be read from the memory file in which it arrived."""
    need(networked=True)
    with Fleet(networked=True, object_store_memory="400MiB") as fleet:
        (node,) = fleet.start(1)
        program = READER.format(address=node.address)
        with fleet.network.add_host().entered(), driver(program, fleet.remote_environment()) as reader:
            assert reader.hear() == "copied: False right: True"
