"""A driver's link still delivers a trickle of bytes, but a proxy's buffers hold everything new behind older data."""

import contextlib

import pytest

from faultkit import Fleet, Forwarder
from support.needs import need
from support.processes import driver

pytestmark = pytest.mark.treadle_only("Ray has no such promise")

PREAMBLE = """
import os, time, treadle
from concurrent.futures import ThreadPoolExecutor, wait

treadle.init(address={address!r})
make, measure = treadle.remote(lambda size: bytes(size)), treadle.remote(lambda value: len(value))

def outcome(call):
    try:
        call()
        return "done"
    except treadle.exceptions.ObjectLostError as error:
        return "final" if error.is_final else "transient"
"""

WAITERS = """
saved = [make.remote(size) for size in (1_500_000, 150_000)]
treadle.wait(saved, num_returns=2)
say("ready")
input()
pool = ThreadPoolExecutor(8)
calls = [pool.submit(outcome, lambda: treadle.get(saved[0]))]
time.sleep(0.5)  # The large value must be first on the link.
pending, put = make.remote(7), pool.submit(treadle.put, bytes(1_500_000))
others = (
    lambda: treadle.get(saved[1]),
    lambda: treadle.get(pending),
    lambda: treadle.wait([pending]),
    lambda: pending.future().result(),
    lambda: treadle.wait([put.result()]),
)
calls += [pool.submit(outcome, call) for call in others]
wait(calls, timeout=30)
say(*(call.result() if call.done() else "hung" for call in calls))
input()
while outcome(lambda: treadle.get([*saved, pending])) == "transient":
    time.sleep(0.1)
say(*map(len, treadle.get([*saved, pending, treadle.remote(lambda value: value).remote(put.result())])))
"""

BESIDE_AN_UPLOAD = """
saved = make.remote(1_500_000)
treadle.wait([saved])
say("ready")
input()
pool = ThreadPoolExecutor(2)
pool.submit(lambda: treadle.wait([treadle.put(bytes(9_000_000))]))
read = pool.submit(outcome, lambda: treadle.get(saved))
say(read.result() if wait([read], timeout=30).done else "hung")
"""

TRANSFERS = {
    "get": "large = make.remote(5_000_000); treadle.wait([large]); say('ready'); input(); say(len(treadle.get(large)))",
    "put": "say('ready'); input(); say(treadle.get(measure.remote(treadle.put(bytes(5_000_000)))))",
}


@contextlib.contextmanager
def behind_a_forwarder(program):
    need(networked=True)
    with Fleet(networked=True) as fleet:
        (node,) = fleet.start(1)
        fleet.network.cut([fleet.outside], [node.host])
        with (
            Forwarder(node.address, host=fleet.network.add_host()) as forwarder,
            driver(PREAMBLE.format(address=forwarder.address) + program, fleet.remote_environment()) as client,
        ):
            assert client.hear() == "ready"
            yield forwarder, client


def test_every_waiter_is_answered_in_time_although_bytes_keep_trickling():
    with behind_a_forwarder(WAITERS) as (forwarder, client):
        with forwarder.trickling(bytes_per_s=25_000):
            client.resume()
            assert client.hear() == "transient transient transient transient transient done"
        client.resume()
        assert client.hear() == "1500000 150000 7 1500000"


def test_a_large_upload_is_no_excuse_for_a_small_read():
    with behind_a_forwarder(BESIDE_AN_UPLOAD) as (forwarder, client), forwarder.trickling(bytes_per_s=25_000):
        client.resume()
        assert client.hear() == "transient"


@pytest.mark.parametrize("program", TRANSFERS.values(), ids=TRANSFERS)
def test_a_large_transfer_outlasts_the_deadline_on_a_link_that_lags(program):
    with behind_a_forwarder(program) as (forwarder, client), forwarder.trickling(bytes_per_s=150_000):
        client.resume()
        assert client.hear() == "5000000"
