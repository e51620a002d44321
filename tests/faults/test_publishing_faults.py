"""Published results whose machines go, and whose disks fill up."""

import hashlib
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import treadle
from drills.name_race import registry_at, voters
from faultkit.fleet import Fleet
from support import eventually
from support.command import run
from support.fleets import connected_fleet

pytestmark = pytest.mark.treadle_only("Ray cannot publish results")

PUBLISHER = """
import hashlib, os, sys, treadle
treadle.init(sys.argv[1])
cut = treadle.remote(num_returns=8)(lambda: [os.urandom(100_000) for _ in range(8)])
puts = treadle.remote(lambda: [treadle.put(os.urandom(size)) for size in (10, 10_000, 2 << 20)])
refs = [ref for row in range(40) for ref in cut.options(copies=1 + row % 2).remote()] + treadle.get(puts.remote())
digest = hashlib.sha256(b"".join(treadle.get(refs))).hexdigest()
treadle.publish("table", refs)
print(digest, flush=True)
input()
"""


def test_every_byte_is_read_after_the_publishers_machine_is_destroyed_and_every_other_node_is_restarted():
    with Fleet(object_store_memory="16MiB") as fleet:
        first, *others = fleet.start(4)
        command = [sys.executable, "-c", PUBLISHER, first.address]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as publisher:
            digest = publisher.stdout.readline().strip()
            first.freeze()
            publisher.kill()
            fleet.kill(first)
        for node in [first, *others]:
            if node in others[::2]:
                node.drain()
            restarted = fleet.restart(node)
            eventually(lambda node=restarted: not node.metrics()["catching_up"])
        with treadle.init(restarted.address):
            assert hashlib.sha256(b"".join(treadle.get(treadle.lookup("table")))).hexdigest() == digest
        eventually(lambda: fleet.total("under_replicated_bytes") == 0)


def test_what_a_user_has_published_counts_against_that_users_later_jobs_and_never_gives_way(monkeypatch):
    def fill():
        refs = []
        with pytest.raises(treadle.exceptions.OutOfDiskError):
            while True:
                refs.append(treadle.put(os.urandom(1 << 20)))
        return refs

    with Fleet(object_store_memory="16MiB", spill_limit="128MiB") as fleet:
        (node,) = fleet.start()
        with treadle.init(node.address):
            # One job may have 136 of the 144 MiB.
            refs = []
            eventually(lambda: refs.extend(fill()) or len(refs) >= 130)
            treadle.publish("large", refs)
        with treadle.init(node.address):
            eventually(lambda: len(refs + fill()) < 138)
        monkeypatch.setenv("TREADLE_USER", "another")
        with treadle.init(node.address):
            eventually(lambda: len(refs + fill()) > 138)
            assert [len(treadle.get(ref)) for ref in treadle.lookup("large")] == [1 << 20] * len(refs)


def test_each_publish_counts_once_when_the_drivers_node_is_paused():
    numbers, is_over = [], threading.Event()

    def publish_until_over():
        while not is_over.is_set():
            numbers.append(treadle.publish("name", None))

    with connected_fleet(4) as fleet, ThreadPoolExecutor() as pool:
        publishers = [pool.submit(publish_until_over) for _ in range(4)]
        try:
            eventually(lambda: len(numbers) > 4)
            fleet.members[0].freeze()
            eventually(lambda: treadle.get_runtime_context().get_node_id() != fleet.members[0].node_id)
            count = len(numbers)
            eventually(lambda: len(numbers) > count + 4)
        finally:
            is_over.set()
            fleet.members[0].thaw()
        for publisher in publishers:
            publisher.result()
        assert sorted(numbers) == list(range(1, treadle.publish("name", None)))


def test_published_results_are_recovered_from_their_holders_when_every_voter_is_lost():
    with Fleet() as fleet:
        with treadle.init(fleet.start(5)[0].address):
            treadle.unpublish("table")
        lost = voters(fleet, 5)
        # A put's first copy is on its driver's node.
        (survivor,) = fleet.start()
        with treadle.init(survivor.address):
            for name, letter in [("removed", b"a"), ("table", b"b"), ("table", b"c")]:
                treadle.publish(name, treadle.put(letter * (2 << 20)))
            treadle.unpublish("removed")
        fleet.kill(*lost)
        fleet.start()
        eventually(lambda: {it["state"] for it in registry_at(survivor)["voters"]} == {"dead"})
        assert "Entries recovered: 1" in run("recover-names", f"--address={survivor.address}")
        with treadle.init(survivor.address):
            assert treadle.get(treadle.lookup("table")) == b"c" * (2 << 20)
            assert treadle.publish("table", None) == 3
