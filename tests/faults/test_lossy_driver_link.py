"""A remote driver's link loses many packets, while its health reports still get through."""

import contextlib

import pytest

from faultkit import Fleet, Forwarder
from support import eventually
from support.needs import need
from support.processes import driver

pytestmark = pytest.mark.treadle_only("Ray has no such promise")

PREAMBLE = """
import os, time, treadle
from concurrent.futures import ThreadPoolExecutor, wait

treadle.init(address={address!r})
make, pool = treadle.remote(lambda size: os.urandom(size)), ThreadPoolExecutor(16)

def outcome(call):
    try:
        call()
        return "done"
    except treadle.exceptions.ObjectLostError as error:
        return "final" if error.is_final else "transient"

def size_at_last(ref):
    while outcome(lambda: treadle.get(ref)) == "transient":
        time.sleep(0.1)
    return len(treadle.get(ref))
"""

READS = """
saved = [make.remote(size) for size in (80_000_000, 9_000_000, *[150_000] * 8)]
treadle.wait(saved, num_returns=len(saved), fetch_local=False)
say("ready")
input()
pool.submit(lambda: treadle.wait([treadle.put(os.urandom(9_000_000))]))
calls = [pool.submit(outcome, lambda ref=ref: treadle.get(ref)) for ref in saved]
wait(calls, timeout=30)
say(*(call.result() if call.done() else "hung" for call in calls))
input()
say(sum(map(size_at_last, saved)))
"""

READ_FROM_THE_DRIVER = """
@treadle.remote
class Reader:
    def borrow(self, refs):
        self.refs = refs

    def read(self, folder):
        while not os.path.exists(folder + "/go"):
            time.sleep(0.05)
        result = outcome(lambda: treadle.get(self.refs))
        open(folder + "/" + result, "w").close()

reader, small = Reader.remote(), treadle.put(os.urandom(50_000))
treadle.get(reader.borrow.remote([small]))
reading = reader.read.remote({folder!r})
say("ready")
input()
large = treadle.put(os.urandom(150_000_000))
time.sleep(3)  # The large value must be first on the link.
say("sending")
input()
"""


@contextlib.contextmanager
def losing_packets(program):
    """Runs a driver behind a forwarder, so that no node sees the loss."""
    need(networked=True)
    with Fleet(networked=True, object_store_memory="400MiB") as fleet:
        nodes, laptop = fleet.start(2), fleet.network.add_host()
        fleet.network.cut([laptop], [node.host for node in nodes])
        with Forwarder(nodes[0].address, host=fleet.network.add_host()) as forwarder, laptop.entered():
            program = (PREAMBLE + program).format(address=forwarder.address, folder=str(fleet.folder))
            with driver(program, fleet.remote_environment()) as client:
                assert client.hear() == "ready"
                fleet.network.drop_at_random(laptop, 30)
                client.resume()
                yield fleet, client


def test_reads_of_every_size_are_answered_in_time_and_succeed_when_the_loss_is_over():
    with losing_packets(READS) as (fleet, client):
        assert set(client.hear().split()) <= {"done", "transient"}
        fleet.network.heal()
        client.resume()
        assert client.hear() == "90200000"


def test_a_worker_that_reads_from_the_driver_is_answered_in_time_although_a_large_put_is_in_the_way():
    with losing_packets(READ_FROM_THE_DRIVER) as (fleet, client):
        assert client.hear() == "sending"
        (fleet.folder / "go").touch()
        eventually(lambda: any((fleet.folder / name).exists() for name in ("done", "transient")), within_s=30)
