"""A large value that crosses a remote driver's link holds up neither the news of a loss nor the job's other work."""

import contextlib
import time
from pathlib import Path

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
RUN_A_TASK = "assert treadle.get(treadle.remote(lambda: 7).remote(), timeout=30) == 7"
TRANSFERS = {
    "get": ("treadle.get(large)", RUN_A_TASK),
    "put": ("treadle.wait([treadle.put(os.urandom(100_000_000))])", RUN_A_TASK),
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


def test_a_link_that_was_fast_until_a_moment_ago_fails_no_waiter():
    """TCP sends a window of the size that it had reached, and must send nearly all of it again at the new rate."""
    need(networked=True)
    if min(int(Path("/proc/sys/net/core", limit).read_text()) for limit in ("rmem_max", "wmem_max")) < 512 << 10:
        pytest.skip("this kernel does not let a process choose a send buffer of that size")
    with Fleet(networked=True, object_store_memory="400MiB") as fleet:
        [node], laptop = fleet.start(), fleet.network.add_host()
        fleet.network.use_cubic(node.host, first_window_segments=1000)
        fleet.network.throttle(laptop, mbit_s=2)
        program = PROGRAM.format(address=node.address, transfer="treadle.get(large)", meanwhile=RUN_A_TASK)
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


READ_BESIDE_A_WAITER = """
import os, pathlib, time, treadle

@treadle.remote
def wait_for(signal):
    while not signal.exists():
        time.sleep(0.1)
    return "finished"

treadle.init(address={address!r})
signal, value = pathlib.Path({folder!r}, "go"), treadle.remote(lambda: os.urandom(8_000_000)).remote()
treadle.wait([value], fetch_local=False)
waiter = wait_for.remote(signal).future()
say("ready")
input()
say(len(treadle.get(value, timeout=110)))
time.sleep(8)  # An error for the waiter could come some seconds after the read has ended.
signal.touch()
say(waiter.result(timeout=30))
"""


def test_a_large_read_at_one_megabit_ends_and_fails_no_other_waiter():
    """The read takes 64 s. The queue overflows, so TCP holds back all bytes for seconds while it repairs a loss."""
    need(networked=True)
    with Fleet(networked=True) as fleet:
        (node, _), laptop = fleet.start(2), fleet.network.add_host()
        program = READ_BESIDE_A_WAITER.format(address=node.address, folder=str(fleet.folder))
        with laptop.entered(), driver(program, fleet.remote_environment()) as reader:
            assert reader.hear() == "ready"
            fleet.network.throttle(laptop, mbit_s=1)
            reader.resume()
            assert [reader.hear(), reader.hear()] == ["8000000", "finished"]


WRITER = """
import os, time
treadle.init({address!r})
value = os.urandom(8 << 20)
say("ready")
input()
treadle.wait([treadle.put(value)], timeout=35, fetch_local=False)
say(time.monotonic())
"""


def test_puts_are_at_full_speed_again_soon_after_their_slow_link_has_recovered():
    """The drivers overflow the slow link's queue, and BBR then keeps each of them to the rate that it had."""
    need(networked=True)
    with Fleet(networked=True) as fleet, contextlib.ExitStack() as stack:
        [node] = fleet.start()
        program = WRITER.format(address=node.address)
        writers = [stack.enter_context(driver(program, fleet.remote_environment())) for _ in range(12)]
        assert [writer.hear() for writer in writers] == ["ready"] * 12
        fleet.network.throttle(node.host, mbit_s=4)
        for writer in writers:
            writer.resume()
        time.sleep(12)
        fleet.network.unthrottle(node.host)
        recovered_at = time.monotonic()
        assert max(float(writer.hear()) for writer in writers) - recovered_at <= 5


READ_BESIDE_AN_UPLOAD = """
import os, threading, time, treadle

def bytes_sent():
    return int(next(line for line in open("/proc/self/net/dev") if "eth0" in line).split()[9])

treadle.init(address={address!r})
saved = [treadle.remote(lambda: os.urandom(4_000_000)).remote() for _ in range(10)]
treadle.wait(saved, num_returns=len(saved), fetch_local=False)
before, upload = bytes_sent(), threading.Thread(target=lambda: treadle.wait([treadle.put(os.urandom(100_000_000))]))
upload.start()
while bytes_sent() < before + 1_000_000:
    time.sleep(0.05)
say(sum(len(treadle.get(ref, timeout=30)) for ref in saved), upload.is_alive())
os._exit(0)
"""


def test_reads_do_not_wait_for_a_large_put_that_goes_the_other_way():
    """The put would take 100 s. More is read than the node may send without an acknowledgement."""
    need(networked=True)
    with Fleet(networked=True) as fleet:
        [node], laptop = fleet.start(), fleet.network.add_host()
        laptop.run("tc qdisc replace dev eth0 root tbf rate 8mbit burst 128kb latency 100ms")
        program = READ_BESIDE_AN_UPLOAD.format(address=node.address)
        with laptop.entered(), driver(program, fleet.remote_environment()) as reader:
            assert reader.hear() == "40000000 True"


FIRST_READ = """
import os, treadle

def bytes_received():
    return int(next(line for line in open("/proc/self/net/dev") if "eth0" in line).split()[1])

treadle.init(address={address!r})
make = treadle.remote(scheduling_strategy="SPREAD")(lambda size: os.urandom(size))
large, small = make.remote(4_000_000), make.remote(300_000)
treadle.wait([large, small], num_returns=2, fetch_local=False)
treadle.get(large)
# This value queues behind any second copy of the large one.
treadle.get(small)
say(bytes_received())
"""


def test_a_value_that_is_read_soon_after_the_driver_has_attached_crosses_its_link_once():
    need(networked=True)
    with Fleet(networked=True) as fleet:
        first, _ = fleet.start(2)
        laptop = fleet.network.add_host()
        fleet.network.throttle(laptop, mbit_s=4)
        with laptop.entered(), driver(FIRST_READ.format(address=first.address), fleet.remote_environment()) as reader:
            assert int(reader.hear()) < 6_000_000
